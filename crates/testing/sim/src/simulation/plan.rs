//! What a seed decides before the run begins.
//!
//! Each kind of fault is left out of about half the runs. A run with every kind at once mostly
//! shows a cluster that is down, and a cluster that is down is never wrong.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::{EnumIter, IntoEnumIterator};
use synod_history::Settings;
use synod_paxos::Config;
use synod_types::MemberKind;

/// The lease period of every simulated cluster.
pub const LEASE: Duration = Duration::from_secs(1);

/// In these seeds most leaders are cut off within moments of their election, so that logs end in entries of many
/// epochs that only a minority holds. Other seeds hardly ever line up the four such elections of Raft's Figure 8.
pub const TURBULENT_SEEDS: Range<u64> = 500_000_000_000..INHERITING_SEEDS;

/// In these seeds a cluster of any size changes its voters while the network is split, and disks then go back to
/// before that. Other seeds lose a disk only while everybody agrees on three or more voters.
pub const REGROUPING_SEEDS: Range<u64> = 400_000_000_000..TURBULENT_SEEDS.start;

/// In these seeds a minority has faults that never end, and the majority has none.
pub const LASTING_SEEDS: Range<u64> = 300_000_000_000..REGROUPING_SEEDS.start;

/// In these seeds a disk goes back while its log is being fetched. Other seeds hardly ever lose a disk unless
/// everybody has a leader, and then nobody fetches.
pub const FETCHING_SEEDS: Range<u64> = 290_000_000_000..LASTING_SEEDS.start;

/// In these seeds some members are log-only, or standbys.
pub const MIXED_SEEDS: Range<u64> = 280_000_000_000..FETCHING_SEEDS.start;

/// In these seeds a member stops in order while a minority is away, and a copy of its disk is started a second time.
pub const STOPPING_SEEDS: Range<u64> = 270_000_000_000..MIXED_SEEDS.start;

/// In these seeds the link between two sites is cut for good, and the members at one of them serve nobody.
pub const SITE_SEEDS: Range<u64> = 260_000_000_000..STOPPING_SEEDS.start;

/// From this seed on, the cluster is founded with rows that its log has never held.
pub const INHERITING_SEEDS: u64 = 1_000_000_000_000;

/// Seed `ARCHIVING_SEEDS + n` has the plan of seed `n`, and an archiver too.
pub const ARCHIVING_SEEDS: u64 = 10_000_000_000_000;

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A kind of fault; the details are drawn when it strikes. A seed draws the kinds in this order, so adding
/// or moving one changes what every seed does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumIter)]
pub(super) enum FaultKind {
    PowerCut,
    Kill,
    FailMidWrite,
    PowerCutEverywhere,
    Pause,
    ClockJump,
    Isolate,
    CutLinks,
    SlowDisk,
    KillDatabase,
    FreezeDatabase,
    Switchover,
    LoseDisk,
    ChangeMembers,
}

/// One run's cluster, and the faults that it will meet.
#[derive(Clone, Debug)]
pub struct Plan {
    pub(super) seed: u64,
    pub(super) founders: u8,
    /// Machines that can be added to the cluster later.
    pub(super) spares: u8,
    /// What each machine is for, from member 1 on. Any further ones are full members.
    pub(super) layout: Vec<MemberKind>,
    /// How many transactions the founders' stores are created with.
    pub(super) inherited: u64,
    /// The settings of every core.
    pub config: Config,
    /// What every log node keeps.
    pub history: Settings,
    /// The size of one file of the log, which is the unit of trimming.
    pub segment_bytes: u64,
    /// The mean time between a store's flushes.
    pub flush_every: Duration,
    /// The mean time that it takes to copy a checkpoint.
    pub rebuild: Duration,
    pub(super) chaos: Duration,
    pub(super) kinds: Vec<FaultKind>,
    /// The mean time between faults.
    pub(super) gap: Duration,
    /// The chance of a fault right after a step that matters, such as a promise or a choice.
    pub(super) targeting: f64,
    /// Whether most leaders are cut off just after their election.
    pub(super) is_turbulent: bool,
    pub(super) loses_majority_of_disks: bool,
    /// Whether every lost disk comes back rolled back, so that several rollbacks overlap.
    pub(super) only_rollbacks: bool,
    pub(super) loss: f64,
    pub(super) duplication: f64,
    /// The chance that a message is held back for up to two periods.
    pub(super) straggling: f64,
    pub(super) latency: Duration,
    pub(super) fsync: Duration,
    /// How far a clock's rate may be from true.
    pub(super) drift: f64,
    /// The mean time between a primary's batches.
    pub(super) think: Duration,
    /// The mean time between an archiver's reports, if there is one.
    pub(super) archive_every: Option<Duration>,
}

