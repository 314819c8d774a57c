//! A removal revokes the member's certificates, and nobody else's.

use synod_client::Client;
use synod_mysql_protocol::client::Connection;
use synod_net::{Error, Listener};
use synod_telemetry::Metrics;
use synod_types::{Epoch, MemberId};

use super::*;

pub(super) const THREE: Identity = Identity::Member(MemberId::new(3));

/// As if the folder had not been deployed since the removal, so that only the log can tell of it.
pub(super) fn withhold_revocations(cluster: &Cluster, holder: Identity) {
    std::fs::remove_file(cluster.folder.tls_folder(holder).join("revocations")).unwrap();
}

#[tokio::test]
async fn a_removed_member_is_refused_everywhere_even_after_its_number_is_used_again() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    assert_eq!(open_ports(&cluster, &former, 1).await.len(), 8);
    let eavesdropper = Client::new(former.clone(), cluster.config(1).log.listen.to_string());
    let mut subscription = eavesdropper.subscribe(Position(0)).await.unwrap();

    cluster.synod("member remove 3").await.ok();
    let ends = async { while subscription.next().await.is_ok() {} };
    tokio::time::timeout(PATIENCE, ends).await.expect("a connection from before the removal stays open");
    wait_until_shut_out(&cluster, &former, &[1, 2]).await;

    cluster.synod("member add 3").await.ok();
    assert_eq!(open_ports(&cluster, &credentials_in(&cluster, THREE, "m3/tls"), 1).await.len(), 8);
    wait_until_shut_out(&cluster, &former, &[1, 2, 3]).await;
    payments.finish().await.check(&cluster).await;

    // A store that cannot ask its log node does not know who was removed, and gives rows to no one.
    cluster.kill_member(1);
    withhold_revocations(&cluster, Identity::Member(MemberId::new(1)));
    cluster.restart(store(1)).await;
    let address = cluster.config(1).store.listen.to_string();
    wait_until("the store's port", async || tokio::net::TcpStream::connect(&address).await.is_ok()).await;
    let mut recipient = dial(&former, &address, None, &StoreCall::Checkpoint, None).await.unwrap();
    // The first kind of request, "open", with no transfer to resume.
    recipient.sender.post(&(0u8, None::<u64>));
    assert!(matches!(recipient.receiver.recv::<()>().await, Err(Error::Closed | Error::Io(_))));
    cluster.restart(log(1)).await;
    wait_until_shut_out(&cluster, &former, &[1]).await;
}

/// Nobody is there to tell it of the removal. If it listened, one false accusation would be passed on
/// to the others, and take their votes.
#[tokio::test]
async fn a_member_with_an_empty_disk_refuses_a_removed_member_from_the_start() {
    let cluster = Cluster::start().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    cluster.synod("member remove 3").await.ok();
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    std::fs::remove_dir_all(cluster.data(log(1))).unwrap();
    cluster.restart_member(1).await;
    assert_refuses_only(&cluster, 1, &former).await;

    // A reload adds to what is known, and takes nothing away.
    let list = cluster.folder.tls_folder(Identity::Member(MemberId::new(1))).join("revocations");
    let router = credentials_in(&cluster, Identity::Router, "tls/router");
    assert!(!open_ports(&cluster, &router, 1).await.is_empty());
    let text = std::fs::read_to_string(&list).unwrap();
    std::fs::write(&list, text.replace("member-3 1.0", "router 0.1")).unwrap();
    cluster.folder.reload(Identity::Member(MemberId::new(1))).unwrap();
    wait_until_shut_out(&cluster, &router, &[1]).await;
    assert_refuses_only(&cluster, 1, &former).await;
}

