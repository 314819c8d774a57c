//! Whom a router or a command believes, when log nodes disagree on who belongs to the cluster.
//!
//! The highest epoch does not tell. Whoever keeps a removed member's disk can have it claim any epoch or generation, and
//! remove the others in turn. So a log node that another has removed is left out before those are compared.

use std::collections::BTreeSet;

use crate::{Identity, MemberId, Revocations, Serial};

/// What one log node says has been revoked.
#[derive(Clone, Copy, Debug)]
pub struct Hearsay<'a> {
    /// Its member.
    pub member: MemberId,
    /// The certificate that it showed. Without TLS there is none, and nobody can be told from a successor with its number.
    pub shown: Option<Serial>,
    /// The revocations in its chosen membership.
    pub revoked: &'a Revocations,
}

impl Hearsay<'_> {
    /// Which of `all` may be believed.
    ///
    /// One node's word is enough to leave another out, unless that node is called removed too. Then two members count for
    /// more than one. If that does not settle it either, neither side is believed.
    pub fn believed(all: &[Self]) -> Vec<bool> {
        let mut believed = vec![true; all.len()];
        loop {
            let accusers = |accused: usize| {
                let accuses = |&other: &usize| other != accused && all[other].has_removed(&all[accused]);
                Vec::from_iter(
                    (0..all.len()).filter(|&other| believed[other] && believed[accused]).filter(accuses),
                )
            };
            let accusers = Vec::from_iter((0..all.len()).map(accusers));
            let weight = |by: &Vec<usize>| match by.iter().any(|&accuser| accusers[accuser].is_empty()) {
                true => 3,
                false => BTreeSet::from_iter(by.iter().map(|&accuser| all[accuser].member)).len().min(2),
            };
            let Some(most) = accusers.iter().map(weight).max().filter(|&most| most > 0) else {
                return believed;
            };
            for (is_believed, by) in believed.iter_mut().zip(&accusers) {
                *is_believed &= weight(by) < most;
            }
        }
    }

    /// A renewal is no removal: a member may still show its former certificate on a connection that was open before.
    fn has_removed(&self, other: &Self) -> bool {
        let oldest_valid = self.revoked.oldest_valid(Identity::Member(other.member));
        other.shown.is_some_and(|shown| shown.generation < oldest_valid.generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is a member, the generation of its certificate, and the members that it has removed.
    fn believed(nodes: &[(u8, u32, &[u8])]) -> Vec<u8> {
        let first_removal = |&id| (Identity::Member(MemberId::new(id)), Serial::default().next_generation());
        let lists = Vec::from_iter(nodes.iter().map(|node| node.2.iter().map(first_removal).collect()));
        let all = Vec::from_iter(nodes.iter().zip(&lists).map(|(&(member, generation, _), revoked)| {
            Hearsay { member: MemberId::new(member), shown: Some(Serial { generation, renewal: 0 }), revoked }
        }));
        nodes.iter().zip(Hearsay::believed(&all)).filter(|(_, is)| *is).map(|(node, _)| node.0).collect()
    }

    #[test]
    fn one_word_is_enough_and_a_successor_with_the_same_number_is_believed() {
        assert_eq!(believed(&[(2, 0, &[3]), (3, 0, &[])]), [2]);
        assert_eq!(believed(&[(2, 0, &[3]), (3, 1, &[3])]), [2, 3]);
    }

    #[test]
    fn a_removed_member_gains_nothing_by_removing_the_others() {
        let hostile: (u8, u32, &[u8]) = (3, 0, &[1, 2, 4]);
        assert_eq!(believed(&[(2, 0, &[3]), hostile, (4, 0, &[3])]), [2, 4]);
        assert_eq!(believed(&[(2, 0, &[]), hostile, (5, 0, &[3])]), [2, 5]);
        assert_eq!(believed(&[(1, 0, &[]), (2, 0, &[3]), hostile]), []);
        assert_eq!(believed(&[(2, 0, &[3]), hostile, hostile]), []);
        assert_eq!(believed(&[(2, 0, &[3, 5]), hostile, (4, 0, &[3, 5]), (5, 0, &[1, 2, 4])]), []);
    }
}
