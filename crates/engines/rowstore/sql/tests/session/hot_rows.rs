//! Transactions that only add to a hot row share it, and still get the answers that turns would give.

use std::time::Duration;

use crate::support::{Client, Server};

const ADD: &str = "BEGIN; UPDATE accounts SET balance = balance + 5 WHERE id = 1";
const READ: &str = "SELECT balance FROM accounts WHERE id = 1";

async fn clients<const N: usize>(server: &Server) -> [Client; N] {
    let mut clients = Vec::new();
    for _ in 0..N {
        clients.push(server.client().await);
    }
    clients.try_into().ok().unwrap()
}

/// Whether `second` may add to account 1 while `first` does. Either way the two meet there once.
async fn is_shared(first: &mut Client, second: &mut Client) -> bool {
    first.ok(ADD).await;
    let answer = second.ask(&format!("SET synod_wait_ms = 0; {ADD}")).await;
    first.ok("ROLLBACK").await;
    second.ok("ROLLBACK; SET synod_wait_ms = 5000").await;
    assert!(answer == "changed 1" || answer == "error 1205", "{answer}");
    answer == "changed 1"
}

#[tokio::test]
async fn adders_do_not_wait_for_each_other_and_only_those_that_commit_count() {
    let server = Server::hot().await;
    let [mut first, mut second, mut third] = clients(&server).await;
    first.expect(&[(ADD, "changed 1")]).await;
    second.ok("BEGIN; UPDATE accounts SET balance = balance - 30 WHERE id = 1 AND balance >= 30").await;
    third
        .expect(&[("UPDATE accounts SET balance = 200 + balance WHERE id = 1", "changed 1"), (READ, "300")])
        .await;
    second.expect(&[("COMMIT", "changed 0"), (READ, "270")]).await;
    first.ok("ROLLBACK").await;
    first.expect(&[("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE", "270")]).await;
}

#[tokio::test]
async fn an_answer_that_depends_on_another_adder_waits_for_it() {
    let withdraw = "BEGIN; UPDATE accounts SET balance = balance - 60 WHERE id = 1 AND balance >= 60";
    let fill = "BEGIN; UPDATE accounts SET balance = balance + 5000000000000000000 WHERE id = 1";
    let drain = "BEGIN; UPDATE accounts SET balance = balance - 60 WHERE id = 1";
    let spend = "BEGIN; UPDATE accounts SET balance = balance - 105 WHERE id = 1 AND balance >= 105";
    let other = "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1 AND balance <> 105";
    for (earlier, later, if_committed, if_not) in [
        (withdraw, withdraw, "changed 0", "changed 1"),
        (fill, fill, "error 1690", "changed 1"),
        (ADD, spend, "changed 1", "changed 0"),
        (ADD, other, "changed 0", "changed 1"),
        // The later one has no guard, but it could make the earlier one's false.
        (withdraw, drain, "changed 1", "changed 1"),
    ] {
        for (ending, wanted) in [("COMMIT", if_committed), ("ROLLBACK", if_not)] {
            let server = Server::hot().await;
            let [mut first, mut second] = clients(&server).await;
            first.expect(&[(earlier, "changed 1")]).await;
            let answer = second.held(later).await;
            first.ok(ending).await;
            assert_eq!(answer.await, wanted, "{earlier}; {ending}; {later}");
        }
    }
}

#[tokio::test]
async fn anything_but_adding_waits_for_the_adders_and_later_adders_wait_for_it() {
    for (sql, wanted, balance) in [
        ("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE", "105", "110"),
        ("UPDATE accounts SET balance = balance * 2 WHERE id = 1", "changed 1", "215"),
        ("UPDATE accounts SET balance = balance + 0 WHERE id = 1", "changed 0", "110"),
        ("UPDATE accounts SET balance = balance + 1 WHERE id < 2", "changed 1", "111"),
        ("DELETE FROM accounts WHERE id = 1", "changed 1", ""),
    ] {
        let server = Server::hot().await;
        let [mut first, mut second, mut third] = clients(&server).await;
        first.ok(ADD).await;
        let (exclusive, later) = (second.held(sql).await, third.held(ADD).await);
        first.ok("COMMIT").await;
        assert_eq!(exclusive.await, wanted);
        later.await;
        third.expect(&[("COMMIT", "changed 0"), (READ, balance)]).await;
    }
}

