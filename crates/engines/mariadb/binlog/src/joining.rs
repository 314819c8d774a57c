//! Joins the rows of neighbouring statements, in a transaction that has more events than its slot has offsets.
//!
//! Statements that change one table in the same way then look like one statement with many rows, and lose their annotations.

use std::borrow::Cow;

use synod_mariadb_record::Event;

use crate::events::{ANNOTATE_ROWS, TABLE_MAP};

const WRITE_ROWS: u8 = 23;
const UPDATE_ROWS: u8 = 24;
const DELETE_ROWS: u8 = 25;
/// A joined event takes no more rows once it has this size, which is about that of the server's own.
const JOINED_BYTES: usize = 8 << 10;

/// What an event with rows has before them: its table, its flags, and which columns they have. Only a statement's last event has one.
fn heading<'a>(event: &Event<'a>) -> Option<&'a [u8]> {
    let images = match event.kind {
        WRITE_ROWS | DELETE_ROWS => 1,
        UPDATE_ROWS => 2,
        _ => return None,
    };
    let (columns, bytes) = match *event.body.get(6..)? {
        [flags, ..] if flags & 1 == 0 => return None,
        [_, _, count @ ..=250, ..] => (count.into(), 9),
        [_, _, 252, low, high, ..] => (usize::from(u16::from_le_bytes([low, high])), 11),
        _ => return None,
    };
    event.body.get(..bytes + images * columns.div_ceil(8))
}

/// The events that are left of `events`, each with its new body.
pub fn join<'a>(events: &[Event<'a>]) -> Vec<(Event<'a>, Cow<'a, [u8]>)> {
    let mut joined: Vec<(Event<'a>, Cow<'a, [u8]>)> = Vec::new();
    // What the next statement must have to be added to the last event.
    let mut wanted = None;
    for statement in events.split_inclusive(|event| heading(event).is_some()) {
        let statement = Vec::from_iter(statement.iter().filter(|event| event.kind != ANNOTATE_ROWS));
        let Some((rows, maps)) = statement.split_last() else { continue };
        let shape = heading(rows).filter(|_| maps.iter().all(|it| it.kind == TABLE_MAP)).map(|heading| {
            (heading, rows.kind, rows.time, rows.flags, Vec::from_iter(maps.iter().map(|it| it.body)))
        });
        match (joined.last_mut(), &shape) {
            (Some((_, body)), Some((heading, ..))) if shape == wanted && body.len() < JOINED_BYTES => {
                body.to_mut().extend(&rows.body[heading.len()..]);
            }
            _ => joined.extend(statement.iter().map(|&&event| (event, event.body.into()))),
        }
        wanted = shape;
    }
    joined
}
