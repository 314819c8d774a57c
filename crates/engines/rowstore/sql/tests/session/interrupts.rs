//! An interrupt stops a statement wherever it is, and never gives a false answer about a commit.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use synod_sql::ClientSocket;
use tokio::time::timeout;

use crate::support::{Client, Server};

const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const BALANCES: &str = "SELECT balance FROM accounts FOR UPDATE";

#[derive(Default)]
struct Socket {
    is_broken: AtomicBool,
}

impl ClientSocket for Socket {
    fn has_left(&self) -> bool {
        false
    }

    fn disconnect(&self) {
        self.is_broken.store(true, SeqCst);
    }
}

async fn id_of(client: &mut Client) -> String {
    client.ok("SELECT CONNECTION_ID()").await
}

#[tokio::test]
async fn an_interrupted_lock_wait_rolls_back_the_whole_transaction() {
    let server = Server::start().await;
    let (mut holder, mut waiter) = (server.client().await, server.client().await);
    let id = id_of(&mut waiter).await;
    holder.ok(&format!("BEGIN; {PAY}")).await;
    waiter.ok("SET synod_wait_ms = 60000; BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2").await;

    let waiting = waiter.held(PAY).await;
    holder.ok(&format!("KILL QUERY {id}")).await;
    assert_eq!(waiting.await, "error 1317");

    assert_eq!(holder.ok(&format!("ROLLBACK; {BALANCES}")).await, "100, 100, 100");
    waiter.expect(&[(PAY, "error 1317"), ("COMMIT", "error 1317"), (PAY, "changed 1")]).await;
}

#[tokio::test]
async fn a_commit_that_is_interrupted_before_it_starts_is_not_left_for_the_next_begin() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let id = id_of(&mut client).await;
    assert_eq!(client.ask(&format!("BEGIN; {PAY}; KILL QUERY {id}; COMMIT")).await, "error 1317");
    assert_eq!(client.ok(&format!("BEGIN; {BALANCES}")).await, "100, 100, 100");
}

#[tokio::test]
async fn a_sequenced_commit_gets_its_verdict_despite_kill_query_and_its_deadline() {
    let server = Server::start().await;
    let (mut payer, mut killer) = (server.client().await, server.client().await);
    let id = id_of(&mut payer).await;
    payer.ok("SET max_execution_time = 1").await;
    for (sql, answer) in [
        (PAY, "changed 1"),
        ("CREATE TABLE t (id INT PRIMARY KEY)", "changed 0"),
        // The statement after the commit is interrupted, which must not read as "not committed".
        ("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 2; COMMIT; SELECT 1", "error 1180"),
    ] {
        server.stop_choosing();
        let mut commit = payer.held(sql).await;
        killer.ok(&format!("KILL QUERY {id}")).await;
        let watched = async {
            tokio::select! { early = &mut commit => early, () = server.sessions.watch() => unreachable!() }
        };
        assert_eq!(timeout(Duration::from_millis(500), watched).await.ok(), None, "{sql}");
        server.resume_choosing();
        assert_eq!(commit.await, answer);
    }
    assert_eq!(killer.ok(BALANCES).await, "101, 7, 100");
}

#[tokio::test]
async fn killing_a_session_in_its_commit_breaks_the_connection_and_the_commit_goes_on() {
    let server = Server::start().await;
    let (mut payer, mut killer, socket) =
        (server.client().await, server.client().await, Arc::new(Socket::default()));
    payer.session.attach(socket.clone());
    let id = id_of(&mut payer).await;

    server.stop_choosing();
    let commit = payer.held(PAY).await;
    killer.ok(&format!("KILL {id}")).await;
    assert!(socket.is_broken.load(SeqCst));
    assert_eq!(commit.await, "error 1180");
    assert_eq!(payer.ask(PAY).await, "error 1927", "a request that had already arrived");

    server.resume_choosing();
    assert_eq!(killer.ok(BALANCES).await, "101, 100, 100");
}

#[tokio::test]
async fn the_comments_before_a_requests_first_word_are_metered_like_the_rest() {
    let server = Server::start().await;
    let mut client = server.client().await;
    let id = id_of(&mut client).await;
    client.ok(&format!("KILL {id}")).await;
    // Work that is not metered would run to its end on the SQL thread, and never see the interrupt.
    assert_eq!(client.ask(&"/**/".repeat(2 << 20)).await, "error 1927");
}
