//! Telling a sick member from a healthy one. A lease shows only that the primary is alive.
//!
//! Every node keeps a [`DelayMeter`] for each thing that it waits for, and sends its leader a summary with
//! each acknowledgement. No delay is too long in itself. A member is *sick* if it usually waits long, and a
//! majority of the voters hardly ever waits a quarter as long. So trouble that all members share is nobody's
//! sickness. The leader makes that comparison (`leader::diagnosis`), and acts on it (`leader::succession`).
//!
//! Followers do not talk to each other, so nothing shows how quick one of them would be as the leader. A
//! leader that is slow therefore asks them for a `rehearsal`, and one that cannot hear a voter asks whether they
//! `reach` it. Until then this module sends no message and sets no timer.
//!
//! None of this bears on safety. A wrong measurement, or a wrong clock, can only end a lease early or change
//! the order in which members stand.

mod meter;
mod reach;
mod rehearsal;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::codec::Added;
use synod_types::{MemberId, Symptom};

pub(crate) use self::meter::{DelayMeter, Frequency};
pub use self::reach::Fitness;
pub(crate) use self::reach::Reach;
pub(crate) use self::rehearsal::Rehearsal;
use crate::leader::StandingBack;
use crate::local::Local;
use crate::{Complaints, Config, Core, Time};

/// For how many lease periods a member that has handed over counts as sick. It doubles with each relapse,
/// because a member that is sick only under a primary's load looks well as soon as it has handed over.
const PROBATION_PERIODS: u32 = 20;
const MAX_DOUBLINGS: u32 = 6;

/// For how many lease periods a member must have been fit to take over before it is handed the lease for the
/// sake of a preference. One that keeps restarting must not be given it each time. Nor must one that fails only
/// when it leads, so from its third trial on the time doubles.
const FIT_FOR_PERIODS: u32 = 5;

/// How long a member waits, and for what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Delay {
    /// What it waits for.
    pub symptom: Symptom,
    /// How long.
    pub length: Duration,
}

impl Delay {
    /// The longest of some delays, blamed on the first [`Symptom`] that explains at least half of it.
    pub(crate) fn longest(delays: impl Iterator<Item = Self> + Clone) -> Option<Self> {
        let length = delays.clone().map(|delay| delay.length).max().filter(|length| !length.is_zero())?;
        let causes = delays.filter(|delay| delay.length >= length / 2);
        Some(Self { symptom: causes.map(|delay| delay.symptom).min_by_key(|&it| it as u8)?, length })
    }
}

/// A node's account of its own health.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vitals {
    /// What it waits for most of the time, if anything. This can show that it is sick.
    pub usual: Option<Delay>,
    /// How long it waits a quarter of the time. This can show that it is healthy.
    pub occasional: Duration,
    /// How long its rounds with the other followers take a quarter of the time, once it has rehearsed enough.
    pub rehearsed: Option<Duration>,
    /// Why it gave up the lease, if that was lately and because it was sick.
    pub probation: Option<Symptom>,
    /// The members that have just answered its pings.
    #[serde(default, with = "Added::<110>")]
    pub reaches: Vec<MemberId>,
    /// What its routers say, if any of them complains.
    #[serde(default, with = "Added::<112>")]
    pub complaints: Complaints,
    /// What the members that it reaches have said of their stores.
    #[serde(default, with = "Added::<115>")]
    pub fitness: BTreeMap<MemberId, Fitness>,
}

/// What a node has measured of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Health {
    /// One for each [`Symptom`]. Only a leader waits for the network, when a majority is late to answer it.
    meters: [DelayMeter; Symptom::ALL.len()],
    probation: Option<Probation>,
    trials: Option<Trials>,
    pub standing_back: StandingBack,
    /// Whether the local store had hundreds of threads when it was last looked at.
    pub is_store_crowded: bool,
    /// Whether the local store has lately been too busy to renew its lease.
    pub is_store_overloaded: bool,
    /// What this node's routers say.
    pub complaints: Complaints,
    /// The sick members, according to the last heartbeat.
    pub sick: Vec<(MemberId, Symptom)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Probation {
    symptom: Symptom,
    until: Time,
    relapses: u32,
}

/// How often in a row this node has handed the lease to one member for the sake of a preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Trials {
    member: MemberId,
    count: u32,
    forgotten_at: Time,
}

impl Core {
    /// The local store has waited this long for its CPU or its disk, and may be waiting still.
    pub fn handle_store_delay(&mut self, now: Time, symptom: Symptom, waited: Duration) {
        self.local.health.record(now, &self.local.config, symptom, waited);
    }

