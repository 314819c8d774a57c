//! The event loop: one queue, in true time, for every machine and link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_paxos::{Core, Envelope, Event, Message, Output, WriteId};
use synod_storage::Storage;
use synod_types::{Base, Batch, Epoch, Generation, Level, MemberId, Membership, Position};

use super::archiver::with_archive;
use super::faults::Fault;
use super::host::Call;
use super::machine::{Machine, Process};
use super::network::{Network, delays, talk};
use super::plan::{LEASE, Plan, around};
use super::sickness::Sickness;
use crate::oracle::ensure;
use crate::{Oracle, Verdict};

/// What a run went through. A simulator that stopped reaching these would prove nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Counts {
    pub steps: u64,
    pub faults: u64,
    pub epochs: u64,
    pub acknowledged: u64,
    pub refused: u64,
    pub reads: u64,
    pub cuts: u64,
    pub skips: u64,
    pub votes_given: u64,
    pub old_disks_exposed: u64,
    pub disks_lost: u64,
    pub outcomes_lost: u64,
    pub trims: u64,
    pub files_reused: u64,
    pub bytes_filled: u64,
    pub rebuilds: u64,
    pub lookups: u64,
    pub forces: u64,
    pub forces_refused: u64,
    pub stray_epochs: u64,
    pub surveys: u64,
    pub rollbacks: u64,
    pub candidacies: u64,
    pub handovers: u64,
    pub members_changed: u64,
    pub stops_with_tokens: u64,
}

impl Counts {
    pub(super) fn add(&mut self, other: Self) {
        self.steps += other.steps;
        self.faults += other.faults;
        self.epochs += other.epochs;
        self.acknowledged += other.acknowledged;
        self.refused += other.refused;
        self.reads += other.reads;
        self.cuts += other.cuts;
        self.skips += other.skips;
        self.votes_given += other.votes_given;
        self.old_disks_exposed += other.old_disks_exposed;
        self.disks_lost += other.disks_lost;
        self.outcomes_lost += other.outcomes_lost;
        self.trims += other.trims;
        self.files_reused += other.files_reused;
        self.bytes_filled += other.bytes_filled;
        self.rebuilds += other.rebuilds;
        self.lookups += other.lookups;
        self.forces += other.forces;
        self.forces_refused += other.forces_refused;
        self.stray_epochs += other.stray_epochs;
        self.surveys += other.surveys;
        self.rollbacks += other.rollbacks;
        self.candidacies += other.candidacies;
        self.handovers += other.handovers;
        self.members_changed += other.members_changed;
        self.stops_with_tokens += other.stops_with_tokens;
    }
}

/// Something that happens to a running log node.
#[derive(Debug)]
pub(super) enum Input {
    Wake,
    /// A message, and the generation of its sender.
    Deliver(Box<Envelope>, Generation),
    Synced(WriteId),
    PeerDown(MemberId),
    Report,
    Work,
    Append(Batch),
    /// The primary has finished its commits, as it was asked to.
    Release(Epoch),
    /// History, or the store's reader, may be able to go on.
    Upkeep,
}

pub(super) enum Step {
    /// For whichever process is running, or (`Some`) for that start alone.
    Input(MemberId, Option<u64>, Input),
    Start(MemberId),
    Strike,
    /// The end of a short term as leader.
    CutOff(MemberId),
    Sicken,
    Archive,
    Starve(MemberId),
    RollBack(MemberId),
    /// A loss that had to wait until the last one was repaired.
    LoseDisk(MemberId),
    /// A request of one node's history reaches another's, or its response comes back.
    Call(Call),
}

/// A cluster, its network and its clients.
pub struct World {
    /// The true time.
    pub now: Duration,
    /// What has been decided.
    pub oracle: Oracle,
    /// What has happened.
    pub counts: Counts,
    /// Whether primaries go on as if they had not been asked to hand over.
    pub ignores_handovers: bool,
    pub(super) trace: bool,
    pub(super) plan: Plan,
    pub(super) random: SmallRng,
    pub(super) network: Network,
    pub(super) machines: Vec<Machine>,
    /// How far the archiver has got.
    pub(super) archived: Position,
    /// The member whose disk is backed up before its log is cut, and goes back when its log is fetched.
    pub(super) ambushed: Option<MemberId>,
    /// The last epoch in which a majority's outcomes were lost or damaged at once.
    pub(super) outcomes_lost_in: Option<Epoch>,
    /// The members that the router cannot reach, and that have no other clients.
    pub(super) far_site: Vec<MemberId>,
    queue: BTreeMap<(Duration, u64), Step>,
    scheduled: u64,
}

