//! Judges reads row by row, for an engine whose primary may show a commit before an earlier one that touches other rows.
//!
//! Such a read need not equal the log at any one position. It must still show only agreed versions, each transaction whole
//! or not at all, every commit that was acknowledged before it began, and no row older than its member has shown before.

use std::collections::HashMap;

use super::Verdicts;
use super::log::Log;
use super::reads::describe;
use super::timeline::{HighWater, Timeline};
use crate::history::{History, Key, Member, Micros, Position, Read};
use crate::promise::Promise;

/// The first and the last position at which a row was as a read shows it.
#[derive(Clone, Copy)]
struct Life {
    key: Key,
    first: Position,
    last: Position,
}

pub fn check(history: &History, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    let mut reads = Vec::new();
    for read in history.reads.iter().filter(|read| !read.rows.is_empty()) {
        let lives = lives(read, log, timeline);
        verdicts.require(Promise::Agreed, lives.is_some(), || {
            format!("{} returned {:?}, of which one was not agreed by then", describe(read), read.rows)
        });
        if let Some(lives) = lives {
            check_whole(read, &lives, log, verdicts);
            check_bounds(read, &lives, timeline, verdicts);
            reads.push((read, lives));
        }
    }
    check_monotonic(&reads, verdicts);
}

/// The last position up to which the read shows every commit, unless it has a row that was never agreed.
pub fn shows_all_through(read: &Read, log: &Log, timeline: &Timeline) -> Option<Position> {
    lives(read, log, timeline)?.iter().map(|life| life.last).min()
}

fn lives(read: &Read, log: &Log, timeline: &Timeline) -> Option<Vec<Life>> {
    let ceiling = timeline.ceiling(read.span.ended);
    let life = |&(key, row)| log.life_of(key, row, ceiling).map(|(first, last)| Life { key, first, last });
    read.rows.iter().map(life).collect()
}

fn check_whole(read: &Read, lives: &[Life], log: &Log, verdicts: &mut Verdicts) {
    let (oldest, newest) =
        lives.iter().fold((Position::MAX, 0), |it, life| (it.0.min(life.last), it.1.max(life.first)));
    let overtaken = log.entries.range(oldest + 1..).take_while(|(position, _)| **position <= newest);
    let torn = overtaken.map(|(_, entry)| entry).find(|entry| {
        let mut written =
            lives.iter().filter(|life| entry.changes.iter().any(|change| change.key == life.key));
        written.clone().any(|life| life.first >= entry.position)
            && written.any(|life| life.last < entry.position)
    });
    verdicts.require(Promise::Atomic, torn.is_none(), || {
        format!("{} returned {:?}, with only a part of {torn:?}", describe(read), read.rows)
    });
}

fn check_bounds(read: &Read, lives: &[Life], timeline: &Timeline, verdicts: &mut Verdicts) {
    if read.strong {
        let stale = lives.iter().find(|life| life.last < timeline.floor_of(life.key, read.span.began));
        verdicts.require(Promise::Fresh, stale.is_none(), || {
            format!(
                "{} misses an acknowledged commit: {:?}",
                describe(read),
                stale.map(|it| (it.key, it.last + 1))
            )
        });
    }
    if let Some(bound) = read.upper_bound {
        let newest = lives.iter().map(|life| life.first).fold(read.position, Position::max);
        let ceiling = timeline.ceiling(read.span.ended);
        verdicts.require(Promise::Agreed, (newest..=ceiling).contains(&bound), || {
            format!(
                "{} gave {bound} as its upper bound, which is not in {newest}..={ceiling}",
                describe(read)
            )
        });
    }
}

fn check_monotonic(reads: &[(&Read, Vec<Life>)], verdicts: &mut Verdicts) {
    let of_members = || reads.iter().filter_map(|(read, lives)| Some((read.member?, read, lives)));
    let mut shown: HashMap<(Member, Key), Vec<(Micros, Position)>> = HashMap::new();
    for (member, read, lives) in of_members() {
        lives.iter().for_each(|life| {
            shown.entry((member, life.key)).or_default().push((read.span.ended, life.first))
        });
    }
    let shown: HashMap<_, _> =
        shown.into_iter().map(|(it, events)| (it, HighWater::new(events.into_iter()))).collect();
    for (member, read, lives) in of_members() {
        let older = lives.iter().find(|life| life.last < shown[&(member, life.key)].before(read.span.began));
        verdicts.require(Promise::Monotonic, older.is_none(), || {
            format!(
                "{} shows {:?} older than a read before it did",
                describe(read),
                older.map(|life| life.key)
            )
        });
    }
}