#[tokio::test]
async fn an_adder_that_is_woken_to_share_and_cannot_does_not_jump_the_queue() {
    let withdraw = "BEGIN; UPDATE accounts SET balance = balance - 40 WHERE id = 1 AND balance >= 40";
    let lock = "BEGIN; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";
    let server = Server::hot().await;
    let [mut holder, mut first, mut second, mut third] = clients(&server).await;
    holder.ok(lock).await;
    let (earlier, exclusive) = (first.held(withdraw).await, second.held(lock).await);
    let mut later = third.held(withdraw).await;
    holder.ok("COMMIT").await;
    assert_eq!(earlier.await, "changed 1");
    // The later withdrawal is woken too, and finds no room beside the earlier one.
    assert!(tokio::time::timeout(Duration::from_millis(50), &mut later).await.is_err());
    first.ok("COMMIT").await;
    assert_eq!(exclusive.await, "60");
    second.ok("COMMIT").await;
    assert_eq!(later.await, "changed 1");
}

#[tokio::test]
async fn a_row_that_is_updated_to_keep_others_out_still_does() {
    for (sql, wanted) in [
        ("SELECT COUNT(*) FROM accounts", "4"),
        ("SELECT COUNT(*) FROM accounts WHERE id > 3 FOR UPDATE", "1"),
        ("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE", "110"),
        (READ, "110"),
    ] {
        let server = Server::hot().await;
        let [mut first, mut second] = clients(&server).await;
        first.ok(ADD).await;
        second.ok(ADD).await;
        let answer = first.held(sql).await;
        second.ok("INSERT INTO accounts VALUES (4, 0); COMMIT").await;
        assert_eq!(answer.await, wanted, "{sql}");
        let later = second.held(ADD).await;
        first.expect(&[("COMMIT", "changed 0"), (READ, "110")]).await;
        assert_eq!(later.await, "changed 1");
    }
}

#[tokio::test]
async fn two_sharers_that_both_read_the_row_are_a_deadlock() {
    let server = Server::hot().await;
    let [mut first, mut second] = clients(&server).await;
    first.ok(ADD).await;
    second.ok(ADD).await;
    let answer = first.held(READ).await;
    second.expect(&[(READ, "error 1213")]).await;
    assert_eq!(answer.await, "105");
}

#[tokio::test]
async fn adding_to_a_row_that_changed_after_the_snapshot_is_a_conflict() {
    let server = Server::hot().await;
    let [mut first, mut second] = clients(&server).await;
    first.ok(&format!("BEGIN; {READ}")).await;
    second.ok(ADD).await;
    let answer = first.held("UPDATE accounts SET balance = balance + 1 WHERE id = 1").await;
    second.ok("COMMIT").await;
    assert_eq!(answer.await, "error 1020");
}

#[tokio::test]
async fn a_large_transaction_commits_once_the_other_sharers_have_ended() {
    let server = Server::hot().await;
    let [mut first, mut second] = clients(&server).await;
    let rows: Vec<_> = (4..2000).map(|id| format!("({id}, 0)")).collect();
    first.ok(&format!("{ADD}; INSERT INTO accounts VALUES {}", rows.join(", "))).await;
    second.ok(ADD).await;
    let commit = first.held("COMMIT").await;
    second.ok("COMMIT").await;
    assert_eq!(commit.await, "changed 0");
    first.expect(&[(READ, "110")]).await;
}

#[tokio::test]
async fn a_sharer_on_a_deposed_primary_commits_nothing() {
    let server = Server::hot().await;
    let [mut first, mut second, mut third] = clients(&server).await;
    for client in [&mut first, &mut second, &mut third] {
        client.ok(ADD).await;
    }
    server.stop_choosing();
    let (commit, read) = (first.held("COMMIT").await, second.held(READ).await);
    server.depose().await;
    assert_eq!([commit.await, read.await, third.ask("COMMIT").await], ["error 1290"; 3]);
}

#[tokio::test]
async fn a_row_is_shared_only_while_adders_keep_meeting_there_and_none_reads() {
    let server = Server::start().await;
    let [mut first, mut second] = clients(&server).await;
    for cool in [Some(READ), None] {
        first.ok("DROP TABLE accounts; CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)").await;
        first.ok("INSERT INTO accounts VALUES (1, 0); UPDATE accounts SET balance = 1").await;
        let mut meetings = 0;
        while !is_shared(&mut first, &mut second).await {
            meetings += 1;
            assert!(meetings < 1000);
        }
        assert!(meetings >= 64);
        match cool {
            Some(read) => _ = first.ok(&format!("{ADD}; {read}; COMMIT")).await,
            None => tokio::time::sleep(Duration::from_millis(1100)).await,
        }
        assert!(!is_shared(&mut first, &mut second).await);
    }
}
