//! The lease as a follower sees it: whom it will not help to depose, and until when.
//!
//! LeaderLease only makes a node keep silent, which the network may do to it anyway. So a wrong clock
//! can hasten or delay a failover, and do nothing else.

use synod_types::MemberId;

use crate::{Config, LeaseState, Time};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LeaderLease {
    /// The leader heard from last.
    pub leader: Option<MemberId>,
    /// Whom it named to stand first.
    pub successor: Option<MemberId>,
    /// Until then there is a primary.
    pub primary_until: Time,
    /// Until then there is a leader of a vacant epoch, so nobody need open another.
    pub vacant_until: Time,
}

impl LeaderLease {
    pub fn none(now: Time) -> Self {
        Self { leader: None, successor: None, primary_until: now, vacant_until: now }
    }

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

    /// From when a candidate of that kind is welcome.
    pub fn expires_at(&self, vacant: bool) -> Time {
        if vacant { self.primary_until.max(self.vacant_until) } else { self.primary_until }
    }

    pub fn blocks(&self, now: Time, candidate: MemberId, vacant: bool) -> bool {
        // A leader that stands again has given up what it had.
        self.leader != Some(candidate) && now < self.expires_at(vacant)
    }
}
