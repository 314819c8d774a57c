//! An ID speaks for one transaction of one user, or the answer says that it cannot.

use synod_config::User;
use synod_mysql_protocol::client::{Connection, Options};
use synod_mysql_protocol::{AuthSwitch, Done, Login, NATIVE_PASSWORD, capability, command};

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{ask, mariadb};
use crate::rowstore::protocol::Raw;
use crate::support::{Cluster, DATABASE, PASSWORD, USER, store, wait_until};

#[tokio::test]
async fn an_id_is_spent_by_a_transaction_that_writes_nothing_and_by_no_other_failure() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0);
        CREATE PROCEDURE decline() IF (SELECT n FROM t) > 999 THEN UPDATE t SET n = 0; END IF;
        CREATE FUNCTION decline() RETURNS INT BEGIN DELETE FROM t WHERE n > 999; RETURN 0; END;
        CREATE PROCEDURE next_id() SET @id = synod_txn_id();
        CREATE PROCEDURE second_try() BEGIN DELETE FROM t WHERE n > 999; UPDATE t SET n = n + 1; END";
    cluster.write(schema).await;
    for (script, status) in [
        ("ID | DECLINE | PAY", "aborted"),
        ("ID | DECLINE; PAY", "aborted"),
        ("ID | INSERT IGNORE t VALUES (1, 0) | PAY", "aborted"),
        ("ID | INSERT t SELECT * FROM t WHERE n > 999 | PAY", "aborted"),
        ("ID | REPLACE t SELECT * FROM t WHERE n > 999 | PAY", "aborted"),
        ("ID | DELETE FROM t WHERE FALSE | PAY", "aborted"),
        ("ID | DELETE a FROM t a JOIN t b USING (id) WHERE b.n > 999 | PAY", "aborted"),
        ("ID | UPDATE t a JOIN t b USING (id) SET a.n = 0 WHERE b.n > 999 | PAY", "aborted"),
        ("ID | EXECUTE IMMEDIATE 'DECLINE' | PAY", "aborted"),
        ("ID | EXECUTE IMMEDIATE 'DECLINE'; PAY", "aborted"),
        ("ID | CALL decline(); PAY", "unclear"),
        ("ID | CALL decline() | PAY", "unclear"),
        ("ID | SELECT decline() | PAY", "unclear"),
        ("LOCK TABLES t WRITE | ID | DECLINE | PAY", "aborted"),
        ("BEGIN | ID | DECLINE | BEGIN | PAY | COMMIT", "aborted"),
        ("BEGIN | ID | DECLINE | LOCK TABLES t WRITE | PAY", "aborted"),
        ("MANUAL | ID | ROLLBACK | PAY | COMMIT", "aborted"),
        ("MANUAL | ID | COMMIT | PAY | COMMIT", "aborted"),
        ("MANUAL | ID | DECLINE | SET autocommit = 1 | PAY", "aborted"),
        ("MANUAL | ID | DECLINE | BEGIN | PAY | COMMIT", "aborted"),
        ("MANUAL | ID | DECLINE | CHECK TABLE t | PAY | COMMIT", "aborted"),
        ("MANUAL | ID | DECLINE | LOCK TABLES t WRITE | PAY | COMMIT", "aborted"),
        ("MANUAL | LOCK TABLES t WRITE | ID | DECLINE | UNLOCK TABLES | PAY | COMMIT", "aborted"),
        ("ID | 1146 INSERT nowhere VALUES (1) | PAY", "aborted"),
        ("ID | 1305 CALL nothing() | PAY", "aborted"),
        ("ID | 1193 SET nothing = 1 | PAY", "committed"),
        ("ID | 1146 SHOW CREATE TABLE nowhere | BEGIN | PAY | COMMIT", "committed"),
        ("ID | 1049 USE nowhere | PAY", "committed"),
        ("MANUAL | ID | 1193 SET nothing = 1 | BEGIN | PAY | COMMIT", "committed"),
        ("ID | SELECT * FROM t | PREPARE p FROM 'PAY' | EXECUTE p", "committed"),
        ("ID | MANUAL | BEGIN | DECLINE | PAY | COMMIT", "committed"),
        ("MANUAL | ID | SET autocommit = 1 | PAY", "unclear"),
        ("MANUAL | ID | LOCK TABLES t WRITE | PAY | UNLOCK TABLES", "committed"),
        (
            "BEGIN | ID | DECLINE | CREATE TEMPORARY TABLE c (id INT) | UNLOCK TABLES | PAY | COMMIT",
            "committed",
        ),
        ("BEGIN | ID | DECLINE | PREPARE p FROM 'BEGIN' | PAY | COMMIT", "committed"),
        ("DECLINE; ID | PAY", "committed"),
        ("MANUAL | DECLINE | COMMIT; ID | BEGIN | PAY | COMMIT", "committed"),
        ("CALL next_id() | PAY", "committed"),
        ("ID | CALL second_try()", "unclear"),
    ] {
        let steps = script.replace("ID", "SET @id = synod_txn_id()").replace("MANUAL", "SET autocommit = 0");
        let steps = steps.replace("DECLINE", "UPDATE t SET n = 0 WHERE n > 999");
        let mut session = cluster.connect_primary().await;
        play(&mut session, &steps.replace("PAY", "UPDATE t SET n = n + 1")).await;
        assert_eq!(ask(&mut session, "SELECT synod_txn_status(@id)").await, status, "{script}");
    }

    // To prepare a statement is not to run it.
    let mut session = cluster.connect_primary().await;
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    let pay = session.prepare("UPDATE t SET n = n + 1").await.unwrap();
    session.prepare("CALL decline()").await.unwrap();
    session.execute(pay, &[]).await.unwrap();
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "committed");
}

