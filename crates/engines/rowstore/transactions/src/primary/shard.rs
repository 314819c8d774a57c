//! One shard of the row table, and what it chooses to keep.
//!
//! A row stays while it is locked and until its newest version is in the engine. Beyond that the
//! shard is a cache: a row that was only inserted leaves as soon as it may, and the others compete
//! for the memory, each getting a second chance if it was used since the last sweep.

use std::collections::VecDeque;

use hashbrown::HashTable;
use hashbrown::hash_table::OccupiedEntry;
use synod_types::Position;

use super::escrow::Escrow;
use super::waits::Owner;
use crate::data::Version;
use crate::{Increment, Key};

/// A slot's cost beyond its key and row: spare room in the table, and the row's allocation.
const SLOT_OVERHEAD_BYTES: usize = size_of::<RowSlot>() * 2 + 32;

/// How many slots each sweep looks at in each queue. It is more than one, so that the queues shrink.
const SWEEP_STEPS: usize = 4;

/// The table of newcomers shrinks when it is less than an eighth full, unless it has no more room than this.
const SMALL_TABLE_SLOTS: usize = 128;

/// One part of the row table, with a lock of its own. Every slot that has ever been released is listed, by
/// its hash, in the queue of its table.
#[derive(Default)]
pub(super) struct Shard {
    /// Slots that no sweep has judged yet. Most are inserted rows, which soon leave. They have a table of
    /// their own because that is small enough to stay in the processor's cache.
    newcomers: HashTable<RowSlot>,
    /// Each is listed with the position that must be written before it may leave, so that checking the first
    /// needs no lookup.
    newcomer_queue: VecDeque<(u64, Position)>,
    regulars: HashTable<RowSlot>,
    regular_queue: VecDeque<u64>,
    pub bytes: usize,
}

pub(super) struct RowSlot {
    hash: u64,
    key: Key,
    /// `None` until a holder has read it from the engine.
    pub version: Option<Version>,
    /// Who holds it exclusively. Nobody does while it has sharers.
    pub holder: Option<Owner>,
    pub escrow: Option<Box<Escrow>>,
    /// Whether anyone may be asleep on it, so that most locks never touch the waits.
    pub contended: bool,
    /// How many waits have passed since spinning last got someone this lock.
    pub vain_waits: u8,
    /// Whether it has shown that it is worth keeping since a sweep last passed it.
    pub wanted: bool,
    queued: bool,
}

/// What the last holder of a lock leaves in its row.
pub(crate) struct ReleasedRow {
    pub version: Version,
    /// Whether the row existed before the holder came.
    pub existed: bool,
}

impl RowSlot {
    /// Who holds it, exclusively or not.
    pub fn holders(&self) -> impl Iterator<Item = Owner> {
        self.holder.into_iter().chain(self.escrow.iter().flat_map(|escrow| escrow.sharers()))
    }

    pub fn is_free(&self) -> bool {
        self.holders().next().is_none()
    }

    /// Its holder, if it has exactly one.
    pub fn sole_holder(&self) -> Option<Owner> {
        self.holders().next().filter(|&first| self.holders().all(|holder| holder == first))
    }

    /// Counts a transaction that has come to add to the row.
    pub fn count_adder(&mut self, meetings_until_hot: u16) {
        let held = !self.is_free() || self.contended;
        if held || meetings_until_hot == 0 || self.escrow.is_some() {
            self.escrow.get_or_insert_with(|| Box::new(Escrow::new(meetings_until_hot))).count_arrival(held);
            self.escrow.take_if(|escrow| escrow.is_idle());
        }
    }

    /// Makes `owner` one of its sharers, if the escrow agrees. Nobody else may hold it exclusively.
    pub fn share(&mut self, owner: Owner, increments: &[Increment]) -> bool {
        let (Some(escrow), Some(Version { row: Some(row), .. })) = (&mut self.escrow, &self.version) else {
            return false;
        };
        let shared = escrow.reserve(owner, increments, row);
        self.holder.take_if(|_| shared);
        shared
    }

    /// Ends `owner`'s share. Returns whether it had one.
    pub fn unshare(&mut self, owner: Owner) -> bool {
        self.escrow.as_mut().is_some_and(|escrow| escrow.release(owner))
    }

    /// Whether a sweep that passes now must keep it. This uses up its second chance.
    fn survives_sweep(&mut self, written: Position) -> bool {
        std::mem::take(&mut self.wanted) || !self.is_free() || self.contended || self.position() > written
    }

    fn bytes(&self) -> usize {
        SLOT_OVERHEAD_BYTES + self.key.as_bytes().len() + self.version.as_ref().map_or(0, Version::bytes)
    }

    fn position(&self) -> Position {
        self.version.as_ref().map_or(Position(0), |version| version.position)
    }
}

impl Shard {
    pub fn find(&mut self, hash: u64, key: &Key) -> Option<&mut RowSlot> {
        let is_it = |slot: &RowSlot| slot.key == *key;
        self.newcomers.find_mut(hash, is_it).or_else(|| self.regulars.find_mut(hash, is_it))
    }

