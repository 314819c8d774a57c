//! The safety properties, checked against every output of every node.
//!
//! The oracle keeps the one true log: whatever any node first calls chosen. It checks the chain
//! with its own code, so that a mistake in the core's check is not made twice.

use std::collections::{BTreeMap, BTreeSet};

use synod_paxos::{Core, Event, Halt, Output, Ticket};
use synod_types::planted::{self, Bug};
use synod_types::{
    Base, BatchBuilder, Entry, Epoch, Generation, MemberId, Membership, NodeId, Position, Record, Recovery,
    Slot, Tip, TxnId,
};

/// The result of a check. An error says which property was violated.
pub type Verdict = Result<(), String>;

macro_rules! ensure {
    ($holds:expr, $($why:tt)+) => {
        if !$holds {
            return Err(format!($($why)+));
        }
    };
}
pub(crate) use ensure;

/// Everything that has been decided, by anyone, so far.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Oracle {
    founders: Membership,
    base: Base,
    entries: Vec<Entry>,
    ids: BTreeSet<TxnId>,
    led: BTreeSet<Epoch>,
    /// For each unanswered read, what had been chosen when it began.
    reads: BTreeMap<(MemberId, Ticket), Position>,
    forced: Option<ForcedRecovery>,
}

/// What a forced recovery has changed about the true log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ForcedRecovery {
    /// The generation that it first tried to found.
    generation: Generation,
    /// The judge of all earlier generations. Their members may go on, and must then keep every promise among themselves.
    former: Box<Oracle>,
    /// No epoch above this had been opened.
    after: Epoch,
    voters: BTreeSet<NodeId>,
    /// The transactions that were chosen, and that the recovery gave up.
    lost: BTreeSet<TxnId>,
    /// The only unchosen transactions that the recovery may commit.
    in_doubt: BTreeSet<TxnId>,
}

impl Oracle {
    /// Makes the oracle for a cluster that has just been created.
    pub fn new(founders: Membership) -> Self {
        let (entries, ids, led, reads, forced) = Default::default();
        Self { base: Base::founding(founders.clone()), founders, entries, ids, led, reads, forced }
    }

    /// Makes the oracle for a cluster whose stores are created with the rows of so many transactions. Its true
    /// log has entries for them, which no node has ever held.
    pub fn inheriting(founders: Membership, transactions: u64) -> Self {
        let (mut oracle, epoch) = (Self::new(founders), Epoch::INHERITED);
        let mut rows = BatchBuilder::new(epoch, Tip::default());
        for number in 1..=transactions {
            oracle.ids.insert(rows.push(number, b"inherited").id);
        }
        let Some(rows) = rows.take() else { return oracle };
        let opening = (Position(0), Record::Epoch { previous: Epoch(0), primary: None, nonce: 0 });
        for (position, record) in [opening, (Position(transactions), Record::Batch(rows))] {
            let entry = Entry { slot: oracle.base.slot.next(), epoch, position, record };
            oracle.base.advance(&entry);
            oracle.entries.push(entry);
        }
        oracle
    }

    /// The true log, summed up.
    pub fn base(&self) -> &Base {
        &self.base
    }

    /// The entry that is chosen in a slot.
    pub fn entry(&self, slot: Slot) -> Option<&Entry> {
        self.entries.get(slot.0.checked_sub(Base::FOUNDING_SLOT.next().0)? as usize)
    }

    /// Whether that transaction is chosen.
    pub fn is_committed(&self, id: TxnId) -> bool {
        self.ids.contains(&id)
    }

    /// Where the chain of transactions stood at `position`, as far as a store can tell.
    pub fn tip_at(&self, position: Position) -> Tip {
        let holder = self.entries.get(self.entries.partition_point(|entry| entry.position < position));
        let part = holder.and_then(Entry::batch).and_then(|batch| batch.split(position).0);
        part.map(|batch| batch.through()).unwrap_or_default()
    }

