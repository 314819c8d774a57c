//! Former IDs for which their session's [slot](crate::Slot) has no room.
//!
//! The slot holds one number for them all, which no client is given. A lookup of any of them acts on that number.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// An entry gives way only to another such ID that is a multiple of this many numbers later. Unused entries take no memory.
const ENTRIES: usize = 1 << 20;

#[repr(C)]
pub(crate) struct Aliases([Entry; ENTRIES]);

#[repr(C)]
struct Entry {
    number: AtomicU64,
    shared: AtomicU64,
}

impl Aliases {
    pub fn insert(&self, number: u64, shared: u64) {
        let entry = self.entry(number);
        entry.number.store(0, SeqCst);
        entry.shared.store(shared, SeqCst);
        entry.number.store(number, SeqCst);
    }

    /// The number that stands for `number`.
    pub fn get(&self, number: u64) -> Option<u64> {
        let entry = self.entry(number);
        let is_its = || entry.number.load(SeqCst) == number;
        is_its().then(|| entry.shared.load(SeqCst)).filter(|_| is_its())
    }

    pub fn remove(&self, number: u64) {
        let _ = self.entry(number).number.compare_exchange(number, 0, SeqCst, SeqCst);
    }

    fn entry(&self, number: u64) -> &Entry {
        &self.0[number as usize % ENTRIES]
    }
}
