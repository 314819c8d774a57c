//! A primary pauses for two seconds at 30,000 commits a second, and wakes with 60,000 in flight.

use std::time::Duration;

use synod_client::Lease;
use synod_types::{Batch, Outcome, TurnedAway, TxnId};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep_until};

use super::engine::Chain;
use super::*;

const PAUSE: Duration = Duration::from_secs(2);
const PER_MILLISECOND: u64 = 30;
const IN_FLIGHT: u64 = 60_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_store_has_all_60_000_refused() {
    wakes_to_find_itself_deposed(3, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_member_has_all_60_000_refused() {
    wakes_to_find_itself_deposed(3, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_member_of_five_has_all_60_000_refused() {
    wakes_to_find_itself_deposed(5, true).await;
}

async fn wakes_to_find_itself_deposed(members: u8, log_node_too: bool) {
    let cluster = Cluster::of(members).start_logs().await;
    let (old, new) = (Engine::attach(&cluster, 1).await, Engine::attach(&cluster, 2).await);
    let (lease, mut chain) = run_at_peak(&old).await;
    let (tip, mut expected) = (chain.tip(), read_log(&cluster, 2).await);

    old.set_frozen(true);
    if log_node_too {
        cluster.freeze(log(1));
    }
    let wakes_at = Instant::now() + PAUSE;
    let in_flight: Vec<Batch> =
        (0..IN_FLIGHT / PER_MILLISECOND).map(|_| chain.next(PER_MILLISECOND)).collect();
    // The new primary writes nothing yet, so the old one names exactly the right previous ID.
    assert_eq!(new.acquire().await.0.tip(), tip);
    assert_eq!(in_flight[0].after(), tip);
    sleep_until(wakes_at).await;

    // A frozen log node finds the renewal and the batches waiting, before it can know any better.
    lease.renew();
    in_flight.iter().for_each(|batch| lease.append(batch.clone()).unwrap());
    old.set_frozen(false);
    if log_node_too {
        cluster.wake(log(1));
    }
    let refused = |term: &engine::PrimaryTerm| term.turned_away.iter().map(|(count, _)| count).sum::<u64>();
    old.wait_for("every refusal", |term| (refused(term) == IN_FLIGHT).then_some(())).await;
    for (_, reason) in &old.term.borrow().turned_away {
        assert!(matches!(reason, TurnedAway::LeaseLapsed | TurnedAway::NotPrimary { .. }), "{reason}");
    }
    assert_eq!(old.wait_for("the closing", |term| term.closed_at).await, tip.position);

    // Nor does it help to learn where the log has got to since.
    let (_, later) = run_at_peak_from(&new).await;
    let informed = Chain::new(lease.epoch(), later.tip()).next(1);
    assert!(matches!(old.refusal_of(&lease, &informed).await, TurnedAway::NotPrimary { .. }));

    expected.extend_from_slice(&read_log(&cluster, 2).await[expected.len()..]);
    assert!(expected[tip.position.0 as usize..].iter().all(|id| id.epoch > lease.epoch()));
    assert_logs_are(&cluster, &expected).await;
    for engine in [&old, &new] {
        wait_until("the engines to catch up", async || *engine.applied.lock() == expected).await;
    }
    let ids: Vec<TxnId> = in_flight.iter().flat_map(check).collect();
    for member in cluster.members() {
        assert_outcomes(&cluster, member, &ids, Outcome::Aborted).await;
        assert_outcomes(&cluster, member, &chain.ids(tip.position), Outcome::Committed).await;
    }
}

async fn run_at_peak(engine: &Engine) -> (Lease, Chain) {
    engine.stand();
    run_at_peak_from(engine).await
}

/// Commits at the peak rate for a second, and returns with nothing in flight. A machine that is busy
/// enough to cost the lease meanwhile only makes it start again.
async fn run_at_peak_from(engine: &Engine) -> (Lease, Chain) {
    loop {
        let (lease, mut chain) = engine.granted().await;
        let mut due = interval(Duration::from_millis(1));
        for _ in 0..1000 {
            due.tick().await;
            lease.append(chain.next(PER_MILLISECOND)).unwrap();
        }
        let settled = |term: &engine::PrimaryTerm| {
            (term.has_ended || term.chosen == chain.end()).then_some(term.has_ended)
        };
        if !engine.wait_for("the last commit", settled).await {
            return (lease, chain);
        }
        engine.wait_for("the closing", |term| term.closed_at).await;
        engine.stand();
    }
}

async fn assert_outcomes(cluster: &Cluster, member: u8, ids: &[TxnId], expected: Outcome) {
    let (client, mut askers) = (cluster.client(member), JoinSet::new());
    for share in ids.chunks(ids.len().div_ceil(64)).map(<[_]>::to_vec) {
        let client = client.clone();
        askers.spawn(async move {
            for id in share {
                assert_eq!(client.outcome(id, PATIENCE).await, Ok(expected), "{id} on member {member}");
            }
        });
    }
    askers.join_all().await;
}
