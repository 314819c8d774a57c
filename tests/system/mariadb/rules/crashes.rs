//! A statement that crashes a stock server is stopped in time, or costs a failover and nothing else.

use std::os::unix::process::ExitStatusExt;

use rustix::process::{Pid, Signal, kill_process};
use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{Cluster, store, wait_until};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY); INSERT t SELECT seq FROM seq_1_to_100000";

/// The primary has crashed in a statement that must leave no trace.
async fn assert_fails_over(cluster: &Cluster, primary: u8) {
    assert_eq!(cluster.exit_status(store(primary)).await.signal(), Some(Signal::SEGV.as_raw()));
    let mut heir = cluster.connect(cluster.primary_other_than(primary).await).await;
    heir.query("INSERT t VALUES (0); ALTER TABLE t ADD v INT").await.unwrap();
    cluster.restart(store(primary)).await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
}

/// No statement is known to crash the server, so its thread is sent the signal.
#[tokio::test]
async fn a_crash_in_a_transaction_undoes_it() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut session, mut watcher) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let crash = async {
        let sleeping = "FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'";
        let count = format!("SELECT COUNT(*) {sleeping}");
        wait_until("the second row", async || ask(&mut watcher, &count).await == "1").await;
        let thread = ask(&mut watcher, &format!("SELECT TID {sleeping}")).await.parse().unwrap();
        kill_process(Pid::from_raw(thread).unwrap(), Signal::SEGV).unwrap();
    };
    let (error, ()) = tokio::join!(error_of(&mut session, "INSERT t VALUES (0), (SLEEP(600) - 1)"), crash);
    assert_eq!(error, None);
    assert_fails_over(&cluster, primary).await;
}

/// No schema change is known to crash the server, so its thread is sent the signal.
#[tokio::test]
async fn a_schema_change_that_crashes_the_primary_is_not_run_by_the_others() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut session, mut watcher) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let slow =
        "ALTER TABLE t ADD v INT CHECK (LENGTH(REPEAT(id, 100000)) > 0), ALGORITHM = COPY, LOCK = EXCLUSIVE";
    session.send(format!("SET max_statement_time = 600; {slow}"));
    session.flush().await.unwrap();
    let copying = "FROM information_schema.PROCESSLIST WHERE STATE = 'copy to tmp table'";
    let count = format!("SELECT COUNT(*) {copying}");
    wait_until("the copy to begin", async || ask(&mut watcher, &count).await == "1").await;
    let thread = ask(&mut watcher, &format!("SELECT TID {copying}")).await.parse().unwrap();
    kill_process(Pid::from_raw(thread).unwrap(), Signal::SEGV).unwrap();
    assert_fails_over(&cluster, primary).await;
}

/// The update holds `t` and waits for `gate`, and then for `a`, whose holder waits for `t`.
#[tokio::test]
async fn an_update_of_a_join_that_must_open_its_tables_again_fails() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (1, 0);
        CREATE TABLE gate LIKE t; CREATE TABLE a LIKE t;
        CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW DELETE FROM gate;
        CREATE TRIGGER h AFTER UPDATE ON t FOR EACH ROW DELETE FROM a";
    cluster.write(schema).await;
    let update = "UPDATE t x JOIN t y USING (id) SET x.v = y.v + 1";
    let waiting = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE LIKE '%metadata lock'";
    let (mut updater, mut holder, mut rival) =
        (cluster.connect(1).await, cluster.connect(1).await, cluster.connect(1).await);
    play(&mut updater, &format!("PREPARE s FROM '{update}' | EXECUTE s")).await;
    // A statement that has run before opens all its tables at once, and so starts over before it has resolved anything.
    for (request, error) in [(update, Some(1205)), ("EXECUTE s", None)] {
        play(&mut holder, "LOCK TABLES gate WRITE").await;
        for (session, request, count) in
            [(&mut updater, request, "1"), (&mut rival, "LOCK TABLES a WRITE, t WRITE; UNLOCK TABLES", "2")]
        {
            session.send(request);
            session.flush().await.unwrap();
            wait_until("it to wait", async || ask(&mut holder, waiting).await == count).await;
        }
        play(&mut holder, "UNLOCK TABLES").await;
        assert_eq!(updater.receive().await.unwrap().error.map(|error| error.code), error, "{request}");
        assert!(rival.receive().await.unwrap().error.is_none());
        play(&mut updater, request).await;
    }
    // The statement is prepared anew after this.
    play(&mut updater, "ALTER TABLE t FORCE | EXECUTE s").await;
    assert_eq!(ask(&mut updater, "SELECT v FROM t").await, "5");
}

