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

impl RecentCommits {
    /// Adds the commit of `xid`, whose record ends at `end`.
    pub fn push(&self, xid: u32, end: Lsn) {
        let at = self.count.fetch_add(1, SeqCst) % REMEMBERED;
        // Readers load these in the other order. So a half-written commit has an old LSN, and counts for nothing.
        self.xids[at].store(xid, SeqCst);
        self.ends[at].set(end);
    }

    /// The last LSN before the first commit that follows all those which a snapshot `shows`. If there is no such commit, it is
    /// `end`, up to which all commits must have been added. Gives `None` if the snapshot is older than the ring.
    ///
    /// At most `writers` processes commit at once.
    pub fn extent_of(&self, shows: impl Fn(u32) -> bool, end: Lsn, writers: usize) -> Option<Lsn> {
        let get = |at: usize| (self.ends[at % REMEMBERED].get(), self.xids[at % REMEMBERED].load(SeqCst));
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
        let is_remembered = (to_find == 0 || first == 0) && self.count.load(SeqCst) - first <= REMEMBERED;
        is_remembered.then_some(extent)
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
        assert_eq!(extent(&[]), Some(55));
        [1, 3, 2, 5, 4].into_iter().for_each(|xid| commits.push(xid, Lsn(u64::from(xid) * 10)));
        assert_eq!([extent(&[]), extent(&[1, 2]), extent(&[1, 2, 3])], [Some(9), Some(29), Some(39)]);
        assert_eq!([extent(&[1, 3]), extent(&[1, 2, 3, 4, 5])], [Some(39), Some(55)]);
        (0..REMEMBERED as u64).for_each(|number| commits.push(6, Lsn(60 + number)));
        assert_eq!(extent(&[1, 2]), None);
    }
}