impl Plan {
    /// A healthy cluster, for tests that inject faults of their own.
    pub fn calm(founders: u8) -> Self {
        Self {
            seed: 0,
            founders,
            spares: 0,
            layout: Vec::new(),
            inherited: 0,
            config: Config::new(LEASE),
            history: Settings {
                retention_minimum: 1 << 20,
                retention_budget: 1 << 30,
                disk_reserve: 0,
                outcome_retention: DAY,
                scrub_interval: DAY,
            },
            segment_bytes: 1 << 20,
            flush_every: LEASE / 2,
            rebuild: LEASE / 2,
            chaos: Duration::ZERO,
            kinds: Vec::new(),
            gap: LEASE,
            targeting: 0.0,
            is_turbulent: false,
            loses_majority_of_disks: false,
            only_rollbacks: false,
            loss: 0.0,
            duplication: 0.0,
            straggling: 0.0,
            latency: Duration::from_millis(1),
            fsync: Duration::from_millis(1),
            drift: 0.0,
            think: Duration::from_millis(20),
            archive_every: None,
        }
    }

    /// Adds spare machines, which can become members.
    pub fn with_spares(self, spares: u8) -> Self {
        Self { spares, ..self }
    }

    /// Says what each machine is for, from member 1 on.
    pub fn laid_out(self, layout: &[MemberKind]) -> Self {
        Self { layout: layout.into(), ..self }
    }

    /// Founds the cluster with the rows of so many transactions.
    pub fn inheriting(self, inherited: u64) -> Self {
        Self { inherited, ..self }
    }

