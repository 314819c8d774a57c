//! A statement that locks a range sees another transaction whole, or not at all. A write in a
//! transaction that has a snapshot finds the rows that the snapshot shows, or fails.

use crate::support::Server;

/// Runs `statement` while `other` holds a row that it needs, and commits `other` meanwhile.
async fn overtaken(other: &str, statement: &'static str) -> String {
    let server = Server::start().await;
    let (mut writer, mut locker) = (server.client().await, server.client().await);
    writer.ok(&format!("BEGIN; {other}")).await;
    let answer = locker.held(statement).await;
    writer.ok("COMMIT").await;
    answer.await
}

#[tokio::test]
async fn a_debit_is_not_seen_without_the_row_that_it_paid_into() {
    let transfer = "UPDATE accounts SET balance = 60 WHERE id = 2; INSERT INTO accounts VALUES (0, 40)";
    for sum in [
        "SELECT SUM(balance) FROM accounts FOR UPDATE",
        "SELECT SUM(balance) FROM accounts WHERE id < 2 OR id = 2 OR id > 2 FOR UPDATE",
    ] {
        assert_eq!(overtaken(transfer, sum).await, "300", "{sum}");
    }
}

#[tokio::test]
async fn a_row_whose_key_moves_is_not_missed() {
    let moved = "UPDATE accounts SET id = 9 WHERE id = 2";
    assert_eq!(overtaken(moved, "UPDATE accounts SET balance = 0").await, "changed 3");
}

#[tokio::test]
async fn a_filter_is_applied_to_one_state_of_the_rows() {
    let swap = "UPDATE accounts SET balance = 1 WHERE id = 3; INSERT INTO accounts VALUES (0, 100)";
    assert_eq!(overtaken(swap, "SELECT id FROM accounts WHERE balance = 100 FOR UPDATE").await, "0, 1, 2");
}

#[tokio::test]
async fn a_hold_that_two_transactions_delete_by_key_prefix_is_refunded_once() {
    let server = Server::start().await;
    let (mut first, mut second) = (server.client().await, server.client().await);
    first.ok("CREATE TABLE holds (sale INT, line INT, amount INT, PRIMARY KEY (sale, line))").await;
    first.ok("INSERT INTO holds VALUES (1, 1, 100)").await;
    for client in [&mut first, &mut second] {
        assert_eq!(client.ok("BEGIN; SELECT SUM(amount) FROM holds WHERE sale = 1").await, "100");
    }
    first.ok("DELETE FROM holds WHERE sale = 1; COMMIT").await;
    assert_eq!(second.ask("DELETE FROM holds WHERE sale = 1").await, "error 1020");
}

#[tokio::test]
async fn a_range_write_conflicts_only_over_rows_that_it_would_have_changed() {
    for (other, statement, wanted) in [
        ("DELETE FROM accounts WHERE id = 1", "DELETE FROM accounts LIMIT 1", "error 1020"),
        ("DELETE FROM accounts WHERE id = 2", "DELETE FROM accounts LIMIT 1", "changed 1"),
        ("DELETE FROM accounts WHERE id = 1", "DELETE FROM accounts ORDER BY id DESC LIMIT 2", "changed 2"),
        ("DELETE FROM accounts WHERE id = 1", "UPDATE accounts SET balance = 0 WHERE id > 1", "changed 2"),
        ("UPDATE accounts SET id = 0 WHERE id = 3", "DELETE FROM accounts WHERE id > 1", "error 1020"),
        ("UPDATE accounts SET balance = 7", "DELETE FROM accounts WHERE balance = 100", "error 1020"),
        ("UPDATE accounts SET balance = 7", "DELETE FROM accounts WHERE balance = 8", "changed 0"),
    ] {
        let server = Server::start().await;
        let (mut writer, mut late) = (server.client().await, server.client().await);
        late.ok("START TRANSACTION WITH CONSISTENT SNAPSHOT").await;
        writer.ok(other).await;
        assert_eq!(late.ask(statement).await, wanted, "{statement} after {other}");
    }
}
