//! The election timer. Where Raft draws random timeouts, candidates here wait in order of rank, so that
//! two rarely compete and the one with the best store goes first.

use std::cmp::Reverse;
use std::time::Duration;

use synod_types::{Epoch, MemberId, Position, Preference};

use crate::local::Local;
use crate::state::State;
use crate::{Config, Core, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ElectionTimer {
    /// The highest epoch that anyone is known to have promised or prepared.
    pub highest_seen: Epoch,
    not_before: Time,
    /// Elections seen since the last one that gave a leader.
    failures: u32,
    /// The furthest chosen point that a probe has shown.
    chosen_elsewhere: Position,
}

impl ElectionTimer {
    pub fn new(not_before: Time) -> Self {
        Self { highest_seen: Epoch(0), not_before, failures: 0, chosen_elsewhere: Position(0) }
    }

    /// Notes that an election has begun, and waits for it. Returns when it will have timed out.
    pub fn back_off(&mut self, now: Time, config: &Config) -> Time {
        self.not_before = now + config.election_timeout(self.failures);
        self.failures = self.failures.saturating_add(1);
        self.not_before
    }

    /// Notes that an election has produced a leader, which ends the backing off.
    pub fn reset(&mut self, not_before: Time) {
        *self = Self { highest_seen: self.highest_seen, ..Self::new(not_before) };
    }

    /// Lets others stand first, because a probe has shown that the local store is far behind.
    pub fn defer(&mut self, chosen_elsewhere: Position, not_before: Time) {
        self.not_before = not_before;
        self.chosen_elsewhere = self.chosen_elsewhere.max(chosen_elsewhere);
    }
}

impl Core {
    /// When this node will stand unless something changes, and whether for a vacant epoch.
    pub(crate) fn stands_at(&self, now: Time) -> Option<(Time, bool)> {
        // A leader stands too, if its epoch has no primary, or none any more: a new lease takes a new
        // epoch. A disk with writes outstanding may be stuck, and its node would then only hold up the
        // election.
        let is_free = matches!(self.state, State::Follower | State::Leader(_)) && self.local.disk.is_idle();
        if !is_free || self.local.log.membership().get(self.local.member()).is_none() {
            return None;
        }
        let vacant = !self.local.store_is_ready(
            now,
            self.local.log.base().tip.position.max(self.election_timer.chosen_elsewhere),
        );
        let expires_at = self.local.leader_lease.expires_at(vacant);
        let earliest = if vacant { expires_at + self.local.config.vacancy_delay() } else { expires_at };
        Some((earliest.max(self.election_timer.not_before) + self.turn(), vacant))
    }

    /// How long this node lets others go first. The successor does not wait. The healthy members follow, by the
    /// operator's preference and then by number, with whoever just lost the lease last among its equals.
    fn turn(&self) -> Duration {
        let Local { config, health, leader_lease, log, .. } = &self.local;
        let order = |id: MemberId| {
            let (is_passed_over, wish) = (Some(id) != leader_lease.successor, log.membership().candidacy(id));
            (
                is_passed_over,
                health.is_sick(id),
                Reverse(wish.in_effect()),
                Some(id) == leader_lease.leader,
                id,
            )
        };
        let own @ (is_passed_over, is_sick, Reverse(wish), ..) = order(self.local.member());
        let ahead = log.membership().voters().filter(|voter| order(voter.member) < own).count() as u32;
        // A last resort waits for one failed election too, so that it does not win by a mere race.
        let is_last_resort = is_passed_over && (is_sick || wish == Preference::Barred);
        config.stagger() * ahead + if is_last_resort { config.election_timeout(0) } else { Duration::ZERO }
    }
}
