//! Values, and the two forms that rows take: text for queries, binary for prepared statements.

use std::fmt;

use bytes::BufMut;

use crate::{Column, Malformed, PutField, Reader, column_flag, column_type};

const TEXT_NULL: u8 = 0xfb;

/// A binary row's bitmap of nulls starts with two unused bits.
const NULL_BITS_SKIPPED: usize = 2;

/// A value in a row or a parameter. `B` holds its bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<B = Vec<u8>> {
    /// SQL's `NULL`.
    Null,
    /// Any integer that fits.
    Int(i64),
    /// A floating-point number.
    Double(f64),
    /// A decimal number, or an integer beyond `Int`, written out.
    Decimal(B),
    /// Text or raw bytes.
    Bytes(B),
}

/// A value that borrows from the packet it came in.
pub type ValueRef<'a> = Value<&'a [u8]>;

impl<B: AsRef<[u8]>> Value<B> {
    /// The same value, borrowed.
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Null => Value::Null,
            Self::Int(number) => Value::Int(*number),
            Self::Double(number) => Value::Double(*number),
            Self::Decimal(digits) => Value::Decimal(digits.as_ref()),
            Self::Bytes(bytes) => Value::Bytes(bytes.as_ref()),
        }
    }

    /// The same value, owned.
    pub fn to_owned(&self) -> Value {
        match self.as_ref() {
            Value::Null => Value::Null,
            Value::Int(number) => Value::Int(number),
            Value::Double(number) => Value::Double(number),
            Value::Decimal(digits) => Value::Decimal(digits.to_vec()),
            Value::Bytes(bytes) => Value::Bytes(bytes.to_vec()),
        }
    }

    /// The bytes of a string or a decimal.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Decimal(bytes) | Self::Bytes(bytes) => Some(bytes.as_ref()),
            _ => None,
        }
    }

    /// The text of a string or a decimal.
    pub fn as_str(&self) -> Option<&str> {
        str::from_utf8(self.as_bytes()?).ok()
    }

    /// The integer that this is or spells, as the `SUM` of integers does.
    pub fn as_i64(&self) -> Option<i64> {
        match self {
            Self::Int(number) => Some(*number),
            _ => self.as_str()?.parse().ok(),
        }
    }
}

impl<'a> ValueRef<'a> {
    fn encode_text(self, out: &mut Vec<u8>) {
        match self {
            Self::Null => out.put_u8(TEXT_NULL),
            Self::Int(number) => out.put_counted(itoa::Buffer::new().format(number).as_bytes()),
            Self::Double(number) => out.put_counted(number.to_string().as_bytes()),
            Self::Decimal(bytes) | Self::Bytes(bytes) => out.put_counted(bytes),
        }
    }

    fn decode_text(reader: &mut Reader<'a>, kind: u8) -> Result<Self, Malformed> {
        if reader.0.first() == Some(&TEXT_NULL) {
            return reader.u8().map(|_| Self::Null);
        }
        let bytes = reader.counted()?;
        let text = || str::from_utf8(bytes).unwrap_or_default();
        Ok(match kind {
            _ if integer_width(kind).is_some() => text().parse().map_or(Self::Decimal(bytes), Self::Int),
            column_type::FLOAT | column_type::DOUBLE => {
                text().parse().map_or(Self::Bytes(bytes), Self::Double)
            }
            column_type::DECIMAL | column_type::NEWDECIMAL => Self::Decimal(bytes),
            _ => Self::Bytes(bytes),
        })
    }

    /// Appends the value as a `kind`, which must suit it. A null is in the bitmap instead.
    pub(crate) fn encode_binary(self, kind: u8, out: &mut Vec<u8>) {
        match (self, integer_width(kind)) {
            (Self::Null, _) => {}
            (Self::Int(number), Some(width)) => out.put_int_le(number, width),
            (Self::Double(number), _) if kind == column_type::DOUBLE => out.put_f64_le(number),
            _ => self.encode_text(out),
        }
    }

