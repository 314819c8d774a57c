//! Change records: the payload of each transaction in the log.
//!
//! ```text
//! record  = version kind (rows | schema)
//! rows    = bytes(bytes(map)*) change*         a table map names a table and its columns
//! change  = bytes(key) image image             the row before, and the row after
//! image   = bytes(row), or no bytes for no row
//! schema  = a SchemaChange
//! ```
//!
//! A record stands alone: a reader needs no catalog and no earlier record. Applying one needs
//! only keys and after images, so a replica reads nothing. A key appears at most once in a record.

mod json;

pub use json::to_json;

use crate::data::varint;
use crate::{Fault, Row, SchemaChange, Table};

/// The version of this layout, and of those of keys, rows, table maps and schema changes.
const VERSION: u8 = 1;
const ROWS: u8 = 0;
const SCHEMA: u8 = 1;

pub(crate) enum ChangeRecord<'a> {
    Rows { table_maps: &'a [u8], changes: Changes<'a> },
    Schema(SchemaChange),
}

impl<'a> ChangeRecord<'a> {
    /// Reads the head of a record. [`Changes::is_whole`] checks the rest.
    pub fn decode(payload: &'a [u8]) -> Result<Self, Fault> {
        match payload {
            [VERSION, ROWS, rest @ ..] => {
                let mut rest = rest;
                let table_maps = varint::take_bytes(&mut rest).ok_or_else(malformed)?;
                Ok(Self::Rows { table_maps, changes: Changes(rest) })
            }
            [VERSION, SCHEMA, rest @ ..] => {
                postcard::from_bytes(rest).map(Self::Schema).map_err(|_| malformed())
            }
            [] | [VERSION, ..] => Err(malformed()),
            [version, ..] => Err(Fault::Incompatible(format!("a change record is of format {version}"))),
        }
    }
}

pub(crate) fn malformed() -> Fault {
    Fault::Incompatible("a transaction in the log is not a change record of a known format".into())
}

/// What one transaction did to one row.
pub(crate) struct Change<'a> {
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

#[derive(Clone)]
pub(crate) struct Changes<'a>(&'a [u8]);

impl<'a> Changes<'a> {
    /// The row changes of a record that is known to be well formed; none for a schema change.
    pub fn of(payload: &'a [u8]) -> Self {
        match ChangeRecord::decode(payload) {
            Ok(ChangeRecord::Rows { changes, .. }) => changes,
            _ => Self(&[]),
        }
    }

    /// Whether iterating would reach the end, and touch only rows of tables.
    pub fn is_whole(&self) -> bool {
        let mut changes = self.clone();
        changes.all(|change| change.key.first().is_some_and(|&byte| byte != 0)) && changes.0.is_empty()
    }
}

impl<'a> Iterator for Changes<'a> {
    type Item = Change<'a>;

    fn next(&mut self) -> Option<Change<'a>> {
        let mut rest = self.0;
        let key = varint::take_bytes(&mut rest)?;
        let mut image = || varint::take_bytes(&mut rest).map(|row| (!row.is_empty()).then_some(row));
        let change = Change { key, before: image()?, after: image()? };
        self.0 = rest;
        Some(change)
    }
}

/// Writes a record of row changes.
pub(crate) struct RowsRecord(Vec<u8>);

impl RowsRecord {
    /// Starts one that may change these tables, with room for `change_bytes` of changes.
    pub fn new<'a>(tables: impl Iterator<Item = &'a Table> + Clone, change_bytes: usize) -> Self {
        let table_maps = tables.map(Table::table_map);
        let map_bytes: usize = table_maps.clone().map(|table_map| prefixed_length(table_map.len())).sum();
        let mut out = Vec::with_capacity(2 + prefixed_length(map_bytes) + change_bytes);
        out.extend_from_slice(&[VERSION, ROWS]);
        varint::put(&mut out, map_bytes as u128);
        table_maps.for_each(|table_map| varint::put_bytes(&mut out, table_map));
        Self(out)
    }

    pub fn push(&mut self, key: &[u8], before: Option<&Row>, after: Option<&Row>) {
        varint::put_bytes(&mut self.0, key);
        for image in [before, after] {
            varint::put_bytes(&mut self.0, image.map_or(&[], Row::as_bytes));
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.0
    }
}

fn prefixed_length(length: usize) -> usize {
    length + (length | 1).ilog2() as usize / 7 + 1
}

pub(crate) fn encode_schema_change(change: &SchemaChange) -> Vec<u8> {
    postcard::to_extend(change, vec![VERSION, SCHEMA]).expect("plain data encodes")
}
