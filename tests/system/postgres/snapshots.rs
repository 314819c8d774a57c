//! What a snapshot shows, and which position it reports.

use std::time::Duration;

use futures_util::future::join_all;

use super::support::{Frozen, LONG_LEASE, Session, setup, start, start_with, wait_until_blocked};
use crate::support::{log, store, wait_until};

#[tokio::test]
async fn the_primary_shows_every_commit_that_a_replica_has_shown() {
    let cluster = start_with(setup().set(LONG_LEASE), "autovacuum = off").await;
    let replica = Session::on(&cluster, cluster.others(cluster.primary().await)[0]).await;
    let (writer, reader) = (Session::on_primary(&cluster).await, Session::on_primary(&cluster).await);
    writer.run("CREATE TABLE t (a int); CREATE TABLE dropped ()").await;
    cluster.wait_until_settled().await;
    // A commit that drops a table flushes its record first, and shows itself afterward.
    writer.run("BEGIN; INSERT INTO t VALUES (1); DROP TABLE dropped").await;
    let (frozen, commit) = writer.freeze_at_barrier(&cluster, "COMMIT", &[]).await;

    let count = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t; COMMIT";
    wait_until("the replica to show it", async || replica.run(count).await == "1").await;
    let (shown, ()) = tokio::join!(reader.run(count), async {
        // This only gives a wrong answer the time to come.
        tokio::time::sleep(Duration::from_millis(500)).await;
        drop(frozen);
    });
    assert_eq!((shown.as_str(), commit.await.unwrap()), ("1", true));
}

#[tokio::test]
async fn the_primary_is_never_behind_a_replica_that_has_heard_first_what_is_chosen() {
    let cluster = start_with(setup().set("lease=8s"), "autovacuum = off").await;
    let primary = cluster.primary().await;
    let followers = cluster.others(primary);
    let (replica, writer) = (Session::on(&cluster, followers[0]).await, Session::on_primary(&cluster).await);
    writer.run("CREATE TABLE t (a int); CREATE TABLE dropped ()").await;
    let mut readers = Vec::new();
    for sql in ["SELECT count(*) FROM t", "SELECT synod_position()", "SELECT synod_wait(0, 0)"] {
        readers.push((Session::on_primary(&cluster).await, sql));
    }
    cluster.wait_until_settled().await;
    let pid =
        writer.run("BEGIN; INSERT INTO t VALUES (1); DROP TABLE dropped; SELECT pg_backend_pid()").await;

    // The store gives the commit to the log, and is frozen before that can choose it.
    let sequenced = async || cluster.metric(store(primary), "synod_store_batch_transactions_sum").await;
    let syncs = async || cluster.metric(log(primary), "synod_log_fsync_seconds_count").await;
    let before = (sequenced().await, syncs().await);
    followers.iter().for_each(|&member| cluster.freeze(log(member)));
    let commit = tokio::spawn(async move { writer.run("COMMIT").await });
    wait_until_blocked(&pid).await;
    wait_until("the log to have the commit", async || {
        sequenced().await > before.0 && syncs().await > before.1
    })
    .await;
    let frozen = Frozen::new(&pid);
    cluster.freeze(store(primary));
    followers.iter().for_each(|&member| cluster.wake(log(member)));
    wait_until("the replica to show it", async || replica.run("SELECT count(*) FROM t").await == "1").await;
    let position: u64 = replica.run("SELECT synod_position()").await.parse().unwrap();

    let reads = readers.iter().map(async |(reader, sql)| reader.run(sql).await.parse::<u64>().unwrap());
    let (answers, ()) = tokio::join!(join_all(reads), async {
        // These only give wrong answers the time to come.
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.wake(store(primary));
        tokio::time::sleep(Duration::from_millis(100)).await;
        drop(frozen);
    });
    assert!(
        answers[0] == 1 && answers[1].min(answers[2]) >= position,
        "{answers:?} after position {position}"
    );
    commit.await.unwrap();
}

#[tokio::test]
async fn a_read_reports_the_position_of_its_snapshot() {
    let cluster = start().await;
    let replica = Session::on(&cluster, cluster.others(cluster.primary().await)[0]).await;
    let (writer, primary) = (Session::on_primary(&cluster).await, Session::on_primary(&cluster).await);
    let commit = async |sql: &str| -> u64 {
        writer.run(&format!("BEGIN; {sql}; COMMIT; SELECT synod_last_commit()")).await.parse().unwrap()
    };
    let mut commits = vec![commit("CREATE TABLE t AS SELECT 0 AS n").await];
    let (read, mut reads) = ("SELECT n, synod_position() FROM t", Vec::new());
    for session in [&replica, &primary] {
        session.run(&format!("SELECT synod_wait({}, 60000)", commits[0])).await;
        reads.push(session.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {read}")).await);
        commits.push(commit("UPDATE t SET n = n + 1").await);
        cluster.wait_until_settled().await;
        reads.push(session.run(&format!("{read}; COMMIT")).await);
    }
    for _ in 0..100 {
        let (position, first, second) =
            tokio::join!(commit("UPDATE t SET n = n + 1"), replica.run(read), primary.run(read));
        commits.push(position);
        reads.extend([first, second]);
    }
    commits.push(u64::MAX);
    for read in reads {
        let (n, position) = read.split_once('|').unwrap();
        let n: usize = n.parse().unwrap();
        assert!((commits[n]..commits[n + 1]).contains(&position.parse().unwrap()), "{read} in {commits:?}");
    }
}

#[tokio::test]
async fn a_wait_or_a_lookup_on_a_replica_neither_holds_up_replay_nor_is_cancelled_by_it() {
    let cluster = start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let writer = Session::on_primary(&cluster).await;
    writer.run("CREATE TABLE t AS SELECT 0 AS n").await;
    let goal: u64 = writer.run("SELECT synod_last_commit() + 50").await.parse().unwrap();
    // Nobody has this ID yet, so a lookup waits for as long as it may.
    let unknown = format!("{}000000", writer.run("SELECT synod_txn_id()").await);
    let on_replica = async || Session::on(&cluster, replica).await;
    let (waiter, asker, watcher) = (on_replica().await, on_replica().await, on_replica().await);
    let wait = format!("SELECT synod_wait({goal}, 60000)");
    let (_, outcome, ()) = tokio::join!(waiter.run(&wait), asker.status_of(&unknown), async {
        let waiting =
            "SELECT count(*) FROM pg_stat_activity WHERE usename = user AND query LIKE 'SELECT synod%'";
        wait_until("both to wait", async || watcher.run(waiting).await == "2").await;
        for _ in 0..50 {
            writer.run("UPDATE t SET n = n + 1").await;
            writer.run("VACUUM t").await;
        }
    });
    assert_eq!(outcome, "pending");
}
