//! Which disks may go back in time. This is the assumption of `docs/old-disks.md`, as code.

use std::collections::{BTreeMap, BTreeSet};

use synod_paxos::Core;
use synod_types::{MemberId, Membership, Recovered};

/// The snapshots that have been taken, and what the assumption needs to know of the past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rollbacks {
    pub snapshots: BTreeMap<MemberId, Snapshot>,
    /// The members whose disks have ever gone back.
    pub rolled_back: BTreeSet<MemberId>,
    /// Those of them that have neither finished a survey nor earned a new vote since.
    pub forgetful: BTreeSet<MemberId>,
    /// Every set of two or more voters that has been in any log.
    voter_sets: BTreeSet<BTreeSet<MemberId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Snapshot {
    pub disk: Recovered,
    shows_sole_voter: bool,
    /// The member has become the only voter since. Nobody else need hold the record of that.
    misses_sole_voter: bool,
}

fn voters(membership: &Membership) -> BTreeSet<MemberId> {
    membership.voters().map(|voter| voter.member).collect()
}

fn is_sole_voter(core: &Core) -> bool {
    core.membership().voters().eq([core.node()])
}

impl Rollbacks {
    pub fn take_snapshot(&mut self, core: &Core, disk: &Recovered) {
        let disk = Recovered { verified: false, ..disk.clone() };
        let snapshot = Snapshot { disk, shows_sole_voter: is_sole_voter(core), misses_sole_voter: false };
        self.snapshots.insert(core.node().member, snapshot);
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
        if let Some(snapshot) = self.snapshots.get_mut(&member) {
            snapshot.misses_sole_voter |= is_sole_voter(core) && !snapshot.shows_sole_voter;
        }
    }

    /// Whether the forgetful members, with this one, would be a minority of the `chosen` voters, and at most
    /// half of any other set of voters.
    pub fn allows(&self, member: MemberId, chosen: &Membership) -> bool {
        let forgetful_among = |voters: &BTreeSet<MemberId>| {
            voters.iter().filter(|&voter| *voter == member || self.forgetful.contains(voter)).count()
        };
        let chosen = voters(chosen);
        self.snapshots.get(&member).is_some_and(|snapshot| !snapshot.misses_sole_voter)
            && 2 * forgetful_among(&chosen) < chosen.len()
            && self.voter_sets.iter().all(|voters| 2 * forgetful_among(voters) <= voters.len())
    }

    /// Returns the disk that the member comes back with.
    pub fn roll_back(&mut self, member: MemberId) -> Recovered {
        self.rolled_back.insert(member);
        self.forgetful.insert(member);
        self.snapshots.remove(&member).expect("a rollback is offered only with a snapshot").disk
    }
}
