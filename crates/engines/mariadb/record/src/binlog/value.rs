//! One value of a row, as JSON. Whatever JSON's numbers would round, such as a `DECIMAL`, is a string.

use std::io::Read;

use flate2::bufread::{DeflateDecoder, ZlibDecoder};
use serde_json::Value as Json;

use super::cursor::Cursor;
use super::table::{Column, Kind};
use super::text::{self, BINARY};
use super::{decimal, temporal};

pub(super) fn decode(column: &Column<'_>, row: &mut Cursor<'_>) -> Option<Json> {
    let text = |bytes: &[u8]| text::decode(bytes, column.collation);
    Some(match column.kind {
        Kind::Integer(bytes) if column.is_unsigned => row.little(bytes)?.into(),
        Kind::Integer(bytes) => {
            let spare_bits = 64 - 8 * bytes;
            ((row.little(bytes)? << spare_bits).cast_signed() >> spare_bits).into()
        }
        // By way of text, because widening would print 0.1 as 0.10000000149011612.
        Kind::Float => f32::from_bits(row.little(4)? as u32).to_string().parse::<f64>().ok()?.into(),
        Kind::Double => f64::from_bits(row.little(8)?).into(),
        Kind::Decimal { precision, scale } => decimal::decode(row, precision, scale)?.into(),
        Kind::Year => row.little(1).map(|year| if year == 0 { 0 } else { 1900 + year })?.into(),
        Kind::Bits(bytes) => row.big(bytes)?.into(),
        Kind::Date => temporal::date(row)?.into(),
        Kind::Time { digits } => temporal::time(row, digits)?.into(),
        Kind::DateTime { digits } => temporal::date_time(row, digits)?.into(),
        Kind::Timestamp { digits } => temporal::timestamp(row, digits)?.into(),
        Kind::Enum(bytes) | Kind::Set(bytes) if column.labels.is_empty() => row.little(bytes)?.into(),
        Kind::Enum(bytes) => match row.little(bytes)? as usize {
            0 => "".into(),
            number => text(column.labels.get(number - 1)?),
        },
        Kind::Set(bytes) => {
            let members = row.little(bytes)?;
            let labels = column.labels.iter().zip(0..64).filter(|(_, index)| members >> index & 1 == 1);
            labels.map(|(label, _)| text(label)).collect()
        }
        Kind::Fixed(size) => {
            let mut bytes = row.counted(if size > 255 { 2 } else { 1 })?.to_vec();
            if column.collation == BINARY {
                bytes.resize(size, 0);
            }
            text(&bytes)
        }
        Kind::Varying { length_bytes, is_compressed: false } => text(row.counted(length_bytes)?),
        Kind::Varying { length_bytes, is_compressed: true } => text(&expand(row.counted(length_bytes)?)?),
    })
}

/// Passes over a value, and returns its bytes.
pub(super) fn skip<'a>(kind: Kind, row: &mut Cursor<'a>) -> Option<&'a [u8]> {
    match kind {
        Kind::Integer(bytes) | Kind::Bits(bytes) | Kind::Enum(bytes) | Kind::Set(bytes) => row.take(bytes),
        Kind::Float => row.take(4),
        Kind::Double => row.take(8),
        Kind::Decimal { precision, scale } => row.take(decimal::bytes(precision, scale)?),
        Kind::Year => row.take(1),
        Kind::Date => row.take(3),
        Kind::Time { digits } => row.take(3 + digits.div_ceil(2)),
        Kind::DateTime { digits } => row.take(5 + digits.div_ceil(2)),
        Kind::Timestamp { digits } => row.take(4 + digits.div_ceil(2)),
        Kind::Fixed(size) => row.counted(if size > 255 { 2 } else { 1 }),
        Kind::Varying { length_bytes, .. } => row.counted(length_bytes),
    }
}

/// The value of a `COMPRESSED` column. Its first byte says whether it really is compressed, whether zlib's
/// wrapper was left out, and how many bytes hold the original length.
fn expand(stored: &[u8]) -> Option<Vec<u8>> {
    let mut stored = Cursor(stored);
    let header = stored.byte().unwrap_or(0);
    if header >> 4 == 0 {
        return Some(stored.0.to_vec());
    }
    let (length, mut value) = (stored.big(usize::from(header & 7))?, Vec::new());
    let read = match header & 8 {
        0 => ZlibDecoder::new(stored.0).take(length).read_to_end(&mut value),
        _ => DeflateDecoder::new(stored.0).take(length).read_to_end(&mut value),
    };
    (read.ok()? as u64 == length).then_some(value)
}
