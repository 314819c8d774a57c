//! Measuring for what share of the time something is slow.
//!
//! A percentile over requests would hide a stall, since few requests are made during one. A mean over time
//! would make much of a single stall. So time is cut into intervals of a tenth of a lease period, each keeps
//! the longest wait that overlapped it, and the percentiles are taken over the last twenty intervals.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Config, Time};

const INTERVALS_PER_PERIOD: u32 = 10;
const WINDOW: u64 = 20;

/// A wait reaches back over this many intervals at most. A process that wakes from one long pause has had
/// one stall, which is for the lease to deal with, and is not sick. A second one soon afterwards counts in full.
const MAX_REACH: u64 = 5;

/// How much of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frequency {
    /// More than half.
    Usually,
    /// More than a quarter.
    Occasionally,
}

/// The recent waits for one thing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct DelayMeter {
    /// The number and the longest wait of each interval that had one worth noting, oldest first.
    intervals: VecDeque<(u64, Duration)>,
}

impl DelayMeter {
    /// The least time over which a level means anything.
    pub fn least_span(config: &Config) -> Duration {
        config.lease / 2
    }

    /// Notes a wait that has lasted until `now`, whether or not it is over. A wait too short to decide any
    /// comparison is dropped, so a healthy node pays for one comparison and stores nothing.
    pub fn record(&mut self, now: Time, config: &Config, waited: Duration) {
        if config.is_clearly_quicker(waited, config.sick_delay()) {
            return;
        }
        let last = interval_at(now, config);
        let began = interval_at(now.saturating_sub(waited), config);
        let is_earlier_stall =
            |&(number, wait): &(u64, _)| number < began && number + WINDOW > last && wait >= config.lease / 2;
        let reach = if self.intervals.iter().any(is_earlier_stall) { WINDOW } else { MAX_REACH };
        let first = began.max(last.saturating_sub(reach - 1));
        for number in first..=last {
            self.raise(number, waited);
        }
        while self.intervals.pop_front_if(|(number, _)| *number + WINDOW <= last).is_some() {}
    }

    /// A meter that has seen the waits of all of these.
    pub fn merged(meters: &[Self]) -> Self {
        let mut all = Self::default();
        meters
            .iter()
            .flat_map(|meter| &meter.intervals)
            .for_each(|&(number, waited)| all.raise(number, waited));
        all
    }

    fn raise(&mut self, number: u64, waited: Duration) {
        match self.intervals.binary_search_by_key(&number, |&(number, _)| number) {
            Ok(at) => self.intervals[at].1 = self.intervals[at].1.max(waited),
            Err(at) => self.intervals.insert(at, (number, waited)),
        }
    }

    /// The wait that was reached that often in the window.
    pub fn level(&self, now: Time, config: &Config, frequency: Frequency) -> Duration {
        self.level_over(WINDOW, now, config, frequency)
    }

    /// The same, for a meter that has been running only since `began`.
    pub fn level_since(&self, began: Time, now: Time, config: &Config, frequency: Frequency) -> Duration {
        self.level_over(interval_at(now - began, config).min(WINDOW), now, config, frequency)
    }

    fn level_over(&self, span: u64, now: Time, config: &Config, frequency: Frequency) -> Duration {
        let ignored = (if frequency == Frequency::Usually { span / 2 } else { span / 4 }) as usize;
        if self.intervals.len() <= ignored {
            return Duration::ZERO;
        }
        let last = interval_at(now, config);
        let recent = self.intervals.iter().filter(|(number, _)| number + WINDOW > last);
        let mut waits: Vec<_> = recent.map(|&(_, wait)| wait).collect();
        waits.sort_unstable_by(|a, b| b.cmp(a));
        waits.get(ignored).copied().unwrap_or_default()
    }
}

fn interval_at(time: Time, config: &Config) -> u64 {
    (time.as_nanos() * u128::from(INTERVALS_PER_PERIOD) / config.lease.as_nanos()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The usual wait after each of these waits has ended at its time, all in milliseconds.
    fn usual(waits: &[(u64, u64)], at: u64) -> u128 {
        let (config, mut meter) = (Config::new(Duration::from_secs(1)), DelayMeter::default());
        for &(ended, waited) in waits {
            meter.record(Duration::from_millis(ended), &config, Duration::from_millis(waited));
        }
        meter.level(Duration::from_millis(at), &config, Frequency::Usually).as_millis()
    }

    #[test]
    fn stalls_back_to_back_are_a_usual_wait_until_they_leave_the_window() {
        let starved = [(5320, 300), (5640, 300), (5960, 300), (6280, 300)];
        assert_eq!(usual(&starved, 6280), 300);
        assert_eq!(usual(&starved, 7500), 0);
    }

    #[test]
    fn neither_two_stalls_nor_one_long_pause_is() {
        assert_eq!(usual(&[(5320, 300), (6280, 300)], 6280), 0);
        assert_eq!(usual(&[(9000, 8000)], 9000), 0);
    }
}
