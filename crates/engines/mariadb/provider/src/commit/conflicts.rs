//! Works out, on the primary, which earlier transaction each one must wait for on a replica.
//!
//! The server names each row by the bytes of its unique keys. That shows all conflicts only in a table whose keys are
//! [exact](synod_mariadb_audit::tables_with_exact_keys). Any other table counts as one row. Each transaction waits
//! for the one before until the catalog has been read, which is done again after each schema change.

use std::collections::{BTreeMap, BTreeSet};

use synod_mariadb_server::REHEARSAL;
use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Keys that share a slot count as one, which only costs replicas some parallelism. A few hundred payments are
/// applied at a time, so with a million slots that is rare. They take 16 MiB.
const SLOTS: usize = 1 << 20;

/// A transaction with more keys is applied alone. That bounds the time that it holds the commit lock.
const MAX_KEYS: usize = 4096;

/// The rows and tables that a transaction has touched.
#[derive(Default)]
pub struct Keys {
    keys: Vec<Key>,
    /// That of the last row, since a statement names one table again and again.
    last_table: Option<Key>,
    is_serial: bool,
    /// The tables that it has written. This list is never cut short.
    pub written: Vec<u64>,
    /// Whether one of those is a [rehearsal's](crate::schema::rehearsal), which replicas do not have.
    pub has_written_rehearsal: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Key {
    hash: u64,
    is_write: bool,
    /// It stands for the table of a row, and not for the row.
    is_of_table: bool,
}

impl Key {
    fn slot(&self) -> usize {
        slot_of(self.hash)
    }
}

fn slot_of(hash: u64) -> usize {
    (hash % SLOTS as u64) as usize
}

fn hash<'a>(seed: u64, parts: impl Iterator<Item = &'a [u8]>) -> u64 {
    parts.fold(seed, |seed, part| xxh3_64_with_seed(part, seed))
}

/// What stands for a table, from the names of its database and of itself.
pub fn table_hash(names: [impl AsRef<[u8]>; 2]) -> u64 {
    hash(0, names.iter().map(AsRef::as_ref))
}

impl Keys {
    /// The parts are a database, a table and a row. Without a row, they stand for the whole table.
    pub fn add<'a>(&mut self, mut parts: impl Iterator<Item = &'a [u8]>, is_write: bool) {
        let names = [parts.next(), parts.next()];
        let table = Key { hash: hash(0, names.into_iter().flatten()), is_write, is_of_table: true };
        if is_write && !self.written.contains(&table.hash) {
            self.written.push(table.hash);
            self.has_written_rehearsal |= names[1].is_some_and(|it| it.starts_with(REHEARSAL.as_bytes()));
        }
        if self.keys.len() >= MAX_KEYS {
            return self.set_serial();
        }
        if self.last_table.replace(table) != Some(table) {
            self.keys.push(table);
        }
        self.keys.push(Key { hash: hash(table.hash, parts), is_write, is_of_table: false });
    }

    /// Makes it conflict with everything.
    pub fn set_serial(&mut self) {
        self.is_serial = true;
    }
}

/// What the catalog says of the tables, each of which is named by its hash.
pub struct Tables {
    exact: BTreeSet<u64>,
    /// By parent, the children whose deletions [do not name it](synod_mariadb_audit::parents_of_silent_children).
    silent_children: BTreeMap<u64, Vec<u64>>,
    children_of_many_parents: BTreeSet<u64>,
    /// By parent, each column to which a foreign key refers, with that key's table.
    children: BTreeMap<u64, Vec<(String, u64)>>,
}

impl Tables {
    pub fn new(exact: &[[String; 2]], parents_of_silent_children: &[[[String; 2]; 2]]) -> Self {
        let hash_of = |names: &[String; 2]| table_hash(names.each_ref());
        let mut silent_children = BTreeMap::<u64, Vec<u64>>::new();
        for [parent, child] in parents_of_silent_children {
            silent_children.entry(hash_of(parent)).or_default().push(hash_of(child));
        }
        Self {
            exact: exact.iter().map(hash_of).collect(),
            silent_children,
            children_of_many_parents: BTreeSet::new(),
            children: BTreeMap::new(),
        }
    }

    /// Takes the [referenced columns](synod_mariadb_audit::referenced_columns).
    pub fn with_children(mut self, columns: &[[String; 5]]) -> Self {
        for [database, parent, column, child_database, child] in columns {
            let children = self.children.entry(table_hash([database, parent])).or_default();
            children.push((column.clone(), table_hash([child_database, child])));
        }
        self
    }