/// The client would go on to pay under another ID, and pay again if that answer is lost.
#[tokio::test]
async fn a_read_that_is_denied_spends_no_id_however_it_is_sent() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0), (2, 0)").await;
    let (mut holder, mut wrong) = (cluster.connect_primary().await, Vec::new());
    let locked = "SELECT n FROM t WHERE id = 2 FOR UPDATE NOWAIT";
    holder.query(format!("SET idle_transaction_timeout = 0; BEGIN; {locked}")).await.unwrap();
    for (statement, status) in [
        ("LOCKED", "committed"),
        ("/* a tag */ (LOCKED)", "committed"),
        ("SET @n = (LOCKED)", "committed"),
        ("SET STATEMENT max_statement_time = 600 FOR LOCKED", "committed"),
        ("SHOW TABLES WHERE synod_wait(1 << 40, 0)", "committed"),
        ("WITH c AS (SELECT 1) SELECT synod_wait(1 << 40, 0) FROM c", "committed"),
        ("EXECUTE IMMEDIATE 'SET @n = (LOCKED)'", "committed"),
        ("SET STATEMENT innodb_lock_wait_timeout = 0 FOR DELETE FROM t WHERE id = 2", "aborted"),
        ("EXECUTE IMMEDIATE 'UPDATE t SET n = synod_wait(1 << 40, 0) WHERE id = 1'", "aborted"),
    ] {
        let statement = statement.replace("LOCKED", locked);
        for is_prepared in [false, true].into_iter().filter(|it| !it || !statement.starts_with("EXECUTE")) {
            let mut session = cluster.connect_primary().await;
            session.query("SET @id = synod_txn_id()").await.unwrap();
            let answer = if is_prepared {
                let prepared = session.prepare(&statement).await.unwrap();
                session.execute(prepared, &[]).await
            } else {
                session.query(&statement).await
            };
            assert_eq!(answer.err().and_then(|it| it.code()), Some(1205), "{statement}");
            let pay = "UPDATE t SET n = n + 1 WHERE id = 1; SELECT synod_txn_status(@id)";
            if ask(&mut session, pay).await != status {
                wrong.push(format!("{statement}, prepared: {is_prepared}"));
            }
        }
    }
    assert_eq!(wrong, [""; 0]);
}

/// Its `BEGIN` would spend that ID, and the payment would commit under another.
#[tokio::test]
async fn a_retry_is_not_given_the_id_of_an_attempt_that_was_denied() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0), (2, 0)").await;
    let mut holder = cluster.connect_primary().await;
    holder.query("SET idle_transaction_timeout = 0; BEGIN; DELETE FROM t WHERE id = 2").await.unwrap();
    for opening in ["BEGIN", "SET autocommit = 0"] {
        for denied in ["DELETE FROM t WHERE id = 2", "SELECT n FROM t WHERE id = 2 FOR UPDATE"] {
            for script in [
                "ID | OPEN | NO | 1213 ID | ROLLBACK | ID | BEGIN",
                "ID | OPEN | NO | 1213 ID | BEGIN | ID",
                "OPEN | NO | 1213 ID | COMMIT | ID",
                "ID | OPEN | NO | ROLLBACK; ID",
                "ID | OPEN | SAVEPOINT a | NO | ROLLBACK TO a | ID",
                "ID | OPEN | SAVEPOINT a | NO | 1213 ID | ROLLBACK TO a",
            ] {
                let steps = script.replace("ID", "SET @id = synod_txn_id()").replace("OPEN", opening);
                let steps = steps.replace("NO", &format!("1205 {denied}"));
                let mut session = cluster.connect_primary().await;
                play(&mut session, &format!("SET innodb_lock_wait_timeout = 0 | {steps}")).await;
                let pay = "UPDATE t SET n = n + 1 WHERE id = 1; COMMIT; SELECT synod_txn_status(@id)";
                assert_eq!(ask(&mut session, pay).await, "committed", "{steps}");
            }
        }
    }
}

/// A client may not know that its driver prepares. But some drivers send as text what the server cannot prepare.
#[tokio::test]
async fn a_write_that_cannot_be_prepared_spends_its_id_if_it_would_fail_as_text_too() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0)").await;
    for (statement, status) in [
        ("INSERT nowhere VALUES (?)", "aborted"),
        ("UPDATE t SET nothing = ?", "aborted"),
        ("INSERT t VALUES (?)", "aborted"),
        ("INSERT t VALUES ?", "committed"),
        ("SELECT * FROM nowhere", "committed"),
        ("EXPLAIN DELETE FROM nowhere", "committed"),
    ] {
        let mut session = cluster.connect_primary().await;
        session.query("SET @id = synod_txn_id()").await.unwrap();
        assert!(session.prepare(statement).await.is_err(), "{statement}");
        let pay = "UPDATE t SET n = n + 1; SELECT synod_txn_status(@id)";
        assert_eq!(ask(&mut session, pay).await, status, "{statement}");
    }

    let mut session = cluster.connect_primary().await;
    session.query("SET tx_read_only = 1, @id = synod_txn_id()").await.unwrap();
    assert_eq!(session.prepare("DELETE FROM t").await.err().and_then(|it| it.code()), Some(1792));
    let pay = "SET tx_read_only = 0; UPDATE t SET n = n + 1; SELECT synod_txn_status(@id)";
    assert_eq!(ask(&mut session, pay).await, "aborted");
}

/// The client would pay twice if such an ID read `aborted`, or take another payment for its own if it read `committed`.
#[tokio::test]
async fn an_id_from_a_stored_program_or_before_a_kill_speaks_for_the_right_transaction() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0);
        CREATE PROCEDURE next_id() SET @id = synod_txn_id();
        CREATE FUNCTION next_id() RETURNS TEXT RETURN synod_txn_id();
        CREATE PROCEDURE decline() BEGIN DELETE FROM t WHERE n > 999; SET @id = synod_txn_id(); END;
        CREATE PROCEDURE pay() BEGIN SET @id = synod_txn_id(); START TRANSACTION; UPDATE t SET n = n + 1; COMMIT; END";
    cluster.write(schema).await;
    let mut wrong = Vec::new();
    for (script, status) in [
        ("CALL next_id() | CALL next_id() | PAY", "committed"),
        ("CALL decline() | CALL decline() | PAY", "unclear"),
        ("CALL next_id() | BEGIN NOT ATOMIC DELETE FROM t WHERE FALSE; END | PAY", "aborted"),
        // A session's first use of a program reads that from a table of the server's.
        ("MANUAL | CALL next_id() | BEGIN | PAY | COMMIT", "committed"),
        ("MANUAL | SET @id = next_id() | BEGIN | PAY | COMMIT", "committed"),
        ("MANUAL | CALL pay()", "committed"),
        ("MANUAL | CALL next_id() | SELECT * FROM t | 1213 KILL 99999999 | PAY | COMMIT", "aborted"),
        ("MANUAL | CALL decline() | 1146 LOCK TABLES nowhere WRITE | PAY | COMMIT", "aborted"),
        ("MANUAL | CALL decline() | 1064 LOCK TABLES t WRITE nonsense | PAY | COMMIT", "committed"),
        ("SET @id = synod_txn_id() | EXPLAIN PAY | PAY", "committed"),
    ] {
        let steps = script.replace("MANUAL", "SET autocommit = 0").replace("PAY", "UPDATE t SET n = n + 1");
        let mut session = cluster.connect_primary().await;
        play(&mut session, &steps).await;
        if ask(&mut session, "SELECT synod_txn_status(@id)").await != status {
            wrong.push(script);
        }
    }
    assert_eq!(wrong, [""; 0]);
}

