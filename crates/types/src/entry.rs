//! What a slot of the log holds.

use serde::{Deserialize, Serialize};

use crate::{Batch, Epoch, MemberId, Membership, Position, Slot};

/// The content of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// The first record of every epoch. Once chosen, it closes all earlier epochs for good.
    Epoch {
        /// Whose store holds the lease. Without one the epoch is *vacant*.
        primary: Option<MemberId>,
    },
    /// Governs from the moment it is in a node's log, chosen or not.
    Membership(Membership),
    /// Transactions.
    Batch(Batch),
}

/// A record in its place. Two entries with the same slot and epoch are equal, as is all before them.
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

    /// Roughly the memory it takes, for bounding queues.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.batch().map_or(0, |batch| batch.body().len())
    }
}
