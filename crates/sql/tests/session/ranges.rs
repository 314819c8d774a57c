//! A statement that locks a range sees another transaction whole, or not at all.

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
