//! A member that returns after more failovers than the epoch table remembers.

use std::collections::BTreeSet;
use std::time::Duration;

use synod_client::Error;
use synod_types::{Base, Epoch, MemberId};

use crate::support::*;

async fn set_lease(cluster: &Cluster, lease: Duration) {
    for member in [2, 3] {
        cluster.edit(member, |config| config.lease = lease);
        cluster.restart_member(member).await;
    }
}

for_each_engine!(a_former_primary_rejoins_though_the_log_has_forgotten_its_epoch);
async fn a_former_primary_rejoins_though_the_log_has_forgotten_its_epoch(engine: Engine) {
    let cluster = engine.cluster(3).no_tls().set("store.flush_interval=200ms").start().await;
    cluster.synod("switchover --to 1").await.ok();
    let epoch: Epoch = cluster.status().await.epoch;
    let payments = cluster.pay().await;
    let mut session = cluster.connect(1).await;
    let committed = session.scalar("SELECT synod_txn_id()").await.unwrap();
    session.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    let unused = session.scalar("SELECT synod_txn_id()").await.unwrap();
    cluster.kill_member(1);
    payments.wait_for_more(100).await;
    let ledger = payments.finish().await;

    // A switchover takes a heartbeat or two, so a thousand of them call for the shortest lease.
    set_lease(&cluster, Duration::from_millis(100)).await;
    let (logs, mut epochs) = ([cluster.admin(2), cluster.admin(3)], BTreeSet::new());
    while epochs.len() <= Base::EPOCHS_KEPT {
        let hand_over = async || {
            let primary = logs[0].status().await.ok()?.view.primary?.get();
            logs[usize::from(primary) - 2].switchover(Some(MemberId::new(5 - primary))).await.ok()
        };
        epochs.insert(eventually("a switchover", hand_over).await.epoch);
    }
    // That many epochs are enough, though the row goes only once the stores have flushed.
    let is_forgotten = async || matches!(logs[0].closed_at(epoch).await, Err(Error::Forgotten { .. }));
    wait_until("the epoch to be forgotten", is_forgotten).await;

    set_lease(&cluster, Duration::from_secs(1)).await;
    // Each node forgets in its own time, and after a restart only once it has heard of the stores' flushes.
    for log in &logs {
        let has_forgotten = async || matches!(log.closed_at(epoch).await, Err(Error::Forgotten { .. }));
        wait_until("both to have forgotten the epoch", has_forgotten).await;
    }

    cluster.restart_member(1).await;
    if engine.stores_unchosen {
        cluster.wait_for_output(store(1), "the log has forgotten").await;
    }
    ledger.check(&cluster).await;
    for (id, outcome) in [(committed, "committed"), (unused, "aborted")] {
        let told = cluster.connect(1).await.scalar(&format!("SELECT synod_txn_status('{id}')")).await;
        assert_eq!(told.unwrap().to_string(), outcome);
    }
    cluster.synod("switchover --to 1").await.ok();
    cluster.write("INSERT INTO t VALUES (1)").await;
}
