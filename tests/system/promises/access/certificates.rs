//! Certificates expire, and are renewed, revoked and rotated while payments go on.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::process::{Signal, kill_process};
use synod_client::Client;
use synod_types::{Addresses, MemberId, Serial};

use super::*;

const EXPIRY: &str = "synod_certificate_expiry_timestamp_seconds";

/// The lease is long, so that any change of epoch is the certificates' doing.
async fn patient_cluster() -> Cluster {
    Cluster::of(3).set("lease=10s").start().await
}

fn all_credentials(cluster: &Cluster) -> Vec<Credentials> {
    let of = |holder| credentials_in(cluster, holder, cluster.folder.tls_folder(holder));
    cluster.folder.holders().into_iter().map(of).collect()
}

/// Every payment was acknowledged, by one and the same primary.
async fn assert_undisturbed(cluster: &Cluster, before: ClusterReport, payments: Payments) {
    payments.wait_for_more(50).await;
    let ledger = payments.finish().await;
    assert_eq!((ledger.refused.len(), ledger.unknown.len()), (0, 0));
    assert_eq!(cluster.status().await.epoch, before.epoch);
    ledger.check(cluster).await;
}

#[tokio::test]
async fn every_certificate_is_renewed_and_the_old_ones_revoked_without_a_failover() {
    let cluster = patient_cluster().await;
    let (payments, before, old) = (cluster.pay().await, cluster.status().await, all_credentials(&cluster));
    cluster.synod("cert revoke admin").await.fails(1, "renew` first");

    cluster.synod("cert renew").await.ok();
    for old in &old {
        assert!(!open_ports(&cluster, old, 1).await.is_empty(), "a renewal alone shut {old:?} out");
    }
    cluster.synod("cert revoke 1 2 3 router admin").await.ok();
    for old in &old {
        wait_until_shut_out(&cluster, old, &[1, 2, 3]).await;
    }
    let newest = cluster.folder.certificate(Identity::Admin).unwrap().serial;
    assert!(cluster.synod("cert status").await.ok().contains(&format!("an admin before {newest}.")));
    assert_undisturbed(&cluster, before, payments).await;
}

#[tokio::test]
async fn the_authority_is_replaced_without_a_failover() {
    let cluster = patient_cluster().await;
    let (payments, before, old) = (cluster.pay().await, cluster.status().await, all_credentials(&cluster));
    let (ca, old_ca) =
        (cluster.folder.path().join("tls/admin/ca.pem"), cluster.folder.path().join("old.pem"));
    std::fs::copy(&ca, &old_ca).unwrap();
    let mut subscription = cluster.admin(1).subscribe(Position(0)).await.unwrap();

    cluster.synod("cert new-authority").await.ok();
    old.iter().for_each(|old| old.reload().unwrap());
    cluster.synod("cert drop-authority").await.fails(1, "run `synod cert renew`");
    payments.wait_for_more(50).await;
    cluster.synod("cert renew").await.ok();
    payments.wait_for_more(50).await;
    cluster.synod("cert drop-authority").await.ok();

    let ends = async { while subscription.next().await.is_ok() {} };
    tokio::time::timeout(PATIENCE, ends).await.expect("a connection of the old authority stays open");
    // These have come to trust both authorities, so it is the members that have to refuse them.
    for old in &old {
        wait_until_shut_out(&cluster, old, &[1, 2, 3]).await;
    }
    assert!(logs_in_trusting(&cluster, &ca).await && !logs_in_trusting(&cluster, &old_ca).await);
    assert_undisturbed(&cluster, before, payments).await;
}

#[tokio::test]
async fn no_step_and_no_order_locks_out_a_member_or_the_administrator() {
    let cluster = Cluster::start().await;
    let (admin, two) = (cluster.admin(1), MemberId::new(2));
    let last = Serial { generation: u32::MAX, renewal: u32::MAX };
    for holder in
        [Identity::Admin, Identity::Router, Identity::Member(two), Identity::Member(MemberId::new(9))]
    {
        assert!(admin.revoke(holder, last).await.unwrap_err().to_string().contains("still uses"));
    }
    let huge =
        Addresses { log: format!("{}:1", "a".repeat(50_000)), ..cluster.config(1).peers[1].addresses() };
    assert!(admin.add_member(two, huge).await.unwrap_err().to_string().contains("host:port"));

    // A member on another machine has not been given its new files.
    let elsewhere = cluster.folder.path().join("elsewhere");
    copy_folder(&cluster.folder.tls_folder(Identity::Member(two)), &elsewhere);
    cluster.edit(2, |config| config.tls = Some(TlsFiles::in_folder(&elsewhere)));
    cluster.restart(store(2)).await;
    cluster.wait_until_settled().await;
    cluster.synod("cert renew 2").await.ok();
    cluster.synod("cert revoke 2").await.fails(1, "member 2's store does not use its newest certificate");
    cluster.synod("cert new-authority").await.ok();
    cluster.synod("cert renew").await.fails(1, "member 2's store does not trust the new authority");
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn expiry_is_announced_and_then_closes_the_door_but_not_the_cluster() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
    let days_left = async |process| ((cluster.metric(process, EXPIRY).await - now()) / 86_400.0).round();
    assert_eq!((days_left(log(1)).await, cluster.status().await.advice), (365.0, vec![]));

    cluster.synod("cert renew 2 router --valid-for 20d").await.ok();
    for process in [log(2), store(2), Process::Router] {
        wait_until("the metric", async || days_left(process).await == 20.0).await;
    }
    assert!(cluster.synod("status").await.ok().contains("certificate of member 2's log node expires"));

    cluster.synod("cert renew admin --valid-for 0s").await.ok();
    let [ca, cert, key] = ["ca", "cert", "key"].map(|name| {
        std::fs::read_to_string(cluster.folder.path().join(format!("tls/admin/{name}.pem"))).unwrap()
    });
    let expired =
        Credentials::from_pem(cluster.config(1).cluster, Identity::Admin, &ca, &cert, &key).unwrap();
    wait_until_shut_out(&cluster, &expired, &[1]).await;
    let refusal = Client::new(expired, cluster.config(1).log.listen.to_string()).status().await.unwrap_err();
    assert!(refusal.to_string().contains("Expired"), "{refusal}");
    cluster.synod("status").await.fails(1, "`synod cert renew` issues another");

    cluster.synod("cert renew").await.ok();
    cluster.wait_for("the warning to go", |report| report.advice.is_empty()).await;
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn sighup_kills_nothing_even_if_the_new_files_are_unusable() {
    for cluster in [Cluster::of(1).start().await, Cluster::of(1).no_tls().start().await] {
        let has_tls = cluster.folder.has_authority();
        for holder in [Identity::Member(MemberId::new(1)), Identity::Router].into_iter().filter(|_| has_tls) {
            std::fs::write(cluster.folder.tls_folder(holder).join("key.pem"), "half a file").unwrap();
        }
        for process in cluster.folder.processes() {
            kill_process(cluster.pid(process).unwrap(), Signal::HUP).unwrap();
            if has_tls {
                cluster.wait_for_output(process, "keeping the certificates in use").await;
            }
        }
        cluster.write("CREATE DATABASE afterwards").await;
        cluster.wait_until_settled().await;
    }
}
