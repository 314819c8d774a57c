//! Row locks, unchosen versions and hot rows, in one table, so that one lookup serves all three.
//!
//! The engine is up to date for any row that is not here.
//!
//! A freed lock is handed to the first waiter. The runtime runs a task that has just been woken
//! next, on the same thread, so the writers of a hot row follow each other through one warm cache.

use std::hash::BuildHasher;
use std::time::Duration;

use hashbrown::DefaultHashBuilder;
use parking_lot::{Mutex, MutexGuard};
use synod_types::Position;
use tokio::sync::oneshot;

use super::shard::{Leaving, Shard};
use super::waits::{Owner, Waits};
use crate::data::Version;
use crate::{Error, Key, Result};

/// Enough that threads rarely meet, and that growing one shard is a short pause.
const SHARDS: usize = 256;

pub(crate) struct RowTable {
    shards: Box<[Padded]>,
    /// Locked after a shard, never before.
    waits: Mutex<Waits>,
    hasher: DefaultHashBuilder,
    shard_budget: usize,
}

#[derive(Default)]
#[repr(align(128))]
struct Padded(Mutex<Shard>);

/// A lock that is held, or wanted. Dropping it gives up either, so no cancelled wait leaks a lock.
pub(crate) struct Claim<'a> {
    table: &'a RowTable,
    key: &'a Key,
    owner: Owner,
    /// The row, if it was in memory when the lock was granted.
    pub version: Option<Version>,
    /// Whether someone else held it at first.
    pub waited: bool,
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

enum Attempt {
    Granted(Option<Version>),
    Queued(oneshot::Receiver<Option<Version>>),
}

impl RowTable {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Padded::default()).collect(),
            waits: Mutex::default(),
            hasher: DefaultHashBuilder::default(),
            shard_budget: budget_bytes / SHARDS,
        }
    }

    /// Locks a row that `owner` does not hold, waiting in line for at most `patience`.
    pub async fn lock<'a>(&'a self, key: &'a Key, owner: Owner, patience: Duration) -> Result<Claim<'a>> {
        let attempt = self.attempt(key, owner)?;
        let waited = matches!(attempt, Attempt::Queued(_));
        let mut claim = Claim { table: self, key, owner, version: None, waited };
        claim.version = match attempt {
            Attempt::Granted(version) => version,
            Attempt::Queued(granted) => {
                // Boxed, to keep a timer that is rarely needed out of every session's future.
                let granted = Box::pin(tokio::time::timeout(patience, granted)).await;
                granted.map_err(|_| Error::LockTimeout)?.map_err(|_| Error::NotPrimary)?
            }
        };
        Ok(claim)
    }

    fn attempt(&self, key: &Key, owner: Owner) -> Result<Attempt> {
        let (hash, mut shard) = self.shard(key);
        let Some(slot) = shard.find(hash, key) else {
            shard.admit(hash, key.clone(), owner);
            return Ok(Attempt::Granted(None));
        };
        slot.wanted = true;
        let Some(holder) = slot.holder else {
            slot.holder = Some(owner);
            return Ok(Attempt::Granted(slot.version.clone()));
        };
        slot.contended = true;
        self.waits.lock().join(key, holder, owner).map(Attempt::Queued)
    }

    /// Passes `owner`'s lock to the next in line, or takes `owner` out of the line. The engine
    /// holds every position up to `written`.
    pub fn release(&self, key: &Key, owner: Owner, leaving: Option<Leaving>, written: Position) {
        let (hash, mut shard) = self.shard(key);
        // A deposed primary's table is emptied under its transactions' feet.
        let Some(slot) = shard.vacate(hash, key, owner, leaving) else { return };
        if slot.holder.is_some() {
            return self.waits.lock().leave(key, owner);
        }
        let next = if slot.contended { self.waits.lock().hand_over(key) } else { None };
        slot.contended = next.is_some();
        let Some((next, grant)) = next else { return shard.sweep(written, self.shard_budget) };
        slot.holder = Some(next);
        let version = slot.version.clone();
        drop(shard);
        // If the waiter has just given up, its claim is about to release the lock again.
        _ = grant.send(version);
    }

    pub fn holds(&self, key: &Key) -> bool {
        let (hash, mut shard) = self.shard(key);
        shard.find(hash, key).is_some()
    }

    pub fn end_waits(&self) {
        self.waits.lock().end();
    }

    pub fn clear(&self) {
        for shard in &self.shards {
            let _freed_outside_the_lock = std::mem::take(&mut *shard.0.lock());
        }
    }

    fn shard(&self, key: &Key) -> (u64, MutexGuard<'_, Shard>) {
        let hash = self.hasher.hash_one(key.as_bytes());
        // Within a shard, the table uses the lowest and the highest bits.
        (hash, self.shards[(hash >> 32) as usize % SHARDS].0.lock())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    const OWNER: Owner = Owner(std::num::NonZeroU64::MIN);

    /// Writes row `id` at `position`, and returns what the table held for it.
    async fn write(table: &RowTable, id: u64, position: u64, written: u64) -> Option<Version> {
        let key = Key::from_bytes(&id.to_be_bytes());
        let mut claim = table.lock(&key, OWNER, Duration::ZERO).await.unwrap();
        let found = claim.version.take();
        claim.keep();
        let version = Version { position: Position(position), row: Some(Row::from_bytes(&[0; 100])) };
        table.release(&key, OWNER, Some(Leaving { version, existed: true }), Position(written));
        found
    }

    #[tokio::test]
    async fn unwritten_versions_stay_whatever_the_budget() {
        let table = RowTable::new(0);
        for id in 1..=10_000 {
            write(&table, id, id, 0).await;
        }
        for id in 1..=10_000 {
            assert_eq!(write(&table, id, 10_000 + id, 0).await.unwrap().position, Position(id));
        }
    }

    #[tokio::test]
    async fn a_hot_row_outlives_a_stream_of_cold_ones_within_the_budget() {
        let table = RowTable::new(4 << 20);
        write(&table, 0, 1, 1).await;
        for id in 1..200_000 {
            write(&table, id, id, id).await;
            assert!(id % 100 != 0 || write(&table, 0, id, id).await.is_some());
        }
        let bytes: usize = table.shards.iter().map(|shard| shard.0.lock().bytes).sum();
        assert!(bytes < 5 << 20, "{bytes} bytes");
    }
}
