//! Whatever a session holds counts against one budget, and is given back.

use synod_mysql_protocol::command;

use super::{add_big_rows, ask, start};
use crate::support::*;

async fn start_with_32_mib() -> Cluster {
    start(Cluster::of(1).set("store.session_memory=32MiB")).await
}

async fn wait_until_all_is_given_back(cluster: &Cluster) {
    let drawn = async || cluster.metric(store(1), "synod_sql_memory_bytes").await;
    wait_until("the budget to be whole", async || drawn().await == 0.0).await;
}

#[tokio::test]
async fn each_way_for_a_statement_to_take_memory_is_refused_at_the_budget() {
    let cluster = start_with_32_mib().await;
    let mut session = cluster.connect_primary().await;
    add_big_rows(&mut session, 1).await;
    session.query("CREATE TABLE pair (a INT, s VARCHAR(9), PRIMARY KEY (a, s))").await.unwrap();
    let many = |item: &str, count: usize| vec![item; count].join(", ");
    let numbers = (0..1000).map(|n| n.to_string()).collect::<Vec<_>>().join(",");
    for (what, sql) in [
        ("a tree", format!("SELECT 1 IN ({})", many("1", 1_000_000))),
        (
            "a plan",
            format!("SET time_zone = '{}'; SELECT '' IN ({})", "z".repeat(1000), many("@@time_zone", 50_000)),
        ),
        ("a seek", format!("SELECT a FROM pair WHERE a IN ({numbers}) AND s > '{}'", "s".repeat(100_000))),
        ("a value", format!("SELECT LENGTH(CONCAT({})) FROM big", many("b", 10))),
        ("aggregates", format!("SELECT '' IN ({}) FROM big", many("MAX(b)", 10))),
        ("a row", format!("SELECT {} FROM big", many("b", 10))),
        ("a write", format!("UPDATE big SET {}", many("b = b", 10))),
    ] {
        assert_eq!(ask(&mut session, &sql).await, "error 1041", "{what}");
    }
    assert_eq!(ask(&mut session, "SELECT LENGTH(MAX(CONCAT(b, b))) FROM big").await, (8 << 20).to_string());
    wait_until_all_is_given_back(&cluster).await;

    // A request that cannot even be received costs the connection.
    assert!(session.query(format!("SELECT 1{}", " ".repeat(40 << 20))).await.is_err());
    wait_until_all_is_given_back(&cluster).await;
}

#[tokio::test]
async fn prepared_statements_can_use_up_the_budget_but_not_stop_a_payment() {
    let cluster = start_with_32_mib().await;
    let (mut hoarder, mut payer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for values in [10_000, 100, 1] {
        let sql = format!("SELECT 1 IN ({})", vec!["1"; values].join(","));
        let refusal = loop {
            if let Err(error) = hoarder.prepare(&sql).await {
                break error;
            }
        };
        assert_eq!(refusal.code(), Some(1041));
    }

    let debit = "BEGIN; UPDATE t SET n = n - 5 WHERE id = 1";
    payer.query(format!("{debit}; UPDATE t SET n = n + 5 WHERE id = 2; COMMIT")).await.unwrap();
    payer.query(debit).await.unwrap();
    let large_credit = format!("UPDATE t SET n = n + 5 WHERE id IN ({})", ["2"; 10_000].join(","));
    assert_eq!(ask(&mut payer, &large_credit).await, "error 1041");
    assert_eq!(ask(&mut payer, "COMMIT").await, "error 1041", "half of the payment is left");
    assert_eq!(ask(&mut payer, "SELECT * FROM t").await, "1 -5, 2 5");

    hoarder.reset().await.unwrap();
    wait_until_all_is_given_back(&cluster).await;
}

#[tokio::test]
async fn values_sent_ahead_count_too() {
    let cluster = start_with_32_mib().await;
    let mut session = cluster.connect_primary().await;
    let length = session.prepare("SELECT LENGTH(?)").await.unwrap();
    let piece = [&length.id.to_le_bytes()[..], &[0, 0], &[b'x'; 64 << 10]].concat();
    (0..640).for_each(|_| session.send_command(command::STMT_SEND_LONG_DATA, &piece));
    assert!(session.execute(length, &["".into()]).await.is_err());
    assert!(cluster.metric(store(1), "synod_sql_memory_refusals_total").await > 0.0);
    wait_until_all_is_given_back(&cluster).await;
}

#[tokio::test]
async fn a_value_sent_ahead_that_is_refused_takes_its_transaction_with_it() {
    let cluster = start_with_32_mib().await;
    let mut payer = cluster.connect_primary().await;
    let credit = payer.prepare("UPDATE t SET n = n + 5 WHERE id = 2 AND ? <> ''").await.unwrap();
    payer.query("BEGIN; UPDATE t SET n = n - 5 WHERE id = 1").await.unwrap();
    let piece = [&credit.id.to_le_bytes()[..], &[0, 0], &vec![b'x'; 12 << 20]].concat();
    (0..2).for_each(|_| payer.send_command(command::STMT_SEND_LONG_DATA, &piece));
    assert_eq!(payer.execute(credit, &["".into()]).await.unwrap_err().code(), Some(1041));
    assert_eq!(ask(&mut payer, "BEGIN; SELECT * FROM t").await, "1 0, 2 0", "the retry committed the debit");
}

#[tokio::test]
async fn rows_that_a_statement_has_read_count_even_if_it_sends_little_of_them() {
    let cluster = start(Cluster::of(1).set("store.session_memory=16MiB")).await;
    let mut session = cluster.connect_primary().await;
    add_big_rows(&mut session, 1).await;
    let mut hoarder = cluster.connect_primary().await;
    while hoarder.prepare(&format!("SELECT 1{}", " ".repeat(500_000))).await.is_ok() {}
    for sql in ["SELECT id FROM big", "SELECT id FROM big WHERE id = 0"] {
        assert_eq!(ask(&mut session, sql).await, "error 1041", "{sql}");
    }
}
