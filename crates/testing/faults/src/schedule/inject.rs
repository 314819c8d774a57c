//! Carries a plan out, and demands progress wherever the promises do.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Knob, Process, wait_until};

use super::{Episode, Fault, Kind, Links, Parts, Plan, Who, millis};
use crate::history::Member;
use crate::promise::Promise;
use crate::workload::{Context, WRITE_PATIENCE};

/// Runs each episode in turn, and stops early once the cluster fails to recover.
pub fn execute(plan: &Plan, cluster: &Cluster, context: &Context) -> Result<()> {
    let ledger = Ledger::default();
    for episode in &plan.episodes {
        if context.recorder.has_failed(Promise::Recovers) || episode.from_health && !context.demand_health() {
            break;
        }
        if episode.from_health {
            std::mem::take(&mut *ledger.excused_until_healthy.lock())
                .chunks(1)
                .for_each(|process| cluster.supervisor.excuse(process, false));
        }
        std::thread::scope(|scope| {
            let ledger = &ledger;
            let start =
                |&fault| scope.spawn(move || Injector::new(cluster, context, ledger, episode, fault).run());
            let injectors: Vec<_> = episode.faults.iter().map(start).collect();
            injectors.into_iter().try_for_each(|injector| injector.join().expect("injectors do not panic"))
        })?;
    }
    Ok(())
}

/// What earlier episodes leave to later ones.
#[derive(Default)]
pub(super) struct Ledger {
    /// Members with damage that they may not have noticed yet. They count toward the minority that may be hurt.
    pub damaged: Mutex<BTreeSet<Member>>,
    /// The highest member number used so far, if above the founders'.
    pub last_added: Mutex<Member>,
    excused_until_healthy: Mutex<Vec<Process>>,
}

/// One fault, from injection to healing.
pub(super) struct Injector<'a> {
    pub cluster: &'a Cluster,
    pub context: &'a Context,
    pub ledger: &'a Ledger,
    pub fault: Fault,
    pub rng: StdRng,
    /// The members that the fault hits, and the others.
    pub victims: Vec<Member>,
    pub others: Vec<Member>,
    /// Whether nothing else is wrong with the cluster.
    pub alone: bool,
    spares_majority: bool,
}

impl<'a> Injector<'a> {
    fn new(
        cluster: &'a Cluster,
        context: &'a Context,
        ledger: &'a Ledger,
        episode: &Episode,
        fault: Fault,
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(fault.seed);
        sleep(fault.after);
        // In mid-failover there is no primary, and anybody will do.
        let primary = context.target.primary(Duration::ZERO);
        let mut victims = context.target.member_list();
        victims.shuffle(&mut rng);
        match fault.who {
            Who::Primary | Who::Minority => victims.sort_by_key(|&member| Some(member) != primary),
            Who::Replica => victims.sort_by_key(|&member| Some(member) == primary),
            Who::Majority | Who::All => {}
        }
        let others = victims.split_off(match fault.who {
            Who::Primary | Who::Replica => 1,
            Who::Minority => (victims.len() - 1) / 2,
            Who::Majority => victims.len() / 2 + 1,
            Who::All => victims.len(),
        });
        let alone = episode.from_health && episode.faults.len() == 1;
        Injector {
            cluster,
            context,
            ledger,
            fault,
            rng,
            victims,
            others,
            alone,
            spares_majority: episode.spares_majority(),
        }
    }

    fn run(mut self) -> Result<()> {
        let kind = self.adapt_member_change();
        if kind.needs_health() {
            self.keep_to_a_minority();
        }
        let Fault { who, parts, lasts, .. } = self.fault;
        let detail = format!("of {who:?} {:?} ({parts:?}) for {lasts:?}: {kind:?}", self.victims);
        let context = self.context;
        context.recorder.injecting(&kind.name(), detail, || self.inject(kind))
    }

    fn inject(&mut self, kind: Kind) -> Result<()> {
        let (cluster, processes) = (self.cluster, self.processes());
        match kind {
            Kind::Kill => self.hold(cluster.kill(&processes)),
            Kind::Restart => self.hold(cluster.stop(&processes, libc::SIGTERM)),
            Kind::Freeze => self.hold(cluster.freeze(&processes)),
            Kind::Suspend => self.suspend()?,
            Kind::CrashLoop => self.crash_loop(&processes),
            Kind::CrashInDiskOperation => self.crash_in_disk_operations(&processes)?,
            Kind::KillRouter => drop(cluster.kill(&[Process::Router, Process::Binlog])),
            Kind::Link(links, condition) => self.hold(cluster.impose(self.rules(links, condition))?),
            Kind::SlowDisk(delay) => {
                self.hold(cluster.turn(&processes, Knob::SyncDelayMs, delay.as_millis() as i32)?)
            }
            Kind::FailedSync => self.fail_disk(&processes, Knob::SyncError, libc::EIO)?,
            Kind::FullDisk => self.fail_disk(&processes, Knob::WriteError, libc::ENOSPC)?,
            Kind::PowerCut => self.cut_power()?,
            Kind::EmptyDisk => self.empty_disk()?,
            Kind::OldDisk => self.old_disk()?,
            Kind::RolledBackDisk => self.roll_back_disk()?,
            Kind::DamagedDisk(damage) => self.damage_disk(damage)?,
            Kind::LoneCopy => self.lone_copy()?,
            Kind::Switchover => self.switch_over(),
            Kind::AddMember => self.add_member()?,
            Kind::RemoveMember => self.remove_member(),
            Kind::ReplaceMember => self.replace_member()?,
        }
        Ok(())
    }

