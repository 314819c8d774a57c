//! An archiver, whose reports are membership records that compete with every real change of members.
//!
//! Only seeds from [`ARCHIVING_SEEDS`](super::ARCHIVING_SEEDS) on have one. It goes on when the faults have ended,
//! so elections, repairs and forced recoveries must all succeed beside it.

use std::time::Duration;

use synod_paxos::Change;
use synod_types::{ArchiveState, MemberId, Membership, Position, Timestamp};

use super::RECOVERY_PERIODS;
use super::plan::{LEASE, around};
use super::world::{Step, World};
use crate::Verdict;
use crate::oracle::ensure;

const PLACE: &str = "/backups";

/// `membership` with an archive that lacks all that follows `archived`.
pub(super) fn with_archive(membership: &Membership, archived: Option<Position>) -> Membership {
    membership.with_archive(PLACE.into(), archived.map(|archived| state(archived, Duration::ZERO)))
}

fn state(archived: Position, now: Duration) -> ArchiveState {
    let current_at = Timestamp(now.as_micros() as u64);
    ArchiveState { archived: Some(archived), current_at, ..ArchiveState::default() }
}

impl World {
    /// Checks that the log has waited, archives all that is chosen, and tells the leader.
    pub(super) fn archive(&mut self) -> Verdict {
        let Some(every) = self.plan.archive_every else { return Ok(()) };
        let gap = around(&mut self.random, every);
        self.schedule(self.now + gap, Step::Archive);
        for member in self.members() {
            let needed = self.core(member).map(|core| core.retention().needed);
            ensure!(needed <= Some(self.archived), "member {member} may trim what is not archived");
        }
        self.archived = self.archived.max(self.oracle.base().tip.position);
        self.order(Change::Archive(PLACE.into(), Some(state(self.archived, self.now))))
    }

    /// A follower must get out of the cluster and back into it.
    pub(super) fn demand_member_changes(&mut self) -> Verdict {
        let (members, leader) =
            (self.oracle.base().membership.members(), self.oracle.base().epoch().proposer());
        let mut followers = members.iter().map(|member| member.id).filter(|&id| Some(id) != leader);
        let Some(member) = followers.next().filter(|_| members.len() > 3) else { return Ok(()) };
        self.insist(member, Change::Remove(member))?;
        self.insist(member, Change::Add(member, Default::default()))?;
        self.counts.members_changed += 1;
        self.run_until("a new member to vote", RECOVERY_PERIODS * LEASE, World::everyone_votes)
    }

    /// Repeats an order as often as a log node does, until it is chosen or `member` has come to lead.
    fn insist(&mut self, member: MemberId, change: Change) -> Verdict {
        let end = self.now + RECOVERY_PERIODS * LEASE;
        while !change.is_made_in(&self.oracle.base().membership)
            && self.oracle.base().epoch().proposer() != Some(member)
        {
            ensure!(self.now < end, "no progress: {change:?} is never chosen");
            self.order(change.clone())?;
            self.run_for(LEASE / 20)?;
        }
        Ok(())
    }
}
