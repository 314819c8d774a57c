//! What can go wrong, and repairing it.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use synod_paxos::Change;
use synod_segments::SimDisk;
use synod_storage::Error;
use synod_types::{MemberId, MemberKind};

use super::machine::Process;
use super::plan::{FaultKind, LEASE, Plan, around, pick};
use super::world::{Input, Step, World};
use crate::Verdict;
use crate::oracle::ensure;

/// One fault on one member. A duration says how long it lasts.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Unsynced writes are lost or torn.
    PowerCut(Duration),
    /// The process dies; its peers notice, and its unsynced writes stay.
    Kill(Duration),
    /// The power fails after so many more operations on the disk.
    FailMidWrite(u64),
    /// Nothing runs. If `true`, not even the clock.
    Pause(Duration, bool),
    /// The clock leaps ahead.
    ClockJump(Duration),
    /// No message gets in or out.
    Isolate(Duration),
    /// Its messages to that member are lost.
    CutTo(MemberId, Duration),
    /// Each fsync takes about a third of a period.
    SlowDisk(Duration),
    /// The database dies, and the log node sees it.
    KillDatabase(Duration),
    /// The database stops, unnoticed.
    FreezeDatabase(Duration),
    /// The primary hands over to that member.
    Switchover(MemberId),
    /// An image of the disk is put aside.
    BackUp,
    /// The disk is backed up and moved to another machine. The first stays up, with its memory, and
    /// a later [`LoseDisk`](Self::LoseDisk) that rolls the disk back puts the backup into that one.
    Move(Duration),
    /// The machine comes back with another disk, or a damaged one.
    LoseDisk(DiskFault, Duration),
    /// Like [`LoseDisk`](Self::LoseDisk), but only the process is stopped meanwhile, and the machine
    /// stays up.
    SwapDisk(DiskFault, Duration),
    /// The database comes back with no rows.
    LoseStore(Duration),
    /// If it leads, it is asked to add that member, or to remove it if it is one.
    Toggle(MemberId),
}

/// What a disk may be like when its machine comes back.
#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    /// New.
    Empty,
    /// The backup, copied file by file.
    Copied,
    /// The backup, copied over the files that were there.
    Overwritten,
    /// The backup, block for block: nothing on it shows that it is old.
    RolledBack,
    /// A bit flipped, a file shortened or a file gone.
    Damaged,
    /// Both state files gone, and all else as it was.
    StateLost,
}

impl World {
    /// Lets a fault strike now.
    pub fn inject(&mut self, member: MemberId, fault: Fault) -> Verdict {
        self.note(|| format!("{member} !! {fault:?}"));
        self.counts.faults += 1;
        let (now, members) = (self.now, self.members());
        let machine = self.machine(member);
        match fault {
            Fault::PowerCut(time) => {
                machine.disk.crash();
                machine.is_verified = false;
                self.stop(member, time);
            }
            Fault::Kill(time) => {
                machine.disk.kill();
                self.stop(member, time);
                members
                    .into_iter()
                    .for_each(|peer| self.input_in(LEASE / 200, peer, Input::PeerDown(member)));
            }
            Fault::FailMidWrite(operations) => machine.disk.fail_after(operations),
            Fault::Pause(time, clock_too) => {
                machine.paused_until = now + time;
                if clock_too {
                    machine.clock.stand_still(now, now + time);
                }
            }
            Fault::ClockJump(ahead) => machine.clock.jump(ahead),
            Fault::Isolate(time) => members.into_iter().for_each(|peer| {
                self.network.cut(member, peer, now + time);
                self.network.cut(peer, member, now + time);
            }),
            Fault::CutTo(peer, time) => self.network.cut(member, peer, now + time),
            Fault::SlowDisk(time) => machine.disk_slow_until = now + time,
            Fault::FreezeDatabase(time) => {
                machine.database_stopped_until = now + time;
                machine.condition.store_frozen_for = time;
            }
            Fault::BackUp => machine.backup = Some(machine.disk.snapshot()),
            Fault::Move(time) => {
                let backup = machine.disk.snapshot();
                backup.take_place_of(&machine.disk);
                machine.disk.crash();
                (machine.backup, machine.is_verified) = (Some(backup), false);
                self.stop(member, time);
            }
            Fault::SwapDisk(fault, time) => {
                let former = machine.disk.clone();
                former.kill();
                self.stop(member, time);
                self.note_loss(member);
                self.swap_disk(member, fault);
                self.machine(member).disk.take_place_of(&former);
            }
            Fault::LoseDisk(fault, time) => {
                machine.disk.crash();
                self.stop(member, time);
                self.note_loss(member);
                self.swap_disk(member, fault);
            }
            Fault::LoseStore(time) => {
                self.inject(member, Fault::KillDatabase(time))?;
                self.note_loss(member);
                self.machine(member).lose_store();
            }
            Fault::KillDatabase(_) | Fault::Switchover(_) | Fault::Toggle(_) => {
                return self.operate(member, fault);
            }
        }
        Ok(())
    }