    /// The plan of a seed.
    pub fn draw(seed: u64) -> Self {
        use FaultKind::{ChangeMembers, LoseDisk};
        let random = &mut SmallRng::seed_from_u64(!seed);
        if let Some(plain) = seed.checked_sub(ARCHIVING_SEEDS) {
            let archive_every = Some(pick(random, &[LEASE / 100, LEASE / 10, LEASE]));
            return Self { archive_every, ..Self::draw(plain % ARCHIVING_SEEDS) };
        }
        if LASTING_SEEDS.contains(&seed) {
            return Self { seed, ..Self::calm(pick(random, &[3, 3, 5])) };
        }
        if SITE_SEEDS.contains(&seed) {
            let [full, log_only] = pick(random, &[[2, 1], [3, 0], [3, 2], [4, 1], [5, 0]]);
            let layout = [vec![MemberKind::Full; full], vec![MemberKind::LogOnly; log_only]].concat();
            return Self { seed, ..Self::calm(layout.len() as u8).laid_out(&layout) };
        }
        let kinds: Vec<_> = FaultKind::iter().filter(|_| random.random_bool(0.45)).collect();
        let millis = Duration::from_millis;
        let only_rollbacks = random.random_bool(0.15);
        // Tiny limits bring skipping, back-pressure and sliced fetches within reach of a short run.
        let config = Config {
            window_bytes: pick(random, &[0, 1 << 10, 16 << 10, 1 << 20]),
            backlog_bytes: pick(random, &[1 << 10, 1 << 20]),
            in_flight_bytes: pick(random, &[1, 1 << 10, 1 << 20]),
            slice_bytes: pick(random, &[1, 1 << 10, 1 << 20]),
            ready_lag: pick(random, &[LEASE / 10, LEASE]),
            ..Config::new(LEASE)
        };
        let mut plan = Self {
            seed,
            founders: pick(random, &[3, 5]),
            spares: if kinds.contains(&ChangeMembers) { 2 } else { 0 },
            layout: Vec::new(),
            inherited: if seed >= INHERITING_SEEDS { 1 + seed % 7 * 50 } else { 0 },
            config,
            segment_bytes: pick(random, &[2 << 10, 16 << 10]),
            chaos: LEASE * random.random_range(3..10),
            gap: millis(pick(random, &[80, 300, 1000])),
            targeting: pick(random, &[0.0, 0.1, 0.4]),
            is_turbulent: TURBULENT_SEEDS.contains(&seed),
            loses_majority_of_disks: kinds.contains(&LoseDisk) && random.random_bool(0.2),
            only_rollbacks,
            kinds,
            loss: pick(random, &[0.0, 0.02, 0.2]),
            duplication: pick(random, &[0.0, 0.02, 0.2]),
            straggling: pick(random, &[0.0, 0.01, 0.1]),
            latency: millis(pick(random, &[1, 5, 30])),
            fsync: millis(pick(random, &[1, 5, 40])),
            drift: pick(random, &[0.0, 0.05, 0.5]),
            think: millis(pick(random, &[15, 50, 200])),
            history: Settings {
                retention_minimum: pick(random, &[0, 0, 4 << 10]),
                retention_budget: pick(random, &[0, 8 << 10, 1 << 30]),
                disk_reserve: 0,
                outcome_retention: DAY,
                scrub_interval: pick(random, &[LEASE, DAY]),
            },
            flush_every: millis(pick(random, &[50, 400, 2000])),
            rebuild: millis(pick(random, &[50, 1000, 3000])),
            archive_every: None,
        };
        // A sick primary has to last for a period or two before it is found out.
        if seed >= super::SICK_SEEDS {
            (plan.gap, plan.targeting) = (10 * plan.gap, plan.targeting / 4.0);
            (plan.loss, plan.latency) = (plan.loss / 4.0, plan.latency.min(millis(5)));
        }
        // One entry travels at a time, so that a follower can get an inherited entry without the record behind it.
        if plan.is_turbulent {
            (plan.config.in_flight_bytes, plan.config.slice_bytes) = (1, 1);
            (plan.chaos, plan.gap, plan.targeting) = (4 * plan.chaos, 30 * plan.gap, 0.0);
        }
        if REGROUPING_SEEDS.contains(&seed) {
            plan.founders = random.random_range(1..=5);
            plan.spares = 2;
            plan.kinds.retain(|kind| !matches!(kind, LoseDisk | ChangeMembers));
            plan.loses_majority_of_disks = false;
            plan.gap *= 10;
            plan.targeting /= 10.0;
            plan.loss /= 10.0;
        }
        if FETCHING_SEEDS.contains(&seed) {
            (plan.spares, plan.kinds, plan.loses_majority_of_disks) = (0, Vec::new(), false);
            plan.loss /= 10.0;
        }
        if STOPPING_SEEDS.contains(&seed) {
            plan.founders = pick(random, &[3, 3, 4, 5]);
            let is_calm = random.random_bool(0.6);
            plan.kinds.retain(|kind| !is_calm && !matches!(kind, LoseDisk | ChangeMembers));
            (plan.spares, plan.loses_majority_of_disks) = (0, false);
            (plan.gap, plan.targeting, plan.loss) = (10 * plan.gap, plan.targeting / 10.0, plan.loss / 10.0);
        }
        if MIXED_SEEDS.contains(&seed) {
            use MemberKind::{Full, LogOnly, Standby};
            let [full, log_only, standbys] =
                pick(random, &[[2, 1, 0], [3, 2, 0], [3, 1, 0], [2, 1, 1], [3, 0, 2]]);
            plan.layout = [vec![Full; full], vec![LogOnly; log_only], vec![Standby; standbys]].concat();
            plan.founders = plan.layout.len() as u8;
            plan.layout.extend([Full, pick(random, &[Full, LogOnly, Standby])]);
            plan.inherited = pick(random, &[0, 0, 100]);
        }
        // No run has enough elections to fill an epoch table of the real size.
        if random.random_bool(0.25) {
            plan.config.epochs_kept = 3;
        }
        plan
    }

    /// Whether the run ends with a majority lost, and a forced recovery.
    pub(super) fn forces(&self) -> bool {
        self.seed.is_multiple_of(3)
    }

    /// How far the cluster may shrink. With fewer than three voters it survives the loss of no disk.
    pub(super) fn fewest_voters(&self) -> usize {
        if self.kinds.contains(&FaultKind::LoseDisk) { 3 } else { 1 + usize::from(self.forces()) }
    }

    /// Whether any majority of the founders is sure to be a quorum when the chaos ends.
    pub(super) fn a_majority_suffices(&self) -> bool {
        !self.kinds.iter().any(|kind| matches!(kind, FaultKind::LoseDisk | FaultKind::ChangeMembers))
    }
}

pub(super) fn pick<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).expect("there is a choice")
}

/// Draws a duration between zero and twice `mean`.
pub(super) fn around(random: &mut SmallRng, mean: Duration) -> Duration {
    mean.mul_f64(random.random_range(0.0..2.0))
}
