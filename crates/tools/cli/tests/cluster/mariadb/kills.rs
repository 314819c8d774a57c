//! A session that has been interrupted or aborted can still be closed, by a client or by the member itself.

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

/// The answer's one row is far larger than a socket's buffers, and its client does not read.
#[tokio::test]
async fn an_aborted_session_that_holds_up_a_schema_change_is_closed_whatever_state_that_shows() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let (mut victim, mut changer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let mut watcher = cluster.connect_primary().await;
    play(&mut watcher, "SET wsrep_sync_wait = 0, lock_wait_timeout = 1").await;
    play(&mut victim, "SET net_write_timeout = 1000 | BEGIN | INSERT t VALUES (1)").await;
    victim.send(format!("SELECT {} FROM t", ["REPEAT('x', 1000000)"; 60].join(", ")));
    victim.flush().await.unwrap();
    let count = |state| format!("SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE {state}");
    let writers = count("STATE = 'Writing to net'");
    wait_until("the answer", async || ask(&mut watcher, &writers).await == "1").await;
    changer.send("ALTER TABLE t FORCE");
    changer.flush().await.unwrap();
    let aborted = count("COMMAND = 'Killed'");
    wait_until("the abort", async || ask(&mut watcher, &aborted).await == "1").await;
    // As this gives up, the server replaces the state that says what the change waits for.
    let _ = watcher.query("SELECT * FROM t").await;
    let changed = tokio::time::timeout(PATIENCE, changer.receive()).await.expect("the lock is broken");
    assert!(changed.unwrap().error.is_none());
}
