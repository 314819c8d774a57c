//! Which members really hold the chosen transactions.
//!
//! A vote is not a copy. A voter may have skipped over part of the log, or trimmed it, and its
//! store may be far behind. So the question whether data survives a failure is answered from what
//! is on the disks, and never by counting votes.

use serde::{Deserialize, Serialize};

use crate::{DiskSpace, Position};

/// The chosen transactions that one member would still have after a power cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Its store has flushed everything up to here. Zero if it has no store that answers.
    pub flushed: Position,
    /// The stretches of its log, in order, as pairs `(after, through)`: each begins just after the first
    /// position and includes the second.
    pub log: Vec<(Position, Position)>,
}

impl Holdings {
    /// How far these members, and no others, could rebuild the database: they start from the
    /// furthest of their stores, and go on through their logs until they meet a hole in all of them.
    pub fn rebuildable_through<'a>(members: impl IntoIterator<Item = &'a Self>) -> Position {
        let (mut reached, mut stretches) = (Position(0), Vec::new());
        for member in members {
            reached = reached.max(member.flushed);
            stretches.extend_from_slice(&member.log);
        }
        stretches.sort();
        for (after, through) in stretches {
            if after <= reached {
                reached = reached.max(through);
            }
        }
        reached
    }

    /// How many of these members can be lost, whichever they are, before some transaction up to
    /// `through` is gone. `None` if one is missing already.
    pub fn failures_survived(members: &[Self], through: Position) -> Option<usize> {
        // A cluster has at most nine members, so every set of survivors is simply tried.
        let is_fatal = |lost: &u32| {
            let survivors = members.iter().enumerate().filter(|(index, _)| lost >> index & 1 == 0);
            Self::rebuildable_through(survivors.map(|(_, member)| member)) < through
        };
        let fewest_fatal = (0..1 << members.len()).filter(is_fatal).map(u32::count_ones).min();
        fewest_fatal.map_or(members.len(), |lost| lost as usize).checked_sub(1)
    }
}

/// The chosen entries in a log node's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// Everything up to here has been trimmed.
    pub trimmed: Position,
    /// There is no hole after here.
    pub whole_after: Position,
    /// Transactions still to be fetched from peers.
    pub missing: u64,
    /// The size of the files.
    pub bytes: u64,
    /// The disk that they lie on, if it could be measured.
    pub disk: Option<DiskSpace>,
    /// A sample of positions across the files, each with the number of bytes that follow it.
    pub profile: [(Position, u64); 32],
}

impl HistoryStatus {
    /// Roughly how much log follows `position`, if the files reach back that far.
    pub fn bytes_after(&self, position: Position) -> Option<u64> {
        let later = self.profile.partition_point(|&(mark, _)| mark <= position);
        let (from, at_most) = self.profile[later.checked_sub(1)?];
        let Some(&(to, at_least)) = self.profile.get(later) else { return Some(0) };
        let share = to.since(position) as f64 / to.since(from) as f64;
        Some(at_least + (at_most.saturating_sub(at_least) as f64 * share) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(flushed: u64, log: &[(u64, u64)]) -> Holdings {
        let log = log.iter().map(|&(after, through)| (Position(after), Position(through))).collect();
        Holdings { flushed: Position(flushed), log }
    }

    #[test]
    fn one_members_log_bridges_the_hole_in_anothers() {
        let (skipped, behind) = (member(10, &[(0, 20), (60, 100)]), member(0, &[(15, 60)]));
        assert_eq!(Holdings::rebuildable_through([&skipped]), Position(20));
        assert_eq!(Holdings::rebuildable_through([&behind]), Position(0));
        assert_eq!(Holdings::rebuildable_through([&skipped, &behind]), Position(100));
    }

    #[test]
    fn three_votes_may_be_one_copy() {
        let (copy, newcomer) = (member(80, &[(50, 100)]), member(0, &[(50, 100)]));
        let survived = |members: &[&Holdings]| {
            Holdings::failures_survived(&members.iter().copied().cloned().collect::<Vec<_>>(), Position(100))
        };
        assert_eq!(survived(&[&copy, &copy, &copy]), Some(2));
        assert_eq!(survived(&[&copy, &copy, &newcomer]), Some(1));
        assert_eq!(survived(&[&copy, &newcomer, &newcomer]), Some(0));
        assert_eq!(survived(&[&newcomer, &newcomer]), None);
    }
}