/// `committed` would stand for a note that the payment has failed, and `aborted` would deny a second try.
#[tokio::test]
async fn no_later_transaction_commits_under_the_id_of_a_calls_failed_one() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0)); CREATE TABLE note (id SERIAL PRIMARY KEY);
        INSERT t VALUES (1, 0); CREATE SEQUENCE s NOCACHE; CREATE TABLE logged (id INT PRIMARY KEY);
        CREATE TRIGGER log BEFORE INSERT ON logged FOR EACH ROW BEGIN DELETE FROM note; INSERT note VALUES (); END;
        CREATE PROCEDURE add_up(amount INT) UPDATE t SET n = n + amount;
        CREATE FUNCTION give_up() RETURNS INT BEGIN UPDATE t SET n = n + 1; RETURN (SELECT 1 UNION SELECT 2); END;
        CREATE FUNCTION overdraw() RETURNS INT BEGIN UPDATE t SET n = -1; RETURN 1; END;
        CREATE FUNCTION swallow() RETURNS INT BEGIN
            DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0;
            DELETE FROM note WHERE id = 0; INSERT note VALUES ('x'); INSERT note VALUES (); RETURN 1;
        END";
    cluster.write(schema).await;
    let mut wrong = Vec::new();
    for (script, body, outcome) in [
        ("ID | CALL p()", "START TRANSACTION; PAY; ROLLBACK; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; FAIL; ROLLBACK; START TRANSACTION; PAY; COMMIT", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; SELECT n INTO @n FROM t; ROLLBACK; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; FAIL; COMMIT; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; SAVEPOINT s; PAY; ROLLBACK TO s; COMMIT; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "BEGIN DECLARE x INT; SET x = give_up(); NOTE; END", "0 unclear 1"),
        ("ID | CALL p()", "BEGIN DECLARE x INT; SET x = overdraw(); NOTE; END", "0 unclear 1"),
        ("ID | CALL p()", "IF give_up() THEN DO 0; END IF; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "SET @x = give_up(); NOTE", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; PAY; ROLLBACK AND CHAIN; NOTE; COMMIT", "0 unclear 1"),
        ("ID | CALL p()", "FAIL; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "INSERT nowhere VALUES (1); NOTE", "0 unclear 1"),
        ("ID | CALL p()", "EXECUTE IMMEDIATE 'FAIL'; NOTE", "0 unclear 1"),
        ("ID | CALL p()", "FAIL; TRUNCATE note", "0 unclear 0"),
        ("ID | CALL p()", "FAIL; FOR i IN 1..3 DO NOTE; END FOR", "0 unclear 3"),
        ("ID | BEGIN NOT ATOMIC START TRANSACTION; PAY; ROLLBACK; NOTE; END", "DO 0", "0 unclear 1"),
        ("MANUAL | ID | CALL p()", "PAY; ROLLBACK; NOTE; COMMIT", "0 unclear 1"),
        ("MANUAL | ID | CALL p()", "FAIL; START TRANSACTION; NOTE; COMMIT", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "PAY; ROLLBACK; NOTE", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | ROLLBACK | NOTE | COMMIT", "PAY; ROLLBACK; NOTE", "0 aborted 1"),
        ("MANUAL | ID | CALL p() | ID | COMMIT", "PAY; ROLLBACK; NOTE", "0 committed 1"),
        ("CALL p()", "START TRANSACTION; ID; PAY; ROLLBACK; NOTE", "0 aborted 1"),
        ("ID | CALL p()", "START TRANSACTION; FAIL; DECLINE; PAY; COMMIT; NOTE", "0 committed 2"),
        ("ID | CALL p()", "SELECT n INTO @n FROM t; START TRANSACTION; PAY; COMMIT", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; SELECT n INTO @n FROM t; PAY; COMMIT", "0 committed 1"),
        ("ID | BEGIN | CALL p() | COMMIT", "SELECT n INTO @n FROM t; PAY", "0 committed 1"),
        // The server cannot tell a second try from a note that happens to repeat the same writes.
        ("MANUAL | ID | CALL p() | COMMIT", "PAY; ROLLBACK; PAY; PAY", "0 unclear 2"),
        ("MANUAL | ID | CALL p()", "CALL add_up(2); ROLLBACK; CALL add_up(2); PAY; COMMIT", "0 unclear 3"),
        ("MANUAL | ID | CALL p()", "CALL add_up(2); ROLLBACK; CALL add_up(1); PAY; COMMIT", "0 unclear 2"),
        ("ID | CALL p()", "START TRANSACTION; PAY; ROLLBACK; PAY", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "PAY; ROLLBACK; PAY; NOTE", "0 unclear 2"),
        ("MANUAL | ID | CALL p() | COMMIT", "PAY; NOTE; ROLLBACK; NOTE", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "NOTE; NOTE; ROLLBACK; NOTE", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "PAY; ROLLBACK; NOTE; ROLLBACK; NOTE", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "FAIL; ROLLBACK; FAIL; NOTE", "0 unclear 1"),
        (
            "MANUAL | ID | CALL p() | COMMIT",
            "PAY; ROLLBACK; NOTE; SAVEPOINT s; PAY; ROLLBACK TO s",
            "0 unclear 1",
        ),
        (
            "MANUAL | ID | CALL p() | SAVEPOINT s | PAY | ROLLBACK TO s | COMMIT",
            "PAY; ROLLBACK; NOTE",
            "0 unclear 1",
        ),
        (
            "SET @n = -1 | ID | CALL p()",
            "UPDATE t SET n = @n; SET @n = 1; UPDATE t SET n = @n",
            "0 unclear 1",
        ),
        ("ID | CALL p()", "START TRANSACTION; PAY; ROLLBACK", "0 aborted 0"),
        // A write that changes no row may be a declined payment, unless its table is temporary.
        ("ID | CALL p()", "INSERT IGNORE t VALUES (1, 0); DELETE FROM note; PAY", "0 unclear 1"),
        ("ID | CALL p()", "START TRANSACTION; DECLINE; COMMIT; PAY", "0 unclear 1"),
        ("MANUAL | ID | CALL p()", "DECLINE; START TRANSACTION; PAY; COMMIT", "0 unclear 1"),
        ("ID | CALL p()", "CREATE TEMPORARY TABLE w (a INT); INSERT w VALUES (1); PAY", "0 committed 1"),
        ("ID | CALL p()", "DROP TEMPORARY TABLE IF EXISTS w; PAY", "0 committed 1"),
        ("ID | CALL p()", "SELECT n INTO @n FROM t WHERE id = 9; PAY", "0 unclear 1"),
        ("ID | CALL p()", "INSERT logged VALUES (NEXTVAL(s)); PAY", "0 committed 2"),
        ("ID | CALL p()", "DECLINE", "0 aborted 0"),
        ("ID | CALL p()", "SELECT NEXTVAL(s) INTO @n; PAY", "0 unclear 1"),
        ("ID | CALL p()", "UPDATE t SET n = swallow()", "0 committed 2"),
        ("ID | UPDATE t SET n = swallow()", "DO 0", "0 committed 2"),
        ("MANUAL | ID | CALL p()", "SELECT n INTO @n FROM t; START TRANSACTION; PAY; COMMIT", "0 unclear 1"),
        ("MANUAL | ID | CALL p() | COMMIT", "FAIL; DECLINE; PAY", "0 committed 1"),
    ] {
        let spell = |text: &str| {
            let text = text.replace("ID", "SET @id = synod_txn_id()").replace("MANUAL", "SET autocommit = 0");
            let text = text.replace("PAY", "UPDATE t SET n = n + 1").replace("FAIL", "UPDATE t SET n = -1");
            text.replace("DECLINE", "UPDATE t SET n = 0 WHERE n > 999")
                .replace("NOTE", "INSERT note VALUES ()")
        };
        let opening = "CREATE OR REPLACE PROCEDURE p() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO 0";
        cluster
            .write(&format!("DELETE FROM note; UPDATE t SET n = 0; {opening}; {}; END", spell(body)))
            .await;
        let (mut session, mut error) = (cluster.connect_primary().await, 0);
        for step in spell(script).split('|') {
            error = error.max(session.query(step).await.map_or_else(|it| it.code().unwrap(), |_| 0));
        }
        // The session goes on, and its ID does not.
        session.query("INSERT t VALUES (2, 0); DELETE FROM t WHERE id = 2; COMMIT").await.unwrap();
        let changes = "SELECT CONCAT(synod_txn_status(@id), ' ', n + (SELECT COUNT(*) FROM note)) FROM t";
        let found = format!("{error} {}", ask(&mut session, changes).await);
        if found != outcome {
            wrong.push(format!("{script}, {body}: {found}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
}

#[tokio::test]
async fn a_lookup_right_after_a_refused_call_leaves_its_session_open() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY);
        CREATE PROCEDURE p() BEGIN
            START TRANSACTION; INSERT t VALUES (1); ROLLBACK; SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = 1235;
        END";
    cluster.write(schema).await;
    let (mut session, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for _ in 0..3000 {
        let id = ask(&mut session, "SELECT synod_txn_id()").await;
        assert_eq!(session.query("CALL p()").await.unwrap_err().code(), Some(1235));
        assert_eq!(ask(&mut other, &format!("SELECT synod_txn_status('{id}')")).await, "aborted");
    }
}

/// Logs in as a client that may send batches, which is one of MariaDB's own capabilities.
async fn log_in(cluster: &Cluster, user: &str) -> Raw {
    const NOT_MARIADB: u32 = 1;
    const BATCHES: (usize, u8) = (28, 4);
    let (mut raw, greeting) = Raw::connect(&cluster.options(1)).await;
    let (user, database, method) = (user.into(), Some(DATABASE.into()), NATIVE_PASSWORD.into());
    let (capabilities, proof) = (capability::USUAL & !NOT_MARIADB, greeting.challenge.proof(PASSWORD));
    let mut login = Vec::new();
    Login { capabilities, user, proof, database, method }.encode(&mut login);
    login[BATCHES.0] = BATCHES.1;
    assert_eq!(raw.reply(&login).await.unwrap()[0], Done::OK);
    raw
}

async fn query(raw: &mut Raw, sql: &str) -> Result<Vec<u8>, u16> {
    raw.request(&[&[command::QUERY], sql.as_bytes()].concat()).await
}

#[tokio::test]
async fn a_batch_that_has_committed_some_of_its_rows_ends_in_1180() {
    const EXECUTE_BATCH: u8 = 0xfa;
    /// The types follow, and the only one is a whole number of four bytes.
    const HEADER: [u8; 4] = [0x80, 0, 3, 0];
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0))").await;
    let mut raw = log_in(&cluster, USER).await;
    let prepare = [&[command::STMT_PREPARE][..], b"UPDATE t SET n = n - 1 WHERE id = ?"].concat();
    let statement = raw.request(&prepare).await.unwrap()[1..5].to_vec();
    raw.receive().await.unwrap();
    for (opening, ids, answer, left) in [
        ("DO 0", [1, 2, 3], Err(1180), "0"),
        ("DO 0", [3, 2, 1], Err(4025), "2"),
        ("BEGIN", [1, 2, 3], Err(4025), "2"),
        ("DO 0", [1, 2, 4], Ok(()), "0"),
    ] {
        cluster.write("REPLACE t VALUES (1, 1), (2, 1), (3, 0)").await;
        query(&mut raw, opening).await.unwrap();
        let rows = ids.map(|id| [0, id, 0, 0, 0]).concat();
        let batch = [&[EXECUTE_BATCH][..], &statement, &HEADER, &rows].concat();
        assert_eq!(raw.request(&batch).await.map(drop), answer, "{opening}, {ids:?}");
        query(&mut raw, "ROLLBACK").await.unwrap();
        assert_eq!(ask(&mut cluster.connect(1).await, "SELECT SUM(n) FROM t").await, left);
    }
}

#[tokio::test]
async fn after_a_change_of_user_only_the_new_one_can_abort_a_transaction() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    cluster.edit(1, |config| config.users.extend(["first", "second"].map(|name| User::new(name, PASSWORD))));
    cluster.restart(store(1)).await;
    cluster.connect_primary().await;
    for (key, asker, status) in [(1, "first", "pending"), (2, "second", "aborted")] {
        let mut raw = log_in(&cluster, "first").await;
        let change =
            [&[command::CHANGE_USER][..], b"second\0\0", DATABASE.as_bytes(), b"\0\x2d\0\0"].concat();
        let AuthSwitch(challenge) = AuthSwitch::decode(&raw.request(&change).await.unwrap()).unwrap();
        assert_eq!(raw.reply(&challenge.proof(PASSWORD)).await.unwrap()[0], Done::OK);
        query(&mut raw, "BEGIN").await.unwrap();
        query(&mut raw, &format!("INSERT t VALUES ({key})")).await.unwrap();
        // The answer is the number of columns, the column, the row with its length, and an end.
        query(&mut raw, "SELECT synod_txn_id()").await.unwrap();
        raw.receive().await.unwrap();
        let id = String::from_utf8(raw.receive().await.unwrap()[1..].to_vec()).unwrap();
        raw.receive().await.unwrap();

        let options = Options { user: asker.into(), ..cluster.options(1) };
        let mut session = Connection::open(&options).await.unwrap();
        assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, status, "{asker}");
        assert_eq!(query(&mut raw, "COMMIT").await.is_ok(), status == "pending");
    }
}

#[tokio::test]
async fn a_procedure_may_try_again_after_its_callers_id_is_spent() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY);
        CREATE PROCEDURE p() BEGIN START TRANSACTION; INSERT t VALUES (1); ROLLBACK; INSERT t VALUES (1); END";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    session.query("CALL p()").await.expect("the second try is refused");
    // The row may as well be an entry in an audit trail, which a declined payment writes again.
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "unclear");
}

