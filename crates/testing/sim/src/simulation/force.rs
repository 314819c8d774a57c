//! Loses a majority for good, and forces the rest to go on.
//!
//! The operator here follows the runbook, and decides with the same [`Recovery::plan`] as the command.
//! What that plan says is held against the true log and the true disks. Meanwhile the members that were
//! given up often run again, all at once and with their old data. In the end they are replaced.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use synod_storage::{Error, Storage};
use synod_types::{
    ForceRefused, Generation, Incarnation, MemberId, Position, Recovery, Revocations, Slot, StoreState,
    Survivor,
};

use super::faults::{DiskFault, Fault};
use super::machine::Machine;
use super::plan::{LEASE, Plan, around};
use super::world::{Step, World};
use super::{RECOVERY_PERIODS, demand_progress};
use crate::Verdict;
use crate::oracle::ensure;

/// The length of a fault that never ends: it is longer than any run.
const FOR_GOOD: Duration = Duration::from_secs(1_000_000);

/// The time of day at which every run begins, in 2027.
const BEGAN: Duration = Duration::from_secs(1_800_000_000);

/// The survivor whose log a recovery must go on from. This is worked out here and not taken from the plan, so that
/// a wrong choice there cannot excuse itself.
fn best_log(survivors: &[Survivor]) -> Option<&Survivor> {
    let members = survivors.iter().filter(|it| it.log.membership.get(it.node.member).is_some());
    members.max_by_key(|it| (it.log.epoch(), it.log.slot))
}

impl World {
    /// Injects the faults of `fault_plan` again for a while, takes a majority away, and forces a recovery.
    /// Returns whether the cluster goes on.
    pub(super) fn lose_majority_and_force(&mut self, fault_plan: Plan) -> Result<bool, String> {
        let up = self.lose_majority(fault_plan)?;
        if let Ok(draft) = Recovery::plan(&self.survivors(&up)) {
            draft.keep.iter().try_for_each(|node| self.check_log(node.member, draft.flushed))?;
        }
        let survivors = self.survivors(&up);
        let recovery = match Recovery::plan(&survivors) {
            Ok(recovery) => recovery,
            Err(refusal) => {
                self.note(|| format!("force is refused: {refusal}"));
                if let ForceRefused::Incomplete { needed, .. } = refusal {
                    self.counts.forces_refused += 1;
                    self.check_refusal(&up, &survivors, needed)?;
                }
                return Ok(false);
            }
        };
        self.note(|| format!("forcing: {recovery:?}"));
        let kept: Vec<_> = recovery.keep.iter().map(|node| node.member).collect();
        // Log-only members alone would make no progress until a full one is added.
        if !kept.iter().any(|&member| self.machine(member).kind.has_store()) {
            return Ok(false);
        }
        let source = best_log(&survivors).filter(|best| best.node.member == recovery.source);
        let source = source.ok_or("force goes on from a log that is not the best")?;
        let generation = recovery.generation(&survivors, Generation(0), BEGAN + self.now);
        self.accept_the_loss(&recovery, source, generation, &kept)?;
        self.force(&recovery, generation, &kept)?;
        self.vouch_if_stranded(&kept)?;
        self.plan.loses_majority_of_disks = false;
        demand_progress(self, &kept, self.now + RECOVERY_PERIODS * LEASE)?;

        self.run_for(2 * LEASE)?;
        let generation = self.oracle.base().membership.generation();
        for member in self.members().into_iter().filter(|member| !kept.contains(member)) {
            self.empty_machine(member, generation)?;
        }
        self.heal(&self.members());
        // A log-only member is refused until the full ones would outnumber its kind.
        let mut given_up = recovery.give_up.clone();
        given_up.sort_by_key(|&member| !self.machine(member).kind.has_store());
        given_up.into_iter().try_for_each(|member| self.add_again(member))?;
        self.counts.forces += 1;
        Ok(true)
    }

    /// Force has been refused because the members that are `up` cannot rebuild the rows through `needed`. That
    /// must be true of their real disks.
    fn check_refusal(&mut self, up: &[MemberId], survivors: &[Survivor], needed: Position) -> Verdict {
        let best = best_log(survivors).filter(|best| best.log.tip.position == needed);
        let best = best.ok_or("force is refused for a log that is not the best")?;
        // A store that is ahead of the best log may have all the data, but the cluster cannot go on from it. It is
        // also ahead if that log holds a transaction that was never chosen where the store has its last.
        let is_ahead = |applied: Position| {
            let mut unchosen = (0..=needed.0).rev().zip(best.unchosen.iter().rev());
            applied > needed
                || unchosen.any(|(at, &id)| at == applied.0 && id != self.oracle.tip_at(applied).id)
        };
        // A member that some log has removed is not asked at all.
        let is_listed = |member| {
            survivors.iter().all(|it| it.log.slot == Slot(0) || it.log.membership.get(member).is_some())
        };
        let usable =
            up.iter().copied().filter(|&member| is_listed(member) && !is_ahead(self.applied(member)));
        ensure!(self.rebuilt_by(usable) < needed, "force is refused, though all is there");
        Ok(())
    }

