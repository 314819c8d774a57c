//! The plan cache changes no answer.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use synod_sql::Value;

use crate::support::{Answers, Client, Server};

/// Literals of every type, at the edges where a value changes a type or an error.
const LITERALS: &str = "0 1 2 3 -1 -2 100 2147483648 9223372036854775807 9223372036854775808 \
    -9223372036854775808 -9223372036854775809 18446744073709551616 1.0 1.5 -0.0 2.50 2. 1e0 -2e0 1e308 1e999 \
    0.00000000000000000000000000000000000001 1.0000000000000000000000000000000000000005 \
    '' '1' '2.0' 'a' \"b\" 'it''s' 'a\\'b' '1x' 'abcdefghij' '?' 'a'\t'b' N'a' _binary'a' x'31' NULL TRUE";

/// Each `$` becomes a literal.
const SHAPES: [&str; 24] = [
    "INSERT INTO t (k, n, d, s) VALUES ($, $, $, $)",
    "INSERT INTO t (k, n) VALUES ($, $), ($, $ * $)",
    "INSERT INTO t SET k = $, s = CONCAT($, $ / $)",
    "UPDATE t SET n = n + $ WHERE k = $",
    "UPDATE t SET d = d - $, `where` = $ + `where` WHERE k = $",
    "UPDATE t SET d = d + $ WHERE k = $ LIMIT $",
    "UPDATE t SET n = n - $ WHERE k = $",
    "UPDATE t SET `where` = $, d = $ WHERE k = $",
    "UPDATE t SET n = $, d = (d -$) * -$ WHERE $ = k",
    "UPDATE t SET k = $, s = COALESCE($, $) WHERE k = $ ORDER BY k LIMIT 1",
    "BEGIN; UPDATE t SET n = $ WHERE k = $; UPDATE t SET n = $ * ($ - n) WHERE k > $; COMMIT",
    "ROLLBACK",
    "DELETE FROM t WHERE k = $",
    "DELETE FROM t WHERE n < $ AND s = $ LIMIT $",
    "SELECT * FROM t WHERE k = $",
    "SELECT * FROM t WHERE k = $ FOR UPDATE",
    "SELECT k, $, n + $ FROM t WHERE k IN ($, $) ORDER BY $",
    "SELECT t . where, $ FROM t",
    "SELECT COUNT(*), SUM(d) FROM t WHERE d BETWEEN $ AND $ OR s NOT IN ($, $)",
    "SELECT k FROM t WHERE - $ < n DIV $ OR LENGTH($) = @@auto_increment_increment",
    "SELECT 1 WHERE $ <=> $",
    "INSERT INTO pairs VALUES ($, $, $)",
    "SELECT * FROM pairs WHERE b = $ AND a = $",
    "UPDATE pairs SET n = n - $ WHERE a = $ AND b = $",
];

async fn with_tables(server: &Server) -> Client {
    let mut client = server.client().await;
    client
        .ok("CREATE TABLE t (k INT PRIMARY KEY, n BIGINT, d DECIMAL(9, 2), s VARCHAR(8), `where` INT)")
        .await;
    client.ok("CREATE TABLE pairs (a BIGINT, b CHAR(2), n INT, PRIMARY KEY (a, b))").await;
    client
}

#[tokio::test]
async fn a_cached_plan_answers_as_a_fresh_one_does_down_to_headings_and_messages() {
    let servers = [Server::start().await, Server::start().await];
    let (mut cached, mut fresh) = (with_tables(&servers[0]).await, with_tables(&servers[1]).await);
    let (mut random, literals) = (StdRng::seed_from_u64(1), LITERALS.split(' ').collect::<Vec<_>>());
    for _ in 0..30_000 {
        let mut sql = SHAPES.choose(&mut random).unwrap().to_string();
        while sql.contains('$') {
            let choice = if random.random_bool(0.7) { &literals[..7] } else { &literals };
            sql = sql.replacen('$', choice.choose(&mut random).unwrap(), 1);
        }
        // A request with a comment is never cached.
        // With `TRUE AND`, an update searches for its row and evaluates its assignments.
        fresh.ask(&format!("/**/{}", sql.replace("WHERE k", "WHERE TRUE AND k"))).await;
        cached.ask(&sql).await;
        let told = |it: &Answers| (it.last.clone(), it.message.clone(), it.headings.clone());
        assert_eq!(told(&cached.answers), told(&fresh.answers), "{sql}");
    }
    let misses = servers[0].plan_cache_misses();
    assert!((100..15_000).contains(&misses), "{misses} misses");
}

#[tokio::test]
async fn a_plan_does_not_outlive_its_table_or_serve_another_database_or_session() {
    let server = Server::start().await;
    let (mut client, mut other) = (server.client().await, server.client().await);
    let read = "SELECT * FROM accounts WHERE id >= 2";
    client
        .expect(&[(read, "2 100, 3 100"), ("SET sql_select_limit = 1", "changed 0"), (read, "2 100")])
        .await;
    other.expect(&[(read, "2 100, 3 100"), ("DROP TABLE accounts", "changed 0"), (read, "error 1146")]).await;
    for (database, name) in [("bank", "a"), ("shop", "b")] {
        other.ok(&format!("CREATE DATABASE IF NOT EXISTS {database}; USE {database}")).await;
        other.ok("CREATE TABLE accounts (name TEXT, id INT PRIMARY KEY)").await;
        other.ok(&format!("INSERT INTO accounts VALUES ('{name}', 2)")).await;
    }
    assert_eq!([client.ask(read).await, other.ask(read).await], ["a 2", "b 2"]);

    let by_variable = "SELECT id FROM accounts WHERE id = 1 + @@autocommit";
    client.expect(&[(by_variable, "2"), ("SET autocommit = 0", "changed 0"), (by_variable, "")]).await;
}

#[tokio::test]
async fn plans_do_not_keep_dropped_tables_in_memory() {
    let server = Server::start().await;
    let (mut client, mut dropped) = (server.client().await, Vec::new());
    for _ in 0..20 {
        client.ok("CREATE TABLE t (k INT PRIMARY KEY)").await;
        client.ok("SELECT * FROM t").await;
        let catalog = server.runtime.admit().unwrap().engine().catalog();
        dropped.push(Arc::downgrade(catalog.table("bank", "t").unwrap()));
        client.ok("DROP TABLE t").await;
    }
    // Layers hold their catalogs until they are written.
    server.runtime.admit().unwrap().engine().flush().unwrap();
    let kept = dropped.iter().filter(|table| table.strong_count() > 0).count();
    assert!(kept <= 1, "{kept} tables");
}

#[tokio::test]
async fn a_prepared_statement_is_planned_once_for_each_type_of_parameter() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let prepared = client.session.prepare(b"SELECT id FROM accounts WHERE id = ?").await.unwrap();
    let before = server.plan_cache_misses();
    let cases =
        [(Value::Int(1), "1"), (Value::Int(2), "2"), ("3".into(), "3"), ("4".into(), ""), (Value::Null, "")];
    for (value, wanted) in cases {
        client.session.execute(&prepared, &[value], &mut client.answers).await;
        assert_eq!(client.answers.last, wanted);
    }
    assert_eq!(server.plan_cache_misses() - before, 3);
}
