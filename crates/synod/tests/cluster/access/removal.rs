//! A removal revokes the member's certificates, and nobody else's.

use synod_client::Client;
use synod_net::{Error, Listener};
use synod_telemetry::Metrics;
use synod_types::{Epoch, MemberId};
use synod_wire::client::Connection;

use super::*;

const THREE: Identity = Identity::Member(MemberId::new(3));

#[tokio::test]
async fn a_removed_member_is_refused_everywhere_even_after_its_number_is_used_again() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    assert_eq!(open_doors(&cluster, &former, 1).await.len(), 8);
    let eavesdropper = Client::new(former.clone(), cluster.config(1).log.listen.to_string());
    let mut subscription = eavesdropper.subscribe(Position(0)).await.unwrap();

    cluster.synod("member remove 3").await.ok();
    let ends = async { while subscription.next().await.is_ok() {} };
    tokio::time::timeout(PATIENCE, ends).await.expect("a connection from before the removal stays open");
    wait_until_shut_out(&cluster, &former, &[1, 2]).await;

    cluster.synod("member add 3").await.ok();
    assert_eq!(open_doors(&cluster, &credentials_in(&cluster, THREE, "m3/tls"), 1).await.len(), 8);
    wait_until_shut_out(&cluster, &former, &[1, 2, 3]).await;
    payments.finish().await.check(&cluster).await;

    // A store that cannot ask its log node does not know who was removed, and gives rows to no one.
    cluster.kill_member(1);
    cluster.restart(store(1)).await;
    let address = cluster.config(1).store.listen.to_string();
    let mut recipient = dial(&former, &address, None, &StoreCall::Checkpoint, None).await.unwrap();
    // The first kind of request, "open", with no transfer to resume.
    recipient.sender.post(&(0u8, None::<u64>));
    assert!(matches!(recipient.receiver.recv::<()>().await, Err(Error::Closed | Error::Io(_))));
    cluster.restart(log(1)).await;
    wait_until_shut_out(&cluster, &former, &[1]).await;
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
