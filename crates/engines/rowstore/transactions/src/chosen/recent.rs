//! What a replica remembers of the log's changes, as hashes and in bounded memory.
//!
//! It has every change that the engine has not got yet, so that no layer need be searched, and a cache of the rows that
//! earlier updates have left. Whatever it has forgotten costs a read, and no more.

use hashbrown::HashMap;
use synod_types::Position;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Key, Options};

/// What a change takes in a generation whose table has just doubled.
const CHANGE_BYTES: usize = 40;

/// The hash of a row that does not exist.
const NO_ROW: u64 = 0;

pub(super) struct RecentChanges {
    /// The two generations hold all changes after this position.
    since: Position,
    old: Generation,
    young: Generation,
    max_generation: usize,
    /// The rows that updates have left, each in the slot that its key's hash names. Most inserted rows are never
    /// changed again, so those are kept out.
    updated: Vec<u64>,
}

struct Generation {
    through: Position,
    /// The row that the last change to each key has left.
    rows: HashMap<u64, u64>,
}

/// A change, with hashes in place of its key and its rows.
pub(super) struct Trace {
    key: u64,
    before: u64,
    after: u64,
}

/// What was known of a change's key just before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Recalled {
    /// Its last change left the very row that this one expects.
    AsExpected,
    /// Its last change left another row, unless that was to another key with the same hash.
    Otherwise,
    /// It has not been changed since the position that [`RecentChanges::since`] gives.
    Nothing,
}

impl Trace {
    pub fn of(key: &Key, before: Option<&[u8]>, after: Option<&[u8]>) -> Self {
        let key = xxh3_64(key.as_bytes());
        let hash = |row: Option<&[u8]>| row.map_or(NO_ROW, |row| xxh3_64_with_seed(row, key));
        Self { key, before: hash(before), after: hash(after) }
    }
}

impl RecentChanges {
    pub fn new(since: Position, options: &Options) -> Self {
        let [old, young] = [since; 2].map(|through| Generation { through, rows: HashMap::new() });
        let updated = vec![NO_ROW; options.row_hash_bytes() / size_of::<u64>()];
        Self { since, old, young, max_generation: options.recent_change_bytes() / 2 / CHANGE_BYTES, updated }
    }

    pub fn since(&self) -> Position {
        self.since
    }

    /// The last position whose changes it has seen. It is of use only to rows that are at exactly that one.
    pub fn through(&self) -> Position {
        self.young.through
    }

    /// Takes the next changes, which end at `through`. It may forget those up to `written`.
    pub fn note(&mut self, changes: &[Trace], through: Position, written: Position) -> Vec<Recalled> {
        if self.old.through <= written || self.young.rows.len() > self.max_generation {
            let next = Generation { through, rows: HashMap::with_capacity(self.young.rows.len()) };
            self.since = self.old.through;
            self.old = std::mem::replace(&mut self.young, next);
        }
        self.young.through = through;
        // Nearly every slot misses the processor's cache. In a loop that does nothing else, those waits overlap.
        let cached = Vec::from_iter(changes.iter().map(|change| self.note_in_cache(change)));
        let recall = |(change, is_cached): (&Trace, bool)| {
            let young = self.young.rows.insert(change.key, change.after);
            match young.or_else(|| self.old.rows.get(&change.key).copied()) {
                Some(row) if row == change.before => Recalled::AsExpected,
                Some(_) => Recalled::Otherwise,
                None if is_cached => Recalled::AsExpected,
                None => Recalled::Nothing,
            }
        };
        changes.iter().zip(cached).map(recall).collect()
    }

    /// Returns whether the cache had the row that the change expects.
    fn note_in_cache(&mut self, change: &Trace) -> bool {
        let slot = change.key as usize % self.updated.len();
        change.before != NO_ROW && std::mem::replace(&mut self.updated[slot], change.after) == change.before
    }
}
