//! Changing who belongs and who votes.
//!
//! Each change gives or takes at most one vote, so any majority before it meets any majority
//! after it. A change waits for the one before it to be chosen, and for the leader's epoch record:
//! otherwise two leaders could each make one change, and be two apart.
//!
//! Operators only add and remove members. Votes follow by themselves: whichever disk answers for
//! a member gets that member's vote, once it has caught up.

use serde::{Deserialize, Serialize};
use synod_types::{Addresses, Identity, Member, MemberId, Membership, NodeId, Record, Serial, Slot};

use super::Leader;
use super::progress::Progress;
use crate::driver::State;
use crate::{Core, Event, Time, quorum};

/// What an operator may ask for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Adds a learner, or gives a member new addresses.
    Add(MemberId, Addresses),
    /// Removes a member, and revokes its certificates.
    Remove(MemberId),
    /// Revokes that holder's certificates that are older than this one.
    Revoke(Identity, Serial),
}

/// Why a change was not begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ChangeRefused {
    #[error("this log node is not the leader")]
    NotLeader { leader: Option<MemberId> },
    #[error("an election or another change is still under way; try again")]
    Busy,
    #[error("that member is the leader; switch over to another first")]
    IsLeader,
    #[error("too few of the remaining members are up to form a majority; mend or remove the dead ones first")]
    NoMajority,
}

impl Core {
    /// Begins a change. It is done once the slot returned is chosen in the current epoch.
    /// Asking for what is already so changes nothing, so a request can safely be repeated.
    pub fn change_membership(&mut self, now: Time, change: Change) -> Result<Slot, ChangeRefused> {
        let State::Leader(leader) = &self.state else {
            return Err(ChangeRefused::NotLeader { leader: self.leader() });
        };
        if !self.may_change(leader) {
            return Err(ChangeRefused::Busy);
        }
        let current = self.log.membership();
        let changed = match change {
            Change::Add(id, addresses) => {
                current.with(Member { id, vote: current.get(id).and_then(|member| member.vote), addresses })
            }
            Change::Remove(id) if id == self.member() => return Err(ChangeRefused::IsLeader),
            Change::Remove(id) => current.removing(id),
            Change::Revoke(holder, before) => current.revoking_before(holder, before),
        };
        if changed == *current {
            return Ok(self.log.chosen());
        }
        if !self.could_choose(leader, now, &changed) {
            return Err(ChangeRefused::NoMajority);
        }
        Ok(self.propose_membership(now, changed))
    }

    /// Moves a vote to a disk that has caught up: first from the former disk, then to the new one.
    pub(super) fn poll_votes(&mut self, now: Time) {
        let State::Leader(leader) = &self.state else { return };
        let current = self.log.membership();
        let deserving = leader.peers.iter().find_map(|peer| {
            let node = peer.node().filter(|&node| !current.is_voter(node))?;
            let has_caught_up = peer.whole && peer.accepted >= leader.recently_chosen && peer.is_live(now);
            current.get(node.member).filter(|_| has_caught_up).map(|member| (node, member))
        });
        let Some((node, member)) = deserving.filter(|_| self.may_change(leader)) else { return };
        let (vote, event) = match member.vote {
            Some(incarnation) => (None, Event::VoteTaken { node: NodeId { incarnation, ..node } }),
            None => (Some(node.incarnation), Event::VoteGiven { node }),
        };
        let changed = current.with(Member { vote, ..member.clone() });
        if self.could_choose(leader, now, &changed) {
            self.tell(event);
            self.propose_membership(now, changed);
        }
    }

    fn may_change(&self, leader: &Leader) -> bool {
        self.log.chosen() >= leader.opened_at && !self.log.is_changing_membership()
    }

    /// A record governs as soon as it is written, so one that cannot be chosen stops the cluster.
    fn could_choose(&self, leader: &Leader, now: Time, membership: &Membership) -> bool {
        quorum::holds(membership, |voter| {
            voter == self.me.node || leader.progress_of(voter).is_some_and(|peer| peer.is_live(now))
        })
    }

    pub(super) fn propose_membership(&mut self, now: Time, membership: Membership) -> Slot {
        let slot = self.propose(Record::Membership(membership));
        self.track_members(now);
        slot
    }

    /// Keeps a `Progress` for every other member. One that is leaving keeps it until that is
    /// chosen, so that it usually learns of its removal.
    pub(super) fn track_members(&mut self, now: Time) {
        let State::Leader(leader) = &mut self.state else { return };
        let memberships = [self.log.membership(), &self.log.base().membership];
        leader
            .peers
            .retain(|peer| memberships.iter().any(|membership| membership.get(peer.member).is_some()));
        for id in memberships.iter().flat_map(|membership| membership.members()).map(|member| member.id) {
            if id != self.me.node.member && !leader.peers.iter().any(|peer| peer.member == id) {
                leader.peers.push(Progress::new(id, self.log.end(), now + self.config.silence()));
            }
        }
    }
}
