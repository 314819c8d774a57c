//! The ID that a client was given tells the truth, whatever savepoints, handlers and sequences did.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use tokio::sync::Mutex;

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, mariadb};
use crate::support::wait_until;

const SCHEMA: &str = "CREATE TABLE payment (id INT PRIMARY KEY, txn TEXT); CREATE TABLE other (id SERIAL PRIMARY KEY);
    INSERT other VALUES (1); CREATE SEQUENCE s NOCACHE;
    CREATE FUNCTION swallow() RETURNS INT BEGIN
        DECLARE CONTINUE HANDLER FOR 1062 DO 0; INSERT other VALUES (1); RETURN 1;
    END;
    CREATE PROCEDURE go_on() BEGIN
        DECLARE CONTINUE HANDLER FOR 1062 DO 0; INSERT other VALUES (NULL), (1); INSERT payment (id) VALUES (1);
    END;
    CREATE PROCEDURE try_again(is_wanted BOOL) BEGIN
        START TRANSACTION; INSERT payment (id) VALUES (1); ROLLBACK;
        IF is_wanted THEN START TRANSACTION; INSERT payment (id) VALUES (1); COMMIT; END IF;
    END;
    CREATE PROCEDURE give_up() BEGIN
        START TRANSACTION; SET @id = synod_txn_id(); INSERT payment (id) VALUES (1); ROLLBACK; INSERT other VALUES ();
    END";

#[tokio::test]
async fn an_id_reads_committed_just_if_its_payment_was_made() {
    let cluster = mariadb(3).start().await;
    cluster.write(SCHEMA).await;
    for (script, status) in [
        ("BEGIN | ID | SAVEPOINT s | PAY | ROLLBACK TO s | PAY | COMMIT", "committed"),
        ("SET autocommit = 0 | ID | SAVEPOINT s | PAY | ROLLBACK TO s | PAY | COMMIT", "committed"),
        (
            "BEGIN NOT ATOMIC START TRANSACTION; ID; SAVEPOINT s; PAY; ROLLBACK TO s; PAY; COMMIT; END",
            "committed",
        ),
        ("BEGIN | ID | SAVEPOINT s | PAY | ROLLBACK TO s | COMMIT", "aborted"),
        ("SET autocommit = 0 | ID | SAVEPOINT s | PAY | ROLLBACK TO s | COMMIT", "aborted"),
        ("SET autocommit = 0 | ID | SAVEPOINT s | PAY | ROLLBACK TO s | ROLLBACK", "aborted"),
        ("BEGIN | ID | SAVEPOINT s | PAY | ROLLBACK TO s | ALTER TABLE other FORCE", "aborted"),
        ("SET autocommit = 0 | ID | SAVEPOINT s | PAY | ROLLBACK TO s | ALTER TABLE other FORCE", "aborted"),
        ("BEGIN | ID | PAY | ROLLBACK AND CHAIN", "aborted"),
        ("ID | BEGIN; PAY; ROLLBACK; INSERT other VALUES ()", "aborted"),
        ("ID | INSERT payment (id) VALUES (swallow())", "committed"),
        ("INSERT payment (txn, id) VALUES (@id := synod_txn_id(), swallow())", "committed"),
        ("ID | CALL go_on()", "unclear"),
        ("ID | EXECUTE IMMEDIATE 'CALL go_on()'", "unclear"),
        ("ID | CALL try_again(TRUE)", "unclear"),
        ("ID | CALL try_again(FALSE); INSERT other VALUES ()", "aborted"),
        ("CALL give_up()", "aborted"),
        ("ID | 1062 EXECUTE IMMEDIATE 'INSERT other VALUES (1)'", "aborted"),
        ("ID | SELECT NEXTVAL(s) | PAY", "committed"),
        ("ID | SELECT NEXTVAL(s) | BEGIN | PAY | ROLLBACK", "aborted"),
        ("BEGIN | ID | SELECT NEXTVAL(s) | PAY | ROLLBACK", "aborted"),
        ("SET autocommit = 0 | ID | SELECT NEXTVAL(s) | ROLLBACK", "aborted"),
        ("ID | 1062 INSERT other VALUES (NEXTVAL(s) + 1000), (1)", "aborted"),
    ] {
        let mut session = cluster.connect_primary().await;
        let steps = script.replace("ID", "SET @id = synod_txn_id()");
        play(&mut session, &steps.replace("PAY", "INSERT payment (id) VALUES (1)")).await;
        // An ID that is still held by mistake would go to this commit.
        session.query("INSERT other VALUES (); COMMIT").await.unwrap();
        let made = if status == "aborted" { 0 } else { 1 };
        let outcome = "SELECT CONCAT(synod_txn_status(@id), ' ', COUNT(*)) FROM payment";
        assert_eq!(ask(&mut session, outcome).await, format!("{status} {made}"), "{script}");
        session.query("DELETE FROM payment; COMMIT").await.unwrap();
    }

    // The server does not report the end of the `EXECUTE` until the prepared `COMMIT` has begun.
    let mut session = cluster.connect_primary().await;
    let commit = session.prepare("COMMIT").await.unwrap();
    play(
        &mut session,
        "BEGIN | SET @id = synod_txn_id() | INSERT payment (id) VALUES (1) | 1243 EXECUTE nothing",
    )
    .await;
    session.execute(commit, &[]).await.unwrap();
    assert_eq!(ask(&mut session, "SELECT synod_txn_status(@id)").await, "committed");

    // The server fails a prepared statement whose table has changed, and runs it again without a word.
    let pay = session.prepare("INSERT payment (id) VALUES (2)").await.unwrap();
    session.query("ALTER TABLE payment FORCE; SET @id = synod_txn_id()").await.unwrap();
    session.execute(pay, &[]).await.unwrap();
    assert_eq!(ask(&mut session, "SELECT synod_txn_status(@id)").await, "committed");
    assert_agreement(&cluster, 0).await;
}

