//! When each transaction was chosen, which gives the lag of any store from the position that it has applied.
//!
//! Lag is a time, because transactions differ a millionfold in size. It is read off this node's own clock, and it
//! decides only who stands and how fast a primary writes, never what is chosen.

use std::collections::VecDeque;
use std::time::Duration;

use synod_types::{Batch, Position, Slot};

use crate::{Config, Time};

/// Batches that are chosen within this share of a lease period count as chosen together.
const STRETCHES_PER_PERIOD: u32 = 128;

/// Old stretches are merged while they stay shorter than their age divided by this. A lag is then at most 3% too
/// high, and a year of load takes about a thousand stretches.
const AGE_PER_LENGTH: u32 = 32;

/// A follower keeps this many notes of what it lacks. Beyond that, the newest stands for all that follows.
const MAX_NEWS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Timeline {
    /// This node did not see the transactions up to here being chosen, since it then started or skipped.
    start: Position,
    started_at: Time,
    /// What has been chosen since, oldest first.
    stretches: Vec<Stretch>,
    merged_at: Time,
    /// The chosen points that this node has heard of and not reached, each with when it counts as chosen.
    news: VecDeque<(Slot, Time)>,
    /// When a leader last said what is chosen.
    heard_at: Time,
    /// When the last long silence began and ended.
    last_silence: Option<(Time, Time)>,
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
        let (stretches, news, last_silence) = Default::default();
        Self { start, started_at: now, stretches, merged_at: now, news, heard_at: now, last_silence }
    }

    /// A leader says that the log is `chosen` that far, and this node's is chosen up to `own`. What lies between
    /// is dated now, and not when it arrives.
    pub fn hear(&mut self, now: Time, config: &Config, chosen: Slot, own: Slot) {
        if now > self.heard_at + config.lease {
            self.last_silence = Some((self.heard_at, now));
        }
        self.heard_at = now;
        // News that ends a silence may be as old as that. The first messages may be stale, so more of them are doubted.
        self.last_silence.take_if(|(_, ended)| now > *ended + config.lease / 4);
        let at = self.last_silence.map_or(now, |(began, _)| began);
        while self.news.pop_front_if(|(through, _)| *through <= own).is_some() {}
        let is_full = self.news.len() >= MAX_NEWS;
        match self.news.back_mut() {
            Some((through, last)) if is_full || at < *last + config.heartbeat() => {
                *through = chosen.max(*through)
            }
            Some((through, _)) if chosen <= *through => {}
            _ => self.news.extend((chosen > own).then_some((chosen, at))),
        }
    }

    /// This node leads, so it lacks nothing.
    pub fn lead(&mut self, now: Time) {
        self.news.clear();
        (self.heard_at, self.last_silence) = (now, None);
    }

    /// For how long this node has lacked the chosen entry after `own`, if there is one.
    pub fn arrears(&self, now: Time, own: Slot) -> Duration {
        self.news.iter().find(|(through, _)| *through > own).map_or(Duration::ZERO, |&(_, at)| now - at)
    }

    /// Notes that the next batch, which is in `slot`, is chosen.
    pub fn record(&mut self, now: Time, config: &Config, slot: Slot, batch: &Batch) {
        let earliest = self.stretches.last().map_or(self.started_at, |last| last.last_at);
        let at = (now - self.arrears(now, slot.previous())).max(earliest);
        let (through, count, bytes) = (batch.through().position, batch.count(), batch.body().len() as u64);
        let next = Stretch { through, first_at: at, last_at: at, count, bytes };
        match self.stretches.last_mut() {
            Some(last) if at - last.first_at < config.lease / STRETCHES_PER_PERIOD => last.absorb(&next),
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
            timeline.record(number * step, &config, Slot(number.into()), &batches.take().unwrap());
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
