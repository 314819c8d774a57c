//! The log service alone: real `synod log` processes, driven through the client library.

mod agreement;
mod engine;
mod lease;
mod mangled_batches;
mod stale_primary;
mod strangers;

use synod_types::{Position, TxnId};

use self::engine::{Engine, check};
use crate::support::*;

/// Log nodes whose lease is long enough for no hiccup of a busy machine to end it.
async fn patient_logs(members: u8) -> Cluster {
    Cluster::of(members).set("lease=10s").start_logs().await
}

/// Everything that a member's log node has to offer, up to a position confirmed just now.
async fn read_log(cluster: &Cluster, member: u8) -> Vec<TxnId> {
    let (client, mut ids) = (cluster.client(member), Vec::new());
    let end = eventually("a confirmed position", async || client.confirm().await.ok()).await;
    let mut subscription = client.subscribe(Position(0)).await.unwrap();
    while subscription.position() < end {
        let batch = tokio::time::timeout(PATIENCE, subscription.next()).await.unwrap().unwrap();
        ids.extend(check(&batch));
    }
    ids
}

/// Asserts that every member's log is exactly `expected`.
async fn assert_logs_are(cluster: &Cluster, expected: &[TxnId]) {
    for member in cluster.members() {
        let found = read_log(cluster, member).await;
        let differs = found.iter().zip(expected).position(|(found, expected)| found != expected);
        assert_eq!((differs, found.len()), (None, expected.len()), "member {member}");
    }
}
