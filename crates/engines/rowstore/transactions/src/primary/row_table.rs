//! Row locks, unchosen versions and hot rows, in one table, so that one lookup serves all three.
//!
//! The engine is up to date for any row that is not here.
//!
//! A transaction that arrives whole holds its locks for some microseconds, which is less than it costs to
//! sleep and be woken. So a waiter first spins, on rows where spinning has lately got someone the lock.
//!
//! A lock is exclusive, except that transactions which only add to a hot row share it: see
//! [`escrow`](super::escrow).

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hashbrown::DefaultHashBuilder;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use synod_types::Position;

use super::shard::{ReleasedRow, RowSlot, Shard};
use super::waits::{Owner, Sleeper, Ticket, Waiter, Waits, Wakeup};
use crate::brief_mutex::BriefMutex;
use crate::data::Version;
use crate::{Error, Key, Result};

/// There are enough stripes that threads rarely contend for one, and that growing one's shard is a short
/// pause.
const STRIPES: usize = 256;

/// A shard this far over its budget is swept again without waiting for its next release, which may
/// be long in coming. Small rows that are not written yet stay below it, so payments never pay for that.
const OVERFULL_BYTES: usize = 32 << 10;

/// How long a waiter spins, which is enough for a running holder to finish a few statements.
const SPIN: Duration = Duration::from_micros(30);

/// Once spinning has failed this many times running, only one wait in this many tries it. The lock of
/// such a row is being held across round trips to a client.
const VAIN_WAITS: u8 = 16;

pub(crate) struct RowTable {
    stripes: Box<[Stripe]>,
    /// To avoid deadlock, this is locked after a shard and never before.
    waits: BriefMutex<Waits>,
    /// The stripes that their last sweep left overfull. This too is locked after a shard and never
    /// before.
    overfull: Mutex<BTreeSet<usize>>,
    hasher: DefaultHashBuilder,
    shard_budget: usize,
    meetings_until_hot: u16,
}

#[derive(Default)]
#[repr(align(128))]
struct Stripe {
    shard: BriefMutex<Shard>,
    /// Counts releases, so that spinning need not take the shard from the holder.
    releases: AtomicU32,
    /// Lets the sharers of a row commit one at a time. It is locked before any shard, and the sequencer.
    latch: BriefMutex<()>,
}

/// A lock that is held, or wanted. Dropping it gives up either, so no cancelled wait leaks a lock.
pub(crate) struct Claim<'a> {
    table: &'a RowTable,
    key: &'a Key,
    owner: Owner,
    /// The row, if it was in memory when the lock was granted.
    pub version: Option<Version>,
    /// Whether someone else held it at first.
    pub waited: bool,
    /// Whether others may hold it too.
    pub shared: bool,
}

impl Claim<'_> {
    /// Keeps the lock. The owner must [`RowTable::release`] it.
    pub fn keep(mut self) {
        self.version = None;
        std::mem::forget(self);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.table.release(self.key, self.owner, None, Position(0));
    }
}

enum LockAttempt {
    Granted { version: Option<Version>, spun: bool, shared: bool },
    Asleep(Wakeup),
}

impl RowTable {
    pub fn new(budget_bytes: usize, meetings_until_hot: u16) -> Self {
        Self {
            stripes: (0..STRIPES).map(|_| Stripe::default()).collect(),
            waits: BriefMutex::default(),
            overfull: Mutex::default(),
            hasher: DefaultHashBuilder::default(),
            shard_budget: budget_bytes / STRIPES,
            meetings_until_hot,
        }
    }

