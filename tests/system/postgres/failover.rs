//! No acknowledged payment is lost, whatever happens to the primary, and the old primary rejoins with its own files.

use rustix::process::Signal;

use super::payments::Payments;
use super::support::{
    Frozen, LONG_LEASE, Session, postmaster, setup, signal_server, sql_address, start, start_with,
};
use crate::support::{Cluster, Health, log, run, store, wait_until};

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

/// The lease runs out as it does when the store freezes. It would take five periods if the watchdog had to end it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_renews_no_lease_for_a_frozen_server_or_a_frozen_postmaster() {
    let cluster = start().await;
    let payments = Payments::start(&cluster).await;
    for with_children in [true, false] {
        let old = cluster.wait_until_settled().await.primary.unwrap().get();
        let parent = postmaster(&cluster, old);
        let mut frozen = vec![Frozen::new(&parent).unwrap()];
        if with_children {
            let children = std::fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap();
            frozen.extend(children.split_whitespace().filter_map(Frozen::new));
        }
        cluster.primary_other_than(old).await;
        payments.wait_for_more(100).await;
        assert!(!cluster.output(store(old)).contains("its engine does not respond"));
    }
    payments.check(&cluster).await;
    assert_nobody_was_rebuilt(&cluster);
}

/// It is not stopped, and its sessions go on, but nobody can log in.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_postmaster_that_hangs_is_started_again_on_a_primary_and_on_a_replica() {
    let cluster = start().await;
    let payments = Payments::start(&cluster).await;
    let old = cluster.primary().await;
    let hung = [cluster.others(old)[0], old];
    for member in hung {
        // It reads this file on SIGHUP, before it passes the signal on. Opening a pipe waits for a writer.
        let file = cluster.data(store(member)).join("engine.run/postgresql.conf");
        std::fs::remove_file(&file).unwrap();
        run("mkfifo", &["--mode=644", file.to_str().unwrap()]).await.ok();
        signal_server(&cluster, member, Signal::HUP);
    }
    cluster.primary_other_than(old).await;
    for member in hung {
        cluster.wait_for_output(store(member), "the postmaster has not answered").await;
    }
    payments.wait_for_more(100).await;
    payments.check(&cluster).await;
    assert_nobody_was_rebuilt(&cluster);
}

#[tokio::test]
async fn a_primary_that_cannot_write_its_wal_is_not_healthy_and_is_replaced() {
    let cluster = start_with(setup().set(LONG_LEASE), "wal_buffers = 64kB\nautovacuum = off").await;
    let (old, writer) = (cluster.primary().await, Session::on_primary(&cluster).await);
    // A table gets its map of free space with its second page, and making that file would be the first wait for the log.
    writer.run("CREATE TABLE t (a int); INSERT INTO t SELECT generate_series(1, 1000)").await;
    assert_ne!(writer.run("SELECT pg_relation_size('t', 'fsm')").await, "0");
    let admin = Session::of_admin(&cluster, cluster.ports.router()).await;
    let wal_writer = admin.run("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'").await;
    writer.run("BEGIN").await;
    // One of the two holds the lock for writing WAL, and the insertion of a record is unfinished.
    let sql = "INSERT INTO t SELECT generate_series(1, 100000)";
    let (_frozen, _) = writer.freeze_at_barrier(&cluster, sql, &[&wal_writer]).await;
    tokio::spawn(async move { admin.try_run("CREATE TABLE waiting ()").await });
    let report = cluster.wait_for("status to own up", |report| report.health != Health::Healthy).await;
    assert!(report.primary.is_none_or(|primary| primary.get() == old), "{report:?}");
    cluster.primary_other_than(old).await;
    let left = "SELECT count(*), to_regclass('waiting') FROM t";
    assert_eq!(Session::on_primary(&cluster).await.run(left).await, "1000|NULL");
}

/// A checkpoint that is spread out may outlast every term, and each restart would then replay more than the last.
#[tokio::test]
async fn a_new_primary_makes_an_overdue_checkpoint_at_once() {
    let cluster = start_with(setup(), "checkpoint_timeout = 1d\nautovacuum = off").await;
    let successor = cluster.others(cluster.primary().await)[0];
    let fill =
        "CREATE TABLE t (a text); INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 40000)";
    let session = Session::on_primary(&cluster).await;
    session.run(fill).await;
    // This sets the hint bits. Later, they would make enough WAL to hurry the checkpoint anyway.
    session.run("SELECT count(*) FROM t").await;
    let admin = Session::of_admin(&cluster, sql_address(&cluster, successor)).await;
    let own_settings = super::support::data_directory(&cluster, successor).join("postgresql.auto.conf");
    std::fs::write(own_settings, "max_wal_size = '32MB'\n").unwrap();
    admin.run("SELECT pg_reload_conf()").await;
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {successor}")).await.code == Some(0)
    })
    .await;
    let admin = Session::of_admin(&cluster, sql_address(&cluster, successor)).await;
    let is_recent = "SELECT pg_current_wal_lsn() - redo_lsn < 32e6 FROM pg_control_checkpoint()";
    wait_until("a checkpoint", async || admin.run(is_recent).await == "t").await;
}
