//! Holds a transaction's rows back until its end, and leaves out those that it has rolled back. The server logs such rows if
//! the transaction has also made a temporary table, or used a table without transactions.

use crate::batch::{ANNOTATION, QUERY, ROWS, TABLE_MAP};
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
}

impl Whole {
    /// Takes the next event, and gives those that are to be applied now.
    pub fn add(&mut self, event: Event) -> Vec<Event> {
        let kind = event.kind();
        let statement = (kind == QUERY).then(|| Statement::decode(&event)).flatten();
        let text = statement.map(|it| it.text).unwrap_or_default();
        if let Some(name) = text.strip_prefix(b"SAVEPOINT ") {
            match plain(name) {
                Some(name) => self.savepoints.push((name, self.held.len())),
                // It may have replaced any of them.
                None => self.savepoints.clear(),
            }
            return Vec::new();
        }
        let target = text.strip_prefix(b"ROLLBACK TO ").and_then(plain);
        if let Some(at) = target.and_then(|it| self.savepoints.iter().rposition(|(name, _)| *name == it)) {
            self.held.truncate(self.savepoints[at].1);
            self.savepoints.truncate(at + 1);
            return Vec::new();
        }
        if text == b"ROLLBACK" {
            self.held.clear();
        }
        self.bytes += event.body().len();
        self.held.push(event);
        let is_part = ROWS.contains(&kind) || matches!(kind, TABLE_MAP | ANNOTATION);
        if is_part && self.bytes < MAX_BYTES { Vec::new() } else { std::mem::take(self).held }
    }
}

/// The one spelling of a savepoint's name, if it is in ASCII and has no quotes inside.
fn plain(name: &[u8]) -> Option<Vec<u8>> {
    let ([b'`', name @ .., b'`'] | [b'"', name @ .., b'"'] | name) = name;
    name.iter().all(|it| it.is_ascii() && !b"`\"".contains(it)).then(|| name.to_ascii_lowercase())
}
