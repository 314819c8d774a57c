//! An error that tells the client to run its transaction again leaves nothing of the first attempt.

use synod_sql::Limits;

use crate::support::Server;

const OK: &str = "changed 0";
const DEBIT: &str = "UPDATE accounts SET balance = balance - 5 WHERE id = 1";
const CREDIT: &str = "UPDATE accounts SET balance = balance + 5 WHERE id = 2";
const TOTAL: &str = "SELECT SUM(balance) FROM accounts";
const UNREACHABLE: &str = "SET synod_wait_ms = 1, synod_min_position = 1000";
const LOCKING_READ: &str = "SELECT * FROM accounts WHERE id = 2 FOR UPDATE";

#[tokio::test]
async fn the_begin_of_a_retry_does_not_commit_the_debit_of_an_attempt_that_timed_out() {
    let server = Server::start().await;
    let (mut payer, mut reader) = (server.client().await, server.client().await);
    payer.ok(UNREACHABLE).await;
    for waiting in [LOCKING_READ, TOTAL, "SELECT synod_position()", "SHOW TABLES"] {
        payer.ok(&format!("BEGIN; {DEBIT}")).await;
        payer.expect(&[(waiting, "error 1205"), ("BEGIN", OK)]).await;
        assert_eq!(reader.ok(TOTAL).await, "300", "{waiting}");
    }
}

#[tokio::test]
async fn statements_sent_behind_a_first_locking_read_that_timed_out_do_not_commit() {
    let server = Server::start().await;
    for opening in ["BEGIN", "SET autocommit = 0"] {
        let mut payer = server.client().await;
        payer.ok(&format!("{UNREACHABLE}; {opening}")).await;
        payer.expect(&[(LOCKING_READ, "error 1205"), (DEBIT, "error 1205"), ("COMMIT", "error 1205")]).await;
    }
}

#[tokio::test]
async fn a_table_newer_than_the_snapshot_ends_the_transaction_that_is_told_to_retry() {
    let server = Server::start().await;
    let (mut payer, mut other) = (server.client().await, server.client().await);
    payer.ok(&format!("BEGIN; {TOTAL}; {DEBIT}")).await;
    other.ok("CREATE TABLE notes (id INT PRIMARY KEY)").await;
    payer.expect(&[("SELECT * FROM notes", "error 1412"), ("BEGIN", OK), (TOTAL, "300")]).await;
}

#[tokio::test]
async fn a_transaction_that_has_only_read_outlasts_a_wait_that_ran_out() {
    let server = Server::start().await;
    let mut reader = server.client().await;
    reader.ok(&format!("BEGIN; {TOTAL}; {UNREACHABLE}")).await;
    reader.expect(&[(TOTAL, "error 1205"), ("SET synod_min_position = 0", OK), (TOTAL, "300")]).await;
}

#[tokio::test]
async fn a_request_that_has_committed_never_ends_in_an_error_that_invites_a_retry() {
    let server = Server::start().await;
    let mut holder = server.client().await;
    holder.ok(&format!("BEGIN; {LOCKING_READ}")).await;
    let commits = [
        DEBIT.to_owned(),
        format!("BEGIN; {DEBIT}; COMMIT"),
        format!("BEGIN; {DEBIT}; BEGIN"),
        format!("SET autocommit = 0; {DEBIT}; SET autocommit = 1"),
        format!("BEGIN; {DEBIT}; DROP TABLE IF EXISTS nothing"),
        "CREATE TABLE notes (id INT PRIMARY KEY)".to_owned(),
    ];
    for commit in commits {
        let mut payer = server.client().await;
        let id = payer.ok("SET synod_wait_ms = 1; SELECT synod_txn_id()").await;
        assert_eq!(payer.ask(&format!("{commit}; {LOCKING_READ}")).await, "error 1180", "{commit}");
        let message = payer.answers.message.clone();
        assert!(message.contains(&id) && message.contains("1205"), "{message}");
        assert_eq!(payer.ask(LOCKING_READ).await, "error 1205", "the next request has committed nothing");
    }
}