impl World {
    /// Creates the cluster. Its machines start when it first runs.
    pub fn new(plan: Plan) -> Self {
        let mut random = SmallRng::seed_from_u64(plan.seed);
        let founders =
            Membership::founding((1..=plan.founders).map(|n| (MemberId::new(n), Default::default())));
        let kinds = (1..=plan.founders).map(MemberId::new).zip(&plan.layout);
        let founders = kinds.fold(founders, |founders, (id, &kind)| founders.with_kind(id, kind));
        let founders = founders.raised_to(Level::NEWEST);
        let founders = with_archive(&founders, plan.archive_every.map(|_| Position(0)));
        let numbers = 1..=plan.founders + plan.spares;
        let mut machines: Vec<_> =
            numbers.map(|n| Machine::new(MemberId::new(n), &plan, &mut random)).collect();
        let oracle = Oracle::inheriting(founders.clone(), plan.inherited);
        let base = Base::founding_at(founders, oracle.base().tip);
        for machine in &mut machines[..plan.founders.into()] {
            Storage::create(Arc::new(machine.disk.clone()), &machine.options, base.clone())
                .expect("a new disk works");
            if machine.kind.has_store() {
                machine.store.flushed = base.tip.position;
            }
            machine.restart_store();
        }
        let (now, counts, ignores_handovers, trace, network, archived, queue, scheduled) = Default::default();
        let mut world = Self {
            now,
            oracle,
            counts,
            ignores_handovers,
            trace,
            plan,
            random,
            network,
            machines,
            archived,
            ambushed: None,
            outcomes_lost_in: None,
            far_site: Vec::new(),
            queue,
            scheduled,
        };
        world.members().into_iter().for_each(|member| world.schedule(now, Step::Start(member)));
        world.schedule(LEASE / 4, Step::Strike);
        world.schedule(LEASE / 4, Step::Sicken);
        if world.plan.archive_every.is_some() {
            world.schedule(now, Step::Archive);
        }
        world
    }

    /// Every machine's member number, spares included.
    pub fn members(&self) -> Vec<MemberId> {
        self.machines.iter().map(|machine| machine.options.member).collect()
    }

    /// Those of them that are not standbys.
    pub(super) fn all_but_standbys(&self) -> Vec<MemberId> {
        let membership = &self.oracle.base().membership;
        self.members().into_iter().filter(|&member| membership.kind(member).may_vote()).collect()
    }

    /// That member's core, if it is running.
    pub fn core(&self, member: MemberId) -> Option<&Core> {
        Some(&self.machines[usize::from(member.get() - 1)].process.as_ref()?.core)
    }

    /// The primary of the newest chosen epoch.
    pub fn primary(&self) -> Option<MemberId> {
        self.oracle.base().epochs.last()?.primary
    }

    /// Whether every member is running, agrees on who the members are, and has its vote unless it is a standby.
    pub fn everyone_votes(&self) -> bool {
        self.oracle.base().membership.members().iter().all(|member| self.votes(member.id))
    }

    pub(super) fn votes(&self, member: MemberId) -> bool {
        self.core(member).is_some_and(|core| {
            let status = core.status(Duration::ZERO);
            status.voter == status.membership.kind(member).may_vote()
                && with_archive(&status.membership, None)
                    == with_archive(&self.oracle.base().membership, None)
                && core.waiting_removal().is_none()
                && status.leader.is_some()
        })
    }

    /// Runs for so long.
    pub fn run_for(&mut self, time: Duration) -> Verdict {
        let end = self.now + time;
        while self.queue.first_key_value().is_some_and(|((at, _), _)| *at <= end) {
            self.step()?;
            self.note_restored_votes();
            self.note_restored_outcomes();
            self.note_restored_logs();
            self.count_copies()?;
            self.check_kinds()?;
        }
        self.now = end;
        Ok(())
    }

    /// Runs until `done`, and fails if that takes longer than `limit`.
    pub fn run_until(&mut self, what: &str, limit: Duration, done: impl Fn(&Self) -> bool) -> Verdict {
        let end = self.now + limit;
        while !done(self) {
            ensure!(self.now < end, "no progress: waited {limit:?} for {what}");
            self.run_for(LEASE / 100)?;
        }
        Ok(())
    }

