//! What an ordinary user may try, that once made members differ, cost them their rows, or held up the log.

use std::time::Duration;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, PATIENCE, log, run, store, wait_until};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 1), (2, 2)";

async fn assert_members_agree(cluster: &Cluster) {
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_schema_change_does_the_same_on_every_member_or_nothing() {
    let cluster = mariadb(3).start().await;
    // One member's machine is in another time zone.
    cluster.kill(store(3));
    cluster.spawn_with(store(3), |command| _ = command.env("TZ", "JST-9"));
    cluster.wait_until_settled().await;
    cluster.write(TABLE).await;
    for (request, error) in [
        ("ALTER TABLE t ADD at DATETIME(6) DEFAULT NOW(6)", None),
        ("SET time_zone = '+05:17'; ALTER TABLE t ADD local DATETIME DEFAULT NOW()", None),
        ("ALTER TABLE t ADD due TIMESTAMP DEFAULT '2020-01-01'", None),
        ("ALTER TABLE t ADD u UUID DEFAULT UUID()", Some(1235)),
        ("ALTER TABLE t ADD (u DOUBLE DEFAULT (2 * RAND()))", Some(1235)),
        ("ALTER TABLE t ADD u INT DEFAULT (@@port)", Some(1235)),
        ("CREATE TABLE w (id INT PRIMARY KEY, u INT DEFAULT (@@port + @u))", Some(1235)),
        (
            "CREATE TABLE port (id INT PRIMARY KEY, u TEXT DEFAULT (CONCAT(@@port, '@'))); DROP TABLE port",
            None,
        ),
        ("ALTER TABLE t ADD after INT, ADD u DOUBLE DEFAULT (after + RAND())", Some(1235)),
        ("ALTER TABLE t ADD (a INT DEFAULT 0 CHECK (a = 0), u DOUBLE DEFAULT RAND())", Some(1235)),
        (
            "SET sql_mode = NO_BACKSLASH_ESCAPES; ALTER TABLE t COMMENT '\\', ADD u UUID DEFAULT UUID()",
            Some(1235),
        ),
        ("CREATE EVENT do ON SCHEDULE EVERY 1 + 999 * RAND() DAY DO DO 1", Some(1235)),
        ("CREATE TABLE synod.key (id INT, v INT AS (id))", Some(1173)),
        ("ALTER TABLE t ADD user INT, ADD payer INT DEFAULT (user)", None),
        ("CREATE PROCEDURE p() SELECT event, schedule, user FROM t", None),
        ("ALTER PROCEDURE p SQL SECURITY INVOKER", Some(1235)),
        ("CREATE FUNCTION f() RETURNS INT RETURN 1; EXECUTE IMMEDIATE 'ALTER FUNCTION f NO SQL'", Some(1235)),
        ("SET NAMES latin1; CREATE PROCEDURE body() SELECT 'é'", None),
        ("SET NAMES latin1; CREATE PROCEDURE `é`() DO 1", Some(1235)),
        ("CREATE SQL SECURITY INVOKER VIEW `é` AS SELECT 1; ALTER VIEW `é` AS SELECT 2", Some(1235)),
        ("CREATE VIEW IF NOT EXISTS `é` AS SELECT 3", Some(1235)),
        ("CREATE TEMPORARY TABLE w (id INT); DROP TABLE IF EXISTS w, missing", Some(1235)),
        ("SET @on = 1; SET STATEMENT foreign_key_checks = @on FOR ALTER TABLE t FORCE", Some(1235)),
        ("SET STATEMENT sql_mode = REAL_AS_FLOAT FOR ALTER TABLE t ADD u REAL", Some(1235)),
        ("ALTER TABLE t NOWAIT FORCE", Some(1235)),
        ("TRUNCATE t WAIT 1", Some(1235)),
        ("SET STATEMENT lock_wait_timeout = 0 FOR ALTER TABLE t FORCE", Some(1235)),
        ("BEGIN; INSERT INTO t (id) VALUES (3); CREATE TABLE later (id INT KEY)", None),
        ("CREATE FUNCTION clear() RETURNS INT BEGIN DELETE FROM t; RETURN 1; END", None),
        ("CREATE VIEW clearing AS SELECT clear()", None),
        ("CREATE PROCEDURE careful() BEGIN SAVEPOINT s; END", None),
        ("CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW SAVEPOINT s; DROP TRIGGER g", None),
        (
            "CREATE TABLE n (id SERIAL KEY); INSERT INTO n VALUES (); BEGIN; INSERT INTO n VALUES (); ROLLBACK",
            None,
        ),
        ("ALTER TABLE n MODIFY id INT, ADD k SERIAL", Some(1235)),
        ("ALTER TABLE n MODIFY id INT, ADD k SERIAL, AUTO_INCREMENT = 1", Some(1235)),
        (
            "CREATE TABLE w (id INT KEY REFERENCES t (id) ON DELETE CASCADE) WITH SYSTEM VERSIONING",
            Some(1235),
        ),
        ("CREATE TABLE w (id INT KEY) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME LIMIT 2", Some(1235)),
        ("CREATE SEQUENCE s NOCACHE; ALTER TABLE t ADD u INT DEFAULT NEXTVAL(s)", Some(1235)),
        ("EXECUTE IMMEDIATE 'ALTER TABLE t ADD u INT DEFAULT ?' USING 5", Some(1235)),
        ("SET @n = 3; CREATE EVENT e ON SCHEDULE EVERY @n DAY DO DO 1", Some(1235)),
        ("CREATE EVENT e ON SCHEDULE AT NOW() + INTERVAL 1 + 999 * RAND() DAY DO DO 1", Some(1235)),
        ("ALTER TABLE t ADD u UUID DEFAULT `uuid`()", Some(1235)),
        (
            "CREATE TEMPORARY TABLE t (id INT); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW DO 1",
            Some(1361),
        ),
        ("CREATE TEMPORARY SEQUENCE q NOCACHE; CREATE TABLE w (id INT KEY DEFAULT NEXTVAL(q))", Some(1235)),
        (
            "SET NAMES latin1; CREATE TEMPORARY TABLE q (id INT KEY COMMENT 'é'); CREATE TABLE w LIKE q",
            Some(1235),
        ),
        ("ALTER TABLE t DISCARD TABLESPACE", Some(1235)),
        ("CREATE TABLE w (id INT PRIMARY KEY) DATA DIRECTORY = '/nowhere'", Some(1235)),
        ("CREATE TABLE w (PRIMARY KEY (id)) ENGINE = MyISAM SELECT id FROM t", Some(1235)),
        ("CREATE /* */ OR REPLACE TABLE t (id SERIAL PRIMARY KEY) VALUES (1), (2)", Some(1235)),
        ("CREATE TEMPORARY TABLE t (id INT PRIMARY KEY); RENAME TABLE t TO w", Some(1235)),
        ("SET innodb_strict_mode = 0; CREATE TABLE w (id INT PRIMARY KEY) KEY_BLOCK_SIZE = 3", Some(1235)),
        ("SET old_mode = ''; CREATE TABLE w (id INT PRIMARY KEY, s TEXT CHARSET utf8)", Some(1235)),
        ("ALTER TABLE t ADD SYSTEM VERSIONING", None),
        ("SET system_versioning_alter_history = KEEP; ALTER TABLE t ADD u INT", Some(1235)),
        ("SET STATEMENT system_versioning_alter_history = KEEP FOR ALTER TABLE t ADD u INT", None),
        ("LOCK TABLES t READ; CREATE TABLE w (id INT PRIMARY KEY)", Some(1100)),
        ("LOCK TABLES t READ; CREATE VIEW w AS SELECT 1", Some(1192)),
        ("SET max_statement_time = 60; CREATE TABLE gone LIKE t; DROP TABLE gone", None),
        ("SET STATEMENT max_statement_time = 60 FOR ALTER TABLE t FORCE", Some(1235)),
    ] {
        let answer = cluster.connect_primary().await.query(request).await;
        assert_eq!(answer.err().map(|error| error.code().unwrap()), error, "{request}");
    }
    // These limits run out at different points: before the statement is logged, while it waits, and while it runs.
    let mut session = cluster.connect_primary().await;
    for step in 1..=20 {
        let create = format!("CREATE TABLE w{step} (id INT PRIMARY KEY)");
        let _ = session.query(format!("SET max_statement_time = {step} / 4000; {create}")).await;
    }
    assert_members_agree(&cluster).await;
}

/// The `RENAME` holds the lock of `t` while it waits at a named pipe for the triggers of `x`. Nobody else can
/// open a table of that name, and get stuck there first.
#[tokio::test]
async fn a_schema_change_that_times_out_before_it_is_logged_does_not_run() {
    let cluster = mariadb(1).start().await;
    cluster.write(&format!("{TABLE}; CREATE TABLE u LIKE t")).await;
    let (mut renamer, mut session) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let pipe = cluster.data(store(1)).join("engine/synod/x.TRG");
    run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    renamer.send("RENAME TABLE t TO swap, u TO x, x TO w");
    renamer.flush().await.unwrap();
    wait_until("the rename to begin", async || pipe.with_file_name("swap.frm").exists()).await;
    session.send("SET lock_wait_timeout = 1; TRUNCATE t");
    session.flush().await.unwrap();
    // The server would wait a second time, and get the lock then, when the rename fails and is undone.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let writer = std::fs::File::create(&pipe).unwrap();
    std::fs::remove_file(pipe).unwrap();
    drop(writer);
    // On a slow machine it may have got the lock at its first try.
    let left = if session.receive().await.unwrap().error.is_some() { "2" } else { "0" };
    assert!(renamer.receive().await.unwrap().error.is_some());
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, left);
}