/// A client cannot see that a procedure has ended its transaction, and would pay twice if the ID read `aborted`.
#[tokio::test]
async fn an_id_from_before_a_begin_is_not_aborted_if_the_call_pays_later() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n >= 0)); INSERT t VALUES (1, 0);
        CREATE TABLE other (id SERIAL PRIMARY KEY); CREATE TRIGGER look BEFORE INSERT ON other FOR EACH ROW DO 0";
    cluster.write(schema).await;
    let mut wrong = Vec::new();
    for (script, body, outcome) in [
        ("CALL p() | COMMIT", "PAY; ROLLBACK; PAY", "unclear 1"),
        ("CALL p() | COMMIT", "PAY; ROLLBACK AND CHAIN; PAY", "unclear 1"),
        ("CALL p() | COMMIT", "EXECUTE IMMEDIATE 'ROLLBACK'; PAY", "unclear 1"),
        ("EXECUTE IMMEDIATE 'CALL p()' | COMMIT", "PAY; ROLLBACK; PAY", "unclear 1"),
        ("BEGIN NOT ATOMIC PAY; ROLLBACK; PAY; END | COMMIT", "DO 0", "unclear 1"),
        ("CALL p() | COMMIT", "DECLINE; TRUNCATE other; PAY", "unclear 1"),
        ("CALL p() | COMMIT", "START TRANSACTION; TRUNCATE other; PAY", "unclear 1"),
        ("CALL p() | COMMIT", "START TRANSACTION; PAY; COMMIT", "committed 1"),
        // What the client itself has done in its transaction is not done again.
        ("PAY | CALL p() | COMMIT", "PAY; ROLLBACK; START TRANSACTION; PAY; PAY; COMMIT", "unclear 2"),
        ("DECLINE | CALL p() | COMMIT", "START TRANSACTION; PAY; COMMIT", "unclear 1"),
        ("PAY | CALL p() | COMMIT", "COMMIT; PAY", "committed 2"),
        // The client goes on in what it takes for its transaction, until it ends that or asks again.
        ("DECLINE | CALL p() | PAY | COMMIT", "COMMIT", "unclear 1"),
        ("PAY | CALL p() | DO 0 | 4025 FAIL | PAY | COMMIT", "ROLLBACK", "unclear 1"),
        ("PAY | 1644 CALL p() | PAY | COMMIT", "ROLLBACK; SIGNAL SQLSTATE '45000'", "unclear 1"),
        ("PAY | CALL p() | COMMIT", "ROLLBACK", "aborted 0"),
        ("PAY | CALL p() | ROLLBACK | PAY | COMMIT", "ROLLBACK", "aborted 1"),
        ("PAY | CALL p() | BEGIN | PAY | COMMIT", "ROLLBACK", "aborted 1"),
        ("PAY | CALL p() | DO synod_txn_id() | PAY | COMMIT", "ROLLBACK", "aborted 1"),
        ("PAY | CALL p() | ID | PAY | COMMIT", "ROLLBACK", "committed 1"),
        ("PAY | CALL p() | EXECUTE IMMEDIATE 'ID' | PAY | COMMIT", "ROLLBACK", "committed 1"),
        ("PAY | CALL p() | COMMIT", "ROLLBACK; EXECUTE IMMEDIATE 'DO synod_txn_id()'; PAY", "unclear 1"),
        (
            "PAY | 1213 CALL p() | PAY | COMMIT",
            "ROLLBACK; SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213",
            "aborted 1",
        ),
        // A second try that begins after the call may be that of a pool's next user.
        ("CALL p() | MANUAL | PAY | PAY | COMMIT", "PAY; ROLLBACK", "unclear 2"),
        // These programs leave the transaction to the client.
        ("CALL p() | PAY | COMMIT", "SAVEPOINT s; PAY; ROLLBACK TO s", "committed 1"),
        ("PAY | 4025 CALL p() | COMMIT", "FAIL", "committed 1"),
        ("CALL p() | ROLLBACK | PAY | COMMIT", "PAY", "aborted 1"),
        ("INSERT other VALUES () | PAY | COMMIT", "DO 0", "committed 1"),
        ("INSERT other VALUES () | EXECUTE IMMEDIATE 'ROLLBACK' | PAY | COMMIT", "DO 0", "aborted 1"),
    ] {
        let spell = |text: &str| {
            let text = text.replace("ID", "SET @id = synod_txn_id()").replace("MANUAL", "SET autocommit = 0");
            let text = text.replace("PAY", "UPDATE t SET n = n + 1").replace("FAIL", "UPDATE t SET n = -1");
            text.replace("DECLINE", "UPDATE t SET n = 0 WHERE n > 999")
        };
        cluster.write(&format!("CREATE OR REPLACE PROCEDURE p() BEGIN {}; END", spell(body))).await;
        for opening in ["ID | BEGIN", "BEGIN | ID", "MANUAL | BEGIN | ID", "MANUAL | ID"] {
            // An ID that is still held by mistake would go to a later commit, and read `aborted` before it.
            for later in ["", " | INSERT other VALUES () | COMMIT"] {
                let mut session = cluster.connect_primary().await;
                play(&mut session, &spell(&format!("UPDATE t SET n = 0 | {opening} | {script}{later}")))
                    .await;
                let found = ask(&mut session, "SELECT CONCAT(synod_txn_status(@id), ' ', n) FROM t").await;
                if found != outcome {
                    wrong.push(format!("{opening} | {script}{later}, {body}: {found}"));
                }
            }
        }
    }
    assert_eq!(wrong, [""; 0]);

    let body = "INSERT t VALUES (2, 0); ROLLBACK; INSERT t VALUES (2, 0)";
    cluster.write(&format!("CREATE OR REPLACE PROCEDURE p() BEGIN {body}; END")).await;
    let mut session = cluster.connect_primary().await;
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    play(&mut session, "BEGIN | CALL p() | COMMIT").await;
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t WHERE id = 2").await, "1");
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "unclear");
}

