//! Makes each of InnoDB's snapshots a prefix of the log.
//!
//! InnoDB takes a snapshot by listing the open transactions one by one, while they commit. If two commit meanwhile, it
//! can list the first as open and miss the second, and so show the second without the first. One commit does no harm,
//! since the snapshot is a prefix with it and without it.
//!
//! So a commit waits for the snapshots that were begun before the previous commit ended. Those have had the time between
//! two commits, and are usually done. A client's reader also waits for the commit that is under way, so that its position is exact.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Some microseconds, which is about as long as a snapshot takes unless its thread is preempted.
const SPINS: u32 = 200;
/// No reader waits for a commit that is this old.
const STUCK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Snapshots {
    commits: AtomicUsize,
    /// How many are being taken, by whether `commits` was even or odd when they began.
    unfinished: [AtomicUsize; 2],
    sleep: Mutex<()>,
    finished: Condvar,
    gap: Mutex<Gap>,
    gap_changed: Condvar,
}

/// The time between two commits, in which a snapshot has an exact position.
#[derive(Default)]
struct Gap {
    /// The commits whose rows InnoDB may show, and whose positions the order may lack.
    committing: usize,
    /// When the last of those began.
    began: Option<Instant>,
    /// The readers that wait for that commit. The next one lets them go first, and nobody joins them meanwhile.
    waiting: usize,
}

impl Snapshots {
    /// Runs `take` while at most one transaction commits. It must not wait for a lock.
    pub fn guard(&self, take: impl FnOnce()) {
        let began = loop {
            let commits = self.commits.load(SeqCst);
            self.unfinished[commits % 2].fetch_add(1, SeqCst);
            if self.commits.load(SeqCst) == commits {
                break commits;
            }
            // The next commit may have looked at that count already.
            self.finish(commits);
        };
        take();
        self.finish(began);
    }

    /// Runs `take` while no transaction commits. If a commit is stuck, it runs as under [`Self::guard`], and this is false.
    pub fn between_commits(&self, take: impl FnOnce()) -> bool {
        let mut gap = self.gap.lock();
        gap.waiting += 1;
        if let Some(began) = gap.began {
            self.gap_changed.wait_while_until(&mut gap, |gap| gap.committing > 0, began + STUCK);
        }
        gap.waiting -= 1;
        if gap.waiting == 0 {
            self.gap_changed.notify_all();
        }
        let is_exact = gap.committing == 0;
        if is_exact {
            take();
        } else {
            drop(gap);
            self.guard(take);
        }
        is_exact
    }

    fn finish(&self, began: usize) {
        if self.unfinished[began % 2].fetch_sub(1, SeqCst) == 1 && self.commits.load(SeqCst) != began {
            let _sleep = self.sleep.lock();
            self.finished.notify_one();
        }
    }

    /// For the thread whose turn it is in the commit order. Returns whether it had to sleep.
    pub fn before_commit(&self) -> bool {
        let mut gap = self.gap.lock();
        self.gap_changed.wait_while(&mut gap, |gap| gap.waiting > 0);
        gap.committing += 1;
        gap.began = Some(Instant::now());
        drop(gap);
        let older = &self.unfinished[(self.commits.load(SeqCst) + 1) % 2];
        for _ in 0..SPINS {
            if older.load(SeqCst) == 0 {
                return false;
            }
            std::hint::spin_loop();
        }
        self.finished.wait_while(&mut self.sleep.lock(), |()| older.load(SeqCst) > 0);
        true
    }

    /// For the same thread, which ends its turn with `advance`.
    pub fn after_commit(&self, advance: impl FnOnce()) {
        self.commits.fetch_add(1, SeqCst);
        advance();
        self.gap.lock().committing -= 1;
        self.gap_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_stuck_commit_keeps_no_reader_waiting() {
        let (snapshots, mut taken) = (Snapshots::default(), 0);
        snapshots.before_commit();
        assert!(!snapshots.between_commits(|| taken += 1));
        snapshots.after_commit(|| ());
        assert!(snapshots.between_commits(|| taken += 1));
        assert_eq!(taken, 2);
        snapshots.before_commit();
    }

    #[test]
    fn one_commit_can_overlap_a_snapshot_and_never_two() {
        let (snapshots, visible) = (Snapshots::default(), AtomicUsize::new(0));
        let commit = || {
            snapshots.before_commit();
            visible.fetch_add(1, SeqCst);
            snapshots.after_commit(|| ());
        };
        snapshots.guard(commit);
        thread::scope(|threads| {
            let committer = || (0..20_000).for_each(|_| commit());
            let read = || {
                let before = visible.load(SeqCst);
                thread::yield_now();
                assert!(visible.load(SeqCst) <= before + 1);
            };
            for _ in 0..3 {
                let snapshots = &snapshots;
                threads.spawn(move || (0..500).for_each(|_| snapshots.guard(read)));
            }
            threads.spawn(committer);
        });
    }
}
