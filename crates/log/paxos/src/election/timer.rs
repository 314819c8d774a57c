//! The election timer. Where Raft draws random timeouts, candidates here wait in order of rank, so that
//! two rarely compete and the one with the best store goes first.

use std::cmp::Reverse;
use std::time::Duration;

use synod_types::{Epoch, Generation, MemberId, Position, Preference, Slot};

use crate::local::Local;
use crate::state::State;
use crate::{Config, Core, LogSummary, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ElectionTimer {
    /// The highest epoch that anyone is known to have promised or prepared.
    pub highest_seen: Epoch,
    /// The chosen point at which this node last stood in place of a candidate that lacked much of its log.
    pub stood_in_at: Option<Slot>,
    not_before: Time,
    /// Elections seen since the last one that gave a leader.
    failures: u32,
    /// The furthest chosen point that a probe has shown.
    chosen_elsewhere: Position,
    /// The height of the log that this node last set out to fetch, and until when lacking it counts against it.
    wanted: ((Epoch, Slot), Time),
    /// Whether even a last resort then goes first. It does until it has led, and has blamed its own network.
    yields_to_the_sick: bool,
}

impl ElectionTimer {
    pub fn new(not_before: Time) -> Self {
        let (highest_seen, chosen_elsewhere, wanted) = Default::default();
        Self {
            highest_seen,
            stood_in_at: None,
            not_before,
            failures: 0,
            chosen_elsewhere,
            wanted,
            yields_to_the_sick: false,
        }
    }

    /// Notes that this node begins to fetch a log of that height. That counts against it only until every member
    /// has had a turn, since the log may be lost with its holder.
    pub fn fetch(&mut self, local: &Local, now: Time, height: (Epoch, Slot)) {
        let members = local.log.membership().members().len() as u32;
        self.wanted = (height, now + local.config.election_timeout(u32::MAX) * members);
        self.yields_to_the_sick = true;
    }

    /// Notes that this node's candidacy has timed out. If that was in a fetch, the others' turns begin only now.
    pub fn give_up(&mut self, local: &Local, now: Time) {
        if self.lacks_wanted(local, now) {
            self.not_before = self.not_before.max(now);
        }
    }

    /// Notes that the leader blames its own network, so that a majority may well do without its log.
    pub fn doubt_holder(&mut self) {
        self.yields_to_the_sick = false;
    }

    fn lacks_wanted(&self, local: &Local, at: Time) -> bool {
        let (height, until) = self.wanted;
        local.log.height() < height && at < until
    }

    /// Notes that an election has begun, and waits for it. Returns when it will have timed out.
    pub fn back_off(&mut self, now: Time, config: &Config) -> Time {
        self.not_before = now + config.election_timeout(self.failures);
        self.failures = self.failures.saturating_add(1);
        self.not_before
    }

    /// Notes that an election has produced a leader, which ends the backing off.
    pub fn reset(&mut self, not_before: Time) {
        (self.not_before, self.failures, self.chosen_elsewhere) = (not_before, 0, Position(0));
    }

    /// Lets others stand first, because a probe has shown that the local store is far behind.
    pub fn defer(&mut self, chosen_elsewhere: Position, not_before: Time) {
        self.not_before = not_before;
        self.chosen_elsewhere = self.chosen_elsewhere.max(chosen_elsewhere);
    }
}

impl Core {
    /// Notes that a peer has promised `epoch`, so that this node's next candidacy goes above it.
    ///
    /// Below level 4 a later era may be a recovery that gave this node up, which it must not outbid. So that counts only if
    /// the peer has described its `log`, and that lacks the recovery.
    pub(crate) fn hear_epoch(&mut self, epoch: Epoch, log: Option<&LogSummary>) {
        let (own, promised) = (&self.local.log, self.local.promised);
        if own.membership().level() >= Generation::LEVEL
            || !epoch.is_forced_since(promised)
            || log.is_some_and(|log| !log.last_epoch.is_forced_since(own.last_epoch()))
        {
            self.election_timer.highest_seen = self.election_timer.highest_seen.max(epoch);
        }
    }

    /// When this node will stand unless something changes, and whether for a vacant epoch.
    pub(crate) fn stands_at(&self, now: Time) -> Option<(Time, bool)> {
        // A leader stands too, if its epoch has no primary, or none any more: a new lease takes a new
        // epoch. A disk with writes outstanding may be stuck, and its node would then only hold up the
        // election. A promise that has just been saved is sent first, and its candidate then gets time to win.
        let is_free = matches!(self.state, State::Follower | State::Leader(_))
            && self.local.disk.is_idle()
            && self.owed_promise.is_none();
        if !is_free || self.local.log.membership().get(self.local.member()).is_none() {
            return None;
        }
        let vacant = !self.local.store_is_ready(
            now,
            self.local.log.base().tip.position.max(self.election_timer.chosen_elsewhere),
        );
        let expires_at = self.local.leader_lease.expires_at(vacant);
        let earliest = if vacant { expires_at + self.local.config.vacancy_delay() } else { expires_at };
        let earliest =
            earliest.max(self.election_timer.not_before).max(self.local.health.standing_back.until(vacant));
        Some((earliest + self.turn() + self.yield_to_holders(earliest), vacant))
    }

    /// A member whose fetch has failed lets all others go first. A fetch has a deadline, which a large entry may miss
    /// every time, and whoever holds that entry needs no fetch.
    fn yield_to_holders(&self, at: Time) -> Duration {
        if !self.election_timer.lacks_wanted(&self.local, at) {
            return Duration::ZERO;
        }
        let Local { config, log, .. } = &self.local;
        config.stagger() * log.membership().members().len() as u32
            + if self.election_timer.yields_to_the_sick { config.election_timeout(0) } else { Duration::ZERO }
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
        let ahead = log.membership().voting_stores().filter(|&id| order(id) < own).count() as u32;
        // A last resort waits for one failed election too, so that it does not win by a mere race.
        let is_last_resort = is_passed_over && (is_sick || wish == Preference::Barred);
        config.stagger() * ahead + if is_last_resort { config.election_timeout(0) } else { Duration::ZERO }
    }
}