    /// Says whether the local store has so many threads that they may be what it waits for.
    pub fn set_store_crowded(&mut self, is_crowded: bool) {
        self.local.health.is_store_crowded = is_crowded;
    }

    /// Whether this node leads, and waits for its CPU.
    pub fn is_starved(&self) -> bool {
        self.leading().is_some_and(|leader| leader.starved_since.is_some())
    }

    /// Whether the leader waits for its CPU, so that the local store should show how it would fare under load.
    pub fn is_leader_starved(&self) -> bool {
        self.follower.rehearsal.as_ref().is_some_and(|rehearsal| rehearsal.is_leader_starved)
    }

    /// The members that the last leader found to be sick.
    pub fn sick_members(&self) -> &[(MemberId, Symptom)] {
        &self.local.health.sick
    }
}

impl Health {
    pub fn record(&mut self, now: Time, config: &Config, symptom: Symptom, waited: Duration) {
        self.meters[symptom as usize].record(now, config, waited);
    }

    /// How long this node waits for one thing, at least that often.
    pub fn wait_for(&self, symptom: Symptom, now: Time, config: &Config, frequency: Frequency) -> Duration {
        self.meters[symptom as usize].level(now, config, frequency)
    }

    /// How long this node usually waits for one thing or another.
    pub fn usual_wait(&self, now: Time, config: &Config) -> Duration {
        DelayMeter::merged(&self.meters).level(now, config, Frequency::Usually)
    }

    /// The longest delay that this node has at least that often.
    pub fn delay(&self, now: Time, config: &Config, frequency: Frequency) -> Option<Delay> {
        let of = |symptom| Delay { symptom, length: self.wait_for(symptom, now, config, frequency) };
        Delay::longest(Symptom::ALL.map(of).into_iter())
    }

    pub fn vitals(&self, now: Time, config: &Config) -> Vitals {
        Vitals {
            usual: self.delay(now, config, Frequency::Usually),
            occasional: self
                .delay(now, config, Frequency::Occasionally)
                .map_or(Duration::ZERO, |it| it.length),
            probation: self.probation.filter(|it| now < it.until).map(|it| it.symptom),
            complaints: match self.complaints.against.is_empty() {
                true => Complaints::default(),
                false => self.complaints.clone(),
            },
            ..Vitals::default()
        }
    }

    pub fn is_sick(&self, member: MemberId) -> bool {
        self.sick.iter().any(|&(sick, _)| sick == member)
    }

    /// Notes that this member is giving up the lease because it is sick. Earlier times are forgotten once it
    /// has been well for as long as the longest probation.
    pub fn begin_probation(&mut self, now: Time, config: &Config, symptom: Symptom) {
        let length = |relapses: u32| config.lease * (PROBATION_PERIODS << relapses.min(MAX_DOUBLINGS));
        let recent = self.probation.filter(|last| now < last.until + length(MAX_DOUBLINGS));
        let relapses = recent.map_or(0, |last| last.relapses.saturating_add(1));
        self.probation = Some(Probation { symptom, until: now + length(relapses), relapses });
    }

    /// Notes that this node is handing the lease to `member` for the sake of a preference.
    pub fn note_trial(&mut self, now: Time, config: &Config, member: MemberId) {
        let forgotten_at = now + config.lease * (FIT_FOR_PERIODS << (MAX_DOUBLINGS + 1));
        self.trials = Some(Trials { member, count: self.trials_of(now, member) + 1, forgotten_at });
    }

    /// For how long `member` must have been fit before its next trial.
    pub fn must_be_fit_for(&self, now: Time, config: &Config, member: MemberId) -> Duration {
        config.lease * (FIT_FOR_PERIODS << self.trials_of(now, member).saturating_sub(1).min(MAX_DOUBLINGS))
    }

    fn trials_of(&self, now: Time, member: MemberId) -> u32 {
        self.trials.filter(|it| it.member == member && now < it.forgotten_at).map_or(0, |it| it.count)
    }
}

impl Local {
    /// Records how long the oldest unsynced write has waited, beyond what the size of the backlog explains.
    pub(crate) fn measure_disk(&mut self, now: Time) {
        let waited = self.disk.waited(now).saturating_sub(Config::transfer_time(self.disk.unsynced_bytes()));
        self.health.record(now, &self.config, Symptom::LogDisk, waited);
    }
}
