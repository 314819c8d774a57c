//! The part of the log that is in memory.
//!
//! ```text
//!   on disk only |   window of chosen entries   | unchosen entries
//! ---------------+------------------------------+-----------------+
//!              floor                          chosen             end
//! ```
//!
//! The base's epoch table gives the epoch of slots below the floor too, so two logs can be
//! compared without reading either. A log that ends before the table begins is sent the base.

use std::collections::VecDeque;

use synod_types::{Base, Batch, Entry, Epoch, Generation, MemberId, Membership, Position, Record, Slot, Tip};

use crate::{Fork, LogSlice, LogSummary, MatchHint};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    base: Base,
    floor: Slot,
    entries: VecDeque<Entry>,
    window_bytes: usize,
    unchosen_bytes: usize,
    tip: Tip,
    /// The newest membership record, while it is unchosen.
    change: Option<PendingChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingChange {
    slot: Slot,
    membership: Membership,
    /// The voter that it removes, if any.
    leaving: Option<MemberId>,
}

impl Log {
    pub fn new(mut base: Base) -> Self {
        base.learn_level();
        let (floor, tip) = (base.slot, base.tip);
        let entries = VecDeque::new();
        Self { base, floor, entries, window_bytes: 0, unchosen_bytes: 0, tip, change: None }
    }

    pub fn base(&self) -> &Base {
        &self.base
    }

    pub fn chosen(&self) -> Slot {
        self.base.slot
    }

    pub fn end(&self) -> Slot {
        Slot(self.floor.0 + self.entries.len() as u64)
    }

    pub fn last_epoch(&self) -> Epoch {
        self.entries.back().map_or_else(|| self.base.epoch(), |entry| entry.epoch)
    }

    pub fn height(&self) -> (Epoch, Slot) {
        (self.last_epoch(), self.end())
    }

    pub fn tip(&self) -> Tip {
        self.tip
    }

