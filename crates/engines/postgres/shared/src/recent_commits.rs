//! Where the latest commits are in the WAL. That relates a snapshot, which knows only xids, to a position.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use crate::{Lsn, SharedLsn};

/// They take 16 MiB.
const REMEMBERED: usize = 1 << 20;

/// A ring. A standby adds commits in the order of the WAL. A primary's sessions add their own, so those that commit at the
/// same time can come in any order.
#[repr(C, align(64))]
pub struct RecentCommits {
    count: AtomicUsize,
    xids: [AtomicU32; REMEMBERED],
    ends: [SharedLsn; REMEMBERED],
}

/// Why a snapshot is not known to be the state at one LSN.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NoExtent {
    /// It is older than the ring.
    TooOld,
    /// It shows a commit and lacks an earlier one, as only a primary's can.
    HasHole,
}

impl RecentCommits {
    /// Adds the commit of `xid`, whose record ends at `end`.
    pub fn push(&self, xid: u32, end: Lsn) {
        let at = self.count.fetch_add(1, SeqCst) % REMEMBERED;
        // Readers load the LSN before and after the xid. So a half-written commit has no LSN, and counts for nothing.
        self.ends[at].set(Lsn(0));
        self.xids[at].store(xid, SeqCst);
        self.ends[at].set(end);
    }

    /// The last LSN before the first commit that follows all those which a snapshot `shows`. If there is no such commit, it is
    /// `end`, up to which all commits must have been added.
    ///
    /// At most `writers` processes commit at once.
    pub fn extent_of(&self, shows: impl Fn(u32) -> bool, end: Lsn, writers: usize) -> Result<Lsn, NoExtent> {
        let get = |at: usize| {
            let (lsn, xid) = (self.ends[at % REMEMBERED].get(), self.xids[at % REMEMBERED].load(SeqCst));
            (if self.ends[at % REMEMBERED].get() == lsn { lsn } else { Lsn(0) }, xid)
        };
        let count = self.count.load(SeqCst);
        // After the last shown commit, each writer can have added one earlier commit, and be in the middle of adding another.
        let (mut first, mut to_find, mut last_shown) = (count, 2 * writers + 1, Lsn(0));
        while first > count.saturating_sub(REMEMBERED) && to_find > 0 {
            first -= 1;
            let (lsn, xid) = get(first);
            if shows(xid) {
                (to_find, last_shown) = (to_find - 1, last_shown.max(lsn));
            }
        }
        let later = (first..count).map(get).filter(|&(lsn, _)| lsn > last_shown);
        let extent = later.fold(end.max(last_shown), |extent, (lsn, _)| extent.min(Lsn(lsn.0 - 1)));
        let has_hole =
            (first..count).map(get).any(|(lsn, xid)| Lsn(0) < lsn && lsn < last_shown && !shows(xid));
        let is_remembered = (to_find == 0 || first == 0) && self.count.load(SeqCst) - first <= REMEMBERED;
        match (is_remembered, has_hole) {
            (false, _) => Err(NoExtent::TooOld),
            (true, true) => Err(NoExtent::HasHole),
            (true, false) => Ok(extent),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mapping;

    #[test]
    fn a_snapshot_extends_to_the_next_commit_until_the_ring_has_passed_it() {
        let (memory, _) = Mapping::create().unwrap();
        let commits = &memory.recent_commits;
        let extent = |shown: &[u32]| commits.extent_of(|xid| shown.contains(&xid), Lsn(55), 2).map(|it| it.0);
        assert_eq!(extent(&[]), Ok(55));
        [1, 3, 2, 5, 4].into_iter().for_each(|xid| commits.push(xid, Lsn(u64::from(xid) * 10)));
        assert_eq!([extent(&[]), extent(&[1, 2]), extent(&[1, 2, 3])], [Ok(9), Ok(29), Ok(39)]);
        assert_eq!([extent(&[1, 3]), extent(&[1, 2, 3, 4, 5])], [Err(NoExtent::HasHole), Ok(55)]);
        (0..REMEMBERED as u64).for_each(|number| commits.push(6, Lsn(60 + number)));
        assert_eq!(extent(&[1, 2]), Err(NoExtent::TooOld));
    }
}
