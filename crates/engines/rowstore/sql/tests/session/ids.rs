//! An ID names one transaction, and a lookup's answer is final.

use crate::support::{Client, Server};

const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

async fn status(client: &mut Client, id: &str) -> String {
    client.ok(&format!("SELECT synod_txn_status('{id}')")).await
}

#[tokio::test]
async fn an_id_waits_through_reads_and_stray_rollbacks_for_its_transaction() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let id = client.ok("SELECT synod_txn_id()").await;
    client.ok("SELECT * FROM accounts; ROLLBACK; COMMIT; SET autocommit = 0; SELECT * FROM accounts").await;
    assert_eq!(client.ok(&format!("BEGIN; {PAY}; SELECT synod_txn_id()")).await, id);
    client.ok("COMMIT").await;
    let position = client.answers.position.unwrap();
    assert_eq!(client.ok("SELECT synod_last_commit()").await, position.to_string());
    assert_eq!(status(&mut client, &id).await, "committed");
    assert_ne!(client.ok("SELECT synod_txn_id()").await, id);
}

#[tokio::test]
async fn a_retry_never_commits_under_the_id_of_the_attempt_that_failed() {
    let server = Server::start().await;
    let mut client = server.client().await;
    for failure in
        ["BEGIN; DELETE FROM accounts; ROLLBACK", "INSERT INTO accounts VALUES (1, 0)", "BEGIN; COMMIT"]
    {
        let id = client.ok("SELECT synod_txn_id()").await;
        client.ask(failure).await;
        client.ok(PAY).await;
        assert_eq!(status(&mut client, &id).await, "aborted", "{failure}");
    }
}

#[tokio::test]
async fn without_autocommit_an_attempt_that_got_no_statement_through_spends_its_id() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client.ok("SET autocommit = 0").await;
    for end in ["ROLLBACK", "COMMIT"] {
        let id = client.ok("SELECT synod_txn_id()").await;
        client.ask("SELECT nothing FROM nowhere").await;
        client.ok(end).await;
        assert_ne!(client.ok("SELECT synod_txn_id()").await, id, "{end}");
        client.ok(&format!("{PAY}; COMMIT")).await;
        assert_eq!(status(&mut client, &id).await, "aborted", "{end}");
    }
}

#[tokio::test]
async fn an_id_is_spent_by_a_payment_that_writes_nothing_and_by_no_other_failure() {
    let server = Server::start().await;
    let mut wrong = Vec::new();
    for (script, expected) in [
        ("BEGIN | ID | DECLINE | BEGIN", "aborted"),
        ("BEGIN | ID | SELECT * FROM accounts | BEGIN", "unclear"),
        ("BEGIN | ID | INSERT INTO accounts VALUES (1, 0) | BEGIN", "aborted"),
        ("BEGIN | ID | DECLINE | CREATE DATABASE other", "aborted"),
        ("MANUAL | ID | DECLINE | BEGIN", "aborted"),
        ("MANUAL | ID | SELECT * FROM accounts FOR UPDATE | BEGIN", "unclear"),
        ("MANUAL | ID | DECLINE | SET autocommit = 1", "aborted"),
        ("MANUAL | ID | SELECT * FROM accounts | SET autocommit = 1", "unclear"),
        ("MANUAL | ID | SELECT * FROM accounts | CREATE DATABASE third", "unclear"),
        ("MANUAL | ID | SELECT * FROM accounts | SET autocommit = 1 | ID", "committed"),
        ("BEGIN | ID | BEGIN | DECLINE | ID", "committed"),
        ("BEGIN | ID | BEGIN; SELECT synod_txn_id(); DECLINE", "unclear"),
        ("BEGIN | ID | BEGIN | ROLLBACK", "aborted"),
        ("MANUAL | ID | MALFORMED | BEGIN", "aborted"),
        ("MANUAL | ID | MALFORMED | SET autocommit = 1", "aborted"),
        ("ID | MALFORMED", "aborted"),
        ("ID | SELECT 1; MALFORMED", "aborted"),
        ("ID | prepare UPDATE nowhere SET n = ?", "aborted"),
        ("ID | prepare UPDATE accounts SET nothing = ?", "aborted"),
        ("ID | prepare INSERT INTO accounts VALUES (?)", "aborted"),
        ("ID | prepare UPDATE accounts SET balance = SUM(?)", "aborted"),
        ("ID | prepare UPDATE accounts SET balance = @@nothing", "aborted"),
        ("ID | prepare UPDATE accounts SET balance = 1e999", "aborted"),
        ("ID | prepare UPDATE accounts SET balance = IFNULL(?)", "aborted"),
        ("ID | prepare SELECT 1e999", "committed"),
        ("ID | CREATE TABLE t (a INT PRIMARY KEY, a INT)", "aborted"),
        ("ID | DROP TABLE t, t", "aborted"),
        ("ID | CREATE TABLE t (", "aborted"),
        ("MANUAL | ID | DROP TABLE | BEGIN", "aborted"),
        ("MANUAL | ID | DROP TABLE t, t | BEGIN", "aborted"),
        ("MANUAL | SET TRANSACTION READ ONLY | ID | DECLINE | START TRANSACTION READ WRITE", "aborted"),
        ("SET TRANSACTION READ ONLY | ID | DROP TABLE accounts | SET TRANSACTION READ WRITE", "aborted"),
        ("BEGIN | ID | DROP TABLE t, t | DROP TABLE", "committed"),
        // Some drivers send as text what the server cannot prepare.
        ("ID | prepare INSERT INTO accounts VALUES ?", "committed"),
        ("ID | prepare SELECT * FROM nowhere", "committed"),
        ("ID | SELECT FROM | SET nothing | SHOW nothing | nonsense", "committed"),
        ("MANUAL | ID | SET autocommit = 1", "unclear"),
        ("MANUAL | ID | SELECT FROM | SELECT * FROM nowhere | BEGIN", "committed"),
        ("MANUAL | SELECT * FROM accounts | ID | BEGIN", "committed"),
        ("MANUAL | MALFORMED | ID | BEGIN", "committed"),
        ("MANUAL | ID | MALFORMED | DECLINE", "committed"),
        ("BEGIN | ID | MALFORMED | DECLINE", "committed"),
    ] {
        let steps = script.replace("DECLINE", "UPDATE accounts SET balance = 0 WHERE balance > 1000000");
        let steps = steps.replace("MALFORMED", "UPDATE accounts SET balance = WHERE id = 1");
        let (mut client, mut id) = (server.client().await, String::new());
        for step in steps.replace("MANUAL", "SET autocommit = 0").split(" | ") {
            match step.strip_prefix("prepare ") {
                Some(sql) => assert!(client.session.prepare(sql.as_bytes()).await.is_err(), "{script}"),
                None if step == "ID" => id = client.ok("SELECT synod_txn_id()").await,
                None => drop(client.ask(step).await),
            }
        }
        client.ok(&format!("{PAY}; COMMIT")).await;
        if status(&mut client, &id).await != expected {
            wrong.push(script);
        }
    }
    assert_eq!(wrong, [""; 0]);
}

