//! No acknowledged payment is lost, whatever happens to the primary, and the old primary rejoins with its own files.

use rustix::process::Signal;

use super::payments::Payments;
use super::support::{Session, setup, signal_server, start, start_with};
use crate::support::{Cluster, log, store};

fn assert_nobody_was_rebuilt(cluster: &Cluster) {
    for member in cluster.members() {
        assert!(!cluster.output(store(member)).contains("rebuil"), "member {member} was rebuilt");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_primarys_server_its_store_and_its_log_node_are_killed_in_turn() {
    let cluster = start().await;
    let payments = Payments::start(&cluster).await;

    let primary = cluster.primary().await;
    signal_server(&cluster, primary, Signal::KILL);
    cluster.wait_for_output(store(primary), "starting the engine again").await;
    for process in [store, log] {
        payments.wait_for_more(100).await;
        cluster.wait_until_settled().await;
        let primary = cluster.primary().await;
        cluster.kill(process(primary));
        cluster.primary_other_than(primary).await;
        payments.wait_for_more(100).await;
        cluster.restart(process(primary)).await;
    }

    assert!(payments.check(&cluster).await > 0, "no fault has met a payment");
    assert_nobody_was_rebuilt(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_primary_is_frozen_and_the_next_is_cut_off() {
    let cluster = start_with(setup().proxied(), "").await;
    let payments = Payments::start(&cluster).await;

    let first = cluster.primary().await;
    cluster.freeze_member(first);
    let second = cluster.primary_other_than(first).await;
    payments.wait_for_more(100).await;
    cluster.wake_member(first);
    cluster.wait_until_settled().await;

    cluster.isolate(second);
    cluster.primary_other_than(second).await;
    payments.wait_for_more(100).await;
    cluster.heal();

    assert!(payments.check(&cluster).await > 0, "no fault has met a payment");
    assert_nobody_was_rebuilt(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_members_are_killed_at_once_and_a_replica_sleeps_through_two_switchovers() {
    let cluster = start().await;
    let payments = Payments::start(&cluster).await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    for member in cluster.members() {
        cluster.restart_member(member).await;
    }
    payments.wait_for_more(100).await;
    cluster.wait_until_settled().await;

    let sleeper = cluster.others(cluster.primary().await)[0];
    cluster.kill(store(sleeper));
    for _ in 0..2 {
        let old = cluster.primary().await;
        crate::support::wait_until("a switchover", async || {
            cluster.synod("switchover").await.code == Some(0)
        })
        .await;
        assert_eq!(Session::on(&cluster, old).await.run("SELECT synod_role()").await, "replica");
        payments.wait_for_more(100).await;
    }
    cluster.restart(store(sleeper)).await;

    payments.check(&cluster).await;
    assert_nobody_was_rebuilt(&cluster);
}

/// Its children are not the store's, and one that is frozen notices nothing.
#[tokio::test]
async fn a_store_ends_what_is_left_of_its_last_server() {
    let cluster = start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let session = Session::on(&cluster, replica).await;
    signal_server(&cluster, replica, Signal::STOP);
    cluster.restart(store(replica)).await;
    assert!(session.try_run("SELECT 1").await.is_err());
    assert_eq!(Session::on(&cluster, replica).await.run("SELECT synod_role()").await, "replica");
}
