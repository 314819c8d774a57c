//! How far a long job has got, and how long it will take.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// A job under way, in bytes or transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How much of `total` is behind it.
    pub done: u64,
    /// The size of the job.
    pub total: u64,
    /// At its average pace so far; `None` until it has gained ground.
    pub time_left: Option<Duration>,
}

/// Watches an amount of work shrink. When the work grows instead, the measuring starts over.
#[derive(Default)]
pub(crate) struct Meter {
    total: u64,
    left: u64,
    began: Option<(Instant, u64)>,
}

impl Meter {
    /// For a job of known size, some of which may be done already.
    pub fn of(total: u64) -> Self {
        Self { total, left: total, began: None }
    }

    pub fn left(&self) -> u64 {
        self.left
    }

    pub fn set_left(&mut self, left: u64) {
        self.total = if left == 0 { 0 } else { self.total.max(left) };
        self.left = left;
        if left == 0 || self.began.is_none_or(|(_, then)| left > then) {
            self.began = Some((Instant::now(), left));
        }
    }

    pub fn progress(&self) -> Progress {
        let time_left = self.began.filter(|&(_, then)| then > self.left).and_then(|(at, then)| {
            let share = self.left as f64 / (then - self.left) as f64;
            Duration::try_from_secs_f64(at.elapsed().as_secs_f64() * share).ok()
        });
        Progress { done: self.total - self.left, total: self.total, time_left }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resumed_job_is_timed_from_where_it_resumed() {
        let mut meter = Meter::of(1000);
        meter.set_left(300);
        assert_eq!(meter.progress(), Progress { done: 700, total: 1000, time_left: None });
        meter.began = Some((Instant::now() - Duration::from_secs(60), 300));
        meter.set_left(200);
        assert_eq!(meter.progress().time_left.unwrap().as_secs() / 60, 2);
    }
}