/// The server answers the preparation of a `SELECT` before it looks for an abort. This answer is far larger than a socket's
/// buffers, so the server stays in between for as long as the client does not read.
#[tokio::test]
async fn a_transaction_that_is_aborted_while_it_prepares_a_select_cannot_commit() {
    let cluster = mariadb(3).start().await;
    let table = "w".repeat(64);
    let columns = Vec::from_iter((0..100).map(|number| format!("c{number:063} INT")));
    cluster.write("CREATE TABLE payment (id INT PRIMARY KEY)").await;
    cluster.write(&format!("CREATE TABLE {table} (id INT PRIMARY KEY, {})", columns.join(", "))).await;
    let select = format!("SELECT {} FROM {table}", vec![format!("{table}.*"); 600].join(", "));
    let watcher = Mutex::new(cluster.connect_primary().await);
    let shows = async |state: &str| {
        let count = format!("SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE {state}");
        ask(&mut *watcher.lock().await, &count).await != "0"
    };

    for is_commit_prepared in [false, true] {
        let mut session = cluster.connect_primary().await;
        let commit = session.prepare("COMMIT").await.unwrap();
        let pay = session.prepare("INSERT payment VALUES (2)").await.unwrap();
        session.query("BEGIN").await.unwrap();
        session.query("INSERT payment VALUES (1)").await.unwrap();
        let statement = {
            let mut preparing = pin!(session.prepare(&select));
            // One poll sends the request, and reads nothing yet.
            assert!(poll_fn(|context| Poll::Ready(preparing.as_mut().poll(context))).await.is_pending());
            wait_until("the answer fills the socket", || {
                shows("COMMAND = 'Prepare' AND STATE = 'Writing to net'")
            })
            .await;
            let read_on = async {
                wait_until("the abort", || shows("COMMAND = 'Killed' AND STATE = 'Writing to net'")).await;
                preparing.await.unwrap()
            };
            tokio::join!(read_on, cluster.write("ALTER TABLE payment FORCE")).0
        };
        // This request has no answer, so the error must outlast it.
        session.close_statement(statement);
        let answer = if is_commit_prepared {
            session.execute(commit, &[]).await
        } else {
            session.query("COMMIT").await
        };
        assert_eq!(answer.err().and_then(|error| error.code()), Some(1213), "{is_commit_prepared}");

        // It is reported once.
        session.execute(pay, &[]).await.unwrap();
        assert_eq!(ask(&mut session, "DELETE FROM payment RETURNING id").await, "2");
    }
}
