//! A statement that has failed or was interrupted says so and changes nothing, also where the server would drop that.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, store, wait_until};

const ROWS: &str = "SELECT GROUP_CONCAT(id, '=', IFNULL(n, 'null') ORDER BY id) FROM t";

async fn start() -> (Cluster, Connection) {
    let cluster = mariadb(1).start().await;
    let table =
        "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n <= 150)); INSERT t VALUES (1, 100), (2, 100);
        CREATE TABLE u (id INT PRIMARY KEY, n INT)";
    cluster.write(table).await;
    let session = cluster.connect_primary().await;
    (cluster, session)
}

async fn assert_unchanged(session: &mut Connection, sql: &str) {
    assert_eq!(ask(session, ROWS).await, "1=100,2=100", "{sql}");
    assert_eq!(ask(session, "SELECT COUNT(*) FROM u").await, "0", "{sql}");
}

#[tokio::test]
async fn an_insert_whose_returning_fails_changes_nothing() {
    let (cluster, mut session) = start().await;
    let programs = "CREATE FUNCTION pay(amount INT) RETURNS INT BEGIN
            UPDATE t SET n = n - amount WHERE id = 1; UPDATE t SET n = n + amount WHERE id = 2; RETURN 1;
        END;
        CREATE FUNCTION careful() RETURNS INT BEGIN
            DECLARE EXIT HANDLER FOR SQLEXCEPTION RETURN 7; RETURN (SELECT id FROM t);
        END";
    cluster.write(programs).await;
    for insert in [
        "INSERT u VALUES (1, 60)",
        "INSERT IGNORE u VALUES (1, 60)",
        "ANALYZE INSERT u VALUES (1, 60)",
        "REPLACE u VALUES (1, 1), (2, 60)",
        "INSERT u VALUES (1, 1), (1, 1) ON DUPLICATE KEY UPDATE n = 60",
    ] {
        let sql = format!("{insert} RETURNING id, pay(n)");
        let script = format!("4025 {sql} | BEGIN | 4025 {sql} | COMMIT | 4025 EXECUTE IMMEDIATE '{sql}'");
        play(&mut session, &script).await;
        assert_unchanged(&mut session, &sql).await;
    }
    assert_eq!(ask(&mut session, "INSERT u VALUES (1, 10) RETURNING careful() + pay(n)").await, "8");
    assert_eq!(ask(&mut session, ROWS).await, "1=90,2=110");
}

/// An interrupted `GET_LOCK()` returns without an error, so what follows it is evaluated in an interrupted thread.
const WAIT: &str = "IFNULL(GET_LOCK('held', 999), 0)";
const LIMITED: &str = "1969 SET STATEMENT max_statement_time = 0.05 FOR";
const TOTAL: &str = "(SELECT SUM(n) FROM t)";
const TEMPORARY: &str = "CREATE TEMPORARY TABLE m SELECT 1 AS n UNION SELECT 2";

#[tokio::test]
async fn an_interrupted_statement_fails_and_changes_nothing() {
    let (cluster, mut session) = start().await;
    let (mut killer, id) = (cluster.connect_primary().await, session.greeting().connection_id);
    play(&mut killer, "DO GET_LOCK('held', 0)").await;
    play(&mut session, TEMPORARY).await;
    let insert = format!("INSERT u VALUES ({WAIT}, {TOTAL})");
    for sql in [
        &insert,
        &format!("INSERT u SELECT {WAIT}, {TOTAL}"),
        &format!("SELECT {WAIT}, {TOTAL}"),
        &format!("SELECT {WAIT}, (SELECT SUM(n) FROM m)"),
        &format!("SET @lock = {WAIT}, @total = {TOTAL}"),
        &format!("DELETE IGNORE FROM t WHERE n > {WAIT} LIMIT 1"),
    ] {
        // After a savepoint, the server commits a statement in two phases.
        for opening in ["DO 0", "BEGIN", "BEGIN | INSERT u VALUES (9, 9) | SAVEPOINT s | DELETE FROM u"] {
            play(&mut session, &format!("{opening} | {LIMITED} {sql}")).await;
            assert_unchanged(&mut session, sql).await;
            play(&mut session, "ROLLBACK").await;
        }
    }

    // A handler hears of it, and what the program commits besides is kept.
    let block = format!(
        "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1317 INSERT u VALUES (6, 6);
        START TRANSACTION; INSERT u VALUES (5, 5); {insert}; COMMIT; END"
    );
    let waiters = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'User lock'";
    for (sql, error) in [(&insert, Some(1317)), (&block, None)] {
        let kill = async {
            wait_until("the wait", async || ask(&mut killer, waiters).await == "1").await;
            play(&mut killer, &format!("KILL QUERY {id}")).await;
        };
        assert_eq!(tokio::join!(session.query(sql), kill).0.err().and_then(|it| it.code()), error, "{sql}");
    }
    assert_eq!(ask(&mut session, "SELECT GROUP_CONCAT(id ORDER BY id) FROM u").await, "5,6");
}

