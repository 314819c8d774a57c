//! A set of server processes that is cheap to list.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crate::memory::SLOTS;

/// One bit for each slot, so a thousand sessions take two cache lines.
#[repr(C, align(64))]
pub struct SlotSet {
    words_used: AtomicUsize,
    words: [AtomicU64; SLOTS / 64],
}

impl SlotSet {
    /// Adds the slot with this index.
    pub fn insert(&self, index: usize) {
        self.words_used.fetch_max(index / 64 + 1, SeqCst);
        self.words[index / 64].fetch_or(1 << (index % 64), SeqCst);
    }

    /// Returns whether it was in the set. Of two who remove it at once, only one hears yes.
    pub fn remove(&self, index: usize) -> bool {
        let bit = 1 << (index % 64);
        self.words[index / 64].fetch_and(!bit, SeqCst) & bit != 0
    }

    /// Lists at least those that stay in the set throughout.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.words.iter().take(self.words_used.load(SeqCst)).enumerate().flat_map(|(at, word)| {
            let mut bits = word.load(SeqCst);
            std::iter::from_fn(move || {
                let lowest = bits.trailing_zeros() as usize;
                bits &= bits.checked_sub(1)?;
                Some(at * 64 + lowest)
            })
        })
    }
}