    /// Locks a row that `waiter` does not hold, or upgrades its share of one, waiting for at most `timeout`.
    pub async fn lock<'a>(
        &'a self,
        key: &'a Key,
        waiter: Waiter<'_>,
        timeout: Duration,
    ) -> Result<Claim<'a>> {
        let mut claim =
            Claim { table: self, key, owner: waiter.owner, version: None, waited: true, shared: false };
        (claim.version, claim.shared) = match self.attempt(key, waiter, None)? {
            LockAttempt::Granted { version, spun, shared } => {
                claim.waited = spun;
                (version, shared)
            }
            LockAttempt::Asleep(woken) => {
                // The future is boxed, to keep a timer that is rarely needed out of every session's
                // future.
                let granted = Box::pin(tokio::time::timeout(timeout, self.sleep(key, waiter, woken)));
                granted.await.map_err(|_| Error::LockTimeout)??
            }
        };
        Ok(claim)
    }

    /// Locks a row only if the table has no slot for it, and so never waits.
    pub fn lock_if_absent<'a>(&'a self, key: &'a Key, owner: Owner) -> Option<Claim<'a>> {
        let (hash, stripe) = self.stripe(key);
        let mut shard = stripe.shard.lock();
        shard.find(hash, key).is_none().then(|| {
            shard.admit(hash, key.clone(), owner);
            Claim { table: self, key, owner, version: None, waited: false, shared: false }
        })
    }

    async fn sleep(
        &self,
        key: &Key,
        waiter: Waiter<'_>,
        mut woken: Wakeup,
    ) -> Result<(Option<Version>, bool)> {
        loop {
            let ticket = woken.await.map_err(|_| Error::NotPrimary)??;
            match self.attempt(key, waiter, Some(ticket))? {
                LockAttempt::Granted { version, shared, .. } => return Ok((version, shared)),
                LockAttempt::Asleep(again) => woken = again,
            }
        }
    }

    fn attempt(&self, key: &Key, waiter: Waiter<'_>, ticket: Option<Ticket>) -> Result<LockAttempt> {
        let (hash, stripe) = self.stripe(key);
        let (has_slept, mut spin_until) = (ticket.is_some(), None);
        loop {
            let mut shard = stripe.shard.lock();
            let Some(slot) = shard.find(hash, key) else {
                shard.admit(hash, key.clone(), waiter.owner);
                return Ok(LockAttempt::Granted { version: None, spun: false, shared: false });
            };
            slot.wanted = true;
            let spun = spin_until.is_some();
            if !waiter.increments.is_empty() && !has_slept && !spun {
                slot.count_adder(self.meetings_until_hot);
            }
            if let Some(to_wake) = self.grant(slot, key, waiter, has_slept) {
                if spun {
                    slot.vain_waits = 0;
                }
                let (version, shared) = (slot.version.clone(), slot.holder.is_none());
                drop(shard);
                to_wake.into_iter().for_each(Sleeper::wake);
                return Ok(LockAttempt::Granted { version, spun, shared });
            }
            let now = Instant::now();
            if !spun && count_wait(&mut slot.vain_waits) {
                spin_until = Some(now + SPIN);
            }
            let Some(deadline) = spin_until.filter(|deadline| now < *deadline) else {
                slot.contended = true;
                let holders = slot.holders().collect();
                return self.waits.lock().join(key, holders, waiter, ticket).map(LockAttempt::Asleep);
            };
            let seen = stripe.releases.load(Relaxed);
            drop(shard);
            while stripe.releases.load(Relaxed) == seen && Instant::now() < deadline {
                std::hint::spin_loop();
            }
        }
    }

    /// Gives `waiter` the lock or a share of it, if it may have either now. Returns the sleepers that may
    /// share it too.
    fn grant(
        &self,
        slot: &mut RowSlot,
        key: &Key,
        waiter: Waiter<'_>,
        has_slept: bool,
    ) -> Option<VecDeque<Sleeper>> {
        let Waiter { owner, increments, .. } = waiter;
        let alone = slot.holders().all(|holder| holder == owner);
        // Newcomers stay out while anyone sleeps, or the sharers might never all be gone.
        let may_share = alone || (slot.holder.is_none() && (has_slept || !slot.contended));
        let shared = may_share && !increments.is_empty() && slot.share(owner, increments);
        match (shared, alone) {
            (true, _) => {}
            (false, true) => {
                slot.unshare(owner);
                slot.holder = Some(owner);
            }
            (false, false) => return None,
        }
        let mut to_wake = VecDeque::new();
        if slot.contended {
            let mut waits = self.waits.lock();
            if shared && alone {
                to_wake = waits.adders(key);
            }
            slot.contended = waits.taken(key, slot.holders());
        }
        Some(to_wake)
    }

    /// Keeps other sharers of `keys` from committing. Hold it from reading their [`version`](Self::version)s
    /// until they are released.
    pub fn latch<'k>(&self, keys: impl Iterator<Item = &'k Key>) -> SmallVec<[MutexGuard<'_, ()>; 4]> {
        let mut stripes: SmallVec<[_; 4]> = keys.map(|key| index_of(self.stripe(key).0)).collect();
        stripes.sort_unstable();
        stripes.dedup();
        stripes.into_iter().map(|index| self.stripes[index].latch.lock()).collect()
    }

    /// The newest version of a row that is shared.
    pub fn version(&self, key: &Key) -> Option<Version> {
        let (hash, stripe) = self.stripe(key);
        stripe.shard.lock().find(hash, key)?.version.clone()
    }

    /// Notes that somebody who added to a row has needed it to itself.
    pub fn chill(&self, key: &Key) {
        let (hash, stripe) = self.stripe(key);
        if let Some(RowSlot { escrow: Some(escrow), .. }) = stripe.shard.lock().find(hash, key) {
            escrow.chill();
        }
    }

    /// Frees `owner`'s lock, or takes `owner` out of the line for it. The engine holds every
    /// position up to `written`.
    pub fn release(&self, key: &Key, owner: Owner, released: Option<ReleasedRow>, written: Position) {
        let (hash, stripe) = self.stripe(key);
        let mut shard = stripe.shard.lock();
        let held = released.is_some();
        // The slot may be gone, because a deposed primary's table is emptied while its transactions still
        // run.
        let Some(slot) = shard.vacate(hash, key, owner, released) else { return };
        let mut next = None;
        if slot.contended {
            let mut waits = self.waits.lock();
            if !held {
                waits.leave(key, owner);
            }
            // This also runs when `owner` was woken and then gave up, so that the next sleeper is not
            // forgotten.
            if slot.is_free() {
                next = waits.next(key);
                slot.holder = next.as_ref().and_then(|sleeper| sleeper.next_holder());
                slot.contended = next.is_some();
            } else if let Some(last) = slot.sole_holder().filter(|_| held) {
                // The last sharer may be waiting to upgrade.
                next = waits.leave(key, last);
            }
        }
        self.sweep(index_of(hash), &mut shard, written);
        drop(shard);
        stripe.releases.fetch_add(1, Relaxed);
        if let Some(sleeper) = next {
            sleeper.wake();
        }
    }

    /// Lets go of large rows that the engine has taken since they were released.
    pub fn sweep_overfull(&self, written: Position) {
        let overfull = std::mem::take(&mut *self.overfull.lock());
        for index in overfull {
            self.sweep(index, &mut self.stripes[index].shard.lock(), written);
        }
    }

    fn sweep(&self, index: usize, shard: &mut Shard, written: Position) {
        shard.sweep(written, self.shard_budget);
        if shard.bytes > self.shard_budget + OVERFULL_BYTES {
            self.overfull.lock().insert(index);
        }
    }

    pub fn holds(&self, key: &Key) -> bool {
        let (hash, stripe) = self.stripe(key);
        stripe.shard.lock().find(hash, key).is_some()
    }

    pub fn end_waits(&self) {
        self.waits.lock().end();
    }

    pub fn has_waits(&self) -> bool {
        !self.waits.lock().is_empty()
    }

    pub fn clear(&self) {
        for stripe in &self.stripes {
            let _freed_outside_the_lock = std::mem::take(&mut *stripe.shard.lock());
        }
    }

    fn stripe(&self, key: &Key) -> (u64, &Stripe) {
        let hash = self.hasher.hash_one(key.as_bytes());
        (hash, &self.stripes[index_of(hash)])
    }
}

