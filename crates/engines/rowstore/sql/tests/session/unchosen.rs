//! Locks go when a commit is sequenced, so the next writer sees data that may never be chosen.
//! No answer may show that data, or rest on it, before it is.

use crate::support::Server;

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