    /// Adds a slot for a key that has none, locked by `holder`.
    pub fn admit(&mut self, hash: u64, key: Key, holder: Owner) {
        let holder = Some(holder);
        let slot = RowSlot {
            hash,
            key,
            version: None,
            holder,
            escrow: None,
            contended: false,
            vain_waits: 0,
            wanted: false,
            queued: false,
        };
        self.bytes += slot.bytes();
        self.newcomers.insert_unique(hash, slot, |slot| slot.hash);
    }

    /// Ends `owner`'s hold on `key`'s slot, if it has one. Returns the slot, whoever holds it.
    ///
    /// With nothing `released`, `owner` has only given up a wait. If that was for an upgrade, its share
    /// stays.
    pub fn vacate(
        &mut self,
        hash: u64,
        key: &Key,
        owner: Owner,
        released: Option<ReleasedRow>,
    ) -> Option<&mut RowSlot> {
        let is_it = |slot: &RowSlot| slot.key == *key;
        let slot = self.newcomers.find_mut(hash, is_it).or_else(|| self.regulars.find_mut(hash, is_it))?;
        let exclusive = slot.holder.take_if(|holder| *holder == owner).is_some();
        if !(exclusive || (released.is_some() && slot.unshare(owner))) {
            return Some(slot);
        }
        // A sharer that has committed nothing may leave a version that others have since replaced.
        if let Some(ReleasedRow { version, existed }) = released
            && (exclusive || version.position > slot.position())
        {
            self.bytes += version.bytes();
            self.bytes -= slot.version.replace(version).as_ref().map_or(0, Version::bytes);
            slot.wanted |= existed;
        }
        match (std::mem::replace(&mut slot.queued, true), slot.wanted) {
            (true, _) => {}
            // It becomes a regular at once, so that the budget holds even while the engine is stuck.
            (false, true) => self.newcomer_queue.push_front((hash, Position(0))),
            (false, false) => self.newcomer_queue.push_back((hash, slot.position())),
        }
        Some(slot)
    }

    /// Evicts a little. The engine holds every position up to `written`.
    pub fn sweep(&mut self, written: Position, budget: usize) {
        for _ in 0..SWEEP_STEPS {
            let Some((hash, _)) = self.newcomer_queue.pop_front_if(|(_, position)| *position <= written)
            else {
                break;
            };
            let mut slot = queued(&mut self.newcomers, hash).remove().0;
            if slot.survives_sweep(written) {
                make_room(&mut self.regulars);
                self.regulars.insert_unique(hash, slot, |slot| slot.hash);
                self.regular_queue.push_back(hash);
            } else {
                self.bytes -= slot.bytes();
            }
        }
        if self.newcomers.capacity() > SMALL_TABLE_SLOTS.max(8 * self.newcomers.len()) {
            self.newcomers.shrink_to(2 * self.newcomers.len(), |slot| slot.hash);
        }
        // Only a slot that is kept counts as a step, so that one large row can push out many small ones.
        let mut kept = 0;
        while self.bytes > budget && kept < SWEEP_STEPS {
            let Some(hash) = self.regular_queue.pop_front() else { break };
            let mut entry = queued(&mut self.regulars, hash);
            if entry.get_mut().survives_sweep(written) {
                self.regular_queue.push_back(hash);
                kept += 1;
            } else {
                self.bytes -= entry.remove().0.bytes();
            }
        }
    }
}

/// Rebuilds a table that has no room left. Evictions leave tombstones behind, and a table that those have
/// filled would double by itself, long after its rows had stopped growing in number.
fn make_room(slots: &mut HashTable<RowSlot>) {
    if slots.len() == slots.capacity() {
        let roomier = HashTable::with_capacity(slots.len() + slots.len() / 8 + 1);
        for slot in std::mem::replace(slots, roomier) {
            slots.insert_unique(slot.hash, slot, |slot| slot.hash);
        }
    }
}

fn queued(slots: &mut HashTable<RowSlot>, hash: u64) -> OccupiedEntry<'_, RowSlot> {
    let Ok(entry) = slots.find_entry(hash, |slot| slot.hash == hash && slot.queued) else {
        unreachable!("queued hashes have slots");
    };
    entry
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    #[test]
    fn a_full_shard_stays_near_its_budget_however_many_rows_pass_through() {
        for budget in (64..128).step_by(8).map(|kib| kib << 10) {
            let (mut shard, owner) = (Shard::default(), Owner(std::num::NonZeroU64::MIN));
            for id in 0..50_000u64 {
                let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(id);
                let key = Key::from_bytes(&id.to_be_bytes());
                shard.admit(hash, key.clone(), owner);
                shard.vacate(
                    hash,
                    &key,
                    owner,
                    Some(ReleasedRow { version: Version::default(), existed: true }),
                );
                shard.sweep(Position(0), budget);
            }
            let taken = shard.regulars.allocation_size();
            assert!(taken <= budget * 5 / 4, "{taken} bytes of {budget}");
        }
    }
}