#[tokio::test]
async fn a_write_set_holds_just_what_the_primary_committed() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, v INT DEFAULT 5, k INT UNIQUE)";
    session
        .query(format!("{table}; INSERT INTO t VALUES (1, 1, 1); REPLACE INTO t (id, k) VALUES (9, 1)"))
        .await
        .unwrap();

    // In a stock server, the duplicate makes InnoDB undo the first insert too.
    let bulk =
        "CREATE TABLE u (id INT PRIMARY KEY, k INT UNIQUE); SET unique_checks = 0, foreign_key_checks = 0";
    session.query(format!("{bulk}; BEGIN; INSERT INTO u VALUES (1, 1)")).await.unwrap();
    assert_eq!(error_of(&mut session, "INSERT INTO u VALUES (2, 1)").await, Some(1062));
    session.query("COMMIT; BEGIN; INSERT INTO u VALUES (3, 3); COMMIT").await.unwrap();
    assert_eq!(ask(&mut session, "SELECT GROUP_CONCAT(id ORDER BY id) FROM u").await, "1,3");
    assert_members_agree(&cluster).await;
}

/// The server adds a statement's rows to the write set as they fill an event, or when it turns to another table.
#[tokio::test]
async fn a_failed_statement_leaves_nothing_in_its_transactions_write_set() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE audit (id SERIAL PRIMARY KEY);
        CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO u VALUES (0);
        CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW INSERT INTO audit VALUES ();
        CREATE FUNCTION f(n INT) RETURNS INT BEGIN INSERT INTO t VALUES (n); RETURN n; END";
    session.query(schema).await.unwrap();
    let many = "INSERT INTO t SELECT IF(seq < 5000, seq, 1) FROM seq_1_to_5000";
    let handled = format!("BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1062 DO 0; {many}; END");
    let locked = "SET autocommit = 0; LOCK TABLES t WRITE, u WRITE, seq_1_to_5000 READ";
    for (round, begin) in (1..).zip(["BEGIN", "BEGIN; SAVEPOINT s", "SET autocommit = 0", locked]) {
        session.query(format!("{begin}; INSERT INTO t VALUES (-{round})")).await.unwrap();
        // The last of these fails before its first row.
        for failing in [many, "INSERT INTO u VALUES (1), (2), (0)", "INSERT INTO u VALUES (0)"] {
            assert_eq!(error_of(&mut session, failing).await, Some(1062), "{failing}");
        }
        session.query(format!("SELECT f(-10 - {round}); {handled}; COMMIT")).await.unwrap();
    }
    session.query("UNLOCK TABLES").await.unwrap();
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "8");
    assert_members_agree(&cluster).await;
}