#[tokio::test]
async fn a_new_member_refuses_one_that_was_removed_without_the_folder() {
    let cluster = Cluster::start().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    let admin = cluster.folder.admin_file();
    synod(&format!("member remove 3 --config {}", admin.display())).await.ok();
    wait_until_shut_out(&cluster, &former, &[1, 2]).await;
    cluster.synod("member add 4 --no-start").await.ok();
    [1, 2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart_member(4).await;
    assert_refuses_only(&cluster, 4, &former).await;
}

/// The only log that is left knows of neither the removal nor the second holder of the number.
#[tokio::test]
async fn a_number_that_was_used_again_is_revoked_though_a_forced_recovery_undid_its_first_removal() {
    let cluster = Cluster::of(5).start().await;
    let first = credentials_in(&cluster, THREE, "m3/tls");
    cluster.kill_member(5);
    cluster.synod("member remove 3").await.ok();
    cluster.synod("member add 3").await.ok();
    let second = credentials_in(&cluster, THREE, "m3/tls");
    (1..=4).for_each(|member| cluster.kill_member(member));
    cluster.restart_member(5).await;
    cluster.synod("member force --fenced 1,2,3,4 --yes").await.ok();
    cluster.write("CREATE DATABASE afterwards").await;

    // They are refused for their certificates, and not merely for their generation.
    [&first, &second].into_iter().for_each(|it| it.advance_to(cluster.remote().credentials.generation()));
    wait_until_shut_out(&cluster, &second, &[5]).await;
    assert_refuses_only(&cluster, 5, &first).await;
    cluster.synod("member add 3").await.ok();
    assert_refuses_only(&cluster, 3, &second).await;
}

/// Both of the member's processes listen, and neither lets `former` in.
async fn assert_refuses_only(cluster: &Cluster, member: u8, former: &Credentials) {
    let admin = credentials_in(cluster, Identity::Admin, "tls/admin");
    let both_listen = async || {
        let open = open_ports(cluster, &admin, member).await;
        open.contains(&"Ask".into()) && open.contains(&"Status".into())
    };
    wait_until("the log node and the store to listen", both_listen).await;
    assert_eq!(open_ports(cluster, former, member).await, [""; 0]);
}

#[tokio::test]
async fn a_member_that_slept_through_the_changes_follows_a_leader_it_has_never_heard_of() {
    let cluster = Cluster::of(5).start().await;
    let payments = cluster.pay().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    cluster.kill_member(5);
    for change in ["member remove 3", "member add 3", "member add 6", "switchover --to 3"] {
        cluster.synod(change).await.ok();
    }
    withhold_revocations(&cluster, Identity::Member(MemberId::new(5)));
    cluster.restart_member(5).await;
    payments.finish().await.check(&cluster).await;
    wait_until_shut_out(&cluster, &former, &[5]).await;
}

#[tokio::test]
async fn a_router_does_not_follow_a_removed_member_that_calls_itself_primary() {
    let cluster = Cluster::start().await;
    let (former, address) = (credentials_in(&cluster, THREE, "m3/tls"), cluster.config(3).log.listen);
    let mut view = cluster.admin(1).status().await.unwrap().view;
    cluster.synod("member remove 3").await.ok();
    // The router has heard of the removal from both others once it has followed them to a later epoch.
    for _ in 0..2 {
        cluster.synod("switchover").await.ok();
        cluster.write("CREATE DATABASE IF NOT EXISTS afterwards").await;
    }

    (view.epoch, view.primary) = (Epoch(1_000_003), Some(MemberId::new(3)));
    let mut impostor = Listener::<Call>::bind(&former, &address.to_string(), &Metrics::new()).await.unwrap();
    // Twice, so that the router has surely acted on the first.
    for _ in 0..2 {
        let mut router = impostor.accept().await.0.into_connection();
        router.sender.post(&(&view, PATIENCE));
        let hung_up = tokio::time::timeout(PATIENCE, router.receiver.recv::<()>()).await;
        assert!(hung_up.is_ok(), "the router listens to a removed member");
    }
    assert!(!cluster.output(Process::Router).contains("epoch 1000003"));
}

/// A router that has just started knows of no revocation, and its file may still list the removed member.
#[tokio::test]
async fn a_removed_member_cannot_keep_a_new_router_from_the_others() {
    let cluster = Cluster::start().await;
    let (former, address) = (credentials_in(&cluster, THREE, "m3/tls"), cluster.config(3).log.listen);
    let mut view = cluster.admin(1).status().await.unwrap().view;
    let router_file = std::fs::read(cluster.folder.router_file()).unwrap();
    cluster.synod("member remove 3").await.ok();
    std::fs::write(cluster.folder.router_file(), router_file).unwrap();
    withhold_revocations(&cluster, Identity::Router);
    cluster.kill(Process::Router);
    [1, 2].into_iter().for_each(|member| cluster.freeze(log(member)));

    // It names itself primary, and then says that everyone has moved: the others to nowhere, and
    // itself to a second address, from which it seconds its own word that the others were removed.
    let metrics = Metrics::new();
    let mut impostor = Listener::<Call>::bind(&former, &address.to_string(), &metrics).await.unwrap();
    let mut double = Listener::<Call>::bind(&former, "127.0.0.1:0", &metrics).await.unwrap();
    cluster.restart(Process::Router).await;
    let router = impostor.accept().await.0.into_connection();
    (view.epoch, view.primary) = (Epoch(1_000_003), Some(MemberId::new(3)));
    router.sender.post(&(&view, PATIENCE));
    cluster.wait_for_output(Process::Router, "epoch 1000003").await;
    for mut member in view.membership.members().to_vec() {
        member.addresses.log = double.address().to_string();
        if Identity::Member(member.id) != THREE {
            member.addresses.log = "127.0.0.1:1".into();
            view.membership = view.membership.removing(member.id);
        }
        view.membership = view.membership.with(member);
    }
    router.sender.post(&(&view, PATIENCE));
    let again = double.accept().await.0.into_connection();
    view.epoch = Epoch(1_000_013);
    again.sender.post(&(&view, PATIENCE));
    cluster.wait_for_output(Process::Router, "epoch 1000013").await;

    [1, 2].into_iter().for_each(|member| cluster.wake(log(member)));
    wait_until("the router to lead to the real primary", async || {
        Connection::open(&cluster.router_options()).await.is_ok()
    })
    .await;
}
