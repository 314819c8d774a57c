//! Seeks, streaming and limits. What statements return is tested against MariaDB, in the `synod` crate.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use synod_sql::Value;

use rand::prelude::*;

use crate::support::{Answers, Client, Server};

async fn fill(client: &mut Client, rows: u32) {
    let values: Vec<_> = (0..rows).map(|n| format!("({}, {}, 'x')", n / 10, n % 10)).collect();
    client.ok("CREATE TABLE t (a INT, b BIGINT, c MEDIUMTEXT, PRIMARY KEY (a, b))").await;
    client.ok(&format!("INSERT INTO t VALUES {}", values.join(","))).await;
}

/// A locking statement waits for every row that it visits, so a held lock shows where it went.
#[tokio::test]
async fn key_prefixes_ranges_and_lists_visit_no_other_rows() {
    let server = Server::start().await;
    let (mut holder, mut seeker) = (server.client().await, server.client().await);
    fill(&mut holder, 100).await;
    holder.ok("BEGIN; SELECT * FROM t WHERE a = 5 AND b = 5 FOR UPDATE").await;
    seeker.ok("SET synod_wait_ms = 0").await;
    for (filter, answer) in [
        ("a = 4", "10"),
        ("a < 5 OR 5 < a", "90"),
        ("a = 5 AND b > 5", "4"),
        ("b BETWEEN 0 AND 4.9 AND a = '5'", "5"),
        ("a IN (4, 5, 6) AND b IN (4, 6)", "6"),
        ("(a = 5 AND b = 1) OR (a = 1 AND b = 2)", "2"),
        ("a = 2 + 2 AND c = 'x'", "10"),
        ("a = 5.5 OR a = NULL OR a > 99999999999999999999", "0"),
        ("a = 5 AND b >= 5", "error 1205"),
        ("a + 0 = 4", "error 1205"),
    ] {
        assert_eq!(
            seeker.ask(&format!("SELECT COUNT(*) FROM t WHERE {filter} FOR UPDATE")).await,
            answer,
            "{filter}"
        );
    }
    let from_both_ends = [
        ("SELECT b FROM t WHERE a = 5 ORDER BY b DESC LIMIT 2 FOR UPDATE", "9, 8"),
        ("DELETE FROM t ORDER BY a, b LIMIT 55", "changed 55"),
    ];
    seeker.expect(&from_both_ends).await;
}

#[tokio::test]
async fn a_result_is_sent_as_it_is_read_and_stops_when_the_client_goes() {
    let server = Server::start().await;
    let mut client = server.client().await;
    fill(&mut client, 1000).await;
    let mut sink = Answers { capacity: 100, flushes_left: 2, ..Answers::default() };
    client.session.query(b"SELECT * FROM t; DELETE FROM t", true, &mut sink).await;
    assert_eq!((sink.rows, client.session.must_close()), (300, true));
    assert_eq!(server.client().await.ok("SELECT COUNT(*) FROM t").await, "1000");
}

#[tokio::test]
async fn a_long_scan_gives_way_to_other_tasks_on_its_thread() {
    let server = Server::start().await;
    let mut client = server.client().await;
    fill(&mut client, 50_000).await;
    let turns = Arc::new(AtomicU64::new(0));
    let counter = turns.clone();
    tokio::spawn(async move {
        loop {
            counter.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
        }
    });
    // Spawned, so that the scan has no more claim on the thread than the counter.
    let scan = tokio::spawn(async move { client.ok("SELECT a FROM t WHERE c = 'y'").await });
    assert_eq!(scan.await.unwrap(), "");
    assert!(turns.load(Relaxed) >= 50, "{turns:?}");
}

#[tokio::test]
async fn a_transaction_may_change_100_000_rows_and_no_more() {
    let server = Server::start().await;
    let mut client = server.client().await;
    fill(&mut client, 100_000).await;
    let script = [
        ("UPDATE t SET c = 'y'", "changed 100000"),
        ("INSERT INTO t VALUES (-1, 0, 'z')", "changed 1"),
        ("DELETE FROM t", "error 1197"),
        ("SELECT COUNT(*), MIN(c) FROM t", "100001 y"),
    ];
    client.expect(&script).await;
}

