//! A histogram for the commit path.
//!
//! The one in `prometheus-client` takes a lock for each value, and cannot record a batch at once.
//! This one costs two atomic additions, whatever the size of the batch.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// How often values fell into each of a fixed set of ranges. Clones share their counts.
#[derive(Clone, Debug)]
pub struct Histogram(Arc<Buckets>);

#[derive(Debug)]
struct Buckets {
    /// Inclusive upper bounds, ascending. `counts` has one more bucket, for everything above.
    bounds: &'static [u64],
    /// How many recorded units make one shown unit: a million, for microseconds shown as seconds.
    per_unit: f64,
    counts: Box<[AtomicU64]>,
    sum: AtomicU64,
}

impl Histogram {
    pub(crate) fn new(bounds: &'static [u64], per_unit: f64) -> Self {
        let counts = (0..=bounds.len()).map(|_| AtomicU64::new(0)).collect();
        Self(Arc::new(Buckets { bounds, per_unit, counts, sum: AtomicU64::new(0) }))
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

    /// Each bucket's upper bound, and how many values it has. The last bound is `u64::MAX`. Durations are in
    /// microseconds.
    pub fn buckets(&self) -> Vec<(u64, u64)> {
        let bounds = self.0.bounds.iter().copied().chain([u64::MAX]);
        bounds.zip(self.0.counts.iter().map(|count| count.load(Relaxed))).collect()
    }

    /// The sum of all values.
    pub fn sum(&self) -> u64 {
        self.0.sum.load(Relaxed)
    }

    fn record(&self, value: u64, times: u64) {
        let Buckets { bounds, counts, sum, .. } = &*self.0;
        counts[bounds.partition_point(|&bound| bound < value)].fetch_add(times, Relaxed);
        sum.fetch_add(value.wrapping_mul(times), Relaxed);
    }
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let Buckets { bounds, per_unit, counts, sum } = &*self.0;
        let bounds = bounds.iter().map(|&bound| bound as f64 / per_unit).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(counts.iter().map(|count| count.load(Relaxed))).collect();
        let total = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(sum.load(Relaxed) as f64 / per_unit, total, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
