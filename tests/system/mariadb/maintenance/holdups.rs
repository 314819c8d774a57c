//! Whatever a session holds, and whatever it does, the log waits for it only for seconds.

use std::time::Duration;

use synod_mysql_protocol::client::Connection;
use tokio::time::{sleep, timeout};

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, PATIENCE, store, wait_until};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (1, 0)";
const TIMELESS: &str = "SET idle_transaction_timeout = 0, net_write_timeout = 1000";
/// Far more than a socket's buffers take.
const FLOOD: &str = "SELECT REPEAT('x', 1000000) FROM seq_1_to_1000";
/// One call of a function that takes many minutes, during which the server does not look for a `KILL`.
const DEAF: &str = "SELECT LOCATE(CONCAT(REPEAT('a', 4000000 + id), 'b'), REPEAT('a', 16000000)) FROM t";

/// Opens a session that plays `script`, sends `request` if there is one, and reads nothing more.
async fn holder(cluster: &Cluster, member: u8, script: &str, request: &str, state: &str) -> Connection {
    let (mut session, mut watcher) = (cluster.connect(member).await, cluster.connect(member).await);
    play(&mut session, &format!("{TIMELESS} | {script}")).await;
    if !request.is_empty() {
        session.send(request);
        session.flush().await.unwrap();
        let id = session.greeting().connection_id;
        let shown = format!(
            "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE ID = {id} AND STATE = '{state}' AND TIME_MS > 300"
        );
        wait_until(request, async || ask(&mut watcher, &shown).await == "1").await;
    }
    session
}

async fn wait_for_value(cluster: &Cluster, member: u8, value: &str) {
    wait_until("the replica to go on", async || {
        let Ok(mut session) = Connection::open(&cluster.options(member)).await else { return false };
        session.query("SELECT v FROM t").await.is_ok_and(|it| it.text() == [[value]])
    })
    .await;
}

#[tokio::test]
async fn a_session_whose_row_lock_holds_up_a_replica_is_closed_and_no_other() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    let replica = cluster.others(cluster.primary().await)[0];
    let mut bystander = cluster.connect(replica).await;
    for (value, script, request) in [
        ("1", "SET autocommit = 0 | SET @v = (SELECT SUM(v) FROM t)", ""),
        ("2", "BEGIN | SELECT * FROM t LOCK IN SHARE MODE", FLOOD),
    ] {
        let _holder = holder(&cluster, replica, script, request, "Writing to net").await;
        cluster.write(&format!("UPDATE t SET v = {value}")).await;
        wait_for_value(&cluster, replica, value).await;
    }
    bystander.ping().await.unwrap();
}

#[tokio::test]
async fn a_failover_ends_though_a_reader_holds_up_each_replica() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut holders = Vec::new();
    for replica in cluster.others(primary) {
        let script = "BEGIN | SELECT * FROM t LOCK IN SHARE MODE";
        holders.push(holder(&cluster, replica, script, FLOOD, "Writing to net").await);
    }
    cluster.write("UPDATE t SET v = 1").await;
    cluster.kill(store(primary));
    cluster.write("UPDATE t SET v = 2 WHERE v = 1").await;
    for replica in cluster.others(primary) {
        wait_for_value(&cluster, replica, "2").await;
    }
}

#[tokio::test]
async fn a_session_that_holds_up_a_schema_change_is_closed_and_no_other() {
    let cluster = mariadb(1).start().await;
    cluster.write(&format!("{TABLE}; CREATE TABLE u LIKE t; CREATE PROCEDURE p() IF EXISTS (SELECT 1 FROM t) THEN DO 0; END IF")).await;
    let (mut changer, mut bystander) = (cluster.connect(1).await, cluster.connect(1).await);
    play(&mut bystander, "LOCK TABLES u READ").await;
    for (script, request) in [
        ("SET autocommit = 0 | CALL p()", ""),
        // A request that has committed is otherwise left to finish.
        (
            "DO 0",
            &format!("UPDATE t SET v = v + 1; LOCK TABLES t READ; {FLOOD}")
                .replace("FROM seq_1_to_1000", &", REPEAT('x', 1000000)".repeat(60)),
        ),
    ] {
        let _holder = holder(&cluster, 1, script, request, "Writing to net").await;
        timeout(PATIENCE, changer.query("ALTER TABLE t COMMENT 'new'")).await.expect(script).unwrap();
    }
    bystander.ping().await.unwrap();
}