/// The trigger's many tables widen the window.
#[tokio::test]
async fn preparing_an_update_of_a_join_beside_a_rebuild_crashes_nothing() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = String::from_iter((0..30).map(|n| format!("CREATE TABLE g{n} LIKE t; ")));
    let deletions = String::from_iter((0..30).map(|n| format!("DELETE FROM g{n}; ")));
    let trigger = format!("CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW BEGIN {deletions} END");
    cluster
        .write(&format!(
            "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (1, 0); {tables}{trigger}"
        ))
        .await;
    let end = std::time::Instant::now() + std::time::Duration::from_secs(10);
    let prepare = "PREPARE s FROM 'UPDATE t x JOIN t y USING (id) SET x.v = y.v + 1'";
    let repeat = async |statement: &str| {
        let (mut session, mut successes) = (cluster.connect(1).await, 0);
        while session.query(prepare).await.is_err_and(|error| error.code() == Some(1205)) {}
        while std::time::Instant::now() < end {
            match session.query(statement).await {
                Ok(_) => successes += 1,
                Err(error) => {
                    assert!(matches!(error.code(), Some(1205 | 1213 | 1615)), "{statement}: {error}")
                }
            }
        }
        successes
    };
    let (updates, ..) = tokio::join!(
        repeat("EXECUTE s"),
        repeat(prepare),
        repeat(prepare),
        repeat(prepare),
        repeat("OPTIMIZE TABLE t")
    );
    assert_eq!(ask(&mut cluster.connect(1).await, "SELECT v FROM t").await, format!("{updates}"));
}

#[tokio::test]
async fn a_function_uses_no_table_in_a_listing_under_lock_tables() {
    let cluster = mariadb(2).start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)
        | CREATE FUNCTION f() RETURNS INT BEGIN SELECT COUNT(*) INTO @n FROM t; SELECT id INTO @n FROM t LOCK IN SHARE MODE; RETURN 1; END
        | SHOW TABLES WHERE f() | LOCK TABLES t WRITE | 1235 SHOW TABLES WHERE f()
        | 1235 SELECT 1 FROM information_schema.tables WHERE f() | SELECT f() | SHOW TABLES
        | EXECUTE IMMEDIATE 'UPDATE t SET id = 2' | EXECUTE IMMEDIATE 'ALTER TABLE t FORCE' | EXECUTE IMMEDIATE 'CHECK TABLE t'
        | EXECUTE IMMEDIATE 'LOCK TABLES t READ' | EXECUTE IMMEDIATE 'SELECT f() FROM information_schema.columns LIMIT 1'
        | UNLOCK TABLES | DELETE FROM t | INSERT t VALUES (1)
        | CREATE FUNCTION w() RETURNS INT BEGIN SELECT COUNT(*) INTO @n FROM t; UPDATE t SET id = id + 1; RETURN 1; END
        | LOCK TABLES t WRITE | 1235 SHOW TABLES WHERE w() | UNLOCK TABLES";
    play(&mut cluster.connect_primary().await, script).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let script = "LOCK TABLES t READ | 1235 SHOW TABLES WHERE f() | UNLOCK TABLES";
    play(&mut cluster.connect(cluster.others(primary)[0]).await, script).await;
}

#[tokio::test]
async fn a_program_under_lock_tables_may_open_a_second_cursor() {
    let cluster = mariadb(1).start().await;
    let script = "CREATE TABLE h (id INT PRIMARY KEY, a TEXT, UNIQUE (a))
        | CREATE TABLE o (id INT, s DATE, e DATE, PERIOD FOR p (s, e), PRIMARY KEY (id, p WITHOUT OVERLAPS))
        | CREATE TABLE m (id INT PRIMARY KEY, a INT, b INT, c INT, KEY (a), KEY (b)) PARTITION BY HASH (id) PARTITIONS 2
        | INSERT m SELECT seq, seq % 31, seq % 37, 0 FROM seq_1_to_3000 | ANALYZE TABLE m
        | CREATE PROCEDURE p() INSERT h VALUES (2, 'b')
        | CREATE FUNCTION f() RETURNS INT BEGIN SELECT COUNT(*) INTO @n FROM m; DELETE FROM m; RETURN 1; END
        | LOCK TABLES h WRITE, o WRITE, m WRITE
        | EXECUTE IMMEDIATE 'INSERT h VALUES (1, 1)' | CALL p() | 1062 EXECUTE IMMEDIATE 'UPDATE h SET a = 1'
        | EXECUTE IMMEDIATE 'INSERT o VALUES (1, 20200101, 20200102)'
        | EXECUTE IMMEDIATE 'UPDATE m SET c = 1 WHERE a = 3 AND b = 3' | 1235 SHOW TABLES WHERE f()
        | EXECUTE IMMEDIATE 'TRUNCATE o' | EXECUTE IMMEDIATE 'OPTIMIZE TABLE o' | EXECUTE IMMEDIATE 'CHECKSUM TABLE h'
        | UNLOCK TABLES";
    let mut session = cluster.connect(1).await;
    play(&mut session, script).await;
    assert_eq!(ask(&mut session, "SELECT COUNT(*) + (SELECT SUM(c) FROM m) FROM h").await, "5");
}

