//! Members that are alive and slow, and operators who have wishes about who is the primary.
//!
//! Only seeds from [`SICK_SEEDS`] on draw these, on top of their other faults.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use synod_paxos::{Change, Envelope, Message};
use synod_types::{Entry, MemberId, Preference, Symptom};

use super::plan::{LEASE, around, pick};
use super::world::{Step, World};
use super::{Fault, SICK_SEEDS};
use crate::Verdict;

/// How long a starved machine stands still, and then runs.
const STARVATION: [Duration; 2] = [Duration::from_millis(300), Duration::from_millis(20)];

/// How long TCP waits before it sends a lost packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// What makes a member slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// All that it sends is this late.
    Delay(Duration),
    /// Each of its connections for entries carries so many bytes a second, in order. Other messages are not held up.
    ThinLink(u32),
    /// A tenth of the packets that it sends is lost. Each holds up its connection until TCP has sent it again.
    Lossy,
    /// It runs for 20 ms in every 320.
    Starved,
    /// Each of its log's syncs takes this long.
    SlowLogDisk(Duration),
    /// Each of its store's syncs takes this long. The store keeps its disk busy, and so reports a fifth of that.
    SlowStoreDisk(Duration),
}

/// A machine's sickness.
#[derive(Default)]
pub(super) struct Condition {
    sickness: Option<(Sickness, Duration)>,
    /// A freeze that the store has yet to report.
    pub store_frozen_for: Duration,
    /// When each of the two connections to each member has sent all that it has been given.
    link_free_at: [[Duration; 2]; MemberId::MAX as usize + 1],
}

impl Condition {
    pub fn at(&self, now: Duration) -> Option<Sickness> {
        self.sickness.filter(|&(_, until)| now < until).map(|(sickness, _)| sickness)
    }

    /// How long this message takes, where a healthy machine's would take `usual`.
    pub fn delay(
        &mut self,
        now: Duration,
        to: MemberId,
        envelope: &Envelope,
        usual: Duration,
        random: &mut SmallRng,
    ) -> Duration {
        let bytes = match &envelope.message {
            Message::Accept(accept) => accept.slice.entries.iter().map(Entry::bytes).sum(),
            Message::Ping { padding, .. } => padding.len(),
            _ => 0,
        };
        let sickness = self.at(now);
        let free_at = &mut self.link_free_at[usize::from(to.get())][usize::from(envelope.message.is_bulk())];
        match sickness {
            Some(Sickness::Delay(delay)) => usual + delay,
            Some(Sickness::ThinLink(rate)) if envelope.message.is_bulk() => {
                *free_at = (now + usual).max(*free_at) + Duration::from_secs(bytes as u64) / rate;
                *free_at - now
            }
            // What queues up behind a lost packet leaves together with its repetition.
            Some(Sickness::Lossy) => {
                if *free_at <= now && random.random_bool(0.1) {
                    *free_at = now + RETRANSMISSION;
                }
                usual + free_at.saturating_sub(now)
            }
            _ => usual,
        }
    }
}

impl World {
    /// Makes a member sick for so long.
    pub fn sicken(&mut self, member: MemberId, sickness: Sickness, time: Duration) {
        self.note(|| format!("{member} !! {sickness:?} for {time:?}"));
        self.machine(member).condition.sickness = Some((sickness, self.now + time));
        self.schedule(self.now, Step::Starve(member));
    }

    /// An operator asks the leader for a change, once.
    pub fn order(&mut self, change: Change) -> Verdict {
        let (true_now, Some(leader)) = (self.now, self.oracle.base().epoch().proposer()) else {
            return Ok(());
        };
        let machine = self.machine(leader);
        let Some(process) = machine.process.as_mut().filter(|_| true_now >= machine.paused_until) else {
            return Ok(());
        };
        process.core.change_membership(machine.clock.read(true_now), change).ok();
        self.poll(leader)
    }

    pub(super) fn starve(&mut self, member: MemberId) -> Verdict {
        let now = self.now;
        if self.machine(member).condition.at(now) != Some(Sickness::Starved) {
            return Ok(());
        }
        let [still, running] = STARVATION;
        self.schedule(now + still + running, Step::Starve(member));
        if now < self.machine(member).paused_until {
            return Ok(());
        }
        self.inject(member, Fault::Pause(still, false))
    }

    /// The store tells its log node of a freeze that is over, and of a slow disk.
    pub(super) fn report_store_delay(&mut self, member: MemberId) {
        let now = self.now;
        let machine = self.machine(member);
        let Some(process) = &mut machine.process else { return };
        let frozen = std::mem::take(&mut machine.condition.store_frozen_for);
        process.core.handle_store_delay(machine.clock.read(now), Symptom::Cpu, frozen);
        if let Some(Sickness::SlowStoreDisk(sync)) = machine.condition.at(now) {
            process.core.handle_store_delay(machine.clock.read(now), Symptom::StoreDisk, sync / 5);
        }
    }

    pub(super) fn sicken_at_random(&mut self) -> Verdict {
        if self.plan.seed < SICK_SEEDS || self.plan.chaos.is_zero() {
            return Ok(());
        }
        let (gap, time) = (around(&mut self.random, LEASE), around(&mut self.random, 3 * LEASE));
        self.schedule(self.now + gap, Step::Sicken);
        let anyone = self.draw_member();
        let member = self.primary().filter(|_| self.random.random()).unwrap_or(anyone);
        let slow = around(&mut self.random, LEASE / 4);
        let sickness = match self.random.random_range(0..8) {
            0 => Sickness::Delay(slow),
            1 => Sickness::ThinLink(4000),
            2 => Sickness::Starved,
            3 => Sickness::SlowLogDisk(slow),
            4 => Sickness::SlowStoreDisk(10 * slow),
            5 => {
                let is_drained = self.random.random();
                return self.order(Change::Drain(member, is_drained));
            }
            _ => {
                let wishes = [Preference::Barred, Preference::Normal, Preference::Preferred];
                let change = Change::Prefer(member, pick(&mut self.random, &wishes));
                return self.order(change);
            }
        };
        self.sicken(member, sickness, time);
        Ok(())
    }
}
