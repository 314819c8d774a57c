//! Keeps account of the changes that InnoDB holds for one transaction.
//!
//! InnoDB numbers a transaction's undo records, and every rollback sets that number back, whether or not the server
//! hears of it. So the tally follows that number, and trusts nothing that the server says about rollbacks.

use std::time::Duration;

use synod_mariadb_record::Digest;

/// A cascade does not show its table, which is taken to have this many indexes.
const INDEXES_OF_A_CHILD: u64 = 4;

/// What a transaction's changes have cost InnoDB, and so would cost a replica.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    /// The changes of rows, cascades included.
    pub rows: u64,
    /// The same, with each counted once for every index of its table.
    pub entries: u64,
    /// An estimate of the bytes in those entries, without the primary keys' own and those of cascades.
    pub entry_bytes: u64,
    /// How long InnoDB has taken to make them, with its waits for the disk and for locks, but not to find the rows.
    pub time: Duration,
}

impl Effort {
    /// Adds a change in a table with so many `indexes`, of up to `key_bytes` each.
    /// All but the first of its undo `records` count as cascades.
    pub(crate) fn add(&mut self, records: u64, indexes: u32, key_bytes: usize, time: Duration) {
        if let Some(cascades) = records.checked_sub(1) {
            self.rows += records;
            self.time += time;
            self.entry_bytes += u64::from(indexes.saturating_sub(1)) * key_bytes as u64;
            self.entries += u64::from(indexes) + cascades * INDEXES_OF_A_CHILD;
        }
    }
}

/// A place to which InnoDB can roll back.
#[derive(Clone, Copy, Default)]
struct Mark {
    undo: u64,
    /// The length of the write set.
    bytes: u64,
    digest: Digest,
    reached: u64,
    effort: Effort,
}

/// It grows with the number of savepoints, and not with that of rows or statements.
#[derive(Default)]
pub(crate) struct Tally {
    digest: Digest,
    /// InnoDB's number after the last change that is in `digest`.
    reached: u64,
    pub effort: Effort,
    statement: Mark,
    savepoints: Vec<Mark>,
    is_spoiled: bool,
}

impl Tally {
    /// What InnoDB would commit, or `None` if it has undone changes that the client still counts on.
    pub fn digest(&self) -> Option<Digest> {
        (!self.is_spoiled).then_some(self.digest)
    }

    /// Whether there is nothing to log or to refuse.
    pub fn is_empty(&self) -> bool {
        self.digest().is_some_and(|digest| digest.is_empty())
    }

    /// InnoDB is at `undo`, and has not been asked to roll back since the last call.
    pub fn observe(&mut self, undo: u64) {
        self.is_spoiled |= undo < self.reached;
    }

    /// A change has brought InnoDB to `undo`.
    pub fn change(&mut self, undo: u64, count: impl FnOnce(&mut Digest)) {
        count(&mut self.digest);
        self.reached = undo;
    }

    pub fn end_statement(&mut self, undo: u64, bytes: u64) {
        self.statement =
            Mark { undo, bytes, digest: self.digest, reached: self.reached, effort: self.effort };
    }

    pub fn set_savepoint(&mut self, undo: u64, bytes: u64) {
        if self.savepoints.last().is_none_or(|last| last.undo < undo) {
            self.savepoints.push(Mark {
                undo,
                bytes,
                digest: self.digest,
                reached: self.reached,
                effort: self.effort,
            });
        }
    }

    /// InnoDB has rolled back to `undo`, as it was asked to. Returns the length to which the write set must be cut.
    pub fn roll_back(&mut self, undo: u64) -> Option<u64> {
        self.savepoints.truncate(self.savepoints.partition_point(|mark| mark.undo <= undo));
        let mut marks = self.savepoints.last().copied().into_iter().chain([self.statement]);
        let Some(mark) = marks.find(|mark| mark.undo == undo) else {
            self.observe(undo);
            return None;
        };
        self.digest = mark.digest;
        (self.reached, self.effort) = (mark.reached, mark.effort);
        if self.statement.undo > undo {
            self.statement = mark;
        }
        // A spoiled write set is kept whole, since the server would not offer an empty one to be refused.
        (!self.is_spoiled).then_some(mark.bytes)
    }
}