    pub fn with_children_of_many_parents(self, children: &[[String; 2]]) -> Self {
        Self {
            children_of_many_parents: children.iter().map(|it| table_hash(it.each_ref())).collect(),
            ..self
        }
    }
}

pub struct Conflicts {
    /// For each slot, the last position that wrote it, and the last that touched it at all.
    slots: Vec<[u64; 2]>,
    /// The last position that conflicts with everything.
    barrier: Position,
    /// The last schema change, or the start.
    catalog: Position,
    /// Is `None` until the catalog has been read since then.
    tables: Option<Tables>,
}

impl Conflicts {
    /// Nothing is known about the keys up to `start`.
    pub fn new(start: Position) -> Self {
        Self { slots: vec![[0; 2]; SLOTS], barrier: start, catalog: start, tables: None }
    }

    /// A schema change has ended at `position`.
    pub fn change_schema(&mut self, position: Position) {
        (self.barrier, self.catalog, self.tables) = (position, position, None);
    }

    /// The version of the catalog, if that has yet to be read.
    pub fn unread_catalog(&self) -> Option<Position> {
        self.tables.is_none().then_some(self.catalog)
    }

    /// Takes what was read from that version, unless there is a newer one by now.
    pub fn set_tables(&mut self, catalog: Position, tables: Tables) {
        if catalog == self.catalog {
            self.tables = Some(tables);
        }
    }

    /// Whether a foreign key of the table may refer to a key that is not unique.
    pub fn may_have_many_parents(&self, child: u64) -> bool {
        self.tables.as_ref().is_none_or(|tables| tables.children_of_many_parents.contains(&child))
    }

    /// Records the transaction at `position`, and returns the last earlier one that it conflicts with.
    /// `has_removed` says whether it may have removed a value from a table's column.
    pub fn add(
        &mut self,
        position: Position,
        keys: &Keys,
        has_removed: impl Fn(u64, &String) -> bool,
    ) -> Position {
        let Some(tables) = self.tables.as_ref().filter(|_| !keys.is_serial) else {
            self.barrier = position;
            return position.previous();
        };
        let uses = keys
            .keys
            .iter()
            .map(|key| (key.slot(), key.is_write && !(key.is_of_table && tables.exact.contains(&key.hash))));
        let conflict = |(slot, is_write): (usize, bool)| self.slots[slot][usize::from(is_write)];
        let written_tables = keys.keys.iter().filter(|key| key.is_of_table && key.is_write);
        let children = written_tables.filter_map(|key| tables.silent_children.get(&key.hash)).flatten();
        // A child that had no parent has named none as it went, and this transaction's may have come since.
        let bereaved = keys.written.iter().flat_map(|parent| {
            let columns = tables.children.get(parent).into_iter().flatten();
            columns.filter(|(column, _)| has_removed(*parent, column)).map(|(_, child)| child)
        });
        let awaited = uses.clone().chain(children.chain(bereaved).map(|&child| (slot_of(child), true)));
        let depends_on = awaited.map(conflict).fold(self.barrier.0, u64::max);
        for (slot, is_write) in uses {
            let [written, touched] = &mut self.slots[slot];
            *touched = position.0;
            if is_write {
                *written = position.0;
            }
        }
        Position(depends_on)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_wait_for_writers_and_writers_for_both() {
        let (mut conflicts, mut position) = (Conflicts::new(Position(10)), Position(10));
        conflicts.set_tables(position, Tables::new(&[["bank".into(), "exact".into()]], &[]));
        let mut add = |touched: &[(&str, bool)]| {
            let mut keys = Keys::default();
            for (key, is_write) in touched {
                let (table, row) = key.split_once('.').unwrap_or(("exact", key));
                keys.add(
                    ["bank", table, row].map(str::as_bytes).into_iter().filter(|it| !it.is_empty()),
                    *is_write,
                );
            }
            position = position.next();
            conflicts.add(position, &keys, |_, _| false).0
        };
        assert_eq!(add(&[("a", true), ("a", true)]), 10);
        assert_eq!(add(&[("a", false)]), 11);
        assert_eq!(add(&[("a", false), ("b", true)]), 11);
        assert_eq!(add(&[("a", true)]), 13);
        assert_eq!(add(&[("c", true)]), 10);
        assert_eq!(add(&[("d", true); MAX_KEYS + 1]), 15);
        assert_eq!(add(&[("e", true)]), 16);
        assert_eq!(add(&[("text.a", true)]), 16);
        assert_eq!(add(&[("text.b", true)]), 18);
        assert_eq!(add(&[("exact.", true)]), 17);
        assert_eq!(add(&[("f", true)]), 20);
    }
}
