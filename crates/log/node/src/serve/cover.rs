//! Keeps the lease of a primary whose own sessions keep it from renewing.
//!
//! A server with a thread for each connection may have a thousand that want a core. The one that renews can then wait for
//! seconds, for a core or for a lock whose holder has none. A failover would not help, since the sessions follow the lease.
//!
//! This process is not in that crowd. So it renews in the store's place, while it sees the store have hundreds of threads
//! and use CPU. One that is frozen or deadlocked uses none. See `journal/crowded-cores.md`.

use std::time::Duration;

use synod_client::{ProcessId, ProcessState};
use tokio::time::sleep;

use crate::node::Shared;

const LEAST_THREADS: u64 = 200;

/// A store that has not renewed for this long is taken to be stuck, unless as many threads as make a crowd have waited
/// for a core meanwhile. Even then there is a limit.
const STUCK_AFTER: Duration = Duration::from_secs(8);
const LONGEST_COVER: Duration = Duration::from_secs(60);

/// An idle primary renews ten times in a period, so one that has not since the last look is late.
const LOOKS_PER_PERIOD: u32 = 8;

/// Covers for the attached store, which is `process`, until it is dropped.
pub async fn run(node: Shared, process: ProcessId) {
    let (interval, me) = (node.config.lease / LOOKS_PER_PERIOD, node.config.member);
    let (mut views, mut before) = (node.look(|node, _| node.view.subscribe()), None);
    let mut crowd_seen_at = Duration::ZERO;
    while views.wait_for(|view| view.primary == Some(me)).await.is_ok() {
        sleep(interval).await;
        let late_in = node.look(|node, now| {
            let store = node.store.as_ref()?;
            let is_stuck = now >= store.renewed_at.max(crowd_seen_at) + STUCK_AFTER;
            store
                .lease()
                .filter(|_| !is_stuck && (interval..LONGEST_COVER).contains(&(now - store.renewed_at)))
        });
        let Some(epoch) = late_in else {
            before = None;
            continue;
        };
        if runnable_threads() >= Some(LEAST_THREADS) {
            crowd_seen_at = node.look(|_, now| now);
        }
        // The kernel may have to wait for the store's own locks.
        let state = node.background.spawn_blocking(move || process.state()).await.ok().flatten();
        if std::mem::replace(&mut before, state)
            .zip(state)
            .is_some_and(|(before, now)| is_crowded(before, now))
        {
            // This fails if the lease has ended meanwhile, and it then stays so.
            let _ = node.update(|node, now| {
                node.store.iter_mut().for_each(|store| store.crowded_until = now + STUCK_AFTER);
                node.core.renew(now, epoch)
            });
        }
    }
}

/// On the whole machine, since a count for one process takes a read for each of its threads.
fn runnable_threads() -> Option<u64> {
    std::fs::read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(3)?.parse().ok()
}

fn is_crowded(before: ProcessState, now: ProcessState) -> bool {
    now.threads >= LEAST_THREADS && now.ticks > before.ticks && !now.is_stopped
}

#[cfg(test)]
mod tests {
    use super::*;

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