    /// The faults that are calls on a running core.
    fn operate(&mut self, member: MemberId, fault: Fault) -> Verdict {
        let (true_now, fewest) = (self.now, self.plan.fewest_voters());
        let addition = if let Fault::Toggle(other) = fault { Some(self.addition_of(other)) } else { None };
        let machine = self.machine(member);
        let Some(process) = machine.process.as_mut().filter(|_| true_now >= machine.paused_until) else {
            return Ok(());
        };
        let (core, now) = (&mut process.core, machine.clock.read(true_now));
        match fault {
            Fault::KillDatabase(time) => {
                (process.database, machine.database_stopped_until) = (None, true_now + time);
                core.handle_store(now, None);
                machine.restart_store();
            }
            Fault::Switchover(to) if core.prefer(now, to) => core.release(now, core.promised()),
            Fault::Toggle(other) if core.membership().get(other).is_none() => {
                core.change_membership(now, addition.expect("it is a toggle")).ok();
            }
            Fault::Toggle(other) if core.membership().voters().count() > fewest => {
                core.change_membership(now, Change::Remove(other)).ok();
            }
            _ => {}
        }
        self.poll(member)
    }

    /// The change that adds a machine, as the kind of member that it is meant to be.
    pub(super) fn addition_of(&mut self, member: MemberId) -> Change {
        match self.machine(member).kind {
            MemberKind::Full => Change::Add(member, Default::default()),
            kind => Change::AddAs(member, Default::default(), kind),
        }
    }

    fn stop(&mut self, member: MemberId, time: Duration) {
        let until = self.now + time;
        let machine = self.machine(member);
        (machine.process, machine.down_until, machine.paused_until) = (None, until, Duration::ZERO);
        machine.restart_store();
        self.oracle.forget_reads(member);
        self.schedule(until, Step::Start(member));
    }

    fn swap_disk(&mut self, member: MemberId, fault: DiskFault) {
        self.note_lost_outcomes(member, fault);
        let (machine, random) = (&mut self.machines[usize::from(member.get() - 1)], &mut self.random);
        (machine.is_tampered, machine.has_lost_vote, machine.is_verified) = (true, true, false);
        self.counts.rollbacks += u64::from(matches!(fault, DiskFault::RolledBack));
        match (fault, machine.backup.take()) {
            (DiskFault::Copied, Some(backup)) => machine.disk = backup.copy(),
            (DiskFault::Overwritten, Some(backup)) => machine.disk.overwrite_with(&backup),
            (DiskFault::RolledBack, Some(backup)) => machine.disk = backup,
            (DiskFault::StateLost, _) => {
                let files = machine.disk.files().into_iter();
                files
                    .filter(|(name, _)| name.starts_with("state-"))
                    .for_each(|(name, _)| machine.disk.delete(&name));
            }
            (DiskFault::Damaged, _) => match (machine.disk.files().choose(random), random.random_range(0..3))
            {
                (Some((name, size)), 0) => machine.disk.flip_bit(name, random.random_range(0..=size * 8)),
                (Some((name, size)), 1) => machine.disk.truncate(name, random.random_range(0..=*size)),
                (Some((name, _)), _) => machine.disk.delete(name),
                (None, _) => {}
            },
            _ => machine.disk = SimDisk::new(random.random()),
        }
    }

    /// A real node stops at its first disk error. Only injected ones are expected.
    pub(super) fn handle_disk_error(&mut self, member: MemberId, error: &Error) -> Verdict {
        ensure!(error.to_string().contains("simulated disk failed"), "member {member}'s disk: {error}");
        let time = self.draw_duration();
        self.inject(member, Fault::PowerCut(time))
    }