/// Its `BEGIN` would spend that ID, and the payment would commit under another.
#[tokio::test]
async fn a_retry_is_not_given_the_id_of_an_attempt_whose_read_was_denied() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let first = client.ok("SET synod_wait_ms = 1, synod_min_position = 1000; SELECT synod_txn_id()").await;
    let script = [("BEGIN; SELECT * FROM accounts", "error 1205"), ("SELECT synod_txn_id()", "error 1205")];
    client.expect(&script).await;
    let second = client.ok("ROLLBACK; SET synod_wait_ms = 600000; SELECT synod_txn_id()").await;
    client.ok(&format!("SET synod_min_position = 0; BEGIN; {PAY}; COMMIT")).await;
    assert_eq!(status(&mut client, &first).await, "aborted");
    assert_eq!(status(&mut client, &second).await, "committed");
}

#[tokio::test]
async fn statements_delayed_behind_a_lookup_commit_under_no_id_at_all() {
    let server = Server::start().await;
    let (mut late, mut asker) = (server.client().await, server.client().await);
    let id = late.ok(&format!("BEGIN; {PAY}; SELECT synod_txn_id()")).await;
    assert_eq!(status(&mut asker, &id).await, "aborted");
    late.session.fenced().await;
    late.session.reset();
    late.expect(&[("COMMIT", "error 1927"), ("ROLLBACK", "error 1927"), (PAY, "error 1927")]).await;
    assert!(late.session.must_close());
    assert_eq!(asker.ok("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE").await, "100");
}

#[tokio::test]
async fn a_sequenced_commit_is_pending_until_it_is_chosen() {
    let server = Server::start().await;
    let (mut payer, mut asker) = (server.client().await, server.client().await);
    let id = payer.ok("SET synod_wait_ms = 1; SELECT synod_txn_id()").await;
    server.stop_choosing();
    let commit = payer.held(PAY).await;
    asker.ok("SET synod_wait_ms = 20").await;
    assert_eq!(status(&mut asker, &id).await, "pending");
    server.resume_choosing();
    assert_eq!(commit.await, "changed 1", "a sequenced commit never times out");
    assert_eq!(status(&mut asker, &id).await, "committed");
    asker
        .expect(&[("SELECT synod_txn_status('x')", "error 1210"), ("SELECT synod_txn_status(NULL)", "NULL")])
        .await;
}
