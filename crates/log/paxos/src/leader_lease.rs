//! The leader lease as each voter sees it: while it lasts, the voter ignores other candidates. The
//! leader's side of it is in `leader::lease`.
//!
//! The lease only makes a node keep silent, which is no more than a lost message does. So a wrong clock
//! can hasten or delay a failover, but cannot change an answer.

use synod_types::MemberId;

use crate::{Config, LeaseState, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LeaderLease {
    /// The leader heard from last.
    pub leader: Option<MemberId>,
    /// The member that it named to stand first.
    pub successor: Option<MemberId>,
    /// When the primary's lease expires.
    pub primary_until: Time,
    /// Until this time a vacant epoch has a leader, so nobody need open another.
    pub vacant_until: Time,
}

impl LeaderLease {
    pub fn none(now: Time) -> Self {
        Self { leader: None, successor: None, primary_until: now, vacant_until: now }
    }

    /// Replaces what is known of the lease with what a heartbeat says.
    pub fn observe(&mut self, now: Time, config: &Config, leader: MemberId, lease: LeaseState) {
        self.end(now);
        self.leader = Some(leader);
        match lease {
            LeaseState::Held(left) => self.primary_until = now + left.min(config.lease_validity()),
            LeaseState::Vacant => self.vacant_until = now + config.lease_validity(),
            LeaseState::Released => {}
        }
    }

    pub fn end(&mut self, now: Time) {
        self.primary_until = self.primary_until.min(now);
        self.vacant_until = self.vacant_until.min(now);
    }

    /// When the lease stops blocking candidates. The leader of a vacant epoch blocks only those that
    /// would open another vacant one.
    pub fn expires_at(&self, vacant: bool) -> Time {
        if vacant { self.primary_until.max(self.vacant_until) } else { self.primary_until }
    }

    /// Whether this node must ignore `candidate`.
    pub fn blocks(&self, now: Time, candidate: MemberId, vacant: bool) -> bool {
        // A leader that stands again has given up what it had.
        self.leader != Some(candidate) && now < self.expires_at(vacant)
    }
}
