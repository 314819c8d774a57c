//! Giving way to a store that this leader does not hear.
//!
//! Followers honour a leader for as long as they hear it. So one that serves nobody could shut out a majority that would,
//! if the link to that majority's store is cut. No handover to a ready peer mends that, since the leader sees none. It gives
//! up its lease, and does not stand for a while. That store's member is probing already, and wins.

use std::time::Duration;

use synod_types::{Epoch, MemberId};

use super::Leader;
use super::lease::Lease;
use super::progress::Progress;
use crate::local::Local;
use crate::{Config, Event, Fitness, Time};

/// For how many lease periods a member stands back. The other may have to lead a vacant epoch first, to catch up.
const STANDS_BACK_PERIODS: u32 = 4;
/// A primary may still have a few clients, so each time that it has given way in vain, it waits twice as long.
const MAX_DOUBLINGS: u32 = 6;

/// Until when this node lets others stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct StandingBack {
    with_store_until: Time,
    vacant_until: Time,
    /// The epoch whose leader gave way.
    epoch: Epoch,
    /// How often it has given way as the primary since it last followed anybody.
    pub times: u32,
}

impl StandingBack {
    /// Puts off every candidacy, or only that for a vacant epoch.
    pub fn begin(&mut self, now: Time, config: &Config, epoch: Epoch, is_for_all: bool) {
        self.epoch = epoch;
        self.vacant_until = now + config.lease * STANDS_BACK_PERIODS;
        if is_for_all {
            self.with_store_until = self.vacant_until;
        }
    }

    /// `epoch` has a primary. If that is the successor, this node must be free to take over from it.
    pub fn end_if_before(&mut self, epoch: Epoch) {
        if self.epoch < epoch {
            *self = Self::default();
        }
    }

    pub fn until(&self, vacant: bool) -> Time {
        if vacant { self.vacant_until } else { self.with_store_until }
    }

    fn patience(&self, config: &Config) -> Duration {
        config.deaf_after() * (1 << self.times.min(MAX_DOUBLINGS))
    }
}

impl Leader {
    /// Notes which full member this leader shuts out, if any: one that it does not hear, and that a majority without it does
    /// reach. A primary makes room only for a store that would take the lease, and of which fewer routers complain. A vacant
    /// leader asks only that the store runs, since any primary is better than none.
    pub(super) fn look_for_shut_out_store(&mut self, local: &Local, now: Time) {
        let is_shut_out = |store: &&Progress| {
            let reaches = |peer: &Progress| peer.is_live(now) && peer.vitals.reaches.contains(&store.member);
            let said = self.peers.iter().filter(|peer| peer.is_live(now));
            let fitness = said.filter_map(|peer| peer.vitals.fitness.get(&store.member)).max();
            let would_do_better = match self.lease {
                Lease::Vacant => fitness >= Some(&Fitness::Runs),
                _ => {
                    fitness == Some(&Fitness::Stands)
                        && self.unreached.against(store.member) < self.unreached.against(local.member())
                }
            };
            local.log.membership().kind(store.member).is_full()
                && would_do_better
                && self.is_true_of_a_majority(local, now, reaches)
        };
        let store = self.unheard_voters(local, now).find(is_shut_out).map(|store| store.member);
        self.shut_out = store.map(|store| (store, self.shut_out.map_or(now, |(_, since)| since)));
    }

    fn shut_out_for(&self, time: Duration, now: Time) -> Option<MemberId> {
        self.shut_out.filter(|&(_, since)| now >= since + time).map(|(store, _)| store)
    }

    /// Ends a vacant epoch that shuts a store out.
    pub(super) fn give_way_if_vacant(&mut self, local: &mut Local, now: Time) {
        if self.lease == Lease::Vacant
            && let Some(to) = self.shut_out_for(local.config.deaf_after(), now)
        {
            self.lease = Lease::Released;
            local.health.standing_back.begin(now, &local.config, local.promised, false);
            local.emit(Event::GivingWay { to });
        }
    }

    /// The store to which a primary that most routers cannot reach gives way. Every member that more routers complain of
    /// than of that store stands back.
    pub(super) fn give_way_as_primary(&mut self, local: &mut Local, now: Time) -> Option<MemberId> {
        self.unreached.is_by_most(local.member()).then_some(())?;
        let to = self.shut_out_for(local.health.standing_back.patience(&local.config), now)?;
        local.health.standing_back.begin(now, &local.config, local.promised, true);
        local.health.standing_back.times += 1;
        let is_worse = |&member: &MemberId| self.unreached.against(member) > self.unreached.against(to);
        self.stand_back = self.unreached.complaints.against.keys().copied().filter(is_worse).collect();
        Some(to)
    }
}
