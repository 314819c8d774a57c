//! Ties the log to real time: at any moment, how far it must have reached and how far it can have.

use std::collections::HashMap;

use super::log::Log;
use crate::history::{Answer, History, Key, Micros, Outcome, Position};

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
    /// The same for the commits that changed each row, if [commits overtake](History::commits_overtake) each other.
    by_row: Option<HashMap<Key, HighWater>>,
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
        let acknowledgements = Vec::from_iter(commits.map(|(t, position)| (t.span.ended, position)).chain(
            settled.filter_map(|lookup| Some((lookup.span.ended, log.with_id(&lookup.id)?.position))),
        ));
        let by_row = history.commits_overtake.then(|| by_row(&acknowledgements, log));
        let acknowledged = HighWater::new(acknowledgements.into_iter());

        let mut begun: Vec<_> = logged.map(|(t, position)| (t.span.began, position)).collect();
        begun.sort_unstable_by_key(|event| event.1);
        let mut latest = 0;
        for event in &mut begun {
            latest = latest.max(event.0);
            event.0 = latest;
        }
        Timeline { acknowledged, by_row, begun, end: log.end }
    }

    /// The highest position that any client knew to be committed before `time`.
    pub fn floor(&self, time: Micros) -> Position {
        self.acknowledged.before(time)
    }

    /// The position that a strong read of `key` must have reached, if it begins at `time`.
    pub fn floor_of(&self, key: Key, time: Micros) -> Position {
        match &self.by_row {
            None => self.floor(time),
            Some(rows) => rows.get(&key).map_or(0, |row| row.before(time)),
        }
    }

    /// The highest position that can have existed at `time`.
    pub fn ceiling(&self, time: Micros) -> Position {
        let first_unborn = self.begun.partition_point(|event| event.0 <= time);
        self.begun.get(first_unborn).map_or(self.end, |event| event.1 - 1)
    }
}

fn by_row(acknowledgements: &[(Micros, Position)], log: &Log) -> HashMap<Key, HighWater> {
    let mut rows: HashMap<Key, Vec<_>> = HashMap::new();
    for &(time, position) in acknowledgements {
        for change in &log.entries[&position].changes {
            rows.entry(change.key).or_default().push((time, position));
        }
    }
    rows.into_iter().map(|(key, events)| (key, HighWater::new(events.into_iter()))).collect()
}
