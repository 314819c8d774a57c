//! A session that has been interrupted or aborted can still be closed, by a client or by the member itself.

use std::time::Duration;

use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, PATIENCE, store, wait_until};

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

#[tokio::test]
async fn a_kill_amid_a_renaming_of_tables_with_triggers_stops_no_replica() {
    kill_amid_a_renaming().await.0.synod("verify").await.ok();
}

#[tokio::test]
async fn a_kill_amid_a_renaming_of_tables_with_triggers_costs_no_rows() {
    let (cluster, primary) = kill_amid_a_renaming().await;
    let mut names =
        std::fs::read_dir(cluster.data(store(primary))).unwrap().map(|it| it.unwrap().file_name());
    assert!(!names.any(|it| it.to_string_lossy().starts_with("diverged")), "the primary was rebuilt");
}

/// Returns, with the member that was the primary, once all have a later commit.
///
/// A lock on the tables of statistics holds the change where a `KILL` reaches it. A round in which that comes too late is repeated.
async fn kill_amid_a_renaming() -> (Cluster, u8) {
    const TABLES: usize = 12;
    let cluster = mariadb(3).start().await;
    let (mut changer, mut killer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for n in 0..TABLES {
        let trigger = format!("CREATE TRIGGER g{n} BEFORE INSERT ON t{n} FOR EACH ROW SET NEW.id = 7");
        play(&mut changer, &format!("CREATE TABLE t{n} (id INT PRIMARY KEY) | {trigger}")).await;
    }
    let (primary, id) = (cluster.primary().await, changer.greeting().connection_id);
    let folder = cluster.data(store(primary)).join("engine/synod");
    let held = format!(
        "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = {id} AND STATE LIKE '%metadata lock'"
    );
    let is_ready = "SELECT IS_USED_LOCK('ready') IS NOT NULL";
    let locking =
        "SET wsrep_on = OFF; DO GET_LOCK('ready', 999), GET_LOCK('lock', 999), RELEASE_LOCK('ready');
        LOCK TABLES mysql.table_stats WRITE; DO GET_LOCK('unlock', 999)";
    play(&mut killer, "SET wsrep_sync_wait = 0").await;
    for [old, new] in [["t", "u"], ["u", "t"]].into_iter().cycle().take(40) {
        play(&mut killer, "DO GET_LOCK('lock', 999), GET_LOCK('unlock', 999)").await;
        let pairs = Vec::from_iter((0..TABLES).map(|n| format!("{old}{n} TO {new}{n}"))).join(", ");
        let killing = async {
            wait_until("the owner", async || ask(&mut killer, is_ready).await == "1").await;
            changer.send(format!("RENAME TABLE {pairs}"));
            changer.flush().await.unwrap();
            let has_triggers = |n| folder.join(format!("{new}{n}.TRG")).exists();
            let renaming = async {
                while !has_triggers(1) {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::time::timeout(PATIENCE, renaming).await.expect("the change begins");
            play(&mut killer, "DO RELEASE_LOCK('lock')").await;
            wait_until("the wait", async || ask(&mut killer, &held).await == "1" || has_triggers(TABLES - 1))
                .await;
            if ask(&mut killer, &held).await != "1" {
                play(&mut killer, "DO RELEASE_LOCK('unlock')").await;
                assert!(changer.receive().await.unwrap().error.is_none());
                return false;
            }
            // The primary may go at any moment from here on.
            let _ = killer.query(format!("KILL QUERY {id}")).await;
            let _ = killer.query("DO RELEASE_LOCK('unlock')").await;
            let _ = changer.receive().await;
            true
        };
        if tokio::join!(killing, as_owner(&cluster, primary, locking)).0 {
            cluster
                .write("CREATE TABLE IF NOT EXISTS later (id INT PRIMARY KEY); REPLACE later VALUES (1)")
                .await;
            for member in cluster.members() {
                let has_it = async || match Connection::open(&cluster.options(member)).await {
                    Ok(mut session) => session.scalar("SELECT id FROM later").await.is_ok(),
                    Err(_) => false,
                };
                wait_until("a later commit on every member", has_it).await;
            }
            return (cluster, primary);
        }
    }
    panic!("no KILL has got through");
}
