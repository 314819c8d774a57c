//! Joins the rows of many statements into few *runs*, in their order. The server takes each run for one statement, and so opens
//! and locks its tables once.

use crate::stream::{Event, HEADER_BYTES};

/// A table map and a rows event start with this ID, and then have flags.
pub const TABLE_ID_BYTES: usize = 6;
pub const ENDS_STATEMENT: u8 = 1;

/// A run takes no further tables once it has this many.
const MAX_TABLES: usize = 32;

#[derive(Default)]
pub struct Runs {
    finished: Vec<u8>,
    /// The table maps and the rows events of the last run.
    maps: Vec<Event>,
    rows: Vec<u8>,
    /// Where in `rows` the last event has its flags.
    last_flags: Option<usize>,
}

impl Runs {
    pub fn bytes(&self) -> usize {
        self.finished.len() + self.rows.len()
    }

    /// Adds a rows event, whose statement has these `maps`.
    pub fn add(&mut self, maps: &[Event], rows: &Event) {
        let flags = rows.body()[TABLE_ID_BYTES] & !ENDS_STATEMENT;
        // The server reads the other flags, such as that for foreign keys, only in a run's first event.
        if self.last_flags.is_some_and(|at| self.rows[at] != flags)
            || !maps.iter().all(|it| self.has_room_for(it))
        {
            self.finish();
        }
        for map in maps {
            if !self.has(map) {
                self.maps.push(map.clone());
            }
        }
        let at = self.rows.len() + HEADER_BYTES + TABLE_ID_BYTES;
        rows.append_to(&mut self.rows);
        (self.rows[at], self.last_flags) = (flags, Some(at));
    }

    /// Gives all that was added.
    pub fn take(&mut self) -> Vec<u8> {
        self.finish();
        std::mem::take(&mut self.finished)
    }

    fn has(&self, map: &Event) -> bool {
        self.maps.iter().any(|it| it.body() == map.body())
    }

    /// A table gets a new ID when the old server opens it again, and after a restart that may be another table's.
    fn has_room_for(&self, map: &Event) -> bool {
        let (id, table) = map.body().split_at(TABLE_ID_BYTES);
        let is_unrelated = |it: &Event| !it.body().starts_with(id) && !it.body().ends_with(table);
        self.has(map) || (self.maps.len() < MAX_TABLES && self.maps.iter().all(is_unrelated))
    }

    fn finish(&mut self) {
        let Some(at) = self.last_flags.take() else { return };
        self.rows[at] |= ENDS_STATEMENT;
        self.maps.drain(..).for_each(|map| map.append_to(&mut self.finished));
        self.finished.append(&mut self.rows);
    }
}
