//! A `KILL QUERY` that finds its session idle shields it from no later `KILL`, be that a client's or the member's own.

use synod_mysql_protocol::client::Connection;

use super::write_sets::play;
use super::{ask, mariadb};
use crate::support::{Cluster, PATIENCE, wait_until};

/// Opens a session that plays `script`, and is then sent a `KILL QUERY`.
async fn interrupted_while_idle(cluster: &Cluster, script: &str) -> Connection {
    let (mut victim, mut killer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut victim, &format!("SET idle_transaction_timeout = 0 | {script}")).await;
    let id = victim.greeting().connection_id;
    let command = format!("SELECT COMMAND FROM information_schema.PROCESSLIST WHERE ID = {id}");
    wait_until("the session to be idle", async || ask(&mut killer, &command).await == "Sleep").await;
    killer.query(format!("KILL QUERY {id}")).await.unwrap();
    victim
}

#[tokio::test]
async fn a_session_that_was_interrupted_while_idle_can_still_be_killed() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for script in ["DO 0", "BEGIN | INSERT t VALUES (1)"] {
        let mut victim = interrupted_while_idle(&cluster, script).await;
        let kill = format!("KILL {}", victim.greeting().connection_id);
        cluster.connect_primary().await.query(kill).await.unwrap();
        tokio::time::timeout(PATIENCE, victim.closed()).await.expect("it is killed");
    }
    cluster.write("INSERT t VALUES (1)").await;
}

#[tokio::test]
async fn a_session_that_was_interrupted_while_idle_is_still_fenced_and_evicted() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, txn TEXT)").await;
    let mut other = cluster.connect_primary().await;

    let script = "BEGIN | INSERT t VALUES (1, synod_txn_id())";
    let mut victim = interrupted_while_idle(&cluster, script).await;
    let id = ask(&mut other, "SET tx_isolation = 'READ-UNCOMMITTED'; SELECT txn FROM t").await;
    assert_eq!(ask(&mut other, &format!("SELECT synod_txn_status('{id}')")).await, "aborted");
    tokio::time::timeout(PATIENCE, victim.closed()).await.expect("it is fenced");

    let mut victim = interrupted_while_idle(&cluster, "LOCK TABLES t READ").await;
    let change = other.query("ALTER TABLE t ADD n INT");
    tokio::time::timeout(PATIENCE, change).await.expect("the lock is broken").unwrap();
    tokio::time::timeout(PATIENCE, victim.closed()).await.expect("it is evicted");
}
