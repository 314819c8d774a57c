//! Entries as the segment files see them: records indexed by slot and keyed by position.

use std::io;

use synod_segments::{Point, Record, Span};
use synod_types::{Base, Batch, Entry, codec};

/// The point at which every history starts. The founding membership has a slot but no entry.
pub const FOUNDING: Point = Point { index: Base::FOUNDING_SLOT.0, key: 0 };

/// The stretch of the log that one entry takes.
pub fn span_of(entry: &Entry) -> Span {
    let before = entry.position.0.saturating_sub(entry.batch().map_or(0, Batch::count));
    Span {
        after: Point { index: entry.slot.previous().0, key: before },
        through: Point { index: entry.slot.0, key: entry.position.0 },
    }
}

pub(crate) fn end_of(base: &Base) -> Point {
    Point { index: base.slot.0, key: base.tip.position.0 }
}

pub(crate) fn encode(entry: &Entry, buffer: &mut Vec<u8>) {
    codec::encode_into(entry, buffer);
}

/// Decodes a record. Returns `None` if it is not an entry, or not the entry for that place in the log.
/// Decoding a batch checks its running checksum again. An entry that is too new is an error, and not damage.
pub(crate) fn decode(record: &Record) -> io::Result<Option<Entry>> {
    Ok(codec::decode_stored(&record.payload)?.filter(|entry| span_of(entry) == record.span))
}
