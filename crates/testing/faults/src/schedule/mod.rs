//! What a seed means: the cluster's size and settings, and a list of episodes of one or two faults each.
//!
//! The plan is drawn whole before the run, and names its victims by role. So a seed repeats the same faults in the
//! same order, though real processes never repeat their timing.

mod disks;
mod inject;
mod members;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use synod_cluster::disk::Damage;
use synod_cluster::network::Condition;

pub use self::inject::execute;
use crate::history::Member;
use crate::workload::Mix;

/// Whom a fault hits.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Who {
    Primary,
    Replica,
    /// The largest minority, with the primary in it.
    Minority,
    /// The smallest majority, with or without the primary.
    Majority,
    All,
}

/// Which of a member's processes, or which of its folders.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Parts {
    Log,
    Store,
    Both,
}

/// Which of the links between the victims and the rest.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Links {
    All,
    Outbound,
    Inbound,
    /// Those to one other member.
    ToOne,
    /// Those to all other members but one.
    ToAllButOne,
    /// All, and those to the router.
    AllAndRouter,
    /// The one between each victim's store and its own log node.
    OwnLog,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Kill,
    /// SIGTERM, and a start some time later.
    Restart,
    Freeze,
    /// Frozen together with its clock, like a virtual machine, and woken cut off. It has every reason to trust its lease.
    Suspend,
    CrashLoop,
    /// Killed, and then killed again and again in the middle of disk operations.
    CrashInDiskOperation,
    KillRouter,
    Link(Links, Condition),
    SlowDisk(Duration),
    FailedSync,
    FullDisk,
    PowerCut,
    EmptyDisk,
    OldDisk,
    /// The image goes back in time beneath the file system, with or without a reboot.
    RolledBackDisk,
    DamagedDisk(Damage),
    /// A bare majority holds the newest commits, goes down, and one of it returns without them.
    LoneCopy,
    Switchover,
    AddMember,
    RemoveMember,
    ReplaceMember,
}

impl Kind {
    /// Whether it uses up redundancy, and so must start from a healthy cluster.
    fn needs_health(self) -> bool {
        use Kind::*;
        matches!(self, EmptyDisk | OldDisk | RolledBackDisk | DamagedDisk(_) | LoneCopy)
            || matches!(self, AddMember | RemoveMember | ReplaceMember)
    }

    fn name(self) -> String {
        match self {
            Kind::Link(Links::OwnLog, Condition::Cut) => "StoreCutFromLog".into(),
            Kind::Link(Links::Inbound | Links::Outbound, Condition::Cut) => "OneWayPartition".into(),
            Kind::Link(Links::ToOne | Links::ToAllButOne, Condition::Cut) => "PartialPartition".into(),
            Kind::Link(_, Condition::Cut) => "Partition".into(),
            Kind::Link(_, condition) => variant(condition),
            other => variant(other),
        }
    }
}

fn variant(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Fault {
    kind: Kind,
    who: Who,
    parts: Parts,
    /// From the start of the episode.
    after: Duration,
    lasts: Duration,
    /// For the choices made while injecting.
    seed: u64,
}

#[derive(Clone, Debug, PartialEq)]
struct Episode {
    /// Whether every member must be well first. If not, it hits a cluster that is still recovering.
    from_health: bool,
    faults: Vec<Fault>,
}

impl Episode {
    /// Whether a majority stays well throughout, so that writes must resume before the fault is healed.
    fn spares_majority(&self) -> bool {
        let [fault] = self.faults[..] else { return false };
        self.from_health && matches!(fault.who, Who::Primary | Who::Replica | Who::Minority)
    }
}

/// All that a seed decides.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// How many founders.
    pub members: Member,
    /// Whether links are spoiled by the packet filter instead of the relay.
    pub packets: bool,
    /// Whether disks are images that can lose power.
    pub images: bool,
    /// Whether a log node that is stopped always comes back as after a reboot, and so must survey its peers.
    pub reboots: bool,
    /// The lease period. A short one makes for many elections that nobody ordered.
    pub lease: &'static str,
    /// The clients.
    pub mix: Mix,
    /// Settings for `synod up`.
    pub settings: Vec<String>,
    episodes: Vec<Episode>,
}

