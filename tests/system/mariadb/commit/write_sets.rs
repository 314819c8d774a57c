//! A write set has exactly what InnoDB changed, and no ordinary program is refused for that.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{Cluster, store, wait_until};

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY)";
const ROWS: &str = "SELECT IFNULL(GROUP_CONCAT(id ORDER BY id), '') FROM t";

async fn refusals(cluster: &Cluster) -> f64 {
    cluster.metric(store(cluster.primary().await), "synod_mariadb_refused_write_sets_total").await
}

/// The members are the same without a rebuild, and this many write sets were refused.
pub async fn assert_agreement(cluster: &Cluster, refused: u8) {
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
    assert_eq!(refusals(cluster).await, f64::from(refused));
}

/// Sends the statements between the bars one by one. One that starts with a number must fail with that error.
pub async fn play(session: &mut Connection, script: &str) {
    for step in script.split('|').map(str::trim) {
        let (first, rest) = step.split_once(' ').unwrap_or_default();
        match first.parse() {
            Ok(error) => assert_eq!(error_of(session, rest).await, Some(error), "{rest} in {script}"),
            Err(_) => drop(session.query(step).await.unwrap_or_else(|it| panic!("{step} in {script}: {it}"))),
        }
    }
}

/// Plays `script` on a new connection. Then `t` must have `rows` on every member, and is emptied.
async fn assert_leaves(cluster: &Cluster, script: &str, rows: &str) {
    play(&mut cluster.connect_primary().await, script).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, ROWS).await, rows, "member {member}: {script}");
    }
    cluster.write("DELETE FROM t").await;
}

