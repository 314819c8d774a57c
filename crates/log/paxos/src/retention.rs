//! How far this node's log may be trimmed, and how much of it the others can count on.
//!
//! The core never reads the disk, so it hears of holes from whoever looks after the files. Their
//! account always trails the core's, in two ways that matter. A skip opens a hole that they have not
//! seen yet. And they may be about to trim as far as the core has ever allowed. Both are corrected
//! here, so that what a node tells its leader is still true when the leader acts on it.

use serde::{Deserialize, Serialize};
use synod_types::{Position, Slot};

use crate::Core;

/// How far the log may be trimmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retention {
    /// The stores of a majority of voters have flushed this. Never trim beyond it.
    pub flushed: Position,
    /// No member or archive needs anything up to here. Trim beyond it only when short of space.
    pub needed: Position,
}

/// What is in a log node's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// They hold every chosen entry after this position, and the outcomes of all before it.
    /// `None` while outcomes are missing.
    pub after: Option<Position>,
    /// The last chosen slot that they knew of then.
    pub as_of: Slot,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Retained {
    retention: Retention,
    /// The furthest that trimming has been allowed since this node started.
    horizon: Position,
    covered_after: Option<Position>,
    /// Where the last skip landed.
    skipped_to: Slot,
}

impl Retained {
    pub fn retention(&self) -> Retention {
        self.retention
    }

    pub fn horizon(&self) -> Position {
        self.horizon
    }

    /// The position after which this node has every chosen entry, and is not allowed to trim any.
    pub fn kept_after(&self) -> Option<Position> {
        Some(self.covered_after?.max(self.horizon))
    }

    /// The leader allows trimming. That extends only to what this node knows to be `chosen`.
    pub fn allow(&mut self, retention: Retention, chosen: Position) {
        self.retention = Retention { flushed: retention.flushed.min(chosen), ..retention };
        self.horizon = self.horizon.max(self.retention.flushed);
    }

    fn cover(&mut self, coverage: Coverage) {
        if coverage.as_of >= self.skipped_to {
            self.covered_after = coverage.after;
        }
    }

    pub fn skip_to(&mut self, slot: Slot) {
        (self.covered_after, self.skipped_to) = (None, slot);
    }
}

impl Core {
    /// Says what this node's files hold. Votes and member changes wait for it.
    pub fn handle_coverage(&mut self, coverage: Coverage) {
        self.local.retained.cover(coverage);
    }

    /// How far the log may be trimmed, as of the leader's last heartbeat.
    pub fn retention(&self) -> Retention {
        self.local.retained.retention
    }

    /// The last position that this node need not have in its log: its own store has flushed it, or
    /// a majority's stores have.
    pub fn in_stores(&self) -> Position {
        self.local.retained.horizon.max(self.local.store.flushed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coverage(after: u64, as_of: u64) -> Coverage {
        Coverage { after: Some(Position(after)), as_of: Slot(as_of) }
    }

    #[test]
    fn an_account_of_the_files_from_before_a_skip_is_not_believed() {
        let mut retained = Retained::default();
        retained.cover(coverage(0, 5));
        retained.skip_to(Slot(9));
        retained.cover(coverage(0, 8));
        assert_eq!(retained.kept_after(), None);
        retained.cover(coverage(70, 9));
        assert_eq!(retained.kept_after(), Some(Position(70)));
    }

    /// The next leader may not know what the last one allowed.
    #[test]
    fn leave_to_trim_counts_as_a_hole_even_after_it_is_withdrawn() {
        let mut retained = Retained::default();
        retained.cover(coverage(0, 5));
        retained.allow(Retention { flushed: Position(50), needed: Position(0) }, Position(40));
        retained.allow(Retention::default(), Position(60));
        assert_eq!((retained.retention().flushed, retained.kept_after()), (Position(0), Some(Position(40))));
    }
}
