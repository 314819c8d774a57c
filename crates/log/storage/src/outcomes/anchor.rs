//! Ties a set of outcomes to the log that they came from.
//!
//! A chosen entry stays chosen, unless an operator forces the cluster to go on without it. The forced
//! log has every entry that any of its members knows to be chosen. So outcomes stay true as long as
//! they never run ahead of their own node's log, and three rules see to that:
//!
//! 1. They are saved only once the log's saved base covers them.
//! 2. A peer's are taken only once this node's log has reached them.
//! 3. Those found without their log, as when the state files are lost, are discarded.

use serde::{Deserialize, Serialize};
use synod_types::planted::{self, Bug};
use synod_types::{Epoch, Slot};

use crate::HistoryFiles;

/// The last log entry from which a set of outcomes has IDs. A log that has this entry has all the earlier
/// ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Anchor {
    pub slot: Slot,
    pub epoch: Epoch,
}

impl Anchor {
    pub fn is_chosen_in(self, history: &HistoryFiles) -> bool {
        history.includes(self.slot, self.epoch) || planted::is_on(Bug::OutcomesAhead)
    }

    pub fn is_saved_in(self, history: &HistoryFiles) -> bool {
        self.slot <= history.saved() || planted::is_on(Bug::OutcomesAhead)
    }
}
