//! A timeline can begin anywhere in the WAL.

use synod_types::MemberId;

use super::support::{Frozen, Session, data_directory, read_everywhere, setup, sql_address, start_with};
use crate::support::{Cluster, store, wait_until};

const SEGMENT_BYTES: usize = 16 << 20;

/// Writes one record that ends early in the next segment.
const CROSS_A_SEGMENT: &str = "SELECT pg_logical_emit_message(true, 'test', \
    repeat('x', (16777216 - (pg_current_wal_insert_lsn() - '0/0') % 16777216)::int + 50000))";

/// The server writes such a record in two steps, and the first cannot be chosen by itself.
#[tokio::test]
async fn a_primary_is_promoted_though_its_first_record_wraps_around_the_wal_buffers() {
    let cluster = start_with(setup(), "wal_buffers = 64kB\nautovacuum = off").await;
    for (boundary, gap) in [(64 << 10, 32), (SEGMENT_BYTES, 8), (64 << 10, 0)] {
        // A record of the server's own may come in between.
        wait_until("a fork at that place", async || {
            let old = cluster.wait_until_settled().await.primary.map(MemberId::get).unwrap();
            Session::on(&cluster, old).await.run(&end_the_wal(boundary, gap)).await;
            cluster.synod("switchover").await;
            let admin = Session::of_admin(&cluster, cluster.ports.router()).await;
            let timeline = admin.run("SELECT left(pg_walfile_name(pg_current_wal_insert_lsn()), 8)").await;
            let history = admin.run(&format!("SELECT pg_read_file('pg_wal/{timeline}.history')")).await;
            (last_fork(&history) + gap).is_multiple_of(boundary)
        })
        .await;
    }
}

/// A statement after which the WAL ends `gap` bytes before a multiple of `boundary`. A short message takes 52 bytes more than its text.
pub fn end_the_wal(boundary: usize, gap: usize) -> String {
    format!(
        "DO $$ DECLARE room int; BEGIN LOOP
            room = {boundary} - (pg_current_wal_insert_lsn() - '0/0') % {boundary};
            EXIT WHEN room BETWEEN 100 AND 270;
            PERFORM pg_logical_emit_message(false, 'p', repeat('x', (room - 200) / 2));
        END LOOP; PERFORM pg_logical_emit_message(false, 'p', repeat('x', room - {gap} - 52)); END $$"
    )
}

fn last_fork(history: &str) -> usize {
    usize::from_str_radix(history.lines().last().unwrap().split(['\t', '/']).nth(2).unwrap(), 16).unwrap()
}

/// A standby makes a new file for the segment in which the timeline forks, and fills it from the start. A crash can leave any
/// part of that file blank.
#[tokio::test]
async fn a_replica_that_crashes_while_it_begins_a_timeline_keeps_its_rows_wherever_the_fork_lies() {
    let cluster = start_with(setup(), "autovacuum = off").await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t (a int)").await;
    let inside_a_segment = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 50000))";
    for (last_statement, kept_bytes) in [
        (CROSS_A_SEGMENT, 0),
        (CROSS_A_SEGMENT, 8192),
        ("SELECT pg_switch_wal()", 0),
        (inside_a_segment, 16384),
    ] {
        let primary = cluster.wait_until_settled().await.primary.map(MemberId::get).unwrap();
        let session = Session::of_admin(&cluster, sql_address(&cluster, primary)).await;
        session.run("INSERT INTO t VALUES (1)").await;
        session.run(last_statement).await;
        let replica = crash_a_replica_after_a_fork(&cluster, primary, kept_bytes).await;
        cluster.restart(store(replica)).await;
        read_everywhere(&cluster, "SELECT count(*) FROM t").await;
        assert!(!cluster.output(store(replica)).contains("rebuil"), "{last_statement}, {kept_bytes}");
    }
    assert_eq!(read_everywhere(&cluster, "SELECT count(*) FROM t").await, ["4"]);
}

/// Returns a replica that is down, and has only `kept_bytes` in its first file of the new timeline.
async fn crash_a_replica_after_a_fork(cluster: &Cluster, primary: u8, kept_bytes: usize) -> u8 {
    let (replica, successor) = (cluster.others(primary)[0], cluster.others(primary)[1]);
    let ask =
        async |member, sql| Session::of_admin(cluster, sql_address(cluster, member)).await.run(sql).await;
    let segment = ask(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())").await;
    let (data, old) = (data_directory(cluster, replica), u32::from_str_radix(&segment[..8], 16).unwrap());
    cluster.wait_until_settled().await;

    // The receiver flushes the rest of the old timeline and fetches the new one's history. It then waits for this process.
    let replay = ask(replica, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'").await;
    let replay = Frozen::new(&replay).unwrap();
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {successor}")).await.code == Some(0)
    })
    .await;
    let history = data.join(format!("pg_wal/{:08X}.history", old + 1));
    wait_until("the new timeline's history", async || history.exists()).await;
    cluster.kill(store(replica));
    drop(replay);
    wait_until("the server to quit", async || !data.join("postmaster.pid").exists()).await;

    let segment = last_fork(&std::fs::read_to_string(history).unwrap()) / SEGMENT_BYTES;
    let file = |timeline: u32| data.join(format!("pg_wal/{timeline:08X}{segment:016X}"));
    let mut wal = if kept_bytes > 0 { std::fs::read(file(old)).unwrap() } else { vec![0; SEGMENT_BYTES] };
    wal[kept_bytes..].fill(0);
    std::fs::write(file(old + 1), wal).unwrap();
    let owner = std::os::unix::fs::MetadataExt::uid(&data.metadata().unwrap());
    std::os::unix::fs::chown(file(old + 1), Some(owner), None).unwrap();
    replica
}