#[tokio::test]
async fn a_temporary_table_takes_no_default_from_a_sequence() {
    let cluster = mariadb(1).not_comparing().start().await;
    let script = "CREATE SEQUENCE q NOCACHE
        | 1235 CREATE FUNCTION f() RETURNS INT BEGIN CREATE TEMPORARY TABLE s (id INT DEFAULT NEXTVAL(q)); INSERT s VALUES (); RETURN 1; END
        | 1235 CREATE TEMPORARY TABLE s (id INT DEFAULT (PREVIOUS VALUE FOR q)) ENGINE = MEMORY
        | CREATE TEMPORARY TABLE s SELECT NEXTVAL(q) AS id | 1235 ALTER TABLE s ALTER id SET DEFAULT SETVAL(q, 9)";
    play(&mut cluster.connect(1).await, script).await;
    crate::mariadb::rules::foreign_keys::inherit(
        &cluster,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT DEFAULT NEXTVAL(q)); FLUSH LOCAL TABLES",
    )
    .await;
    play(&mut cluster.connect(1).await, "ALTER TABLE t ALTER n DROP DEFAULT").await;
}

#[tokio::test]
async fn a_stored_program_changes_no_portion_of_a_period() {
    let cluster = mariadb(1).start().await;
    let portion = "FOR PORTION OF p FROM '2020-01-04' TO '2020-01-06'";
    let script = format!(
        "CREATE TABLE t (id INT, a INT, b INT UNIQUE, s DATE DEFAULT '2020-01-01', e DATE DEFAULT '2020-01-09', PERIOD FOR p (s, e), PRIMARY KEY (id, s))
        | CREATE TABLE u LIKE t | INSERT t (id, a, b) VALUES (1, 1, 0) | INSERT u (id, a) VALUES (6, 7)
        | CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW BEGIN
            DECLARE CONTINUE HANDLER FOR 1062 BEGIN END; UPDATE t {portion} SET a = a WHERE id = 1;
        END
        | 1235 DELETE FROM u {portion} | 1235 INSERT u (id) VALUES (7) | DROP TRIGGER g
        | UPDATE u {portion} SET a = 8 | BEGIN NOT ATOMIC EXECUTE IMMEDIATE \"DELETE FROM u {portion}\"; END"
    );
    let mut session = cluster.connect(1).await;
    play(&mut session, &script).await;
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM u").await, "2");
}

#[tokio::test]
async fn a_delete_returns_no_rows_through_a_cursor() {
    /// Executes the statement that was prepared last, with a cursor.
    const WITH_CURSOR: &[u8] = b"\xff\xff\xff\xff\x01\x01\0\0\0";
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1), (2), (3)").await;
    let mut session = cluster.connect_primary().await;
    session.query("SET sql_mode = NO_BACKSLASH_ESCAPES").await.unwrap();
    for (statement, error) in [
        ("DELETE FROM t WHERE id = 1 RETURNING id", Some(1235)),
        ("DELETE FROM t WHERE id = 1.0RETURNING id", Some(1235)),
        ("DELETE FROM t WHERE id = 1e0RETURNING id", Some(1235)),
        (r"DELETE FROM t WHERE '\' <> '' RETURNING id", Some(1235)),
        ("SET STATEMENT max_statement_time = 9 FOR delete FROM t /*!returning*/ 1", Some(1235)),
        ("DELETE FROM t WHERE id = 2 AND 'returning' <> ''", None),
    ] {
        session.prepare(statement).await.unwrap();
        session.send_command(synod_mysql_protocol::command::STMT_EXECUTE, WITH_CURSOR);
        session.flush().await.unwrap();
        assert_eq!(session.receive().await.unwrap().error.map(|it| it.code), error, "{statement}");
    }
    assert_eq!(ask(&mut session, "EXECUTE IMMEDIATE 'DELETE FROM t WHERE id = 3 RETURNING id'").await, "3");
    assert_eq!(ask(&mut session, "SELECT GROUP_CONCAT(id) FROM t").await, "1");
}

