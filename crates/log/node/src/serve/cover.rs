//! Keeps the lease of a primary whose own sessions keep it from renewing.
//!
//! A server with a thread for each connection may have a thousand that want a core. The one that renews can then wait for
//! seconds, for a core or for a lock whose holder has none. A failover would not help, since the sessions follow the lease.
//!
//! This process is not in that crowd. So it renews in the store's place, while it sees the store have hundreds of threads
//! and use CPU. One that is frozen or deadlocked uses none. One whose commit path alone is stuck looks just like a crowded one,
//! so the cover ends in time for a failover within ten seconds. See `journal/crowded-cores.md`.

use std::time::Duration;

use synod_client::{ProcessId, ProcessState};
use synod_paxos::Time;
use synod_types::Position;
use tokio::time::sleep;

use crate::node::Shared;

const LEAST_THREADS: u64 = 200;

/// A lease that this node renews has run out this long after the last commit. That leaves three seconds for the takeover.
const LONGEST_OUTAGE: Duration = Duration::from_secs(7);

/// A store that renews has not been stuck for longer than this, or its own watchdog would have ended its term.
const NOTICED_WITHIN: Duration = Duration::from_secs(5);

/// For this long after its last commit, routers' complaints do not count against a crowded store. They need three seconds more.
const EXCUSED_FOR: Duration = Duration::from_secs(4);

/// An idle primary renews ten times in a period, so one that has not since the last look is late.
const LOOKS_PER_PERIOD: u32 = 8;

/// Covers for the attached store, which is `process`, until it is dropped.
pub async fn run(node: Shared, process: ProcessId) {
    let (interval, me) = (node.config.lease / LOOKS_PER_PERIOD, node.config.member);
    let (mut views, mut before) = (node.look(|node, _| node.view.subscribe()), None);
    let mut last_commit = (Position(0), Time::ZERO);
    while views.wait_for(|view| view.primary == Some(me)).await.is_ok() {
        sleep(interval).await;
        let late = node.look(|node, now| {
            let chosen = node.core.base().tip.position;
            if chosen != last_commit.0 {
                last_commit = (chosen, now);
            }
            let store = node.store.as_ref().filter(|store| now >= store.renewed_at + interval)?;
            Some((store.lease()?, last_known_well(last_commit.1, store.renewed_at)))
        });
        if late.is_none() && !node.look(|node, _| node.core.is_starved()) {
            before = None;
            continue;
        }
        // The kernel may have to wait for the store's own locks.
        let state = node.background.spawn_blocking(move || process.state()).await.ok().flatten();
        node.update(|node, _| {
            node.core.set_store_crowded(state.is_some_and(|it| it.threads >= LEAST_THREADS))
        });
        let states = std::mem::replace(&mut before, state).zip(state);
        if let Some((epoch, well_at)) = late
            && states.is_some_and(|(before, now)| is_crowded(before, now))
        {
            node.update(|node, now| {
                if now + node.core.config().lease <= well_at + LONGEST_OUTAGE {
                    node.store.iter_mut().for_each(|store| store.crowded_until = well_at + EXCUSED_FOR);
                    // This fails if the lease has ended meanwhile, and it then stays so.
                    let _ = node.core.renew(now, epoch);
                }
            });
        }
    }
}

/// The earliest time at which an outage can have begun. A store without commits may just have been idle.
fn last_known_well(committed_at: Time, renewed_at: Time) -> Time {
    committed_at.clamp(renewed_at.saturating_sub(NOTICED_WITHIN), renewed_at)
}

fn is_crowded(before: ProcessState, now: ProcessState) -> bool {
    now.threads >= LEAST_THREADS && now.ticks > before.ticks && !now.is_stopped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_counts_from_the_last_commit_unless_the_store_has_long_been_idle() {
        let well_at =
            |committed_at| last_known_well(Time::from_secs(committed_at), Time::from_secs(60)).as_secs();
        assert_eq!([0, 58, 61].map(well_at), [55, 58, 60]);
    }

    #[test]
    fn only_a_store_with_many_threads_that_runs_is_covered() {
        let before = ProcessState { is_stopped: false, threads: 2000, ticks: 70 };
        let running = ProcessState { ticks: 73, ..before };
        assert!(is_crowded(before, running));
        assert!(!is_crowded(before, before));
        assert!(!is_crowded(before, ProcessState { is_stopped: true, ..running }));
        assert!(!is_crowded(before, ProcessState { threads: 90, ..running }));
    }
}