/// The rows are too large to be merged, and the replicas find them all waiting, so they go to different appliers.
#[tokio::test]
async fn rows_that_collide_with_different_bytes_are_applied_in_order() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let period = "s DATE DEFAULT '2020-01-01', e DATE, PERIOD FOR p (s, e), k INT DEFAULT 0, UNIQUE (k, p WITHOUT OVERLAPS)";
    for (columns, column, value) in [
        ("k VARCHAR(99) UNIQUE", "k", "RPAD('a', i)"),
        ("k TEXT UNIQUE", "k", "'a'"),
        (period, "e", "'2021-01-01' + INTERVAL i DAY"),
    ] {
        session
            .query(format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, pad LONGBLOB, {columns})"
            ))
            .await
            .unwrap();
        let insert = format!("INSERT INTO t (id, pad, {column}) VALUES (i, REPEAT('x', 300000), {value})");
        let replica = cluster.others(cluster.primary().await)[0];
        cluster.freeze(store(replica));
        session.query(format!("FOR i IN 1..20 DO {insert}; DELETE FROM t; END FOR")).await.unwrap();
        cluster.wake(store(replica));
        cluster.wait_until_settled().await;
    }
    // A foreign key names its parent by other bytes than the parent's own key has.
    let family = "CREATE TABLE parent (id UUID PRIMARY KEY, pad LONGBLOB);
        CREATE TABLE child (id UUID PRIMARY KEY REFERENCES parent (id)); DO SLEEP(1);
        FOR i IN 1..10 DO
            SET @id = UUID();
            INSERT INTO parent VALUES (UUID(), REPEAT('x', 2000000)), (@id, '');
            INSERT INTO child VALUES (@id);
        END FOR";
    session.query(family).await.unwrap();
    let bulk = "SET STATEMENT unique_checks = 0, foreign_key_checks = 0 FOR INSERT INTO u SELECT seq, 0 FROM seq_1_to_40000";
    for _ in 0..3 {
        session.query("DROP TABLE IF EXISTS u; CREATE TABLE u (id INT PRIMARY KEY, v INT)").await.unwrap();
        session.query(format!("{bulk}; UPDATE u SET v = 1 WHERE id = 40000")).await.unwrap();
    }
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_session_whose_table_lock_holds_up_the_log_is_closed() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    let mut bystander = cluster.connect(primary).await;
    for (member, lock, write) in [
        (replica, "SET autocommit = 0; LOCK TABLES t READ", "UPDATE t SET v = 7"),
        (replica, "HANDLER t OPEN", "ALTER TABLE t ADD a INT"),
        (primary, "BACKUP LOCK t", "ALTER TABLE t ADD b INT"),
        (primary, "LOCK TABLES t WRITE", "ALTER TABLE t ADD c INT"),
        (primary, "SET autocommit = 0; CREATE TEMPORARY TABLE s SELECT * FROM t", "ALTER TABLE t ADD d INT"),
    ] {
        let mut holder = cluster.connect(member).await;
        holder.query(lock).await.unwrap();
        let before = cluster.metric(store(member), "synod_mariadb_evicted_sessions_total").await;
        let mut writer = cluster.connect(primary).await;
        writer.send(write);
        writer.flush().await.unwrap();
        let evicted = async || cluster.metric(store(member), "synod_mariadb_evicted_sessions_total").await;
        wait_until(lock, async || evicted().await > before).await;
        holder.closed().await;
        assert!(writer.receive().await.unwrap().error.is_none(), "{write}");
    }
    // This is how a dump is restored.
    bystander.query("LOCK TABLES t WRITE; ALTER TABLE t DISABLE KEYS; UNLOCK TABLES").await.unwrap();
    assert_members_agree(&cluster).await;
}

