//! A member that is far behind catches up from the log, and holds nobody up meanwhile.
//!
//! `bench/catch-up` does the same with tens of gigabytes, and measures it.

use crate::support::*;

const MEMO_BYTES: usize = 64 << 10;

/// 100 MB of them: three times what the leader keeps in memory.
const LAG_PAYMENTS: usize = 1600;

/// A cluster in which the member returned is dead and far behind.
async fn with_a_member_far_behind(engine: Engine) -> (Cluster, Payments, u8) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay_with(4, MEMO_BYTES).await;
    let behind = cluster.others(cluster.primary().await)[0];
    cluster.kill_member(behind);
    payments.wait_for_more(LAG_PAYMENTS).await;
    (cluster, payments, behind)
}

for_each_engine!(a_member_far_behind_catches_up_from_the_log_of_a_follower, and_postgres);
async fn a_member_far_behind_catches_up_from_the_log_of_a_follower(engine: Engine) {
    let (cluster, payments, behind) = with_a_member_far_behind(engine).await;
    let primary = cluster.primary().await;
    cluster.restart_member(behind).await;
    cluster.wait_for_output(log(behind), "filled in history").await;
    cluster.wait_until_settled().await;
    payments.finish().await.check(&cluster).await;

    let filled = cluster.metric(log(behind), "synod_log_filled_bytes_total").await;
    assert!(filled > (LAG_PAYMENTS * MEMO_BYTES / 2) as f64, "only {filled} bytes came from files");
    assert!(!cluster.output(store(behind)).contains("checkpoint"), "the log was not enough");
    if cluster.primary().await == primary {
        let follower = 6 - primary - behind;
        assert!(cluster.output(log(behind)).contains(&format!("from member {follower}")));
    }
}

for_each_engine!(a_member_far_behind_completes_the_majority_when_the_primary_dies, and_postgres);
async fn a_member_far_behind_completes_the_majority_when_the_primary_dies(engine: Engine) {
    let (cluster, payments, behind) = with_a_member_far_behind(engine).await;
    let primary = cluster.primary().await;
    cluster.kill_member(primary);
    // Its store stays down, so these payments cannot have waited for it to catch up.
    cluster.restart(log(behind)).await;
    cluster.primary_other_than(primary).await;
    payments.wait_for_more(100).await;

    cluster.restart(store(behind)).await;
    let ledger = payments.finish().await;
    ledger.check_member(&cluster, behind).await;
    cluster.restart_member(primary).await;
    ledger.check(&cluster).await;
}

for_each_engine!(catching_up_outlives_the_death_of_either_end, and_postgres);
async fn catching_up_outlives_the_death_of_either_end(engine: Engine) {
    let (cluster, payments, behind) = with_a_member_far_behind(engine).await;
    let follower = 6 - cluster.primary().await - behind;
    for victim in [follower, behind] {
        cluster.restart_member(behind).await;
        let filled = async || cluster.metric(log(behind), "synod_log_filled_bytes_total").await;
        wait_until("history to arrive", async || filled().await > 0.0).await;
        cluster.restart(log(victim)).await;
        cluster.kill_member(behind);
        payments.wait_for_more(LAG_PAYMENTS / 2).await;
    }
    cluster.restart_member(behind).await;
    payments.finish().await.check(&cluster).await;
}