#[tokio::test]
async fn a_prepared_statement_that_commits_and_then_fails_says_so() {
    let server = Server::start().await;
    let mut payer = server.client().await;
    let begin = payer.session.prepare(b"START TRANSACTION WITH CONSISTENT SNAPSHOT").await.unwrap();
    payer.ok(&format!("{UNREACHABLE}; BEGIN; {DEBIT}")).await;
    for wanted in ["error 1180", "error 1205"] {
        payer.session.execute(&begin, &[], &mut payer.answers).await;
        assert_eq!(payer.answers.last, wanted);
    }
    assert_eq!(server.client().await.ok(TOTAL).await, "295");
}

#[tokio::test]
async fn a_primary_that_is_deposed_just_after_a_commit_does_not_call_it_uncommitted() {
    let server = Server::start().await;
    let mut payer = server.client().await;
    let request = "SET synod_min_position = 1000; DELETE FROM accounts; SELECT * FROM accounts";
    let answer = payer.held(request).await;
    let mut reader = server.client().await;
    while reader.ok(TOTAL).await != "NULL" {
        tokio::task::yield_now().await;
    }
    server.depose().await;
    assert_eq!(answer.await, "error 1180");
}

#[tokio::test]
async fn errors_keep_their_numbers_if_nothing_was_committed_or_they_invite_no_retry() {
    let server = Server::start().await;
    let script = [
        ("INSERT INTO accounts VALUES (4, 0); INSERT INTO accounts VALUES (4, 0)", "error 1062"),
        (&format!("BEGIN; {TOTAL}; COMMIT; {UNREACHABLE}; {TOTAL}"), "error 1205"),
    ];
    server.client().await.expect(&script).await;
}

#[tokio::test]
async fn what_is_sent_behind_a_request_whose_read_failed_before_its_debit_does_not_commit() {
    let server = Server::start().await;
    for opening in ["BEGIN", "SET autocommit = 0"] {
        let mut payer = server.client().await;
        payer.ok(&format!("{UNREACHABLE}; {opening}")).await;
        let first_half = format!("{TOTAL}; {DEBIT}");
        payer.expect(&[(&first_half, "error 1205"), (CREDIT, "error 1205"), ("COMMIT", "error 1205")]).await;
    }
}

#[tokio::test]
async fn a_debit_too_large_to_parse_takes_its_transaction_with_it_however_that_began() {
    let server = Server::with(Limits { memory_bytes: 0, ..Limits::default() }).await;
    let debit = format!("{DEBIT} AND 1 IN ({})", ["1"; 100_000].join(","));
    for opening in ["BEGIN", "SET autocommit = 0"] {
        let mut payer = server.client().await;
        payer.ok(opening).await;
        payer.expect(&[(&debit, "error 1041"), (CREDIT, "error 1041"), ("COMMIT", "error 1041")]).await;
    }
}

#[tokio::test]
async fn the_loser_of_a_conflict_or_a_deadlock_frees_its_locks_without_waiting_for_its_client() {
    let server = Server::start().await;
    let (mut loser, mut winner) = (server.client().await, server.client().await);
    loser.ok(&format!("BEGIN; {TOTAL}; {CREDIT}")).await;
    winner.ok(DEBIT).await;
    loser.expect(&[(DEBIT, "error 1020")]).await;
    assert_eq!(winner.ok(LOCKING_READ).await, "2 100");
    loser.expect(&[("COMMIT", "error 1020")]).await;

    loser.ok(&format!("BEGIN; {CREDIT}")).await;
    winner.ok(&format!("BEGIN; {DEBIT}")).await;
    let waiting = winner.held(LOCKING_READ).await;
    loser.expect(&[(DEBIT, "error 1213")]).await;
    assert_eq!(waiting.await, "2 100");
    loser.expect(&[("COMMIT", "error 1213")]).await;
}

#[tokio::test]
async fn statements_sent_behind_a_malformed_begin_do_not_commit() {
    let server = Server::start().await;
    let mut payer = server.client().await;
    for begin in ["START TRANSACTION READ WRTE", "SELECT 1; BEGIN WROK", "BEGIN 'open"] {
        payer.expect(&[(begin, "error 1064"), (DEBIT, "error 1064"), ("ROLLBACK", OK), (TOTAL, "300")]).await;
    }
    // Any other malformed statement leaves the transaction as it is.
    payer.expect(&[("BEGIN; SELCT 1", "error 1064"), (TOTAL, "300"), ("COMMIT", OK)]).await;
}
