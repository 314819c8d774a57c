//! The timelines that the log has chosen.
//!
//! A promotion begins a timeline, and numbers it after the last one that the server knows. If nothing of it is chosen, the
//! next primary takes the same number. So a timeline counts only once its first entry is chosen, and it is not an epoch.

use serde::{Deserialize, Serialize};
use synod_postgres_shared::Lsn;
use synod_types::{Epoch, MemberId};

/// One timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub number: u32,
    /// The epoch of all its entries.
    pub epoch: Epoch,
    /// Where it takes over from the one before.
    pub start: Lsn,
}

/// All timelines so far, oldest first. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines(Vec<Timeline>);

impl Timelines {
    /// Those of a database that `initdb` has just made.
    pub fn first(epoch: Epoch) -> Self {
        Self(vec![Timeline { number: 1, epoch, start: Lsn(0) }])
    }

    /// Those of an adopted database, whose earlier timelines have ended at these `forks`.
    pub fn inherited(epoch: Epoch, forks: &[(u32, Lsn)], last: u32) -> Self {
        let numbers = forks.iter().map(|fork| fork.0).chain([last]);
        let starts = [Lsn(0)].into_iter().chain(forks.iter().map(|fork| fork.1));
        Self(numbers.zip(starts).map(|(number, start)| Timeline { number, epoch, start }).collect())
    }

    pub fn last(&self) -> Timeline {
        *self.0.last().expect("there is at least one")
    }

    /// Adds `timeline`, unless it is there. Returns false if it contradicts the others.
    pub fn add(&mut self, timeline: Timeline) -> bool {
        let last = self.last();
        if timeline.number == last.number + 1 && timeline.start >= last.start {
            self.0.push(timeline);
        }
        self.0.contains(&timeline)
    }

    /// The one that took over from timeline `number`.
    pub fn after(&self, number: u32) -> Option<Timeline> {
        self.0.iter().copied().find(|timeline| timeline.number > number)
    }

    /// Whether another member has taken over from `member` at `lsn` or later.
    pub fn has_lost_term(&self, member: MemberId, lsn: Lsn) -> bool {
        let is_own = |timeline: Timeline| timeline.epoch.proposer() == Some(member);
        self.0.windows(2).any(|pair| pair[1].start >= lsn && is_own(pair[0]) && !is_own(pair[1]))
    }

    /// The content of the server's history file for timeline `number`.
    pub fn history(&self, number: u32) -> String {
        let forks = self.0.windows(2).filter(|pair| pair[1].number <= number);
        forks
            .map(|pair| format!("{}\t{}\tepoch {}\n", pair[0].number, pair[1].start, pair[1].epoch))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeline_of_the_same_number_from_another_epoch_is_a_contradiction() {
        let mut timelines = Timelines::first(Epoch(1));
        let second = Timeline { number: 2, epoch: Epoch(11), start: Lsn(0x1_0000_0028) };
        assert!(timelines.add(second) && timelines.add(second));
        assert!(!timelines.add(Timeline { epoch: Epoch(22), ..second }));
        assert!(!timelines.add(Timeline { number: 4, ..second }));
        assert_eq!(timelines.history(2), "1\t1/28\tepoch 11\n");
    }

    #[test]
    fn a_term_is_lost_only_to_another_member_and_stays_lost_when_the_first_comes_back() {
        let mut timelines = Timelines::first(Epoch::INHERITED);
        let mut is_lost_after = |number, epoch| {
            assert!(timelines.add(Timeline {
                number,
                epoch: Epoch(epoch),
                start: Lsn(u64::from(number) * 100)
            }));
            [150, 250, 450, 550].map(|lsn| timelines.has_lost_term(MemberId::new(1), Lsn(lsn)))
        };
        assert_eq!(is_lost_after(2, 21), [false; 4]);
        assert_eq!(is_lost_after(3, 31), [false; 4]);
        assert_eq!(is_lost_after(4, 42), [true, true, false, false]);
        assert_eq!(is_lost_after(5, 51), [true, true, false, false]);
    }
}
