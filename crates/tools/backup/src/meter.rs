//! Showing the progress of a long job.

use std::time::{Duration, Instant};

const SHOW_EVERY: Duration = Duration::from_secs(2);

/// Logs a line now and then while a job advances.
pub(crate) struct Meter {
    task: String,
    /// What it counts, and how many of those are shown as one.
    unit: (&'static str, u64),
    total: u64,
    /// Work that was done before this meter began, and so says nothing of the pace.
    head_start: u64,
    done: u64,
    began: Instant,
    shown: Instant,
}

impl Meter {
    pub fn of_bytes(task: String, done: u64, total: u64) -> Self {
        Self::new(task, ("MiB", 1 << 20), done, total)
    }

    pub fn of_transactions(task: &str, total: u64) -> Self {
        Self::new(task.into(), ("transactions", 1), 0, total)
    }

    fn new(task: String, unit: (&'static str, u64), done: u64, total: u64) -> Self {
        let now = Instant::now();
        let mut meter = Self { task, unit, total, head_start: done, done, began: now, shown: now };
        meter.show();
        meter
    }

    pub fn add(&mut self, amount: u64) {
        self.done += amount;
        if self.shown.elapsed() >= SHOW_EVERY || self.done == self.total {
            self.show();
        }
    }

    fn show(&mut self) {
        let Self { task, unit: (unit, scale), total, head_start, done, began, .. } = &*self;
        let (gained, left) = (done - head_start, total.saturating_sub(*done));
        let seconds = (began.elapsed().as_secs_f64() * left as f64 / gained.max(1) as f64).ceil();
        let estimate = match gained > 0 && left > 0 {
            true => {
                format!(", about {} left", humantime::format_duration(Duration::from_secs(seconds as u64)))
            }
            false => String::new(),
        };
        tracing::info!("{task}: {} of {} {unit}{estimate}", done.div_ceil(*scale), total.div_ceil(*scale));
        self.shown = Instant::now();
    }
}