/// The first 31 columns of a table `wide`, each followed by `suffix`.
pub fn list(suffix: &str, between: &str) -> String {
    Vec::from_iter((0..31).map(|n| format!("c{n}{suffix}"))).join(between)
}

/// That table is empty, and has an index on those columns and on `n`.
pub async fn assert_ranges_work(session: &mut Connection) {
    let (zeros, key) = (list(" = 0", " AND "), list("", ", "));
    play(session, "INSERT wide (n) SELECT seq FROM seq_1_to_200").await;
    for (query, answer) in [
        (format!("SELECT COUNT(*) FROM wide WHERE {zeros} AND n > 5"), "195"),
        (format!("SELECT SUM(n) FROM wide WHERE {zeros} AND n IN (3, 4, 900) OR {zeros} AND n > 199"), "207"),
        (format!("SELECT MIN(n) FROM wide WHERE {zeros} AND n > 5 GROUP BY {key}"), "6"),
        (format!("SELECT COUNT(*) FROM wide WHERE {} AND n < 3", zeros.replacen("= 0", "IN (0, 1)", 5)), "2"),
    ] {
        assert_eq!(ask(session, &query).await, answer, "{query}");
    }
    let delete = format!("DELETE FROM wide WHERE {zeros} AND n");
    let script = format!(
        "{delete} = 7 | SET optimizer_trace = 'enabled=on' | 1235 {delete} > 5
        | 1235 SELECT MIN(n) FROM wide WHERE {zeros} AND n > 5 GROUP BY {key} | SET optimizer_trace = DEFAULT"
    );
    play(session, &script).await;
    assert_eq!(ask(session, "SELECT COUNT(*) FROM wide").await, "199");
}

#[tokio::test]
async fn a_range_over_a_temporary_tables_key_of_32_parts_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let (columns, key) = (list(" INT DEFAULT 0", ", "), list("", ", "));
    let mut session = cluster.connect_primary().await;
    let create =
        format!("CREATE TEMPORARY TABLE wide ({columns}, n INT, PRIMARY KEY USING BTREE ({key}, n))");
    for engine in ["Aria", "MyISAM", "MEMORY"] {
        play(&mut session, &format!("1235 {create} ENGINE = {engine}")).await;
    }
    play(&mut session, &create).await;
    assert_ranges_work(&mut session).await;
    let script = format!(
        "CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN SET optimizer_trace = 'enabled=off'; RETURN 5; END
        | SET optimizer_trace = 'enabled=on' | 1235 SELECT COUNT(*) FROM wide WHERE {0} AND n > f()
        | SELECT COUNT(*) FROM wide WHERE {0} AND n > 5",
        list(" = 0", " AND ")
    );
    play(&mut session, &script).await;
}

/// A stock server leaves that table open in InnoDB.
#[tokio::test]
async fn a_temporary_table_that_a_listings_function_has_made_crashes_no_shutdown() {
    let cluster = mariadb(1).not_comparing().start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY) | INSERT t VALUES (1)
        | CREATE FUNCTION f() RETURNS INT BEGIN CREATE TEMPORARY TABLE IF NOT EXISTS s (id INT) ENGINE = InnoDB; RETURN 1; END
        | CREATE FUNCTION h() RETURNS INT BEGIN CREATE OR REPLACE TEMPORARY TABLE a SELECT 1; RETURN 1; END
        | CREATE FUNCTION i() RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR 1235 DO 0; DO f(); RETURN 1; END
        | SHOW TABLES WHERE i()";
    let mut session = cluster.connect_primary().await;
    play(&mut session, script).await;
    let mut errors = Vec::new();
    for call in ["f()", "h()"] {
        for listing in ["SHOW TABLES", "SELECT table_name FROM information_schema.tables"] {
            errors.push(error_of(&mut session, &format!("{listing} WHERE {call}")).await);
        }
    }
    play(&mut session, "SELECT f(), h() | SELECT * FROM s, a").await;
    cluster.stop(store(1)).await;
    let has_crashed = cluster.output(store(1)).contains("get_ref_count() == 0");
    cluster.restart(store(1)).await;
    assert_eq!(cluster.write("SELECT id FROM t").await.text(), [["1"]]);
    assert!(!has_crashed, "the server has crashed as it stopped");
    assert_eq!(errors, [Some(1235); 4]);
}
