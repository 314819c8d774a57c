//! Sums up many write sets, so that each row is written once, with its last version.

use std::collections::{BTreeMap, HashMap};

use super::cursor::{Cursor, bit};
use super::table::{Kind, Table};
use super::table_map::content_of;
use super::{
    DELETE_ROWS, ENDS_STATEMENT, Event, REMARKS, TABLE_ID_BYTES, TABLE_MAP, UPDATE_ROWS, WRITE_ROWS, encode,
    events, value, whole_rows,
};

/// The combined effect of write sets, between which no table's definition changes.
pub struct NetChanges<'a> {
    independent: &'a [[String; 2]],
    tables: Vec<NetTable<'a>>,
    /// Which of `tables` each table map describes, if any. The key leaves out the ID, which varies.
    maps: HashMap<&'a [u8], Option<usize>>,
    /// Whether a write set has found a row otherwise than an earlier one left it. A sum would hide that from the applier.
    has_break: bool,
}

struct NetTable<'a> {
    map: Event<'a>,
    table: Table<'a>,
    /// By primary key, roughly in InnoDB's order, in which it writes them fastest.
    rows: BTreeMap<Vec<u8>, NetRow<'a>>,
}

struct NetRow<'a> {
    /// The row before all the write sets, if it existed.
    before: Option<&'a [u8]>,
    /// The last version that they name.
    last: &'a [u8],
    is_deleted: bool,
}

/// A version of a row that appears or vanishes. An update is one of each, and so may change the key.
struct Step<'a> {
    table: usize,
    key: Vec<u8>,
    image: &'a [u8],
    vanishes: bool,
}

impl<'a> NetChanges<'a> {
    /// `independent` has the databases and names of the tables whose rows may be written in any order, and whose keys
    /// are equal only if their bytes are.
    pub fn new(independent: &'a [[String; 2]]) -> Self {
        Self { independent, tables: Vec::new(), maps: HashMap::new(), has_break: false }
    }

    /// Adds the next write set. Returns false, and adds nothing, if it does more than change rows of those tables.
    pub fn add(&mut self, write_set: &'a [u8]) -> bool {
        let Some(steps) = self.steps(write_set) else { return false };
        for Step { table, key, image, vanishes } in steps {
            let first = NetRow { before: vanishes.then_some(image), last: image, is_deleted: !vanishes };
            let row = self.tables[table].rows.entry(key).or_insert(first);
            let follows = if vanishes { !row.is_deleted && row.last == image } else { row.is_deleted };
            self.has_break |= !follows;
            row.last = image;
            row.is_deleted = vanishes;
        }
        true
    }

    /// Write sets of about `bytes` each that have the same effect, and share no row. There are none if those that
    /// were added do not follow from each other, and so must be applied as they are.
    pub fn take(&mut self, bytes: usize) -> Vec<Vec<u8>> {
        if std::mem::take(&mut self.has_break) {
            self.tables.iter_mut().for_each(|table| table.rows.clear());
        }
        let mut write_sets = Vec::new();
        for table in &mut self.tables {
            let mut rows = std::mem::take(&mut table.rows).into_values().peekable();
            while rows.peek().is_some() {
                let [mut written, mut updated, mut deleted] = [const { Vec::new() }; 3];
                while written.len() + updated.len() + deleted.len() < bytes
                    && let Some(NetRow { before, last, is_deleted }) = rows.next()
                {
                    match before {
                        // Even a row that is deleted again is written, for it advances `AUTO_INCREMENT`.
                        None => written.extend_from_slice(last),
                        Some(before) if !is_deleted => updated.extend([before, last].into_iter().flatten()),
                        Some(_) => {}
                    }
                    if is_deleted {
                        deleted.extend_from_slice(before.unwrap_or(last));
                    }
                }
                let kinds = [(WRITE_ROWS, written), (UPDATE_ROWS, updated), (DELETE_ROWS, deleted)];
                let kinds = kinds.into_iter().filter(|(_, images)| !images.is_empty());
                write_sets
                    .push(kinds.map(|(kind, it)| table.statement(kind, &it)).collect::<Vec<_>>().concat());
            }
        }
        write_sets
    }

