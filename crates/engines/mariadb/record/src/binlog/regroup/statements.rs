//! Takes a job's write sets apart into statements and rows.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{KeyEnd, TableKeys};
use crate::binlog::cursor::{Cursor, bit};
use crate::binlog::table::{Kind, Table};
use crate::binlog::{
    DELETE_ROWS, ENDS_STATEMENT, Event, REMARKS, TABLE_ID_BYTES, TABLE_MAP, UPDATE_ROWS, WRITE_ROWS,
    next_event, value, whole_rows,
};

#[derive(Default)]
pub(super) struct Statements<'a> {
    pub list: Vec<Statement<'a>>,
    pub tables: Vec<MappedTable<'a>>,
    /// The inserts and the plain updates.
    pub rows: Vec<Row<'a>>,
    /// For each rows event, its place in `tables`.
    written: Vec<usize>,
    /// The hashes of the values that the rows have at the ends of foreign keys.
    values: Vec<u64>,
    /// The columns of the images that were read last, before and after. `None` is NULL.
    images: [Vec<Option<&'a [u8]>>; 2],
}

pub(super) struct Statement<'a> {
    pub bytes: &'a [u8],
    pub rows: Range<usize>,
    written: Range<usize>,
}

pub(super) struct MappedTable<'a> {
    pub map: Event<'a>,
    pub kinds: Vec<Kind>,
    pub keys: Arc<TableKeys>,
    /// Whether the job has a change of it that cannot move.
    has_other_change: bool,
}

#[derive(Clone)]
pub(super) struct Row<'a> {
    /// A place in [`Statements::tables`].
    pub table: usize,
    /// A hash of its table and its primary key.
    pub key: u64,
    pub before: Option<&'a [u8]>,
    pub after: &'a [u8],
    /// The [values](Statements::values) by which children may refer to it.
    pub referenced: Range<usize>,
    /// For an insert, those by which it refers to its parents.
    pub references: Range<usize>,
}

impl<'a> Statements<'a> {
    pub fn read(
        write_sets: impl IntoIterator<Item = &'a [u8]>,
        mut keys_of: impl FnMut([&str; 2]) -> Option<Arc<TableKeys>>,
    ) -> Option<Self> {
        let (mut all, mut ids) = (Self::default(), Vec::new());
        for write_set in write_sets {
            let mut rest = Cursor(write_set);
            while !rest.is_empty() {
                ids.clear();
                all.read_statement(&mut rest, &mut ids, &mut keys_of)?;
            }
        }
        Some(all)
    }

    /// `ids` is room for the ID and the place of each table that the statement maps.
    fn read_statement(
        &mut self,
        rest: &mut Cursor<'a>,
        ids: &mut Vec<(u64, usize)>,
        keys_of: &mut impl FnMut([&str; 2]) -> Option<Arc<TableKeys>>,
    ) -> Option<()> {
        let (start, rows, written) = (rest.0, self.rows.len(), self.written.len());
        loop {
            let event = next_event(rest, &mut 0)?;
            let mut body = Cursor(event.body);
            match event.kind {
                TABLE_MAP => ids.push((body.little(TABLE_ID_BYTES)?, self.place_of(event, keys_of)?)),
                WRITE_ROWS | UPDATE_ROWS | DELETE_ROWS => {
                    let id = body.little(TABLE_ID_BYTES)?;
                    let &(_, table) = ids.iter().rfind(|(other, _)| *other == id)?;
                    self.written.push(table);
                    self.tables[table].has_other_change |= self.read_rows(table, event.kind, body).is_none();
                    if body.little(2)? & ENDS_STATEMENT != 0 {
                        break;
                    }
                }
                kind if REMARKS.contains(&kind) => {}
                _ => return None,
            }
        }
        self.list.push(Statement {
            bytes: &start[..start.len() - rest.0.len()],
            rows: rows..self.rows.len(),
            written: written..self.written.len(),
        });
        Some(())
    }