    /// An operator forces the cluster to go on from `log`. The true log is cut back to what it has in
    /// common with that, and its last position is returned.
    pub fn force(&mut self, log: &Base, recovery: &Recovery, generation: Generation) -> Position {
        let former = Box::new(self.clone());
        let is_common = |entry: &&Entry| entry.slot <= log.slot && log.shares_chosen(entry.slot, entry.epoch);
        let cut = self.entries.split_off(self.entries.iter().take_while(is_common).count());
        let lost: BTreeSet<_> =
            cut.iter().filter_map(Entry::batch).flat_map(|it| it.txns()).map(|txn| txn.id).collect();
        self.ids.retain(|id| !lost.contains(id));
        self.base = Base::founding(self.founders.clone());
        self.entries.iter().for_each(|entry| self.base.advance(entry));
        self.reads.values_mut().for_each(|owed| *owed = self.base.tip.position.min(*owed));
        self.forced = Some(ForcedRecovery {
            generation,
            former,
            after: self.led.last().copied().unwrap_or_default(),
            voters: recovery.keep.iter().copied().collect(),
            lost,
            in_doubt: recovery.in_doubt.iter().copied().collect(),
        });
        self.base.tip.position
    }

    /// Whether that transaction was chosen, until force gave it up.
    pub fn has_lost(&self, id: TxnId) -> bool {
        self.forced.as_ref().is_some_and(|forced| forced.lost.contains(&id))
    }

    /// The transactions that force has given up, or may have brought back.
    pub fn fates_changed(&self) -> impl Iterator<Item = TxnId> {
        self.forced.iter().flat_map(|forced| forced.lost.iter().chain(&forced.in_doubt)).copied()
    }

    /// The judge of the generations before the last forced recovery, if there was one.
    pub fn former(&self) -> Option<&Self> {
        Some(&self.forced.as_ref()?.former)
    }

    /// Notes that a strong read begins.
    pub fn read(&mut self, member: MemberId, ticket: Ticket) {
        self.reads.insert((member, ticket), self.base.tip.position);
    }

    /// Whether a read of that member's is unanswered.
    pub fn is_reading(&self, member: MemberId) -> bool {
        self.reads.keys().any(|(reader, _)| *reader == member)
    }

    /// Forgets the reads of a member whose log node has died.
    pub fn forget_reads(&mut self, member: MemberId) {
        self.reads.retain(|(reader, _), _| *reader != member);
    }

    /// Judges one poll of a core.
    pub fn observe(&mut self, core: &Core, outputs: &[Output]) -> Verdict {
        if let Some(forced) = self.forced.as_mut().filter(|forced| core.generation() < forced.generation) {
            return forced
                .former
                .observe(core, outputs)
                .map_err(|why| format!("in the former generation, {why}"));
        }
        let known = self.base.slot;
        let member = core.node().member;
        for output in outputs {
            self.observe_one(member, output).map_err(|why| format!("member {member}: {why}"))?;
        }
        // Whoever is first to choose an entry has chosen its own epoch's record too. Otherwise another leader
        // could still replace that entry, though it takes four elections in just the wrong order to see it.
        // The planted bug is let through here, to show that the simulator reaches the loss itself.
        let epoch = core.base().epoch();
        ensure!(
            self.base.slot <= known
                || epoch.proposer() == Some(member)
                || planted::is_on(Bug::CountInherited),
            "member {member} chose an entry of epoch {epoch} before any record of its own"
        );
        self.check_base(core.base(), core.config().epochs_kept)
            .map_err(|why| format!("member {member}: {why}"))
    }

