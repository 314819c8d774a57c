//! Makes a schema change wait for the replicas. Writes of rows never wait here, and nothing waits for a standby.
//!
//! - A replica merges transactions, but pays several fsyncs for each schema change. A member with a slow disk would never
//!   catch up with a stream of them, and would be rebuilt again and again. So while one lags, such a stream is slowed.
//!   A migration is not: it ends, and any member works off a few hundred changes.
//! - A crash can split some statements, which costs that member its rows. The primary runs one while the replicas run
//!   the one before, so a power cut could cost every copy. So such a statement waits until a replica is past the last.
//!   If no replica is running, it is refused.
//! - The same goes for an `ALTER TABLE` where there are foreign keys, since a crash at its end can cost the rows too.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard, RwLockReadGuard};
use synod_runtime::PeerStore;
use synod_types::Position;
use wsrep::{Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::order::Hold;
use crate::park::{RECHECK_PERIOD, WAIT, block_on_unless};
use crate::session;
use crate::state::ProviderState;

/// The time between schema changes while a member lags. One costs it 11 to 46 syncs, so this lets a disk catch up that takes
/// 200 ms for each.
const GAP: Duration = Duration::from_secs(15);
/// How many may come faster than that, one after another. Each [`GAP`] gives one back.
const BURST: u32 = 250;
/// A member is silent while it starts on a checkpoint. After this long it counts as dead.
const LONGEST_START: Duration = Duration::from_secs(120);
const LONGEST_WAIT_WITH_LOCKS: Duration = Duration::from_secs(2);
/// Commits wait as long as the copy does, and that may be waiting for the lock that a view's or a trigger's statement has.
const LONGEST_WAIT_OF_VIEW: Duration = Duration::from_millis(100);
const POLL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Pacing {
    /// Is held until a schema change has begun, so they are judged one at a time.
    pace: Mutex<Pace>,
    /// Is held until its statement has ended. The sequencer alone would let another follow the first record of a build.
    pub turn: Mutex<()>,
    /// Whether, as the last change was let through, the rows would have survived the loss of both this store and another.
    has_third_copy: AtomicBool,
}

/// A token bucket, which every schema change draws on, whether or not a member lags.
#[derive(Default)]
pub struct Pace {
    full_at: Option<Instant>,
    /// Since when a store that was being rebuilt has been silent.
    silent_since: Option<Instant>,
}

impl Pace {
    /// Whether the next change must wait for a store that has yet to run the one at `last`.
    fn is_too_fast(&mut self, now: Instant, stores: &[PeerStore], last: Position) -> bool {
        let is_starting = stores.iter().any(|it| it.is_rebuilding() && !it.is_live);
        self.silent_since = is_starting.then(|| self.silent_since.unwrap_or(now));
        let may_return = self.silent_since.is_some_and(|since| now - since < LONGEST_START);
        let is_empty = self.full_at.is_some_and(|full_at| full_at > now + GAP * (BURST - 1));
        is_empty && stores.iter().any(|it| (it.is_live || may_return) && lags(it, last))
    }

    fn pass(&mut self, now: Instant) {
        self.full_at = Some((self.full_at.unwrap_or(now) + GAP).clamp(now + GAP, now + GAP * BURST));
    }
}

impl Pacing {
    pub fn has_third_copy(&self) -> bool {
        self.has_third_copy.load(SeqCst)
    }

    /// Waits until the thread's statement may be logged, and gives it both locks. `is_safe` says whether a crash in it would leave
    /// this member its rows.
    pub fn wait_for_turn(
        &self,
        provider: &ProviderState,
        thread: &Thread,
        is_safe: impl Fn() -> bool,
    ) -> Result<(Option<MutexGuard<'_, Pace>>, MutexGuard<'_, ()>), ClientError> {
        let holds_locks = session::with(thread, |local| local.session.holds_locks());
        let began = Instant::now();
        // The locks of a statement that waits for a build keep others waiting too.
        let patience = if holds_locks || thread.subject() == Some(Subject::ViewOrTrigger) {
            LONGEST_WAIT_OF_VIEW
        } else {
            Duration::from_secs(thread.lock_wait_seconds())
        };
        let give_up = || {
            let why = "another table is being altered; try again once that has ended";
            (provider.standing.sequencer_for(thread).err())
                .or_else(|| {
                    session::with(thread, |local| local.session.is_evicted()).then(ClientError::aborted)
                })
                .or_else(|| ClientError::of_interruption(thread))
                .or_else(|| {
                    let is_in_vain = began.elapsed() > patience && provider.schema.builds.is_running();
                    is_in_vain.then(|| ClientError::new(client_error::TIMED_OUT, why))
                })
        };
        // The replica that it would wait for may need a checkpoint, which waits for the session's locks.
        let give_up_on_replicas = || {
            let why = "replicas are behind; UNLOCK TABLES, and try again";
            let has_waited_too_long = holds_locks && began.elapsed() > LONGEST_WAIT_WITH_LOCKS;
            give_up().or_else(|| has_waited_too_long.then(|| ClientError::new(client_error::TIMED_OUT, why)))
        };
        let is_paced = !holds_locks || !is_safe();
        let pace = is_paced.then(|| self.wait_for_replicas(provider, give_up_on_replicas, is_safe));
        Ok((pace.transpose()?, lock_unless(&self.turn, give_up)?))
    }

    fn wait_for_replicas(
        &self,
        provider: &ProviderState,
        give_up: impl Fn() -> Option<ClientError> + Copy,
        is_safe: impl Fn() -> bool,
    ) -> Result<MutexGuard<'_, Pace>, ClientError> {
        let began = Instant::now();
        let mut pace = lock_unless(&self.pace, give_up)?;
        let (runtime, wait) =
            (provider.standing.runtime().expect("it is the primary").clone(), provider.config.lease);
        let founded_at = provider.config.founded_at;
        loop {
            // The replicas must be judged by a build's second record.
            while provider.schema.builds.is_running() {
                give_up().map_or(Ok(()), Err)?;
                std::thread::sleep(RECHECK_PERIOD);
            }
            let runtime = runtime.clone();
            let asking = provider.tasks.spawn(async move {
                tokio::join!(runtime.peer_stores(wait), runtime.oldest_useful_copy(founded_at, wait))
            });
            let (mut stores, oldest) = block_on_unless(asking, give_up)?.expect("asking does not panic");
            let last = provider.schema.last_at_risk();
            let is_last_copy = oldest.is_some_and(|oldest| furthest(&stores) < Some(oldest.max(last)));
            // Waiting does not help a store whose disk is full.
            stores.retain(|store| !store.report.is_full);
            let is_early = pace.is_too_fast(Instant::now(), &stores, provider.schema.last_begun());
            let are_behind = are_all_before(&stores, last);
            let is_risky = (are_behind || is_last_copy) && !is_safe();
            if !is_early && !is_risky && !provider.schema.builds.is_running() {
                let copies = stores.iter().filter(|it| has_rows(it) && Some(it.report.applied) >= oldest);
                self.has_third_copy.store(oldest.is_none() || copies.count() > 1, SeqCst);
                pace.pass(Instant::now());
                return Ok(pace);
            }
            let may_catch_up = are_behind && furthest(&stores) >= oldest;
            if is_risky && !may_catch_up && began.elapsed() > WAIT {
                let why = "a crash in this statement could cost the last copy of the rows; try again once a replica runs";
                return Err(ClientError::new(client_error::TIMED_OUT, why));
            }
            give_up().map_or(Ok(()), Err)?;
            std::thread::sleep(POLL);
        }
    }
}