    /// Ends all faults among `members`, for good, and cuts the others off.
    pub fn heal(&mut self, members: &[MemberId]) {
        self.note(|| format!("healing {members:?}"));
        let Plan { seed, loses_majority_of_disks, history, archive_every, .. } = self.plan;
        self.plan = Plan {
            config: self.plan.config.clone(),
            seed,
            loses_majority_of_disks,
            history,
            archive_every,
            ..Plan::calm(0)
        };
        let (now, everyone) = (self.now, self.members());
        for (&from, &to) in everyone.iter().flat_map(|from| everyone.iter().map(move |to| (from, to))) {
            let is_healed = members.contains(&from) && members.contains(&to);
            self.network.cut(from, to, if is_healed { now } else { Duration::MAX });
        }
        for &member in members {
            let machine = self.machine(member);
            (machine.down_until, machine.disk_slow_until, machine.database_stopped_until) = (now, now, now);
            machine.condition = Default::default();
            machine.clock.set_rate(now, 1.0);
            machine.disk.fail_after(u64::MAX / 2);
            self.schedule(now, Step::Start(member));
        }
    }

    pub(super) fn strike_at_random(&mut self) -> Verdict {
        let Some(&kind) = self.plan.kinds.choose(&mut self.random) else { return Ok(()) };
        let gap = around(&mut self.random, self.plan.gap);
        self.schedule(self.now + gap, Step::Strike);
        let leader = self.oracle.base().epoch().proposer();
        let is_for_leader =
            matches!(kind, FaultKind::Switchover | FaultKind::ChangeMembers) || self.random.random_bool(0.4);
        let anyone = self.draw_member();
        self.strike(leader.filter(|_| is_for_leader).unwrap_or(anyone), kind)
    }

    /// A fault on a node that has just done something that matters.
    pub(super) fn inject_targeted_fault(&mut self, member: MemberId) -> Verdict {
        let Some(&kind) = self.plan.kinds.choose(&mut self.random) else { return Ok(()) };
        self.strike(member, kind)
    }

    /// In a turbulent run, mostly cuts a new leader off: before anyone has its first entry, or a few entries later.
    pub(super) fn threaten_leader(&mut self, leader: MemberId) {
        if self.plan.is_turbulent && self.random.random_bool(0.9) {
            let round_trip = 2 * self.plan.latency + self.plan.fsync;
            let reign = pick(&mut self.random, &[0, 3]) * round_trip;
            let delay = around(&mut self.random, reign);
            self.schedule(self.now + delay, Step::CutOff(leader));
        }
    }

    pub(super) fn cut_off(&mut self, leader: MemberId) -> Verdict {
        let time = around(&mut self.random, LEASE);
        if self.plan.is_turbulent { self.inject(leader, Fault::Isolate(time)) } else { Ok(()) }
    }

    fn strike(&mut self, member: MemberId, kind: FaultKind) -> Verdict {
        let (time, other) = (self.draw_duration(), self.draw_member());
        let fault = match kind {
            FaultKind::PowerCut => Fault::PowerCut(time),
            FaultKind::Kill => Fault::Kill(time),
            FaultKind::FailMidWrite => Fault::FailMidWrite(self.random.random_range(0..12)),
            FaultKind::Pause => Fault::Pause(time, self.random.random()),
            FaultKind::ClockJump => Fault::ClockJump(time),
            FaultKind::Isolate => Fault::Isolate(time),
            FaultKind::SlowDisk => Fault::SlowDisk(time),
            FaultKind::KillDatabase => Fault::KillDatabase(time),
            FaultKind::FreezeDatabase => Fault::FreezeDatabase(time),
            FaultKind::Switchover => Fault::Switchover(other),
            FaultKind::ChangeMembers => Fault::Toggle(other),
            FaultKind::LoseDisk if self.plan.only_rollbacks && self.random.random() => {
                return self.back_up_unseen(member);
            }
            FaultKind::LoseDisk if self.machine(member).backup.is_none() => self.draw_backup(time),
            FaultKind::LoseDisk if self.may_lose_a_disk(member) => return self.lose_disk(member),
            FaultKind::LoseDisk => {
                self.schedule(self.now + LEASE / 5, Step::LoseDisk(member));
                self.draw_backup(time)
            }
            FaultKind::PowerCutEverywhere => {
                return self
                    .members()
                    .into_iter()
                    .try_for_each(|member| self.strike(member, FaultKind::PowerCut));
            }
            FaultKind::CutLinks => {
                for peer in self.members() {
                    for (from, to) in [(member, peer), (peer, member)] {
                        if self.random.random() {
                            self.inject(from, Fault::CutTo(to, time))?;
                        }
                    }
                }
                return Ok(());
            }
        };
        self.inject(member, fault)
    }

