//! What each kind of user may do, and to whom.

use synod_mysql_protocol::client::{Connection, Options};
use tokio::task::JoinSet;

use super::{ask, log_in, start};
use crate::support::*;

#[tokio::test]
async fn a_read_only_user_can_neither_change_nor_lock_anything() {
    let cluster = start(Cluster::of(1)).await;
    let mut report = log_in(&cluster, 1, "report").await;
    for sql in [
        "INSERT INTO t VALUES (3, 0)",
        "UPDATE t SET n = 1",
        "SET transaction_read_only = 0; START TRANSACTION READ WRITE; DELETE FROM t",
        "SELECT * FROM t FOR UPDATE",
        "SELECT synod_txn_id()",
        "CREATE TABLE u (id INT PRIMARY KEY)",
        "DROP DATABASE synod",
    ] {
        assert_eq!(ask(&mut report, sql).await, "error 1142", "{sql}");
    }
    assert_eq!(ask(&mut report, "ROLLBACK; SELECT * FROM t").await, "1 0, 2 0");
}

#[tokio::test]
async fn only_its_own_user_or_an_administrator_aborts_a_transaction_by_looking_it_up() {
    let cluster = start(Cluster::of(3)).await;
    let primary = cluster.primary().await;
    let replica = cluster.others(primary)[0];
    for (user, aborts) in [("other", false), ("report", false), ("app", true), ("dba", true)] {
        let (mut payer, mut asker) =
            (log_in(&cluster, primary, "app").await, log_in(&cluster, replica, user).await);
        let id = ask(&mut payer, "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; SELECT synod_txn_id()").await;
        let status = |wait| format!("SET synod_wait_ms = {wait}; SELECT synod_txn_status('{id}')");
        if !aborts {
            assert_eq!(ask(&mut asker, &status(300)).await, "pending", "{user}");
            payer.query("COMMIT").await.unwrap();
        }
        let outcome = if aborts { "aborted" } else { "committed" };
        assert_eq!(ask(&mut asker, &status(60_000)).await, outcome, "{user}");
    }
}

#[tokio::test]
async fn lookups_whose_askers_have_gone_do_not_crowd_out_a_payers() {
    let cluster = start(Cluster::of(1)).await;
    let mut payer = log_in(&cluster, 1, "app").await;
    let id = ask(&mut payer, "SELECT synod_txn_id()").await;
    payer.query("UPDATE t SET n = 1").await.unwrap();

    // Together they are more than a log node keeps open. No primary has had this epoch.
    let mut askers = JoinSet::new();
    for _ in 0..500 {
        let mut asker = log_in(&cluster, 1, "report").await;
        askers.spawn(async move {
            asker.query("SET synod_wait_ms = 3600000, max_execution_time = 1").await.unwrap();
            for _ in 0..34 {
                assert_eq!(ask(&mut asker, "SELECT synod_txn_status('99999991-1')").await, "error 3024");
            }
        });
    }
    askers.join_all().await;
    let lookup = format!("SET synod_wait_ms = 20000; SELECT synod_txn_status('{id}')");
    assert_eq!(ask(&mut payer, &lookup).await, "committed");
}

#[tokio::test]
async fn read_only_users_leave_half_of_a_primarys_sessions_to_others() {
    let cluster = start(Cluster::of(1).set("store.max_connections=8")).await;
    let (options, mut reports) = (Options { user: "report".into(), ..cluster.options(1) }, Vec::new());
    let refusal = loop {
        match Connection::open(&options).await {
            Ok(report) => reports.push(report),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((reports.len(), refusal.code()), (4, Some(1040)));
    log_in(&cluster, 1, "app").await.query("UPDATE t SET n = 1").await.unwrap();
}

#[tokio::test]
async fn an_administrator_can_log_in_though_an_application_takes_all_it_can() {
    for limit in [20, 100] {
        let cluster = start(Cluster::of(1).set(&format!("store.max_connections={limit}"))).await;
        let (options, mut sessions) = (Options { user: "app".into(), ..cluster.options(1) }, Vec::new());
        while let Ok(session) = Connection::open(&options).await {
            sessions.push(session);
        }
        assert!(sessions.len() > limit - 10);
        log_in(&cluster, 1, "dba").await.query("SHOW PROCESSLIST").await.unwrap();
    }
}

#[tokio::test]
async fn an_administrator_finds_and_kills_the_session_that_has_used_up_the_memory() {
    let cluster = start(Cluster::of(1).set("store.session_memory=16MiB")).await;
    let mut idle = Vec::new();
    for _ in 0..900 {
        idle.push(log_in(&cluster, 1, "app").await);
    }
    let mut hoarder = log_in(&cluster, 1, "report").await;
    for values in [10_000, 100, 1] {
        while hoarder.prepare(&format!("SELECT 1 IN ({})", vec!["1"; values].join(","))).await.is_ok() {}
    }
    let mut dba = log_in(&cluster, 1, "dba").await;
    let list = dba.query("SHOW PROCESSLIST").await.unwrap().text();
    let row = list.iter().find(|row| row[1] == "report").unwrap();
    dba.query(format!("KILL {}", row[0])).await.unwrap();
    hoarder.closed().await;
}