#[tokio::test]
async fn savepoints_undo_the_same_rows_on_every_member() {
    let cluster = mariadb(3).start().await;
    let programs = "CREATE TABLE u (id INT PRIMARY KEY);
        CREATE PROCEDURE regret(n INT) BEGIN
            INSERT t VALUES (n); SAVEPOINT s; INSERT t VALUES (n + 1); SAVEPOINT r; INSERT t VALUES (n + 2);
            ROLLBACK TO s; INSERT t VALUES (n + 3);
        END;
        CREATE TRIGGER g AFTER INSERT ON u FOR EACH ROW CALL regret(NEW.id);
        CREATE FUNCTION f(n INT) RETURNS INT BEGIN CALL regret(n); RETURN n; END";
    cluster.write(&format!("{TABLE}; {programs}")).await;
    let many = "INSERT t SELECT seq FROM seq_100_to_30000";
    let large =
        format!("INSERT t VALUES (1) | SAVEPOINT s | {many} | SAVEPOINT r | DELETE FROM t | ROLLBACK TO s");
    let starts = [
        "BEGIN",
        "BEGIN | SELECT * FROM t",
        "DELETE FROM u | SET autocommit = 0",
        "INSERT u VALUES (90) | DELETE FROM u | DELETE FROM t | BEGIN | CREATE TEMPORARY TABLE scratch (i INT) | INSERT scratch VALUES (1)",
        "BEGIN | 1235 CREATE TEMPORARY TABLE scratch (i INT) ENGINE = MEMORY | SELECT * FROM information_schema.ENGINES",
    ];
    for (script, rows) in [
        ("SAVEPOINT s | INSERT t VALUES (1) | ROLLBACK TO s", ""),
        ("SAVEPOINT s | INSERT t VALUES (1) | ROLLBACK TO s | INSERT t VALUES (1)", "1"),
        (
            "SAVEPOINT a | SAVEPOINT b | INSERT t VALUES (1) | ROLLBACK TO b | ROLLBACK TO a | INSERT t VALUES (2)",
            "2",
        ),
        (
            "SAVEPOINT a | INSERT t VALUES (1) | SAVEPOINT b | ROLLBACK TO a | INSERT t VALUES (2) | ROLLBACK TO a",
            "",
        ),
        (
            "INSERT t VALUES (1) | SAVEPOINT s | INSERT t VALUES (2) | ROLLBACK TO s | 1062 INSERT t VALUES (3), (1)",
            "1",
        ),
        (
            "SAVEPOINT s | 1062 INSERT t VALUES (1), (1) | INSERT t VALUES (2) | ROLLBACK TO s | INSERT t VALUES (3)",
            "3",
        ),
        (
            "INSERT t VALUES (1) | SAVEPOINT `É` | INSERT t VALUES (2) | SET sql_mode = ANSI | ROLLBACK TO \"e\"",
            "1",
        ),
        ("SAVEPOINT s | INSERT t VALUES (1) | SAVEPOINT S | INSERT t VALUES (2) | ROLLBACK TO s", "1"),
        ("SAVEPOINT s | INSERT t VALUES (1) | RELEASE SAVEPOINT s | 1305 ROLLBACK TO s", "1"),
        (&large, "1"),
        (
            "CALL regret(10) | INSERT u VALUES (20), (30) | DO f(40) | DELETE FROM u",
            "10,13,20,23,30,33,40,43",
        ),
        // The trigger's savepoints are its own, and a statement that fails keeps none of its rows.
        ("SAVEPOINT s | INSERT u VALUES (10) | ROLLBACK TO s | INSERT t VALUES (1)", "1"),
        ("INSERT t VALUES (33) | 1062 INSERT u VALUES (10), (20), (30) | INSERT t VALUES (1)", "1,33"),
    ] {
        for start in starts {
            assert_leaves(&cluster, &format!("{start} | {script} | COMMIT"), rows).await;
        }
    }
    assert_leaves(&cluster, "INSERT u VALUES (10), (20) | SELECT f(30)", "10,13,20,23,30,33").await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_write_set_that_is_not_what_innodb_holds_is_refused() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE job (id INT PRIMARY KEY, v INT); INSERT job VALUES (1, 1), (2, 2);
        CREATE TABLE stay (id INT PRIMARY KEY, room INT, s DATE, e DATE, PERIOD FOR p (s, e), UNIQUE (room, p WITHOUT OVERLAPS));
        INSERT stay VALUES (1, 1, 20200110, 20200120), (2, 1, 20200125, 20200130);
        CREATE FUNCTION take_job() RETURNS INT BEGIN
            SET innodb_lock_wait_timeout = 0; RETURN (SELECT MAX(v) FROM job FOR UPDATE SKIP LOCKED);
        END;
        CREATE FUNCTION rebook() RETURNS INT BEGIN
            DECLARE CONTINUE HANDLER FOR 1062 DO 0; UPDATE stay SET s = 20200115, e = 20200118 WHERE id = 2; RETURN 1;
        END";
    cluster.write(&format!("{TABLE}; {schema}")).await;
    let mut other = cluster.connect_primary().await;
    other.query("BEGIN; SELECT * FROM job WHERE id = 1 FOR UPDATE").await.unwrap();
    let take = "SELECT * FROM job WHERE id < 2 FOR UPDATE SKIP LOCKED";
    for timeout in [0, 50] {
        let start = format!("SET innodb_lock_wait_timeout = {timeout} | BEGIN | INSERT t VALUES (1)");
        let end = "INSERT t VALUES (10 + @@innodb_lock_wait_timeout) | COMMIT";
        assert_leaves(&cluster, &format!("{start} | {take} | {end}"), &format!("1,{}", 10 + timeout)).await;
    }

    // This timeout is set too late to be raised. InnoDB then undoes all that came before, and does not tell the server.
    let mut session = cluster.connect_primary().await;
    play(&mut session, "BEGIN | INSERT t VALUES (1)").await;
    let _ = session.query("DO take_job()").await;
    play(&mut session, "INSERT t VALUES (2) | 1213 COMMIT").await;
    other.query("ROLLBACK").await.unwrap();

    // The server finds this overlap after InnoDB has changed the row, and nothing rolls back a part of a function.
    let swallowed = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED | BEGIN | DO rebook()";
    assert_leaves(&cluster, &format!("{swallowed} | INSERT t VALUES (1) | 1213 COMMIT"), "").await;
    // With no other row, the server sees nothing to replicate, and does not ask the provider at all.
    assert_leaves(&cluster, &format!("{swallowed} | 1213 COMMIT | INSERT t VALUES (3)"), "3").await;
    assert_leaves(&cluster, &format!("{swallowed} | SAVEPOINT s | 1213 COMMIT"), "").await;
    assert_eq!(ask(&mut session, "SELECT s FROM stay WHERE id = 2").await, "2020-01-25");
    let said = async || cluster.output(store(cluster.primary().await));
    wait_until("the warnings", async || said().await.matches("refused the write set").count() == 4).await;
    assert_eq!(said().await.matches("a duplicate under a key WITHOUT OVERLAPS").count(), 3);
    assert_agreement(&cluster, 4).await;
}

