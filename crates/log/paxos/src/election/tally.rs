//! Counting the answers to a probe, a prepare or a survey.
//!
//! A quorum is counted among the voters of the highest log that was described, and an answer from a
//! disk that is known to be old is left out.

use std::collections::BTreeSet;

use synod_types::planted::{self, Bug};
use synod_types::{Generation, MemberId, Membership, NodeId, Witness};

use crate::local::Local;
use crate::{LogSummary, quorum};

/// The latest answer of each member that gave one, in order of member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tally(Vec<(Witness, LogSummary)>);

/// Who answered, this node included, and the highest log among them.
pub(crate) struct Count {
    me: NodeId,
    generation: Generation,
    others: Vec<NodeId>,
    pub holder: NodeId,
    /// The nonce of the boot in which the holder described that log.
    pub holder_nonce: u64,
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

    /// The disks and the boots that have answered.
    pub fn answerers(&self) -> Vec<Witness> {
        self.0.iter().map(|(from, _)| *from).collect()
    }

    /// The disk and the boot in which `member` has answered.
    pub fn answerer(&self, member: MemberId) -> Option<&Witness> {
        self.0.iter().map(|(from, _)| from).find(|from| from.node.member == member)
    }

    /// Whether the log of `member` ends in an epoch that it led itself, before its present start.
    pub fn has_restarted_since_it_led(&self, member: MemberId) -> bool {
        self.0.iter().any(|(from, log)| {
            from.node.member == member
                && log.last_epoch.proposer() == Some(member)
                && from.began.promised >= log.last_epoch
        })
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
        let mut count = Count {
            me,
            generation: local.generation,
            others: Vec::new(),
            holder: me,
            holder_nonce: local.me.nonce,
            best: local.log.summary(),
        };
        for (from, summary) in self.0.iter().filter(|(from, _)| counts(from)) {
            count.others.push(from.node);
            if summary.height() > count.best.height() {
                (count.holder, count.holder_nonce, count.best) = (from.node, from.nonce, summary.clone());
            }
        }
        // A log that ends in the same epoch is a part of the highest. A removal revokes certificates, so its membership
        // is like no earlier one. If such a log has it, and nobody leaving, then the removal is chosen.
        let shows_it_chosen = |log: &LogSummary| {
            log.leaving.is_none()
                && log.last_epoch == count.best.last_epoch
                && log.membership == count.best.membership
        };
        if count.best.leaving.is_some()
            && (shows_it_chosen(&local.log.summary())
                || self.0.iter().any(|(from, log)| counts(from) && shows_it_chosen(log)))
        {
            count.best.leaving = None;
        }
        count
    }
}

impl Count {
    /// Whether these answers make this node the leader. The voters are those of the highest log, unless they are
    /// an earlier generation's: only a forced election founds a new one.
    pub fn elects(&self) -> bool {
        self.best.membership.generation() == self.generation
            && self.best.membership.is_voter(self.me)
            && self.has_majority()
    }

    /// Whether a majority of the voters has answered with disks that are beyond doubt. This node's own disk is
    /// not, but its vote is one of those of which a majority is needed.
    pub fn has_sound_majority(&self, unverified: &BTreeSet<MemberId>) -> bool {
        let is_sound = |voter: NodeId| self.others.contains(&voter) && !unverified.contains(&voter.member);
        if planted::is_on(Bug::SurveyShortOfMajority) {
            return quorum::holds(&self.best.membership.without(self.me.member), is_sound);
        }
        quorum::holds(&self.best.membership, is_sound)
    }

    /// Whether everybody has answered who may hold the last copy of a decision. A sole voter decides with nobody
    /// else, so no answers can show that its disk is current.
    pub fn has_everybody(&self) -> bool {
        let fewest_voters = if planted::is_on(Bug::SoleVoterTrustsItself) { 1 } else { 2 };
        self.best.membership.voters().count() >= fewest_voters
            && !self.may_have_been_left_alone()
            && self.silent_deciders().is_empty()
    }

    /// Whether this node may have removed the only other voter since, which it would have chosen alone. A leader
    /// drains that voter first, with its vote.
    pub fn may_have_been_left_alone(&self) -> bool {
        let membership = &self.best.membership;
        let is_drained = |voter: NodeId| membership.candidacy(voter.member).is_drained;
        membership.voters().count() == 2
            && membership.is_voter(self.me)
            && membership.voters().any(|voter| voter != self.me && is_drained(voter))
    }

    /// Whether a majority of the voters has answered, this node included.
    pub fn has_majority(&self) -> bool {
        quorum::holds(&self.best.membership, |voter| self.includes(&[voter]))
    }

    /// The other members with a vote for which no disk has answered.
    pub fn silent_voters(&self) -> Vec<MemberId> {
        let voters = self.best.membership.voters().map(|voter| voter.member);
        voters.filter(|&member| !self.has_answered(member)).collect()
    }

    /// The [deciders](Self::deciders) for which no disk has answered.
    pub fn silent_deciders(&self) -> Vec<MemberId> {
        self.deciders().into_iter().filter(|&member| !self.has_answered(member)).collect()
    }

    /// The members that may hold the last copy of a decision. Those are the voters, and where their number is even,
    /// also whoever has a vote just before or after them: with that member, half of them are a majority.
    pub fn deciders(&self) -> Vec<MemberId> {
        let is_even = self.best.membership.voters().count().is_multiple_of(2);
        if !is_even || planted::is_on(Bug::SurveyOnlyVoters) {
            return self.best.membership.voters().map(|voter| voter.member).collect();
        }
        let members = self.best.membership.members().iter().map(|member| member.id);
        members.filter(|&id| self.best.membership.kind(id).may_vote()).chain(self.best.leaving).collect()
    }

    fn has_answered(&self, member: MemberId) -> bool {
        member == self.me.member || self.others.iter().any(|node| node.member == member)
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
                leaving: None,
            },
        );
        assert_eq!(tally.recipients(&of(&[2, 3, 5])), [1, 2, 3, 4, 5].map(MemberId::new).into());
    }
}
