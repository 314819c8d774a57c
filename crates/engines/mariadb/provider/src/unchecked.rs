//! Transactions that run with both `unique_checks` and `foreign_key_checks` off, as a dump's do.
//!
//! InnoDB then fills an empty table in bulk. It locks the whole table and names none of the rows as keys, so a replica
//! must apply such a transaction alone. And if a statement fails, InnoDB also undoes the earlier ones, while the
//! server keeps their rows in the write set. That transaction must not commit.

use wsrep::Thread;

use crate::failure::{self, Failure};

/// A session's last transactions of that kind, by the server's numbers for them.
#[derive(Default)]
pub struct Unchecked {
    last: Option<u64>,
    last_failed: Option<u64>,
}

impl Unchecked {
    /// Whether the thread's transaction is of that kind. Call it in each statement, since checks may be turned on again.
    pub fn observe(&mut self, thread: &Thread) -> bool {
        if thread.skips_checks() {
            self.last = thread.transaction();
        }
        self.last.is_some() && self.last == thread.transaction()
    }

    pub fn note_error(&mut self, thread: &Thread) {
        if self.observe(thread) {
            self.last_failed = self.last;
        }
    }

    /// At a commit: whether replicas must apply the transaction alone.
    pub fn must_be_serial(&mut self, thread: &Thread) -> Result<bool, Failure> {
        let why = "the transaction was rolled back, since a statement in it failed while unique_checks and \
                   foreign_key_checks were off";
        match self.observe(thread) {
            true if self.last_failed == self.last => Err(Failure::new(failure::ABORTED, why)),
            is_unchecked => Ok(is_unchecked),
        }
    }
}
