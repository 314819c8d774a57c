//! No answer that means "no" is followed by that work's commit, and `KILL` commits nothing.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, mariadb};
use crate::support::{Cluster, PATIENCE};

const SCHEMA: &str =
    "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE other LIKE t; CREATE SEQUENCE s NOCACHE;
    CREATE TABLE busy LIKE t; INSERT busy VALUES (1); CREATE TABLE locked LIKE t;
    CREATE PROCEDURE wait() DELETE FROM busy;
    CREATE PROCEDURE go_on() BEGIN DECLARE CONTINUE HANDLER FOR 1205 DO 0; DELETE FROM busy; END";

/// Plays `script` on a new connection, which must leave these `rows` in `t`.
async fn assert_leaves(cluster: &Cluster, script: &str, rows: &str) {
    let mut session = cluster.connect_primary().await;
    session.query("SET innodb_lock_wait_timeout = 0, lock_wait_timeout = 0").await.unwrap();
    play(&mut session, script).await;
    assert_eq!(take_rows(&mut session).await, rows, "{script}");
}

async fn take_rows(session: &mut Connection) -> String {
    let rows = ask(session, "ROLLBACK; SELECT IFNULL(GROUP_CONCAT(id ORDER BY id), '') FROM t").await;
    session.query("DELETE FROM t; COMMIT").await.unwrap();
    rows
}

