//! The worst rollbacks, which single faults drawn at random hardly ever add up to.
//!
//! A bare majority commits for a while. Then one of it returns without those commits, while the
//! rest of it is down. The forgetful member and those that were cut off must not go on together.
//!
//! In a harder form the voters change meanwhile, and those that were cut off do not know it.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use synod_paxos::{Event, Message, Output, Role};
use synod_types::MemberId;

use super::faults::{DiskFault, Fault};
use super::plan::{LEASE, around};
use super::world::{Input, Step, World};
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

    /// Changes the members a few times, and splits the network just before or in the middle of the last change.
    /// One or two disks then go back to before the split, if they are a minority, and return on its other side.
    pub(super) fn roll_back_across_changes(&mut self) -> Verdict {
        let count = if self.plan.founders >= 4 { self.random.random_range(1..=2) } else { 1 };
        let founders = self.members().into_iter().take(self.plan.founders.into());
        let forgetful = founders.choose_multiple(&mut self.random, count);
        self.run_for(2 * LEASE)?;
        forgetful.iter().try_for_each(|&member| self.inject(member, Fault::BackUp))?;
        for _ in 0..self.random.random_range(0..=2) {
            self.change_members(2 * count)?;
            self.run_for(LEASE)?;
        }

        let is_split_first = self.random.random_bool(0.5);
        if !is_split_first {
            self.change_members(2 * count)?;
            let delay = around(&mut self.random, 4 * (self.plan.latency + self.plan.fsync));
            self.run_for(delay)?;
        }
        // A peer that has seen a disk further on than its backup exposes it, so a late backup is the harder case.
        if self.random.random_bool(0.8) {
            forgetful.iter().try_for_each(|&member| self.inject(member, Fault::BackUp))?;
        }
        let mut side = self.members();
        side.retain(|member| !forgetful.contains(member) && self.random.random());
        self.split(&side, 3 * LEASE);
        if is_split_first {
            self.change_members(2 * count)?;
        }
        self.run_for(3 * LEASE)?;

        if self.fewest_voters_to_come() > 2 * count {
            for &member in &forgetful {
                self.inject(member, Fault::LoseDisk(DiskFault::RolledBack, Duration::ZERO))?;
            }
        }
        side.extend(forgetful);
        self.split(&side, 3 * LEASE);
        self.run_for(3 * LEASE)
    }

    /// Deposes a primary, whose log then ends in entries that are never chosen. It helps its successor to commit
    /// for a moment, in a bare majority. Then the successor loses power, and may have to fetch what it had not synced.
    pub(super) fn roll_back_under_a_fetch(&mut self) -> Verdict {
        self.run_for(2 * LEASE)?;
        let Some(deposed) = self.primary() else { return Ok(()) };
        self.ambushed = Some(deposed);
        let (hears, until) = (self.random.random(), self.now + 5 * LEASE);
        for other in self.members() {
            self.network.cut(deposed, other, until);
            self.network.cut(other, deposed, if hears { self.now } else { until });
        }
        while self.now < until && self.primary() == Some(deposed) {
            self.run_for(LEASE / 100)?;
        }
        let Some(successor) = self.primary() else { return Ok(()) };

        let mut behind = self.members();
        behind.retain(|&member| member != deposed && member != successor);
        behind.truncate(usize::from(self.plan.founders / 2));
        let time = around(&mut self.random, LEASE / 4);
        self.split(&[deposed], Duration::ZERO);
        self.split(&behind, time);
        self.run_for(time)?;
        self.inject(successor, Fault::PowerCut(Duration::ZERO))?;
        self.run_for(3 * LEASE)?;
        self.ambushed = None;
        Ok(())
    }

    /// Strikes at the ambushed member, if `output` of `member` is the moment for it. The fetch then arrives late.
    pub(super) fn ambush(&mut self, member: MemberId, output: &Output) -> Verdict {
        let Some(victim) = self.ambushed else { return Ok(()) };
        let has_backup = self.machine(victim).backup.is_some();
        match output {
            Output::Event(Event::Cut { .. }) if member == victim && !has_backup => {
                self.inject(victim, Fault::BackUp)
            }
            Output::Send { to, envelope }
                if *to == victim && has_backup && matches!(envelope.message, Message::Fetch { .. }) =>
            {
                self.ambushed = None;
                let at = self.now + around(&mut self.random, 2 * (self.plan.latency + self.plan.fsync));
                let generation = self.machine(member).options.generation;
                self.schedule(
                    at,
                    Step::Input(victim, None, Input::Deliver(envelope.clone().into(), generation)),
                );
                self.inject(victim, Fault::LoseDisk(DiskFault::RolledBack, Duration::ZERO))
            }
            _ => Ok(()),
        }
    }

    /// Cuts the links between `side` and the other machines.
    pub(super) fn split(&mut self, side: &[MemberId], time: Duration) {
        for other in self.members().into_iter().filter(|other| !side.contains(other)) {
            for &member in side {
                self.network.cut(member, other, self.now + time);
                self.network.cut(other, member, self.now + time);
            }
        }
    }

    /// Asks whoever believes that it leads to add or remove a member, and to keep at least `fewest` voters.
    fn change_members(&mut self, fewest: usize) -> Verdict {
        for leader in self.members() {
            let other = self.draw_member();
            let Some(status) = self.core(leader).map(|core| core.status(Duration::ZERO)) else { continue };
            let has_spare_voter = status.membership.voters().count() > fewest;
            if status.role == Role::Leader && (has_spare_voter || status.membership.get(other).is_none()) {
                self.inject(leader, Fault::Toggle(other))?;
            }
        }
        Ok(())
    }

    /// The fewest voters among the chosen membership and those that may yet be chosen, or 0 if it cannot be told.
    fn fewest_voters_to_come(&self) -> usize {
        let chosen = self.oracle.base();
        let mut fewest = chosen.membership.voters().count();
        for member in self.members() {
            let Some(core) = self.core(member).filter(|core| core.waiting_removal().is_none()) else {
                return 0;
            };
            let status = core.status(Duration::ZERO);
            if (status.last_epoch, status.end) > (chosen.epoch(), chosen.slot) {
                fewest = fewest.min(status.membership.voters().count());
            }
        }
        fewest
    }
}
