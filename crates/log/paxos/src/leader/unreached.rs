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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Unreached {
    /// What all log nodes have heard.
    pub complaints: Complaints,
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

    /// Whether this node leads, and clients cannot reach its primary. A few routers that reach only other members do not
    /// show that.
    pub fn is_out_of_reach(&self, now: Time) -> bool {
        let me = self.local.member();
        self.leading().is_some_and(|Leader { unreached, .. }| {
            unreached.keeps_clients_from(me, now)
                && (unreached.is_by_most(me) || self.local.health.complaints.against.contains_key(&me))
        })
    }
}

impl Leader {
    pub(super) fn weigh_complaints(&mut self, local: &Local, now: Time) {
        let heard = self.peers.iter().filter(|peer| peer.is_live(now)).map(|peer| &peer.vitals.complaints);
        self.unreached.complaints = merged(heard.chain([&local.health.complaints]));
        if local.health.is_store_overloaded {
            self.unreached.complaints.against.remove(&local.member());
        }
        let is_ready = |member| match member == local.member() {
            true => matches!(self.lease, Lease::Held { .. }),
            false => self.ready_peers(local, now).any(|peer| peer.member == member),
        };
        let Unreached { complaints, since, .. } = &self.unreached;
        let standing = complaints.against.keys().filter(|&&member| is_ready(member));
        self.unreached.since = standing.map(|member| (*member, *since.get(member).unwrap_or(&now))).collect();
        let chosen = local.log.base().tip.position;
        if chosen != self.unreached.last_commit.0 {
            self.unreached.last_commit = (chosen, now);
        }
    }
}

/// Each router is connected to every log node that it reaches, so accounts overlap, and the highest numbers count.
fn merged<'a>(accounts: impl Iterator<Item = &'a Complaints>) -> Complaints {
    let mut all = Complaints::default();
    for account in accounts {
        all.routers = all.routers.max(account.routers);
        for (&member, &count) in &account.against {
            all.against.entry(member).and_modify(|most| *most = count.max(*most)).or_insert(count);
        }
    }
    all
}

impl Unreached {
    /// How many routers cannot reach `member`.
    pub fn against(&self, member: MemberId) -> u32 {
        self.complaints.against.get(&member).copied().unwrap_or(0)
    }

    pub fn is_by_most(&self, member: MemberId) -> bool {
        self.against(member) > self.complaints.routers / 2
    }

    fn members(&self, now: Time) -> impl Iterator<Item = MemberId> {
        self.since.iter().filter(move |&(_, &since)| now >= since + COUNTS_AFTER).map(|(&member, _)| member)
    }

    pub fn keeps_clients_from(&self, primary: MemberId, now: Time) -> bool {
        let is_idle = now >= self.last_commit.1 + COUNTS_AFTER;
        self.members(now).any(|member| member == primary) && (is_idle || self.is_by_most(primary))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_of_the_most_routers_that_any_log_node_has() {
        let primary = MemberId::new(1);
        let is_by_most = |accounts: &[(u32, u32)]| {
            let account = |&(routers, count)| Complaints { routers, against: [(primary, count)].into() };
            let complaints = merged(Vec::from_iter(accounts.iter().map(account)).iter());
            Unreached { complaints, ..Unreached::default() }.is_by_most(primary)
        };
        assert!(!is_by_most(&[(1, 1), (5, 1)]));
        assert!(is_by_most(&[(5, 4), (1, 1)]));
    }

    #[test]
    fn a_few_routers_count_only_while_nobody_commits() {
        let (primary, at) = (MemberId::new(1), Duration::from_secs);
        let (few, most) = (1, 2);
        let counts = |count, committed_at, now| {
            let complaints = Complaints { routers: 3, against: [(primary, count)].into() };
            let since = [(primary, at(10))].into();
            Unreached { complaints, since, last_commit: (Position(7), at(committed_at)) }
                .keeps_clients_from(primary, at(now))
        };
        assert!(!counts(most, 0, 12));
        assert!(counts(most, 13, 13));
        assert!(!counts(few, 59, 60));
        assert!(counts(few, 10, 13));
    }
}
