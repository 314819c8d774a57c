//! The before images of a write set, for an applier to compare with the rows that it finds.

use std::collections::HashMap;

use super::cursor::{Cursor, bit};
use super::table::Table;
use super::{DELETE_ROWS, Event, TABLE_MAP, UPDATE_ROWS, events, value};

/// A value in a message is cut to this many characters.
const SHOWN_CHARACTERS: usize = 64;

/// Reads the before images in the order in which the server looks their rows up.
pub struct BeforeImages<'a> {
    events: Box<dyn Iterator<Item = Option<Event<'a>>> + 'a>,
    /// The last table map that had each table ID.
    maps: HashMap<u64, &'a [u8]>,
    /// The maps that have been decoded. Each statement repeats its tables' maps, and decoding one is slow.
    tables: HashMap<&'a [u8], Table<'a>>,
    rows: Option<Rows<'a>>,
}

/// What is left of one rows event.
struct Rows<'a> {
    map: &'a [u8],
    /// Which columns its before images have, and for an update, its after images.
    in_before: &'a [u8],
    in_after: Option<&'a [u8]>,
    rest: Cursor<'a>,
}

/// A row as the primary had it, before it changed or deleted it.
pub struct BeforeImage<'a> {
    table: &'a Table<'a>,
    present: &'a [u8],
    bytes: &'a [u8],
}

/// A column in which a stored row differs from its before image.
pub struct ColumnDifference<'a> {
    /// The column's name.
    pub column: &'a str,
    /// The value in the log, as text.
    pub logged: String,
    /// The stored value, as text.
    pub stored: String,
}

/// The events cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

impl<'a> BeforeImages<'a> {
    /// Those of the write set with these events.
    pub fn of(write_set: &'a [u8]) -> Self {
        Self { events: Box::new(events(write_set)), maps: HashMap::new(), tables: HashMap::new(), rows: None }
    }

    /// The next before image, if any is left.
    pub fn next_image(&mut self) -> Result<Option<BeforeImage<'_>>, Malformed> {
        while self.rows.as_ref().is_none_or(|rows| rows.rest.is_empty()) {
            let Some(event) = self.events.next() else { return Ok(None) };
            event.and_then(|event| self.enter(event)).ok_or(Malformed)?;
        }
        let rows = self.rows.as_mut().expect("the loop has found some");
        let table = &self.tables[rows.map];
        let bytes = read_image(table, rows.in_before, &mut rows.rest, |_, _| {}).ok_or(Malformed)?;
        if let Some(present) = rows.in_after {
            read_image(table, present, &mut rows.rest, |_, _| {}).ok_or(Malformed)?;
        }
        Ok(Some(BeforeImage { table, present: rows.in_before, bytes }))
    }

    fn enter(&mut self, event: Event<'a>) -> Option<()> {
        let mut body = Cursor(event.body);
        if event.kind == TABLE_MAP {
            self.maps.insert(body.little(6)?, event.body);
        } else if [UPDATE_ROWS, DELETE_ROWS].contains(&event.kind) {
            let map = *self.maps.get(&body.little(6)?)?;
            if !self.tables.contains_key(map) {
                self.tables.insert(map, Table::decode(Cursor(map))?);
            }
            let _flags = body.take(2)?;
            let bitmap_bytes = body.packed()?.div_ceil(8);
            let in_before = body.take(bitmap_bytes)?;
            let in_after = if event.kind == UPDATE_ROWS { Some(body.take(bitmap_bytes)?) } else { None };
            // In a table without a key, the server itself finds each row by all of its columns.
            if !self.tables[map].key.is_empty() {
                self.rows = Some(Rows { map, in_before, in_after, rest: body });
            }
        }
        Some(())
    }
}

impl BeforeImage<'_> {
    /// The names of its database and its table.
    pub fn table(&self) -> [&str; 2] {
        self.table.names()
    }

    /// Names the row by its key, as in `bank.accounts, row id = 7`.
    pub fn row(&self) -> String {
        let values = self.values(self.present, self.bytes).unwrap_or_default();
        let parts = self.table.key.iter().filter_map(|index| {
            let value = self.show(*index, (*values.get(index)?)?);
            Some(format!("{} = {value}", self.table.columns[*index].name))
        });
        format!("{}, row {}", self.table.name, parts.collect::<Vec<_>>().join(", "))
    }

    /// The columns in which `stored`, an image with all of the table's columns, differs from this one.
    pub fn differences(&self, stored: &[u8]) -> Result<Vec<ColumnDifference<'_>>, Malformed> {
        if stored == self.bytes {
            return Ok(Vec::new());
        }
        let all = vec![u8::MAX; self.table.columns.len().div_ceil(8)];
        let logged = self.values(self.present, self.bytes).ok_or(Malformed)?;
        let stored = self.values(&all, stored).ok_or(Malformed)?;
        let mut differences = Vec::new();
        for (index, column) in self.table.columns.iter().enumerate() {
            if let Some(&logged) = logged.get(&index)
                && logged != stored[&index]
            {
                differences.push(ColumnDifference {
                    column: &column.name,
                    logged: logged.map_or("NULL".into(), |value| self.show(index, value)),
                    stored: stored[&index].map_or("NULL".into(), |value| self.show(index, value)),
                });
            }
        }
        Ok(differences)
    }

    /// The values of a whole image, by the index of their column. `None` is NULL.
    fn values<'i>(&self, present: &[u8], image: &'i [u8]) -> Option<HashMap<usize, Option<&'i [u8]>>> {
        let mut values = HashMap::new();
        let read = read_image(self.table, present, &mut Cursor(image), |index, value| {
            values.insert(index, value);
        })?;
        (read.len() == image.len()).then_some(values)
    }

    fn show(&self, index: usize, bytes: &[u8]) -> String {
        let value = value::decode(&self.table.columns[index], &mut Cursor(bytes));
        value.map_or("?".into(), |value| value.to_string().chars().take(SHOWN_CHARACTERS).collect())
    }
}

/// Takes one image off `rows` and returns its bytes. `visit` gets each column's index, and its value unless it is NULL.
fn read_image<'a>(
    table: &Table<'_>,
    present: &[u8],
    rows: &mut Cursor<'a>,
    mut visit: impl FnMut(usize, Option<&'a [u8]>),
) -> Option<&'a [u8]> {
    let start = rows.0;
    let columns = table.columns.iter().enumerate().filter(|(index, _)| bit(present, *index));
    let nulls = rows.take(columns.clone().count().div_ceil(8))?;
    for (place, (index, column)) in columns.enumerate() {
        if bit(nulls, place) {
            visit(index, None);
        } else {
            let rest = rows.0;
            value::skip(column.kind, rows)?;
            visit(index, Some(&rest[..rest.len() - rows.0.len()]));
        }
    }
    Some(&start[..start.len() - rows.0.len()])
}