/// A procedure gets the ID that its caller holds, and the caller may take that for the ID of its next transaction.
#[tokio::test]
async fn an_id_that_a_procedure_fetches_after_its_rollback_is_not_aborted_if_the_client_pays() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id SERIAL PRIMARY KEY); CREATE PROCEDURE next_id() SET @id = synod_txn_id();
        CREATE PROCEDURE decline(fetches BOOL) BEGIN INSERT t VALUES (); ROLLBACK; IF fetches THEN CALL next_id(); END IF; END";
    cluster.write(schema).await;
    let commits_nothing = "BEGIN NOT ATOMIC COMMIT; CALL next_id(); END | ROLLBACK";
    for script in
        [commits_nothing, "CALL decline(1)", "CALL decline(1) | COMMIT", "CALL decline(0) | CALL next_id()"]
    {
        let mut session = cluster.connect_primary().await;
        let steps = format!("CALL next_id() | BEGIN | {script} | BEGIN | INSERT t VALUES () | COMMIT");
        play(&mut session, &steps).await;
        assert_eq!(ask(&mut session, "SELECT synod_txn_status(@id)").await, "unclear", "{script}");
    }
}

/// With autocommit off a client takes a transaction to be open, even before it has used a table.
#[tokio::test]
async fn an_id_does_not_pass_on_when_a_program_ends_a_transaction_that_has_not_begun() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id SERIAL PRIMARY KEY)").await;
    let mut wrong = Vec::new();
    for (body, script, status) in [
        ("SET autocommit = 1", "COMMIT | PAY", "aborted"),
        ("SET autocommit = 1", "PAY | COMMIT", "unclear"),
        ("SET autocommit = 1; PAY", "COMMIT", "committed"),
        ("SET autocommit = 1; DO synod_txn_id()", "COMMIT | PAY", "unclear"),
        ("PAY; ROLLBACK; DO synod_txn_id()", "BEGIN | PAY | COMMIT", "unclear"),
        ("DO synod_txn_id()", "PAY | COMMIT", "committed"),
    ] {
        let spell = |text: &str| text.replace("PAY", "INSERT t VALUES ()");
        cluster.write(&spell(&format!("CREATE OR REPLACE PROCEDURE p() BEGIN {body}; END"))).await;
        for call in ["CALL p()", &format!("BEGIN NOT ATOMIC {body}; END")] {
            let mut session = cluster.connect_primary().await;
            let steps = format!("SET autocommit = 0 | SET @id = synod_txn_id() | {call} | {script}");
            play(&mut session, &spell(&steps)).await;
            let found = ask(&mut session, "SELECT synod_txn_status(@id)").await;
            if found != status {
                wrong.push(format!("{steps}, {body}: {found}"));
            }
        }
    }
    assert_eq!(wrong, [""; 0]);
}