    fn observe_one(&mut self, member: MemberId, output: &Output) -> Verdict {
        match *output {
            Output::Chosen(ref entry) => match self.entry(entry.slot) {
                Some(first) => ensure!(
                    first == entry,
                    "slot {} was chosen in epoch {}, and now again with an entry of epoch {}",
                    entry.slot,
                    first.epoch,
                    entry.epoch
                ),
                None => self.extend(entry)?,
            },
            Output::Event(Event::Leading { epoch, after, .. }) => {
                ensure!(self.led.insert(epoch), "epoch {epoch} was opened twice");
                let used = self.forced.as_ref().map(|forced| forced.after);
                ensure!(Some(epoch) > used, "epoch {epoch} is not above all that were opened before force");
                let chosen = self.base.tip.position;
                ensure!(
                    epoch < self.base.epoch() || after >= chosen,
                    "opened epoch {epoch} after position {after}, though {chosen} is chosen"
                );
            }
            Output::Granted { epoch, tip } => {
                let start = self.base.epochs.iter().find(|start| start.epoch == epoch);
                ensure!(
                    start.is_some_and(|start| start.primary == Some(member) && start.after == tip.position),
                    "granted a lease for epoch {epoch} that the chosen log does not bear out"
                );
            }
            Output::Confirmed { through, position, epoch } => {
                ensure!(epoch.proposer().is_some(), "confirmed position {position} in no leader's epoch");
                let answered = self.reads.extract_if((member, Ticket(0))..=(member, through), |_, _| true);
                let owed = answered.map(|(_, chosen)| chosen).max().unwrap_or_default();
                ensure!(position >= owed, "confirmed position {position} to a read that began at {owed}");
                ensure!(
                    position <= self.base.tip.position,
                    "confirmed position {position}, which is not chosen"
                );
            }
            Output::Halt(Halt::Diverged { chosen }) => {
                return Err(format!("a leader contradicts its chosen log, which ends at slot {chosen}"));
            }
            Output::Halt(Halt::Differs { slot }) => {
                return Err(format!("its log differs from a peer's by slot {slot}"));
            }
            _ => {}
        }
        Ok(())
    }

    fn extend(&mut self, entry: &Entry) -> Verdict {
        let slot = entry.slot;
        ensure!(
            slot == self.base.slot.next(),
            "slot {slot} was chosen before slot {}",
            self.base.slot.next()
        );
        match &entry.record {
            Record::Epoch { .. } => ensure!(entry.epoch > self.base.epoch(), "epochs go back at slot {slot}"),
            Record::Membership(next) => {
                let (before, after): (BTreeSet<_>, BTreeSet<_>) =
                    (self.base.membership.voters().collect(), next.voters().collect());
                let is_forced = next.generation() != self.base.membership.generation();
                let is_as_ordered =
                    |forced: &ForcedRecovery| forced.voters == after && next.members().len() == after.len();
                ensure!(
                    !is_forced || self.forced.iter().any(is_as_ordered),
                    "slot {slot} founds a generation of others"
                );
                ensure!(
                    is_forced || before.symmetric_difference(&after).count() <= 1,
                    "slot {slot} moves several votes"
                );
            }
            Record::Batch(batch) => {
                let open = self.base.epochs.last().filter(|start| start.primary.is_some());
                ensure!(
                    open.is_some_and(|start| start.epoch == batch.epoch()),
                    "slot {slot} holds transactions of epoch {}, which has no primary there",
                    batch.epoch()
                );
                let mut tip = self.base.tip;
                for txn in batch.txns() {
                    ensure!(self.ids.insert(txn.id), "transaction {} is in the log twice", txn.id);
                    let is_unannounced =
                        |it: &ForcedRecovery| txn.id.epoch <= it.after && !it.in_doubt.contains(&txn.id);
                    ensure!(!self.forced.iter().any(is_unannounced), "force commits {} unannounced", txn.id);
                    tip = tip.then(txn.id, txn.time, txn.payload);
                }
                ensure!(
                    batch.after() == self.base.tip && batch.through() == tip,
                    "the chain breaks at slot {slot}"
                );
            }
        }
        self.base.advance(entry);
        self.entries.push(entry.clone());
        Ok(())
    }

    /// The epoch table answers "which of my transactions were never agreed", so it must be the
    /// true one even on a node that skipped to a base or read it back from disk.
    fn check_base(&self, base: &Base, epochs_kept: usize) -> Verdict {
        let position = self.entry(base.slot).map(|entry| entry.position).unwrap_or_default();
        let epochs = &self.base.epochs[..self.base.epochs.partition_point(|start| start.slot <= base.slot)];
        let kept = base.epochs.len().max(epochs_kept);
        let epochs = &epochs[epochs.len().saturating_sub(kept)..];
        ensure!(
            base.slot <= self.base.slot && base.tip.position == position && base.epochs == epochs,
            "its base at slot {} is not the chosen log's",
            base.slot
        );
        Ok(())
    }
}