#[tokio::test]
async fn nothing_goes_on_with_the_value_of_an_interrupted_subquery() {
    const OTHER: &str = "(SELECT SUM(n) FROM m)";
    let (cluster, mut session) = start().await;
    let mut holder = cluster.connect_primary().await;
    play(&mut holder, "DO GET_LOCK('held', 0)").await;
    play(&mut session, &format!("{TEMPORARY} | CREATE TEMPORARY TABLE copy LIKE m | SET @kept = 7")).await;
    for sql in [
        format!("SET @kept = {WAIT} + {OTHER}"),
        format!("SET @kept = {WAIT} + EXISTS (SELECT * FROM m)"),
        format!("SET @kept = {WAIT} + (1 IN (SELECT n FROM m))"),
        format!("SET @kept = {WAIT} + (9 > ALL (SELECT n FROM m))"),
        format!("SELECT {WAIT} INTO @other"),
        format!("DO {WAIT}, @other := {OTHER}"),
        format!("INSERT copy VALUES ({WAIT} + {OTHER})"),
        format!("INSERT copy SELECT 1 FROM DUAL WHERE {WAIT} = 1"),
        format!("SHOW TABLES WHERE {WAIT} + {TOTAL} > 0"),
        format!("BEGIN NOT ATOMIC SELECT {WAIT} + {OTHER} INTO @other; INSERT u VALUES (1, @other); END"),
        // These would fail with 1048 and 1062.
        format!("INSERT u VALUES ({WAIT} + {TOTAL}, 1)"),
        format!("INSERT t VALUES ({WAIT} + IFNULL((SELECT MAX(id) FROM t AS earlier), 0) + 1, 1)"),
    ] {
        play(&mut session, &format!("{LIMITED} {sql}")).await;
        assert_unchanged(&mut session, &sql).await;
        assert_eq!(ask(&mut session, "SELECT @kept + COUNT(*) FROM copy").await, "7", "{sql}");
    }
    let last = format!("SET @kept = {WAIT} + {TOTAL}, autocommit = 1");
    play(&mut session, &format!("SET autocommit = 0 | INSERT u VALUES (1, 1) | {LIMITED} {last} | ROLLBACK"))
        .await;
    assert_unchanged(&mut session, &last).await;
    assert_eq!(ask(&mut session, "SELECT @kept + @@autocommit").await, "7");
}

/// In another engine's table, a stock server says OK with rows left.
#[tokio::test]
async fn an_interrupted_deletion_from_a_temporary_table_fails() {
    let (cluster, mut session) = start().await;
    let mut holder = cluster.connect_primary().await;
    play(&mut holder, "DO GET_LOCK('held', 0)").await;
    play(&mut session, TEMPORARY).await;
    for engine in ["MEMORY", "MyISAM", "Aria", "CSV", "MERGE"] {
        let script = format!(
            "1235 CREATE TEMPORARY TABLE other (n INT NOT NULL) ENGINE = {engine}
            | 1235 SET STATEMENT sql_mode = '' FOR CREATE TEMPORARY TABLE other ENGINE = {engine} SELECT 1 AS n
            | SET default_tmp_storage_engine = {engine} | 1235 CREATE TEMPORARY TABLE other (n INT NOT NULL)
            | 4165 ALTER TABLE m ENGINE = {engine} | 1146 SELECT * FROM other"
        );
        play(&mut session, &script).await;
    }
    play(&mut session, "1235 CREATE TEMPORARY TABLE other LIKE information_schema.ENGINES").await;
    // The server's own temporary tables are in memory, or else Aria's.
    for size in ["DEFAULT", "0"] {
        let groups = format!(
            "SET tmp_memory_table_size = {size}; SELECT COUNT(*) FROM (SELECT DISTINCT n FROM t) AS d"
        );
        assert_eq!(ask(&mut session, &groups).await, "1");
    }
    // On a slow machine the limit can run out before the first row.
    let sql = format!("SET STATEMENT max_statement_time = 0.05 FOR DELETE IGNORE FROM m WHERE n > {WAIT}");
    for _ in 0..100 {
        assert!(session.query(&sql).await.is_err(), "it said OK");
    }
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM m").await, "2");
}