/// The first row of each insert passes the late check of its hashed key, and the second is refused before it is written.
#[tokio::test]
async fn a_refusal_blames_no_overlap_for_a_duplicate_under_another_key() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE note (id INT PRIMARY KEY, body TEXT UNIQUE); INSERT note VALUES (1, 'a');
        CREATE PROCEDURE add_two(id INT, body TEXT) INSERT note VALUES (2, 'b'), (id, body);
        CREATE TABLE job (id INT PRIMARY KEY, v INT); INSERT job VALUES (1, 1), (2, 2);
        CREATE FUNCTION take_job() RETURNS INT BEGIN
            SET innodb_lock_wait_timeout = 0; RETURN (SELECT MAX(v) FROM job FOR UPDATE SKIP LOCKED);
        END";
    cluster.write(&format!("{TABLE}; {schema}")).await;
    let mut other = cluster.connect_primary().await;
    other.query("BEGIN; SELECT * FROM job WHERE id = 1 FOR UPDATE").await.unwrap();
    for duplicate in ["1, 'c'", "3, 'a'"] {
        let mut session = cluster.connect_primary().await;
        let start = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED | BEGIN | INSERT t VALUES (1)";
        play(&mut session, &format!("{start} | 1062 CALL add_two({duplicate})")).await;
        let _ = session.query("DO take_job()").await;
        play(&mut session, "INSERT t VALUES (2)").await;
        let error = session.query("COMMIT").await.unwrap_err().to_string();
        assert!(error.contains("InnoDB has undone") && !error.contains("OVERLAPS"), "{error}");
    }
}

