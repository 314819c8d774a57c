//! The cases of Martin Kleppmann's Hermitage (github.com/ept/hermitage), with its values and in its
//! order of steps. The answers are those of snapshot isolation: all are prevented but G2-item and G2.
//!
//! Here `BEGIN` takes no snapshot; the first plain read does. So every case is told twice: after a
//! plain `BEGIN`, and with the snapshot taken at the start, as in the textbook.

use super::story::*;
use crate::support::*;

const LAZY: &str = "BEGIN";
const EAGER: &str = "START TRANSACTION WITH CONSISTENT SNAPSHOT";
const CONFLICT: &str = "error 1020";
const FIRST: &str = "SELECT * FROM t WHERE id = 1";
const SECOND: &str = "SELECT * FROM t WHERE id = 2";
const THIRDS: &str = "SELECT * FROM t WHERE v % 3 = 0";
const UNCHANGED: &str = "1 10, 2 20";

async fn both_ways(cases: &[&[Step]]) {
    let cluster = Cluster::start().await;
    for steps in cases {
        tell(&cluster, LAZY, steps).await;
        tell(&cluster, EAGER, steps).await;
    }
}

/// For a case in which B writes before it has read. Without a snapshot it simply comes after A.
async fn two_endings(opening: &[Step], lazy: &[Step], eager: &[Step]) {
    let cluster = Cluster::start().await;
    tell(&cluster, LAZY, &[opening, lazy].concat()).await;
    tell(&cluster, EAGER, &[opening, eager].concat()).await;
}

#[tokio::test]
async fn g0_write_cycles() {
    let opening = [
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 12 WHERE id = 1", WAITS),
        (A, "UPDATE t SET v = 21 WHERE id = 2", ONE),
        (A, "COMMIT", OK),
        (A, ALL, "1 11, 2 21"),
    ];
    let lazy = [
        (B, THEN, ONE),
        (B, "UPDATE t SET v = 22 WHERE id = 2", ONE),
        (B, "COMMIT", OK),
        (A, ALL, "1 12, 2 22"),
    ];
    two_endings(&opening, &lazy, &[(B, THEN, CONFLICT), (B, "COMMIT", CONFLICT), (A, ALL, "1 11, 2 21")])
        .await;
}

#[tokio::test]
async fn g1_aborted_reads_intermediate_reads_and_circular_information_flow() {
    let aborted = [
        (A, "UPDATE t SET v = 101 WHERE id = 1", ONE),
        (B, ALL, UNCHANGED),
        (A, "ROLLBACK", OK),
        (B, ALL, UNCHANGED),
        (B, "COMMIT", OK),
    ];
    let intermediate = [
        (A, "UPDATE t SET v = 101 WHERE id = 1", ONE),
        (B, ALL, UNCHANGED),
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (A, "COMMIT", OK),
        (B, ALL, UNCHANGED),
        (B, "COMMIT", OK),
    ];
    let circular = [
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 22 WHERE id = 2", ONE),
        (A, SECOND, "2 20"),
        (B, FIRST, "1 10"),
        (A, "COMMIT", OK),
        (B, "COMMIT", OK),
    ];
    both_ways(&[&aborted, &intermediate, &circular]).await;
}

#[tokio::test]
async fn otv_observed_transaction_vanishes() {
    let opening = [
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (A, "UPDATE t SET v = 19 WHERE id = 2", ONE),
        (B, "UPDATE t SET v = 12 WHERE id = 1", WAITS),
        (A, "COMMIT", OK),
    ];
    let lazy = [
        (B, THEN, ONE),
        (C, FIRST, "1 11"),
        (B, "UPDATE t SET v = 18 WHERE id = 2", ONE),
        (C, SECOND, "2 19"),
        (B, "COMMIT", OK),
        (C, SECOND, "2 19"),
        (C, FIRST, "1 11"),
    ];
    two_endings(&opening, &lazy, &[(B, THEN, CONFLICT), (C, FIRST, "1 10"), (C, SECOND, "2 20")]).await;
}

