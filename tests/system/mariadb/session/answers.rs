//! An answer never contradicts what became of the transaction, whichever way the server takes to it.

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::wait_until;

/// The statement commits what is open, fails since its table has changed, and is prepared and run again.
#[tokio::test]
async fn a_prepared_statement_that_has_committed_never_ends_in_an_error_that_denies_it() {
    let cluster = mariadb(1).start().await;
    for table in ["payment", "changed", "locked"] {
        cluster.write(&format!("CREATE TABLE {table} (id INT PRIMARY KEY)")).await;
    }
    let mut session = cluster.connect_primary().await;
    let create =
        session.prepare("CREATE VIEW v AS SELECT id FROM changed JOIN locked USING (id)").await.unwrap();
    let mut locker = cluster.connect_primary().await;
    play(&mut locker, "ALTER TABLE changed FORCE | LOCK TABLES locked WRITE").await;
    play(&mut session, "SET lock_wait_timeout = 0 | BEGIN | INSERT payment VALUES (1)").await;
    assert_eq!(session.execute(create, &[]).await.err().unwrap().code(), Some(1180));
    assert_eq!(error_of(&mut session, "SELECT * FROM locked").await, Some(1205));
    assert_eq!(ask(&mut session, "ROLLBACK; SELECT COUNT(*) FROM payment").await, "1");
}

/// The call does not wait for the majority, since its transaction has. `EXECUTE` then does, as it begins.
#[tokio::test]
async fn a_call_that_has_committed_is_answered_if_its_next_statement_meets_a_switchover() {
    let cluster = mariadb(2).start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY); CREATE PROCEDURE p() BEGIN CREATE TABLE made LIKE t;
        WHILE NOT @@read_only DO SET @turn = 1; END WHILE; EXECUTE IMMEDIATE 'DROP TABLE made'; END";
    cluster.write(script).await;
    cluster.wait_until_settled().await;
    let (mut session, mut watcher) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut session, "BEGIN | SELECT * FROM t").await;
    let (error, ()) = tokio::join!(error_of(&mut session, "CALL p()"), async {
        wait_until("the table", async || watcher.query("SELECT * FROM made").await.is_ok()).await;
        cluster.wait_until_settled().await;
        cluster.synod("switchover").await.ok();
    });
    assert_eq!(error, Some(1180));
    cluster.write("SELECT * FROM made").await;
}

/// A lone write waits for no majority as it begins. Its duplicate tells of the rows, so the round is made up for, and fails.
#[tokio::test]
async fn a_call_that_has_committed_is_answered_if_its_next_write_fails_after_a_switchover() {
    let cluster = mariadb(2).start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1);
        CREATE FUNCTION late() RETURNS INT BEGIN
            DECLARE turn INT; WHILE NOT @@read_only DO SET turn = 1; END WHILE; RETURN 1;
        END;
        CREATE PROCEDURE p() BEGIN CREATE TABLE made LIKE t; INSERT t VALUES (late()); END";
    cluster.write(script).await;
    cluster.wait_until_settled().await;
    let (mut session, mut watcher) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let waits = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO = 'INSERT t VALUES (late())'";
    let (error, ()) = tokio::join!(error_of(&mut session, "CALL p()"), async {
        wait_until("the write", async || ask(&mut watcher, waits).await == "1").await;
        cluster.wait_until_settled().await;
        cluster.synod("switchover").await.ok();
    });
    assert_eq!(error, Some(1180));
    cluster.write("SELECT * FROM made").await;
}

#[tokio::test]
async fn a_call_that_has_committed_is_answered_if_its_schema_change_takes_too_long() {
    let cluster = mariadb(1).start().await;
    let script = "CREATE TABLE paid (id INT PRIMARY KEY); CREATE TABLE t LIKE paid; INSERT t SELECT seq FROM seq_1_to_50000;
        CREATE PROCEDURE p() BEGIN
            INSERT paid VALUES (1); ALTER TABLE t ADD digest CHAR(32) AS (MD5(REPEAT(id, 1000000))) STORED;
        END";
    cluster.write(script).await;
    let mut session = cluster.connect_primary().await;
    assert_eq!(error_of(&mut session, "CALL p()").await, Some(1180));
    assert_eq!(ask(&mut session, "SELECT * FROM paid JOIN t USING (id)").await, "1");
}

