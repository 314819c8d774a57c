//! Keeps the primary from outrunning its best successor.
//!
//! A successor takes writes only after applying everything chosen, so its backlog adds to the length of the
//! next failover. Commits are held back while that backlog is older than a fraction of the lease period. A
//! successor that is stuck or far behind holds nothing back, since waiting would not help it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use synod_types::Position;

/// The backlog may be as old as the lease period divided by this. A failover has about a third of the
/// period for the election, the backlog and the clients together, and the backlog gets about a third of
/// that.
const ALLOWED_SHARE: u32 = 8;

/// How many marks are kept for one period. This bounds the queue, and sets how precisely a backlog's age is
/// known.
const MARKS_PER_PERIOD: u32 = 128;

pub(super) struct Pacer {
    period: Duration,
    /// When positions that the successor lacks were chosen, oldest first.
    marks: VecDeque<(Instant, Position)>,
    /// The newest mark that was dropped for its age. A successor below it is far behind.
    horizon: Position,
    /// What the successor has applied, and when that last rose.
    successor: Option<(Position, Instant)>,
}

impl Pacer {
    /// For a primary that takes over after position `start`.
    pub fn new(period: Duration, start: Position) -> Self {
        Self { period, marks: VecDeque::new(), horizon: start, successor: None }
    }

    pub fn observe(&mut self, now: Instant, chosen: Position, successor_applied: Option<Position>) {
        let is_due = |&(at, marked): &(Instant, Position)| {
            chosen > marked && now - at >= self.period / MARKS_PER_PERIOD
        };
        if self.marks.back().is_none_or(is_due) {
            self.marks.push_back((now, chosen));
        }
        if self.successor.map(|(applied, _)| applied) != successor_applied {
            self.successor = successor_applied.map(|applied| (applied, now));
        }
        while let Some(&(at, marked)) = self.marks.front() {
            if now - at > self.period {
                self.horizon = marked;
            } else if successor_applied.is_none_or(|applied| applied < marked) {
                break;
            }
            self.marks.pop_front();
        }
    }

    pub fn must_wait(&self, now: Instant) -> bool {
        let (Some((applied, rose)), Some(&(oldest, _))) = (self.successor, self.marks.front()) else {
            return false;
        };
        let allowed = self.period / ALLOWED_SHARE;
        now - oldest > allowed && now - rose < allowed && applied >= self.horizon
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a primary that wants 30 commits a millisecond for five seconds, against a successor
    /// that starts `behind` and applies `rate`. Gives what was committed, and the final lag.
    fn race(behind: u64, rate: u64) -> (u64, u64) {
        let (began, start) = (Instant::now(), 1_000_000);
        let mut pacer = Pacer::new(Duration::from_secs(1), Position(start));
        let (mut chosen, mut applied) = (start, start - behind);
        for now in (0..5000).map(|ms| began + Duration::from_millis(ms)) {
            chosen += if pacer.must_wait(now) { 0 } else { 30 };
            applied = chosen.min(applied + rate);
            pacer.observe(now, Position(chosen), Some(Position(applied)));
        }
        (chosen - start, chosen - applied)
    }

    #[test]
    fn a_slow_successor_keeps_a_short_backlog_and_is_never_idle() {
        let (committed, lag) = race(0, 20);
        assert!(lag / 20 < 250, "{lag} behind");
        assert!(committed >= 5000 * 20, "{committed} committed");
    }

    #[test]
    fn a_successor_that_is_quick_stuck_or_far_behind_slows_nobody() {
        for (behind, rate) in [(0, 90), (0, 0), (900_000, 20)] {
            assert_eq!(race(behind, rate).0, 5000 * 30, "{behind} behind, applying {rate}");
        }
    }
}
