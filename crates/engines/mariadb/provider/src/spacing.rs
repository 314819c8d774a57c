//! Makes a schema change wait for the replicas. Writes of rows never wait here.
//!
//! - A replica merges transactions, but pays several fsyncs for each schema change. A member with a slow disk would never
//!   catch up with a stream of them, and would be rebuilt again and again. So while one lags, they are spaced out.
//! - A crash can split some statements, which costs that member its rows. The primary runs one while the replicas run
//!   the one before, so a power cut could cost every copy. So such a statement waits until a replica is past the last.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use synod_runtime::PeerStore;
use synod_types::Position;
use wsrep::Thread;

use crate::failure::Failure;
use crate::member::Member;
use crate::park::{PATIENCE, block_on_unless};
use crate::session;

/// The time between schema changes while a member lags. It lets a disk keep up that takes 200 ms for an fsync.
const GAP: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);

/// When the last schema change was let through. Its lock is held until that has begun, so they pass one at a time.
#[derive(Default)]
pub struct Spacing(Mutex<Option<Instant>>);

impl Spacing {
    /// Waits until the thread's statement may be logged. No other may until the result is dropped.
    pub fn wait_for_turn(
        &self,
        member: &Member,
        thread: &Thread,
        is_atomic: bool,
    ) -> Result<MutexGuard<'_, Option<Instant>>, Failure> {
        let give_up = || {
            (member.sequencer_for(thread).err())
                .or_else(|| session::with(thread, |local| local.session.is_evicted()).then(Failure::aborted))
                .or_else(|| thread.is_interrupted().then(Failure::interrupted))
        };
        let mut last = loop {
            match self.0.try_lock_for(PATIENCE) {
                Some(last) => break last,
                None => give_up().map_or(Ok(()), Err)?,
            }
        };
        let (runtime, wait) = (member.runtime().expect("it is the primary").clone(), member.config.lease);
        loop {
            let runtime = runtime.clone();
            let asking = member.tasks.spawn(async move { runtime.peer_stores(wait).await });
            let mut stores = block_on_unless(asking, give_up)?.expect("asking does not panic");
            // Waiting does not help a store whose disk is full.
            stores.retain(|store| !store.report.is_full);
            let is_early =
                last.is_some_and(|at| at.elapsed() < GAP) && lags(&stores, member.schema.last_begun());
            if !is_early && (is_atomic || !are_all_before(&stores, member.schema.last_non_atomic())) {
                *last = Some(Instant::now());
                return Ok(last);
            }
            std::thread::sleep(POLL);
        }
    }
}

/// Whether a store that is catching up, or being rebuilt, has yet to run the schema change at `change`.
fn lags(stores: &[PeerStore], change: Position) -> bool {
    let mut laggards = stores.iter().filter(|it| it.is_rebuilding() || (it.is_live && !it.stands));
    laggards.any(|it| it.report.applied.max(it.report.needed) < change)
}

/// Whether there are running stores with rows, and none has finished the schema change at `change`.
fn are_all_before(stores: &[PeerStore], change: Position) -> bool {
    let copies = stores.iter().filter(|it| it.is_live && !it.is_rebuilding());
    copies.map(|it| it.report.applied).max().is_some_and(|applied| applied < change)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_restarts_on_a_checkpoint_is_waited_for_and_a_dead_one_is_not() {
        let store = |applied, needed, is_live, stands| {
            let mut store = PeerStore { report: Default::default(), is_live, stands };
            let report = &mut store.report;
            [report.applied, report.flushed, report.needed] = [applied, applied, needed].map(Position);
            [store]
        };
        for (stores, is_laggard, is_before) in [
            (store(5, 5, true, true), false, true),
            (store(5, 5, true, false), true, true),
            (store(9, 9, true, false), false, false),
            (store(0, 5, false, false), true, false),
            (store(0, 9, true, false), false, false),
            (store(5, 5, false, false), false, false),
        ] {
            let found = (lags(&stores, Position(9)), are_all_before(&stores, Position(9)));
            assert_eq!(found, (is_laggard, is_before), "{stores:?}");
        }
    }
}