/// `multi_delete` passes over every error of a deletion, a deadlock included, and the server then rolls back in silence.
#[tokio::test]
async fn a_deadlock_that_a_statement_swallows_is_reported() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE payment (id INT PRIMARY KEY); CREATE TABLE ballast (id INT PRIMARY KEY);
        CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY (a)); INSERT t VALUES (1, 1), (2, 2);
        CREATE TABLE u (id INT PRIMARY KEY); INSERT u VALUES (1), (2);
        CREATE FUNCTION tidy() RETURNS INT BEGIN DELETE IGNORE t FROM t JOIN u USING (id) WHERE id = 1; RETURN 0; END;
        CREATE PROCEDURE tidy() BEGIN DO tidy(); INSERT payment VALUES (3); END";
    cluster.write(schema).await;
    let primary = cluster.primary().await;
    let waits = "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'";
    let is_waiting = async || as_owner(&cluster, primary, waits).await.ok().trim().ends_with('1');
    let mut rival = cluster.connect_primary().await;
    for begin in ["BEGIN", "SET autocommit = 0"] {
        for statement in [
            "DELETE IGNORE t FROM t JOIN u USING (id) WHERE id = 1",
            "DELETE IGNORE t FROM t STRAIGHT_JOIN u USING (id)",
            "DELETE IGNORE t, u FROM u STRAIGHT_JOIN t USING (id)",
            "SELECT tidy()",
            "SET @v = tidy()",
            "DO tidy()",
            "CALL tidy()",
        ] {
            let mut victim = cluster.connect_primary().await;
            play(&mut victim, &format!("{begin} | INSERT payment VALUES (1)")).await;
            // The rival has done more, so InnoDB spares it. It locks only the index, which the deletion needs last.
            let prelude = "BEGIN | INSERT ballast SELECT seq FROM seq_1_to_99
                | SELECT a FROM t FORCE INDEX (a) WHERE a = 1 LOCK IN SHARE MODE";
            play(&mut rival, prelude).await;
            let close_the_cycle = async {
                wait_until("the deletion to wait", is_waiting).await;
                play(&mut rival, "INSERT payment VALUES (1) | ROLLBACK").await;
            };
            let request = format!("{statement}; INSERT payment VALUES (2); COMMIT");
            let (answer, ()) = tokio::join!(victim.query(&request), close_the_cycle);
            assert_eq!(answer.err().and_then(|error| error.code()), Some(1213), "{begin}; {statement}");
            assert_eq!(ask(&mut victim, "SELECT COUNT(*) FROM payment").await, "0", "{begin}; {statement}");
        }
    }
    assert_agreement(&cluster, 0).await;
}

/// The server rolls back after some statements that have committed, and so have left the client nothing to lose.
#[tokio::test]
async fn a_rollback_of_nothing_is_not_reported() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW v AS SELECT * FROM t").await;
    let mut session = cluster.connect_primary().await;
    session.query("SET autocommit = 0").await.unwrap();
    for verb in ["CHECK TABLE", "ANALYZE TABLE", "OPTIMIZE TABLE", "REPAIR TABLE", "CHECKSUM TABLE"] {
        let script = format!("REPLACE t VALUES (1) | {verb} missing, v, t | DELETE FROM t | ROLLBACK");
        play(&mut session, &script).await;
    }
    session.query("REPLACE t VALUES (2)").await.unwrap();
    session.reset().await.unwrap();
    assert_eq!(ask(&mut session, "SELECT GROUP_CONCAT(id) FROM t").await, "1");
}

