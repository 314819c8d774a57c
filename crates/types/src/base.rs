//! What must outlive trimming.

use serde::{Deserialize, Serialize};

use crate::{Entry, Epoch, MemberId, Membership, Position, Record, Slot, Tip};

/// One row of the epoch table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochStart {
    /// The epoch.
    pub epoch: Epoch,
    /// Where its epoch record lies.
    pub slot: Slot,
    /// The last position of all earlier epochs.
    pub after: Position,
    /// Its primary, unless it is vacant.
    pub primary: Option<MemberId>,
}

/// A chosen prefix of the log, summed up. The default is an empty disk's: it knows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Base {
    /// The last slot covered.
    pub slot: Slot,
    /// Where the chain of transactions stands.
    pub tip: Tip,
    /// The newest membership.
    pub membership: Membership,
    /// Every epoch that ever got into the log, oldest first. Never forgotten.
    pub epochs: Vec<EpochStart>,
}

impl Base {
    /// The slot of the founding membership. No entry is stored for it: it exists only in bases.
    pub const FOUNDING_SLOT: Slot = Slot(1);

    /// The log of a cluster that has just been created.
    pub fn founding(membership: Membership) -> Self {
        Self { slot: Self::FOUNDING_SLOT, membership, ..Self::default() }
    }

    /// Covers one more chosen entry.
    pub fn advance(&mut self, entry: &Entry) {
        assert_eq!(entry.slot, self.slot.next(), "a base advances one slot at a time");
        self.slot = entry.slot;
        match &entry.record {
            &Record::Epoch { primary, .. } => {
                self.epochs.push(EpochStart {
                    epoch: entry.epoch,
                    slot: entry.slot,
                    after: entry.position,
                    primary,
                });
            }
            Record::Membership(membership) => self.membership = membership.clone(),
            Record::Batch(batch) => self.tip = batch.through(),
        }
    }

    /// The epoch of the last slot covered.
    pub fn epoch(&self) -> Epoch {
        self.epoch_at(self.slot)
    }

    /// The epoch of a slot that this base covers.
    pub fn epoch_at(&self, slot: Slot) -> Epoch {
        let started = self.epochs.partition_point(|start| start.slot <= slot);
        self.epochs[..started].last().map_or(Epoch(0), |start| start.epoch)
    }

    /// Whether the chain of transactions passes through `tip`. An epoch has only one chain, so it is
    /// enough that the position lies within that epoch's stretch of the log.
    pub fn includes(&self, tip: Tip) -> bool {
        let start = self.epochs.iter().find(|start| start.epoch == tip.id.epoch);
        let last = self.closed_at(tip.id.epoch).unwrap_or(self.tip.position);
        tip.position == Position(0)
            || start.is_some_and(|start| start.after < tip.position && tip.position <= last)
    }

    /// Where `epoch` was closed, if it has been: whatever its primary sequenced beyond this
    /// position was never agreed, and never will be.
    pub fn closed_at(&self, epoch: Epoch) -> Option<Position> {
        let later = self.epochs.partition_point(|start| start.epoch <= epoch);
        self.epochs.get(later).map(|start| start.after)
    }

    /// The last position that a transaction of `epoch` can have, if the log alone tells. It does
    /// once the epoch is closed, and also while it is open but has no primary.
    pub fn last_chance(&self, epoch: Epoch) -> Option<Position> {
        let vacant = self.epochs.last().filter(|start| start.epoch == epoch && start.primary.is_none());
        self.closed_at(epoch).or(vacant.map(|start| start.after))
    }
}