#[tokio::test]
async fn a_change_of_a_row_that_fails_leaves_nothing_behind_even_if_the_statement_goes_on() {
    let cluster = mariadb(3).start().await;
    let hashed = "CREATE TABLE t (id INT PRIMARY KEY, name TEXT UNIQUE); INSERT t VALUES (1, 'a'), (2, 'b');
        CREATE FUNCTION rename_to(new TEXT) RETURNS INT BEGIN
            DECLARE CONTINUE HANDLER FOR 1062 DO 0;
            UPDATE t SET id = 3, name = new WHERE id = 2; INSERT t VALUES (4, new); RETURN 1;
        END";
    cluster.write(hashed).await;
    let script = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED | DO rename_to('a')
        | UPDATE IGNORE t SET id = id + 10, name = 'a'";
    assert_leaves(&cluster, script, "2,11").await;

    // This deletion moves each row to the partition of history. The first move inserts, and then meets a lock.
    let versioned = "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, k INT, KEY (k))
            WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME;
        INSERT t VALUES (1, 1), (2, 2)";
    cluster.write(versioned).await;
    let mut reader = cluster.connect_primary().await;
    let lock = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED | BEGIN
        | SELECT k FROM t FORCE INDEX (k) WHERE k = 1 LOCK IN SHARE MODE";
    play(&mut reader, lock).await;
    let mut session = cluster.connect_primary().await;
    play(
        &mut session,
        "SET innodb_lock_wait_timeout = 0 | DELETE IGNORE t FROM t FORCE INDEX (PRIMARY) WHERE id > 0",
    )
    .await;
    play(&mut reader, "COMMIT").await;
    assert_eq!(ask(&mut session, ROWS).await, "1");
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t FOR SYSTEM_TIME ALL").await, "2");
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn every_way_to_change_rows_is_accounted_for() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let file = cluster.config(cluster.primary().await).store.dir.join("files/rows.txt");
    std::fs::write(&file, "20\t20\tx\n1\t21\ty\n").unwrap();
    let programs = "CREATE TABLE other (id INT PRIMARY KEY, n INT); INSERT other VALUES (1, 1), (2, 2);
        CREATE TABLE gone (id SERIAL PRIMARY KEY, k INT);
        CREATE FUNCTION try(n INT) RETURNS INT BEGIN
            DECLARE CONTINUE HANDLER FOR 1062 DO 0; INSERT t (id, k, s) VALUES (n, n, n), (n, 0, ''); RETURN 1;
        END";
    session.query(programs).await.unwrap();
    let changes = "INSERT t (id, k, s) VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, NULL), (4, 4, REPEAT('d', 20000))
        | INSERT IGNORE t (id, k, s) VALUES (5, 5, 'a'), (1, 6, 'f'), (7, 7, 'g')
        | 1062 INSERT t (id, k, s) VALUES (8, 8, 'h'), (2, 2, 'b')
        | REPLACE t (id, k, s) VALUES (1, 1, 'a'), (2, 9, 'i'), (10, 3, 'g')
        | INSERT t (id, k, s) VALUES (1, 11, 'k'), (12, 12, 'i'), (13, 13, 'm') ON DUPLICATE KEY UPDATE k = k + 100
        | UPDATE t SET k = k | UPDATE t SET id = id + 1001 WHERE id > 3 | DO try(30)
        | UPDATE t, other SET k = k + 1000, n = n + 1 WHERE t.id = other.id
        | EXECUTE IMMEDIATE 'INSERT t (id, k, s) VALUES (?, ?, ?)' USING 14, 14, 'n'
        | CREATE OR REPLACE TEMPORARY TABLE copy SELECT id FROM t | UPDATE t JOIN copy USING (id) SET k = -k, copy.id = 0
        | DELETE t FROM t JOIN other USING (id) WHERE id = 2 | DELETE FROM t ORDER BY s LIMIT 1 RETURNING id";
    for table in [
        "UNIQUE (k))",
        "UNIQUE (s) USING HASH)",
        "v TEXT AS (CONCAT(s, k)), w INT AS (k + 1), x INT AS (k + 2) STORED, c BLOB COMPRESSED DEFAULT s, KEY (w))",
        "FULLTEXT (s), b BIT(3) DEFAULT 5, e ENUM ('x') DEFAULT 'x', u UUID DEFAULT UUID(), g POINT DEFAULT POINT(1, 2))",
        "UNIQUE (k)) WITH SYSTEM VERSIONING",
        "KEY (k)) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME",
        "KEY (k)) PARTITION BY HASH (id) PARTITIONS 4",
    ] {
        let create =
            format!("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT, {table}");
        let trigger = "CREATE TRIGGER g BEFORE DELETE ON t FOR EACH ROW INSERT gone (k) VALUES (OLD.k)";
        play(&mut session, &format!("{create} | {trigger}")).await;
        for isolation in ["READ COMMITTED", "REPEATABLE READ"] {
            session.query(format!("SET SESSION TRANSACTION ISOLATION LEVEL {isolation}")).await.unwrap();
            play(&mut session, &format!("{changes} | DELETE FROM t")).await;
            play(&mut session, &format!("BEGIN | {changes} | COMMIT | DELETE FROM t")).await;
        }
        let load = format!("LOAD DATA INFILE '{}' REPLACE INTO TABLE t (id, k, s)", file.display());
        crate::mariadb::as_owner(&cluster, cluster.primary().await, &format!("{load}; {load}")).await.ok();
    }
    let family = "CREATE TABLE child (id INT PRIMARY KEY, p INT REFERENCES other (id) ON DELETE CASCADE ON UPDATE SET NULL)
        | INSERT child VALUES (1, 1), (2, 2) | UPDATE other SET id = -1 WHERE id = 1 | DELETE FROM other WHERE id = 2";
    play(&mut session, family).await;

    // The server inserts each duplicate and deletes it again, and its `k` is that of a row with children.
    for action in ["RESTRICT", "CASCADE"] {
        let script = format!(
            "DROP TABLE child | DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, k INT, s TEXT UNIQUE, KEY (k))
            | CREATE TABLE child (id INT PRIMARY KEY, k INT REFERENCES t (k) ON DELETE {action})
            | INSERT t VALUES (1, 5, 'x') | INSERT child VALUES (1, 5)
            | SET TRANSACTION ISOLATION LEVEL READ COMMITTED | INSERT IGNORE t VALUES (2, 5, 'x')"
        );
        play(&mut session, &script).await;
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t JOIN child USING (k)").await, "1", "{action}");
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn checks_that_are_off_leave_the_same_rows_on_every_member() {
    let cluster = mariadb(3).start().await;
    // A stock server fills an empty table in bulk when both checks are off, and any error then undoes all rows.
    for (script, rows) in [
        ("INSERT IGNORE t VALUES (1), (2), (2)", "1,2"),
        ("INSERT IGNORE t SELECT 1 + seq % 3 FROM seq_1_to_9", "1,2,3"),
        ("BEGIN | INSERT t SELECT 1 | 1062 INSERT t SELECT 1 | INSERT t VALUES (2) | COMMIT", "1,2"),
    ] {
        cluster.write("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY)").await;
        assert_leaves(&cluster, &format!("SET unique_checks = 0, foreign_key_checks = 0 | {script}"), rows)
            .await;
    }

    // A trigger's setting ends with the trigger. So parent 1 keeps its child, and the statement's own deletions cascade.
    let schema = "CREATE TABLE parent (id INT PRIMARY KEY, pad LONGBLOB); CREATE TABLE orphaned LIKE parent;
        DROP TABLE t; CREATE TABLE t (id INT PRIMARY KEY, p INT REFERENCES parent (id) ON DELETE CASCADE,
            o INT REFERENCES orphaned (id) ON DELETE CASCADE);
        CREATE TRIGGER g AFTER DELETE ON parent FOR EACH ROW BEGIN SET foreign_key_checks = 0; DELETE FROM orphaned; END;
        INSERT parent (id) VALUES (2), (3); INSERT orphaned (id) VALUES (1);
        INSERT t VALUES (1, NULL, 1), (2, 2, NULL), (3, 3, NULL)";
    cluster.write(schema).await;
    assert_leaves(&cluster, "DELETE FROM parent", "1").await;

    // The child's deletion names no parent. It is slow to apply, and the frozen replica finds both waiting.
    let schema = "CREATE TABLE child (id INT PRIMARY KEY, p INT REFERENCES orphaned (id));
        CREATE TABLE ballast (id INT PRIMARY KEY, pad LONGBLOB)";
    cluster.write(schema).await;
    let purge = "FOR i IN 1..5 DO
        INSERT orphaned (id) VALUES (i); INSERT child VALUES (i, i);
        SET foreign_key_checks = 0; START TRANSACTION;
        REPLACE ballast VALUES (1, REPEAT(i, 1000000)); DELETE FROM child;
        COMMIT; SET foreign_key_checks = 1; DELETE FROM orphaned;
    END FOR";
    let mut session = cluster.connect_primary().await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.freeze(store(replica));
    session.query(purge).await.unwrap();
    cluster.wake(store(replica));
    assert_agreement(&cluster, 0).await;
}

/// Replicas cascade, or refuse, by the children that a row has at its place in the log. So none may arrive before that.
#[tokio::test]
async fn a_row_that_is_being_deleted_gains_no_child_from_a_session_without_checks() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE parent (id INT PRIMARY KEY); INSERT parent VALUES (1), (2), (3), (4);
        CREATE TABLE t (id INT PRIMARY KEY, p INT REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE)";
    cluster.write(schema).await;
    let mut careless = cluster.connect_primary().await;
    careless.query("SET foreign_key_checks = 0, innodb_lock_wait_timeout = 0").await.unwrap();
    for (id, isolation, change) in [
        (1, "READ COMMITTED", "DELETE FROM parent"),
        (2, "READ COMMITTED", "UPDATE parent SET id = 9"),
        (3, "READ UNCOMMITTED", "DELETE FROM parent"),
        (4, "REPEATABLE READ", "DELETE FROM parent"),
    ] {
        let mut session = cluster.connect_primary().await;
        let script =
            format!("SET TRANSACTION ISOLATION LEVEL {isolation} | BEGIN | {change} WHERE id = {id}");
        play(&mut session, &script).await;
        play(&mut careless, &format!("1205 INSERT t VALUES ({id}, {id})")).await;
        play(&mut session, "COMMIT").await;
        play(&mut careless, &format!("INSERT t VALUES ({id}, {id})")).await;
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB names a child's parent by other bytes than the parent names itself, unless they are its whole primary key.
#[tokio::test]
async fn a_replica_applies_no_child_before_its_parent_whichever_key_it_refers_to() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE ballast (id INT PRIMARY KEY, pad LONGBLOB)").await;
    let replica = cluster.others(cluster.primary().await)[0];
    for keys in [
        "PRIMARY KEY (id, n), UNIQUE (k))",
        "PRIMARY KEY (id, n), KEY (k))",
        "PRIMARY KEY (k, n))",
        "PRIMARY KEY (k DESC))",
        "PRIMARY KEY (k)) WITH SYSTEM VERSIONING",
    ] {
        let schema = format!(
            "DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS parent; CREATE TABLE parent (id INT, n INT, k INT, {keys};
            CREATE TABLE t (id INT PRIMARY KEY, k INT REFERENCES parent (k))"
        );
        cluster.write(&schema).await;
        cluster.wait_until_settled().await;
        // Each parent is slow to apply, and the frozen replica finds its child waiting too.
        let families = "FOR i IN 1..8 DO
            START TRANSACTION; REPLACE ballast VALUES (i, REPEAT(UUID(), 30000)); INSERT parent VALUES (i, i, i); COMMIT;
            INSERT t VALUES (i, i); DO SLEEP(0.05);
        END FOR";
        let mut session = cluster.connect_primary().await;
        cluster.freeze(store(replica));
        session.query(families).await.unwrap();
        cluster.wake(store(replica));
        cluster.wait_until_settled().await;
        let output = cluster.output(store(replica));
        assert!(!output.contains("cannot apply"), "{keys}: {output}");
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB names no parent for the deletion of a child whose own children refer to the same index.
#[tokio::test]
async fn a_replica_deletes_no_parent_before_a_child_that_is_a_parent_itself() {
    let cluster = mariadb(3).start().await;
    let schema =
        "CREATE TABLE ballast (id INT PRIMARY KEY, pad LONGBLOB); CREATE TABLE parent (id INT PRIMARY KEY);
        CREATE TABLE child (id INT PRIMARY KEY REFERENCES parent (id));
        CREATE TABLE grandchild (id INT PRIMARY KEY REFERENCES child (id));
        INSERT parent SELECT * FROM seq_1_to_16; INSERT child SELECT * FROM parent";
    cluster.write(schema).await;
    cluster.wait_until_settled().await;
    // The pauses give the primary time to read its catalog.
    let deletions = "FOR i IN 1..16 DO
        START TRANSACTION; REPLACE ballast VALUES (i, REPEAT(UUID(), 30000)); DELETE FROM child WHERE id = i; COMMIT;
        DELETE FROM parent WHERE id = i; DO SLEEP(0.1);
    END FOR";
    let mut session = cluster.connect_primary().await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.freeze(store(replica));
    session.query(deletions).await.unwrap();
    cluster.wake(store(replica));
    cluster.wait_until_settled().await;
    let output = cluster.output(store(replica));
    assert!(!output.contains("cannot apply"), "{output}");
}

const WRITING_FUNCTION: &str = "CREATE TABLE t (id SERIAL PRIMARY KEY);
    CREATE FUNCTION f() RETURNS INT DETERMINISTIC BEGIN INSERT t VALUES (); RETURN 1; END";

/// The server runs a function to learn the type of a column, and then unlocks the tables without a commit.
#[tokio::test]
async fn a_function_that_writes_while_a_statement_is_prepared_leaves_all_members_the_same() {
    let cluster = mariadb(3).start().await;
    cluster.write(WRITING_FUNCTION).await;
    assert_leaves(&cluster, "1213 PREPARE p FROM 'SELECT ROUND(1.1, f())'", "").await;
    let mut session = cluster.connect_primary().await;
    session.prepare("SELECT ROUND(1.1, f())").await.unwrap();
    drop(session);
    assert_leaves(&cluster, "DO 0", "").await;
    assert_agreement(&cluster, 1).await;
}

#[tokio::test]
async fn a_function_that_writes_may_be_an_argument_of_a_procedure() {
    let cluster = mariadb(3).start().await;
    let procedures = "CREATE PROCEDURE put(n INT) INSERT t VALUES ();
        CREATE PROCEDURE assign(n INT) SET n = f(); CREATE PROCEDURE pass_on() CALL put(f())";
    cluster.write(&format!("{WRITING_FUNCTION}; {procedures}")).await;
    for script in [
        "CALL put(f())",
        "CALL assign(f())",
        "CALL pass_on()",
        "EXECUTE IMMEDIATE 'CALL put(f())'",
        "BEGIN | CALL put(f()) | COMMIT",
        "LOCK TABLES t WRITE | CALL put(f()) | UNLOCK TABLES",
    ] {
        let mut session = cluster.connect_primary().await;
        play(&mut session, script).await;
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "2", "{script}");
        cluster.write("DELETE FROM t").await;
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_function_may_not_write_during_a_schema_change() {
    let cluster = mariadb(3).start().await;
    cluster.write(WRITING_FUNCTION).await;
    assert_leaves(&cluster, "1235 CREATE VIEW v AS SELECT ROUND(1.1, f()), LEFT('a', f())", "").await;
    assert_agreement(&cluster, 0).await;
}

/// The server takes the end of that statement for the end of the schema change.
#[tokio::test]
async fn a_function_may_not_run_a_statement_during_a_schema_change() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLE).await;
    let view = "CREATE OR REPLACE VIEW v AS SELECT LEFT('a', f())";
    for body in [
        "SELECT COUNT(*) INTO @n FROM t",
        "CREATE TEMPORARY TABLE scratch (i INT)",
        "DECLARE c CURSOR FOR SELECT 1; OPEN c",
        "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; DO 0",
    ] {
        let function = "CREATE OR REPLACE FUNCTION f() RETURNS INT";
        let mut session = cluster.connect_primary().await;
        play(&mut session, &format!("{function} DETERMINISTIC BEGIN {body}; RETURN 1; END")).await;
        assert!(matches!(error_of(&mut session, view).await, Some(1235 | 1969)), "{body}");
        let mended = format!("{function} BEGIN {body}; RETURN 1; END");
        play(&mut session, &format!("1146 SELECT * FROM v | {mended} | {view} | DROP VIEW v")).await;
    }
    assert_agreement(&cluster, 0).await;
}

/// The server commits such a statement, and InnoDB would take it for the start of a transaction.
#[tokio::test]
async fn a_statement_that_writes_and_turns_autocommit_off_is_committed_on_every_member() {
    let cluster = mariadb(3).start().await;
    let functions = "CREATE FUNCTION f() RETURNS INT BEGIN INSERT t VALUES (1); RETURN 1; END;
        CREATE FUNCTION g() RETURNS INT BEGIN DO f(); SAVEPOINT s; INSERT t VALUES (2); RETURN 1; END";
    cluster.write(&format!("{TABLE}; {functions}")).await;
    assert_leaves(&cluster, "SET @a = f(), autocommit = 0 | INSERT t VALUES (3) | ROLLBACK", "1").await;
    assert_leaves(&cluster, "SET @a = g(), autocommit = 0 | ROLLBACK", "1,2").await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_do_does_not_swallow_the_deadlock_that_undoes_its_transaction() {
    let cluster = mariadb(3).start().await;
    cluster.write(&format!("{TABLE}; CREATE TABLE u (id INT PRIMARY KEY); INSERT u VALUES (1), (2)")).await;
    let mut light = cluster.connect_primary().await;
    let mut heavy = cluster.connect_primary().await;
    let lock = |id| format!("DO (SELECT id FROM u WHERE id = {id} FOR UPDATE)");
    play(&mut light, &format!("BEGIN | INSERT t VALUES (1) | {}", lock(1))).await;
    // InnoDB rolls back the transaction that has done less.
    play(&mut heavy, &format!("BEGIN | INSERT t SELECT seq FROM seq_100_to_900 | {}", lock(2))).await;
    let (first, second) = (lock(1), format!("1213 {}", lock(2)));
    tokio::join!(play(&mut light, &second), play(&mut heavy, &first));
    play(&mut heavy, "ROLLBACK").await;
    play(&mut light, "1213 COMMIT | BEGIN | INSERT t VALUES (2) | COMMIT").await;
    assert_leaves(&cluster, "DO 0", "2").await;
}

/// Each limit stops the statement at another point. The commit used to get 1213 if that was between a row and its record.
#[tokio::test]
async fn a_limit_on_examined_rows_leaves_no_row_unlogged() {
    let cluster = mariadb(3).start().await;
    let period = "s DATE DEFAULT '2000-01-01', e DATE DEFAULT '2001-01-01', PERIOD FOR p (s, e)";
    let tables = format!(
        "CREATE TABLE source (id INT KEY, a INT); INSERT source VALUES (1, 1), (2, 1), (3, 3);
        CREATE TABLE plain (id INT KEY, a INT UNIQUE); CREATE TABLE hashed (id INT KEY, a INT, UNIQUE (a) USING HASH);
        CREATE TABLE timed (id INT KEY, a INT, {period}, UNIQUE (a, p WITHOUT OVERLAPS))"
    );
    cluster.write(&tables).await;
    let mut session = cluster.connect_primary().await;
    for level in ["READ-COMMITTED", "REPEATABLE-READ"] {
        play(&mut session, &format!("SET tx_isolation = '{level}'")).await;
        for table in ["plain", "hashed", "timed"] {
            let insert = format!("INSERT IGNORE {table} (id, a) SELECT id, a FROM source LIMIT 9");
            for limit in 1..=12 {
                play(&mut session, &format!("BEGIN | DELETE FROM {table}")).await;
                let answer = session.query(format!("{insert} ROWS EXAMINED {limit}")).await;
                let error = answer.err().map(|it| it.code().unwrap());
                let may_be_refused = level == "READ-COMMITTED" && table != "plain";
                assert!(error.is_none() || (may_be_refused && error == Some(1235)), "{error:?}: {insert}");
                let count = ask(&mut session, &format!("SELECT COUNT(*) FROM {table}")).await;
                assert!(error.is_none() || count == "0", "{count} rows: {insert}, {limit}");
                play(&mut session, "COMMIT").await;
            }
            play(&mut session, &format!("{insert} /* ROWS EXAMINED 1 */")).await;
        }
    }
    assert_agreement(&cluster, 0).await;
}
