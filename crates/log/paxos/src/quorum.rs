//! Quorums. A quorum is a majority of the voters, so any two of one membership share a voter.

use synod_types::planted::{self, Bug};
use synod_types::{MemberId, Membership, NodeId};

/// The highest value that a majority of the voters have reached, if a majority have any.
pub(crate) fn reached<T: Copy + Ord>(membership: &Membership, of: impl Fn(NodeId) -> Option<T>) -> Option<T> {
    let mut values = [None; MemberId::MAX as usize];
    let mut voters = 0;
    for (value, voter) in values.iter_mut().zip(membership.voters()) {
        *value = of(voter);
        voters += 1;
    }
    let mut majority = voters / 2 + 1;
    if planted::is_on(Bug::ShortQuorum) {
        majority = (majority - 1).max(1);
    }
    values[..voters].sort_unstable_by(|a, b| b.cmp(a));
    values[majority - 1]
}

/// Whether `test` holds for a majority of the voters.
pub(crate) fn holds(membership: &Membership, test: impl Fn(NodeId) -> bool) -> bool {
    reached(membership, |voter| test(voter).then_some(())).is_some()
}
