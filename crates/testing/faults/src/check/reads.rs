//! Holds each read, and each store's final rows, against the replay at the position that it reported.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdicts;
use super::log::Log;
use super::timeline::{HighWater, Timeline};
use crate::history::{Dump, History, Key, Member, Read, Row};
use crate::promise::Promise;

pub fn check(history: &History, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    for read in &history.reads {
        check_rows(read, log, verdicts);
        check_position(read, timeline, verdicts);
    }
    let members: BTreeSet<Member> = history.reads.iter().filter_map(|read| read.member).collect();
    for member in members {
        check_monotonic(history.reads.iter().filter(|read| read.member == Some(member)), verdicts);
    }
    for dump in &history.dumps {
        check_dump(dump, log, timeline, verdicts);
    }
}

fn check_rows(read: &Read, log: &Log, verdicts: &mut Verdicts) {
    let wrong = read.rows.iter().find(|&&(key, row)| row != log.row_at(key, read.position));
    verdicts.require(Promise::Agreed, wrong.is_none(), || {
        let truth = wrong.map(|&(key, _)| log.row_at(key, read.position));
        format!("{} returned {wrong:?}, but the log gives {truth:?}", describe(read))
    });
    let torn = wrong.and_then(|_| torn_row(read, log));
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

fn check_position(read: &Read, timeline: &Timeline, verdicts: &mut Verdicts) {
    let (floor, ceiling) = (timeline.floor(read.span.began), timeline.ceiling(read.span.ended));
    verdicts.require(Promise::Agreed, read.position <= ceiling, || {
        format!("{} is beyond the log, which ended at {ceiling} at most", describe(read))
    });
    if read.strong {
        verdicts.require(Promise::Fresh, read.position >= floor, || {
            format!("{} misses the already acknowledged {floor}", describe(read))
        });
    }
    if read.minimum > 0 {
        verdicts.require(Promise::Minimum, read.position >= read.minimum, || {
            format!("{} had asked for {}", describe(read), read.minimum)
        });
    }
}

/// Across all sessions of a member, and so across its restarts and new disks.
fn check_monotonic<'a>(reads: impl Iterator<Item = &'a Read> + Clone, verdicts: &mut Verdicts) {
    let reported = HighWater::new(reads.clone().map(|read| (read.span.ended, read.position)));
    for read in reads {
        let earlier = reported.before(read.span.began);
        verdicts.require(Promise::Monotonic, read.position >= earlier, || {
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

fn describe(read: &Read) -> String {
    let source = read.member.map_or("the router".into(), |member| format!("member {member}"));
    format!(
        "a read from {source} at position {} ({} to {} µs)",
        read.position, read.span.began, read.span.ended
    )
}
