//! When each transaction was chosen, which gives the lag of any store from the position that it has applied.
//!
//! Lag is a time, because transactions differ a millionfold in size. It is read off this node's own clock, and it
//! decides only who stands and how fast a primary writes, never what is chosen.

use std::time::Duration;

use synod_types::{Batch, Position};

use crate::{Config, Time};

/// Batches that are chosen within this share of a lease period count as chosen together.
const STRETCHES_PER_PERIOD: u32 = 128;

/// Old stretches are merged while they stay shorter than their age divided by this. A lag is then at most 3% too
/// high, and a year of load takes about a thousand stretches.
const AGE_PER_LENGTH: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Timeline {
    /// This node did not see the transactions up to here being chosen, since it then started or skipped.
    start: Position,
    started_at: Time,
    /// What has been chosen since, oldest first.
    stretches: Vec<Stretch>,
    merged_at: Time,
}

/// Consecutive transactions that were chosen at about the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stretch {
    through: Position,
    first_at: Time,
    last_at: Time,
    count: u64,
    bytes: u64,
}

impl Stretch {
    fn absorb(&mut self, next: &Self) {
        self.through = next.through;
        self.last_at = next.last_at;
        self.count += next.count;
        self.bytes += next.bytes;
    }
}

impl Timeline {
    /// For a log that is chosen up to `start`.
    pub fn new(now: Time, start: Position) -> Self {
        Self { start, started_at: now, stretches: Vec::new(), merged_at: now }
    }

    /// Notes that the next batch is chosen.
    pub fn record(&mut self, now: Time, config: &Config, batch: &Batch) {
        let (through, count, bytes) = (batch.through().position, batch.count(), batch.body().len() as u64);
        let next = Stretch { through, first_at: now, last_at: now, count, bytes };
        match self.stretches.last_mut() {
            Some(last) if now - last.first_at < config.lease / STRETCHES_PER_PERIOD => last.absorb(&next),
            _ => self.stretches.push(next),
        }
        if now >= self.merged_at + config.lease {
            self.merge_old_stretches(now);
        }
    }

    /// How long ago the transaction after `applied` was chosen, or zero if it is not yet. One that this node did not see
    /// being chosen may be of any age, so it counts as a lease period older than it is known to be.
    pub fn lag(&self, now: Time, config: &Config, applied: Position) -> Duration {
        if applied < self.start {
            return now - self.started_at + config.lease;
        }
        self.stretch_after(applied).map_or(Duration::ZERO, |stretch| now - stretch.first_at)
    }

    /// How long it is since this node last learned that a transaction is chosen.
    pub fn silence(&self, now: Time) -> Duration {
        now - self.stretches.last().map_or(self.started_at, |stretch| stretch.last_at)
    }

    /// The mean size of the transactions that follow `applied`, or of the oldest that this node has seen.
    pub fn txn_bytes(&self, applied: Position) -> Option<u64> {
        self.stretch_after(applied).map(|stretch| stretch.bytes / stretch.count)
    }

    fn stretch_after(&self, position: Position) -> Option<&Stretch> {
        self.stretches.get(self.stretches.partition_point(|stretch| stretch.through <= position))
    }

    fn merge_old_stretches(&mut self, now: Time) {
        self.merged_at = now;
        self.stretches.dedup_by(|next, kept| {
            let is_short = next.last_at - kept.first_at < (now - next.last_at) / AGE_PER_LENGTH;
            if is_short {
                kept.absorb(next);
            }
            is_short
        });
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{BatchBuilder, Epoch, Tip};

    use super::*;

    #[test]
    fn an_hour_of_commits_takes_little_memory_and_gives_each_lag_within_a_few_percent() {
        const COMMITS: u32 = 360_000;
        let (config, step) = (Config::new(Duration::from_secs(1)), Duration::from_millis(10));
        let mut timeline = Timeline::new(Time::ZERO, Position(0));
        let mut batches = BatchBuilder::new(Epoch(11), Tip::default());
        for number in 1..=COMMITS {
            batches.push(number.into(), b"payment");
            timeline.record(number * step, &config, &batches.take().unwrap());
        }
        assert!(timeline.stretches.len() < 600, "{} stretches", timeline.stretches.len());
        for missing in [0, 1, 2, 100, 5_000, 200_000, COMMITS] {
            let lag = timeline.lag(COMMITS * step, &config, Position((COMMITS - missing).into()));
            let truth = missing.saturating_sub(1) * step;
            assert!(truth <= lag && lag <= truth + truth / AGE_PER_LENGTH, "{lag:?} for {truth:?}");
        }
    }

    #[test]
    fn a_store_that_lacks_what_this_node_never_saw_chosen_is_not_ready() {
        let (config, timeline) =
            (Config::new(Duration::from_secs(1)), Timeline::new(Time::ZERO, Position(7)));
        assert!(timeline.lag(Time::ZERO, &config, Position(6)) >= config.ready_lag);
        assert_eq!(timeline.lag(config.lease, &config, Position(7)), Duration::ZERO);
    }
}