#[tokio::test]
async fn a_do_hides_no_refusal_of_a_sequences_step() {
    let (cluster, mut session) = start().await;
    cluster.write("CREATE SEQUENCE s NOCACHE").await;
    play(&mut session, "DO NEXTVAL(s), GET_LOCK('held', 0)").await;
    let (primary, mut changer) = (cluster.primary().await, cluster.connect_primary().await);
    let hold = format!("LOCK TABLES t READ; DO GET_LOCK('locked', 0), {WAIT}");
    let change = async {
        let is_locked = "SELECT IS_USED_LOCK('locked') IS NOT NULL";
        wait_until("the lock", async || ask(&mut changer, is_locked).await == "1").await;
        play(&mut changer, "RENAME TABLE t TO v").await;
    };
    let step = async {
        let running = async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await;
        wait_until("the change to begin", async || running().await == 1.0).await;
        play(&mut session, "1205 DO SETVAL(s, 5000) | 1205 DO NEXTVAL(s) | DO RELEASE_LOCK('held')").await;
    };
    tokio::join!(as_owner(&cluster, primary, &hold), change, step);
    assert_eq!(ask(&mut session, "SELECT NEXTVAL(s)").await, "2");
}

#[tokio::test]
async fn a_do_hides_no_refusal_of_a_function_and_no_interruption() {
    const REFUSED: &str = "DO synod_wait(1000000, 1)";
    const NEXT: &str = "INSERT u VALUES (1, 1)";
    let (cluster, mut session) = start().await;
    let programs = format!(
        "CREATE PROCEDURE p() BEGIN {REFUSED}; {NEXT}; END;
        CREATE FUNCTION f() RETURNS INT RETURN synod_wait(1000000, 1);
        CREATE FUNCTION g() RETURNS INT BEGIN {REFUSED}; RETURN 1; END;
        CREATE FUNCTION slow() RETURNS INT BEGIN {NEXT}; RETURN SLEEP(999); END;
        CREATE FUNCTION careful() RETURNS INT BEGIN DECLARE EXIT HANDLER FOR 1205 RETURN 7; {REFUSED}; RETURN 1; END"
    );
    cluster.write(&programs).await;
    for (sql, error) in [
        (REFUSED, 1205),
        (&format!("EXECUTE IMMEDIATE '{REFUSED}'"), 1205),
        ("CALL p()", 1205),
        ("DO f()", 1205),
        ("DO g()", 1205),
        ("SELECT g()", 1205),
        ("DO (SELECT synod_wait(1000000, 1) FROM t LIMIT 1)", 1205),
        ("DO synod_snapshot()", 1210),
        ("DO synod_txn_status('none')", 1210),
        ("SET STATEMENT max_statement_time = 0.05 FOR DO slow()", 1969),
    ] {
        assert_eq!(error_of(&mut session, &format!("{sql}; {NEXT}")).await, Some(error), "{sql}");
        assert_unchanged(&mut session, sql).await;
    }
    // A handler still takes the error, and a `DO` hides none of a subquery either.
    play(&mut session, "DO @answer := careful() | 1242 DO (SELECT id FROM t) | DO synod_wait(0, 1)").await;
    assert_eq!(ask(&mut session, "SELECT @answer").await, "7");
}

/// The rollback spends the ID, so the payment that follows would read `aborted`.
#[tokio::test]
async fn a_first_statement_that_is_rolled_back_with_its_id_says_so() {
    let (cluster, mut holder) = start().await;
    let waits =
        "DO SLEEP(0.2); SELECT COUNT(*) FROM information_schema.INNODB_TRX WHERE trx_state = 'LOCK WAIT'";
    for is_killed in [false, true] {
        let mut payer = cluster.connect(1).await;
        let id = ask(&mut payer, "SET autocommit = 0; SELECT CONNECTION_ID(), synod_txn_id()").await;
        holder.query("BEGIN; UPDATE t SET n = 1 WHERE id = 1").await.unwrap();
        payer
            .send("DO (SELECT n FROM t WHERE id = 2 FOR UPDATE) + (SELECT n FROM t WHERE id = 1 FOR UPDATE)");
        payer.flush().await.unwrap();
        wait_until("its wait", async || as_owner(&cluster, 1, waits).await.ok() == "1\n").await;
        match is_killed {
            true => cluster.connect(1).await.query(format!("KILL QUERY {id}")).await.unwrap(),
            false => holder.query("UPDATE t SET n = 1 WHERE id = 2").await.unwrap(),
        };
        assert_eq!(payer.receive().await.unwrap().error.map(|it| it.code), Some(1213), "{is_killed}");
        holder.query("ROLLBACK").await.unwrap();
    }
}
