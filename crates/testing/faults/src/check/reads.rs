//! Holds each read, and each store's final rows, against the replay at the position that it reported.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdicts;
use super::log::Log;
use super::timeline::{HighWater, Timeline};
use super::visibility;
use crate::history::{Dump, History, Key, Member, Position, Read, Row};
use crate::promise::Promise;

/// A read, and the earliest and the latest position at which its snapshot can have been taken.
struct Placed<'a> {
    read: &'a Read,
    earliest: Position,
    latest: Position,
}

pub fn check(history: &History, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    let mut reads = Vec::new();
    for read in &history.reads {
        let may_overtake = history.commits_overtake && read.strong;
        let place = if may_overtake && !read.rows.is_empty() { place_loosely } else { place };
        if let Some(placed) = place(read, log, timeline, verdicts) {
            check_position(&placed, timeline, verdicts);
            if read.strong && !may_overtake {
                check_fresh(&placed, timeline, verdicts);
            }
            reads.push(placed);
        }
    }
    let members: BTreeSet<Member> = history.reads.iter().filter_map(|read| read.member).collect();
    for member in members {
        check_monotonic(reads.iter().filter(|placed| placed.read.member == Some(member)), verdicts);
    }
    for dump in &history.dumps {
        check_dump(dump, log, timeline, verdicts);
    }
}

/// Requires the rows to be the log's: at the position that was reported, or at one that is no lower if that is a bound.
fn place<'a>(read: &'a Read, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) -> Option<Placed<'a>> {
    if !read.is_lower_bound {
        let wrong = read.rows.iter().find(|&&(key, row)| row != log.row_at(key, read.position));
        verdicts.require(Promise::Agreed, wrong.is_none(), || {
            let truth = wrong.map(|&(key, _)| log.row_at(key, read.position));
            format!("{} returned {wrong:?}, but the log gives {truth:?}", describe(read))
        });
        check_whole(read, wrong.and_then(|_| torn_row(read, log)), verdicts);
        return Some(Placed { read, earliest: read.position, latest: read.position });
    }
    let positions = log.positions_showing(&read.rows, timeline.ceiling(read.span.ended));
    verdicts.require(Promise::Agreed, positions.is_some(), || {
        format!("{} returned {:?}, which the log had at no position by then", describe(read), read.rows)
    });
    check_whole(read, positions.is_none().then(|| torn_row(read, log)).flatten(), verdicts);
    let (earliest, latest) = positions?;
    verdicts.require(Promise::Monotonic, latest >= read.position, || {
        format!("{} shows the rows of {latest} at most", describe(read))
    });
    Some(Placed { read, earliest: earliest.max(read.position), latest })
}

/// For a read that need not be at any one position. [`visibility`] judges its rows, and whether it is fresh.
fn place_loosely<'a>(
    read: &'a Read,
    log: &Log,
    timeline: &Timeline,
    verdicts: &mut Verdicts,
) -> Option<Placed<'a>> {
    let latest = visibility::shows_all_through(read, log, timeline)?;
    verdicts.require(Promise::Monotonic, latest >= read.position, || {
        format!("{} misses position {}", describe(read), latest + 1)
    });
    Some(Placed { read, earliest: read.position, latest })
}

fn check_whole(read: &Read, torn: Option<&(Key, Option<Row>)>, verdicts: &mut Verdicts) {
    verdicts.require(Promise::Atomic, torn.is_none(), || {
        format!("{} returned {torn:?}, from before another of its rows was written", describe(read))
    });
}

/// A row that lacks the changes of a transaction which another row of the same read shows.
fn torn_row<'a>(read: &'a Read, log: &Log) -> Option<&'a (Key, Option<Row>)> {
    let writers = read.rows.iter().filter_map(|(_, row)| log.with_mark(row.as_ref()?.writer));
    let newest = writers.map(|entry| entry.position).max()?;
    read.rows.iter().find(|&&(key, row)| {
        let agreed = row.is_none_or(|row| log.with_mark(row.writer).is_some());
        agreed && row != log.row_at(key, newest)
    })
}

fn check_position(&Placed { read, latest, .. }: &Placed, timeline: &Timeline, verdicts: &mut Verdicts) {
    let ceiling = timeline.ceiling(read.span.ended);
    verdicts.require(Promise::Agreed, read.position <= ceiling, || {
        format!("{} is beyond the log, which ended at {ceiling} at most", describe(read))
    });
    if read.minimum > 0 {
        verdicts.require(Promise::Minimum, latest >= read.minimum, || {
            format!("{} had asked for {}", describe(read), read.minimum)
        });
    }
}

fn check_fresh(&Placed { read, latest, .. }: &Placed, timeline: &Timeline, verdicts: &mut Verdicts) {
    let floor = timeline.floor(read.span.began);
    verdicts.require(Promise::Fresh, latest >= floor, || {
        format!("{} misses the already acknowledged {floor}", describe(read))
    });
}

/// Across all sessions of a member, and so across its restarts and new disks. No position is below one that was
/// reported before, and no rows are older than a position or than rows that were shown before.
fn check_monotonic<'a>(reads: impl Iterator<Item = &'a Placed<'a>> + Clone, verdicts: &mut Verdicts) {
    let reported = HighWater::new(reads.clone().map(|it| (it.read.span.ended, it.read.position)));
    let shown = HighWater::new(reads.clone().map(|it| (it.read.span.ended, it.earliest)));
    for &Placed { read, latest, .. } in reads {
        let earlier = if read.rows.is_empty() { &reported } else { &shown }.before(read.span.began);
        verdicts.require(Promise::Monotonic, latest >= earlier, || {
            format!("{} follows a read there at {earlier}", describe(read))
        });
    }
}

fn check_dump(dump: &Dump, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    let Dump { member, position, rows } = dump;
    let acknowledged = timeline.floor(u64::MAX);
    verdicts.require(Promise::Durable, *position >= acknowledged, || {
        format!("member {member} ends at {position}, before the acknowledged {acknowledged}")
    });
    let expected = log.rows_at(*position);
    let held: BTreeMap<Key, Row> = rows.iter().copied().collect();
    verdicts
        .require(Promise::SameRows, held.len() == rows.len(), || format!("member {member} repeats a key"));
    for key in expected.keys().chain(held.keys().filter(|key| !expected.contains_key(key))) {
        let (held, expected) = (held.get(key), expected.get(key));
        verdicts.require(Promise::SameRows, held == expected, || {
            format!("member {member} at {position} has {key:?} as {held:?}, but the log gives {expected:?}")
        });
    }
}

pub fn describe(read: &Read) -> String {
    let source = read.member.map_or("the router".into(), |member| format!("member {member}"));
    let bound = if read.is_lower_bound { " or later" } else { "" };
    format!(
        "a read from {source} at position {}{bound} ({} to {} µs)",
        read.position, read.span.began, read.span.ended
    )
}
