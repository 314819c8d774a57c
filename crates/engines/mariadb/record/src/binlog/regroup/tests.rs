//! Applies random jobs to a model of InnoDB, side by side and in random order, and holds the result against the primary's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::binlog::{DELETE_ROWS, events};

/// A row has a primary key, a unique key, a foreign key, and a plain column.
type Image = [u8; 4];
const UNIQUE: usize = 1;
const PARENT: usize = 2;
const PLAIN: usize = 3;

/// Each table's parent. The last table is one whose rows may not move.
const PARENTS: [Option<u8>; 6] = [None, Some(0), Some(1), Some(3), None, Some(0)];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Change {
    table: u8,
    before: Option<Image>,
    after: Option<Image>,
    is_checked: bool,
}

fn insert(table: u8, row: Image) -> Change {
    Change { table, before: None, after: Some(row), is_checked: true }
}

fn update(table: u8, before: Image, after: Image) -> Change {
    Change { before: Some(before), ..insert(table, after) }
}

fn children(table: u8) -> impl Iterator<Item = u8> {
    (0..PARENTS.len() as u8).filter(move |&child| PARENTS[usize::from(child)] == Some(table))
}

fn keys_of([_, name]: [&str; 2]) -> Option<Arc<TableKeys>> {
    let table: u8 = name.parse().unwrap();
    let parents = Vec::from_iter(PARENTS[usize::from(table)].map(u64::from));
    let columns = KeyColumns {
        count: 4,
        primary: vec![0],
        guarded: vec![0, UNIQUE, PARENT],
        references: parents.iter().map(|&id| KeyEnd { id, columns: vec![PARENT] }).collect(),
        referenced: vec![KeyEnd { id: table.into(), columns: vec![0] }],
    };
    let (children, columns) = (children(table).map(u64::from).collect(), (table < 5).then_some(columns));
    Some(Arc::new(TableKeys { id: table.into(), parents, children, columns }))
}

fn statement(changes: &[Change]) -> Vec<u8> {
    let (id, mut events) = (|table| [table + 7, 0, 0, 0, 0, 0], Vec::new());
    for table in BTreeSet::from_iter(changes.iter().map(|it| it.table)) {
        let map = [0, 0, 1, b'd', 0, 1, b'0' + table, 0, 4, 1, 1, 1, 1, 0, 0];
        events.extend(encode(0, TABLE_MAP, &[&id(table)[..], &map].concat()));
    }
    for (index, change) in changes.iter().enumerate() {
        let kind = match (change.before, change.after) {
            (None, _) => WRITE_ROWS,
            (_, None) => DELETE_ROWS,
            _ => UPDATE_ROWS,
        };
        let flags = u64::from(index + 1 == changes.len()) | u64::from(!change.is_checked) << 1;
        let mut body = whole_rows::head(&id(change.table), flags, kind, 4);
        // An image begins with a bit for each NULL.
        body.extend([change.before, change.after].iter().flatten().flat_map(|row| [&[0][..], row].concat()));
        events.extend(encode(0, kind, &body));
    }
    events
}

fn changes_in(bytes: &[u8]) -> VecDeque<Change> {
    let (mut tables, mut changes) = (BTreeMap::new(), VecDeque::new());
    for crate::Event { kind, body, .. } in events(bytes).map(Option::unwrap) {
        if kind == TABLE_MAP {
            assert_eq!(tables.insert(body[0], body[12] - b'0'), None);
            continue;
        }
        let images = if kind == UPDATE_ROWS { 2 } else { 1 };
        changes.extend(body[9 + images..].chunks(5 * images).map(|row| Change {
            table: tables[&body[0]],
            before: row[1..].first_chunk().copied().filter(|_| kind != WRITE_ROWS),
            after: row.last_chunk().copied().filter(|_| kind != DELETE_ROWS),
            is_checked: u64::from(body[6]) & SKIPS_FOREIGN_KEYS == 0,
        }));
        if u64::from(body[6]) & ENDS_STATEMENT != 0 {
            tables.clear();
        }
    }
    assert!(tables.is_empty(), "the last statement has no end");
    changes
}

/// A table, a column and a value, with whether the lock is exclusive.
type Lock = ((u8, usize, u8), bool);

impl Change {
    /// These are also the keys from which the primary works out what depends on what.
    fn locks(self) -> Vec<Lock> {
        let mut locks = Vec::new();
        for row in [self.before, self.after].into_iter().flatten() {
            locks.extend([0, UNIQUE].map(|column| ((self.table, column, row[column]), true)));
            let keeps_parent =
                self.before.map(|it| (it[0], it[PARENT])) == self.after.map(|it| (it[0], it[PARENT]));
            let parent = PARENTS[usize::from(self.table)].filter(|_| self.is_checked && !keeps_parent);
            locks.extend(parent.map(|parent| ((parent, 0, row[PARENT]), false)));
        }
        locks
    }
}

