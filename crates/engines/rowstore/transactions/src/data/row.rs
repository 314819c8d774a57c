//! Rows, in the one form that the log, the engine and the row table all hold.
//!
//! Each value starts with a varint whose low two bits give its kind and whose other bits give the
//! integer, the scale or the length. So a row can be read without its table's definition.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use synod_types::Position;

use super::{Decimal, Value, varint};

const NULL: u128 = 0;
const INT: u128 = 1;
const DECIMAL: u128 = 2;
const BYTES: u128 = 3;

/// The most that a value takes, apart from the bytes of a string.
pub(super) const MAX_SCALAR_BYTES: usize = 21;

/// A row that is sure to be this short is put together on the stack.
const SHORT_ROW_BYTES: usize = 512;

/// The values of all of a table's columns, encoded. Cloning shares the bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Row(Arc<[u8]>);

impl Row {
    pub(super) fn encode(values: &[Value]) -> Self {
        let string = |value: &Value| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 };
        let room = values.len() * MAX_SCALAR_BYTES + values.iter().map(string).sum::<usize>();
        Self::build(room, |out| values.iter().for_each(|value| out.value(value)))
    }

    /// The row that `write` puts into a buffer of at least `room` bytes.
    #[inline]
    pub(super) fn build(room: usize, write: impl FnOnce(&mut RowWriter<'_>)) -> Self {
        let buffer = if room <= SHORT_ROW_BYTES { &mut [0; SHORT_ROW_BYTES][..] } else { &mut vec![0; room] };
        let mut out = RowWriter { buffer, length: 0 };
        write(&mut out);
        Self::from_bytes(&out.buffer[..out.length])
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// The encoded row.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The values, in column order.
    pub fn values(&self) -> impl Iterator<Item = Value> {
        self.fields().map(Field::into_value)
    }

    /// The value of one column; `NULL` beyond the last.
    pub fn get(&self, column: usize) -> Value {
        self.fields().nth(column).map_or(Value::Null, Field::into_value)
    }

    fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        let mut rest = self.as_bytes();
        std::iter::from_fn(move || Field::take(&mut rest))
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.values()).finish()
    }
}

/// Encodes values into a buffer that has room for them.
pub(super) struct RowWriter<'b> {
    buffer: &'b mut [u8],
    length: usize,
}

impl RowWriter<'_> {
    #[inline(always)]
    pub fn value(&mut self, value: &Value) {
        match value {
            Value::Null => self.varint(NULL),
            Value::Int(number) => self.varint(varint::zigzag((*number).into()) << 2 | INT),
            Value::Decimal(number) => {
                self.varint(u128::from(number.scale) << 2 | DECIMAL);
                self.varint(varint::zigzag(number.units));
            }
            Value::Bytes(bytes) => {
                self.varint((bytes.len() as u128) << 2 | BYTES);
                self.bytes(bytes);
            }
        }
    }

    #[inline]
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.buffer[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    #[inline]
    fn varint(&mut self, number: u128) {
        varint::each_byte(number, |byte| {
            self.buffer[self.length] = byte;
            self.length += 1;
        });
    }
}

/// A value whose string, if it is one, has not been copied out yet.
pub(crate) enum Field<'a> {
    Scalar(Value),
    Bytes(&'a [u8]),
}

impl<'a> Field<'a> {
    /// The values of an encoded row, each still encoded.
    pub fn split(mut row: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        std::iter::from_fn(move || Self::take_encoded(&mut row))
    }

    #[inline]
    pub fn take_encoded(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
        let start = *rest;
        let head = varint::take(rest)?;
        match head & 3 {
            DECIMAL => _ = varint::take(rest)?,
            BYTES => _ = varint::take_exactly(rest, head >> 2)?,
            _ => {}
        }
        Some(&start[..start.len() - rest.len()])
    }

    #[inline]
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let head = varint::take(rest)?;
        Some(match head & 3 {
            NULL => Self::Scalar(Value::Null),
            INT => Self::Scalar(Value::Int(varint::unzigzag(head >> 2) as i64)),
            DECIMAL => {
                let units = varint::unzigzag(varint::take(rest)?);
                Self::Scalar(Value::Decimal(Decimal { units, scale: (head >> 2) as u8 }))
            }
            _ => Self::Bytes(varint::take_exactly(rest, head >> 2)?),
        })
    }

    fn into_value(self) -> Value {
        match self {
            Self::Scalar(value) => value,
            Self::Bytes(bytes) => Value::Bytes(Bytes::copy_from_slice(bytes)),
        }
    }
}

/// A key's row, and the position at which it was written. The default stands for a key that the engine
/// knows nothing of: it was never written, or its row was deleted at some position that is now forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Version {
    pub position: Position,
    pub row: Option<Row>,
}

impl Version {
    pub fn bytes(&self) -> usize {
        self.row.as_ref().map_or(0, |row| row.as_bytes().len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extreme_values_come_back_as_they_went_in() {
        let values = [
            Value::Int(i64::MIN),
            Value::Null,
            Value::Bytes(vec![0xff; 300].into()),
            Value::Decimal(Decimal { units: i128::MIN, scale: 38 }),
            Value::Bytes(Bytes::new()),
            Value::Int(i64::MAX),
        ];
        let row = Row::encode(&values);
        assert_eq!(row.values().collect::<Vec<_>>(), values);
        assert_eq!(row.get(5), values[5]);
    }
}
