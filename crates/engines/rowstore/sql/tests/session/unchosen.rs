//! Locks go when a commit is sequenced, so the next writer sees data that may never be chosen.
//! No answer may show that data, or rest on it, before it is.

use std::time::Duration;

use tokio::time::timeout;

use crate::support::{Answers, Server};

const UNCHOSEN: &str =
    "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1; DELETE FROM accounts WHERE id = 2;
                        INSERT INTO accounts VALUES (4, 9223372036854775807); COMMIT";

/// Each gives another answer if `UNCHOSEN` never happened.
const TELLING: [(&str, &str); 10] = [
    ("SELECT balance FROM accounts WHERE id = 1 FOR UPDATE", "0"),
    ("BEGIN; SELECT id FROM accounts FOR UPDATE", "1, 3, 4"),
    ("BEGIN; SELECT COUNT(*) FROM accounts WHERE id > 1 AND id < 3 FOR UPDATE", "0"),
    ("UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5", "changed 0"),
    ("BEGIN; UPDATE accounts SET balance = balance - 5 WHERE id = 1 AND balance >= 5", "changed 0"),
    ("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1", "changed 0"),
    ("BEGIN; DELETE FROM accounts WHERE id = 2", "changed 0"),
    ("BEGIN; INSERT INTO accounts VALUES (4, 0)", "error 1062"),
    ("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 4", "error 1690"),
    (
        "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1; SELECT * FROM accounts WHERE id < 3",
        "1 1",
    ),
];

#[tokio::test]
async fn an_answer_that_rests_on_unchosen_data_waits_until_it_is_chosen() {
    for (sql, wanted) in TELLING {
        let server = Server::start().await;
        let (mut first, mut second) = (server.client().await, server.client().await);
        server.stop_choosing();
        let (commit, answer) = (first.held(UNCHOSEN).await, second.held(sql).await);
        server.resume_choosing();
        assert_eq!((&*commit.await, &*answer.await), ("changed 0", wanted), "{sql}");
    }
}

#[tokio::test]
async fn an_answer_that_rests_on_refused_data_is_never_given() {
    for (sql, _) in TELLING {
        let server = Server::start().await;
        let (mut first, mut second) = (server.client().await, server.client().await);
        server.stop_choosing();
        let (commit, answer) = (first.held(UNCHOSEN).await, second.held(sql).await);
        server.depose().await;
        assert_eq!((&*commit.await, &*answer.await), ("error 1290", "error 1290"), "{sql}");
        assert_eq!(second.answers.rows, 0, "{sql}");
    }
}

const LOCKING_READ: &str = "BEGIN; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE";

#[tokio::test]
async fn a_locking_read_does_not_keep_a_commit_in_the_same_request_from_being_sequenced() {
    let server = Server::start().await;
    let (mut first, mut second, mut third) =
        (server.client().await, server.client().await, server.client().await);
    server.stop_choosing();
    let _unchosen = first.held(UNCHOSEN).await;
    let payment = format!("{LOCKING_READ}; UPDATE accounts SET balance = 7 WHERE id = 1; COMMIT");
    let answer = second.held(&payment).await;
    // The lock is free again, though nothing has been chosen.
    third.ok("SET synod_wait_ms = 0; BEGIN; UPDATE accounts SET balance = 8 WHERE id = 1").await;
    server.resume_choosing();
    assert_eq!(answer.await, "changed 0");
    assert_eq!(second.answers.rows, 1);
}

