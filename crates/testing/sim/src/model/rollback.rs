//! Which disks may go back in time. This is the assumption of the core's `election::survey`, as code.

use std::collections::BTreeSet;

use synod_paxos::Core;
use synod_types::{MemberId, Membership, Recovered};

/// The snapshots that have been taken, and what the assumption needs to know of the past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rollbacks {
    /// In order of member. One disk may have several.
    pub snapshots: Vec<Recovered>,
    /// The members whose disks have ever gone back.
    pub rolled_back: BTreeSet<MemberId>,
    /// Those of them that have neither finished a survey nor earned a new vote since.
    pub forgetful: BTreeSet<MemberId>,
    /// Every set of two or more voters that has been in any log.
    voter_sets: BTreeSet<BTreeSet<MemberId>>,
}

fn voters(membership: &Membership) -> BTreeSet<MemberId> {
    membership.voters().map(|voter| voter.member).collect()
}

impl Rollbacks {
    pub fn take_snapshot(&mut self, disk: &Recovered) {
        self.snapshots.push(Recovered { verified: false, ..disk.clone() });
        self.snapshots.sort_by_key(|disk| disk.durable.node.member);
    }

    /// Notes what a step has made of one node. `chosen` is the newest chosen membership.
    pub fn observe(&mut self, core: &Core, chosen: &Membership) {
        let member = core.node().member;
        if core.membership().voters().count() >= 2 {
            self.voter_sets.insert(voters(core.membership()));
        }
        if core.awaited().is_none() && chosen.is_voter(core.node()) {
            self.forgetful.remove(&member);
        }
    }

    /// Whether the forgetful members, with this one, would be at most half of every set of voters.
    pub fn allows(&self, member: MemberId) -> bool {
        let forgetful_among = |voters: &BTreeSet<MemberId>| {
            voters.iter().filter(|&voter| *voter == member || self.forgetful.contains(voter)).count()
        };
        self.voter_sets.iter().all(|voters| 2 * forgetful_among(voters) <= voters.len())
    }

    /// Returns the disk that the member comes back with.
    pub fn roll_back(&mut self, member: MemberId, snapshot: usize) -> Recovered {
        self.rolled_back.insert(member);
        self.forgetful.insert(member);
        self.snapshots.remove(snapshot)
    }
}