/// If the client hears of the deadlock, its next transaction has nothing to do with the ID.
#[tokio::test]
async fn a_deadlock_in_a_clients_transaction_leaves_its_id_unclear_only_if_a_handler_pays() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t SELECT seq, 0 FROM seq_1_to_50;
        CREATE TABLE other (id SERIAL PRIMARY KEY);
        CREATE TRIGGER pay BEFORE INSERT ON other FOR EACH ROW UPDATE t SET n = 7 WHERE id = 2;
        CREATE PROCEDURE pay() UPDATE t SET n = 7 WHERE id = 2;
        CREATE PROCEDURE insist() BEGIN
            DECLARE x INT;
            DECLARE EXIT HANDLER FOR 1213 INSERT t VALUES (0, 0);
            SET x = (SELECT n FROM t WHERE id = 2 FOR UPDATE);
        END";
    cluster.write(schema).await;
    for opening in ["BEGIN", "SET autocommit = 0"] {
        for (step, status) in [
            ("1213 INSERT other VALUES ()", "aborted"),
            ("1213 CALL pay()", "aborted"),
            ("CALL insist()", "unclear"),
        ] {
            let (mut payer, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
            // InnoDB gives up the smaller transaction, whichever of the two comes last.
            play(&mut other, "DELETE FROM t WHERE id = 0 | BEGIN | UPDATE t SET n = n + 1 WHERE id > 1")
                .await;
            let id = ask(&mut payer, "SELECT synod_txn_id()").await;
            play(&mut payer, &format!("{opening} | UPDATE t SET n = n + 1 WHERE id = 1")).await;
            tokio::join!(
                play(&mut payer, step),
                play(&mut other, "UPDATE t SET n = 0 WHERE id = 1 | ROLLBACK")
            );
            play(&mut payer, "UPDATE t SET n = n + 1 WHERE id = 1 | COMMIT").await;
            let found = ask(&mut payer, &format!("SELECT synod_txn_status('{id}')")).await;
            assert_eq!(found, status, "{opening}, {step}");
        }
    }
}

