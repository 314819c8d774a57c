//! Regroups the rows of a *job*, which is a run of write sets that an applier commits as one.
//!
//! With hot rows, every job conflicts with the one before it, but only in a few of its rows. So a job is put in two parts.
//! The *early* part conflicts with no unfinished job, and is applied at once. The *late* part waits as the whole job would.
//!
//! Two kinds of change can move: an insert, and a *plain update*, which leaves the [guarded columns](KeyColumns::guarded)
//! as they are. Neither frees a key nor takes a parent away. So while a table gets no other changes, those of different
//! rows succeed in any order, and a row keeps the very bytes of its primary key, whatever their collation.
//! All changes of one row in a job are merged into one.
//!
//! Any other change *fixes* its table, and that table's parents and children. The statements that name a fixed table are
//! applied as they were logged, in the late part. Nothing goes early in a table that an unfinished job has fixed.
//!
//! The check of a foreign key locks the parent, which may be hot. An insert goes without that check if the same job shows
//! that each of its parents exists: it writes that parent, or checks another child against it. Any other child is late.

mod statements;
#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use self::statements::{Row, Statements};
use super::{
    ENDS_STATEMENT, SKIPS_FOREIGN_KEYS, TABLE_ID_BYTES, TABLE_MAP, UPDATE_ROWS, WRITE_ROWS, encode,
    whole_rows,
};

/// What regrouping needs to know of a table.
#[derive(Clone, Debug, Default)]
pub struct TableKeys {
    /// A hash of its name.
    pub id: u64,
    /// The tables to which its foreign keys refer.
    pub parents: Vec<u64>,
    /// The tables whose foreign keys refer to it.
    pub children: Vec<u64>,
    /// Is `None` if any change is to fix the table.
    pub columns: Option<KeyColumns>,
}

/// The columns of a table's keys, each by its place in the table.
#[derive(Clone, Debug, Default)]
pub struct KeyColumns {
    /// How many columns the table has.
    pub count: usize,
    /// Those of its primary key.
    pub primary: Vec<usize>,
    /// Those whose values matter to other rows: all of each unique key, all of each index that a foreign key may use, and
    /// the one with `AUTO_INCREMENT`.
    pub guarded: Vec<usize>,
    /// Its own foreign keys.
    pub references: Vec<KeyEnd>,
    /// The unique keys to which foreign keys refer.
    pub referenced: Vec<KeyEnd>,
}

/// The columns at one end of a foreign key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyEnd {
    /// A hash of the names of the parent and of its columns.
    pub id: u64,
    /// Their places, in the order of the foreign key.
    pub columns: Vec<usize>,
}

/// What a job changes or locks, which later jobs must leave alone until it has committed.
#[derive(Debug, Default)]
pub struct Footprint {
    fixed: HashSet<u64>,
    /// The tables in which its foreign keys lock rows.
    locked: HashSet<u64>,
    /// The rows that it writes in tables that are not fixed, each with its place in [`Regrouped::rows`].
    rows: HashMap<u64, usize>,
}

impl Footprint {
    fn holds_back(&self, table: u64, row: &Row) -> bool {
        self.fixed.contains(&table)
            || (row.before.is_some() && self.locked.contains(&table))
            || self.rows.contains_key(&row.key)
    }
}

/// A job whose rows have been merged.
pub struct Regrouped<'a> {
    statements: Statements<'a>,
    /// Each with whether its foreign keys are checked.
    rows: Vec<(Row<'a>, bool)>,
    /// What is late in any case, in the order of the log.
    ordered: Vec<Ordered<'a>>,
}

enum Ordered<'a> {
    Statement(&'a [u8]),
    /// A place in [`Regrouped::rows`].
    CheckedInsert(usize),
}