    pub fn unchosen(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.index_after(self.chosen())..)
    }

    pub fn unchosen_bytes(&self) -> usize {
        self.unchosen_bytes
    }

    /// The membership that governs: the newest, chosen or not.
    pub fn membership(&self) -> &Membership {
        self.change.as_ref().map_or(&self.base.membership, |change| &change.membership)
    }

    pub fn is_changing_membership(&self) -> bool {
        self.change.is_some()
    }

    /// Whether any unchosen record gives or takes a vote.
    pub fn is_changing_voters(&self) -> bool {
        let changes_voters = |entry: &Entry| matches!(&entry.record, Record::Membership(next) if !next.voters().eq(self.base.membership.voters()));
        self.is_changing_membership() && self.unchosen().any(changes_voters)
    }

    /// The voter that an unchosen record removes, if any.
    pub fn leaving(&self) -> Option<MemberId> {
        self.change.as_ref()?.leaving
    }

    pub fn summary(&self) -> LogSummary {
        let (last_epoch, end) = self.height();
        LogSummary {
            last_epoch,
            end,
            chosen: self.base.tip.position,
            membership: self.membership().clone(),
            leaving: self.leaving(),
        }
    }

    pub fn match_hint(&self, matched: Slot) -> MatchHint {
        MatchHint { agreed: matched.max(self.chosen()), end: self.end(), last_epoch: self.last_epoch() }
    }

    /// `None` beyond the end, and for a chosen slot whose epoch the base has forgotten.
    pub fn epoch_at(&self, slot: Slot) -> Option<Epoch> {
        if slot <= self.chosen() {
            return self.base.epoch_at(slot);
        }
        self.entries.get(self.index_after(slot.previous())).map(|entry| entry.epoch)
    }

    /// The slot and the nonce of the record that opened `epoch`, if this log has it and has not forgotten it.
    pub fn opening_of(&self, epoch: Epoch) -> Option<(Slot, u64)> {
        if let Ok(row) = self.base.epochs.binary_search_by_key(&epoch, |start| start.epoch) {
            return Some((self.base.epochs[row].slot, self.base.epochs[row].nonce));
        }
        self.unchosen().find_map(|entry| match entry.record {
            Record::Epoch { nonce, .. } if entry.epoch == epoch => Some((entry.slot, nonce)),
            _ => None,
        })
    }

    /// Where the chain stood at `position`, if that is still in memory.
    pub fn tip_at(&self, position: Position) -> Option<Tip> {
        if position == self.tip.position {
            return Some(self.tip);
        }
        let at = self.entries.partition_point(|entry| entry.position < position);
        Some(self.entries.get(at)?.batch()?.split(position).0?.through())
    }

    /// Where the chain stood at the end of `slot`, if that is in memory.
    pub fn tip_at_slot(&self, slot: Slot) -> Option<Tip> {
        if slot < self.floor || slot > self.end() {
            return None;
        }
        let next_batch = self.entries.range(self.index_after(slot)..).find_map(Entry::batch);
        Some(next_batch.map_or(self.tip, Batch::after))
    }

    /// The entry in `slot`, if that is in memory.
    pub fn entry(&self, slot: Slot) -> Option<&Entry> {
        if slot <= self.floor {
            return None;
        }
        self.entries.get(self.index_after(slot.previous()))
    }

    /// The chosen entries with transactions beyond `position`, unless some have left memory.
    pub fn chosen_since(&self, position: Position) -> Option<impl Iterator<Item = &Entry>> {
        let chosen = self.index_after(self.chosen());
        let first = self.entries.partition_point(|entry| entry.position <= position).min(chosen);
        let starts_after = match self.entries.range(first..chosen).next() {
            Some(entry) => entry.batch().map_or(entry.position, |batch| batch.after().position),
            None => self.base.tip.position,
        };
        (starts_after <= position).then(|| self.entries.range(first..chosen))
    }

    /// The last slot that this log surely has in common with the one that `hint` describes.
    pub fn common(&self, hint: MatchHint) -> Slot {
        if self.epoch_at(hint.end) == Some(hint.last_epoch) { hint.end } else { hint.agreed.min(self.end()) }
    }

    /// The last unchosen slot that has the same epoch in `other`, or else the chosen point.
    pub fn borne_out_by(&self, other: &Base) -> Slot {
        // One entry that the base bears out vouches for all before it, even for those whose epochs the
        // base has forgotten. So the search goes backward.
        let agrees =
            |&slot: &Slot| other.epoch_at(slot).is_some_and(|epoch| self.epoch_at(slot) == Some(epoch));
        let unchosen = self.chosen().next().0..=self.end().min(other.slot).0;
        unchosen.map(Slot).rfind(agrees).unwrap_or(self.chosen())
    }

    /// Whether this log's chosen entries and those of `other` are sure to be one chain, as far as both go.
    pub fn is_in_line_with(&self, other: &Base) -> bool {
        if other.slot < self.chosen() {
            return self.base.shares_chosen(other.slot, other.epoch());
        }
        // A member that a recovery has kept may not have saved that the forced epoch is chosen. If the
        // table no longer reaches back to it, only its unchosen entries show on which side it was.
        let is_forgotten = other.epoch_at(self.chosen()).is_none();
        other.shares_chosen(self.chosen(), self.base.epoch())
            || (is_forgotten && self.unchosen().any(|entry| other.descends_from(entry.epoch)))
    }

    /// Up to about `bytes` of entries after a slot, or after the base if that slot has left memory.
    pub fn slice(&self, after: Slot, bytes: usize) -> LogSlice {
        self.filled(if after < self.floor { self.base_slice() } else { self.marker(after) }, bytes)
    }

    /// The base, and up to about `bytes` of the entries after it.
    pub fn slice_after_base(&self, bytes: usize) -> LogSlice {
        self.filled(self.base_slice(), bytes)
    }

    /// Whether the chosen entries in memory after that slot take more than `bytes`.
    pub fn has_more_chosen_than(&self, bytes: usize, after: Slot) -> bool {
        let chosen =
            self.entries.range(self.index_after(after.min(self.chosen()))..self.index_after(self.chosen()));
        let mut sum = 0;
        chosen.map(Entry::bytes).any(|more| {
            sum += more;
            sum > bytes
        })
    }

    fn filled(&self, mut slice: LogSlice, bytes: usize) -> LogSlice {
        let mut taken = 0;
        for entry in self.entries.range(self.index_after(slice.after)..) {
            taken += entry.bytes();
            if taken > bytes && !slice.entries.is_empty() {
                break;
            }
            slice.entries.push(entry.clone());
        }
        slice
    }

    /// A slice without entries: it only asks "do you have this slot?". If that slot's epoch is
    /// forgotten, the question cannot be put, and the slice brings the base instead.
    pub fn marker(&self, after: Slot) -> LogSlice {
        assert!(after <= self.end(), "a slice starts within the log");
        let Some(after_epoch) = self.epoch_at(after) else { return self.base_slice() };
        let checksum = self.tip_at_slot(after).map(|tip| tip.checksum);
        let opened_with = self.opening_of(after_epoch).map_or(0, |(_, nonce)| nonce);
        let forks = self.forks();
        LogSlice { base: None, checksum, opened_with, after, after_epoch, entries: Vec::new(), forks }
    }

    /// See [`LogSlice::forks`]. A cluster is upgraded while it works, so its recoveries are chosen.
    pub fn forks(&self) -> Vec<Fork> {
        let base = &self.base;
        if base.membership.level() >= Generation::LEVEL || !base.epoch().is_forced_since(Epoch(0)) {
            return Vec::new();
        }
        // A recovery may lie before the oldest row. Where it branched off is forgotten, so the start of the log is assumed.
        let oldest = base.horizon().filter(|oldest| oldest.epoch.is_forced_since(Epoch(0)));
        let forgotten =
            oldest.map(|oldest| Fork { epoch: oldest.epoch, from: (Epoch(0), Base::FOUNDING_SLOT) });
        let known = base.epochs.iter().filter(|row| row.epoch.can_be_forced()).filter_map(|row| {
            let from = (base.epoch_at(row.slot.previous())?, row.slot.previous());
            row.epoch.is_forced_since(from.0).then_some(Fork { epoch: row.epoch, from })
        });
        forgotten.into_iter().chain(known).collect()
    }

    fn base_slice(&self) -> LogSlice {
        LogSlice { base: Some(Box::new(self.base.clone())), ..self.marker(self.base.slot) }
    }

    /// Whether `entry` would continue this log, once any unchosen entries in its way were cut.
    pub fn could_take(&self, entry: &Entry) -> bool {
        let has_nonce = matches!(entry.record, Record::Epoch { nonce: 1.., .. });
        if has_nonce && !Record::may_have_nonce(self.membership().level()) {
            return false;
        }
        let after = entry.slot.previous();
        if after >= self.end() {
            return self.is_continued_by(entry);
        }
        let kept = self.unchosen().take_while(|kept| kept.slot <= after);
        let tip = kept.filter_map(Entry::batch).last().map_or(self.base.tip, |batch| batch.through());
        after >= self.chosen() && self.epoch_at(after).is_some_and(|epoch| entry.follows(after, epoch, tip))
    }

    /// Whether `entry` continues the slots, the epochs and the chain of transactions.
    fn is_continued_by(&self, entry: &Entry) -> bool {
        entry.follows(self.end(), self.last_epoch(), self.tip)
    }

    pub fn push(&mut self, entry: Entry) {
        assert!(self.is_continued_by(&entry), "slot {} does not continue the log", entry.slot);
        match &entry.record {
            Record::Epoch { .. } => {}
            Record::Membership(membership) => {
                // The members that a forced recovery removes have decided nothing in its generation.
                let is_forced = membership.generation() != self.membership().generation();
                let is_removed = |voter: &MemberId| membership.get(*voter).is_none() && !is_forced;
                let leaving = self.membership().voters().map(|voter| voter.member).find(is_removed);
                self.change =
                    Some(PendingChange { slot: entry.slot, membership: membership.clone(), leaving });
            }
            Record::Batch(batch) => self.tip = batch.through(),
        }
        self.unchosen_bytes += entry.bytes();
        self.entries.push_back(entry);
    }

    pub fn cut(&mut self, after: Slot) {
        assert!(after >= self.chosen(), "a chosen entry is never cut");
        self.entries.truncate(self.index_after(after));
        // What is derived from the unchosen entries is worked out again from those that stay.
        let kept = self.entries.split_off(self.index_after(self.chosen()));
        (self.tip, self.change, self.unchosen_bytes) = (self.base.tip, None, 0);
        kept.into_iter().for_each(|entry| self.push(entry));
    }

    /// Marks the first unchosen entry as chosen.
    pub fn choose_next(&mut self) -> &Entry {
        let entry = &self.entries[self.index_after(self.chosen())];
        self.base.advance(entry);
        self.unchosen_bytes -= entry.bytes();
        self.window_bytes += entry.bytes();
        self.change.take_if(|change| change.slot == entry.slot);
        entry
    }

    pub fn forget_epochs(&mut self, kept: usize, flushed: Position) {
        self.base.forget_epochs(kept, flushed);
    }

    /// Shrinks the window to `bytes`, but keeps entries beyond `durable`, which cannot be read from
    /// disk yet.
    pub fn evict(&mut self, bytes: usize, durable: Slot) {
        while self.window_bytes > bytes && self.floor < durable {
            let entry = self.entries.pop_front().expect("a window with bytes has entries");
            self.window_bytes -= entry.bytes();
            self.floor = entry.slot;
            assert!(self.floor <= self.chosen(), "an unchosen entry stays in memory");
        }
        if self.entries.is_empty() {
            self.entries.shrink_to(1024);
        }
    }

    fn index_after(&self, slot: Slot) -> usize {
        slot.since(self.floor) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_names_the_recoveries_of_an_earlier_release_until_that_has_gone() {
        let forced = Epoch(5_000_011);
        let forks = |level| {
            let mut log = Log::new(Base::founding(Membership::default().raised_to(level)));
            for epoch in [Epoch(11), forced, Epoch(5_000_021)] {
                let record = Record::Epoch { previous: log.last_epoch(), primary: None, nonce: 0 };
                log.push(Entry { slot: log.end().next(), epoch, position: Position(0), record });
                log.choose_next();
            }
            log.marker(log.end()).forks
        };
        assert_eq!(forks(synod_types::Level(3)), [Fork { epoch: forced, from: (Epoch(11), Slot(2)) }]);
        assert_eq!(forks(Generation::LEVEL), []);
    }
}