    fn place_of(
        &mut self,
        map: Event<'a>,
        keys_of: &mut impl FnMut([&str; 2]) -> Option<Arc<TableKeys>>,
    ) -> Option<usize> {
        let is_same = |it: &MappedTable| it.map.body[TABLE_ID_BYTES..] == map.body[TABLE_ID_BYTES..];
        self.tables.iter().position(is_same).or_else(|| {
            let table = Table::decode(Cursor(map.body))?;
            // One table has two maps if an operator has changed how much those say.
            let keys =
                keys_of(table.names()).filter(|keys| self.tables.iter().all(|it| it.keys.id != keys.id))?;
            let kinds = table.columns.iter().map(|column| column.kind).collect();
            self.tables.push(MappedTable { map, kinds, keys, has_other_change: false });
            Some(self.tables.len() - 1)
        })
    }

    /// Gives `None` at the first row that cannot move.
    fn read_rows(&mut self, table: usize, kind: u8, mut body: Cursor<'a>) -> Option<()> {
        let (MappedTable { kinds, keys, .. }, [old, new]) = (&self.tables[table], &mut self.images);
        let columns = keys.columns.as_ref().filter(|it| it.count == kinds.len() && kind != DELETE_ROWS)?;
        whole_rows::skip_head(kind, kinds.len(), &mut body)?;
        while !body.is_empty() {
            let before = if kind == UPDATE_ROWS { Some(read_image(kinds, &mut body, old)?) } else { None };
            let after = read_image(kinds, &mut body, new)?;
            if before.is_some() && columns.guarded.iter().any(|&place| old[place] != new[place]) {
                return None;
            }
            let mut note = |ends: &[KeyEnd]| {
                let start = self.values.len();
                self.values.extend(ends.iter().filter_map(|end| hash(end.id, &end.columns, new)));
                start..self.values.len()
            };
            let referenced = note(&columns.referenced);
            let references = note(if before.is_none() { &columns.references } else { &[] });
            let key = hash(keys.id, &columns.primary, new)?;
            self.rows.push(Row { table, key, before, after, referenced, references });
        }
        Some(())
    }

    /// The places of the tables that a statement writes.
    pub fn tables_of(&self, statement: &Statement) -> &[usize] {
        &self.written[statement.written.clone()]
    }

    pub fn values(&self, range: &Range<usize>) -> impl Iterator<Item = u64> {
        self.values[range.clone()].iter().copied()
    }

    pub fn fixed_tables(&self) -> HashSet<u64> {
        let mut fixed = HashSet::new();
        for MappedTable { keys, .. } in self.tables.iter().filter(|table| table.has_other_change) {
            fixed.extend([keys.id].iter().chain(&keys.parents).chain(&keys.children));
        }
        // A statement stays whole, so it fixes all of its tables if it names one that is fixed.
        let mut spread = 0;
        while std::mem::replace(&mut spread, fixed.len()) < fixed.len() {
            for statement in &self.list {
                let ids = self.tables_of(statement).iter().map(|&table| self.tables[table].keys.id);
                if ids.clone().any(|id| fixed.contains(&id)) {
                    fixed.extend(ids);
                }
            }
        }
        fixed
    }
}

/// Takes one image off `rows`, and leaves its columns in `values`.
fn read_image<'a>(
    kinds: &[Kind],
    rows: &mut Cursor<'a>,
    values: &mut Vec<Option<&'a [u8]>>,
) -> Option<&'a [u8]> {
    let start = rows.0;
    let nulls = rows.take(kinds.len().div_ceil(8))?;
    values.clear();
    for (place, &kind) in kinds.iter().enumerate() {
        values.push(if bit(nulls, place) { None } else { Some(value::skip(kind, rows)?) });
    }
    Some(&start[..start.len() - rows.0.len()])
}

/// Gives `None` if one of those columns is NULL.
fn hash(seed: u64, columns: &[usize], values: &[Option<&[u8]>]) -> Option<u64> {
    columns.iter().try_fold(seed, |seed, &place| Some(xxh3_64_with_seed(values[place]?, seed)))
}
