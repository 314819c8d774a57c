//! A process's metrics, by name and labels. `prometheus-client` supplies the counters and gauges,
//! and writes the text that Prometheus scrapes.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, prometheus_text};
use prometheus_client::metrics::{MetricType, counter, gauge};
use prometheus_client::registry::Registry;

use crate::{Histogram, process};

/// 50 µs to 10 s. The bounds at 10, 20 and 50 ms are the ones that latency targets name.
const MICROSECONDS: &[u64] = &[
    50, 100, 250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 10_000_000,
];
const SIZES: &[u64] = &[
    1,
    2,
    4,
    8,
    16,
    32,
    64,
    128,
    256,
    1 << 10,
    1 << 12,
    1 << 14,
    1 << 16,
    1 << 18,
    1 << 20,
    1 << 23,
    1 << 26,
];

/// A count that only rises. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Counter(counter::Counter);

impl Counter {
    /// Counts one.
    pub fn inc(&self) {
        self.add(1);
    }

    /// Counts several.
    pub fn add(&self, count: u64) {
        self.0.inc_by(count);
    }

    /// The count so far.
    pub fn get(&self) -> u64 {
        self.0.get()
    }
}

/// A level that rises and falls. Clones share it.
pub type Gauge = gauge::Gauge<u64, AtomicU64>;

/// A set of named metrics; clones share it. Register once at start, and keep the handles.
///
/// Asking twice for the same name and labels gives the same metric.
#[derive(Clone)]
pub struct Metrics {
    families: Arc<Mutex<BTreeMap<String, Family>>>,
    /// Given to each metric that is registered through this clone.
    labels: Labels,
}

type Labels = Vec<(&'static str, String)>;

/// The metrics that share a name.
#[derive(Clone)]
struct Family {
    help: String,
    kind: MetricType,
    by_labels: BTreeMap<Labels, Arc<dyn Series>>,
}

trait Series: EncodeMetric + Any + Send + Sync {}

impl<M: EncodeMetric + Any + Send + Sync> Series for M {}

impl Metrics {
    /// A set that starts with the process's own memory, CPU time and open files.
    pub fn new() -> Self {
        let metrics = Self { families: Arc::default(), labels: Labels::new() };
        process::register(&metrics);
        metrics
    }

    /// The same set, except that what is registered through the result carries this label.
    pub fn labelled(&self, label: &'static str, value: &str) -> Self {
        let mut metrics = self.clone();
        metrics.labels.push((label, value.into()));
        metrics
    }

    /// A counter. Its name should end in `_total`.
    pub fn counter(&self, name: &str, help: &str) -> Counter {
        Counter(self.register(name, help, counter::Counter::default()))
    }

    /// A gauge.
    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        self.register(name, help, Gauge::default())
    }

    /// A value that is worked out at each scrape, and costs nothing in between. `value` may block.
    ///
    /// It is shown as a counter if its name ends in `_total`, and otherwise as a gauge.
    pub fn computed(&self, name: &str, help: &str, value: impl Fn() -> f64 + Send + Sync + 'static) {
        let kind = if name.ends_with("_total") { MetricType::Counter } else { MetricType::Gauge };
        self.register(name, help, Computed { kind, value: Arc::new(value) });
    }

    /// A histogram of durations. Its name should end in `_seconds`.
    pub fn durations(&self, name: &str, help: &str) -> Histogram {
        self.register(name, help, Histogram::new(MICROSECONDS, 1e6))
    }

    /// A histogram of counts or bytes.
    pub fn sizes(&self, name: &str, help: &str) -> Histogram {
        self.register(name, help, Histogram::new(SIZES, 1.0))
    }

    /// Shows what `folder` takes up, and how large and how free its file system is.
    pub fn watch_disk(&self, folder: &Path) {
        process::register_disk(self, folder);
    }

    /// Everything, in Prometheus's text format. May block on [`computed`](Self::computed) values.
    pub fn render(&self) -> String {
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self.clone()));
        prometheus_text::encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }

    fn register<M: Series + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        let mut families = self.families.lock();
        let new_family =
            || Family { help: help.into(), kind: metric.metric_type(), by_labels: BTreeMap::new() };
        let family = families.entry(name.into()).or_insert_with(new_family);
        let series: &dyn Any = &**family.by_labels.entry(self.labels.clone()).or_insert(Arc::new(metric));
        series.downcast_ref::<M>().unwrap_or_else(|| panic!("{name} is a metric of another kind")).clone()
    }
}

impl Default for Metrics {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.families.lock().keys()).finish()
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        // The list is copied, so that a slow computed value never holds the lock.
        let families = self.families.lock().clone();
        for (name, Family { help, kind, by_labels }) in &families {
            // The library adds this suffix to counters. We spell names in full, so that a search finds them.
            let name = name.strip_suffix("_total").unwrap_or(name);
            let mut family = encoder.encode_descriptor(name, help, None, *kind)?;
            by_labels.iter().try_for_each(|(labels, series)| series.encode(family.encode_family(labels)?))?;
        }
        Ok(())
    }
}

#[derive(Clone)]
struct Computed {
    kind: MetricType,
    value: Arc<dyn Fn() -> f64 + Send + Sync>,
}

impl EncodeMetric for Computed {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        match self.kind {
            MetricType::Counter => counter::ConstCounter::new((self.value)()).encode(encoder),
            _ => encoder.encode_gauge(&(self.value)()),
        }
    }

    fn metric_type(&self) -> MetricType {
        self.kind
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[track_caller]
    fn assert_shows(metrics: &Metrics, lines: &str) {
        let text = metrics.render();
        assert!(text.contains(lines), "{lines}\nis not in\n{text}");
    }

    #[test]
    fn labelled_series_share_one_heading() {
        let metrics = Metrics::new();
        metrics.labelled("why", "a").counter("no_total", "Refusals").inc();
        metrics.labelled("why", "b").counter("no_total", "Refusals").add(5);
        metrics.labelled("why", "a").counter("no_total", "Refusals").inc();
        assert_shows(&metrics, "# TYPE no_total counter\nno_total{why=\"a\"} 2\nno_total{why=\"b\"} 5\n");
    }

    #[test]
    fn histograms_are_cumulative_and_in_seconds() {
        let metrics = Metrics::new();
        let waits = metrics.labelled("on", "disk").durations("wait_seconds", "Waits");
        waits.observe_durations(Duration::from_millis(10), 3);
        waits.observe_duration(Duration::from_secs(60));
        assert_shows(&metrics, "le=\"0.005\"} 0\nwait_seconds_bucket{on=\"disk\",le=\"0.01\"} 3\n");
        assert_shows(&metrics, "le=\"+Inf\"} 4\nwait_seconds_sum{on=\"disk\"} 60.03\n");
        assert_shows(&metrics, "wait_seconds_count{on=\"disk\"} 4\n");
    }

    #[test]
    fn a_computed_total_is_a_counter() {
        let metrics = Metrics::new();
        metrics.computed("spent_total", "Spent", || 2.5);
        metrics.computed("left", "Left", || f64::NAN);
        assert_shows(&metrics, "# TYPE spent_total counter\nspent_total 2.5\n");
        assert_shows(&metrics, "# TYPE left gauge\nleft NaN\n");
    }

    #[test]
    fn disk_use_counts_nested_files() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("inner")).unwrap();
        std::fs::write(folder.path().join("inner/file"), [1; 5000]).unwrap();
        let metrics = Metrics::new();
        metrics.watch_disk(folder.path());
        assert_shows(&metrics, "\nsynod_disk_used_bytes 5000.0\n");
    }
}