/// `mysql_delete` takes an interruption of the search for an index to mean that no row matches.
#[tokio::test]
async fn a_deletion_that_runs_out_of_time_does_not_say_ok() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut session = cluster.connect_primary().await;
    let keys = Vec::from_iter((1..5000).map(|key| key.to_string())).join(", ");
    for begin in ["BEGIN", "DO 0"] {
        // Some of these limits fall into that search, however fast the machine is.
        for microseconds in (1..100).map(|step| step * step * 5) {
            let limit = f64::from(microseconds) / 1e6;
            play(&mut session, &format!("REPLACE t VALUES (1) | {begin}")).await;
            let delete =
                format!("SET STATEMENT max_statement_time = {limit} FOR DELETE FROM t WHERE id IN ({keys})");
            let left = if session.query(delete).await.is_ok() { "0" } else { "1" };
            assert_eq!(ask(&mut session, "COMMIT; SELECT COUNT(*) FROM t").await, left, "{begin}, {limit}");
        }
    }
}

#[tokio::test]
async fn a_deletion_that_is_killed_does_not_say_ok() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut session = cluster.connect_primary().await;
    let mut killer = cluster.connect_primary().await;
    let kill = format!("KILL QUERY {}", ask(&mut session, "SELECT CONNECTION_ID()").await);
    let keys = Vec::from_iter((1..5000).map(|key| key.to_string())).join(", ");
    let delete = session.prepare(&format!("DELETE FROM t WHERE id IN ({keys})")).await.unwrap();
    for microseconds in (1..100).map(|step| step * step * 2) {
        play(&mut session, "BEGIN | REPLACE t VALUES (1)").await;
        let late_kill = format!("DO SLEEP({microseconds} / 1e6); {kill}");
        let (deleted, killed) = tokio::join!(session.execute(delete, &[]), killer.query(late_kill));
        killed.unwrap();
        let left = if deleted.is_ok() { "0" } else { "1" };
        assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, left, "{microseconds}");
        play(&mut session, if deleted.is_ok() { "COMMIT" } else { "1213 COMMIT" }).await;
    }
}

#[tokio::test]
async fn a_kill_during_the_preparation_of_a_commit_does_not_spend_its_id() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let mut killer = cluster.connect_primary().await;
    let kill = format!("KILL QUERY {}", ask(&mut session, "SELECT CONNECTION_ID()").await);
    let id = ask(&mut session, "BEGIN; SAVEPOINT start; SELECT synod_txn_id()").await;
    for _ in 0..3000 {
        let (prepared, killed) = tokio::join!(session.prepare("COMMIT"), killer.query(&kill));
        killed.unwrap();
        if let Ok(statement) = prepared {
            session.close_statement(statement);
        }
    }
    session.ping().await.unwrap();
    // A transaction that was interrupted tells no ID until it has gone back.
    assert_eq!(ask(&mut session, "ROLLBACK TO start; SELECT synod_txn_id()").await, id);
}

/// Some of the commits arrive while a schema change waits for their table, and are turned away before they are sequenced.
#[tokio::test]
async fn the_id_of_a_procedure_that_may_try_again_speaks_for_its_first_try() {
    let cluster = mariadb(3).start().await;
    let schema = "CREATE TABLE payment (id INT AUTO_INCREMENT PRIMARY KEY);
        CREATE PROCEDURE pay() attempts: LOOP BEGIN
            DECLARE EXIT HANDLER FOR 1213 BEGIN SET @has_failed = 1; ROLLBACK; END;
            START TRANSACTION; INSERT payment VALUES (); DO SLEEP(0.002); COMMIT; LEAVE attempts;
        END; END LOOP";
    cluster.write(schema).await;
    let mut payer = cluster.connect_primary().await;
    let mut changer = cluster.connect_primary().await;
    for microseconds in (0..300).map(|step| step * 10) {
        let id = ask(&mut payer, "SET @has_failed = 0; SELECT synod_txn_id()").await;
        let change = format!("DO SLEEP({microseconds} / 1e6); ALTER TABLE payment COMMENT 'changed'");
        let (paid, changed) = tokio::join!(payer.query("CALL pay()"), changer.query(change));
        changed.unwrap();
        let status = ask(&mut changer, &format!("SELECT synod_txn_status('{id}')")).await;
        // No handler hears of an abort that comes before the procedure has begun.
        let is_paid = !paid.is_err_and(|error| error.code() == Some(1213));
        let expected = match (is_paid, &*ask(&mut payer, "SELECT @has_failed").await) {
            (false, _) => "aborted",
            (true, "0") => "committed",
            (true, _) => "unclear",
        };
        assert_eq!(status, expected, "{microseconds}");
    }
}

