//! What is counted while payments run: figures for the report, and the ledger for the check.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;

use crate::{Gap, Latency};

/// Pauses at least this long are listed one by one. There can be twenty a second at most.
const NOTABLE_GAP: Duration = Duration::from_millis(50);

/// The figures of some stretch of time.
#[derive(Clone)]
pub struct Tally {
    pub committed: u64,
    /// Of those, how many had lost their answer and were found committed by a retry.
    pub recovered: u64,
    /// Attempts that failed, by error number; `None` stands for a lost connection.
    pub errors: BTreeMap<Option<u16>, u64>,
    pub longest_gap: Duration,
    pub gaps: Vec<Gap>,
    microseconds: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        let microseconds = Histogram::new(3).expect("three digits are allowed");
        Self {
            committed: 0,
            recovered: 0,
            errors: BTreeMap::new(),
            longest_gap: Duration::ZERO,
            gaps: Vec::new(),
            microseconds,
        }
    }
}

impl Tally {
    pub fn record_latency(&mut self, latency: Duration, payments: u64) {
        self.microseconds.record_n(latency.as_micros() as u64, payments).expect("the histogram grows");
    }

    /// Records that no payment was acknowledged between these two times.
    pub fn record_gap(&mut self, from: Duration, to: Duration) {
        let gap = to.saturating_sub(from);
        self.longest_gap = self.longest_gap.max(gap);
        if gap >= NOTABLE_GAP {
            self.gaps.push(Gap { at_s: from.as_millis() as f64 / 1e3, ms: milliseconds(gap) });
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.committed += other.committed;
        self.recovered += other.recovered;
        other.errors.iter().for_each(|(&code, count)| *self.errors.entry(code).or_default() += count);
        self.longest_gap = self.longest_gap.max(other.longest_gap);
        self.gaps.extend(&other.gaps);
        self.microseconds.add(&other.microseconds).expect("the histogram grows");
    }

    /// Whether the p99 of `duration` at `rate` must exceed `limit`, if these are the figures of its first
    /// `elapsed`. A payment that was due `limit` ago and was not acknowledged in time is late, wherever it is now.
    pub fn cannot_hold(&self, limit: Duration, rate: u64, elapsed: Duration, duration: Duration) -> bool {
        let due_in = |span: Duration| span.as_secs_f64() * rate as f64;
        let in_time = self.microseconds.count_between(0, limit.as_micros() as u64);
        due_in(elapsed.saturating_sub(limit)) - in_time as f64 > due_in(duration) / 100.0
    }

    pub fn latency(&self) -> Latency {
        let at = |quantile| self.microseconds.value_at_quantile(quantile) as f64 / 1e3;
        Latency { p50_ms: at(0.5), p99_ms: at(0.99), p999_ms: at(0.999), max_ms: at(1.0) }
    }
}

pub fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

/// What the servers have said about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentState {
    /// It was never sent, or refused every time: it must not be there.
    Absent,
    /// An answer was lost: it may be there or not.
    Unknown,
    /// It must be there.
    Committed,
}

/// The outcomes of one thread's payments, in two bits each.
#[derive(Default)]
pub struct PaymentStates(Vec<u8>);

impl PaymentStates {
    pub fn get(&self, index: u64) -> PaymentState {
        match self.0.get((index / 4) as usize).map_or(0, |four| four >> (index % 4 * 2) & 3) {
            0 => PaymentState::Absent,
            1 => PaymentState::Unknown,
            _ => PaymentState::Committed,
        }
    }

    pub fn set(&mut self, index: u64, outcome: PaymentState) {
        let (at, shift) = ((index / 4) as usize, index % 4 * 2);
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] = self.0[at] & !(3 << shift) | (outcome as u8) << shift;
    }
}

/// The outcome of every payment. Of `n` threads, thread `t` made payments `t`, `t + n` and so on.
pub struct Ledger(pub Vec<PaymentStates>);

impl Ledger {
    pub fn outcome(&self, id: u64) -> PaymentState {
        let threads = self.0.len() as u64;
        self.0[(id % threads) as usize].get(id / threads)
    }

    /// Every payment from here on is absent.
    pub fn end(&self) -> u64 {
        (self.0.iter().map(|outcomes| outcomes.0.len()).max().unwrap_or(0) * 4 * self.0.len()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_hopeless_once_a_hundredth_of_all_its_payments_are_late_or_overdue() {
        let (millis, seconds) = (Duration::from_millis, Duration::from_secs);
        // Of the 60,000 payments 600 may be late. After two seconds, the last 10 of 2,000 may still be in time.
        let is_hopeless = |in_time, late| {
            let mut tally = Tally::default();
            tally.record_latency(millis(9), in_time);
            tally.record_latency(millis(11), late);
            tally.cannot_hold(millis(10), 1000, seconds(2), seconds(60))
        };
        assert!(!is_hopeless(1391, 599));
        assert!(is_hopeless(1389, 601));
        assert!(is_hopeless(1389, 0));
    }
}