#[tokio::test]
async fn a_query_that_no_kill_ends_fails_a_schema_change_and_restarts_a_replica() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.primary().await;
    let (replica, mut changer) = (cluster.others(primary)[0], cluster.connect(primary).await);

    let _deaf = holder(&cluster, replica, "DO 0", DEAF, "Sending data").await;
    play(&mut changer, "ALTER TABLE t ADD a INT | UPDATE t SET v = 1").await;
    wait_for_value(&cluster, replica, "1").await;
    assert!(cluster.output(store(replica)).contains("holds up the log, and does not end"));

    let _deaf = holder(&cluster, primary, "DO 0", DEAF, "Sending data").await;
    for change in ["ALTER TABLE t ADD b INT", "DROP DATABASE synod", "CREATE OR REPLACE DATABASE synod"] {
        assert_eq!(timeout(PATIENCE, error_of(&mut changer, change)).await.expect(change), Some(1205));
    }
    play(&mut changer, "UPDATE t SET v = 2 | 1054 SELECT b FROM t").await;
    wait_for_value(&cluster, replica, "2").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn such_a_query_on_a_system_table_fails_a_change_and_restarts_a_successor_with_its_rows() {
    let cluster = mariadb(2).start().await;
    cluster.write(&format!("{TABLE}; CREATE PROCEDURE o() DO 1; CREATE PROCEDURE p() DO 1")).await;
    let primary = cluster.primary().await;
    let (replica, mut changer) = (cluster.others(primary)[0], cluster.connect(primary).await);
    let deaf = DEAF.replace("id", "LENGTH(name)").replace("FROM t", "FROM mysql.proc");

    let mut bystander = holder(&cluster, primary, "BEGIN | SELECT name FROM mysql.proc", "", "").await;
    let _deaf = holder(&cluster, primary, "DO 0", &deaf, "Sending data").await;
    let error = timeout(PATIENCE, error_of(&mut changer, "DROP PROCEDURE p")).await;
    assert_eq!(error.expect("the change gives up"), Some(1205));
    play(&mut changer, "UPDATE t SET v = 1 | CALL p()").await;
    bystander.ping().await.unwrap();

    cluster.kill(store(primary));
    cluster.write("UPDATE t SET v = 2").await;
    cluster.restart(store(primary)).await;
    wait_for_value(&cluster, primary, "2").await;
    let _deaf = holder(&cluster, primary, "DO 0", &deaf, "Sending data").await;
    cluster.write("DROP PROCEDURE p").await;
    cluster.kill(store(replica));
    cluster.write("UPDATE t SET v = 3").await;
    assert_eq!(cluster.write("SELECT name FROM mysql.proc WHERE db = 'synod'").await.text(), [["o"]]);
    cluster.restart(store(replica)).await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

/// A crash in any of these changes costs a member its rows, and here no other member would have any.
#[tokio::test]
async fn a_failover_behind_a_query_that_no_kill_ends_keeps_the_successors_rows() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    for (value, change) in
        ["OPTIMIZE TABLE u, t", "ALTER TABLE t DROP PARTITION p", "DROP DATABASE d2"].into_iter().enumerate()
    {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let (replica, mut changer) = (cluster.others(primary)[0], cluster.connect(primary).await);
        let tables = "CREATE TABLE u LIKE synod.t; CREATE TABLE t (id INT PRIMARY KEY)
            PARTITION BY LIST (id) (PARTITION p VALUES IN (1), PARTITION q VALUES IN (2)); INSERT t VALUES (1)";
        changer.query(format!("CREATE DATABASE d{value}; USE d{value}; {tables}")).await.unwrap();
        let _bystander = cluster.connect(replica).await;
        let script = format!("SELECT * FROM t | USE d{value}");
        let _deaf = holder(&cluster, replica, &script, DEAF, "Sending data").await;
        changer.query(format!("{change}; UPDATE synod.t SET v = -1")).await.unwrap();
        cluster.kill(store(primary));
        cluster.write(&format!("UPDATE t SET v = {value} WHERE v = -1")).await;
        cluster.restart(store(primary)).await;
        wait_for_value(&cluster, primary, &value.to_string()).await;
    }
    let has_hurried = |member| cluster.output(store(member)).contains("holds up a failover");
    assert!(cluster.members().into_iter().any(has_hurried));
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

/// The server drops the procedure, and only then waits for the table of its grants.
#[tokio::test]
async fn a_restart_for_a_query_that_no_kill_ends_keeps_no_half_of_a_change_to_the_system_tables() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster.write(&format!("{TABLE}; CREATE PROCEDURE p() DO 1")).await;
    let primary = cluster.primary().await;
    let (replica, user) = (cluster.others(primary)[0], cluster.options(primary).user);
    let grants = format!(
        "CREATE ROLE everything; GRANT ALL ON *.* TO everything; GRANT everything TO {user};
        CREATE USER caller IDENTIFIED BY 'x'; GRANT EXECUTE ON PROCEDURE p TO caller; UPDATE t SET v = 1"
    );
    as_owner(&cluster, primary, &grants).await.ok();
    wait_for_value(&cluster, replica, "1").await;
    let script = "SET ROLE everything | LOCK TABLES mysql.procs_priv WRITE";
    let request = DEAF.replace(" + id", "").replace(" FROM t", "");
    let _deaf = holder(&cluster, replica, script, &request, "Executing").await;
    cluster.write("DROP PROCEDURE IF EXISTS p; UPDATE t SET v = 2").await;
    wait_for_value(&cluster, replica, "2").await;
    let left = as_owner(&cluster, replica, "SELECT COUNT(*) FROM mysql.procs_priv").await;
    assert_eq!(left.stdout.trim(), "0", "{left:?}");
    cluster.synod("verify").await.ok();
}

