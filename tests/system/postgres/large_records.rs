//! One WAL record can be larger than the server's WAL buffers, than a WAL segment, and than an entry of the log.

use std::collections::BTreeSet;
use std::path::PathBuf;

use synod_types::MAX_TXN_BYTES;

use super::support::{Session, data_directory, read_everywhere, setup, sql_address, start, start_with};
use crate::support::{PATIENCE, files_in, store, wait_until};

/// A statement that writes one record of that size.
fn record_of(bytes: usize) -> String {
    format!("SELECT pg_logical_emit_message(true, 'test', repeat(repeat('x', 1024), {}))", bytes / 1024)
}

#[tokio::test]
async fn a_record_that_no_entry_could_hold_is_committed_and_survives_a_failover() {
    let cluster = start().await;
    let (old, session) = (cluster.primary().await, Session::on_primary(&cluster).await);
    session
        .run(&format!(
            "CREATE TABLE t (a int); {}; INSERT INTO t VALUES (1)",
            record_of(MAX_TXN_BYTES + (8 << 20))
        ))
        .await;
    cluster.kill(store(old));
    cluster.primary_other_than(old).await;
    Session::on_primary(&cluster).await.run("INSERT INTO t VALUES (2)").await;
    cluster.restart(store(old)).await;
    assert_eq!(read_everywhere(&cluster, "SELECT a FROM t ORDER BY a").await, ["1", "2"]);
}

/// The server says so each time that it makes a segment, and holds the lock for writing WAL meanwhile.
#[tokio::test]
async fn a_session_that_asks_for_debugging_messages_stops_nobodys_writes() {
    let cluster = start().await;
    let session = Session::on_primary(&cluster).await;
    let sql = format!("SET client_min_messages = debug2; {}", record_of(40 << 20));
    tokio::time::timeout(PATIENCE, session.run(&sql)).await.expect("the commit is answered");
    assert!(session.unasked.lock().iter().any(|notice| notice.contains("new WAL file")));
}

/// The server writes most of such a record before it can be chosen, since it needs the buffers again.
#[tokio::test]
async fn a_primary_that_is_lost_with_segments_of_an_unchosen_record_on_its_disk_rejoins() {
    const BYTES: usize = 40 << 20;
    let cluster = start_with(setup().proxied(), "autovacuum = off").await;
    let old = cluster.primary().await;
    let session = Session::of_admin(&cluster, sql_address(&cluster, old)).await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t (a int)").await;
    // After this, nothing is in flight that the large record would have to wait for.
    session.run("CHECKPOINT").await;
    session.run("SELECT 1").await;
    cluster.isolate(old);
    let _request = tokio::spawn(async move { session.try_run(&record_of(BYTES)).await });
    let data = data_directory(&cluster, old);
    let segments_with_record = || {
        let has_part = |file: &PathBuf| {
            std::fs::read(file).unwrap_or_default().iter().filter(|&&byte| byte == b'x').count() > 1 << 20
        };
        BTreeSet::from_iter(files_in(&data.join("pg_wal")).into_iter().filter(has_part))
    };
    wait_until("three segments to have parts of it", async || segments_with_record().len() >= 3).await;
    // A segment is synced when it is full, so a power cut can leave the WAL ending exactly there. A standby does not take
    // that for a broken record, and asks for the next segment.
    cluster.kill(store(old));
    wait_until("the server to quit", async || !data.join("postmaster.pid").exists()).await;
    std::fs::remove_file(segments_with_record().last().unwrap()).unwrap();

    cluster.primary_other_than(old).await;
    Session::on_primary(&cluster).await.run("INSERT INTO t VALUES (1)").await;
    cluster.heal();
    cluster.restart(store(old)).await;
    assert_eq!(read_everywhere(&cluster, "SELECT a FROM t").await, ["1"]);
    assert!(!cluster.output(store(old)).contains("rebuil"));
}
