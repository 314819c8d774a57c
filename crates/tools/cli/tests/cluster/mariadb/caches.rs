//! What a member has in its caches depends on who has read there, and on when it started. No schema change and no comparison
//! may depend on that.

use super::schema::assert_no_rows_were_replaced;
use super::write_sets::play;
use super::{as_owner, ask, mariadb};
use crate::support::*;

const INVOICES: &str = "(id INT PRIMARY KEY, day DATE, code VARCHAR(9), payload JSON, twice INT AS (id * 2),
    label VARCHAR(40) AS (CONCAT(DATE_FORMAT(day, '%M'), code)), origin VARCHAR(99) DEFAULT (CONCAT(DATABASE(), id)),
    CHECK (CONCAT(DATE_FORMAT(day, '%Y', 'en_US'), code) <> 'x'))";

async fn primary_and_replica(cluster: &Cluster) -> (u8, u8) {
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    (primary, cluster.others(primary)[0])
}

/// Every member has got to the end of the log, and they hold the same.
pub async fn assert_alike(cluster: &Cluster, after: &str) {
    let has_stopped = |member| cluster.output(store(member)).contains("cannot apply");
    let stop = wait_until("a member to stop", async || cluster.members().into_iter().any(has_stopped));
    tokio::select! { () = stop => panic!("a member stops after {after}"), _ = cluster.wait_until_settled() => {} }
    let run = cluster.synod("verify").await;
    assert!(run.stdout.contains("hold the same"), "after {after}: {}{}", run.stdout, run.stderr);
    let has_restarted = |member| cluster.output(store(member)).contains("restarting the server");
    assert!(!cluster.members().into_iter().any(has_restarted), "a member restarts after {after}");
}

/// Has `script` be the first to open each table on `member`.
async fn open_first(cluster: &Cluster, member: u8, script: &str) {
    cluster.wait_until_settled().await;
    as_owner(cluster, member, "FLUSH LOCAL TABLES").await.ok();
    play(&mut cluster.connect(member).await, script).await;
}
