//! Members whose SQL port the routers cannot reach.
//!
//! Nothing inside the cluster shows that fault: the store renews its lease, and has no commit to be slow at. Only the
//! routers can tell. One of them may be at fault itself, so a few move the lease only if nobody else commits either.
//! A router that has lost the way to the leader's whole machine can tell only the followers, so they pass on what they hear.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::{MemberId, Position};

use super::Leader;
use super::lease::Lease;
use crate::local::Local;
use crate::{Core, Time};

/// A complaint counts once it has stood for this long against a store that is ready. A router withdraws one within
/// half of that time, so neither a lost packet nor a store's restart is held against it.
const COUNTS_AFTER: Duration = Duration::from_secs(3);

/// What the routers that are connected to one log node say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Complaints {
    /// How many routers there are.
    pub routers: u32,
    /// How many of them cannot reach each member, if any.
    pub against: BTreeMap<MemberId, u32>,
}

/// How many of the routers cannot reach a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RouterShare {
    /// Half of them at most.
    Few,
    /// More than half.
    Most,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Unreached {
    pub complaints: BTreeMap<MemberId, RouterShare>,
    /// Since when each has stood against a store that is ready.
    since: BTreeMap<MemberId, Time>,
    /// The last position that was seen to be chosen, and when.
    last_commit: (Position, Time),
}

impl Core {
    /// Says which members this node's routers cannot reach now. If the local store `is_overloaded`, no complaint counts
    /// against it as the primary: its queue of connections fills up, as the next primary's would.
    pub fn handle_complaints(&mut self, complaints: Complaints, is_overloaded: bool) {
        (self.local.health.complaints, self.local.health.is_store_overloaded) = (complaints, is_overloaded);
    }

    /// The members that some router has long failed to reach, though their stores are ready. Only a leader knows.
    pub fn unreached(&self, now: Time) -> Vec<MemberId> {
        self.leading().into_iter().flat_map(|leader| leader.unreached.members(now)).collect()
    }

    /// The members that this node's own routers cannot reach. It may well be cut off from them too.
    pub fn complained_of(&self) -> Vec<MemberId> {
        self.local.health.complaints.against.keys().copied().collect()
    }

    /// Whether this node leads, and clients cannot reach its primary.
    pub fn is_out_of_reach(&self, now: Time) -> bool {
        self.leading().is_some_and(|leader| leader.unreached.keeps_clients_from(self.local.member(), now))
    }
}

impl Leader {
    pub(super) fn weigh_complaints(&mut self, local: &Local, now: Time) {
        let heard = self.peers.iter().filter(|peer| peer.is_live(now)).map(|peer| &peer.vitals.complaints);
        self.unreached.complaints = shares(heard.chain([&local.health.complaints]));
        if local.health.is_store_overloaded {
            self.unreached.complaints.remove(&local.member());
        }
        let is_ready = |member| match member == local.member() {
            true => matches!(self.lease, Lease::Held { .. }),
            false => self.ready_peers(local, now).any(|peer| peer.member == member),
        };
        let Unreached { complaints, since, .. } = &self.unreached;
        let standing = complaints.keys().filter(|&&member| is_ready(member));
        self.unreached.since = standing.map(|member| (*member, *since.get(member).unwrap_or(&now))).collect();
        let chosen = local.log.base().tip.position;
        if chosen != self.unreached.last_commit.0 {
            self.unreached.last_commit = (chosen, now);
        }
    }
}

/// Each router is connected to every log node that it reaches, so accounts overlap, and the highest numbers count.
fn shares<'a>(accounts: impl Iterator<Item = &'a Complaints> + Clone) -> BTreeMap<MemberId, RouterShare> {
    let routers = accounts.clone().map(|it| it.routers).max().unwrap_or(0);
    let mut shares = BTreeMap::new();
    for (&member, &count) in accounts.flat_map(|it| &it.against) {
        let share = shares.entry(member).or_insert(RouterShare::Few);
        if count > routers / 2 {
            *share = RouterShare::Most;
        }
    }
    shares
}

impl Unreached {
    fn members(&self, now: Time) -> impl Iterator<Item = MemberId> {
        self.since.iter().filter(move |&(_, &since)| now >= since + COUNTS_AFTER).map(|(&member, _)| member)
    }

    pub fn keeps_clients_from(&self, primary: MemberId, now: Time) -> bool {
        let is_idle = now >= self.last_commit.1 + COUNTS_AFTER;
        self.members(now).any(|member| member == primary)
            && (is_idle || self.complaints.get(&primary) == Some(&RouterShare::Most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_of_the_most_routers_that_any_log_node_has() {
        let primary = MemberId::new(1);
        let share = |accounts: &[(u32, u32)]| {
            let account = |&(routers, count)| Complaints { routers, against: [(primary, count)].into() };
            shares(Vec::from_iter(accounts.iter().map(account)).iter())[&primary]
        };
        assert_eq!(share(&[(1, 1), (5, 1)]), RouterShare::Few);
        assert_eq!(share(&[(5, 4), (1, 1)]), RouterShare::Most);
    }

    #[test]
    fn a_few_routers_count_only_while_nobody_commits() {
        let (primary, at) = (MemberId::new(1), Duration::from_secs);
        let counts = |share, committed_at, now| {
            let (complaints, since) = ([(primary, share)].into(), [(primary, at(10))].into());
            Unreached { complaints, since, last_commit: (Position(7), at(committed_at)) }
                .keeps_clients_from(primary, at(now))
        };
        assert!(!counts(RouterShare::Most, 0, 12));
        assert!(counts(RouterShare::Most, 13, 13));
        assert!(!counts(RouterShare::Few, 59, 60));
        assert!(counts(RouterShare::Few, 10, 13));
    }
}