    /// Begins a strong read on that member, if it is running.
    pub fn read(&mut self, member: MemberId) -> Verdict {
        let Some(process) = &mut self.machine(member).process else { return Ok(()) };
        let ticket = process.core.confirm();
        self.oracle.read(member, ticket);
        self.poll(member)
    }

    pub(super) fn machine(&mut self, member: MemberId) -> &mut Machine {
        &mut self.machines[usize::from(member.get() - 1)]
    }

    pub(super) fn schedule(&mut self, at: Duration, step: Step) {
        self.scheduled += 1;
        self.queue.insert((at.max(self.now), self.scheduled), step);
    }

    pub(super) fn input_in(&mut self, delay: Duration, member: MemberId, input: Input) {
        let start = self.machine(member).starts;
        self.schedule(self.now + delay, Step::Input(member, Some(start), input));
    }

    pub(super) fn note(&self, what: impl FnOnce() -> String) {
        if self.trace {
            println!("{:10.6}  {}", self.now.as_secs_f64(), what());
        }
    }

    fn step(&mut self) -> Verdict {
        let ((now, _), step) = self.queue.pop_first().expect("the caller saw a step");
        self.now = now;
        self.counts.steps += 1;
        match step {
            Step::RollBack(member) => self.roll_back_unseen(member),
            Step::LoseDisk(member) => self.lose_disk(member),
            Step::Strike => self.strike_at_random(),
            Step::CutOff(leader) => self.cut_off(leader),
            Step::Sicken => self.sicken_at_random(),
            Step::Archive => self.archive(),
            Step::Starve(member) => self.starve(member),
            Step::Start(member) => self.start(member),
            Step::Call(call) => self.carry_call(call),
            Step::Input(member, start, input) => {
                let machine = self.machine(member);
                let paused_until = machine.paused_until;
                if machine.process.is_none() || start.is_some_and(|start| start != machine.starts) {
                    Ok(())
                } else if now < paused_until {
                    self.schedule(paused_until, Step::Input(member, start, input));
                    Ok(())
                } else {
                    self.handle(member, input)
                }
            }
        }
    }

    fn start(&mut self, member: MemberId) -> Verdict {
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        if machine.process.is_some() || self.now < machine.down_until {
            return Ok(());
        }
        match machine.start(self.now, &self.plan, &mut self.random) {
            Ok(reincarnated) => {
                ensure!(!reincarnated || machine.is_tampered, "member {member}'s honest disk lost its vote");
                let core = &machine.process.as_ref().expect("it has started").core;
                let (waits, has_tokens) = (core.awaited().is_some(), !core.token_issuers().is_empty());
                ensure!(
                    !waits || !machine.is_verified || has_tokens,
                    "member {member} waits after a mere restart"
                );
                self.counts.surveys += u64::from(waits);
            }
            Err(error) => return self.handle_disk_error(member, &error),
        }
        self.note(|| format!("{member} starts"));
        self.input_in(Duration::ZERO, member, Input::Report);
        self.input_in(Duration::ZERO, member, Input::Work);
        self.refresh_contents(member);
        self.poll(member)
    }