    /// The victims' processes that the fault names.
    pub fn processes(&self) -> Vec<Process> {
        let mut processes = Process::of(&self.victims);
        processes.retain(|process| match self.fault.parts {
            Parts::Log => matches!(process, Process::Log(_)),
            Parts::Store => matches!(process, Process::Store(_)),
            Parts::Both => true,
        });
        processes
    }

    /// Keeps a fault in place for its time. If it spares a majority, that majority must then take a write, so half
    /// of those faults last until it has, and the others are healed while the failover may be under way.
    pub fn hold<Guard>(&self, _fault: Guard) {
        sleep(self.fault.lasts);
        if self.spares_majority && self.fault.seed.is_multiple_of(2) {
            self.context.demand_write();
        }
    }

    fn suspend(&self) -> Result<()> {
        const SECONDS: u8 = 2;
        let processes = Process::of(&self.victims);
        let frozen = self.cluster.freeze(&processes);
        let _cut = self.cluster.impose(self.rules(Links::All, Condition::Cut))?;
        sleep(Duration::from_secs(SECONDS.into()) + Duration::from_millis(100));
        let lagging = self.cluster.turn(&processes, Knob::ClockLagSeconds, SECONDS.into())?;
        drop(frozen);
        self.hold(lagging);
        Ok(())
    }

    fn crash_loop(&mut self, processes: &[Process]) {
        for _ in 0..self.rng.random_range(3..8) {
            drop(self.cluster.kill(processes));
            sleep(millis(&mut self.rng, 5, 500));
        }
    }

    fn crash_in_disk_operations(&mut self, processes: &[Process]) -> Result<()> {
        self.excuse_until_healthy(processes);
        drop(self.cluster.kill(processes));
        let exits = || processes.iter().map(|&process| self.cluster.supervisor.exits(process)).sum::<u64>();
        for _ in 0..5 {
            let before = exits();
            let _armed = self.cluster.turn(processes, Knob::OperationsLeft, self.rng.random_range(1..30))?;
            wait_until(Duration::from_millis(800), Duration::from_millis(5), || exits() > before);
        }
        Ok(())
    }

    fn fail_disk(&self, processes: &[Process], knob: Knob, errno: i32) -> Result<()> {
        self.excuse_until_healthy(processes);
        let log = processes
            .iter()
            .find(|process| matches!(process, Process::Log(_)))
            .filter(|_| self.spares_majority);
        let watched = log.map(|&log| (log, self.cluster.supervisor.exits(log)));
        let failing = self.cluster.turn(processes, knob, errno)?;
        // A log node writes all the time, and must not carry on once it cannot.
        if let Some((log, exits)) = watched {
            let stopped = wait_until(WRITE_PATIENCE, Duration::from_millis(10), || {
                self.cluster.supervisor.exits(log) > exits
            });
            self.context
                .recorder
                .require(Promise::Durable, stopped, || format!("{log:?} ignores errno {errno}"));
        }
        self.hold(failing);
        Ok(())
    }

    /// A process may act on a fault well after it was healed, if it was frozen in between.
    fn excuse_until_healthy(&self, processes: &[Process]) {
        self.cluster.supervisor.excuse(processes, true);
        self.ledger.excused_until_healthy.lock().extend(processes);
    }

    fn rules(&self, links: Links, condition: Condition) -> Vec<Rule> {
        let (victims, others) = (Process::of(&self.victims), Process::of(&self.others));
        let between = |others: &[Process]| Rule::both_ways(&victims, others, condition);
        match links {
            Links::All => between(&others),
            Links::AllAndRouter => between(&[others, vec![Process::Router, Process::Binlog]].concat()),
            Links::Outbound => vec![Rule { from: victims, to: others, condition }],
            Links::Inbound => vec![Rule { from: others, to: victims, condition }],
            Links::ToOne => between(&Process::of(&self.others[..1])),
            Links::ToAllButOne => between(&Process::of(&self.others[1.min(self.others.len() - 1)..])),
            Links::OwnLog => {
                let own =
                    |&member| Rule::both_ways(&[Process::Store(member)], &[Process::Log(member)], condition);
                self.victims.iter().flat_map(own).collect()
            }
        }
    }
}