    /// Returns the members that still run.
    fn lose_majority(&mut self, fault_plan: Plan) -> Result<Vec<MemberId>, String> {
        let mut voters: Vec<_> = self.oracle.base().membership.voters().map(|voter| voter.member).collect();
        voters.shuffle(&mut self.random);
        let (spared, victims) = voters.split_at((voters.len() - 1) / 2);

        // Those that are spared are often behind, or have only just begun to catch up.
        self.plan = fault_plan;
        self.schedule(self.now, Step::Strike);
        let time = LEASE + around(&mut self.random, 2 * LEASE);
        for &member in spared {
            if self.random.random_bool(0.6) {
                let back_for = around(&mut self.random, 10 * self.plan.latency);
                let away = if self.random.random() { time.saturating_sub(back_for) } else { time };
                self.inject(member, Fault::Isolate(away))?;
            }
        }
        self.run_for(time)?;

        self.plan.loses_majority_of_disks = true;
        let mut up = self.members();
        for &member in victims {
            self.inject(member, Fault::PowerCut(FOR_GOOD))?;
            match self.random.random_range(0..8) {
                0 => self.inject(member, Fault::LoseDisk(DiskFault::Empty, FOR_GOOD))?,
                1 | 2 => self.inject(member, Fault::LoseDisk(DiskFault::StateLost, FOR_GOOD))?,
                _ => up.retain(|&other| other != member),
            }
        }
        for &member in spared {
            if self.random.random_bool(0.3) {
                self.inject(member, Fault::PowerCut(Duration::ZERO))?;
            }
        }
        self.heal(&up);
        self.run_for(4 * LEASE)?;
        Ok(up)
    }

    /// Has a member read the log files that a plan counts on, as the command does.
    fn check_log(&mut self, member: MemberId, after: Position) -> Verdict {
        let process = self.machine(member).process.as_ref().expect("it answered");
        process.upkeep.history.check_after(after).map_err(|error| error.to_string())?;
        self.refresh_contents(member);
        Ok(())
    }

    fn survivors(&mut self, up: &[MemberId]) -> Vec<Survivor> {
        up.iter().filter_map(|&member| self.survivor(member)).collect()
    }

    /// What that member would tell the command.
    fn survivor(&mut self, member: MemberId) -> Option<Survivor> {
        let machine = &self.machines[usize::from(member.get() - 1)];
        let (process, store) = (machine.process.as_ref()?, &machine.store);
        let files = process.upkeep.history.positions(process.core.base().tip.position);
        let store = Some(StoreState { applied: self.oracle.tip_at(store.applied), flushed: store.flushed });
        Some(Survivor { store, ..process.core.survivor(files) })
    }

    /// Removes from the true log what the source's log lacks, and checks that the operator was told the
    /// truth.
    fn accept_the_loss(
        &mut self,
        recovery: &Recovery,
        source: &Survivor,
        generation: Generation,
        kept: &[MemberId],
    ) -> Verdict {
        for member in self.members().into_iter().filter(|member| !kept.contains(member)) {
            self.inject(member, Fault::PowerCut(FOR_GOOD))?;
            let machine = self.machine(member);
            machine.is_given_up = true;
            // Its store is of no use to the new generation.
            machine.lose_store();
        }
        let (safe, left) = (recovery.safe, self.oracle.force(&source.log, recovery, generation));
        ensure!(safe <= left, "force calls position {safe} safe, and keeps only {left}");

        for member in self.members() {
            let machine = self.machine(member);
            // A real store finds this out from the epoch table.
            if machine.store.applied > left {
                let is_named = recovery.stores_ahead.iter().any(|&(named, _)| named == member);
                ensure!(is_named, "force counts on member {member}'s lost rows");
                machine.lose_store();
            }
            machine.contents.lost_through = Some(source.log.tip.position);
        }
        let held = self.rebuilt_by(kept.iter().copied());
        ensure!(held >= safe, "force calls position {safe} safe, and the kept members hold only {held}");
        Ok(())
    }

    /// Starts the members that were given up. In half of the runs
    /// they vote as if they had never been powered off, and so may go on by themselves.
    fn wake_given_up(&mut self, kept: &[MemberId]) -> Verdict {
        let is_fenced: bool = self.random.random();
        self.heal(&self.members());
        self.run_for(Duration::ZERO)?;
        for member in self.members().into_iter().filter(|member| !is_fenced && !kept.contains(member)) {
            let machine = self.machine(member);
            if let Some(process) = machine.process.as_mut().filter(|_| !machine.has_lost_vote) {
                process.core.vouch();
            }
        }
        Ok(())
    }