    fn handle(&mut self, member: MemberId, input: Input) -> Verdict {
        if !matches!(input, Input::Wake | Input::Report | Input::Work | Input::Upkeep) {
            self.note(|| format!("{member} <- {}", describe(&input)));
        }
        let complaints = matches!(input, Input::Report).then(|| self.complaints_at(member));
        let has_clients = !self.far_site.contains(&member);
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let (now, database_runs) = (machine.clock.read(self.now), self.now >= machine.database_stopped_until);
        let Process { core, storage, is_syncing, wakes_at, database, .. } =
            machine.process.as_mut().expect("running");
        match input {
            Input::Wake if self.now < *wakes_at => return Ok(()),
            Input::Wake => {
                *wakes_at = Duration::MAX;
                return self.poll(member);
            }
            // A cut also takes what was on its way.
            Input::Deliver(envelope, _) if !self.network.carries(self.now, &envelope, member) => {}
            Input::Deliver(_, generation) if !talk(generation, machine.options.generation) => {}
            Input::Deliver(envelope, _) => core.handle_message(now, *envelope),
            Input::PeerDown(peer) => core.handle_peer_down(now, peer),
            Input::Append(batch) => drop(core.append(now, batch)),
            Input::Release(epoch) if database_runs => core.release(now, epoch),
            Input::Release(_) => {}
            Input::Synced(id) => {
                if let Err(error) = storage.sync() {
                    return self.handle_disk_error(member, &error);
                }
                *is_syncing = false;
                machine.is_verified = storage.is_verified();
                core.handle_synced(now, id);
                machine.contents.sync();
            }
            Input::Upkeep => return self.run_upkeep(member),
            Input::Report | Input::Work if machine.is_given_up => {}
            Input::Report => {
                core.handle_complaints(complaints.unwrap_or_default(), false);
                // A sole voter waits for an operator after every reboot. This one knows which disks have gone back.
                if core.awaited() == Some(vec![member]) && !machine.has_lost_vote {
                    core.vouch();
                }
                if database_runs && machine.kind.has_store() {
                    self.report_store_delay(member);
                    self.run_store(member)?;
                }
                self.input_in(self.plan.config.heartbeat(), member, Input::Report);
            }
            Input::Work => {
                let think = around(&mut self.random, self.plan.think);
                let batches = database.as_mut().filter(|_| database_runs && has_clients).map(|database| {
                    let forged =
                        database.forge(core.status(now).tip).filter(|_| self.random.random_bool(0.05));
                    database.write(&mut self.random).into_iter().chain(forged).collect::<Vec<_>>()
                });
                for batch in batches.into_iter().flatten() {
                    for delay in delays(&self.plan, &mut self.random) {
                        self.input_in(delay / 4, member, Input::Append(batch.clone()));
                    }
                }
                self.input_in(think, member, Input::Work);
                if self.random.random_bool(0.1) {
                    self.look_up_any(member)?;
                }
                return if self.random.random_bool(0.1) { self.read(member) } else { Ok(()) };
            }
        }
        // A real node often handles several inputs before it polls.
        if self.random.random_bool(0.2) {
            self.wake_at(member, self.now + self.plan.latency / 2);
            return Ok(());
        }
        self.poll(member)
    }

    fn wake_at(&mut self, member: MemberId, at: Duration) {
        if let Some(process) = self.machine(member).process.as_mut().filter(|process| at < process.wakes_at) {
            process.wakes_at = at;
            self.input_in(at.saturating_sub(self.now), member, Input::Wake);
        }
    }

    pub(super) fn poll(&mut self, member: MemberId) -> Verdict {
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let Some(Process { core, database, .. }) = &mut machine.process else { return Ok(()) };
        let (now, mut outputs) = (machine.clock.read(self.now), Vec::new());
        core.poll(now, &mut outputs);
        let timeout = core.next_timeout(now);
        ensure!(timeout > now, "member {member} would spin: its next timeout has passed");
        self.oracle.observe(core, &outputs)?;
        if outputs.iter().any(|output| matches!(output, Output::Halt(_))) {
            // The oracle allows no other halt than that for a new generation.
            return self.inject(member, Fault::Kill(LEASE / 100));
        }
        if let Some(database) = database {
            let (committed, refused) = database.answer(core, &self.oracle)?;
            self.counts.acknowledged += committed;
            self.counts.refused += refused;
        }
        let timeout = machine.clock.reaches(timeout);
        self.wake_at(member, timeout);
        let criticality = outputs.iter().map(criticality).fold(0.0, f64::max);
        outputs.iter().try_for_each(|output| self.ambush(member, output))?;
        outputs.into_iter().try_for_each(|output| self.carry_out(member, output))?;
        self.drive_disk(member)?;
        self.exchange_with_history(member)?;
        if self.random.random_bool(self.plan.targeting * criticality) {
            self.inject_targeted_fault(member)
        } else {
            Ok(())
        }
    }

