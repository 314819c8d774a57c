//! A copy is not a witness.
//!
//! Rows that came from a donor have each of its wrong rows too. So in any count they and the donor's are one vote between
//! them, until a whole pass of the comparison, begun after the copy, has cleared them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use synod_types::MemberId;

/// Which rows a store has, and whose faults they may have inherited.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// It changes whenever the rows are replaced.
    pub id: u64,
    /// Their donor, its donor, and so on. It is empty for rows that are no copy, or have been cleared.
    pub donors: BTreeSet<MemberId>,
}

/// Some members that have copies, each with the ID of its [`Lineage`].
pub(crate) type Copies = BTreeMap<MemberId, u64>;

/// The lineages of some members. One that is missing, as that of an earlier build, may be a copy of anybody's rows.
#[derive(Clone, Debug, Default)]
pub struct Lineages(pub BTreeMap<MemberId, Lineage>);

impl Lineage {
    /// For rows that may be a copy of any member's.
    pub(crate) fn unknown() -> Self {
        Self { id: 0, donors: (1..=MemberId::MAX).map(MemberId::new).collect() }
    }
}

impl Lineages {
    /// How many of `members` have come by their rows independently. It may count too few, and never too many.
    pub fn witnesses(&self, members: impl IntoIterator<Item = MemberId>) -> usize {
        let mut origins = Vec::from_iter(members.into_iter().map(|member| self.origins(member)));
        origins.sort_by_key(BTreeSet::len);
        let mut heard = BTreeSet::new();
        let mut count = 0;
        for origin in origins {
            if origin.is_disjoint(&heard) {
                heard.extend(origin);
                count += 1;
            }
        }
        count
    }

    /// The copies for which it means something that they agree with all the others here. That takes a member of another
    /// origin, unless the cluster has nobody else who could contradict them.
    pub(crate) fn testable_copies(&self, is_whole_cluster: bool) -> Copies {
        let has_witness = |copy| self.0.keys().any(|&other| self.witnesses([copy, other]) == 2);
        let copies = self.0.iter().filter(|(_, lineage)| !lineage.donors.is_empty());
        let testable = copies.filter(|(copy, _)| is_whole_cluster || has_witness(**copy));
        testable.map(|(&member, lineage)| (member, lineage.id)).collect()
    }

    fn origins(&self, member: MemberId) -> BTreeSet<MemberId> {
        let lineage = self.0.get(&member).cloned().unwrap_or_else(Lineage::unknown);
        lineage.donors.into_iter().chain([member]).collect()
    }
}

#[cfg(test)]
impl Lineages {
    /// Members 1, 2 and so on, each with these donors.
    pub(crate) fn of(donors: &[&[u8]]) -> Self {
        let lineage =
            |ids: &&[u8]| Lineage { id: 7, donors: ids.iter().copied().map(MemberId::new).collect() };
        Self((1..).map(MemberId::new).zip(donors.iter().map(lineage)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_share_an_origin_are_one_witness() {
        // Member 6 does not say where its rows are from.
        let lineages = Lineages::of(&[&[], &[1], &[], &[1], &[2]]);
        let count = |ids: &[u8]| lineages.witnesses(ids.iter().copied().map(MemberId::new));
        for members in [&[1, 2][..], &[2, 4], &[1, 2, 4], &[2, 5], &[3, 6], &[6]] {
            assert_eq!(count(members), 1, "{members:?}");
        }
        for members in [&[1, 3][..], &[2, 3], &[1, 2, 3, 4], &[6, 1, 3]] {
            assert_eq!(count(members), 2, "{members:?}");
        }
    }

    #[test]
    fn a_copy_is_not_cleared_by_its_own_kin_while_another_member_is_away() {
        let copies =
            |donors, is_whole| Vec::from_iter(Lineages::of(donors).testable_copies(is_whole).into_keys());
        assert_eq!(copies(&[&[], &[1], &[1]], false), []);
        assert_eq!(copies(&[&[], &[1], &[]], false), [MemberId::new(2)]);
        assert_eq!(copies(&[&[], &[1]], true), [MemberId::new(2)]);
    }
}
