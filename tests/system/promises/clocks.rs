//! A member whose time of day is wrong.

use std::time::Duration;

use synod_cluster::{Knob, Shim};
use synod_types::Timestamp;

use crate::support::*;

for_each_engine!(a_clock_that_is_far_ahead_is_named_and_gives_no_commit_its_time);
async fn a_clock_that_is_far_ahead_is_named_and_gives_no_commit_its_time(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let began = Timestamp::now();
    let ahead = cluster.others(cluster.primary().await)[0];
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    let knobs = synod_cluster::Process::Log(ahead);
    shim.set(knobs, Knob::ClockAheadHours, 1).unwrap();
    cluster.kill_member(ahead);
    for process in [log(ahead), store(ahead)] {
        cluster.spawn_with(process, |command| shim.preload(knobs, command).unwrap());
    }
    let named = format!("Member {ahead}'s clock is 3");
    wait_until("the advice", async || cluster.synod("status").await.stdout.contains(&named)).await;
    let series = format!("synod_log_peer_clock_error_seconds{{peer=\"{ahead}\"}} 3");
    wait_until("the metric", async || cluster.get(log(ahead), "/metrics").await.1.contains(&series)).await;

    cluster.wait_until_settled().await;
    cluster.synod(&format!("switchover --to {ahead}")).await.ok();
    let payments = cluster.pay().await;
    payments.wait_for_more(20).await;
    // The clock also leaps while that member is the primary.
    shim.set(knobs, Knob::ClockAheadHours, 2).unwrap();
    payments.wait_for_more(20).await;
    payments.finish().await.check(&cluster).await;

    let (earliest, latest) = (began.to_string(), Timestamp::now().after(Duration::from_secs(60)).to_string());
    let log = cluster.synod("tail").await.ok();
    let last: serde_json::Value = serde_json::from_str(log.lines().last().unwrap()).unwrap();
    let time = last["time"].as_str().unwrap();
    assert!(
        earliest.as_str() < time && time < latest.as_str(),
        "{time} is not between {earliest} and {latest}"
    );
}
