//! Change records: the payload of each transaction in the log.
//!
//! ```text
//! record  = version kind [bytes(bytes(map)*)] body        the maps are there if `kind` has its top bit set
//! body    = row changes | a SchemaChange | a Part
//! ```
//!
//! A store applies a record by itself, with no catalog. Other readers of the log
//! want names too, and find them in *table maps*, which a record carries only now and then: see
//! [`Stretch`]. A [`Decoder`] puts the two together.

mod changes;
mod decoder;
mod json;
mod part;
mod stretch;

pub(crate) use changes::{Change, Changes, RowsRecord};
pub use decoder::{Decoded, Decoder};
pub(crate) use part::Part;
pub(crate) use stretch::Stretch;

use synod_types::codec;

use crate::data::varint;
use crate::{Fault, SchemaChange};

/// The version of this layout, and of those of keys, rows, table maps and schema changes.
const VERSION: u8 = 2;

const ROWS: u8 = 0;
const SCHEMA: u8 = 1;
const PART: u8 = 2;
const HAS_TABLE_MAPS: u8 = 0x80;

pub(crate) enum ChangeRecord<'a> {
    Rows(Changes<'a>),
    Schema(SchemaChange),
    Part(Part<'a>),
}

impl<'a> ChangeRecord<'a> {
    /// Reads the head of a record. [`Changes::is_whole`] checks the rest.
    pub fn decode(payload: &'a [u8]) -> Result<Self, Fault> {
        let Envelope { kind, body, .. } = Envelope::open(payload)?;
        let record = match kind {
            ROWS => Some(Self::Rows(Changes::new(body))),
            SCHEMA => codec::decode(body).ok().map(Self::Schema),
            PART => Part::decode(body).map(Self::Part),
            _ => None,
        };
        record.ok_or_else(malformed)
    }
}

/// What records of all kinds have in common.
struct Envelope<'a> {
    kind: u8,
    table_maps: &'a [u8],
    body: &'a [u8],
}

impl<'a> Envelope<'a> {
    fn open(payload: &'a [u8]) -> Result<Self, Fault> {
        let (kind, mut body) = match payload {
            [VERSION, kind, body @ ..] => (kind, body),
            [] | [VERSION] => return Err(malformed()),
            [version, ..] => {
                return Err(Fault::Incompatible(format!("a change record is of format {version}")));
            }
        };
        let table_maps = match kind & HAS_TABLE_MAPS {
            0 => &[],
            _ => varint::take_bytes(&mut body).ok_or_else(malformed)?,
        };
        Ok(Self { kind: kind & !HAS_TABLE_MAPS, table_maps, body })
    }

    fn seal(&self) -> Vec<u8> {
        let mut payload = vec![VERSION, self.kind | HAS_TABLE_MAPS];
        varint::put_bytes(&mut payload, self.table_maps);
        payload.extend_from_slice(self.body);
        payload
    }
}

/// The row changes of a record that was sent in parts.
pub(crate) fn assembled_changes(record: &[u8]) -> Result<Changes<'_>, Fault> {
    match ChangeRecord::decode(record)? {
        ChangeRecord::Rows(changes) => Ok(changes),
        _ => Err(malformed()),
    }
}

pub(crate) fn malformed() -> Fault {
    Fault::Incompatible("a transaction in the log is not a change record of a known format".into())
}

pub(crate) fn encode_schema_change(change: &SchemaChange) -> Vec<u8> {
    codec::encode(&(VERSION, SCHEMA, change))
}