/// The purge locks a table while it clears an update's old entries. To clear those of a hashed key it must also open the table.
#[tokio::test]
async fn the_purge_goes_on_after_it_was_in_the_way_of_a_schema_change() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, v CHAR(32), KEY (v)); INSERT t SELECT seq, seq FROM seq_1_to_10000;
        CREATE TABLE hashed (id INT PRIMARY KEY, v TEXT UNIQUE); INSERT hashed VALUES (1, 'a')";
    cluster.write(tables).await;
    for _ in 0..5 {
        cluster.write(&format!("UPDATE t SET v = MD5(v){}", "; ALTER TABLE t COMMENT ''".repeat(10))).await;
    }
    // The purge uses its 33 sessions in turn, and each `SET` waits for a round of it.
    let rounds = "UPDATE hashed SET v = MD5(v); SET GLOBAL innodb_max_purge_lag_wait = 0;".repeat(70);
    let memory = async || cluster.metric(store(1), "process_resident_memory_bytes").await;
    let watch_memory = async {
        while memory().await < 1e9 {
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        purged = as_owner(&cluster, 1, &rounds) => drop(purged.ok()),
        () = watch_memory => panic!("the purge is stuck, and fills the memory"),
    }
    assert!(cluster.stop(store(1)).await.success());
}

/// The server goes on to the next table after a wait has ended in vain.
#[tokio::test]
async fn a_change_of_many_tables_waits_in_vain_only_once() {
    let cluster = mariadb(1).start().await;
    cluster.write(TABLE).await;
    let tables = Vec::from_iter((0..40).map(|it| format!("t{it}")));
    for table in &tables {
        cluster.write(&format!("CREATE TABLE {table} LIKE t")).await;
    }
    let reads = String::from_iter(tables.iter().map(|it| format!(" | SELECT * FROM {it} LIMIT 1")));
    let _deaf = holder(&cluster, 1, &format!("BEGIN{reads}"), DEAF, "Sending data").await;
    let (mut changer, change) = (cluster.connect(1).await, format!("OPTIMIZE TABLE {}", tables.join(",")));
    timeout(PATIENCE, changer.query(change)).await.expect("it gives up").unwrap();
    play(&mut changer, "INSERT t0 VALUES (1, 1)").await;
    assert!(!cluster.output(store(1)).contains("does not end"));
}

/// The statement answers with two rows for each table that it lacks, and sends them while all writes wait.
#[tokio::test]
async fn a_schema_change_does_not_wait_for_its_own_client_to_read() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.primary().await;
    let tables = Vec::from_iter((0..20_000).map(|it| format!("{it:x>60}.{it:x>60}"))).join(",");
    let analysis = format!("ANALYZE TABLE t, {tables}");
    let _changer = holder(&cluster, primary, "DO 0", &analysis, "Writing to net").await;
    timeout(PATIENCE, cluster.connect(primary).await.query("UPDATE t SET v = 1")).await.unwrap().unwrap();
    wait_for_value(&cluster, cluster.others(primary)[0], "1").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
}

