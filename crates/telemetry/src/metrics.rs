//! A process's metrics, and their rendering in Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Counter, Gauge, Histogram, process};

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

/// A set of named metrics; clones share it. Register once at start, and keep the handles.
///
/// A name may carry labels, as in `synod_refusals_total{reason="overloaded"}`. Asking for a name
/// twice gives the same metric.
#[derive(Clone)]
pub struct Metrics(Arc<Mutex<BTreeMap<String, Family>>>);

#[derive(Clone)]
struct Family {
    help: String,
    by_labels: BTreeMap<String, Series>,
}

#[derive(Clone)]
enum Series {
    Counter(Counter),
    Gauge(Gauge),
    Computed { kind: &'static str, value: Arc<dyn Fn() -> f64 + Send + Sync> },
    Histogram { histogram: Histogram, per_unit: f64 },
}

impl Metrics {
    /// A set that starts with the process's own memory, CPU time and open files.
    pub fn new() -> Self {
        let metrics = Self(Arc::default());
        process::register(&metrics);
        metrics
    }

    /// A counter. Its name should end in `_total`.
    pub fn counter(&self, name: &str, help: &str) -> Counter {
        match self.register(name, help, Series::Counter(Counter::default())) {
            Series::Counter(counter) => counter,
            _ => panic!("{name} is not a counter"),
        }
    }

    /// A gauge.
    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        match self.register(name, help, Series::Gauge(Gauge::default())) {
            Series::Gauge(gauge) => gauge,
            _ => panic!("{name} is not a gauge"),
        }
    }

    /// A value that is worked out at each scrape, and costs nothing in between. `value` may block.
    ///
    /// It is shown as a counter if its name ends in `_total`, and otherwise as a gauge.
    pub fn computed(&self, name: &str, help: &str, value: impl Fn() -> f64 + Send + Sync + 'static) {
        let kind = if split_labels(name).0.ends_with("_total") { "counter" } else { "gauge" };
        self.register(name, help, Series::Computed { kind, value: Arc::new(value) });
    }

    /// A histogram of durations. Its name should end in `_seconds`.
    pub fn durations(&self, name: &str, help: &str) -> Histogram {
        self.histogram(name, help, MICROSECONDS, 1e6)
    }

    /// A histogram of counts or bytes.
    pub fn sizes(&self, name: &str, help: &str) -> Histogram {
        self.histogram(name, help, SIZES, 1.0)
    }

    /// Shows what `folder` takes up, and how large and how free its file system is.
    pub fn watch_disk(&self, folder: &Path) {
        process::register_disk(self, folder);
    }

    /// Everything, in Prometheus's text format. May block on [`computed`](Self::computed) values.
    pub fn render(&self) -> String {
        // A copy, so that a slow computed value never holds the lock.
        let families = self.0.lock().clone();
        let mut text = String::new();
        for (name, family) in &families {
            family.render(name, &mut text).expect("writing to a string cannot fail");
        }
        text
    }

    fn histogram(&self, name: &str, help: &str, bounds: &'static [u64], per_unit: f64) -> Histogram {
        match self.register(name, help, Series::Histogram { histogram: Histogram::new(bounds), per_unit }) {
            Series::Histogram { histogram, .. } => histogram,
            _ => panic!("{name} is not a histogram"),
        }
    }

    fn register(&self, name: &str, help: &str, series: Series) -> Series {
        let (name, labels) = split_labels(name);
        let mut families = self.0.lock();
        let new_family = || Family { help: help.into(), by_labels: BTreeMap::new() };
        let family = families.entry(name.into()).or_insert_with(new_family);
        family.by_labels.entry(labels.into()).or_insert(series).clone()
    }
}

impl Default for Metrics {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.lock().keys()).finish()
    }
}

/// Parts a name from its labels, which keep their braces.
fn split_labels(name: &str) -> (&str, &str) {
    name.split_at(name.find('{').unwrap_or(name.len()))
}

impl Family {
    fn render(&self, name: &str, out: &mut String) -> fmt::Result {
        let kind = self.by_labels.values().next().map_or("untyped", Series::kind);
        writeln!(out, "# HELP {name} {}\n# TYPE {name} {kind}", self.help)?;
        self.by_labels.iter().try_for_each(|(labels, series)| series.render(name, labels, out))
    }
}

impl Series {
    fn kind(&self) -> &'static str {
        match self {
            Self::Counter(_) => "counter",
            Self::Gauge(_) => "gauge",
            Self::Computed { kind, .. } => kind,
            Self::Histogram { .. } => "histogram",
        }
    }

    fn render(&self, name: &str, labels: &str, out: &mut String) -> fmt::Result {
        match self {
            Self::Counter(counter) => writeln!(out, "{name}{labels} {}", counter.get()),
            Self::Gauge(gauge) => writeln!(out, "{name}{labels} {}", gauge.get()),
            Self::Computed { value, .. } => writeln!(out, "{name}{labels} {}", value()),
            Self::Histogram { histogram, per_unit } => {
                let opening = labels.strip_suffix('}').map_or("{".into(), |open| format!("{open},"));
                let mut total = 0;
                for (bound, count) in histogram.cumulative() {
                    let bound = bound.map_or("+Inf".into(), |bound| (bound as f64 / per_unit).to_string());
                    writeln!(out, "{name}_bucket{opening}le=\"{bound}\"}} {count}")?;
                    total = count;
                }
                writeln!(out, "{name}_sum{labels} {}", histogram.sum() as f64 / per_unit)?;
                writeln!(out, "{name}_count{labels} {total}")
            }
        }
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
        metrics.counter("no_total{why=\"a\"}", "Refusals").inc();
        metrics.counter("no_total{why=\"b\"}", "Refusals").add(5);
        metrics.counter("no_total{why=\"a\"}", "Refusals").inc();
        assert_shows(&metrics, "# TYPE no_total counter\nno_total{why=\"a\"} 2\nno_total{why=\"b\"} 5\n");
    }

    #[test]
    fn histograms_are_cumulative_and_in_seconds() {
        let metrics = Metrics::new();
        let waits = metrics.durations("wait_seconds{on=\"disk\"}", "Waits");
        waits.observe_durations(Duration::from_millis(10), 3);
        waits.observe_duration(Duration::from_secs(60));
        assert_shows(&metrics, "le=\"0.005\"} 0\nwait_seconds_bucket{on=\"disk\",le=\"0.01\"} 3\n");
        assert_shows(&metrics, "le=\"+Inf\"} 4\nwait_seconds_sum{on=\"disk\"} 60.03\n");
        assert_shows(&metrics, "wait_seconds_count{on=\"disk\"} 4\n");
    }

    #[test]
    fn disk_use_counts_nested_files() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("inner")).unwrap();
        std::fs::write(folder.path().join("inner/file"), [1; 5000]).unwrap();
        let metrics = Metrics::new();
        metrics.watch_disk(folder.path());
        assert_shows(&metrics, "\nsynod_disk_used_bytes 5000\n");
    }
}
