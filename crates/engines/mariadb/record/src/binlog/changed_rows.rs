//! Walks the rows of a write set one at a time, and decodes no value that is not asked for.

use std::collections::HashMap;
use std::fmt::Write;
use std::rc::Rc;

use serde_json::Value as Json;

use super::cursor::{Cursor, bit};
use super::table::{Kind, Table};
use super::text::BINARY;
use super::{DELETE_ROWS, Event, TABLE_ID_BYTES, TABLE_MAP, UPDATE_ROWS, WRITE_ROWS, events, value};

/// No index has more of a string than this.
const MAX_KEY_BYTES: usize = 3072;

/// The events cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

/// The rows that a write set changes, in the order in which the server applies them.
pub struct ChangedRows<'a> {
    events: Box<dyn Iterator<Item = Option<Event<'a>>> + 'a>,
    /// The last table map that had each table ID.
    maps: HashMap<u64, &'a [u8]>,
    /// The maps that have been decoded. Each statement repeats its tables' maps, and decoding one is slow.
    tables: HashMap<&'a [u8], Rc<Table<'a>>>,
    event: Option<RowsEvent<'a>>,
}

/// What is left of one rows event.
struct RowsEvent<'a> {
    table: Rc<Table<'a>>,
    /// Which columns its before images and its after images have, if it has such images.
    present: [Option<&'a [u8]>; 2],
    rest: Cursor<'a>,
}

/// One insert, update or deletion.
pub struct ChangedRow<'a> {
    pub(super) table: Rc<Table<'a>>,
    /// The row before the change and after it, if there is one.
    pub(super) images: [Option<PackedImage<'a>>; 2],
}

#[derive(Clone, Copy)]
pub(super) struct PackedImage<'a> {
    pub present: &'a [u8],
    pub bytes: &'a [u8],
}

/// The packed value of each of a row's columns. `None` is NULL, or a column that the image lacks.
pub type RowValues<'a> = Vec<Option<&'a [u8]>>;

impl<'a> ChangedRows<'a> {
    /// Those of the write set with these events.
    pub fn of(write_set: &'a [u8]) -> Self {
        Self::in_events(events(write_set))
    }

    pub(super) fn in_events(events: impl Iterator<Item = Option<Event<'a>>> + 'a) -> Self {
        Self { events: Box::new(events), maps: HashMap::new(), tables: HashMap::new(), event: None }
    }

    /// The next row, if any is left.
    pub fn next_row(&mut self) -> Result<Option<ChangedRow<'a>>, Malformed> {
        while self.event.as_ref().is_none_or(|event| event.rest.is_empty()) {
            let Some(event) = self.events.next() else { return Ok(None) };
            event.and_then(|event| self.enter(event)).ok_or(Malformed)?;
        }
        let RowsEvent { table, present, rest } = self.event.as_mut().expect("the loop has found one");
        let (left, mut images) = (rest.0.len(), [None; 2]);
        for (image, present) in images.iter_mut().zip(*present) {
            let Some(present) = present else { continue };
            let bytes = read_image(table, present, rest, |_, _| {}).ok_or(Malformed)?;
            *image = Some(PackedImage { present, bytes });
        }
        if rest.0.len() == left {
            return Err(Malformed);
        }
        Ok(Some(ChangedRow { table: table.clone(), images }))
    }

    fn enter(&mut self, event: Event<'a>) -> Option<()> {
        let mut body = Cursor(event.body);
        if event.kind == TABLE_MAP {
            self.maps.insert(body.little(TABLE_ID_BYTES)?, event.body);
        } else if [WRITE_ROWS, UPDATE_ROWS, DELETE_ROWS].contains(&event.kind) {
            let map = *self.maps.get(&body.little(TABLE_ID_BYTES)?)?;
            if !self.tables.contains_key(map) {
                self.tables.insert(map, Table::decode(Cursor(map))?.into());
            }
            let _flags = body.take(2)?;
            let bitmap_bytes = body.packed()?.div_ceil(8);
            let mut bitmap_if =
                |is_there| if is_there { body.take(bitmap_bytes).map(Some) } else { Some(None) };
            let present = [bitmap_if(event.kind != WRITE_ROWS)?, bitmap_if(event.kind != DELETE_ROWS)?];
            self.event = Some(RowsEvent { table: self.tables[map].clone(), present, rest: body });
        }
        Some(())
    }
}

impl<'a> ChangedRow<'a> {
    /// The names of its database and its table.
    pub fn table(&self) -> [&str; 2] {
        self.table.names()
    }

    /// The row before the change and after it, if there is one.
    pub fn values(&self) -> [Option<RowValues<'a>>; 2] {
        self.images.map(|image| {
            let (image, mut values) = (image?, vec![None; self.table.columns.len()]);
            read_image(&self.table, image.present, &mut Cursor(image.bytes), |index, it| values[index] = it)?;
            Some(values)
        })
    }

    /// One of its [values](Self::values) in SQL, for finding its place in an index. A long string is cut short, and a
    /// `TIMESTAMP` is in UTC.
    pub fn literal(&self, column: usize, packed: &[u8]) -> Option<String> {
        let (column, mut packed) = (self.table.columns.get(column)?, Cursor(packed));
        Some(match column.kind {
            Kind::Enum(bytes) | Kind::Set(bytes) => packed.little(bytes)?.to_string(),
            Kind::Fixed(_) | Kind::Varying { .. } => {
                let bytes = value::skip(column.kind, &mut packed)?;
                let length = match column.kind {
                    Kind::Fixed(size) if column.collation == BINARY => size,
                    _ => bytes.len().min(MAX_KEY_BYTES),
                };
                // The server takes these bytes in the character set of the column that they are compared with.
                let mut text = String::from("X'");
                for byte in bytes.iter().chain(std::iter::repeat(&0)).take(length) {
                    write!(text, "{byte:02x}").ok()?;
                }
                text + "'"
            }
            kind => match value::decode(column, &mut packed)? {
                Json::String(digits) if matches!(kind, Kind::Decimal { .. }) => digits,
                Json::String(time) => format!("'{time}'"),
                number => number.to_string(),
            },
        })
    }
}

/// Takes one image off `rows` and returns its bytes. `visit` gets each column's index, and its value unless it is NULL.
pub(super) fn read_image<'a>(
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