    fn carry_out(&mut self, member: MemberId, output: Output) -> Verdict {
        if !matches!(output, Output::Send { .. } | Output::Write { .. } | Output::Chosen(_)) {
            self.note(|| format!("{member}: {output:?}"));
        }
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let process = machine.process.as_mut().expect("it was just polled");
        match output {
            Output::Send { to, envelope } if self.network.carries(self.now, &envelope, to) => {
                let generation = machine.options.generation;
                for delay in delays(&self.plan, &mut self.random) {
                    let now = self.now;
                    let condition = &mut self.machines[usize::from(member.get() - 1)].condition;
                    let delay = condition.delay(now, to, &envelope, delay, &mut self.random);
                    self.schedule(
                        now + delay,
                        Step::Input(to, None, Input::Deliver(envelope.clone().into(), generation)),
                    );
                }
            }
            Output::Write { id, write } => process.queued.push((id, write)),
            Output::Granted { epoch, tip } => process.database.get_or_insert_default().grant(epoch, tip),
            Output::Chosen(entry) => process.upkeep.history.chosen(&entry),
            Output::HandOver { epoch, .. } => {
                self.counts.handovers += 1;
                if !self.ignores_handovers {
                    let drain = around(&mut self.random, LEASE / 4);
                    self.input_in(drain, member, Input::Release(epoch));
                }
            }
            Output::Event(Event::Standing { .. }) => self.counts.candidacies += 1,
            Output::Skipped { .. } => self.counts.skips += 1,
            Output::Confirmed { .. } => self.counts.reads += 1,
            Output::Event(Event::Leading { .. }) => {
                self.counts.epochs += 1;
                self.counts.stray_epochs += u64::from(machine.is_given_up);
                self.threaten_leader(member);
            }
            Output::Event(Event::TookTokens { .. }) => self.counts.stops_with_tokens += 1,
            Output::Event(Event::Cut { .. }) => self.counts.cuts += 1,
            Output::Event(Event::VoteGiven { .. }) => self.counts.votes_given += 1,
            Output::Event(Event::Renounced { .. }) => {
                ensure!(machine.is_tampered, "member {member}'s honest disk was taken for an old one");
                self.counts.old_disks_exposed += 1;
            }
            _ => {}
        }
        Ok(())
    }

    /// Writes all that is queued now, and syncs a little later: a crash between the two tears it.
    fn drive_disk(&mut self, member: MemberId) -> Verdict {
        let machine = &mut self.machines[usize::from(member.get() - 1)];
        let Some(process) = machine.process.as_mut().filter(|process| !process.is_syncing) else {
            return Ok(());
        };
        let Some(&(last, _)) = process.queued.last() else { return Ok(()) };
        let spare_bytes = process.upkeep.history.spare_bytes();
        for (_, write) in std::mem::take(&mut process.queued) {
            if let Err(error) = process.storage.write(&write) {
                return self.handle_disk_error(member, &error);
            }
            machine.contents.write(&write);
        }
        self.counts.files_reused += u64::from(process.upkeep.history.spare_bytes() < spare_bytes);
        process.is_syncing = true;
        process.storage.mark_chosen(process.core.base().slot);
        let fsync = if self.now < machine.disk_slow_until { LEASE / 3 } else { self.plan.fsync };
        let delay = match machine.condition.at(self.now) {
            Some(Sickness::SlowLogDisk(sync)) => sync,
            _ => around(&mut self.random, fsync),
        };
        self.input_in(delay, member, Input::Synced(last));
        self.refresh_contents(member);
        Ok(())
    }
}

/// How likely, from 0 to 1, a fault right after this output is to matter.
fn criticality(output: &Output) -> f64 {
    match output {
        Output::Event(
            Event::Leading { .. } | Event::Cut { .. } | Event::VoteGiven { .. } | Event::VoteTaken { .. },
        ) => 1.0,
        Output::Skipped { .. }
        | Output::HandOver { .. }
        | Output::Send { envelope: Envelope { message: Message::Promise { .. }, .. }, .. } => 0.7,
        Output::Chosen(entry) if entry.batch().is_none() => 0.4,
        Output::Chosen(_) => 0.02,
        _ => 0.0,
    }
}

fn describe(input: &Input) -> String {
    match input {
        Input::Append(batch) => {
            format!("append {} to {}", batch.after().position.next(), batch.through().position)
        }
        Input::Deliver(envelope, _) => {
            let message = match &envelope.message {
                Message::Accept(accept) => {
                    let (slice, base) =
                        (&accept.slice, if accept.slice.base.is_some() { "base " } else { "" });
                    format!(
                        "Accept {} of epoch {} after {base}slot {}",
                        slice.entries.len(),
                        accept.epoch,
                        slice.after
                    )
                }
                other => format!("{other:?}").chars().take(130).collect(),
            };
            format!("{}: {message}", envelope.from.node)
        }
        other => format!("{other:?}"),
    }
}
