//! The base: what a log must remember of its chosen entries after they are trimmed.

use serde::{Deserialize, Serialize};

use crate::codec::Added;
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
    /// The nonce of its epoch record.
    #[serde(default, with = "Added::<271, 3>")]
    pub nonce: u64,
}

/// What the epoch table says of the end of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// No later epoch is chosen yet.
    Open,
    /// Whatever its primary sequenced beyond this position was never agreed, and never will be.
    At(Position),
    /// It is closed, but is older than the table, which no longer says where.
    Forgotten,
}

/// A summary of a chosen prefix of the log. The default is that of an empty disk, which knows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Base {
    /// The last slot covered.
    pub slot: Slot,
    /// Where the chain of transactions stands.
    pub tip: Tip,
    /// The newest membership.
    pub membership: Membership,
    /// The epochs that got into the log, oldest first, apart from those that are [forgotten](Self::forget_epochs).
    pub epochs: Vec<EpochStart>,
}

impl Base {
    /// The slot of the founding membership. No entry is stored for it: it exists only in bases.
    pub const FOUNDING_SLOT: Slot = Slot(1);

    /// How many rows the epoch table keeps. They take about 16 KiB on disk, and cover years of failovers, or
    /// a quarter of an hour of a cluster that elects once a second. A member that asks about an older epoch
    /// is told that it is forgotten, and is never given a guess.
    pub const EPOCHS_KEPT: usize = 1024;

    /// The log of a cluster that has just been created.
    pub fn founding(membership: Membership) -> Self {
        Self { slot: Self::FOUNDING_SLOT, membership, ..Self::default() }
    }

    /// The log of a cluster whose stores are created with rows, which count as the transactions up to `tip`.
    ///
    /// It is the log that an ordinary cluster would have after choosing those transactions in one batch, in
    /// an epoch such as [`Epoch::INHERITED`], and trimming them. So nothing else in the log treats it specially. As with any
    /// trimmed entry, a majority of the founders' stores must hold the rows durably.
    pub fn founding_at(membership: Membership, tip: Tip) -> Self {
        if tip == Tip::default() {
            return Self::founding(membership);
        }
        let epoch = tip.id.epoch;
        assert!(epoch.can_be_inherited() && tip.position > Position(0), "{tip:?} is not inherited");
        let opened = Self::FOUNDING_SLOT.next();
        let start = EpochStart { epoch, slot: opened, after: Position(0), primary: None, nonce: 0 };
        Self { slot: opened.next(), tip, membership, epochs: vec![start] }
    }

    /// Extends the base over the next chosen entry.
    pub fn advance(&mut self, entry: &Entry) {
        assert_eq!(entry.slot, self.slot.next(), "a base advances one slot at a time");
        self.slot = entry.slot;
        match &entry.record {
            &Record::Epoch { primary, nonce, .. } => {
                self.epochs.push(EpochStart {
                    epoch: entry.epoch,
                    slot: entry.slot,
                    after: entry.position,
                    primary,
                    nonce,
                });
                self.learn_level();
            }
            Record::Membership(membership) => self.membership = membership.clone(),
            Record::Batch(batch) => self.tip = batch.through(),
        }
    }

    /// Each founder writes its own first level, and a leader raises only its own. The nonce of its epoch tells the others.
    pub fn learn_level(&mut self) {
        if self.membership.level() < Record::NONCE_LEVEL && self.epochs.last().is_some_and(|it| it.nonce != 0)
        {
            self.membership = self.membership.raised_to(Record::NONCE_LEVEL);
        }
    }

    /// Drops all but the last `kept` rows of the epoch table, but only rows whose transactions a majority's
    /// stores have `flushed`.
    ///
    /// A member whose log is older than the table must discard the entries that it has accepted and does not
    /// know to be chosen, since nothing can confirm them. That has the same effect as trimming them, and so
    /// it is safe on the same condition.
    pub fn forget_epochs(&mut self, kept: usize, flushed: Position) {
        let spare = self.epochs.len().saturating_sub(kept);
        if spare > 0 {
            self.epochs.drain(..self.epochs[1..=spare].partition_point(|next| next.after <= flushed));
        }
    }

    /// The epoch of the last slot covered.
    pub fn epoch(&self) -> Epoch {
        self.epochs.last().map_or(Epoch(0), |start| start.epoch)
    }

    /// The oldest row of the epoch table, if older ones have been dropped. A table that is whole
    /// starts right after the founding slot.
    pub fn horizon(&self) -> Option<&EpochStart> {
        self.epochs.first().filter(|start| start.slot > Self::FOUNDING_SLOT.next())
    }

    /// The epoch of a slot that this base covers, unless it is forgotten.
    pub fn epoch_at(&self, slot: Slot) -> Option<Epoch> {
        let started = self.epochs.partition_point(|start| start.slot <= slot);
        let is_known = slot <= Self::FOUNDING_SLOT || self.horizon().is_none();
        self.epochs[..started].last().map(|start| start.epoch).or(is_known.then_some(Epoch(0)))
    }

    /// Whether an entry that is *chosen* in another log, in `slot` and of `epoch`, is sure to be in
    /// this one.
    ///
    /// Before the horizon there is nothing to compare it with. But Paxos lets no two chosen entries
    /// differ, so it is here unless a forced recovery lies between it and the horizon.
    pub fn shares_chosen(&self, slot: Slot, epoch: Epoch) -> bool {
        slot <= self.slot && self.epoch_at(slot).map_or_else(|| self.descends_from(epoch), |own| own == epoch)
    }

