//! The worst rollback, which single faults drawn at random hardly ever add up to.
//!
//! A bare majority commits for a while. Then one of it returns without those commits, while the
//! rest of it is down. The forgetful member and those that were cut off must not go on together.

use std::time::Duration;

use synod_types::MemberId;

use super::faults::{DiskFault, Fault};
use super::plan::LEASE;
use super::world::{Step, World};
use crate::Verdict;

impl World {
    /// Backs `member` up, and cuts off a minority, which then sees neither the next commits nor that
    /// `member` holds them.
    pub(super) fn back_up_unseen(&mut self, member: MemberId) -> Verdict {
        let voters: Vec<_> = self.oracle.base().membership.voters().map(|voter| voter.member).collect();
        let primary = self.primary();
        let others = voters.iter().filter(|&&other| other != member && Some(other) != primary);
        for &other in others.take((voters.len() - 1) / 2) {
            self.inject(other, Fault::Isolate(LEASE / 2))?;
        }
        self.schedule(self.now + LEASE / 3, Step::RollBack(member));
        self.inject(member, Fault::BackUp)
    }

    /// All who may know better lose power, and `member` returns with the backup.
    pub(super) fn roll_back_unseen(&mut self, member: MemberId) -> Verdict {
        // The chaos may have ended since, or another disk may have been lost.
        let may_lose = self.plan.only_rollbacks
            && !self.plan.loses_majority_of_disks
            && self.everyone_votes()
            && self.every_loss_is_repaired()
            && self.leaves_a_majority(member);
        if !may_lose || self.machine(member).backup.is_none() {
            return Ok(());
        }
        for other in self.members() {
            if other != member && self.network.is_open(self.now, member, other) {
                self.inject(other, Fault::PowerCut(2 * LEASE))?;
            }
        }
        self.inject(member, Fault::LoseDisk(DiskFault::RolledBack, Duration::ZERO))
    }
}