    pub(crate) fn decode_binary(
        reader: &mut Reader<'a>,
        kind: u8,
        unsigned: bool,
    ) -> Result<Self, Malformed> {
        if let Some(width) = integer_width(kind) {
            let mut bytes = reader.take(width)?;
            return match unsigned {
                false => Ok(Self::Int(bytes::Buf::get_int_le(&mut bytes, width))),
                true => (bytes::Buf::get_uint_le(&mut bytes, width).try_into().map(Self::Int))
                    .map_err(|_| Malformed(UNSIGNED_TOO_LARGE)),
            };
        }
        match kind {
            column_type::NULL => Ok(Self::Null),
            column_type::FLOAT => Ok(Self::Double(f32::from_le_bytes(reader.array()?).into())),
            column_type::DOUBLE => Ok(Self::Double(f64::from_le_bytes(reader.array()?))),
            column_type::DECIMAL | column_type::NEWDECIMAL => reader.counted().map(Self::Decimal),
            column_type::TIMESTAMP | column_type::DATE | column_type::TIME | column_type::DATETIME => {
                Err(Malformed("dates and times are not supported; send them as strings"))
            }
            _ => reader.counted().map(Self::Bytes),
        }
    }
}

/// Why a well-formed integer is not read.
pub const UNSIGNED_TOO_LARGE: &str = "an unsigned integer is beyond the range of BIGINT";

fn integer_width(kind: u8) -> Option<usize> {
    match kind {
        column_type::TINY => Some(1),
        column_type::SHORT | column_type::YEAR => Some(2),
        column_type::LONG | column_type::INT24 => Some(4),
        column_type::LONGLONG => Some(8),
        _ => None,
    }
}

pub(crate) fn bit(bitmap: &[u8], index: usize) -> bool {
    bitmap[index / 8] >> (index % 8) & 1 == 1
}

/// How a result's rows are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFormat {
    /// For queries.
    Text,
    /// For prepared statements.
    Binary,
}

impl RowFormat {
    /// Appends the start of a row of `columns` values, and returns where the row begins.
    pub fn begin_row(self, columns: usize, out: &mut Vec<u8>) -> usize {
        let row = out.len();
        if self == Self::Binary {
            out.put_bytes(0, 1 + (columns + NULL_BITS_SKIPPED).div_ceil(8));
        }
        row
    }

    /// Appends value number `index`, of type `kind`, to the row that begins at `row`.
    pub fn put_value(self, row: usize, index: usize, kind: u8, value: ValueRef<'_>, out: &mut Vec<u8>) {
        let bit = index + NULL_BITS_SKIPPED;
        match (self, value) {
            (Self::Text, _) => value.encode_text(out),
            (Self::Binary, Value::Null) => out[row + 1 + bit / 8] |= 1 << (bit % 8),
            (Self::Binary, _) => value.encode_binary(kind, out),
        }
    }

    /// Reads a row's payload. Both forms give the same values.
    pub fn decode_row<'a>(
        self,
        payload: &'a [u8],
        columns: &[Column],
    ) -> Result<Vec<ValueRef<'a>>, Malformed> {
        let mut reader = Reader(payload);
        if self == Self::Text {
            return columns.iter().map(|column| Value::decode_text(&mut reader, column.kind)).collect();
        }
        let nulls = &reader.take(1 + (columns.len() + NULL_BITS_SKIPPED).div_ceil(8))?[1..];
        let value = |(index, column): (usize, &Column)| match bit(nulls, index + NULL_BITS_SKIPPED) {
            true => Ok(Value::Null),
            false => {
                Value::decode_binary(&mut reader, column.kind, column.flags & column_flag::UNSIGNED != 0)
            }
        };
        columns.iter().enumerate().map(value).collect()
    }
}

impl<B: AsRef<[u8]>> fmt::Display for Value<B> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.pad("NULL"),
            Self::Int(number) => number.fmt(f),
            Self::Double(number) => number.fmt(f),
            Self::Decimal(bytes) | Self::Bytes(bytes) => f.pad(&String::from_utf8_lossy(bytes.as_ref())),
        }
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Int(number)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Bytes(text.into())
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_row_formats_carry_the_same_values() {
        let row = [
            (column_type::LONG, Value::Int(-7)),
            (column_type::LONGLONG, Value::Int(i64::MIN)),
            (column_type::VAR_STRING, Value::Null),
            (column_type::NEWDECIMAL, Value::Decimal(&b"-12.50"[..])),
            (column_type::BLOB, Value::Bytes(&[TEXT_NULL; 251][..])),
            (column_type::DOUBLE, Value::Double(0.1)),
            (column_type::LONG, Value::Null),
        ];
        let columns = row.map(|(kind, _)| Column { kind, ..Column::default() });
        for format in [RowFormat::Text, RowFormat::Binary] {
            let mut payload = Vec::new();
            let start = format.begin_row(row.len(), &mut payload);
            for (index, (kind, value)) in row.into_iter().enumerate() {
                format.put_value(start, index, kind, value, &mut payload);
            }
            assert_eq!(format.decode_row(&payload, &columns).unwrap(), row.map(|(_, value)| value));
        }
    }
}