impl<'a> Regrouped<'a> {
    /// `keys_of` takes the names of a database and a table. If it gives `None`, so does this, and the write sets must be
    /// applied as they are. So must those that do not follow from each other, since merging would hide that.
    pub fn of(
        write_sets: impl IntoIterator<Item = &'a [u8]>,
        keys_of: impl FnMut([&str; 2]) -> Option<Arc<TableKeys>>,
    ) -> Option<(Self, Footprint)> {
        let statements = Statements::read(write_sets, keys_of)?;
        let mut footprint = Footprint { fixed: statements.fixed_tables(), ..Footprint::default() };
        footprint.rows.reserve(statements.rows.len());
        let is_fixed =
            Vec::from_iter(statements.tables.iter().map(|it| footprint.fixed.contains(&it.keys.id)));
        let mut parents = HashSet::new();
        for row in statements.rows.iter().filter(|row| !is_fixed[row.table]) {
            parents.extend(statements.values(&row.referenced));
        }
        let (mut rows, mut ordered) = (Vec::<(Row, bool)>::new(), Vec::new());
        for statement in &statements.list {
            let tables = statements.tables_of(statement);
            if tables.iter().any(|&table| is_fixed[table]) {
                footprint.locked.extend(tables.iter().flat_map(|&it| &statements.tables[it].keys.parents));
                ordered.push(Ordered::Statement(statement.bytes));
                continue;
            }
            for row in &statements.rows[statement.rows.clone()] {
                match footprint.rows.entry(row.key) {
                    Entry::Occupied(place) => {
                        let (first, _) = &mut rows[*place.get()];
                        // This also tells two rows apart whose keys have one hash.
                        if first.table != row.table || Some(first.after) != row.before {
                            return None;
                        }
                        first.after = row.after;
                    }
                    Entry::Vacant(place) => {
                        let known = parents.len();
                        parents.extend(statements.values(&row.references));
                        let is_checked = parents.len() > known;
                        if is_checked {
                            footprint.locked.extend(&statements.tables[row.table].keys.parents);
                            ordered.push(Ordered::CheckedInsert(rows.len()));
                        }
                        place.insert(rows.len());
                        rows.push((row.clone(), is_checked));
                    }
                }
            }
        }
        (!rows.is_empty()).then_some((Self { statements, rows, ordered }, footprint))
    }

    /// The events of the early part and of the late part. `unfinished` has all earlier jobs that have yet to commit.
    pub fn parts(&self, unfinished: &[&Footprint]) -> [Vec<u8>; 2] {
        let mut free = Vec::from_iter(self.rows.iter().filter(|(_, is_checked)| !is_checked).map(|it| &it.0));
        free.sort_by_key(|row| (row.before.is_some(), row.table));
        let (held_back, early): (Vec<_>, Vec<_>) = free.into_iter().partition(|row| {
            let table = self.statements.tables[row.table].keys.id;
            unfinished.iter().any(|job| job.holds_back(table, row))
        });
        let [mut first, mut second] = [const { Vec::new() }; 2];
        self.write_statement(&early, SKIPS_FOREIGN_KEYS, &mut first);
        // These have left the order of the log too, so a child may come before its parent.
        self.write_statement(&held_back, SKIPS_FOREIGN_KEYS, &mut second);
        let mut run = Vec::new();
        for item in &self.ordered {
            match item {
                Ordered::CheckedInsert(place) => run.push(&self.rows[*place].0),
                Ordered::Statement(bytes) => {
                    self.write_statement(&std::mem::take(&mut run), 0, &mut second);
                    second.extend_from_slice(bytes);
                }
            }
        }
        self.write_statement(&run, 0, &mut second);
        [first, second]
    }

    /// Writes `rows` in their order as one statement, so that the server opens each table once.
    fn write_statement(&self, rows: &[&Row], flags: u64, events: &mut Vec<u8>) {
        // The log's own IDs will not do, since two primaries may have given one to two tables.
        let id_of = |table: usize| (table as u64 + 1).to_le_bytes()[..TABLE_ID_BYTES].to_vec();
        let runs = rows
            .chunk_by(|one, next| (one.table, one.before.is_some()) == (next.table, next.before.is_some()));
        let runs = Vec::from_iter(runs);
        let mut tables = Vec::from_iter(runs.iter().map(|run| run[0].table));
        tables.sort_unstable();
        tables.dedup();
        for table in tables {
            let map = self.statements.tables[table].map;
            events.extend(encode(
                map.time,
                TABLE_MAP,
                &[&id_of(table), &map.body[TABLE_ID_BYTES..]].concat(),
            ));
        }
        for (index, run) in runs.iter().enumerate() {
            let table = &self.statements.tables[run[0].table];
            let kind = if run[0].before.is_some() { UPDATE_ROWS } else { WRITE_ROWS };
            let flags = if index + 1 == runs.len() { flags | ENDS_STATEMENT } else { flags };
            let mut body = whole_rows::head(&id_of(run[0].table), flags, kind, table.kinds.len());
            for row in *run {
                body.extend_from_slice(row.before.unwrap_or_default());
                body.extend_from_slice(row.after);
            }
            events.extend(encode(table.map.time, kind, &body));
        }
    }
}