#[tokio::test]
async fn rows_that_are_read_early_in_a_request_leave_only_once_they_are_chosen() {
    for (rest, if_chosen) in [
        ("UPDATE accounts SET balance = 7 WHERE id = 3", "changed 1"),
        ("UPDATE accounts SET balance = 7 WHERE id = 3; COMMIT", "changed 0"),
        ("INSERT INTO accounts VALUES (3, 0)", "error 1062"),
        ("SELECT balance FROM accounts WHERE id = 3 FOR UPDATE", "100"),
        ("COMMIT", "changed 0"),
        ("ROLLBACK", "changed 0"),
        ("SELECT 1", "1"),
        ("nonsense", "error 1064"),
    ] {
        // With a capacity of one row, the sink wants flushing at every turn.
        for (capacity, is_chosen) in [(0, true), (0, false), (1, true), (1, false)] {
            let server = Server::start().await;
            let (mut first, mut second) = (server.client().await, server.client().await);
            server.stop_choosing();
            let _unchosen = first.held(UNCHOSEN).await;
            let sql = format!("{LOCKING_READ}; {rest}");
            let mut answers = Answers { capacity, flushes_left: usize::MAX, ..Answers::default() };
            let mut query = Box::pin(second.session.query(sql.as_bytes(), true, &mut answers));
            assert!(timeout(Duration::from_millis(20), &mut query).await.is_err(), "{sql}");
            if is_chosen {
                server.resume_choosing()
            } else {
                server.depose().await
            }
            query.await;
            let wanted = if is_chosen { if_chosen } else { "error 1290" };
            assert_eq!((&*answers.last, answers.rows > 0), (wanted, is_chosen), "{sql}");
        }
    }
}

#[tokio::test]
async fn a_request_that_is_stopped_while_it_withholds_rows_shows_none_and_is_rolled_back() {
    let server = Server::start().await;
    let (mut first, mut second) = (server.client().await, server.client().await);
    server.stop_choosing();
    let _unchosen = first.held(UNCHOSEN).await;
    let id = second.ok("SELECT CONNECTION_ID()").await;
    let sql = format!("{LOCKING_READ}; UPDATE accounts SET balance = 7 WHERE id = 3");
    let answer = second.held(&sql).await;
    server.client().await.ok(&format!("KILL QUERY {id}")).await;
    assert_eq!((&*answer.await, second.answers.rows), ("error 1317", 0));
    assert_eq!(second.ask("COMMIT").await, "error 1317");
}

#[tokio::test]
async fn a_successful_write_is_answered_early_but_its_commit_is_not() {
    let server = Server::start().await;
    let (mut first, mut second) = (server.client().await, server.client().await);
    server.stop_choosing();
    let _unchosen = first.held(UNCHOSEN).await;
    // It puts nothing in the log, yet its first answer showed that row 4 exists.
    second
        .ok("BEGIN; DELETE FROM accounts WHERE id = 4; INSERT INTO accounts VALUES (4, 9223372036854775807)")
        .await;
    let commit = second.held("COMMIT").await;
    server.depose().await;
    assert_eq!(commit.await, "error 1290");
}

#[tokio::test]
async fn plain_reads_see_only_what_is_chosen_and_do_not_wait() {
    let server = Server::start().await;
    let (mut first, mut second) = (server.client().await, server.client().await);
    server.stop_choosing();
    let _unchosen = first.held(UNCHOSEN).await;
    assert_eq!(second.ok("SELECT * FROM accounts").await, "1 100, 2 100, 3 100");
}

#[tokio::test]
async fn a_table_that_is_not_chosen_is_not_said_to_exist() {
    let server = Server::start().await;
    let (mut first, mut second) = (server.client().await, server.client().await);
    server.stop_choosing();
    let _unchosen = first.held("CREATE TABLE t (a INT PRIMARY KEY)").await;
    assert_eq!(second.ok("SHOW TABLES").await, "accounts");
    let again = second.held("CREATE TABLE IF NOT EXISTS t (a INT PRIMARY KEY)").await;
    server.depose().await;
    assert_eq!(again.await, "error 1290");
}

#[tokio::test]
async fn a_deposed_session_does_nothing_more_and_asks_to_be_closed() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client.ok("BEGIN; UPDATE accounts SET balance = 0").await;
    let closing = client.session.closing();
    server.depose().await;
    closing.await;
    assert!(client.session.must_close());
    for sql in ["SELECT * FROM accounts", "COMMIT", "BEGIN", "SELECT synod_role()", "DROP TABLE accounts"] {
        assert_eq!(client.ask(sql).await, "error 1290", "{sql}");
    }
}