    /// Runs the command until it has succeeded. A kept member may crash in the middle of that, and an attempt may be
    /// broken off, so that the next finds the members in several generations.
    fn force(&mut self, recovery: &Recovery, first: Generation, kept: &[MemberId]) -> Verdict {
        let mut generation = first;
        if self.random.random_bool(0.2) {
            let some = self.random.random_range(1..=kept.len());
            self.enter(generation, &kept[..some])?;
            generation = recovery.generation(&self.survivors(kept), first, BEGAN + self.now);
        }
        self.enter(generation, kept)?;
        self.wake_given_up(kept)?;
        let pause = around(&mut self.random, LEASE);
        self.run_for(pause)?;

        let end = self.now + RECOVERY_PERIODS * LEASE;
        let mut crash = kept.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.3));
        while self.oracle.base().membership.generation() != generation {
            ensure!(self.now < end, "no progress: the kept members cannot be forced");
            let now = self.now;
            let machine = self.machine(recovery.source);
            if let Some(process) = &mut machine.process {
                process.core.force(machine.clock.read(now), recovery.keep.clone(), Revocations::default());
                self.poll(recovery.source)?;
            }
            if let Some(member) = crash.take() {
                let delay = around(&mut self.random, 4 * self.plan.fsync);
                self.run_for(delay)?;
                self.inject(member, Fault::PowerCut(LEASE / 10))?;
            }
            self.run_for(2 * LEASE)?;
        }
        Ok(())
    }

    /// Tells `members` to enter `generation` until all have started again in it. One may lose power as it saves that.
    fn enter(&mut self, generation: Generation, members: &[MemberId]) -> Verdict {
        let end = self.now + RECOVERY_PERIODS * LEASE;
        let mut crash = members.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.2));
        let has_entered =
            |machine: &Machine| machine.process.is_some() && machine.options.generation == generation;
        while !members.iter().all(|&member| has_entered(self.machine(member))) {
            ensure!(self.now < end, "no progress: the kept members do not enter the new generation");
            for &member in members {
                let now = self.now;
                let machine = self.machine(member);
                if let Some(process) = &mut machine.process {
                    process.core.enter(machine.clock.read(now), generation);
                    self.poll(member)?;
                }
            }
            crash.take().map_or(Ok(()), |member| self.inject(member, Fault::PowerCut(LEASE / 10)))?;
            self.run_for(LEASE / 10)?;
        }
        Ok(())
    }

    /// A sole voter that has rebooted meanwhile cannot finish its survey. The operator has just taken its disk as it is, and says so.
    fn vouch_if_stranded(&mut self, kept: &[MemberId]) -> Verdict {
        if kept.len() > 1 {
            return Ok(());
        }
        for &member in kept {
            if let Some(process) = &mut self.machine(member).process {
                process.core.vouch();
            }
            self.poll(member)?;
        }
        Ok(())
    }

    /// Makes a machine that was left out fit for the new generation. Its old log must not open there.
    fn empty_machine(&mut self, member: MemberId, generation: Generation) -> Verdict {
        let has_log = self.core(member).is_some_and(|core| core.base().slot > Slot(0));
        self.inject(member, Fault::Kill(FOR_GOOD))?;
        let machine = self.machine(member);
        machine.options.generation = generation;
        let opened = Storage::open(Arc::new(machine.disk.clone()), &machine.options, Incarnation(2));
        let is_refused = matches!(opened, Err(Error::EarlierGeneration { .. }));
        ensure!(is_refused || !has_log, "member {member}'s old log opens in the new generation");
        drop(opened);
        self.inject(member, Fault::LoseDisk(DiskFault::Empty, FOR_GOOD))?;
        self.machine(member).is_given_up = false;
        Ok(())
    }

    /// Adds a member under the number of one that was given up, and waits for its vote.
    fn add_again(&mut self, member: MemberId) -> Verdict {
        let end = self.now + RECOVERY_PERIODS * LEASE;
        let has_joined = |world: &Self| {
            let membership = &world.oracle.base().membership;
            !membership.kind(member).may_vote()
                || world.core(member).is_some_and(|core| membership.is_voter(core.node()))
        };
        while !has_joined(self) {
            ensure!(self.now < end, "no progress: member {member} does not get a vote again");
            let (now, leader) = (self.now, self.oracle.base().epoch().proposer().expect("it was forced"));
            let addition = self.addition_of(member);
            let machine = self.machine(leader);
            if let Some(process) = &mut machine.process {
                // It is asked again until it has worked.
                let _ = process.core.change_membership(machine.clock.read(now), addition);
                self.poll(leader)?;
            }
            self.run_for(LEASE / 10)?;
        }
        Ok(())
    }
}
