//! Primary keys, as bytes that sort in the order of their values.
//!
//! A key is its table's ID followed by its columns. No part's encoding is a prefix of another's,
//! so the rows that share leading columns are exactly those that share leading bytes.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Field, TableId, Value};

/// A number's first byte is this, plus or minus its length.
const ZERO: u8 = 0x80;

/// Names one row of one table. Keys of one table compare as their columns do.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(SmallVec<[u8; 24]>);

impl Clone for Key {
    // This is written by hand because the derived `clone` copies byte by byte.
    fn clone(&self) -> Self {
        Self::from_bytes(&self.0)
    }
}

impl Key {
    /// What every key of `table` starts with. No key starts with a zero byte.
    pub(crate) fn prefix(table: TableId) -> Self {
        let mut key = Self(SmallVec::new());
        key.push_number(table.0.into());
        key
    }

    /// The key that `columns` of an encoded row make, unless one of them is missing or `NULL`.
    pub(crate) fn of_row(table: TableId, columns: &[usize], row: &[u8]) -> Option<Self> {
        let mut key = Self::prefix(table);
        for &column in columns {
            match Field::take(&mut Field::split(row).nth(column)?)? {
                Field::Scalar(Value::Null) => return None,
                Field::Scalar(value) => key.push(&value),
                Field::Bytes(bytes) => key.push_bytes(bytes),
            }
        }
        Some(key)
    }

    /// The table that it belongs to, unless it is one of the engine's own keys.
    pub(crate) fn table(&self) -> Option<TableId> {
        let (first, rest) = self.0.split_first()?;
        let id = rest.get(..first.checked_sub(ZERO)?.into())?;
        Some(TableId(id.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))))
    }

    /// Undoes [`as_bytes`](Self::as_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    /// The encoded key.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Adds a column, whose value the caller has found to be of the column's type.
    pub(super) fn push(&mut self, value: &Value) {
        match value {
            Value::Null => unreachable!("NULL is of no column's type"),
            Value::Int(number) => self.push_number((*number).into()),
            Value::Decimal(number) => self.push_number(number.units),
            Value::Bytes(bytes) => self.push_bytes(bytes),
        }
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        // The end mark sorts below every byte, a zero byte included.
        for &byte in bytes {
            self.0.push(byte);
            if byte == 0 {
                self.0.push(0xff);
            }
        }
        self.0.extend_from_slice(&[0, 1]);
    }

    fn push_number(&mut self, number: i128) {
        let magnitude = if number < 0 { !number } else { number };
        let length = (i128::BITS - magnitude.leading_zeros()).div_ceil(8) as u8;
        self.0.push(if number < 0 { ZERO - 1 - length } else { ZERO + length });
        self.0.extend_from_slice(&number.to_be_bytes()[usize::from(16 - length)..]);
    }

    /// The least byte string above all that start with this.
    pub(crate) fn beyond(mut self) -> Self {
        let last = self.0.iter().rposition(|&byte| byte != 0xff).expect("a table's prefix is below 0xff");
        self.0.truncate(last + 1);
        self.0[last] += 1;
        self
    }
}

/// Consecutive keys of one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub(crate) start: Key,
    /// The first key beyond the range.
    pub(crate) end: Key,
}

impl KeyRange {
    pub(crate) fn table(table: TableId) -> Self {
        Self { start: Key::prefix(table), end: Key::prefix(table).beyond() }
    }

    /// Whether its bounds leave no room for a key.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// Whether `key` lies in it.
    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    /// The part above `key`.
    pub fn after(&self, key: &Key) -> Self {
        let mut next = key.clone();
        next.0.push(0);
        Self { start: next.max(self.start.clone()), end: self.end.clone() }
    }

    /// What a scan in `direction` has covered once it has reached `key`, and what it has not.
    pub(crate) fn split(&self, key: &Key, direction: Direction) -> (Self, Self) {
        let cut = match direction {
            Direction::Forward => self.after(key).start,
            Direction::Backward => key.clone(),
        };
        let low = Self { start: self.start.clone(), end: cut.clone() };
        let high = Self { start: cut, end: self.end.clone() };
        match direction {
            Direction::Forward => (low, high),
            Direction::Backward => (high, low),
        }
    }
}

/// The order in which a scan yields rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// By rising key.
    Forward,
    /// By falling key.
    Backward,
}

impl Direction {
    /// `Less` if a scan meets `a` before `b`.
    pub(crate) fn compare(self, a: &Key, b: &Key) -> Ordering {
        match self {
            Self::Forward => a.cmp(b),
            Self::Backward => b.cmp(a),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Decimal;

    /// Checks the order with a second column that would reverse it, if the first leaked into it.
    fn assert_rising(values: impl IntoIterator<Item = Value>) {
        let key = |first: &Value, second| {
            let mut key = Key::prefix(TableId(255));
            key.push(first);
            (key.clone().beyond(), {
                key.push(&Value::Int(second));
                key
            })
        };
        for pair in values.into_iter().collect::<Vec<_>>().windows(2) {
            let ((beyond_low, low), (_, high)) = (key(&pair[0], i64::MAX), key(&pair[1], i64::MIN));
            assert!(low < beyond_low && beyond_low <= high, "{pair:?}");
            assert!(KeyRange::table(TableId(255)).contains(&low));
        }
    }

    #[test]
    fn numbers_sort_by_value() {
        let mut numbers = vec![i128::MIN, i128::MAX];
        numbers.extend((0..127).flat_map(|bit| [1 << bit, (1 << bit) - 1, -(1 << bit), -(1 << bit) - 1]));
        numbers.sort_unstable();
        numbers.dedup();
        assert_rising(numbers.into_iter().map(|units| Value::Decimal(Decimal { units, scale: 0 })));
    }

    #[test]
    fn strings_sort_as_bytes_even_with_zeros_in_them() {
        let strings: [&[u8]; 9] = [b"", b"\0", b"\0\0", b"\0\x01", b"\0\xff", b"\x01", b"a", b"a\0", b"\xff"];
        assert_rising(strings.map(|bytes| Value::Bytes(bytes.into())));
    }
}
