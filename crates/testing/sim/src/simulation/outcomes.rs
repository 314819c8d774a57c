//! Looks transactions up, and checks each answer against the true log.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use synod_types::{Epoch, MemberId, NodeId, Outcome, Slot, TxnId};

use super::faults::DiskFault;
use super::plan::LEASE;
use super::world::World;
use crate::Verdict;
use crate::oracle::ensure;

/// How many IDs every member must settle at the end of a run.
const AUDITED: usize = 40;

impl World {
    /// Asks that member about an ID. It may not know yet, but what it says must be true.
    pub fn look_up(&mut self, member: MemberId, id: TxnId) -> Result<Outcome, String> {
        let Some(process) = &self.machine(member).process else { return Ok(Outcome::Pending) };
        let last_chance = process.core.base().last_chance(id.epoch);
        // As in a real node, a file that cannot be read leaves the question open.
        let outcome = process.upkeep.history.outcome(id, last_chance).unwrap_or(Outcome::Pending);
        let is_true = match outcome {
            // No simulated operator voids a record, and no simulated store runs a program.
            Outcome::Void | Outcome::Unclear => false,
            Outcome::Committed => self.oracle.is_committed(id),
            Outcome::Aborted => {
                !self.oracle.is_committed(id) && self.oracle.base().last_chance(id.epoch).is_some()
            }
            Outcome::Pending => true,
            Outcome::Forgotten if id.epoch == Epoch::INHERITED => true,
            // No run lasts as long as outcomes are kept, but they can be lost with a majority.
            Outcome::Forgotten => {
                self.plan.loses_majority_of_disks
                    || self.outcomes_lost_in >= Some(id.epoch)
                    || self.oracle.base().epoch().is_forced_since(id.epoch)
            }
        };
        ensure!(is_true, "member {member} calls transaction {id} {outcome}");
        self.counts.lookups += 1;
        Ok(outcome)
    }

    /// Notes that a member's disk is about to meet `fault`.
    ///
    /// The next disk may go once the last one's member votes and has its rows. A member gets a new vote only with its
    /// outcomes. But damage to chosen entries costs no vote, so that member may still be gathering them.
    pub(super) fn note_lost_outcomes(&mut self, member: MemberId, fault: DiskFault) {
        let base = self.oracle.base();
        let voters = || base.membership.voters();
        let is_mending = |voter: NodeId| self.machines.iter().any(|it| it.mending_as == Some(voter));
        let lacking = voters().filter(|&voter| voter.member == member || is_mending(voter)).count();
        if lacking > 1 && 2 * lacking > voters().count() && !self.plan.loses_majority_of_disks {
            self.outcomes_lost_in = Some(base.epoch());
            self.counts.outcomes_lost += 1;
        }
        let voter = voters().find(|voter| voter.member == member);
        self.machine(member).mending_as = voter.filter(|_| matches!(fault, DiskFault::Damaged));
    }

    pub(super) fn note_restored_outcomes(&mut self) {
        for machine in &mut self.machines {
            let Some(process) = &machine.process else { continue };
            machine
                .mending_as
                .take_if(|node| *node != process.core.node() || process.upkeep.history.has_outcomes());
        }
    }

    pub(super) fn look_up_any(&mut self, member: MemberId) -> Verdict {
        self.draw_id().map_or(Ok(()), |id| self.look_up(member, id).map(drop))
    }

    /// Each of `members` must come to a final answer about IDs whose fate the log has settled.
    pub(super) fn audit_outcomes(&mut self, members: &[MemberId], limit: Duration) -> Verdict {
        let mut ids: Vec<_> = (0..AUDITED).filter_map(|_| self.draw_id()).collect();
        ids.retain(|&id| self.oracle.is_committed(id) || id.epoch < self.oracle.base().epoch());
        ids.extend(self.oracle.fates_changed().choose_multiple(&mut self.random, AUDITED));
        let end = self.now + limit;
        for (&member, &id) in members.iter().flat_map(|member| ids.iter().map(move |id| (member, id))) {
            while self.look_up(member, id)? == Outcome::Pending {
                ensure!(self.now < end, "no progress: member {member} never settles transaction {id}");
                self.run_for(LEASE / 10)?;
            }
        }
        Ok(())
    }

    /// Draws an ID to look up: a chosen one, a slightly higher one that may well have been refused, or one
    /// whose outcome a forced recovery changed.
    fn draw_id(&mut self) -> Option<TxnId> {
        if self.oracle.fates_changed().next().is_some() && self.random.random() {
            return self.oracle.fates_changed().choose(&mut self.random);
        }
        let slot = Slot(self.random.random_range(0..=self.oracle.base().slot.0));
        let id = self.oracle.entry(slot)?.batch()?.through().id;
        let later = if self.random.random() { self.random.random_range(0..30) } else { 0 };
        Some(TxnId { number: id.number + later, ..id })
    }
}