/// An abort between two statements does the same, but no test can aim at that moment.
#[tokio::test]
async fn a_try_after_an_abort_at_a_read_leaves_the_id_unclear() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE payment (id INT PRIMARY KEY);
        CREATE PROCEDURE pay() BEGIN
            DECLARE pause INT DEFAULT 999;
            attempts: LOOP BEGIN
                DECLARE EXIT HANDLER FOR 1213, 1317 BEGIN ROLLBACK; SET pause = 0; END;
                START TRANSACTION; INSERT payment VALUES (1);
                SELECT COUNT(*) INTO @n FROM seq_1_to_2 WHERE SLEEP(pause);
                COMMIT; LEAVE attempts;
            END; END LOOP;
        END";
    cluster.write(schema).await;
    let (mut payer, mut changer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let id = ask(&mut payer, "SELECT synod_txn_id()").await;
    let change = async {
        let sleepers = "SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'";
        wait_until("the call to pause", async || ask(&mut changer, sleepers).await == "1").await;
        play(&mut changer, "ALTER TABLE payment COMMENT 'changed'").await;
    };
    tokio::join!(play(&mut payer, "CALL pay()"), change);
    let status = ask(&mut changer, &format!("SELECT synod_txn_status('{id}')")).await;
    let paid = ask(&mut changer, "SELECT COUNT(*) FROM payment").await;
    assert_eq!((&*status, &*paid), ("unclear", "1"));
}

/// What the ID of each call reads, whose transaction runs `first`, and whose handler rolls back and commits `second`.
async fn outcomes_of(calls: &[[&str; 2]]) -> Vec<String> {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE account (id INT PRIMARY KEY, n INT CHECK (n >= 0)); INSERT account VALUES (1, 0), (2, 0);
        CREATE TABLE orders (id INT PRIMARY KEY, tries INT, state TEXT); INSERT orders VALUES (1, 0, 'new');
        CREATE TABLE audit (id SERIAL PRIMARY KEY, what TEXT);
        CREATE PROCEDURE log(what TEXT) INSERT audit (what) VALUES (what);
        CREATE PROCEDURE look() BEGIN DECLARE x INT DEFAULT (SELECT n FROM account WHERE id = 2 FOR UPDATE); END;
        CREATE PROCEDURE pay() BEGIN
            DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
            START TRANSACTION; CALL log('asked'); UPDATE account SET n = 1 WHERE id = 2;
        END";
    cluster.write(schema).await;
    let (mut holder, mut session) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut session, "SET innodb_lock_wait_timeout = 0").await;
    let mut outcomes = Vec::new();
    for [first, second] in calls {
        let procedure = format!(
            "CREATE OR REPLACE PROCEDURE p() BEGIN
                DECLARE x INT;
                DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; START TRANSACTION; {second}; COMMIT; END;
                CREATE OR REPLACE TEMPORARY TABLE due SELECT 5 AS amount;
                START TRANSACTION; {first}; COMMIT;
            END"
        );
        // The holder keeps its row until the call ends, or says `UNLOCK`.
        let unlock = "DO RELEASE_LOCK('failed'), GET_LOCK('held', 999)";
        play(&mut holder, &procedure.replace("UNLOCK", unlock)).await;
        play(&mut session, "DO RELEASE_ALL_LOCKS(), GET_LOCK('failed', 999)").await;
        play(&mut holder, "DO GET_LOCK('held', 999) | BEGIN | SELECT n FROM account WHERE id = 2 FOR UPDATE")
            .await;
        let id = ask(&mut session, "SELECT synod_txn_id()").await;
        tokio::join!(
            play(&mut session, "CALL p() | DO RELEASE_ALL_LOCKS()"),
            play(&mut holder, "DO GET_LOCK('failed', 999) | ROLLBACK | DO RELEASE_ALL_LOCKS()")
        );
        outcomes.push(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await);
    }
    outcomes
}

#[tokio::test]
async fn a_handler_that_writes_its_audit_row_again_has_not_paid() {
    let (log, count) = ("CALL log('asked')", "UPDATE orders SET tries = tries + 1");
    let (signal, locked) = ("SIGNAL SQLSTATE '45000'", "SELECT n FROM account WHERE id = 2 FOR UPDATE");
    let debit = "UPDATE account SET n = n - (SELECT amount FROM due) WHERE id = 1";
    let declines: [[&str; 2]; _] = [
        [&format!("{log}; {signal}"), log],
        [&format!("{log}; {signal}"), &format!("{log}; CALL log('declined')")],
        [&format!("{log}; {locked}"), log],
        [&format!("{log}; SET x = ({locked})"), log],
        [&format!("{log}; IF ({locked}) THEN DO 0; END IF"), log],
        [&format!("{log}; FOR it IN ({locked}) DO DO 0; END FOR"), log],
        [&format!("{count}; {signal}"), count],
        [&format!("{count}; {signal}"), &format!("{count}; UPDATE account SET n = 0 WHERE id = 1")],
        [debit, &format!("UPDATE due SET amount = 0; {debit}; {log}")],
        ["CALL pay()", log],
        [&format!("{log}; CALL look()"), log],
    ];
    let credit = format!("{log}; UPDATE account SET n = n + 1 WHERE id = 2");
    let retries: [[&str; 2]; _] =
        [[&credit, &format!("UNLOCK; {credit}")], ["CALL pay()", "UNLOCK; CALL pay()"]];
    assert_eq!(outcomes_of(&[&declines[..], &retries].concat()).await, ["unclear"; 13]);
}

/// This is just what a second try does, apart from the meaning of its rows.
#[tokio::test]
async fn a_handler_that_repeats_its_update_and_then_declines_has_not_paid() {
    let count = "UPDATE orders SET tries = tries + 1";
    let first = format!("{count}; SIGNAL SQLSTATE '45000'");
    let second = format!("{count}; UPDATE orders SET state = 'declined'");
    assert_eq!(outcomes_of(&[[&first, &second]]).await, ["unclear"]);
}

