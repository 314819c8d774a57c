//! What a slot of the log holds.

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::planted::{self, Bug};
use crate::{Batch, Epoch, Level, MemberId, Membership, Position, Slot, Tip};

/// The content of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// The first record of every epoch. Once chosen, it closes all earlier epochs for good.
    Epoch {
        /// The epoch of the slot before. It links the two epochs, so that parts of different logs are
        /// never mistaken for one log.
        previous: Epoch,
        /// The member whose store holds the lease. Without one the epoch is *vacant*.
        primary: Option<MemberId>,
        /// The nonce of the leader's process, or 0 below [`Record::NONCE_LEVEL`]. An epoch is opened twice only
        /// after more disks have gone back than are allowed for, and this tells the two apart.
        #[serde(default, with = "Added::<270, 3>")]
        nonce: u64,
    },
    /// A new membership. A node acts on it from the moment that it is in that node's log, chosen or not.
    Membership(Membership),
    /// Transactions.
    Batch(Batch),
}

impl Record {
    /// The format level from which an epoch record has a nonce.
    pub const NONCE_LEVEL: Level = Level(3);

    /// Whether a log at `level` may hold a nonce. Each founder writes its own first level, so another may be a
    /// release ahead.
    pub fn may_have_nonce(level: Level) -> bool {
        level.0 >= Self::NONCE_LEVEL.0 - 1
    }
}

/// A record, with its place in the log. If two logs have an entry with the same slot and epoch, those entries
/// are equal, and so are all the entries before them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// Its index.
    pub slot: Slot,
    /// The epoch whose leader first wrote it.
    pub epoch: Epoch,
    /// The position of the last transaction in or before it.
    pub position: Position,
    /// Its content.
    pub record: Record,
}

impl Entry {
    /// The transactions it holds, if any.
    pub fn batch(&self) -> Option<&Batch> {
        match &self.record {
            Record::Batch(batch) => Some(batch),
            _ => None,
        }
    }

    /// Whether it can come next in a log that ends with that slot, of that epoch, at that tip.
    pub fn follows(&self, slot: Slot, epoch: Epoch, tip: Tip) -> bool {
        self.slot == slot.next()
            && match &self.record {
                Record::Epoch { previous, .. } => {
                    *previous == epoch && self.epoch > epoch && self.position == tip.position
                }
                Record::Membership(_) => self.epoch == epoch && self.position == tip.position,
                Record::Batch(batch) => {
                    (self.epoch, batch.epoch()) == (epoch, epoch)
                        && batch.through().position == self.position
                        && (batch.after() == tip || planted::is_on(Bug::NoPreviousIdCheck))
                }
            }
    }

    /// Roughly the memory it takes, for bounding queues.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.batch().map_or(0, |batch| batch.body().len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copying a folder over another can leave files of two logs, whose slots and positions line up.
    #[test]
    fn entries_of_another_log_do_not_follow() {
        let entry =
            |epoch, record| Entry { slot: Slot(3), epoch: Epoch(epoch), position: Position(0), record };
        let follows = |entry: Entry| entry.follows(Slot(2), Epoch(21), Tip::default());
        assert!(follows(entry(41, Record::Epoch { previous: Epoch(21), primary: None, nonce: 0 })));
        assert!(!follows(entry(41, Record::Epoch { previous: Epoch(33), primary: None, nonce: 0 })));
        assert!(!follows(entry(41, Record::Membership(Membership::default()))));
    }
}
