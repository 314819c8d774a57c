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
