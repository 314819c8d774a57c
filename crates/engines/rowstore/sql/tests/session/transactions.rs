//! When transactions begin and end, and what a failure leaves behind.

use crate::support::Server;

const OK: &str = "changed 0";
const TOTAL: &str = "SELECT SUM(balance) FROM accounts";

#[tokio::test]
async fn a_failed_statement_changes_nothing_and_the_transaction_goes_on() {
    let server = Server::start().await;
    let script = [
        ("BEGIN; UPDATE accounts SET balance = 9223372036854775807 WHERE id = 3", "changed 1"),
        ("UPDATE accounts SET balance = balance + 1", "error 1690"),
        ("INSERT INTO accounts VALUES (4, 1), (1, 1)", "error 1062"),
        ("UPDATE accounts SET id = id * id - 1 ORDER BY id", "error 1062"),
        ("CREATE TABLE keyless (a INT)", "error 1173"),
        ("SELECT * FROM accounts", "1 100, 2 100, 3 9223372036854775807"),
        ("ROLLBACK; SELECT * FROM accounts", "1 100, 2 100, 3 100"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn begin_schema_changes_and_autocommit_commit_what_is_open() {
    let server = Server::start().await;
    let (mut writer, mut reader) = (server.client().await, server.client().await);
    for (total, ending) in [(301, "BEGIN"), (302, "CREATE DATABASE other"), (303, "SET autocommit = ON")] {
        writer.ok("SET autocommit = 0; UPDATE accounts SET balance = balance + 1 WHERE id = 1").await;
        assert!(writer.session.status().in_transaction);
        assert_eq!(reader.ok(TOTAL).await, (total - 1).to_string());
        writer.ok(ending).await;
        assert_eq!(reader.ok(TOTAL).await, total.to_string());
    }
}

#[tokio::test]
async fn after_a_lock_timeout_the_rest_of_the_transaction_cannot_commit() {
    let server = Server::start().await;
    let (mut holder, mut waiter) = (server.client().await, server.client().await);
    holder.ok("BEGIN; SELECT * FROM accounts WHERE id = 2 FOR UPDATE").await;
    for (ending, answer) in [("COMMIT", "error 1205"), ("ROLLBACK", OK), ("BEGIN; COMMIT", OK)] {
        waiter.ok("SET synod_wait_ms = 1; BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1").await;
        for sql in [
            "DELETE FROM accounts WHERE id = 2",
            "DELETE FROM accounts WHERE id = 3",
            "SELECT 1",
            "SET autocommit = 1",
        ] {
            assert_eq!(waiter.ask(sql).await, "error 1205", "{sql}");
            assert!(waiter.session.status().in_transaction);
        }
        waiter.expect(&[(ending, answer), (TOTAL, "300")]).await;
    }
    // A statement that is its own transaction leaves nothing to end.
    waiter.expect(&[("DELETE FROM accounts", "error 1205"), (TOTAL, "300")]).await;
}

#[tokio::test]
async fn statements_sent_ahead_of_a_begin_that_fails_do_not_commit_alone() {
    let server = Server::start().await;
    let (mut payer, mut other) = (server.client().await, server.client().await);
    let debit = "UPDATE accounts SET balance = balance - 5 WHERE id = 1";

    // BEGIN commits the open transaction, whose table is gone.
    payer.ok("CREATE TABLE notes (id INT PRIMARY KEY); BEGIN; INSERT INTO notes VALUES (1)").await;
    other.ok("DROP TABLE notes").await;
    payer.expect(&[("BEGIN", "error 1146"), (debit, "error 1146"), ("COMMIT", "error 1146")]).await;

    payer.ok("SET synod_wait_ms = 1, synod_min_position = 1000").await;
    let begin = "START TRANSACTION WITH CONSISTENT SNAPSHOT";
    payer.expect(&[(begin, "error 1205"), (debit, "error 1205"), ("ROLLBACK", OK)]).await;
    other.expect(&[(TOTAL, "300")]).await;
}

#[tokio::test]
async fn read_only_lasts_for_one_transaction_or_for_the_session() {
    let server = Server::start().await;
    let write = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
    let script = [
        ("START TRANSACTION READ ONLY", OK),
        (write, "error 1792"),
        ("SELECT * FROM accounts FOR UPDATE", "error 1792"),
        ("DROP TABLE accounts", "error 1792"),
        ("SET TRANSACTION READ WRITE", "error 1568"),
        ("COMMIT; SET TRANSACTION READ ONLY; BEGIN", OK),
        (write, "error 1792"),
        ("COMMIT", OK),
        (write, "changed 1"),
        ("SET SESSION TRANSACTION READ ONLY; SELECT @@tx_read_only", "1"),
        (write, "error 1792"),
        ("START TRANSACTION READ WRITE", OK),
        (write, "changed 1"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn a_minimum_position_is_waited_for_and_an_older_snapshot_is_refused() {
    let server = Server::start().await;
    let (mut writer, mut reader) = (server.client().await, server.client().await);
    let now = reader.ok("BEGIN; SELECT synod_position()").await;
    assert_eq!(reader.answers.position.unwrap().to_string(), now);
    reader.ok("SET synod_min_position = synod_position() + 1").await;
    reader
        .expect(&[(TOTAL, "error 1205"), ("COMMIT; SET synod_wait_ms = 1", OK), (TOTAL, "error 1205")])
        .await;
    let read = reader.held("SET synod_wait_ms = 60000; SELECT SUM(balance) FROM accounts").await;
    writer.ok("DELETE FROM accounts WHERE id = 1").await;
    assert_eq!(read.await, "200");
    assert_eq!(reader.answers.position, writer.answers.position);
}

#[tokio::test]
async fn a_reset_rolls_back_and_forgets_all_but_the_database() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client.ok("SET autocommit = 0, synod_read = local, synod_wait_ms = 7; DELETE FROM accounts").await;
    client.session.reset();
    let state = "SELECT @@autocommit, @@synod_read, @@synod_wait_ms, DATABASE(), COUNT(*) FROM accounts";
    assert_eq!(client.ok(state).await, "1 latest 5000 bank 3");
}

#[tokio::test]
async fn reading_ahead_after_a_lock_wait_changes_no_answer() {
    let server = Server::start().await;
    let (mut holder, mut waiter) = (server.client().await, server.client().await);
    for (changes, answer) in [
        (
            "INSERT INTO accounts (balance, id) VALUES (1, 4), (1, 5); DELETE FROM accounts WHERE id = 4",
            "changed 1",
        ),
        ("INSERT INTO accounts VALUES (6, 1); INSERT INTO accounts VALUES (6, 1)", "error 1062"),
        ("INSERT INTO accounts (balance) VALUES (1)", "error 1364"),
        (
            "UPDATE accounts SET id = 7 WHERE id = 3; UPDATE accounts SET balance = 0 WHERE id = 7",
            "changed 1",
        ),
        ("UPDATE accounts SET balance = 0 WHERE id = CONNECTION_ID(); DELETE FROM missing", "error 1146"),
    ] {
        holder.ok("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE").await;
        let wait = waiter.held("ROLLBACK; UPDATE accounts SET balance = balance + 1 WHERE id = 1").await;
        holder.ok("COMMIT").await;
        wait.await;
        assert_eq!(waiter.ask(&format!("BEGIN; {changes}")).await, answer, "{changes}");
    }
}
