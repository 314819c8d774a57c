//! Decides whether the start of a scan is worth sending to another thread.
//!
//! While the operating system's cache holds the files, such a read takes less time than the two
//! changes of thread would, and the reader may hold a hot row's lock all the while. Once reads
//! really go to the disk, doing them in place would hold up every other task of the thread.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// About what it costs to go to another thread and back on a busy machine.
const QUICK_NANOS: u64 = 60_000;

/// A sample is capped at this, so that a thread that was preempted is not mistaken for a slow disk.
const LONGEST_NANOS: u64 = 1_000_000;

/// The average follows about this many reads.
const WINDOW: u64 = 32;

/// A moving average of the time that reads of files take.
#[derive(Default)]
pub(super) struct ReadLatency(AtomicU64);

impl ReadLatency {
    pub fn is_quick(&self) -> bool {
        self.0.load(Relaxed) < QUICK_NANOS
    }

    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = read();
        self.observe(start.elapsed().as_nanos() as u64);
        result
    }

    /// Adds a sample. Threads that race may overwrite each other's, which hardly affects the average.
    fn observe(&self, nanos: u64) {
        self.0.store((self.0.load(Relaxed) * (WINDOW - 1) + nanos.min(LONGEST_NANOS)) / WINDOW, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_read_changes_nothing_but_a_few_do_until_quick_ones_return() {
        let latency = ReadLatency::default();
        let after = |count, nanos| {
            (0..count).for_each(|_| latency.observe(nanos));
            latency.is_quick()
        };
        assert!(after(100, 10_000) && after(1, 5_000_000_000));
        assert!(!after(3, 500_000) && after(30, 10_000));
    }
}
