//! Holds a transaction's rows back until its end, and leaves out those that it has rolled back. The server logs such rows if
//! the transaction has also made a temporary table, or used a table without transactions.
//!
//! The savepoints of a trigger or a function end with it, and the binlog does not say where. So following stops at a rollback
//! to one that stands amid a statement's rows. Others look like the application's, so a cut-over compares again.

use crate::batch::{ANNOTATION, QUERY, ROWS, TABLE_MAP};
use crate::runs::{ENDS_STATEMENT, TABLE_ID_BYTES};
use crate::statement::Statement;
use crate::stream::Event;

/// No cluster takes so large a transaction, so its rows are let through, and following stops at a later rollback.
pub const MAX_BYTES: usize = 160 << 20;

#[derive(Default)]
pub struct Whole {
    held: Vec<Event>,
    bytes: usize,
    /// The name of each savepoint, and how many events were held then.
    savepoints: Vec<(Vec<u8>, usize)>,
    has_rolled_back: bool,
}

impl Whole {
    /// Takes the next event, and gives those that are to be applied now.
    pub fn add(&mut self, mut event: Event) -> Vec<Event> {
        let kind = event.kind();
        let statement = (kind == QUERY).then(|| Statement::decode(&event)).flatten();
        let text = statement.map(|it| it.text).unwrap_or_default();
        if let Some(name) = text.strip_prefix(b"SAVEPOINT ") {
            match plain(name).filter(|_| self.is_between_statements()) {
                Some(name) => self.savepoints.push((name, self.held.len())),
                // It may have replaced any of them.
                None => self.savepoints.clear(),
            }
            return Vec::new();
        }
        let target =
            text.strip_prefix(b"ROLLBACK TO ").and_then(plain).filter(|_| self.is_between_statements());
        if let Some(at) = target.and_then(|it| self.savepoints.iter().rposition(|(name, _)| *name == it)) {
            self.held.truncate(self.savepoints[at].1);
            self.savepoints.truncate(at + 1);
            self.has_rolled_back = true;
            return Vec::new();
        }
        if text == b"ROLLBACK" {
            self.held.clear();
        }
        event.is_after_rollback = self.has_rolled_back;
        self.bytes += event.body().len();
        self.held.push(event);
        let is_part = ROWS.contains(&kind) || matches!(kind, TABLE_MAP | ANNOTATION);
        if is_part && self.bytes < MAX_BYTES { Vec::new() } else { std::mem::take(self).held }
    }

    fn is_between_statements(&self) -> bool {
        self.held.last().is_none_or(|last| {
            ROWS.contains(&last.kind())
                && last.body().get(TABLE_ID_BYTES).is_some_and(|it| it & ENDS_STATEMENT != 0)
        })
    }
}

/// The one spelling of a savepoint's name, if it is in ASCII and has no quotes inside.
fn plain(name: &[u8]) -> Option<Vec<u8>> {
    let ([b'`', name @ .., b'`'] | [b'"', name @ .., b'"'] | name) = name;
    name.iter().all(|it| it.is_ascii() && !b"`\"".contains(it)).then(|| name.to_ascii_lowercase())
}
