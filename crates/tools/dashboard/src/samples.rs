//! The plots' points, each worked out from two polls. What could not be measured is `None`, never zero.

use std::collections::VecDeque;
use std::time::Instant;

use serde::Serialize;
use synod_remote::{ClusterPoll, ClusterReport};
use synod_runtime::admin::CommitTimes;
use synod_types::{Epoch, Position, Timestamp};

/// Ten minutes, at one poll a second.
const KEPT: usize = 600;

#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    at: Timestamp,
    /// Commits a second.
    pub rate: Option<f64>,
    /// The mean time from the primary's sending a commit until it was chosen.
    mean_ms: Option<f32>,
    /// The upper bound of the histogram's bucket in which the 99th percentile lies.
    p99_ms: Option<f32>,
    /// The lag of the slowest store that answered.
    lag_ms: Option<u64>,
}

#[derive(Default)]
pub struct Samples {
    kept: VecDeque<Sample>,
    head: Option<(Instant, Position)>,
    /// The primary's histogram, and its epoch: the counts of two primaries cannot be compared.
    times: Option<(Epoch, CommitTimes)>,
}

impl Samples {
    /// The oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Sample> {
        self.kept.iter()
    }

    pub fn add(&mut self, began: Instant, poll: &ClusterPoll, report: &ClusterReport) {
        // A minority may be far behind what has been chosen.
        let has_majority = report.survives.is_some_and(|margin| margin.votes.is_some());
        let head = (has_majority || report.primary.is_some()).then(|| (began, poll.head()));
        let rate = std::mem::replace(&mut self.head, head).zip(head).and_then(|((then, from), (now, to))| {
            Some(to.0.checked_sub(from.0)? as f64 / (now - then).as_secs_f64())
        });

        let primary = report.primary.and_then(|id| poll.0.get(&id)?.store.as_ref().ok());
        let before = self.times.take().filter(|(epoch, _)| *epoch == report.epoch);
        let latency = before.zip(primary).and_then(|((_, before), now)| latency(&before, &now.commit_times));
        self.times = primary.map(|store| (report.epoch, store.commit_times.clone()));

        self.kept.drain(..self.kept.len().saturating_sub(KEPT - 1));
        self.kept.push_back(Sample {
            at: Timestamp::now(),
            rate,
            mean_ms: latency.map(|(mean, _)| mean),
            p99_ms: latency.and_then(|(_, p99)| p99),
            lag_ms: report.members.iter().filter_map(|member| member.applied.and(member.lag_ms)).max(),
        });
    }
}

/// The mean and a bound on the 99th percentile, in milliseconds, of the commits between two readings, if there
/// were any. The last bucket has no bound.
fn latency(before: &CommitTimes, now: &CommitTimes) -> Option<(f32, Option<f32>)> {
    let pairs = now.buckets.iter().zip(&before.buckets);
    let added =
        pairs.map(|(&(bound, now), &(_, before))| Some((bound, u128::from(now.checked_sub(before)?))));
    let added: Vec<_> = added.collect::<Option<_>>()?;
    let (total, mut so_far) = (added.iter().map(|(_, count)| count).sum::<u128>(), 0);
    let mean = u128::from(now.sum.wrapping_sub(before.sum)).checked_div(total)?;
    let &(p99, _) = added.iter().find(|(_, count)| {
        so_far += count;
        so_far * 100 >= total * 99
    })?;
    Some((mean as f32 / 1e3, (p99 < u64::MAX).then_some(p99 as f32 / 1e3)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(counts: [u64; 3], sum: u64) -> CommitTimes {
        CommitTimes { buckets: [1000, 5000, u64::MAX].into_iter().zip(counts).collect(), sum }
    }

    #[test]
    fn latency_is_that_of_the_commits_between_two_polls() {
        let before = times([0, 0, 500], 9_000_000);
        let after = |counts| latency(&before, &times(counts, 9_050_000));
        assert_eq!(after([99, 1, 500]), Some((0.5, Some(1.0))));
        assert_eq!(after([98, 2, 500]), Some((0.5, Some(5.0))));
        assert_eq!(after([98, 0, 502]), Some((0.5, None)));
        assert_eq!(latency(&before, &before), None, "no commits are not quick commits");
        assert_eq!(after([100, 0, 0]), None, "the store has restarted");
    }
}