/// Plays each script with autocommit on, after an ID is taken and before the session writes something else.
async fn assert_outcomes_after_another_write(scripts: &[(&str, &str)]) {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id SERIAL PRIMARY KEY);
        CREATE PROCEDURE decline() BEGIN START TRANSACTION; INSERT t VALUES (); ROLLBACK; DO synod_txn_id(); END;
        CREATE PROCEDURE fail() BEGIN
            DECLARE EXIT HANDLER FOR SQLEXCEPTION DO synod_txn_id();
            INSERT t VALUES ('x');
        END";
    cluster.write(schema).await;
    let mut wrong = Vec::new();
    for (script, status) in scripts {
        let steps = format!("ID | {script} | PAY").replace("ID", "SET @id = synod_txn_id()");
        let steps = steps.replace("DECLINE", "IF (SELECT COUNT(*) FROM t) > 999 THEN PAY; END IF");
        let mut session = cluster.connect_primary().await;
        play(&mut session, &steps.replace("PAY", "INSERT t VALUES ()")).await;
        let found = ask(&mut session, "SELECT synod_txn_status(@id)").await;
        if found != *status {
            wrong.push(format!("{script}: {found}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
}

/// The block may be a payment that declines, or a check before the payment, so neither `committed` nor `aborted` would be true.
#[tokio::test]
async fn an_id_does_not_pass_on_from_a_block_that_runs_no_write() {
    assert_outcomes_after_another_write(&[
        ("BEGIN NOT ATOMIC DECLINE; END", "unclear"),
        ("BEGIN NOT ATOMIC DECLINE; END; DO 0", "unclear"),
        ("BEGIN NOT ATOMIC DO 0; DECLINE; SELECT 1; END", "unclear"),
        ("DECLINE", "unclear"),
        ("WHILE FALSE DO PAY; END WHILE", "unclear"),
        ("EXECUTE IMMEDIATE 'BEGIN NOT ATOMIC DECLINE; END'", "unclear"),
        ("1644 BEGIN NOT ATOMIC SIGNAL SQLSTATE '45000'; END", "aborted"),
        ("SET sql_mode = ORACLE | BEGIN NULL; END", "unclear"),
        ("IF FALSE THEN SIGNAL SQLSTATE '45000'; END IF; BEGIN; PAY; COMMIT", "unclear"),
        ("DECLINE | DECLINE | BEGIN NOT ATOMIC PAY; END", "unclear"),
        ("DECLINE | DO synod_txn_id()", "aborted"),
        ("DECLINE | ID", "committed"),
        ("BEGIN NOT ATOMIC UPDATE t SET id = 0 WHERE id = 0; END", "aborted"),
        ("BEGIN NOT ATOMIC DECLINE; PAY; END", "unclear"),
        ("BEGIN NOT ATOMIC DECLINE; ID; END", "committed"),
        ("PREPARE p FROM 'BEGIN NOT ATOMIC DECLINE; END'", "committed"),
        ("BEGIN | DECLINE | PAY | COMMIT", "committed"),
        ("SET autocommit = 0 | DO 0 | BEGIN NOT ATOMIC DO 0; END | PAY | COMMIT", "committed"),
    ])
    .await;
}

/// The client holds one ID for its declined payment and for its next, so neither `committed` nor `aborted` would be true.
#[tokio::test]
async fn an_id_does_not_pass_on_from_a_call_that_rolls_back_and_asks_for_an_id() {
    assert_outcomes_after_another_write(&[
        ("CALL decline()", "unclear"),
        ("CALL decline(); DO 0", "unclear"),
        ("CALL decline() | CALL decline()", "unclear"),
        ("CALL decline() | ROLLBACK | BEGIN | PAY | COMMIT", "unclear"),
        ("CALL fail()", "unclear"),
        ("EXECUTE IMMEDIATE 'CALL decline()'", "unclear"),
        ("BEGIN NOT ATOMIC START TRANSACTION; PAY; ROLLBACK; ID; END", "unclear"),
        ("BEGIN NOT ATOMIC START TRANSACTION; DECLINE; ROLLBACK; ID; END", "unclear"),
        ("1644 BEGIN NOT ATOMIC CALL decline(); SIGNAL SQLSTATE '45000'; END", "unclear"),
        (
            "1213 BEGIN NOT ATOMIC CALL decline(); SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213; END",
            "aborted",
        ),
        // The client itself asks, and gets a new one.
        ("CALL decline() | DO synod_txn_id()", "aborted"),
        ("CALL decline() | ID", "committed"),
        ("CALL decline() | PAY | BEGIN NOT ATOMIC ID; END", "committed"),
    ])
    .await;
}

#[tokio::test]
async fn a_try_after_a_deadlock_and_a_note_keep_their_outcomes_on_every_member_and_through_a_crash() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t SELECT seq, 0 FROM seq_1_to_50;
        CREATE PROCEDURE pay(amount INT) attempts: LOOP BEGIN
            DECLARE EXIT HANDLER FOR 1213 SET @tries = 2;
            START TRANSACTION; UPDATE t SET n = n - amount WHERE id = 1; UPDATE t SET n = n + amount WHERE id = 2;
            COMMIT; LEAVE attempts;
        END; END LOOP;
        CREATE PROCEDURE note() BEGIN
            START TRANSACTION; DELETE FROM t; ROLLBACK; INSERT t VALUES (0, 0);
            SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213;
        END";
    cluster.write(schema).await;
    let (mut payer, mut other) = (cluster.connect_primary().await, cluster.connect_primary().await);
    // InnoDB gives up the smaller transaction.
    play(&mut other, "BEGIN | UPDATE t SET n = 1 WHERE id > 1").await;
    let paid = ask(&mut payer, "SELECT synod_txn_id()").await;
    let deadlock = async {
        let mut watcher = cluster.connect_primary().await;
        let first = "SET tx_isolation = 'READ-UNCOMMITTED'; SELECT n FROM t WHERE id = 1";
        wait_until("the first write", async || ask(&mut watcher, first).await == "-5").await;
        play(&mut other, "UPDATE t SET n = 1 WHERE id = 1 | ROLLBACK").await;
    };
    tokio::join!(play(&mut payer, "CALL pay(5)"), deadlock);
    assert_eq!(ask(&mut payer, "SELECT CONCAT(@tries, ' ', n) FROM t WHERE id = 2").await, "2 5");

    let noted = ask(&mut payer, "SELECT synod_txn_id()").await;
    let error = payer.query("CALL note()").await.unwrap_err();
    assert!(error.code() == Some(1180) && error.to_string().contains(&format!("{noted} ")), "{error}");
    let primary = cluster.primary().await;
    cluster.restart(store(primary)).await;
    cluster.write("DELETE FROM t").await;
    let statuses = format!("SELECT CONCAT(synod_txn_status('{paid}'), ' ', synod_txn_status('{noted}'))");
    for member in cluster.members() {
        let is_right = async || {
            let answer = cluster.connect(member).await.query(&statuses).await;
            let Some(found) = answer.ok().map(|it| it.text()[0][0].clone()) else { return false };
            assert!(found == "unclear unclear" || found.contains("pending"), "member {member}: {found}");
            !found.contains("pending")
        };
        wait_until("the outcomes", is_right).await;
    }
}
