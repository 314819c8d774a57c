//! Isolation, anomaly by anomaly, under the names of Adya's thesis.

use synod_mysql_protocol::client::Connection;

use super::ask;
use super::story::*;
use crate::support::*;

#[tokio::test]
async fn g0_writes_do_not_interleave() {
    story(&[
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 12 WHERE id = 1", WAITS),
        (A, "UPDATE t SET v = 21 WHERE id = 2; COMMIT", OK),
        (B, THEN, ONE),
        (B, "UPDATE t SET v = 22 WHERE id = 2; COMMIT", OK),
        (C, ALL, "1 12, 2 22"),
    ])
    .await;
}

#[tokio::test]
async fn g1a_what_is_rolled_back_is_never_read() {
    story(&[
        (A, "UPDATE t SET v = 99", "changed 2"),
        (B, ALL, "1 10, 2 20"),
        (C, "SELECT * FROM t FOR UPDATE", WAITS),
        (A, "ROLLBACK", OK),
        (C, THEN, "1 10, 2 20"),
    ])
    .await;
}

#[tokio::test]
async fn g1b_intermediate_values_are_never_read() {
    story(&[
        (A, "UPDATE t SET v = 99 WHERE id = 1; SELECT * FROM t", "1 99, 2 20"),
        (B, ALL, "1 10, 2 20"),
        (A, "UPDATE t SET v = 11 WHERE id = 1; COMMIT", OK),
        (C, ALL, "1 11, 2 20"),
    ])
    .await;
}

#[tokio::test]
async fn g1c_two_transactions_do_not_each_see_the_other() {
    story(&[
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 22 WHERE id = 2", ONE),
        (A, ALL, "1 11, 2 20"),
        (B, ALL, "1 10, 2 22"),
    ])
    .await;
}

#[tokio::test]
async fn otv_a_transaction_that_was_seen_does_not_vanish() {
    story(&[
        (A, "UPDATE t SET v = v + 1; COMMIT", OK),
        (B, "UPDATE t SET v = 12 WHERE id = 1", ONE),
        (C, "SELECT v FROM t WHERE id = 1", "11"),
        (B, "UPDATE t SET v = 22 WHERE id = 2; COMMIT", OK),
        (C, "SELECT v FROM t WHERE id = 2", "21"),
    ])
    .await;
}

#[tokio::test]
async fn pmp_a_predicate_gives_the_same_rows_twice() {
    story(&[
        (A, "SELECT * FROM t WHERE v >= 20", "2 20"),
        (B, "INSERT INTO t VALUES (3, 30); DELETE FROM t WHERE id = 2; COMMIT", OK),
        (A, "SELECT * FROM t WHERE v >= 20", "2 20"),
    ])
    .await;
}

#[tokio::test]
async fn pmp_a_write_judges_each_row_as_it_is_once_locked() {
    story(&[
        (A, "UPDATE t SET v = v + 10", "changed 2"),
        (B, "DELETE FROM t WHERE v = 20", WAITS),
        (A, "COMMIT", OK),
        (B, THEN, ONE),
        (B, ALL, "2 30"),
    ])
    .await;
}

#[tokio::test]
async fn p4_an_update_made_from_an_old_read_fails_and_dooms_its_transaction() {
    story(&[
        (A, "SELECT v FROM t WHERE id = 1", "10"),
        (B, "SELECT v FROM t WHERE id = 1; UPDATE t SET v = 0 WHERE id = 2", ONE),
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 11 WHERE id = 1", WAITS),
        (A, "COMMIT", OK),
        (B, THEN, "error 1020"),
        (B, "INSERT INTO t VALUES (3, 30)", "error 1020"),
        (B, "COMMIT", "error 1020"),
        (B, ALL, "1 11, 2 20"),
    ])
    .await;
}

#[tokio::test]
async fn p4_updates_that_read_under_their_lock_all_count() {
    story(&[
        (A, "UPDATE t SET v = v + 1 WHERE id = 1", ONE),
        (B, "SELECT v FROM t WHERE id = 1 FOR UPDATE", WAITS),
        (A, "COMMIT", OK),
        (B, THEN, "11"),
        (C, "UPDATE t SET v = v + 1 WHERE id = 1", WAITS),
        (B, "UPDATE t SET v = 12 WHERE id = 1; COMMIT", OK),
        (C, THEN, ONE),
        (C, ALL, "1 13, 2 20"),
    ])
    .await;
}