    fn steps(&mut self, write_set: &'a [u8]) -> Option<Vec<Step<'a>>> {
        let (mut steps, mut ids) = (Vec::new(), Vec::new());
        for event in events(write_set) {
            let event = event?;
            let mut body = Cursor(event.body);
            match event.kind {
                TABLE_MAP => ids.push((body.take(TABLE_ID_BYTES)?, self.table_of(event)?)),
                WRITE_ROWS | UPDATE_ROWS | DELETE_ROWS => {
                    let id = body.take(TABLE_ID_BYTES)?;
                    let table = ids.iter().rfind(|(other, _)| *other == id)?.1;
                    self.tables[table].read_rows(event.kind, body, table, &mut steps)?;
                }
                kind if REMARKS.contains(&kind) => {}
                _ => return None,
            }
        }
        Some(steps)
    }

    fn table_of(&mut self, map: Event<'a>) -> Option<usize> {
        *self.maps.entry(&map.body[TABLE_ID_BYTES..]).or_insert_with(|| {
            let table = Table::decode(Cursor(map.body)).filter(|table| !table.key.is_empty())?;
            // With a dot in either name, two tables could pass for one.
            let names = table.name.split_once('.').filter(|(_, name)| !name.contains('.'))?;
            self.independent.iter().find(|[database, name]| names == (database, name))?;
            let index =
                self.tables.iter().position(|known| known.table.name == table.name).unwrap_or_else(|| {
                    self.tables.push(NetTable { map, table, rows: BTreeMap::new() });
                    self.tables.len() - 1
                });
            // A sum has one map, and would hide from the applier that these rows were written for another.
            (content_of(self.tables[index].map.body) == content_of(map.body)).then_some(index)
        })
    }
}

impl<'a> NetTable<'a> {
    fn read_rows(
        &self,
        kind: u8,
        mut body: Cursor<'a>,
        table: usize,
        steps: &mut Vec<Step<'a>>,
    ) -> Option<()> {
        whole_rows::skip_head(kind, self.table.columns.len(), &mut body)?;
        while !body.is_empty() {
            for &vanishes in images_in(kind) {
                let start = body.0;
                let key = self.read_key(&mut body)?;
                steps.push(Step { table, key, image: &start[..start.len() - body.0.len()], vanishes });
            }
        }
        Some(())
    }

    /// Passes over one image of a row.
    fn read_key(&self, body: &mut Cursor<'a>) -> Option<Vec<u8>> {
        let (Table { columns, key, .. }, mut found) = (&self.table, Vec::new());
        let nulls = body.take(columns.len().div_ceil(8))?;
        for (index, column) in columns.iter().enumerate().filter(|(index, _)| !bit(nulls, *index)) {
            let value = value::skip(column.kind, body)?;
            match column.kind {
                _ if !key.contains(&index) => {}
                Kind::Integer(_) => found.extend(value.iter().rev()),
                // The log drops a `BINARY` value's padding.
                Kind::Fixed(size) => found.extend(value.iter().chain(std::iter::repeat(&0)).take(size)),
                _ => return None,
            }
        }
        Some(found)
    }

    /// The table's map, and one event with `images`.
    fn statement(&self, kind: u8, images: &[u8]) -> Vec<u8> {
        let id = &self.map.body[..TABLE_ID_BYTES];
        let rows = [&whole_rows::head(id, ENDS_STATEMENT, kind, self.table.columns.len()), images].concat();
        [encode(self.map.time, TABLE_MAP, self.map.body), encode(self.map.time, kind, &rows)].concat()
    }
}

/// For each image that a row has in such an event, whether that version vanishes.
fn images_in(kind: u8) -> &'static [bool] {
    match kind {
        WRITE_ROWS => &[false],
        UPDATE_ROWS => &[true, false],
        _ => &[true],
    }
}
