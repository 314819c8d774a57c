//! One WAL record can be larger than the server's WAL buffers, than a WAL segment, and than an entry of the log.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use synod_types::MAX_TXN_BYTES;

use super::support::{Session, data_directory, read_everywhere, setup, sql_address, start, start_with};
use crate::support::{Cluster, PATIENCE, files_in, store, wait_until};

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

/// It only takes samples, since the test's one thread sends no request meanwhile, and the lease is running out.
fn segments_with_record(data: &Path) -> BTreeSet<PathBuf> {
    let has_part = |file: &PathBuf| {
        let bytes = std::fs::read(file).unwrap_or_default();
        bytes.chunks(1024).filter(|kibibyte| kibibyte.ends_with(b"xxxx")).count() > 1024
    };
    BTreeSet::from_iter(files_in(&data.join("pg_wal")).into_iter().filter(has_part))
}

/// Returns a primary that is cut off, and has parts of an unchosen record in three segments.
///
/// Nothing is written behind a whole record that is not chosen, and the server may add one of its own at any time. The term then
/// ends without such segments, and the next primary has its turn.
async fn isolate_with_unchosen_segments(cluster: &Cluster) -> u8 {
    for _ in 0..8 {
        let primary = cluster.primary().await;
        let session = Session::of_admin(cluster, sql_address(cluster, primary)).await;
        // After this, nothing is in flight that the large record would have to wait for.
        session.run("CHECKPOINT").await;
        session.run("SELECT 1").await;
        cluster.isolate(primary);
        let request = tokio::spawn(async move { session.try_run(&record_of(40 << 20)).await });
        let is_written = || segments_with_record(&data_directory(cluster, primary)).len() >= 3;
        wait_until("three segments or the term's end", async || is_written() || request.is_finished()).await;
        if !request.is_finished() {
            return primary;
        }
        println!("member {primary} has lost its lease before it wrote three segments");
        cluster.primary_other_than(primary).await;
        cluster.heal();
        cluster.wait_until_settled().await;
    }
    panic!("no primary writes the start of a record that is not chosen");
}

/// The server writes most of such a record before it can be chosen, since it needs the buffers again.
#[tokio::test]
async fn a_primary_that_is_lost_with_segments_of_an_unchosen_record_on_its_disk_rejoins() {
    // A comparison sets hint bits, and so writes records of its own.
    let setup = setup().proxied().set("store.compare_interval=0s");
    let cluster = start_with(setup, "autovacuum = off").await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t (a int)").await;
    let old = isolate_with_unchosen_segments(&cluster).await;
    let data = data_directory(&cluster, old);
    // A segment is synced when it is full, so a power cut can leave the WAL ending exactly there. A standby does not take
    // that for a broken record, and asks for the next segment.
    cluster.kill(store(old));
    wait_until("the server to quit", async || !data.join("postmaster.pid").exists()).await;
    std::fs::remove_file(segments_with_record(&data).last().unwrap()).unwrap();

    cluster.primary_other_than(old).await;
    Session::on_primary(&cluster).await.run("INSERT INTO t VALUES (1)").await;
    cluster.heal();
    cluster.restart(store(old)).await;
    assert_eq!(read_everywhere(&cluster, "SELECT a FROM t").await, ["1"]);
    assert!(!cluster.output(store(old)).contains("rebuil"));
}
