//! Keeps the lease of a primary whose own sessions keep it from renewing.
//!
//! A server with a thread for each connection may have a thousand that want a core. The one that renews can then wait for
//! seconds, for a core or for a lock whose holder has none. A failover would not help, since the sessions follow the lease.
//!
//! This process [stays ahead](super::priority) of that crowd. So it renews in the store's place, while it sees the store have hundreds of threads
//! and use CPU. One that is frozen or deadlocked uses none. One whose commit path alone is stuck looks just like a crowded one,
//! so the cover ends in time for a failover within ten seconds. See `journal/crowded-cores.md`.

use std::time::Duration;

use synod_client::{ProcessId, ProcessState};
use synod_paxos::Time;
use synod_types::Position;
use tokio::time::{Instant, sleep};

use super::priority::RaisedPriority;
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

/// A look that is this late shows that the crowd holds up this process too.
const LATE_LOOK: Duration = Duration::from_millis(20);

/// This process keeps a raised priority for so long after the last sign of a crowd.
const RAISED_FOR: Duration = Duration::from_secs(30);

/// Covers for the attached store, which is `process`, until it is dropped.
pub async fn run(node: Shared, process: ProcessId) {
    let (mut views, me) = (node.look(|node, _| node.view.subscribe()), node.config.member);
    while views.wait_for(|view| view.primary == Some(me)).await.is_ok() {
        tokio::select! {
            () = cover_primary(&node, process) => {}
            _ = views.wait_for(|view| view.primary != Some(me)) => {}
        }
    }
}

async fn cover_primary(node: &Shared, process: ProcessId) {
    let interval = node.config.lease / LOOKS_PER_PERIOD;
    let (mut before, mut last_commit) = (None, (Position(0), Time::ZERO));
    let (mut priority, mut crowded_at) = (None, Instant::now());
    loop {
        let due = Instant::now() + interval;
        sleep(interval).await;
        priority.take_if(|_| crowded_at.elapsed() > RAISED_FOR);
        let late = node.look(|node, now| {
            let chosen = node.core.base().tip.position;
            if chosen != last_commit.0 {
                last_commit = (chosen, now);
            }
            let store = node.store.as_ref().filter(|store| now >= store.renewed_at + interval)?;
            Some((store.lease()?, last_known_well(last_commit.1, store.renewed_at)))
        });
        let is_held_up =
            late.is_some() || due.elapsed() >= LATE_LOOK || node.look(|node, _| node.core.is_starved());
        if !is_held_up && priority.is_none() {
            before = None;
            continue;
        }
        // The kernel may have to wait for the store's own locks.
        let state = node.background.spawn_blocking(move || process.state()).await.ok().flatten();
        let has_crowd = state.is_some_and(|it| it.threads >= LEAST_THREADS);
        node.update(|node, _| node.core.set_store_crowded(has_crowd));
        if has_crowd && is_held_up {
            priority.get_or_insert_with(RaisedPriority::new);
            crowded_at = Instant::now();
        }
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