/// `OPTIMIZE` leaves its table to be closed, and the next one waits for that. So it waits for any insert that has opened
/// the table meanwhile, and that insert waits to commit after it.
#[tokio::test]
async fn a_schema_change_and_a_commit_do_not_wait_for_each_other() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v INT)").await;
    let insert = async || {
        let mut session = cluster.connect_primary().await;
        loop {
            if let Err(error) = session.query("INSERT INTO t (v) VALUES (SLEEP(0.05))").await {
                assert_eq!(error.code(), Some(1213), "{error}");
            }
        }
    };
    let changes = async {
        let mut session = cluster.connect_primary().await;
        for _ in 0..100 {
            let change = session.query("OPTIMIZE TABLE t");
            tokio::time::timeout(PATIENCE, change).await.expect("all writes hang").unwrap();
        }
    };
    tokio::select! {
        () = changes => {}
        _ = async { tokio::join!(insert(), insert(), insert()) } => {}
    }
    assert_members_agree(&cluster).await;
}

/// The owner's idle session stands in for one whose lock on a function the server has failed to break.
#[tokio::test]
async fn a_schema_change_that_waits_for_a_lock_of_any_kind_has_all_sessions_closed() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE FUNCTION f() RETURNS INT RETURN 1").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let hold = "SET wsrep_on = OFF; BEGIN; SELECT f(); DO GET_LOCK('held', 0);\nsystem sleep 40";
    let scene = async {
        let mut bystander = cluster.connect(primary).await;
        let is_locked = "SELECT IS_USED_LOCK('held') IS NOT NULL";
        wait_until("the lock", async || ask(&mut bystander, is_locked).await == "1").await;
        let mut changer = cluster.connect(primary).await;
        changer.send("DROP FUNCTION f");
        changer.flush().await.unwrap();
        bystander.closed().await;
    };
    tokio::select! { () = scene => {}, ended = as_owner(&cluster, primary, hold) => panic!("{ended:?}") }
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
}