#[tokio::test]
async fn sessions_that_take_snapshots_without_a_pause_let_commits_through() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    let (primary, mut readers) = (cluster.primary().await, Vec::new());
    let snapshots = "SELECT SUM(synod_snapshot() + seq) FROM seq_1_to_100000000000";
    for member in cluster.members().repeat(16) {
        let mut reader = cluster.connect(member).await;
        reader.query("BEGIN").await.unwrap();
        readers.push(reader);
    }
    let mut writer = cluster.connect(primary).await;
    for reader in &mut readers {
        reader.send(snapshots);
        reader.flush().await.unwrap();
    }
    let updates = async {
        for _ in 0..100 {
            writer.query("UPDATE t SET v = v + 1").await.unwrap();
        }
    };
    timeout(PATIENCE, updates).await.expect("commits go on");
    wait_for_value(&cluster, cluster.others(primary)[0], "100").await;
}

/// The owner takes the last steps of a copy again and again. A view has a lock for which those wait before it is logged.
#[tokio::test]
async fn a_copy_and_a_schema_change_do_not_wait_for_each_other() {
    let cluster = mariadb(1).start().await;
    cluster.write(TABLE).await;
    let mut changer = cluster.connect(1).await;
    for change in ["CREATE OR REPLACE VIEW v AS SELECT 1", "ALTER TABLE t COMMENT 'new'"] {
        let migrate = async {
            loop {
                let code = changer.query(change).await.err().map(|it| it.code());
                assert!(matches!(code, None | Some(Some(1205))), "{code:?}");
            }
        };
        let copies =
            "BACKUP STAGE START; BACKUP STAGE BLOCK_COMMIT; BACKUP STAGE END; DO SLEEP(0.01);".repeat(20);
        tokio::select! {
            _ = migrate => {}
            copied = timeout(PATIENCE, as_owner(&cluster, 1, &copies)) => drop(copied.expect("they end").ok()),
        }
        changer = cluster.connect(1).await;
    }
    play(&mut changer, "CREATE OR REPLACE VIEW v AS SELECT 2 | UPDATE t SET v = 1").await;
}

/// The appliers have work that they may not begin, and the server waits for them before it ends the session that holds it back.
#[tokio::test]
async fn a_replica_stops_while_a_copy_holds_its_commits_back() {
    let cluster = mariadb(3).start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.write("CREATE TABLE held (id INT PRIMARY KEY)").await;
    assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT COUNT(*) FROM held").await, "0");
    let hold = as_owner(&cluster, replica, "BACKUP STAGE START; BACKUP STAGE BLOCK_DDL; DO SLEEP(600)");
    let stop = async {
        cluster.wait_for_output(store(replica), "Provider paused at").await;
        cluster.write("INSERT INTO held SELECT seq FROM seq_1_to_100000").await;
        let queued = async || cluster.metric(store(replica), "synod_mariadb_queued_bytes").await > 100_000.0;
        wait_until("the rows to be queued", queued).await;
        assert!(cluster.stop(store(replica)).await.success());
    };
    tokio::join!(hold, stop);
    cluster.spawn(store(replica));
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT COUNT(*) FROM held").await, "100000");
}

/// The log waits for the machine's owner for as long as it takes, but a shutdown must not.
#[tokio::test]
async fn a_replica_stops_while_its_owner_locks_a_table_that_an_applier_needs() {
    let cluster = mariadb(2).start().await;
    cluster.write(TABLE).await;
    let replica = cluster.others(cluster.primary().await)[0];
    wait_for_value(&cluster, replica, "0").await;
    let lock = as_owner(&cluster, replica, "LOCK TABLES t READ; DO SLEEP(600)");
    let wait_for_state = async |state: &str| {
        let question = format!(
            "SET wsrep_sync_wait = 0; SELECT 'found' FROM information_schema.PROCESSLIST WHERE STATE RLIKE '^({state})$'"
        );
        wait_until(state, async || as_owner(&cluster, replica, &question).await.stdout.contains("found"))
            .await;
    };
    let stop = async {
        wait_for_state("User sleep").await;
        cluster.write("UPDATE t SET v = 1").await;
        // The server gives a waiting applier the second name whenever another session is done with that table.
        wait_for_state("Waiting for table metadata lock|Waiting to execute in isolation").await;
        assert!(cluster.stop(store(replica)).await.success());
    };
    tokio::join!(lock, stop);
    cluster.spawn(store(replica));
    wait_for_value(&cluster, replica, "1").await;
}
