//! Counting the answers to a probe, a prepare or a survey.
//!
//! A quorum is counted among the voters of the highest log that was described, and an answer from a
//! disk that is known to be old is left out.

use std::collections::BTreeSet;

use synod_types::{MemberId, Membership, NodeId, Witness};

use crate::local::Local;
use crate::{LogSummary, quorum};

/// The latest answer of each member that gave one, in order of member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tally(Vec<(Witness, LogSummary)>);

/// Who answered, this node included, and the highest log among them.
pub(crate) struct Count {
    me: NodeId,
    others: Vec<NodeId>,
    pub holder: NodeId,
    pub best: LogSummary,
}

impl Tally {
    pub fn add(&mut self, from: Witness, summary: LogSummary) {
        match self.0.binary_search_by_key(&from.node.member, |(known, _)| known.node.member) {
            Ok(at) => self.0[at] = (from, summary),
            Err(at) => self.0.insert(at, (from, summary)),
        }
    }

    /// Whom to ask next: every member of every log seen, and everyone who has answered. Which log
    /// is highest depends on who answers, so a learner or a former member may yet decide the count.
    pub fn recipients(&self, own: &Membership) -> BTreeSet<MemberId> {
        let memberships = self.0.iter().map(|(_, summary)| &summary.membership).chain([own]);
        let named = memberships.flat_map(Membership::members).map(|member| member.id);
        named.chain(self.0.iter().map(|(from, _)| from.node.member)).collect()
    }

    /// Counts the answers. Witnesses are consulted only now, because a later answer may show that an
    /// earlier one came from an old disk.
    pub fn count(&self, local: &Local) -> Count {
        self.count_without(local, None)
    }

    /// Counts as if the answer of `ignored` had been lost.
    pub fn count_without(&self, local: &Local, ignored: Option<MemberId>) -> Count {
        let counts = |from: &Witness| local.witnesses.trusts(from) && Some(from.node.member) != ignored;
        let me = local.me.node;
        let mut count = Count { me, others: Vec::new(), holder: me, best: local.log.summary() };
        for (from, summary) in self.0.iter().filter(|(from, _)| counts(from)) {
            count.others.push(from.node);
            if summary.height() > count.best.height() {
                (count.holder, count.best) = (from.node, summary.clone());
            }
        }
        count
    }
}

impl Count {
    /// Whether these answers make this node the leader. The voters are those of the highest log.
    pub fn elects(&self) -> bool {
        let membership = &self.best.membership;
        membership.is_voter(self.me) && quorum::holds(membership, |voter| self.includes(&[voter]))
    }

    /// Whether every other voter has answered, or a majority of them whose own disks are beyond
    /// doubt. A member that has lost its disk still answers, and counts for the first only.
    pub fn covers_the_others(&self, unverified: &BTreeSet<MemberId>) -> bool {
        if self.best.membership.members().is_empty() {
            return false;
        }
        let is_verified = |voter: NodeId| self.includes(&[voter]) && !unverified.contains(&voter.member);
        self.silent_voters().is_empty()
            || quorum::holds(&self.best.membership.without(self.me.member), is_verified)
    }

    /// The other members with a vote for which no disk has answered.
    pub fn silent_voters(&self) -> Vec<MemberId> {
        let has_answered =
            |member| member == self.me.member || self.others.iter().any(|node| node.member == member);
        self.best.membership.voters().map(|voter| voter.member).filter(|&id| !has_answered(id)).collect()
    }

    pub fn includes(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| *node == self.me || self.others.contains(node))
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{Epoch, Incarnation, Mark, Position, Slot};

    use super::*;

    /// Without member 1's answer, the highest log is one in which member 1's vote is needed.
    #[test]
    fn the_only_holder_of_its_own_removal_is_asked_again() {
        let of = |numbers: &[u8]| {
            Membership::founding(numbers.iter().map(|&n| (MemberId::new(n), Default::default())))
        };
        let node = NodeId { member: MemberId::new(1), incarnation: Incarnation::FOUNDING };
        let from = Witness {
            node,
            boot: 1,
            nonce: 1,
            surveyed: 0,
            began: Mark::default(),
            reached: Mark::default(),
            old: false,
        };
        let mut tally = Tally::default();
        tally.add(
            from,
            LogSummary {
                last_epoch: Epoch(84),
                end: Slot(34),
                chosen: Position(0),
                membership: of(&[2, 3, 4]),
            },
        );
        assert_eq!(tally.recipients(&of(&[2, 3, 5])), [1, 2, 3, 4, 5].map(MemberId::new).into());
    }
}
