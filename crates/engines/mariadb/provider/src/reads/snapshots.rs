//! Makes each of InnoDB's snapshots a prefix of the log.
//!
//! InnoDB takes a snapshot by listing the open transactions one by one, while they commit. If two commit meanwhile, it
//! can list the first as open and miss the second, and so show the second without the first. One commit does no harm,
//! since the snapshot is a prefix with it and without it.
//!
//! So a commit waits for the snapshots that were begun before the previous commit ended. Those have had the time between
//! two commits, and are usually done.
//!
//! A client's snapshot must also have an exact position, so it is taken in the *gap* between two commits. Any number of readers
//! share a gap, and the next commit waits for them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Longer than a snapshot or a commit takes, unless its thread is preempted. A sleep would cost about as much.
const SPIN: Duration = Duration::from_micros(50);
/// No reader waits for a commit that is this old.
const STUCK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Snapshots {
    commits: AtomicUsize,
    /// How many are being taken, by whether `commits` was even or odd when they began.
    unfinished: [AtomicUsize; 2],
    /// The commits whose rows InnoDB may show, and whose positions the order may lack. It changes only under `gap`.
    committing: AtomicUsize,
    /// The readers that are in the gap, or are about to find it closed.
    sharing: AtomicUsize,
    sleep: Mutex<()>,
    finished: Condvar,
    gap: Mutex<Gap>,
    gap_changed: Condvar,
}

/// What a reader needs who has spun for a gap in vain.
#[derive(Default)]
struct Gap {
    /// When the last commit began.
    began: Option<Instant>,
    /// The readers that sleep until it ends. The next commit lets them go first.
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
        let is_exact = spin_until(|| self.try_to_share()) || self.sleep_to_share();
        if is_exact {
            take();
            self.stop_sharing();
        } else {
            self.guard(take);
        }
        is_exact
    }

    /// A reader and a commit each raise their own count before they look at the other's, so at least one sees the other.
    fn try_to_share(&self) -> bool {
        if self.committing.load(SeqCst) > 0 {
            return false;
        }
        self.sharing.fetch_add(1, SeqCst);
        let is_open = self.committing.load(SeqCst) == 0;
        if !is_open {
            self.stop_sharing();
        }
        is_open
    }

    fn sleep_to_share(&self) -> bool {
        let mut gap = self.gap.lock();
        gap.waiting += 1;
        if let Some(began) = gap.began {
            self.gap_changed.wait_while_until(&mut gap, |_| self.committing.load(SeqCst) > 0, began + STUCK);
        }
        gap.waiting -= 1;
        if gap.waiting == 0 {
            self.gap_changed.notify_all();
        }
        self.try_to_share()
    }

    fn stop_sharing(&self) {
        if self.sharing.fetch_sub(1, SeqCst) == 1 && self.committing.load(SeqCst) > 0 {
            self.wake_committer();
        }
    }

    fn wake_committer(&self) {
        let _sleep = self.sleep.lock();
        self.finished.notify_all();
    }

    fn finish(&self, began: usize) {
        if self.unfinished[began % 2].fetch_sub(1, SeqCst) == 1 && self.commits.load(SeqCst) != began {
            self.wake_committer();
        }
    }

    /// For the thread whose turn it is in the commit order. Returns whether it had to sleep.
    pub fn before_commit(&self) -> bool {
        let mut gap = self.gap.lock();
        self.gap_changed.wait_while(&mut gap, |gap| gap.waiting > 0);
        self.committing.fetch_add(1, SeqCst);
        gap.began = Some(Instant::now());
        drop(gap);
        let older = &self.unfinished[(self.commits.load(SeqCst) + 1) % 2];
        let is_clear = || self.sharing.load(SeqCst) == 0 && older.load(SeqCst) == 0;
        if spin_until(is_clear) {
            return false;
        }
        self.finished.wait_while(&mut self.sleep.lock(), |()| !is_clear());
        true
    }

    /// For the same thread, which ends its turn with `advance`.
    pub fn after_commit(&self, advance: impl FnOnce()) {
        self.commits.fetch_add(1, SeqCst);
        advance();
        let gap = self.gap.lock();
        self.committing.fetch_sub(1, SeqCst);
        drop(gap);
        self.gap_changed.notify_all();
    }
}

fn spin_until(condition: impl Fn() -> bool) -> bool {
    let mut began = None;
    while !condition() {
        if began.get_or_insert_with(Instant::now).elapsed() > SPIN {
            return false;
        }
        std::hint::spin_loop();
    }
    true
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
    fn readers_share_a_gap_and_no_commit_overlaps_it() {
        let (snapshots, halves) = (Snapshots::default(), AtomicUsize::new(0));
        let all_inside = std::sync::Barrier::new(3);
        let read = || {
            let before = halves.load(SeqCst);
            thread::yield_now();
            before % 2 == 0 && halves.load(SeqCst) == before
        };
        thread::scope(|threads| {
            for _ in 0..3 {
                threads.spawn(|| snapshots.between_commits(|| _ = all_inside.wait()));
            }
        });
        thread::scope(|threads| {
            let readers = [(); 3].map(|()| {
                threads.spawn(|| {
                    for _ in 0..500 {
                        let mut is_still = false;
                        assert!(!snapshots.between_commits(|| is_still = read()) || is_still);
                    }
                })
            });
            while !readers.iter().all(|it| it.is_finished()) {
                snapshots.before_commit();
                halves.fetch_add(1, SeqCst);
                snapshots.after_commit(|| _ = halves.fetch_add(1, SeqCst));
            }
        });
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