#[tokio::test]
async fn pmp_predicate_many_preceders() {
    let read = [
        (A, "SELECT * FROM t WHERE v = 30", ""),
        (B, "INSERT INTO t VALUES (3, 30)", ONE),
        (B, "COMMIT", OK),
        (A, THIRDS, ""),
        (A, "COMMIT", OK),
    ];
    let write_after_read = [
        (A, "UPDATE t SET v = v + 10", "changed 2"),
        (B, "SELECT * FROM t WHERE v = 20", "2 20"),
        (B, "DELETE FROM t WHERE v = 20", WAITS),
        (A, "COMMIT", OK),
        (B, THEN, CONFLICT),
    ];
    both_ways(&[&read, &write_after_read]).await;
}

#[tokio::test]
async fn pmp_with_a_write_predicate() {
    let opening = [
        (A, "UPDATE t SET v = v + 10", "changed 2"),
        (B, "DELETE FROM t WHERE v = 20", WAITS),
        (A, "COMMIT", OK),
    ];
    let lazy = [(B, THEN, ONE), (B, "SELECT * FROM t WHERE v = 20", ""), (B, ALL, "2 30")];
    two_endings(&opening, &lazy, &[(B, THEN, CONFLICT)]).await;
}

#[tokio::test]
async fn p4_lost_update() {
    both_ways(&[&[
        (A, FIRST, "1 10"),
        (B, FIRST, "1 10"),
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 11 WHERE id = 1", WAITS),
        (A, "COMMIT", OK),
        (B, THEN, CONFLICT),
    ]])
    .await;
}

#[tokio::test]
async fn g_single_read_skew() {
    let moved = [
        (A, FIRST, "1 10"),
        (B, ALL, UNCHANGED),
        (B, "UPDATE t SET v = 12 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 18 WHERE id = 2", ONE),
        (B, "COMMIT", OK),
    ];
    let by_key = [&moved[..], &[(A, SECOND, "2 20"), (A, "COMMIT", OK)]].concat();
    let by_predicate = [
        (A, "SELECT * FROM t WHERE v % 5 = 0", UNCHANGED),
        (B, "UPDATE t SET v = 12 WHERE v = 10", ONE),
        (B, "COMMIT", OK),
        (A, THIRDS, ""),
        (A, "COMMIT", OK),
    ];
    let by_write_predicate = [&moved[..], &[(A, "DELETE FROM t WHERE v = 20", CONFLICT)]].concat();
    both_ways(&[&by_key, &by_predicate, &by_write_predicate]).await;
}

#[tokio::test]
async fn g2_write_skew_and_anti_dependency_cycles_are_allowed() {
    let item = [
        (A, "SELECT * FROM t WHERE id IN (1, 2)", UNCHANGED),
        (B, "SELECT * FROM t WHERE id IN (1, 2)", UNCHANGED),
        (A, "UPDATE t SET v = 11 WHERE id = 1", ONE),
        (B, "UPDATE t SET v = 21 WHERE id = 2", ONE),
        (A, "COMMIT", OK),
        (B, "COMMIT", OK),
    ];
    let predicate = [
        (A, THIRDS, ""),
        (B, THIRDS, ""),
        (A, "INSERT INTO t VALUES (3, 30)", ONE),
        (B, "INSERT INTO t VALUES (4, 42)", ONE),
        (A, "COMMIT", OK),
        (B, "COMMIT", OK),
        (A, THIRDS, "3 30, 4 42"),
    ];
    let two_edges = [
        (A, ALL, UNCHANGED),
        (B, "UPDATE t SET v = v + 5 WHERE id = 2", ONE),
        (B, "COMMIT", OK),
        (C, "BEGIN; SELECT * FROM t", "1 10, 2 25"),
        (C, "COMMIT", OK),
        (A, "UPDATE t SET v = 0 WHERE id = 1", ONE),
        (A, "COMMIT", OK),
    ];
    both_ways(&[&item, &predicate, &two_edges]).await;
}
