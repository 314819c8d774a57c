//! Only a few writers run at once, and none is kept out for long.

use super::support::{Session, start};
use crate::support::wait_until;

#[tokio::test]
async fn writers_that_wait_for_a_lock_or_sleep_do_not_keep_the_others_from_their_turns() {
    let cluster = start().await;
    let (holder, other) = (Session::on_primary(&cluster).await, Session::on_primary(&cluster).await);
    other.run("CREATE TABLE t (a int); CREATE TABLE locked AS SELECT 0 AS n").await;
    holder.run("BEGIN; UPDATE locked SET n = 1").await;
    for sql in ["UPDATE locked SET n = 2", "SELECT pg_sleep(1000)"].repeat(20) {
        let session = Session::on_primary(&cluster).await;
        session.run("SET statement_timeout = 0; INSERT INTO t VALUES (1)").await;
        tokio::spawn(async move { session.try_run(sql).await });
    }
    let blocked =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' OR wait_event = 'PgSleep'";
    wait_until("all to be blocked", async || {
        other.run(&format!("INSERT INTO t VALUES (2); {blocked}")).await == "40"
    })
    .await;
}

/// A session spins before it sleeps for a lock, and must hear of everything that would have woken it.
#[tokio::test]
async fn a_wait_for_a_row_ends_by_a_timeout_a_cancel_or_a_deadlock() {
    let cluster = start().await;
    let (holder, waiter) = (Session::on_primary(&cluster).await, Session::on_primary(&cluster).await);
    let update = |row: u8| format!("UPDATE t SET n = n + 1 WHERE id = {row}");
    holder.run("CREATE TABLE t AS SELECT generate_series(1, 2) AS id, 0 AS n").await;
    holder.run(&format!("BEGIN; {}", update(1))).await;
    assert_eq!(waiter.error_of(&format!("SET LOCAL lock_timeout = 1; {}", update(1))).await, "55P03");

    let is_waiting = async || holder.run("SELECT count(*) FROM pg_locks WHERE NOT granted").await == "1";
    let (both, second) = (format!("{}; {}", update(2), update(1)), update(2));
    let (code, ()) = tokio::join!(waiter.error_of(&both), async {
        wait_until("the wait", &is_waiting).await;
        waiter.cancel().await;
    });
    assert_eq!(code, "57014");

    let results = tokio::join!(waiter.try_run(&both), async {
        wait_until("the wait", &is_waiting).await;
        holder.try_run(&second).await
    });
    assert!(
        results.0.is_ok() != results.1.is_ok() && format!("{results:?}").contains("40P01"),
        "{results:?}"
    );
}