/// Small enough that a run trims its logs many times, and a member that is down for seconds needs a checkpoint.
pub const SMALL_RETENTION: [&str; 5] = [
    "log.segment_size=128KiB",
    "log.retention_minimum=1MiB",
    "log.retention_budget=2MiB",
    "log.scrub_interval=5s",
    "store.flush_interval=500ms",
];

/// For [`Mix::Heavy`]: a few seconds of its log.
pub const MIDDLING_RETENTION: [&str; 4] = [
    "log.segment_size=4MiB",
    "log.retention_minimum=32MiB",
    "log.retention_budget=96MiB",
    "store.flush_interval=2s",
];

impl Plan {
    /// Odd seeds have three members and even ones five. More episodes only add to a seed's list.
    pub fn draw(seed: u64, episodes: usize, privileged: bool) -> Plan {
        let mut rng = StdRng::seed_from_u64(seed);
        let (packets, images) = (rng.random_bool(0.5) && privileged, rng.random_bool(0.6) && privileged);
        let mut settings = vec!["store.memory=32MiB", "store.threads=2"];
        let (retention, mix): (&[&str], _) = if rng.random_bool(0.6) {
            (&SMALL_RETENTION, Mix::Full)
        } else if seed % 4 < 2 {
            (&MIDDLING_RETENTION, Mix::Heavy)
        } else {
            (&[], Mix::Full)
        };
        settings.extend(retention);
        let reboots = rng.random_bool(0.12);
        Plan {
            members: if seed % 2 == 1 { 3 } else { 5 },
            packets,
            images,
            reboots,
            lease: if seed.is_multiple_of(7) { "200ms" } else { "1s" },
            mix,
            settings: settings.into_iter().map(String::from).collect(),
            episodes: (0..episodes).map(|_| draw_episode(&mut rng, images)).collect(),
        }
    }
}

fn draw_episode(rng: &mut StdRng, images: bool) -> Episode {
    let kind = if rng.random_bool(0.33) { draw_lasting(rng, images) } else { draw_passing(rng) };
    let mut faults = vec![draw_fault(rng, kind)];
    // A rollback demands a healthy cluster between its two steps, so it has no companion.
    if kind != Kind::RolledBackDisk && rng.random_bool(0.45) {
        let companion = draw_passing(rng);
        faults.push(draw_fault(rng, companion));
    }
    faults.extend(aftershocks(faults[faults.len() - 1]));
    let from_health = kind.needs_health() || rng.random_bool(0.5);
    // Only when alone, since nothing else may wake the victim before its clock is set.
    if let [fault @ Fault { kind: Kind::Freeze, who: Who::Primary | Who::Minority, .. }] = &mut faults[..]
        && from_health
    {
        fault.kind = Kind::Suspend;
    }
    Episode { from_health, faults }
}

/// Now and then a blow to the primary is repeated on each successor, just as it takes over. That leaves members with
/// unagreed entries of several epochs, which is where consensus protocols go wrong.
fn aftershocks(mut fault: Fault) -> Vec<Fault> {
    let mut rng = StdRng::seed_from_u64(!fault.seed);
    let deposes = matches!(fault.kind, Kind::Kill | Kind::Freeze | Kind::Link(_, Condition::Cut));
    let count =
        if deposes && fault.who == Who::Primary && rng.random_bool(0.4) { rng.random_range(2..5) } else { 0 };
    let next = |_| {
        let after = fault.after
            + if fault.kind == Kind::Kill { millis(&mut rng, 10, 300) } else { millis(&mut rng, 550, 950) };
        fault = Fault { after, lasts: millis(&mut rng, 500, 1500), seed: rng.random(), ..fault };
        fault
    };
    (0..count).map(next).collect()
}