#[tokio::test]
async fn a_session_that_has_only_some_of_its_table_locks_is_closed_too() {
    let cluster = mariadb(3).start().await;
    cluster.write(&format!("{TABLE}; CREATE TABLE u LIKE t")).await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let mut locker = cluster.connect(replica).await;
    // The owner stands in for an applier that has `u`, and waits for its turn to commit.
    let owner = as_owner(
        &cluster,
        replica,
        "SET wsrep_on = OFF, sql_log_bin = OFF; BEGIN; DELETE FROM u; DO SLEEP(600)",
    );
    let scene = async {
        let is_locked = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO = 'DO SLEEP(600)'";
        wait_until("the lock", async || as_owner(&cluster, replica, is_locked).await.ok().trim() == "1")
            .await;
        locker.send("LOCK TABLES t READ, u READ");
        locker.flush().await.unwrap();
        wait_until("the locker to wait", async || waiters(&cluster, replica).await == "1").await;
        cluster.write("UPDATE t SET v = 7").await;
        cluster.wait_for_output(store(replica), "a table lock holds up the log").await;
        assert_eq!(ask(&mut cluster.connect(replica).await, "SELECT MIN(v) FROM t").await, "7");
    };
    tokio::select! { () = scene => {}, ended = owner => panic!("{ended:?}") }
}

/// How many of the member's threads wait for a table.
async fn waiters(cluster: &Cluster, member: u8) -> String {
    let count = "SET wsrep_sync_wait = 0; \
        SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'Waiting for table metadata lock'";
    as_owner(cluster, member, count).await.ok().trim().into()
}

#[tokio::test]
async fn an_applier_that_loses_a_deadlock_to_a_reader_tries_again() {
    let cluster = mariadb(3).start().await;
    for table in ["a", "b", "c"] {
        cluster.write(&format!("CREATE TABLE {table} (id INT AUTO_INCREMENT PRIMARY KEY)")).await;
    }
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let deadlocks = || cluster.output(store(replica)).matches("Deadlock found").count();
    // A change of a key keeps a table's statements as they were logged, so that the applier opens the tables one by one.
    let in_order = |table| format!("INSERT {table} VALUES (); UPDATE {table} SET id = -id WHERE id > 0");
    // The first transaction is applied as it was logged, and the second is regrouped.
    for first in [in_order("c"), "INSERT c VALUES ()".into()] {
        let transaction = format!("BEGIN; {first}; {}; {}; COMMIT", in_order("b"), in_order("a"));
        let before = deadlocks();
        // The applier holds `c` and waits for `b`, while the reader takes `a` and waits for `c`. On a slow machine the gate may
        // be closed for holding up the log before the reader is there.
        wait_until("a deadlock", async || {
            let (mut gate, mut reader) = (cluster.connect(replica).await, cluster.connect(replica).await);
            let _ = gate.query("LOCK TABLES b READ").await;
            cluster.write(&transaction).await;
            let wait_for_waiters = async |count: &str| {
                for _ in 0..20 {
                    if waiters(&cluster, replica).await == count {
                        break;
                    }
                }
            };
            wait_for_waiters("1").await;
            reader.send("SET wsrep_sync_wait = 0; LOCK TABLES a READ, c READ; UNLOCK TABLES");
            let _ = reader.flush().await;
            wait_for_waiters("2").await;
            let _ = gate.query("UNLOCK TABLES").await;
            cluster.wait_until_settled().await;
            deadlocks() > before
        })
        .await;
    }
    assert_members_agree(&cluster).await;
    assert!(!cluster.output(store(replica)).contains("cannot apply"), "the replica has restarted");
}

