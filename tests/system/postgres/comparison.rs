//! What it takes to compare the members' rows, as each new backup does.

use super::payments::Payments;
use super::support::{LONG_LEASE, Session, setup, start_with};
use crate::support::{Cluster, store, wait_until};

async fn start_without_comparing(options: &str) -> Cluster {
    start_with(setup().set(LONG_LEASE).set("store.compare_interval=0s"), options).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comparison_under_payments_logs_in_once_for_each_database() {
    let cluster = start_without_comparing("log_connections = on").await;
    let (primary, session) = (cluster.primary().await, Session::on_primary(&cluster).await);
    let databases = session.try_run("SELECT FROM pg_database").await.unwrap().len();
    let payments = Payments::start(&cluster).await;
    let replica = store(cluster.others(primary)[0]);
    let logins = || cluster.output(replica).matches("connection authorized: user=synod_store ").count();
    let before = logins();
    cluster.synod("verify").await.ok();
    // One more finds the first database, and the store's other work may take one or two.
    let logins = logins() - before;
    assert!((1..=databases + 3).contains(&logins), "{logins} logins for {databases} databases");
    payments.check(&cluster).await;
}

/// A comparison that went on to those would never end where they are made faster than it reads them.
#[tokio::test]
async fn a_backup_is_confirmed_without_the_tables_that_are_made_during_its_comparison() {
    let cluster = start_without_comparing("autovacuum = off").await;
    let on_primary = async || Session::on_primary(&cluster).await;
    let (old, new) = (on_primary().await, on_primary().await);
    old.run("CREATE TABLE early AS SELECT 1").await;
    old.run("BEGIN; LOCK early").await;
    let command = format!("backup create --to {}/archive", cluster.folder);
    let (backup, ()) = tokio::join!(cluster.synod(&command), async {
        let waiting = "SELECT count(*) FROM pg_locks WHERE relation = 'early'::regclass AND NOT granted";
        wait_until("the comparison to come to that table", async || new.run(waiting).await == "1").await;
        new.run("CREATE TABLE late AS SELECT 1").await;
        new.run("BEGIN; LOCK late").await;
        old.run("COMMIT").await;
    });
    backup.ok();
    // The lock has lasted throughout.
    new.run("COMMIT").await;
}
