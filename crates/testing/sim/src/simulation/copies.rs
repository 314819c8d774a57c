//! Checks that the data really is on enough disks, whatever the votes say.
//!
//! After every step: whichever minority of the voters is lost, the others must be able to rebuild
//! every chosen transaction from what is durable in their logs and stores. A member that has lost a
//! disk counts as one of that minority until it has got everything back.
//!
//! None of the core's beliefs or arithmetic is used here. Which stretches are in a node's files is
//! taken from the storage's own index, which the end of a run audits by reading every entry.

use synod_segments::Seek;
use synod_storage::Read;
use synod_types::{Base, Entry, Epoch, Generation, MemberId, Position, Recovered, Slot, Write};

use super::machine::Machine;
use super::world::World;
use crate::oracle::ensure;
use crate::{Oracle, Verdict};

/// What is on one log node's disk. It outlives the process, as the disk does.
#[derive(Default)]
pub(super) struct DiskContents {
    /// The stretches of positions in the files, when they were last looked at.
    stretches: Vec<(Position, Position)>,
    /// The saved base. All up to here is chosen.
    base: Slot,
    /// The epoch and position of each later entry. Some may never be chosen, and some are not synced.
    tail: Vec<(Epoch, Position)>,
    synced: usize,
    /// If the member has lost data, a position that none of the lost data lay beyond.
    pub lost_through: Option<Position>,
}

impl DiskContents {
    pub fn recover(&mut self, Recovered { durable, entries, .. }: &Recovered) {
        self.base = durable.base.slot;
        self.tail = entries.iter().map(|entry| (entry.epoch, entry.position)).collect();
        self.sync();
    }

    pub fn write(&mut self, write: &Write) {
        match write {
            Write::Append(entries) => {
                self.tail.extend(entries.iter().map(|entry| (entry.epoch, entry.position)))
            }
            Write::Cut { after } => self.tail.truncate(after.since(self.base) as usize),
            Write::Save(durable) => {
                self.tail.drain(..durable.base.slot.since(self.base) as usize);
                self.base = durable.base.slot;
                self.sync();
            }
            Write::Skip { durable, .. } => (self.base, self.tail) = (durable.base.slot, Vec::new()),
            Write::Verified => {}
        }
        self.synced = self.synced.min(self.tail.len());
    }

    pub fn sync(&mut self) {
        self.synced = self.tail.len();
    }

    /// The stretches that are both durable and part of the true log.
    fn held(&self, oracle: &Oracle) -> impl Iterator<Item = (Position, Position)> {
        let is_true = |offset: &usize| {
            let slot = Slot(self.base.0 + *offset as u64);
            oracle.entry(slot).is_some_and(|entry| entry.epoch == self.tail[offset - 1].0)
        };
        let last = Slot(self.base.0 + (1..=self.synced).rfind(is_true).unwrap_or(0) as u64);
        let limit = oracle.entry(last).map(|entry| entry.position).unwrap_or_default();
        self.stretches.iter().map(move |&(after, through)| (after, through.min(limit)))
    }
}

impl World {
    /// Looks at that member's files again, after something may have changed them.
    pub(super) fn refresh_contents(&mut self, member: MemberId) {
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let Some(process) = &machine.process else { return };
        machine.contents.stretches = process.upkeep.history.positions(Position(u64::MAX));
    }

    /// Notes that a member's log or store is about to lose data.
    pub(super) fn note_loss(&mut self, member: MemberId) {
        let chosen = self.oracle.base().tip.position;
        let contents = &mut self.machine(member).contents;
        let accepted = contents.tail.last().map(|&(_, position)| position);
        contents.lost_through = contents.lost_through.max(accepted).max(Some(chosen));
        self.counts.disks_lost += 1;
    }

    /// Whether every member that lost data has all of it in its store again.
    pub(super) fn every_loss_is_repaired(&self) -> bool {
        self.oracle.base().membership.members().iter().all(|member| !self.has_lost_data(member.id))
    }

    pub(super) fn has_lost_data(&self, member: MemberId) -> bool {
        let machine = &self.machines[usize::from(member.get() - 1)];
        machine.contents.lost_through.is_some_and(|lost| machine.store.flushed < lost)
    }

    /// A log-only member has got everything back once its log reaches from what a majority has flushed to what it lost.
    pub(super) fn note_restored_logs(&mut self) {
        for index in 0..self.machines.len() {
            let Machine { kind, contents, options, process, .. } = &self.machines[index];
            // Until it has started, the contents are still those of the disk that is gone.
            if !kind.has_store()
                && process.is_some()
                && contents.lost_through.is_some_and(|lost| self.holds_a_copy(options.member, lost))
            {
                self.machines[index].contents.lost_through = None;
            }
        }
    }