/// With `autocommit` off, nothing in the server shows that such a transaction has begun.
#[tokio::test]
async fn a_rollback_spends_the_id_of_a_transaction_that_failed_before_it_opened_a_table() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE payment (id INT PRIMARY KEY)").await;
    let mut session = cluster.connect_primary().await;
    for (end, status) in [("ROLLBACK", "aborted"), ("DO 0", "committed")] {
        let id = ask(&mut session, "SET autocommit = 0; SELECT synod_txn_id()").await;
        assert_eq!(error_of(&mut session, "INSERT nowhere VALUES (1)").await, Some(1146));
        play(&mut session, &format!("{end} | INSERT payment VALUES (LENGTH('{end}')) | COMMIT")).await;
        assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, status);
    }
}

#[tokio::test]
async fn a_commit_that_releases_its_connection_is_answered_first() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    for (opening, end, rows) in [
        ("BEGIN | INSERT t VALUES (1)", "COMMIT RELEASE", "1"),
        ("DO 0", "BEGIN; INSERT t VALUES (1); COMMIT AND NO CHAIN RELEASE;", "1"),
        ("SET completion_type = 'RELEASE', autocommit = 0 | INSERT t VALUES (1)", "COMMIT", "1"),
        ("SET completion_type = 'RELEASE'", "BEGIN; INSERT t VALUES (1); COMMIT", "1"),
        ("BEGIN | INSERT t VALUES (1)", "ROLLBACK RELEASE", "0"),
        ("BEGIN | INSERT t VALUES (1)", "EXECUTE IMMEDIATE 'COMMIT RELEASE'", "1"),
        ("DO 0", "COMMIT RELEASE", "0"),
    ] {
        for is_prepared in [false, true] {
            let mut session = cluster.connect_primary().await;
            play(&mut session, opening).await;
            let answer = if is_prepared && !end.contains([';', '\'']) {
                let statement = session.prepare(end).await.unwrap();
                session.execute(statement, &[]).await
            } else {
                session.query(end).await
            };
            assert!(answer.is_ok(), "{end}, {is_prepared}: {:?}", answer.err());
            assert_eq!(session.ping().await.unwrap_err().code(), None, "{end}");
            let mut other = cluster.connect_primary().await;
            assert_eq!(ask(&mut other, "SELECT COUNT(*) FROM t").await, rows, "{end}");
            other.query("DELETE FROM t").await.unwrap();
        }
    }
    // An OK would speak for the statement that never runs.
    for request in [
        "COMMIT RELEASE; DO 0",
        "BEGIN NOT ATOMIC COMMIT RELEASE; DO 0; END",
        "BEGIN NOT ATOMIC EXECUTE IMMEDIATE 'COMMIT RELEASE'; DO 0; END",
    ] {
        assert!(cluster.connect_primary().await.query(request).await.is_err(), "{request}");
    }
}

#[tokio::test]
async fn each_statement_of_a_request_has_its_own_time() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING;
        CREATE FUNCTION later() RETURNS DATETIME(6) BEGIN DO SLEEP(0.01); RETURN NOW(6); END";
    session.query(schema).await.unwrap();
    session.query("INSERT t VALUES (1, 100); UPDATE t SET n = 90; UPDATE t SET n = 80").await.unwrap();
    let history =
        "SELECT GROUP_CONCAT(n ORDER BY row_end) FROM t FOR SYSTEM_TIME ALL WHERE row_start < row_end";
    assert_eq!(ask(&mut session, history).await, "100,90,80");
    assert_eq!(ask(&mut session, "DO 0; SELECT NOW(6) = later()").await, "1");
    assert_eq!(ask(&mut session, "SET timestamp = 77; DO 0; SELECT UNIX_TIMESTAMP()").await, "77");
    assert_eq!(ask(&mut session, "SET timestamp = DEFAULT; SELECT UNIX_TIMESTAMP() > 77").await, "1");
}
