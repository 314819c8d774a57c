//! Row locks, unchosen versions and hot rows, in one table, so that one lookup serves all three.
//!
//! A row stays here while it is locked and until its newest version is in the engine. So the
//! engine is up to date for any row that is not here. Beyond that the table is a cache: a row that
//! was only inserted leaves as soon as it may, and the others compete for the memory.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::{Mutex, MutexGuard};
use synod_types::Position;
use tokio::sync::oneshot;

use super::waits::{Owner, Waits};
use crate::data::Version;
use crate::{Error, Key, Result};

/// Enough that threads rarely meet, and that growing one shard is a short pause.
const SHARDS: usize = 256;

/// A slot's cost beyond its key and row: spare room in the table, and the row's allocation.
const SLOT_OVERHEAD_BYTES: usize = 2 * size_of::<Slot>() + 32;

/// How many slots each release looks at in each queue. More than one, so that the queues shrink.
const SWEEP_STEPS: usize = 4;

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

/// Every slot's hash is in one of the two queues.
#[derive(Default)]
struct Shard {
    slots: HashTable<Slot>,
    newcomers: VecDeque<u64>,
    regulars: VecDeque<u64>,
    bytes: usize,
}

struct Slot {
    hash: u64,
    key: Key,
    /// `None` until the first holder has read it from the engine.
    version: Option<Version>,
    holder: Option<Owner>,
    /// Whether anyone may be waiting, so that most releases can leave `waits` alone.
    contended: bool,
    /// Whether it has shown that it is worth keeping since a sweep last passed it.
    wanted: bool,
}

impl Slot {
    fn bytes(&self) -> usize {
        SLOT_OVERHEAD_BYTES + self.key.as_bytes().len() + self.version.as_ref().map_or(0, Version::bytes)
    }

    fn is_unwritten(&self, written: Position) -> bool {
        self.version.as_ref().is_some_and(|version| version.position > written)
    }
}

/// A lock that is held, or wanted. Dropping it gives up either, so no cancelled wait leaks a lock.
pub(crate) struct Claim<'a> {
    table: &'a RowTable,
    key: &'a Key,
    owner: Owner,
    /// The row, if it was in memory when the lock was granted.
    pub version: Option<Version>,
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

/// A lock is granted at once, or later through a channel.
enum Attempt {
    Granted(Option<Version>),
    Queued(oneshot::Receiver<Option<Version>>),
}

/// What the last holder of a lock leaves in its row.
pub(crate) struct Leaving {
    pub version: Version,
    /// Whether the row existed before the holder came.
    pub existed: bool,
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
        let mut claim = Claim { table: self, key, owner, version: None };
        claim.version = match attempt {
            Attempt::Granted(version) => version,
            Attempt::Queued(granted) => {
                let granted =
                    tokio::time::timeout(patience, granted).await.map_err(|_| Error::LockTimeout)?;
                granted.map_err(|_| Error::NotPrimary)?
            }
        };
        Ok(claim)
    }

    fn attempt(&self, key: &Key, owner: Owner) -> Result<Attempt> {
        let (hash, mut shard) = self.shard(key);
        let Some(slot) = shard.slots.find_mut(hash, |slot| slot.key == *key) else {
            let holder = Some(owner);
            shard.admit(Slot {
                hash,
                key: key.clone(),
                version: None,
                holder,
                contended: false,
                wanted: false,
            });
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
    pub fn release(&self, key: &Key, owner: Owner, outcome: Option<Leaving>, written: Position) {
        let (hash, mut guard) = self.shard(key);
        let shard = &mut *guard;
        // A deposed primary's table is emptied under its transactions' feet.
        let Some(slot) = shard.slots.find_mut(hash, |slot| slot.key == *key) else { return };
        if slot.holder != Some(owner) {
            return self.waits.lock().leave(key, owner);
        }
        if let Some(Leaving { version, existed }) = outcome {
            shard.bytes += version.bytes();
            shard.bytes -= slot.version.replace(version).as_ref().map_or(0, Version::bytes);
            slot.wanted |= existed;
        }
        let next = if slot.contended { self.waits.lock().hand_over(key) } else { None };
        slot.holder = next.as_ref().map(|(owner, _)| *owner);
        slot.contended = next.is_some();
        match next {
            Some((_, grant)) => {
                let version = slot.version.clone();
                drop(guard);
                // If the waiter has just given up, its claim is about to release the lock again.
                _ = grant.send(version);
            }
            None => shard.sweep(written, self.shard_budget),
        }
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

impl Shard {
    fn admit(&mut self, slot: Slot) {
        self.bytes += slot.bytes();
        self.newcomers.push_back(slot.hash);
        self.slots.insert_unique(slot.hash, slot, |slot| slot.hash);
    }

    fn sweep(&mut self, written: Position, budget: usize) {
        for _ in 0..SWEEP_STEPS {
            let Some(&hash) = self.newcomers.front() else { break };
            let slot = self.slots.find(hash, |slot| slot.hash == hash).expect("queued hashes have slots");
            if !slot.wanted && slot.is_unwritten(written) {
                // Those behind it are newer still.
                break;
            }
            self.newcomers.pop_front();
            self.evict_or_keep(hash, written);
        }
        // Only looking counts as a step, so that a large row can push out many small ones.
        let mut kept = 0;
        while self.bytes > budget && kept < SWEEP_STEPS {
            let Some(hash) = self.regulars.pop_front() else { break };
            kept += usize::from(self.evict_or_keep(hash, written));
        }
    }

    /// Returns whether the slot was kept, at the back of the regulars.
    fn evict_or_keep(&mut self, hash: u64, written: Position) -> bool {
        let Ok(mut entry) = self.slots.find_entry(hash, |slot| slot.hash == hash) else {
            unreachable!("queued hashes have slots");
        };
        let slot = entry.get_mut();
        let keep = std::mem::take(&mut slot.wanted) || slot.holder.is_some() || slot.is_unwritten(written);
        if keep {
            self.regulars.push_back(hash);
        } else {
            self.bytes -= entry.remove().0.bytes();
        }
        keep
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Row;

    /// Writes row `id` at `position`, and returns what the table held for it.
    async fn write(table: &RowTable, id: u64, position: u64, written: u64) -> Option<Version> {
        let key = Key::from_bytes(&id.to_be_bytes());
        let mut claim = table.lock(&key, Owner(1), Duration::ZERO).await.unwrap();
        let found = claim.version.take();
        claim.keep();
        let version = Version { position: Position(position), row: Some(Row::from_bytes(&[0; 100])) };
        table.release(&key, Owner(1), Some(Leaving { version, existed: true }), Position(written));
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
