//! Tells a stored program's second try from whatever else it may commit after a failure, such as a note of that.
//!
//! A transaction is a second try if it has run every write of the failed ones again, and nothing in it has failed. Writes are
//! compared by their text, into which the server has put the values of the program's variables. Any doubt counts as "no".

use std::collections::HashMap;

use xxhash_rust::xxh3::xxh3_64;

/// A transaction with more different writes is not followed.
const MAX_WRITES: usize = 4096;

#[derive(Default)]
pub struct Tries {
    current: Writes,
    /// Whether the current transaction has met an error, or undone some work.
    has_lost_work: bool,
    failed: Writes,
}

#[derive(Default)]
struct Writes {
    /// How often each has run, by the hash of its text.
    counts: HashMap<u64, u64>,
    /// Whether one of them has values that its text does not show, or is not counted.
    is_vague: bool,
}

impl Tries {
    pub fn note_write(&mut self, text: &[u8]) {
        let Writes { counts, is_vague } = &mut self.current;
        *is_vague |= text.is_empty() || text.iter().any(|it| b"@?".contains(it)) || counts.len() > MAX_WRITES;
        if counts.len() <= MAX_WRITES {
            *counts.entry(xxh3_64(text)).or_default() += 1;
        }
    }

    pub fn note_lost_work(&mut self) {
        self.has_lost_work = true;
    }

    /// The current transaction has ended without a commit in the log.
    pub fn end_transaction(&mut self) {
        let writes = std::mem::take(&mut self.current);
        if std::mem::take(&mut self.has_lost_work) {
            self.failed.is_vague |= writes.is_vague || self.failed.counts.len() > MAX_WRITES;
            for (write, count) in writes.counts.into_iter().filter(|_| !self.failed.is_vague) {
                let most = self.failed.counts.entry(write).or_default();
                *most = count.max(*most);
            }
        }
    }

    /// Whether the current transaction is a second try. With `autocommit`, its `last` write has yet to end.
    pub fn is_second(&self, last: Option<&[u8]>) -> bool {
        let last = last.map(xxh3_64);
        let runs =
            |write: u64| self.current.counts.get(&write).unwrap_or(&0) + u64::from(last == Some(write));
        let Writes { counts, is_vague } = &self.failed;
        !self.has_lost_work
            && !is_vague
            && !counts.is_empty()
            && counts.iter().all(|(&write, &count)| runs(write) >= count)
    }
}