fn conflict(one: &[Lock], other: &[Lock]) -> bool {
    one.iter().any(|(key, is_exclusive)| other.iter().any(|it| it.0 == *key && (it.1 || *is_exclusive)))
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Rows(BTreeSet<(u8, Image)>);

impl Rows {
    fn has(&self, table: u8, column: usize, value: u8) -> bool {
        self.0.iter().any(|(its_table, row)| (*its_table, row[column]) == (table, value))
    }

    fn with(&self, Change { table, before, after, is_checked }: Change) -> Option<Self> {
        let mut rows = self.clone();
        if let Some(old) = before {
            let is_gone = after.is_none_or(|new| new[0] != old[0]);
            let leaves_orphans = is_gone && children(table).any(|child| self.has(child, PARENT, old[0]));
            (rows.0.remove(&(table, old)) && !leaves_orphans).then_some(())?;
        }
        if let Some(new) = after {
            (!rows.has(table, 0, new[0]) && !rows.has(table, UNIQUE, new[UNIQUE])).then_some(())?;
            rows.0.insert((table, new));
            let is_new_child = before.is_none_or(|old| old[PARENT] != new[PARENT]);
            let parent = PARENTS[usize::from(table)].filter(|_| is_checked && is_new_child);
            parent.is_none_or(|parent| rows.has(parent, 0, new[PARENT])).then_some(())?;
        }
        Some(rows)
    }

    /// Makes a random change that succeeds. With the chance `others`, it is a deletion or changes a key.
    fn change(&mut self, random: &mut StdRng, others: f64) -> Change {
        loop {
            let (table, mut new) = (random.random_range(0..21).min(20) / 4, random.random::<Image>());
            new = new.map(|value| value % 16);
            let old = self.0.iter().nth(random.random_range(0..=2 * self.0.len()));
            let change = old.map_or(insert(table, new), |&(table, old)| {
                let column = if random.random_bool(others) { random.random_range(0..6) } else { PLAIN };
                let after =
                    std::array::from_fn(|place| if place == column { new[place] } else { old[place] });
                Change { after: (column <= PLAIN).then_some(after), ..update(table, old, after) }
            });
            if let Some(rows) = self.with(change) {
                *self = rows;
                return change;
            }
        }
    }
}

struct Job {
    /// How many jobs must have committed before its late part.
    needed: usize,
    footprint: Option<Footprint>,
    parts: [VecDeque<Change>; 2],
    locks: Vec<Lock>,
}

/// Returns how many changes were made ahead of a job that their own conflicts with.
fn play(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let (others, mut primary, mut log) = ([0.0, 0.1, 0.5][seed as usize % 3], Rows::default(), Vec::new());
    for _ in 0..30 {
        let sizes = Vec::from_iter((0..random.random_range(1..5)).map(|_| random.random_range(2..5) / 2));
        let statement = |size| Vec::from_iter((0..size).map(|_| primary.change(&mut random, others)));
        log.push(Vec::from_iter(sizes.into_iter().map(statement)));
    }
    let locks = Vec::from_iter(
        log.iter().map(|job| Vec::from_iter(job.concat().into_iter().flat_map(Change::locks))),
    );
    let (mut replica, mut running, mut committed, mut ahead) =
        (Rows::default(), VecDeque::<Job>::new(), 0, 0);
    while committed < log.len() {
        let next = committed + running.len();
        let footprints: Option<Vec<_>> = running.iter().map(|job| job.footprint.as_ref()).collect();
        if let Some(unfinished) = footprints.filter(|_| running.len() < 4 && next < log.len()) {
            let write_sets = Vec::from_iter(log[next].iter().map(|it| statement(it)));
            let (regrouped, footprint) = Regrouped::of(write_sets.iter().map(Vec::as_slice), keys_of).unzip();
            let parts = regrouped.map_or([Vec::new(), write_sets.concat()], |it| it.parts(&unfinished));
            let needed =
                locks[..next].iter().rposition(|it| conflict(it, &locks[next])).map_or(0, |it| it + 1);
            running.push_back(Job {
                needed,
                footprint,
                parts: parts.map(|it| changes_in(&it)),
                locks: Vec::new(),
            });
        }
        let place = random.random_range(0..running.len());
        let Job { needed, parts: [early, late], .. } = &mut running[place];
        let is_due = committed >= *needed;
        if let Some(change) = early.pop_front().or_else(|| is_due.then(|| late.pop_front())?) {
            let is_blocked = |(at, job): (usize, &Job)| at != place && conflict(&job.locks, &change.locks());
            assert!(!running.iter().enumerate().any(is_blocked), "seed {seed}: {change:?} meets a lock");
            replica = replica.with(change).unwrap_or_else(|| panic!("seed {seed}: {change:?} fails"));
            running[place].locks.extend(change.locks());
            ahead += usize::from(!is_due);
        } else if place == 0 {
            running.pop_front();
            committed += 1;
        }
    }
    assert_eq!(replica, primary, "seed {seed}");
    ahead
}

#[test]
fn jobs_that_run_side_by_side_never_meet_and_leave_the_primarys_rows() {
    let ahead: usize = (0..3000).map(play).sum();
    assert!(ahead > 30_000, "only {ahead} changes went ahead");
}

fn regroup(changes: &[Change]) -> Option<[VecDeque<Change>; 2]> {
    let write_sets = Vec::from_iter(changes.chunks(1).map(statement));
    let (regrouped, _) = Regrouped::of(write_sets.iter().map(Vec::as_slice), keys_of)?;
    Some(regrouped.parts(&[]).map(|part| changes_in(&part)))
}

#[test]
fn updates_of_a_row_merge_only_if_each_finds_what_the_last_left() {
    let step = |from, to| update(0, [1, 1, 1, from], [1, 1, 1, to]);
    let [early, _] = regroup(&[step(0, 1), step(1, 2), step(2, 3)]).unwrap();
    assert_eq!(early, [Change { is_checked: false, ..step(0, 3) }]);
    assert_eq!(regroup(&[step(0, 1), step(2, 3)]), None);
    assert_eq!(regroup(&[step(0, 1), insert(0, [1, 1, 1, 1])]), None);
}

#[test]
fn one_child_is_checked_against_each_parent_that_the_job_does_not_write() {
    let child = |id, parent| insert(1, [id, id, parent, 0]);
    let job = [child(1, 7), child(2, 8), child(3, 8), child(4, 9), update(0, [7, 0, 0, 0], [7, 0, 0, 1])];
    let [early, late] = regroup(&job).unwrap();
    assert_eq!((early.len(), late), (3, [child(2, 8), child(4, 9)].into()));
}