    /// How much that member need not have in its log: what its store has flushed or, if it has none, some store in every majority.
    fn in_stores(&self, member: MemberId) -> Position {
        let machine = |member: MemberId| &self.machines[usize::from(member.get() - 1)];
        if machine(member).kind.has_store() {
            return machine(member).store.flushed;
        }
        let voters = self.oracle.base().membership.voters();
        let mut flushed = Vec::from_iter(voters.map(|voter| machine(voter.member).store.flushed));
        flushed.sort();
        flushed[flushed.len() / 2]
    }

    /// No standby votes, and only a full member is the primary. Full members outnumber log-only ones, unless that was forced.
    pub(super) fn check_kinds(&self) -> Verdict {
        let membership = &self.oracle.base().membership;
        ensure!(membership.voters().all(|voter| membership.kind(voter.member).may_vote()), "a standby votes");
        ensure!(
            self.primary().is_none_or(|id| membership.kind(id).is_full()),
            "the primary is no full member"
        );
        ensure!(
            membership.has_enough_stores() || membership.generation() > Generation(0),
            "too few stores: {membership:?}"
        );
        Ok(())
    }

    /// Whether that member alone could rebuild everything through `position`. A log-only one may start from a majority's stores.
    pub fn holds_a_copy(&self, member: MemberId, position: Position) -> bool {
        self.rebuilt_from(self.in_stores(member), [member].into_iter()) >= position
    }

    pub(super) fn count_copies(&self) -> Verdict {
        if self.plan.loses_majority_of_disks {
            return Ok(());
        }
        let (membership, chosen) = (&self.oracle.base().membership, self.oracle.base().tip.position);
        let voters = membership.voters().map(|voter| voter.member);
        let sound: Vec<_> = voters.filter(|&member| !self.has_lost_data(member)).collect();
        let majority = membership.voters().count() / 2 + 1;
        for set in (0..1u32 << sound.len()).filter(|set| set.count_ones() as usize == majority) {
            let survivors = (0..sound.len()).filter(|index| set >> index & 1 == 1).map(|index| sound[index]);
            let reached = self.rebuilt_by(survivors.clone());
            ensure!(
                reached >= chosen,
                "too few copies: members {:?} are a majority, and have only {reached} of {chosen} transactions",
                survivors.map(MemberId::get).collect::<Vec<_>>()
            );
        }
        Ok(())
    }

    /// What each member holds, a line each.
    pub(super) fn describe_copies(&self) -> String {
        let describe = |machine: &Machine| {
            let (member, store) = (machine.options.member, &machine.store);
            let log: Vec<_> =
                machine.contents.held(&self.oracle).map(|(after, through)| (after.0, through.0)).collect();
            format!(
                "{member} has applied {} and flushed {}; its log holds {log:?}\n",
                store.applied, store.flushed
            )
        };
        self.machines.iter().map(describe).collect()
    }

    /// How far these members could rebuild the database by themselves.
    pub(super) fn rebuilt_by(&self, members: impl Iterator<Item = MemberId> + Clone) -> Position {
        self.rebuilt_from(Position(0), members)
    }

    fn rebuilt_from(&self, start: Position, members: impl Iterator<Item = MemberId> + Clone) -> Position {
        let machines = members.map(|member| &self.machines[usize::from(member.get() - 1)]);
        let mut reached = machines.clone().map(|machine| machine.store.flushed).fold(start, Ord::max);
        loop {
            let stretches = machines.clone().flat_map(|machine| machine.contents.held(&self.oracle));
            match stretches.filter(|&(after, _)| after <= reached).map(|(_, through)| through).max() {
                Some(through) if through > reached => reached = through,
                _ => return reached,
            }
        }
    }

    /// Checks every entry in that member's history against the true log. Up to `through`, a hole is
    /// in order only where its store has flushed what is missing.
    pub fn audit_disk(&mut self, member: MemberId, through: Position) -> Verdict {
        let machine = &self.machines[usize::from(member.get() - 1)];
        let Some(process) = &machine.process else { return Ok(()) };
        let history = process.storage.history();
        let (mut reader, mut next) = (history.reader(), Base::FOUNDING_SLOT.next());
        while next <= history.chosen() {
            match reader.read(Seek::Index(next.0), 1 << 20).map_err(|error| error.to_string())? {
                Read::Entries(entries) => {
                    for entry in entries {
                        ensure!(
                            self.oracle.entry(next) == Some(&entry),
                            "member {member} has a wrong slot {next}"
                        );
                        next = next.next();
                    }
                }
                Read::Hole => {
                    let batch = self.oracle.entry(next).and_then(Entry::batch);
                    let position = batch.map(|batch| batch.through().position).unwrap_or_default();
                    ensure!(
                        position <= self.in_stores(member) || position > through,
                        "member {member} has slot {next} neither in its log nor in its store"
                    );
                    next = next.next();
                }
                Read::End => break,
            }
        }
        Ok(())
    }
}