#[tokio::test]
async fn an_order_that_is_not_the_keys_own_is_sorted_within_a_bound() {
    let server = Server::start().await;
    let mut client = server.client().await;
    fill(&mut client, 100).await;
    client.ok(&format!("UPDATE t SET c = '{}'", "x".repeat(400_000))).await;
    let script = [
        ("SELECT a, b, LENGTH(c) FROM t ORDER BY b DESC, a LIMIT 1, 2", "1 9 400000, 2 9 400000"),
        ("SELECT c FROM t ORDER BY b", "error 1038"),
        ("SELECT a FROM t ORDER BY c", "error 1235"),
    ];
    client.expect(&script).await;
}

#[tokio::test]
async fn large_keys_given_as_strings_are_found_exactly() {
    let server = Server::start().await;
    let script = [
        (
            "CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t VALUES (9007199254740992), ('9007199254740993')",
            "changed 2",
        ),
        ("INSERT INTO t VALUES (-9223372036854775808)", "changed 1"),
        ("SELECT id FROM t WHERE id = '9007199254740993'", "9007199254740993"),
        ("DELETE FROM t WHERE id = 'oops'", "error 1292"),
        ("SELECT -id FROM t WHERE id < 0", "error 1690"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn a_prepared_statement_follows_its_table_and_keeps_its_database() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let statement = client.session.prepare(b"SELECT *, ? FROM accounts WHERE id >= ? LIMIT ?").await.unwrap();
    assert_eq!((statement.parameters(), statement.columns().len()), (3, 3));
    client
        .ok("DROP TABLE accounts; CREATE TABLE accounts (id INT PRIMARY KEY); INSERT accounts VALUE (7), (8)")
        .await;
    client.ok("CREATE DATABASE other; USE other").await;
    for (parameters, answer) in [
        (&["x".into(), Value::Int(2), Value::Int(1)][..], "7 x"),
        (&[Value::Double(f64::NAN), Value::Int(2), Value::Int(1)], "error 1210"),
        (&[Value::Null, Value::Int(2), Value::Int(-1)], "error 1210"),
        (&[], "error 1210"),
    ] {
        client.session.execute(&statement, parameters, &mut client.answers).await;
        assert_eq!(client.answers.last, answer);
    }
    assert_eq!(client.ok("SELECT DATABASE()").await, "other");
}

#[tokio::test]
async fn the_deepest_expression_that_parses_also_runs() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let deep = (0..126).fold("id".to_owned(), |inner, _| format!("COALESCE({inner}, 0.5)"));
    let sql = format!("SELECT {deep} FROM accounts WHERE {deep} = 2");
    // On a thread with the stack of the server's own.
    assert_eq!(client.ok(&sql).await, "2.0");
}

#[tokio::test]
async fn the_extremes_of_a_column_with_nulls_are_found_with_and_without_locks() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client.ok("CREATE TABLE invoices (id INT PRIMARY KEY, settled INT)").await;
    // A sort notices an order that is not total only on some data.
    for mut rng in (0..20).map(StdRng::seed_from_u64) {
        let mut values: Vec<_> = (1..=80).map(|n| n.to_string()).chain(vec!["NULL".into(); 20]).collect();
        values.shuffle(&mut rng);
        let rows: Vec<_> = values.iter().enumerate().map(|(id, value)| format!("({id}, {value})")).collect();
        client.ok(&format!("DELETE FROM invoices; INSERT INTO invoices VALUES {}", rows.join(", "))).await;
        for (aggregate, wanted) in [("MAX(settled)", "80"), ("MIN(settled)", "1"), ("MAX(id)", "99")] {
            for lock in ["", "FOR UPDATE"] {
                assert_eq!(client.ok(&format!("SELECT {aggregate} FROM invoices {lock}")).await, wanted);
            }
        }
    }
}

#[tokio::test]
async fn two_corners_in_which_mariadb_once_disagreed() {
    let script = [
        ("SELECT SUM(id + 9223372036854775807) FROM accounts LIMIT 0 FOR UPDATE", ""),
        ("SELECT (0.0000000000 / 1.44 + 1.44) / -50.94", "-0.028268551236749116"),
    ];
    Server::start().await.client().await.expect(&script).await;
}

#[tokio::test]
async fn table_definitions_cannot_grow_without_bound() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let default = "x".repeat(22 << 20);
    let create = |name| format!("CREATE TABLE {name} (id INT PRIMARY KEY, b LONGBLOB DEFAULT '{default}')");
    let mut answers = Vec::new();
    for sql in [create("a"), create("b"), create("c"), "DROP TABLE a".into(), create("c")] {
        answers.push(client.ask(&sql).await);
    }
    assert_eq!(answers, ["changed 0", "changed 0", "error 1235", "changed 0", "changed 0"]);
}