/// The kinds that change disks or members. An episode has at most one.
fn draw_lasting(rng: &mut StdRng, images: bool) -> Kind {
    let damage = pick(rng, &[(Damage::FlippedBit, 2), (Damage::Truncated, 1), (Damage::Missing, 1)]);
    let with_images = |weight| if images { weight } else { 0 };
    let kinds = [
        (Kind::PowerCut, with_images(10)),
        (Kind::RolledBackDisk, with_images(2)),
        (Kind::EmptyDisk, 4),
        (Kind::OldDisk, 4),
        (Kind::DamagedDisk(damage), 6),
        (Kind::LoneCopy, 2),
        (Kind::AddMember, 2),
        (Kind::RemoveMember, 2),
        (Kind::ReplaceMember, 1),
    ];
    pick(rng, &kinds)
}

/// The kinds that leave no trace once healed.
fn draw_passing(rng: &mut StdRng) -> Kind {
    use Links::*;
    let links = pick(
        rng,
        &[
            (All, 3),
            (AllAndRouter, 1),
            (Outbound, 2),
            (Inbound, 2),
            (ToOne, 2),
            (ToAllButOne, 1),
            (OwnLog, 2),
        ],
    );
    let kinds = [
        (Kind::Kill, 8),
        (Kind::Restart, 3),
        (Kind::Freeze, 8),
        (Kind::CrashLoop, 3),
        (Kind::CrashInDiskOperation, 3),
        (Kind::KillRouter, 1),
        (Kind::Link(links, Condition::Cut), 16),
        (Kind::Link(links, Condition::Reset), 2),
        (Kind::Link(links, Condition::Delay(millis(rng, 5, 600))), 3),
        (Kind::Link(links, Condition::Loss(rng.random_range(1..30))), 3),
        (Kind::SlowDisk(millis(rng, 20, 1500)), 4),
        (Kind::FailedSync, 1),
        (Kind::FullDisk, 1),
        (Kind::Switchover, 4),
    ];
    pick(rng, &kinds)
}

fn draw_fault(rng: &mut StdRng, kind: Kind) -> Fault {
    let (majority, all) = match kind {
        Kind::PowerCut => (6, 8),
        Kind::Link(Links::OwnLog, _) => (1, 2),
        Kind::Link(..) => (1, 0),
        _ if kind.needs_health() => (0, 0),
        _ => (1, 2),
    };
    Fault {
        kind,
        who: pick(
            rng,
            &[
                (Who::Primary, 7),
                (Who::Replica, 3),
                (Who::Minority, 2),
                (Who::Majority, majority),
                (Who::All, all),
            ],
        ),
        parts: pick(rng, &[(Parts::Log, 1), (Parts::Store, 1), (Parts::Both, 1)]),
        after: millis(rng, 0, 1200),
        // Around one lease period, where races are, and now and then long enough to fall behind the trim point.
        lasts: if rng.random_bool(0.85) { millis(rng, 50, 2200) } else { millis(rng, 3000, 7000) },
        seed: rng.random(),
    }
}

fn pick<T: Copy>(rng: &mut StdRng, weighted: &[(T, u32)]) -> T {
    weighted.choose_weighted(rng, |choice| choice.1).expect("some weight is positive").0
}

fn millis(rng: &mut impl Rng, least: u64, most: u64) -> Duration {
    Duration::from_millis(rng.random_range(least..=most))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_episodes_only_add_to_a_seeds_plan() {
        assert_eq!(Plan::draw(7, 10, true).episodes, Plan::draw(7, 30, true).episodes[..10]);
    }

    #[test]
    fn disks_are_destroyed_only_on_a_minority_of_a_healthy_cluster() {
        for episode in (0..200).flat_map(|seed| Plan::draw(seed, 30, true).episodes) {
            let destroying: Vec<_> =
                episode.faults.iter().filter(|fault| fault.kind.needs_health()).collect();
            assert!(destroying.len() <= 1, "{episode:?}");
            for fault in destroying {
                assert!(episode.from_health && !matches!(fault.who, Who::Majority | Who::All), "{episode:?}");
            }
        }
    }
}
