//! One member's machine: a clock, a disk, and perhaps a running log node and database.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use synod_paxos::{Core, Time, WriteId};
use synod_segments::SimDisk;
use synod_storage::{Error, Options, Storage};
use synod_types::{ClusterId, Generation, Incarnation, MemberId, MemberKind, NodeId, Write};

use super::Plan;
use super::copies::DiskContents;
use super::database::Database;
use super::history::Upkeep;
use super::sickness::Condition;
use super::store::Store;

/// A monotonic clock that may run at the wrong rate, jump ahead and stand still.
pub(super) struct Clock {
    rate: f64,
    read: Time,
    read_at: Duration,
}

impl Clock {
    pub fn read(&mut self, now: Duration) -> Time {
        self.read += now.saturating_sub(self.read_at).mul_f64(self.rate);
        self.read_at = self.read_at.max(now);
        self.read
    }

    pub fn jump(&mut self, ahead: Duration) {
        self.read += ahead;
    }

    pub fn stand_still(&mut self, now: Duration, until: Duration) {
        self.read(now);
        self.read_at = until;
    }

    pub fn set_rate(&mut self, now: Duration, rate: f64) {
        self.read(now);
        self.rate = rate;
    }

    /// The true time at which it will have passed `time`.
    pub fn reaches(&self, time: Time) -> Duration {
        self.read_at + time.saturating_sub(self.read).div_f64(self.rate) + Duration::from_micros(10)
    }
}

/// A running log node.
pub(super) struct Process {
    pub core: Core,
    pub storage: Storage,
    /// The writes that wait for the disk to finish its current sync.
    pub queued: Vec<(WriteId, Write)>,
    pub is_syncing: bool,
    pub wakes_at: Duration,
    pub database: Option<Database>,
    pub upkeep: Upkeep,
}

pub(super) struct Machine {
    pub options: Options,
    /// What it joins the cluster as.
    pub kind: MemberKind,
    pub clock: Clock,
    pub disk: SimDisk,
    /// An image of the disk at some earlier time.
    pub backup: Option<SimDisk>,
    /// The disk was tampered with, so the node may rightly give up its identity.
    pub is_tampered: bool,
    /// Its log's disk was lost, and it does not yet have a vote that its peers would count.
    pub has_lost_vote: bool,
    /// The voter that it was when its disk was damaged, as long as it stays that one and lacks outcomes.
    pub mending_as: Option<NodeId>,
    /// Its disk has been verified since it last lost power, so a start must not wait for peers.
    pub is_verified: bool,
    /// A forced recovery has gone on without it. Its log node may still run, but has no database or clients.
    pub is_given_up: bool,
    pub process: Option<Process>,
    pub store: Store,
    pub condition: Condition,
    pub contents: DiskContents,
    /// Counts starts, so that events meant for a dead process are dropped.
    pub starts: u64,
    pub down_until: Duration,
    pub paused_until: Duration,
    pub disk_slow_until: Duration,
    pub database_stopped_until: Duration,
}

impl Machine {
    pub fn new(member: MemberId, plan: &Plan, random: &mut SmallRng) -> Self {
        let rate = 1.0 + plan.drift * random.random_range(-1.0..1.0);
        Self {
            options: Options {
                cluster: ClusterId(7),
                member,
                segment_bytes: plan.segment_bytes,
                generation: Generation(0),
            },
            kind: plan.layout.get(usize::from(member.get() - 1)).copied().unwrap_or_default(),
            clock: Clock {
                rate,
                read: Duration::from_secs(random.random_range(0..1000)),
                read_at: Duration::ZERO,
            },
            disk: SimDisk::new(random.random()),
            backup: None,
            is_tampered: member.get() > plan.founders,
            has_lost_vote: false,
            mending_as: None,
            is_verified: true,
            is_given_up: false,
            process: None,
            store: Store::default(),
            condition: Condition::default(),
            contents: DiskContents::default(),
            starts: 0,
            down_until: Duration::ZERO,
            paused_until: Duration::ZERO,
            disk_slow_until: Duration::ZERO,
            database_stopped_until: Duration::ZERO,
        }
    }

    /// Starts the log node. Returns whether the disk was given a new identity.
    pub fn start(&mut self, now: Duration, plan: &Plan, random: &mut SmallRng) -> Result<bool, Error> {
        let opened = Storage::open(Arc::new(self.disk.clone()), &self.options, Incarnation(random.random()))?;
        let upkeep = Upkeep::start(plan, &opened, self.clock.read(now))?;
        // A log node writes its generation beside its configuration file.
        self.options.generation = opened.recovered.durable.generation;
        self.contents.recover(&opened.recovered);
        self.starts += 1;
        self.process = Some(Process {
            core: Core::new(plan.config.clone(), opened.recovered, random.random(), self.clock.read(now)),
            storage: opened.storage,
            queued: Vec::new(),
            is_syncing: false,
            wakes_at: Duration::MAX,
            database: None,
            upkeep,
        });
        Ok(opened.reincarnation.is_some())
    }
}