    /// Loses that member's log disk, its store's, or both. If that is more than the cluster promises
    /// to survive just now, it happens as soon as it is not.
    pub(super) fn lose_disk(&mut self, member: MemberId) -> Verdict {
        if !self.plan.kinds.contains(&FaultKind::LoseDisk) || self.machine(member).backup.is_none() {
            return Ok(());
        }
        if !self.may_lose_a_disk(member) {
            self.schedule(self.now + LEASE / 50, Step::LoseDisk(member));
            return Ok(());
        }
        let time = self.draw_duration();
        let fault = self.draw_disk_fault(time);
        // The log and the store may share a disk, or each have their own.
        if matches!(fault, Fault::LoseDisk(..)) && self.random.random_bool(0.4) {
            self.inject(member, Fault::LoseStore(time))?;
            if self.random.random_bool(0.25) {
                return Ok(());
            }
        }
        self.inject(member, fault)
    }

    /// The promises cover the loss of a minority of disks. Mostly the next goes once the last is
    /// repaired. Rollbacks overlap where the members stay the same, since they may hide each other.
    fn may_lose_a_disk(&self, member: MemberId) -> bool {
        let has_spare = self.plan.only_rollbacks && self.plan.spares == 0 && self.may_lose_another_disk();
        let is_its_turn = has_spare || (self.everyone_votes() && self.every_loss_is_repaired());
        self.plan.loses_majority_of_disks || (is_its_turn && self.leaves_a_majority(member))
    }

    /// Whether a majority of the members would still have their votes if `member` lost its disk too.
    pub(super) fn leaves_a_majority(&self, member: MemberId) -> bool {
        let membership = &self.oracle.base().membership;
        let members =
            Vec::from_iter(membership.members().iter().filter(|it| membership.kind(it.id).may_vote()));
        let is_lost = |id: MemberId| id == member || self.machines[usize::from(id.get() - 1)].has_lost_vote;
        2 * members.iter().filter(|it| is_lost(it.id)).count() < members.len()
    }

    /// A member's own word that it votes is not enough. A disk that was rolled back together with its
    /// receipt makes no survey, and follows a leader until some peer's testimony reaches it.
    pub(super) fn note_restored_votes(&mut self) {
        for index in 0..self.machines.len() {
            let machine = &self.machines[index];
            let Some(Process { core, .. }) = machine.process.as_ref().filter(|_| machine.has_lost_vote)
            else {
                continue;
            };
            let mut running = self.machines.iter().filter_map(|peer| peer.process.as_ref());
            let is_restored = self.oracle.base().membership.is_voter(core.node())
                && core.awaited().is_none()
                && !running.any(|peer| peer.core.would_distrust(core));
            self.machines[index].has_lost_vote = !is_restored;
        }
    }

    fn draw_backup(&mut self, time: Duration) -> Fault {
        if self.random.random_bool(0.25) { Fault::Move(time) } else { Fault::BackUp }
    }

    fn draw_disk_fault(&mut self, time: Duration) -> Fault {
        use DiskFault::*;
        let faults: &[_] = match (self.plan.loses_majority_of_disks, self.plan.only_rollbacks) {
            // When most disks go back and leave no trace, nothing is left that could tell.
            (true, _) => &[Empty, Copied, Copied, Damaged, Damaged],
            (false, true) => &[RolledBack],
            (false, false) => &[Empty, Copied, Overwritten, RolledBack, Damaged, Damaged],
        };
        let fault = pick(&mut self.random, faults);
        if self.random.random_bool(0.3) { Fault::SwapDisk(fault, time) } else { Fault::LoseDisk(fault, time) }
    }

    fn may_lose_another_disk(&self) -> bool {
        let members = self.all_but_standbys();
        let unwell =
            members.iter().filter(|&&member| !self.votes(member) || self.has_lost_data(member)).count();
        unwell < (members.len() - 1) / 2
    }

    pub(super) fn draw_member(&mut self) -> MemberId {
        MemberId::new(self.random.random_range(1..=self.machines.len() as u8))
    }

    fn draw_duration(&mut self) -> Duration {
        let mean = pick(&mut self.random, &[LEASE / 500, LEASE / 10, LEASE]);
        around(&mut self.random, mean)
    }
}