/// Within a shard, the table uses the lowest and the highest bits.
fn index_of(hash: u64) -> usize {
    (hash >> 32) as usize % STRIPES
}

/// Counts one more wait for a row, and says whether it should begin by spinning.
fn count_wait(vain_waits: &mut u8) -> bool {
    *vain_waits = if *vain_waits >= 2 * VAIN_WAITS { VAIN_WAITS + 1 } else { *vain_waits + 1 };
    *vain_waits <= VAIN_WAITS || *vain_waits == 2 * VAIN_WAITS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    const OWNER: Owner = Owner(std::num::NonZeroU64::MIN);

    /// Writes row `id` at `position`, and returns what the table held for it.
    async fn write(table: &RowTable, id: u64, position: u64, written: u64) -> Option<Version> {
        let key = Key::from_bytes(&id.to_be_bytes());
        let mut claim = table
            .lock(&key, Waiter { owner: OWNER, work: 0, increments: &[] }, Duration::ZERO)
            .await
            .unwrap();
        let found = claim.version.take();
        claim.keep();
        let version = Version { position: Position(position), row: Some(Row::from_bytes(&[0; 100])) };
        table.release(&key, OWNER, Some(ReleasedRow { version, existed: true }), Position(written));
        found
    }

    #[tokio::test]
    async fn unwritten_versions_stay_whatever_the_budget() {
        let table = RowTable::new(0, 1);
        for id in 1..=10_000 {
            write(&table, id, id, 0).await;
        }
        for id in 1..=10_000 {
            assert_eq!(write(&table, id, 10_000 + id, 0).await.unwrap().position, Position(id));
        }
    }

    #[tokio::test]
    async fn rows_that_were_only_read_keep_to_the_budget_behind_inserts_that_are_not_written() {
        let table = RowTable::new(4 << 20, 1);
        for id in 0..100_000_u64 {
            let (key, existed) = (Key::from_bytes(&id.to_be_bytes()), id >= 2_000);
            let waiter = Waiter { owner: OWNER, work: 0, increments: &[] };
            table.lock(&key, waiter, Duration::ZERO).await.unwrap().keep();
            let position = Position(if existed { 1 } else { 2 });
            let version = Version { position, row: Some(Row::from_bytes(&[0; 100])) };
            table.release(&key, OWNER, Some(ReleasedRow { version, existed }), Position(1));
        }
        let bytes: usize = table.stripes.iter().map(|stripe| stripe.shard.lock().bytes).sum();
        assert!(bytes < 5 << 20, "{bytes} bytes");
    }

    #[tokio::test]
    async fn a_hot_row_outlives_a_stream_of_cold_ones_within_the_budget() {
        let table = RowTable::new(4 << 20, 1);
        write(&table, 0, 1, 1).await;
        for id in 1..200_000 {
            write(&table, id, id, id).await;
            assert!(id % 100 != 0 || write(&table, 0, id, id).await.is_some());
        }
        let bytes: usize = table.stripes.iter().map(|stripe| stripe.shard.lock().bytes).sum();
        assert!(bytes < 5 << 20, "{bytes} bytes");
    }
}
