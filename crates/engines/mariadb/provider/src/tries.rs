//! Tells a stored program's second try from whatever else it may commit after a failure, such as a note of that.
//!
//! A transaction is a second try if it has run every write of the failed ones again, and nothing in it has failed. Writes are
//! compared by their text, into which the server has put the values of the program's variables. Any doubt counts as "no".
//!
//! That is enough if the failed ones were *stopped*: at a write or at their commit, by an error that asks for another try. If the
//! program gave one up, at a `SIGNAL` or a read for instance, its writes may have been no more than an audit trail, which a
//! handler writes again. The second try must then go further, and the program must have done nothing but update one table.

use std::collections::HashMap;

use synod_mariadb_server::tokens;
use wsrep::Thread;
use xxhash_rust::xxh3::xxh3_64;

/// A transaction with more different writes is not followed.
const MAX_WRITES: usize = 4096;

#[derive(Default)]
pub struct Tries {
    current: Writes,
    /// Whether the current transaction has met an error, or undone some work.
    has_lost_work: bool,
    failed: Writes,
    /// Whether the program has met an error that asks for another try.
    was_stopped: bool,
    /// Whether a transaction with writes has failed in any other way, or at another kind of statement.
    has_given_up: bool,
    /// Whether one was aborted from outside, as by a schema change.
    was_aborted: bool,
    /// The hash of the word after `UPDATE` in the first write.
    updated: Option<u64>,
    /// Whether a write was no `UPDATE`, or had another word there.
    is_mixed: bool,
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
        let table = tokens(text).nth(1).filter(|_| begins_with(text, b"update")).map(xxh3_64);
        self.updated = self.updated.or(table);
        self.is_mixed |= table.is_none() || table != self.updated;
    }

    /// The thread's statement has failed. A denial is an error that asks for another try.
    pub fn note_failure(&mut self, thread: &Thread, is_denial: bool) {
        let is_write = thread.is_writing();
        // The same write can pass after any other error only if something that its text does not show has changed.
        self.current.is_vague |= is_write && !is_denial;
        // An abort from outside may find the program pausing in a `DO`.
        let is_stop = is_denial
            && (is_write || thread.is_ending_transaction() || thread.with_query(|it| begins_with(it, b"do")));
        self.was_stopped |= is_stop;
        // A `CALL` only passes an error on.
        self.has_given_up |= !is_stop && !thread.is_calling() && !self.current.counts.is_empty();
    }

    pub fn note_abort(&mut self) {
        self.was_aborted = true;
    }

    /// Whether an abort from outside has come at a read or between two statements, so that no second try may be known for one.
    pub fn is_spoiled_by_abort(&self) -> bool {
        self.was_aborted && !self.is_only_stopped()
    }

    fn is_only_stopped(&self) -> bool {
        self.was_stopped && !self.has_given_up
    }

    /// The transaction has done something before the program began.
    pub fn note_unseen_work(&mut self) {
        (self.current.is_vague, self.has_lost_work) = (true, true);
    }

    /// No later transaction is a second try, whatever it writes.
    pub fn rule_out_second(&mut self) {
        self.failed.is_vague = true;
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
        let goes_further = self.current.counts.values().sum::<u64>() > counts.values().sum();
        !self.has_lost_work
            && (self.is_only_stopped() || (goes_further && !self.is_mixed && last.is_none()))
            && !is_vague
            && !counts.is_empty()
            && counts.iter().all(|(&write, &count)| runs(write) >= count)
    }
}

fn begins_with(text: &[u8], word: &[u8]) -> bool {
    tokens(text).next().is_some_and(|first| first.eq_ignore_ascii_case(word))
}