    /// Whether `epoch` lies before the horizon, with no forced recovery between them.
    pub fn descends_from(&self, epoch: Epoch) -> bool {
        self.horizon().is_some_and(|oldest| epoch < oldest.epoch && !oldest.epoch.is_forced_since(epoch))
    }

    /// Whether the chain of transactions is sure to pass through `tip`, which some store has applied.
    /// An epoch has only one chain, so it is enough that the position lies within that epoch's stretch.
    pub fn includes(&self, tip: Tip) -> bool {
        let start = self.epochs.iter().find(|start| start.epoch == tip.id.epoch);
        let last = self.first_after(tip.id.epoch).map_or(self.tip.position, |next| next.after);
        let has_begun = start.map_or(self.descends_from(tip.id.epoch), |start| start.after < tip.position);
        tip.position == Position(0) || tip == self.tip || (has_begun && tip.position <= last)
    }

    /// Whether `epoch` is closed, and where.
    pub fn closing(&self, epoch: Epoch) -> Closing {
        if self.horizon().is_some_and(|oldest| epoch < oldest.epoch) {
            return Closing::Forgotten;
        }
        self.first_after(epoch).map_or(Closing::Open, |start| Closing::At(start.after))
    }

    /// The first forced epoch in the table that began after `slot`, whose own epoch may be forgotten.
    /// In that case the oldest row counts too if it is of a forced era, since it may be the recovery's own.
    pub fn first_forced_after(&self, slot: Slot) -> Option<&EpochStart> {
        let epoch = self.epoch_at(slot).unwrap_or(Epoch(0));
        self.epochs.iter().find(|start| start.epoch.is_forced_since(epoch))
    }

    fn first_after(&self, epoch: Epoch) -> Option<&EpochStart> {
        self.epochs.get(self.epochs.partition_point(|start| start.epoch <= epoch))
    }

    /// An upper bound on the position of any transaction of `epoch`, if the log alone gives one. It does once
    /// the epoch is closed, however long ago, and also while the epoch is open but has no primary.
    pub fn last_chance(&self, epoch: Epoch) -> Option<Position> {
        let vacant = self.epochs.last().filter(|start| start.epoch == epoch && start.primary.is_none());
        self.first_after(epoch).or(vacant).map(|start| start.after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BatchBuilder;

    /// A log with one transaction in each of these epochs.
    fn log_of(epochs: impl IntoIterator<Item = u64>) -> Base {
        let mut base = Base::founding(Membership::default());
        for epoch in epochs.into_iter().map(Epoch) {
            let mut batch = BatchBuilder::new(epoch, base.tip);
            let opening =
                (base.tip.position, Record::Epoch { previous: base.epoch(), primary: None, nonce: 0 });
            let payment = (batch.push(1, b"").position, Record::Batch(batch.take().unwrap()));
            for (position, record) in [opening, payment] {
                base.advance(&Entry { slot: base.slot.next(), epoch, position, record });
            }
        }
        let whole = base.clone();
        base.forget_epochs(Base::EPOCHS_KEPT, Position(0));
        assert_eq!(base, whole, "nothing is flushed yet");
        base.forget_epochs(Base::EPOCHS_KEPT, base.tip.position);
        base
    }

    #[test]
    fn the_table_is_bounded_and_never_guesses_at_what_it_has_dropped() {
        let base = log_of(1..=Base::EPOCHS_KEPT as u64 + 2);
        assert_eq!(base.epochs.len(), Base::EPOCHS_KEPT);
        let closings = [1, 2, 3].map(|epoch| base.closing(Epoch(epoch)));
        assert_eq!(closings, [Closing::Forgotten, Closing::Forgotten, Closing::At(Position(3))]);
        assert_eq!(base.closing(base.epoch()), Closing::Open);
        assert_eq!(
            [1, 2, 5, 6].map(|slot| base.epoch_at(Slot(slot))),
            [Some(Epoch(0)), None, None, Some(Epoch(3))]
        );
        assert!(base.last_chance(Epoch(1)) >= Some(Position(1)));
        assert_eq!(
            log_of([5, 6]).closing(Epoch(1)),
            Closing::At(Position(0)),
            "a whole table forgets nothing"
        );
    }

    #[test]
    fn a_recovery_is_found_from_a_slot_whose_epoch_is_forgotten() {
        let forced = Epoch(1).forced_for(MemberId::new(1), Default::default());
        let mut base = log_of((1..=2 * Base::EPOCHS_KEPT as u64).chain([forced.0]));
        assert_eq!(base.first_forced_after(Slot(2)).map(|start| start.epoch), Some(forced));
        assert_eq!(base.first_forced_after(base.slot), None);

        base.epochs.retain(|start| start.epoch >= forced);
        assert_eq!(base.first_forced_after(Slot(2)).map(|start| start.epoch), Some(forced));
    }

    #[test]
    fn an_older_log_is_trusted_only_if_no_recovery_was_forced_in_what_is_forgotten() {
        let (old, kept) = (log_of([1]), Base::EPOCHS_KEPT as u64);
        let forced = Epoch(1).forced_for(MemberId::new(1), Default::default()).0;
        for (next, is_trusted) in [(2, true), (forced, false)] {
            let base = log_of([1].into_iter().chain(next..=next + kept));
            assert_eq!(base.shares_chosen(old.slot, old.epoch()), is_trusted);
            assert_eq!(base.includes(old.tip), is_trusted);
            assert!(base.shares_chosen(Base::FOUNDING_SLOT, Epoch(0)), "an empty log agrees with any");
            assert!(base.includes(Tip::default()), "and so does an empty store");
            assert!(!base.shares_chosen(old.slot, base.epochs[0].epoch), "that epoch began later");
        }
    }
}