#[tokio::test]
async fn a_transaction_that_was_told_no_commits_only_after_a_return_to_an_earlier_savepoint() {
    let cluster = mariadb(2).start().await;
    cluster.write(SCHEMA).await;
    let (mut holder, mut locker) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut holder, "SET idle_transaction_timeout = 0 | BEGIN | DELETE FROM busy").await;
    play(&mut locker, "SET idle_transaction_timeout = 0 | LOCK TABLES locked WRITE").await;
    for begin in ["BEGIN", "SET autocommit = 0"] {
        for failure in [
            "1205 DELETE FROM busy",
            "1205 SELECT * FROM busy FOR UPDATE NOWAIT",
            "1205 SELECT * FROM locked",
            "1205 CALL wait()",
            "1205 EXECUTE IMMEDIATE 'DELETE FROM busy'",
            "1205 SELECT synod_wait(1 << 40, 0)",
            "1969 SET STATEMENT max_statement_time = 0.01, innodb_lock_wait_timeout = 50 FOR DELETE FROM busy",
        ] {
            for (script, rows) in [
                ("ONE | NO | 1213 COMMIT | TWO | COMMIT", "2"),
                ("ONE | NO | TWO | 1213 COMMIT AND CHAIN", ""),
                ("ONE | NO | 1213 BEGIN | BEGIN | TWO | COMMIT", "2"),
                ("ONE | NO | 1213 CREATE TABLE never LIKE t", ""),
                ("ONE | NO | 1213 LOCK TABLES other WRITE", ""),
                ("ONE | NO | 1213 BEGIN NOT ATOMIC COMMIT; END", ""),
                ("ONE | NO | DO NEXTVAL(s) | CREATE OR REPLACE TEMPORARY TABLE c (id INT) | 1213 COMMIT", ""),
                ("ONE | NO | SAVEPOINT a | TWO | ROLLBACK TO a | 1213 COMMIT", ""),
                ("ONE | SAVEPOINT a | NO | SAVEPOINT a | ROLLBACK TO a | 1213 COMMIT", ""),
                ("ONE | SAVEPOINT a | NO | RELEASE SAVEPOINT a | 1213 COMMIT", ""),
                ("ONE | NO | SAVEPOINT a | NO | ROLLBACK TO a | 1213 COMMIT", ""),
                ("ONE | SAVEPOINT a | NO | ROLLBACK TO a | NO | 1213 COMMIT", ""),
                ("ONE | SAVEPOINT a | NO | SAVEPOINT b | ROLLBACK TO a | TWO | COMMIT", "1,2"),
                ("ONE | SAVEPOINT a | TWO | NO | ROLLBACK TO a | RELEASE SAVEPOINT a | COMMIT", "1"),
                ("SAVEPOINT a | NO | ROLLBACK TO a | TWO | COMMIT", "2"),
                ("SELECT * FROM t | SAVEPOINT a | NO | ROLLBACK TO a | TWO | COMMIT", "2"),
                ("SAVEPOINT a | ONE | NO | ROLLBACK TO a | TWO | COMMIT", "2"),
                ("ONE | NO | ROLLBACK | TWO | COMMIT", "2"),
                ("ONE | NO | ROLLBACK AND CHAIN | TWO | COMMIT", "2"),
                ("NO | ROLLBACK | TWO | COMMIT", "2"),
                ("NO | BEGIN | TWO | COMMIT", "2"),
                ("NO | COMMIT | TWO | COMMIT", "2"),
            ] {
                let script = script.replace("NO |", &format!("{failure} |"));
                let script =
                    script.replace("ONE", "INSERT t VALUES (1)").replace("TWO", "INSERT t VALUES (2)");
                assert_leaves(&cluster, &format!("{begin} | {script}"), rows).await;
            }
        }
    }
    for (script, rows) in [
        ("SET autocommit = 0 | INSERT t VALUES (1) | 1205 CALL wait() | 1213 SET autocommit = 1", ""),
        // A client that has sent its statements ahead does not commit the second half either.
        ("BEGIN | 1205 DELETE FROM busy | INSERT t VALUES (2) | 1213 COMMIT", ""),
        ("1180 INSERT t VALUES (1); BEGIN; INSERT t VALUES (2); DELETE FROM busy | 1213 BEGIN", "1"),
        // None of these clients was told that its transaction did not commit.
        ("BEGIN | INSERT t VALUES (1) | CALL go_on() | COMMIT", "1"),
        ("BEGIN | INSERT t VALUES (1) | 1062 INSERT t VALUES (1) | COMMIT", "1"),
        ("1205 DELETE FROM busy | INSERT t VALUES (1)", "1"),
    ] {
        assert_leaves(&cluster, script, rows).await;
    }

    let mut session = cluster.connect_primary().await;
    let id = ask(&mut session, "SET innodb_lock_wait_timeout = 0; BEGIN; SELECT synod_txn_id()").await;
    let wait = session.prepare("DELETE FROM busy").await.unwrap();
    session.query("INSERT t VALUES (1)").await.unwrap();
    assert_eq!(session.execute(wait, &[]).await.unwrap_err().code(), Some(1205));
    play(&mut session, "1213 BEGIN | BEGIN | INSERT t VALUES (2) | COMMIT").await;
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "aborted");
    drop((holder, locker));
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn kill_never_commits_its_senders_transaction_or_ends_it_in_silence() {
    const PROCESS_KILL: u8 = 12;
    let cluster = mariadb(1).start().await;
    cluster.write(SCHEMA).await;
    let victim = cluster.connect_primary().await;
    let id = victim.greeting().connection_id;
    for kill in [
        format!("KILL QUERY {id}"),
        format!("EXECUTE IMMEDIATE 'KILL QUERY {id}'"),
        format!("BEGIN NOT ATOMIC KILL QUERY {id}; INSERT t VALUES (3); END"),
        "KILL 99999999".into(),
        "KILL QUERY ID 99999999".into(),
    ] {
        for opening in [
            "BEGIN | INSERT t VALUES (1)",
            "SET autocommit = 0 | INSERT t VALUES (1) | SAVEPOINT a",
            // The locks of these would be gone, and the later statements of the first two would commit one by one.
            "BEGIN",
            "BEGIN | SELECT * FROM t FOR UPDATE",
            "SET autocommit = 0 | SELECT * FROM t FOR UPDATE",
        ] {
            assert_leaves(&cluster, &format!("{opening} | 1213 {kill}; INSERT t VALUES (2); COMMIT"), "")
                .await;
        }
    }
    let mut session = cluster.connect_primary().await;
    session.query("BEGIN; INSERT t VALUES (1)").await.unwrap();
    session.send_command(PROCESS_KILL, &u32::MAX.to_le_bytes());
    assert_eq!(session.receive().await.unwrap().error.map(|error| error.code), Some(1213));
    // After this command the server reports the rollback once more, to whichever request comes next.
    assert_eq!(session.ping().await.unwrap_err().code(), Some(1213));
    assert_eq!(take_rows(&mut session).await, "");

    let mut victim = cluster.connect_primary().await;
    let id = victim.greeting().connection_id;
    // This is what a script does whose driver turns `autocommit` off.
    let script = format!(
        "SET autocommit = 0 | SELECT * FROM information_schema.PROCESSLIST | KILL {id} | INSERT t VALUES (1) | COMMIT"
    );
    assert_leaves(&cluster, &script, "1").await;
    tokio::time::timeout(PATIENCE, victim.closed()).await.expect("it is killed");
}