#[tokio::test]
async fn no_kind_of_statement_reads_stale_rows_unless_the_session_asks_for_that() {
    let cluster = mariadb(3).start().await;
    cluster.write(&format!("{TABLE}; CREATE FUNCTION f() RETURNS INT RETURN (SELECT SUM(v) FROM t)")).await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let mut sessions = Vec::new();
    // A connection that has been reset, as by a pool, is another matter to the server.
    for is_reset in [false, true] {
        for (before, read) in [
            ("DO 0", "SELECT v FROM t"),
            ("DO 0", "SET @v = (SELECT SUM(v) FROM t)"),
            ("DO 0", "DO @v := f()"),
            ("DO 0", "IF f() = 3 THEN SET @v = 3; END IF"),
            ("DO 0", "HANDLER t OPEN; HANDLER t READ FIRST"),
            ("DO 0", "SHOW TABLES"),
            ("DO 0", "SET @v = (SELECT SUM(v) FROM newer)"),
            ("DO 0", "SET @v = 0; SET @v = newer()"),
            ("DO 0", "DO newer()"),
            ("DO 0", "CALL newer()"),
            ("DO 0", "BEGIN NOT ATOMIC CALL newer(); END"),
            ("DO 0", "LOCK TABLES newer READ"),
            ("DO 0", "START TRANSACTION WITH CONSISTENT SNAPSHOT"),
            ("SET autocommit = 0", "LOCK TABLES t READ"),
            ("SET autocommit = 0; SELECT v FROM t; COMMIT", "SELECT v FROM t"),
            ("BEGIN; SELECT v FROM t", "COMMIT; SELECT v FROM t"),
        ] {
            let mut session = cluster.connect(replica).await;
            if is_reset {
                session.reset().await.unwrap();
            }
            session.query(before).await.unwrap();
            sessions.push((read, session));
        }
    }
    let mut weak = cluster.connect(replica).await;
    weak.reset().await.unwrap();
    cluster.freeze(log(replica));
    cluster.write("UPDATE t SET v = 7; CREATE TABLE newer LIKE t").await;
    for (read, session) in &mut sessions {
        session.send(*read);
        session.flush().await.unwrap();
    }
    weak.query("SHOW VARIABLES LIKE 'port'").await.unwrap();
    weak.query("SET sql_mode = CONCAT(@@sql_mode, ',ANSI_QUOTES')").await.unwrap();
    weak.query("SET wsrep_sync_wait = 0").await.unwrap();
    assert_eq!(ask(&mut weak, "SET @v = f(); SELECT @v").await, "3");
    for (read, session) in &mut sessions {
        assert_eq!(session.receive().await.unwrap().error.map(|error| error.code), Some(1205), "{read}");
    }
}

/// Each of these opens a transaction, or fails to, without a majority's word.
#[tokio::test]
async fn a_transaction_that_began_unconfirmed_reads_no_stale_rows() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let mut sessions = Vec::new();
    for opening in [
        "SET autocommit = 0; SHOW VARIABLES WHERE Value = (SELECT MAX(v) FROM t)",
        "SET autocommit = 0; SHOW STATUS WHERE Value = (SELECT MAX(v) FROM t)",
        "SET autocommit = 0; SET @v = (SELECT MAX(v) FROM t)",
        "SET wsrep_sync_wait = 0; BEGIN; SET wsrep_sync_wait = DEFAULT",
    ] {
        sessions.push((opening, cluster.connect(replica).await));
    }
    cluster.freeze(log(replica));
    cluster.write("UPDATE t SET v = 7").await;
    for (opening, session) in &mut sessions {
        session.send(*opening);
        session.send("SELECT v FROM t");
        session.flush().await.unwrap();
    }
    for (opening, session) in &mut sessions {
        session.receive().await.unwrap();
        assert_eq!(session.receive().await.unwrap().error.map(|error| error.code), Some(1205), "{opening}");
    }
}
