//! Keeps the primary from outrunning all its replicas.
//!
//! A successor takes writes only after applying everything chosen, so its backlog adds to the length of the next
//! failover. While no replica keeps up, the log node says how the best one is doing. The primary then sends half as
//! many bytes as that one applies, so the backlog shrinks however long it is, and writes go on meanwhile. While the
//! replica is within one long transaction or a short pause there is nothing to go by, and the primary sends for a
//! quarter of the time.

use std::time::{Duration, Instant};

use synod_types::Pace;

/// The replica applies this many bytes for each that the primary may send. It catches up in twice the time that it
/// would need with no writes at all.
const APPLIED_PER_SENT: u64 = 2;

/// Credit is not saved up beyond this. A large transaction would otherwise earn a burst that puts the replica further
/// behind than it was, since short rows take much longer to apply than their bytes suggest.
const MAX_CREDIT: i64 = 1 << 20;

/// While the replica is busy, sending and waiting take turns, and each takes a lease period divided by these. A replica that is
/// half as fast then works off what came meanwhile in about the time that it was busy.
const SENDING_TURN: u32 = 12;
const WAITING_TURN: u32 = 4;

pub(super) struct Pacer {
    period: Duration,
    pace: Option<Pace>,
    /// The bytes that may still be sent. Batches are sent whole, so it is often overdrawn.
    credit: i64,
    /// When the last turn to send ends. The first batch after a wait begins the next.
    turn_ends: Option<Instant>,
    sent_at: Instant,
    /// Since when batches have left only because their wait ran out.
    starved_since: Option<Instant>,
}

impl Pacer {
    pub fn new(period: Duration, now: Instant) -> Self {
        Self { period, pace: None, credit: 0, turn_ends: None, sent_at: now, starved_since: None }
    }

    pub fn observe(&mut self, pace: Option<Pace>) {
        match (self.pace.and_then(Pace::applied), pace) {
            (Some(before), Some(Pace::Applying { applied, txn_bytes })) => {
                let earned = applied.since(before).saturating_mul(txn_bytes) / APPLIED_PER_SENT;
                self.credit = self.credit.saturating_add_unsigned(earned).min(MAX_CREDIT);
            }
            _ => self.credit = 0,
        }
        self.pace = pace;
    }

    pub fn note_sent(&mut self, now: Instant, bytes: usize) {
        // After a longer gap, nothing can have been waiting.
        let was_starved = matches!(self.pace, Some(Pace::Applying { .. }))
            && self.credit < 0
            && now < self.sent_at + 2 * self.period;
        self.starved_since = was_starved.then(|| self.starved_since.unwrap_or(self.sent_at));
        // Whatever was overdrawn has been earned back or waited out.
        self.credit = self.credit.max(0) - bytes as i64;
        self.sent_at = now;
        if self.turn_ends.is_none_or(|end| now >= end + self.period / WAITING_TURN) {
            self.turn_ends = Some(now + self.period / SENDING_TURN);
        }
    }

    /// For how long only one batch has left in each lease period. That is an outage for a client that needs several.
    pub fn starved_for(&self, now: Instant) -> Option<Duration> {
        self.starved_since.filter(|_| self.credit < 0 && self.must_wait(now)).map(|since| now - since)
    }

    pub fn must_wait(&self, now: Instant) -> bool {
        match self.pace {
            None => false,
            // The limit keeps one very large batch from stalling all that come after it.
            Some(Pace::Applying { .. }) => self.credit < 0 && now < self.sent_at + self.period,
            Some(Pace::Busy) => {
                self.turn_ends.is_some_and(|end| (end..end + self.period / WAITING_TURN).contains(&now))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use synod_types::Position;

    use super::*;

    const PERIOD: Duration = Duration::from_secs(1);

    /// Runs a primary that wants 40 commits of 100 bytes a millisecond for five seconds, at the `pace` of each
    /// millisecond. Gives the commits.
    fn race(pace: impl Fn(u64) -> Option<Pace>) -> u64 {
        let began = Instant::now();
        let (mut pacer, mut commits) = (Pacer::new(PERIOD, began), 0);
        for ms in 0..5000 {
            let now = began + Duration::from_millis(ms);
            pacer.observe(pace(ms));
            if !pacer.must_wait(now) {
                pacer.note_sent(now, 40 * 100);
                commits += 40;
            }
        }
        commits
    }

    #[test]
    fn the_primary_writes_half_of_what_the_replica_applies_whatever_the_sizes() {
        let applying =
            |rate, txn_bytes| race(|ms| Some(Pace::Applying { applied: Position(ms * rate), txn_bytes }));
        assert_eq!(applying(20, 100), 5000 * 10);
        assert_eq!(applying(1, 2000), 5000 * 10);
        assert_eq!(applying(90, 100), 5000 * 40);
    }

    #[test]
    fn a_large_transaction_earns_no_long_burst() {
        let commits = race(|ms| Some(Pace::Applying { applied: Position(ms.min(1)), txn_bytes: 100 << 20 }));
        assert!(commits < 5000 * 4, "{commits} commits");
    }

    #[test]
    fn a_busy_replica_leaves_a_quarter_of_the_rate_and_one_that_keeps_up_costs_nothing() {
        assert_eq!(race(|_| Some(Pace::Busy)), 15 * 84 * 40, "15 turns of 84 ms");
        assert_eq!(race(|_| None), 5000 * 40);
    }

    #[test]
    fn one_batch_in_a_period_does_not_end_an_outage_and_one_that_was_earned_does() {
        let began = Instant::now();
        let mut pacer = Pacer::new(PERIOD, began);
        let mut send = |periods: u32, applied| {
            pacer.observe(Some(Pace::Applying { applied: Position(applied), txn_bytes: 100 }));
            pacer.note_sent(began + periods * PERIOD, 1000);
            pacer.starved_for(began + periods * PERIOD).map(|it| it.as_secs())
        };
        assert_eq!([send(0, 0), send(1, 1), send(2, 2), send(3, 100)], [None, Some(1), Some(2), None]);
        assert_eq!(send(9, 101), None, "the primary was idle");
    }

    #[test]
    fn a_large_batch_holds_commits_for_a_period_at_most_and_not_once_a_replica_keeps_up() {
        let now = Instant::now();
        let mut pacer = Pacer::new(PERIOD, now);
        pacer.observe(Some(Pace::Applying { applied: Position(1), txn_bytes: 100 }));
        pacer.note_sent(now, 100 << 20);
        assert_eq!([now, now + PERIOD].map(|at| pacer.must_wait(at)), [true, false]);

        pacer.observe(None);
        pacer.note_sent(now, 100 << 20);
        assert!(!pacer.must_wait(now));
    }
}
