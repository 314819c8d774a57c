//! No statement and no transaction lasts for ever, and none keeps the others waiting for a thread.

use synod_mysql_protocol::client::Connection;

use super::{add_big_rows, ask, error_of, log_in, send, start, wait_for_processes};
use crate::support::*;

const LOCK_ROW_1: &str = "BEGIN; UPDATE t SET n = 1 WHERE id = 1";
const WAIT_A_YEAR: &str =
    "SET synod_wait_ms = 31536000000, synod_min_position = 1000000000000; SELECT * FROM t";

/// Reads terabytes from the one row of `big`, without a pause.
fn endless() -> String {
    format!("SELECT id FROM big WHERE {}", ["b < b"; 300_000].join(" OR "))
}

async fn assert_row_1_is_freed_unchanged(session: &mut Connection) {
    assert_eq!(ask(session, "SET synod_wait_ms = 60000; SELECT n FROM t WHERE id = 1 FOR UPDATE").await, "0");
}

#[tokio::test]
async fn endless_statements_leave_payments_their_threads_and_end_with_their_clients() {
    let cluster = start(Cluster::of(1)).await;
    let mut dba = log_in(&cluster, 1, "dba").await;
    add_big_rows(&mut dba, 1).await;

    // Twice as many as the store has threads.
    let mut hogs = Vec::new();
    for _ in 0..4 {
        let mut hog = cluster.connect_primary().await;
        send(&mut hog, &endless()).await;
        hogs.push(hog);
    }
    wait_for_processes(&mut dba, "FROM big", 4).await;
    let payments = cluster.pay().await;
    payments.wait_for_more(500).await;
    wait_for_processes(&mut dba, "FROM big", 4).await;

    drop(hogs);
    wait_for_processes(&mut dba, "FROM big", 0).await;
    assert_eq!(cluster.metric(store(1), "synod_sql_interrupts_total{cause=\"client_left\"}").await, 4.0);
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_statement_that_waits_lets_go_of_its_locks_when_its_client_goes() {
    let cluster = start(Cluster::of(1)).await;
    let mut gone = cluster.connect_primary().await;
    gone.query(LOCK_ROW_1).await.unwrap();
    send(&mut gone, "SET synod_wait_ms = 31536000000; SELECT synod_txn_status('999999991-1')").await;
    send(&mut gone, "COMMIT").await;
    drop(gone);
    assert_row_1_is_freed_unchanged(&mut cluster.connect_primary().await).await;
}

#[tokio::test]
async fn a_deadline_ends_computing_waiting_and_sending_and_the_session_goes_on() {
    let cluster = start(Cluster::of(1).set("store.statement_timeout=2s")).await;
    let mut session = cluster.connect_primary().await;
    add_big_rows(&mut session, 1).await;
    session.query("SET max_execution_time = 3600000").await.unwrap();
    assert_eq!(ask(&mut session, &endless()).await, "error 3024", "a session cannot raise the limit");

    session.query("SET max_execution_time = 100").await.unwrap();
    assert_eq!(ask(&mut session, WAIT_A_YEAR).await, "error 3024");
    session.reset().await.unwrap();

    // The row is more than the sockets hold, so the deadline finds it half sent.
    let interrupts = async || cluster.metric(store(1), "synod_sql_interrupts_total").await;
    let before = interrupts().await;
    send(&mut session, "SELECT b, b, b, b, b, b, b, b FROM big").await;
    wait_until("the deadline", async || interrupts().await > before).await;
    assert_eq!(error_of(&mut session).await, Some(3024));
    assert_eq!(ask(&mut session, "SELECT * FROM t").await, "1 0, 2 0");
}

#[tokio::test]
async fn a_silent_client_is_disconnected_in_a_transaction_or_if_it_asked_for_that() {
    let cluster = start(Cluster::of(1).set("store.idle_transaction_timeout=300ms")).await;
    let (mut patient, mut silent) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for sql in [LOCK_ROW_1, "SET wait_timeout = 1"] {
        silent.query(sql).await.unwrap();
        tokio::time::timeout(PATIENCE, silent.closed()).await.unwrap();
        assert_row_1_is_freed_unchanged(&mut patient).await;
        silent = cluster.connect_primary().await;
    }
}

#[tokio::test]
async fn a_user_sees_and_kills_its_own_sessions_and_an_administrator_everyones() {
    let cluster = start(Cluster::of(1)).await;
    let (mut app, mut other) = (log_in(&cluster, 1, "app").await, log_in(&cluster, 1, "other").await);
    let (mut dba, mut victim) = (log_in(&cluster, 1, "dba").await, log_in(&cluster, 1, "app").await);
    let id = victim.greeting().connection_id;

    send(&mut victim, WAIT_A_YEAR).await;
    wait_for_processes(&mut app, "synod_min_position", 1).await;
    assert!(!ask(&mut other, "SHOW FULL PROCESSLIST").await.contains(" app "));
    assert_eq!(ask(&mut other, &format!("KILL QUERY {id}")).await, "error 1095");
    assert_eq!(ask(&mut other, &format!("KILL {id}")).await, "error 1095");
    assert_eq!(ask(&mut app, "KILL 5").await, "error 1094");
    app.query(format!("KILL QUERY {id}")).await.unwrap();
    assert_eq!(error_of(&mut victim).await, Some(1317));

    victim.reset().await.unwrap();
    victim.query(LOCK_ROW_1).await.unwrap();
    wait_for_processes(&mut dba, "idle in transaction", 1).await;
    dba.query(format!("KILL CONNECTION {id}")).await.unwrap();
    assert_row_1_is_freed_unchanged(&mut app).await;
    assert_eq!(victim.query("COMMIT").await.unwrap_err().code(), None);
}
