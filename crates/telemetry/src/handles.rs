//! What hot paths hold. Clones share one value, and no method takes a lock or allocates.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A count that only rises.
#[derive(Clone, Debug, Default)]
pub struct Counter(Arc<AtomicU64>);

impl Counter {
    /// Counts one.
    pub fn inc(&self) {
        self.add(1);
    }

    /// Counts several.
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    /// The count so far.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// A level that rises and falls.
#[derive(Clone, Debug, Default)]
pub struct Gauge(Arc<AtomicU64>);

impl Gauge {
    /// Sets the level.
    pub fn set(&self, level: u64) {
        self.0.store(level, Relaxed);
    }

    /// Raises it by one.
    pub fn inc(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Undoes an [`inc`](Self::inc).
    pub fn dec(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    /// The level.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// How often values fell into each of a fixed set of ranges.
#[derive(Clone, Debug)]
pub struct Histogram(Arc<Buckets>);

#[derive(Debug)]
struct Buckets {
    /// Inclusive upper bounds, ascending. `counts` has one more bucket, for everything above.
    bounds: &'static [u64],
    counts: Box<[AtomicU64]>,
    sum: AtomicU64,
}

impl Histogram {
    pub(crate) fn new(bounds: &'static [u64]) -> Self {
        let counts = (0..=bounds.len()).map(|_| AtomicU64::new(0)).collect();
        Self(Arc::new(Buckets { bounds, counts, sum: AtomicU64::new(0) }))
    }

    /// Records one value in a histogram of sizes.
    pub fn observe(&self, value: u64) {
        self.record(value, 1);
    }

    /// Records one value in a histogram of durations.
    pub fn observe_duration(&self, duration: Duration) {
        self.observe_durations(duration, 1);
    }

    /// Records that `times` things each took `duration`, so that a batch pays for one observation.
    pub fn observe_durations(&self, duration: Duration, times: u64) {
        self.record(duration.as_micros() as u64, times);
    }

    fn record(&self, value: u64, times: u64) {
        let Buckets { bounds, counts, sum } = &*self.0;
        counts[bounds.partition_point(|&bound| bound < value)].fetch_add(times, Relaxed);
        sum.fetch_add(value.wrapping_mul(times), Relaxed);
    }

    /// Each bound with the number of values up to it; the last, without a bound, counts them all.
    pub(crate) fn cumulative(&self) -> impl Iterator<Item = (Option<u64>, u64)> {
        self.0.counts.iter().enumerate().scan(0, |total, (index, count)| {
            *total += count.load(Relaxed);
            Some((self.0.bounds.get(index).copied(), *total))
        })
    }

    pub(crate) fn sum(&self) -> u64 {
        self.0.sum.load(Relaxed)
    }
}