#[tokio::test]
async fn p4_a_row_deleted_since_the_snapshot_is_a_conflict_too() {
    story(&[
        (A, ALL, "1 10, 2 20"),
        (B, ALL, "1 10, 2 20"),
        (C, "DELETE FROM t WHERE id = 1; COMMIT", OK),
        (A, "UPDATE t SET v = 11 WHERE id = 1", "error 1020"),
        (B, "INSERT INTO t VALUES (1, 12)", "error 1020"),
    ])
    .await;
}

#[tokio::test]
async fn g_single_reads_never_straddle_a_commit() {
    story(&[
        (A, "SELECT v FROM t WHERE id = 1", "10"),
        (B, "UPDATE t SET v = 12 WHERE id = 1; UPDATE t SET v = 18 WHERE id = 2; COMMIT", OK),
        (A, "SELECT v FROM t WHERE id = 2", "20"),
        (A, "SELECT v FROM t WHERE id = 2 FOR UPDATE", "18"),
        (A, "DELETE FROM t WHERE v = 18", "error 1020"),
    ])
    .await;
}

#[tokio::test]
async fn the_snapshot_is_taken_at_the_first_plain_read_or_when_asked_for() {
    story(&[
        (B, "START TRANSACTION WITH CONSISTENT SNAPSHOT", OK),
        (C, "DELETE FROM t WHERE id = 1; COMMIT", OK),
        (A, ALL, "2 20"),
        (B, ALL, "1 10, 2 20"),
    ])
    .await;
}

#[tokio::test]
async fn g2_item_write_skew_is_allowed_unless_the_rows_read_are_locked() {
    story(&[
        (A, "SELECT SUM(v) FROM t", "30"),
        (B, "SELECT SUM(v) FROM t", "30"),
        (A, "UPDATE t SET v = v - 30 WHERE id = 1; COMMIT", OK),
        (B, "UPDATE t SET v = v - 30 WHERE id = 2; COMMIT", OK),
        (A, "BEGIN; SELECT SUM(v) FROM t FOR UPDATE", "-30"),
        (B, "BEGIN; SELECT SUM(v) FROM t FOR UPDATE", WAITS),
        (A, "UPDATE t SET v = v + 30 WHERE id = 1; COMMIT", OK),
        (B, THEN, "0"),
    ])
    .await;
}

#[tokio::test]
async fn g2_a_range_does_not_lock_its_gaps_but_a_whole_key_is_locked_even_without_a_row() {
    story(&[
        (A, "SELECT * FROM t WHERE id > 2 FOR UPDATE", ""),
        (B, "INSERT INTO t VALUES (3, 30)", ONE),
        (A, "SELECT * FROM t WHERE id = 4 FOR UPDATE", ""),
        (B, "INSERT INTO t VALUES (4, 0)", WAITS),
        (A, "INSERT INTO t VALUES (4, 40); COMMIT", OK),
        (B, THEN, "error 1062"),
    ])
    .await;
}

#[tokio::test]
async fn a_deadlock_is_found_at_once_and_half_a_payment_cannot_commit() {
    let cluster = Cluster::start().await;
    let (mut a, mut b) = (cluster.connect_primary().await, cluster.connect_primary().await);
    a.query("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        .await
        .unwrap();
    for (session, id) in [(&mut a, 1), (&mut b, 2)] {
        let start =
            format!("SET innodb_lock_wait_timeout = 1000; BEGIN; UPDATE t SET v = v - 2 WHERE id = {id}");
        session.query(start).await.unwrap();
    }
    // Each pipelines the rest, so it cannot stop at the error. Either may be the victim.
    let finish = async |session: &mut Connection, id| {
        [id, 3].iter().for_each(|id| session.send(format!("UPDATE t SET v = v + 1 WHERE id = {id}")));
        session.send("COMMIT");
        let mut codes = Vec::new();
        for _ in 0..3 {
            codes.push(session.receive().await.unwrap().error.map(|error| error.code));
        }
        codes
    };
    let both = tokio::time::timeout(PATIENCE, async { tokio::join!(finish(&mut a, 2), finish(&mut b, 1)) });
    let mut outcomes: [_; 2] = both.await.unwrap().into();
    outcomes.sort();
    assert_eq!(outcomes, [[None; 3], [Some(1213); 3]]);
    assert_eq!(ask(&mut a, "SELECT SUM(v), MIN(v) FROM t").await, "0 -2");
}
