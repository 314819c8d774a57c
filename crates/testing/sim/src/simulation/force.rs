//! Loses a majority for good, and forces the rest to go on.
//!
//! The operator here follows the runbook, and decides with the same [`Recovery::plan`] as the command.
//! What that plan says is held against the true log and the true disks. Then the members that were
//! given up come back one by one, most of them with their old data.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use synod_segments::SimDisk;
use synod_storage::Storage;
use synod_types::{ForceRefused, MemberId, Position, Recovery, Slot, StoreState, Survivor};

use super::faults::{DiskFault, Fault};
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
        let source = best_log(&survivors).filter(|best| best.node.member == recovery.source);
        let source = source.ok_or("force goes on from a log that is not the best")?;
        self.accept_the_loss(&recovery, source, &kept)?;
        self.force(&recovery, &kept)?;
        self.vouch_if_stranded(&kept)?;
        self.plan.loses_majority_of_disks = false;
        demand_progress(self, &kept, self.now + RECOVERY_PERIODS * LEASE)?;

        let mut up = kept;
        for &member in &recovery.give_up {
            up.push(member);
            self.bring_back(member, &up)?;
        }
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
    fn accept_the_loss(&mut self, recovery: &Recovery, source: &Survivor, kept: &[MemberId]) -> Verdict {
        for member in self.members().into_iter().filter(|member| !kept.contains(member)) {
            self.inject(member, Fault::PowerCut(FOR_GOOD))?;
            // The forced log does not know of this member, so nobody would ever put it right.
            if !recovery.give_up.contains(&member) {
                self.inject(member, Fault::LoseDisk(DiskFault::Empty, FOR_GOOD))?;
            }
        }
        let (safe, left) = (recovery.safe, self.oracle.force(&source.log, recovery));
        ensure!(safe <= left, "force calls position {safe} safe, and keeps only {left}");

        for member in self.members() {
            let machine = self.machine(member);
            // A real store finds this out from the epoch table.
            if machine.store.applied > left {
                let is_named = recovery.stores_ahead.iter().any(|&(named, _)| named == member);
                ensure!(is_named || !kept.contains(&member), "force counts on member {member}'s lost rows");
                machine.lose_store();
            }
            machine.contents.lost_through = Some(source.log.tip.position);
        }
        let held = self.rebuilt_by(kept.iter().copied());
        ensure!(held >= safe, "force calls position {safe} safe, and the kept members hold only {held}");
        Ok(())
    }

    /// Gives the order until it has been carried out. A kept member may crash in the middle of that.
    fn force(&mut self, recovery: &Recovery, kept: &[MemberId]) -> Verdict {
        let (before, end) = (self.oracle.base().epoch(), self.now + RECOVERY_PERIODS * LEASE);
        let mut crash = kept.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.3));
        while !self.oracle.base().epoch().is_forced_since(before) {
            ensure!(self.now < end, "no progress: the kept members cannot be forced");
            let now = self.now;
            let machine = self.machine(recovery.source);
            if let Some(process) = &mut machine.process {
                process.core.force(machine.clock.read(now), recovery.keep.clone(), BEGAN + now);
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

    /// If one voter is kept or an even number, one that has rebooted meanwhile cannot finish its survey without the
    /// members that were given up. The operator has just taken its disk as it is, and says so.
    fn vouch_if_stranded(&mut self, kept: &[MemberId]) -> Verdict {
        if kept.len() > 1 && !kept.len().is_multiple_of(2) {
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

    /// Starts a member that was given up, and waits for its vote. `up` are all that then run.
    fn bring_back(&mut self, member: MemberId, up: &[MemberId]) -> Verdict {
        if self.random.random_bool(0.2) {
            self.inject(member, Fault::LoseDisk(DiskFault::Empty, FOR_GOOD))?;
            self.machine(member).lose_store();
        } else if self.random.random_bool(0.3) {
            // The vote is revoked, as the command does for a folder that it can reach.
            let machine = self.machine(member);
            machine.disk.fail_after(u64::MAX / 2);
            Storage::revoke_vote(&machine.disk).map_err(|error| error.to_string())?;
            machine.is_tampered = true;
        }
        self.heal(up);
        self.oracle.expect_stale(member);
        // Its store would apply the old log, and then find that it has diverged.
        self.machine(member).database_stopped_until = Duration::MAX;
        // For a while the leader may not get through to it, while other members do.
        if let Some(leader) = self.oracle.base().epoch().proposer() {
            let time = around(&mut self.random, LEASE);
            self.inject(leader, Fault::CutTo(member, time))?;
        }
        self.run_for(Duration::ZERO)?;
        let has_lost_commits = self.survivor(member).is_some_and(|it| self.oracle.has_lost(it.log.tip.id));

        let set_aside = self.counts.logs_set_aside;
        self.run_until("a member to rejoin", RECOVERY_PERIODS * LEASE, |world| {
            !world.oracle.is_stale(member)
        })?;
        ensure!(
            !has_lost_commits || self.counts.logs_set_aside > set_aside,
            "member {member} has cut commits that force gave up, and may have had the only copy"
        );
        self.machine(member).database_stopped_until = Duration::ZERO;
        self.run_until("a member to get its vote back", RECOVERY_PERIODS * LEASE, |world| {
            world.core(member).is_some_and(|core| world.oracle.base().membership.is_voter(core.node()))
        })
    }

    /// The log node has found that it was given up. It starts again with an empty folder.
    pub(super) fn set_log_aside(&mut self, member: MemberId) -> Verdict {
        self.inject(member, Fault::Kill(LEASE / 100))?;
        let disk = SimDisk::new(self.random.random());
        let machine = self.machine(member);
        (machine.disk, machine.backup, machine.is_tampered) = (disk, None, true);
        self.counts.logs_set_aside += 1;
        Ok(())
    }
}