fn lock_unless<T>(
    lock: &Mutex<T>,
    give_up: impl Fn() -> Option<ClientError>,
) -> Result<MutexGuard<'_, T>, ClientError> {
    loop {
        match lock.try_lock_for(RECHECK_PERIOD) {
            Some(guard) => return Ok(guard),
            None => give_up().map_or(Ok(()), Err)?,
        }
    }
}

/// Waits for the last step of a copy of the rows, and lets none begin while the result lives. A change that was logged behind
/// the copy's hold could have a lock for which the copy waits, and neither would ever end.
pub fn keep_copies_off<'a>(
    provider: &'a ProviderState,
    thread: &Thread,
) -> Result<RwLockReadGuard<'a, Vec<Hold<'static>>>, ClientError> {
    let (began, is_of_view) = (Instant::now(), thread.subject() == Some(Subject::ViewOrTrigger));
    let patience = if is_of_view { LONGEST_WAIT_OF_VIEW } else { LONGEST_WAIT_WITH_LOCKS };
    loop {
        match provider.pauses.try_read().filter(|pauses| pauses.is_empty()) {
            Some(pauses) => return Ok(pauses),
            None if began.elapsed() < patience => std::thread::sleep(POLL),
            None => {
                return Err(ClientError::new(
                    client_error::TIMED_OUT,
                    "this member is being copied; try again",
                ));
            }
        }
    }
}

/// Whether the store is catching up, or being rebuilt, and has yet to run the schema change at `change`.
fn lags(store: &PeerStore, change: Position) -> bool {
    let is_behind = store.is_rebuilding() || (store.is_live && !store.stands);
    is_behind && store.report.applied.max(store.report.needed) < change
}

/// Whether there are running stores with rows, and none has finished the schema change at `change`.
fn are_all_before(stores: &[PeerStore], change: Position) -> bool {
    furthest(stores).is_some_and(|applied| applied < change)
}

/// How far the furthest running store with rows has got.
fn furthest(stores: &[PeerStore]) -> Option<Position> {
    stores.iter().filter(|it| has_rows(it)).map(|it| it.report.applied).max()
}

fn has_rows(store: &PeerStore) -> bool {
    store.is_live && !store.is_rebuilding()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn store(applied: u64, needed: u64, is_live: bool, stands: bool) -> [PeerStore; 1] {
        let mut store = PeerStore { report: Default::default(), is_live, stands };
        let report = &mut store.report;
        [report.applied, report.flushed, report.needed] = [applied, applied, needed].map(Position);
        [store]
    }

    #[test]
    fn only_a_stream_is_slowed_and_not_for_ever_by_a_store_that_died_in_its_rebuild() {
        let (mut pace, start, silent) = (Pace::default(), Instant::now(), store(0, 5, false, false));
        let mut let_through = |now| {
            let passes = |_: &u32| {
                !pace.is_too_fast(now, &silent, Position(9)) && {
                    pace.pass(now);
                    true
                }
            };
            (0..1000).take_while(passes).count() as u32
        };
        assert_eq!([start, start + GAP, start + LONGEST_START].map(&mut let_through), [BURST, 1, 1000]);
    }

    #[test]
    fn a_store_that_restarts_on_a_checkpoint_is_waited_for_and_a_dead_one_is_not() {
        for (stores, is_laggard, is_before) in [
            (store(5, 5, true, true), false, true),
            (store(5, 5, true, false), true, true),
            (store(9, 9, true, false), false, false),
            (store(0, 5, false, false), true, false),
            (store(0, 9, true, false), false, false),
            (store(5, 5, false, false), false, false),
        ] {
            let found = (lags(&stores[0], Position(9)), are_all_before(&stores, Position(9)));
            assert_eq!(found, (is_laggard, is_before), "{stores:?}");
        }
    }
}
