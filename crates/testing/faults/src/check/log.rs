//! Joins the members' tails into one log, and replays it into every version that each row ever had.

use std::collections::{BTreeMap, HashMap};

use super::Verdicts;
use crate::history::{Entry, History, Key, Mark, Member, Position, Row};
use crate::promise::Promise;

/// A row from a position on; `None` while it does not exist.
type Version = (Position, Option<Row>);

/// The claimed serial order.
pub struct Log<'a> {
    pub entries: BTreeMap<Position, &'a Entry>,
    by_mark: HashMap<Mark, &'a Entry>,
    by_id: HashMap<&'a str, &'a Entry>,
    versions: HashMap<Key, Vec<Version>>,
    /// The last position that any member showed.
    pub end: Position,
}

impl<'a> Log<'a> {
    pub fn replay(history: &'a History, verdicts: &mut Verdicts) -> Self {
        let mut log = Log {
            entries: BTreeMap::new(),
            by_mark: HashMap::new(),
            by_id: HashMap::new(),
            versions: HashMap::new(),
            end: history.start,
        };
        for entry in join(history, verdicts) {
            verdicts.require(Promise::OneLog, entry.position == log.end + 1, || {
                format!("no member showed positions {} to {}", log.end + 1, entry.position - 1)
            });
            log.index(entry, verdicts);
            log.apply(entry, verdicts);
        }
        log
    }

    fn index(&mut self, entry: &'a Entry, verdicts: &mut Verdicts) {
        self.end = entry.position;
        self.entries.insert(entry.position, entry);
        let same_id = self.by_id.insert(&entry.id, entry);
        let same_mark = mark_of(entry).and_then(|mark| self.by_mark.insert(mark, entry));
        let earlier = same_id.or(same_mark);
        verdicts.require(Promise::OneLog, earlier.is_none(), || format!("{entry:?} repeats {earlier:?}"));
    }

    fn apply(&mut self, entry: &Entry, verdicts: &mut Verdicts) {
        for change in &entry.changes {
            let versions = self.versions.entry(change.key).or_insert_with(|| vec![(0, None)]);
            let current = versions[versions.len() - 1];
            verdicts.require(Promise::Isolated, change.before == current.1, || {
                format!("position {} logs {change:?}, but the row was {current:?}", entry.position)
            });
            versions.push((entry.position, change.after));
        }
    }

    pub fn with_mark(&self, mark: Mark) -> Option<&'a Entry> {
        self.by_mark.get(&mark).copied()
    }

    pub fn with_id(&self, id: &str) -> Option<&'a Entry> {
        self.by_id.get(id).copied()
    }

    /// The row once everything through `position` is applied.
    pub fn row_at(&self, key: Key, position: Position) -> Option<Row> {
        self.versions_between(key, position, position)[0].1
    }

    /// Every version that was current at some position from `first` through `last`, and at least the one at `first`.
    pub fn versions_between(&self, key: Key, first: Position, last: Position) -> &[Version] {
        let Some(versions) = self.versions.get(&key) else { return &[(0, None)] };
        let current_at = |position| versions.partition_point(|version| version.0 <= position) - 1;
        &versions[current_at(first)..=current_at(last.max(first))]
    }

    /// The first and the last position up to `last` at which the rows were all as given, if there is any.
    pub fn positions_showing(
        &self,
        rows: &[(Key, Option<Row>)],
        last: Position,
    ) -> Option<(Position, Position)> {
        let mut common = vec![(0, last)];
        for &(key, row) in rows {
            let within = |&(from, to): &(Position, Position)| {
                let versions = self.versions_between(key, from, to);
                let ends = versions[1..].iter().map(|next| next.0 - 1).chain([to]);
                let lives = versions.iter().zip(ends).filter(move |(version, _)| version.1 == row);
                lives.map(move |(version, end)| (version.0.max(from), end))
            };
            common = common.iter().flat_map(within).collect();
        }
        Some((common.first()?.0, common.last()?.1))
    }

    /// The same for one row. An account has thousands of versions, so its writer leads straight to the right one.
    pub fn life_of(&self, key: Key, row: Option<Row>, last: Position) -> Option<(Position, Position)> {
        let Some(Row { writer, .. }) = row else { return self.positions_showing(&[(key, row)], last) };
        let first = self.with_mark(writer)?.position;
        let versions = self.versions_between(key, first, last);
        let end = versions.get(1).map_or(last, |next| next.0 - 1);
        (first <= last && versions[0].1 == row).then_some((first, end))
    }

    /// All rows at `position`.
    pub fn rows_at(&self, position: Position) -> BTreeMap<Key, Row> {
        self.versions.keys().filter_map(|&key| Some((key, self.row_at(key, position)?))).collect()
    }
}

/// The workload's transaction behind an entry; none for schema changes and other clients' work.
pub fn mark_of(entry: &Entry) -> Option<Mark> {
    entry.changes.iter().find_map(|change| Some(change.after?.writer))
}

/// Requires each tail to be dense, and all tails to agree wherever they overlap.
fn join<'a>(history: &'a History, verdicts: &mut Verdicts) -> impl Iterator<Item = &'a Entry> + use<'a> {
    let mut joined: BTreeMap<Position, (Member, &Entry)> = BTreeMap::new();
    for tail in &history.tails {
        let mut expected = tail.from;
        for entry in &tail.entries {
            verdicts.require(Promise::OneLog, entry.position == expected, || {
                format!("member {} gave position {} where {expected} was due", tail.member, entry.position)
            });
            expected = entry.position + 1;
            let (other, theirs) = *joined.entry(entry.position).or_insert((tail.member, entry));
            verdicts.require(Promise::OneLog, theirs == entry, || {
                format!("member {} holds {entry:?}, but member {other} held {theirs:?}", tail.member)
            });
        }
    }
    joined.into_values().map(|(_, entry)| entry).filter(|entry| entry.position > history.start)
}
