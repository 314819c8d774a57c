//! Ties the log to real time: at any moment, how far it must have reached and how far it can have.

use super::log::Log;
use crate::history::{Answer, History, Micros, Outcome, Position};

/// The highest position among the events that happened before a given time.
pub struct HighWater(Vec<(Micros, Position)>);

impl HighWater {
    pub fn new(events: impl Iterator<Item = (Micros, Position)>) -> Self {
        let mut events: Vec<_> = events.collect();
        events.sort_unstable();
        let mut highest = 0;
        for event in &mut events {
            highest = highest.max(event.1);
            event.1 = highest;
        }
        HighWater(events)
    }

    pub fn before(&self, time: Micros) -> Position {
        let earlier = &self.0[..self.0.partition_point(|event| event.0 < time)];
        earlier.last().map_or(0, |event| event.1)
    }
}

pub struct Timeline {
    acknowledged: HighWater,
    /// For each of the workload's entries, the time by which it and all before it had been begun.
    begun: Vec<(Micros, Position)>,
    end: Position,
}

impl Timeline {
    pub fn new(history: &History, log: &Log) -> Self {
        let logged = history.transactions.iter().filter_map(|t| Some((t, log.with_mark(t.mark)?.position)));
        let commits = logged.clone().filter(|(t, _)| matches!(t.answer, Answer::Committed(_)));
        // To a client whose answer was lost, "committed" is the acknowledgement.
        let settled = history.lookups.iter().filter(|lookup| lookup.outcome == Outcome::Committed);
        let acknowledged = HighWater::new(commits.map(|(t, position)| (t.span.ended, position)).chain(
            settled.filter_map(|lookup| Some((lookup.span.ended, log.with_id(&lookup.id)?.position))),
        ));

        let mut begun: Vec<_> = logged.map(|(t, position)| (t.span.began, position)).collect();
        begun.sort_unstable_by_key(|event| event.1);
        let mut latest = 0;
        for event in &mut begun {
            latest = latest.max(event.0);
            event.0 = latest;
        }
        Timeline { acknowledged, begun, end: log.end }
    }

    /// The highest position that any client knew to be committed before `time`.
    pub fn floor(&self, time: Micros) -> Position {
        self.acknowledged.before(time)
    }

    /// The highest position that can have existed at `time`.
    pub fn ceiling(&self, time: Micros) -> Position {
        let first_unborn = self.begun.partition_point(|event| event.0 <= time);
        self.begun.get(first_unborn).map_or(self.end, |event| event.1 - 1)
    }
}
