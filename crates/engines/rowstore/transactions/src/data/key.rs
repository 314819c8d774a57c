//! Primary keys, as bytes that sort in the order of their values.
//!
//! A key is its table's ID followed by its columns. No part's encoding is a prefix of another's,
//! so the rows that share leading columns are exactly those that share leading bytes.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use super::{Field, TableId, Value};

/// A number's first byte is this, plus or minus its length.
const ZERO: u8 = 0x80;

/// The longest key that needs no allocation.
const SHORT_BYTES: usize = 30;

/// Names one row of one table. Keys of one table compare as their columns do.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct Key(Storage);

/// A key is short whenever it fits, and its spare bytes are zero. So short keys are copied and tested for
/// equality as a few whole words.
#[derive(Clone, PartialEq, Eq)]
enum Storage {
    Short { length: u8, bytes: [u8; SHORT_BYTES] },
    Long(Vec<u8>),
}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_bytes().cmp(other.as_bytes())
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_bytes().hash(state);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Key").field(&self.as_bytes()).finish()
    }
}

impl From<Vec<u8>> for Key {
    fn from(bytes: Vec<u8>) -> Self {
        Self::from_bytes(&bytes)
    }
}

impl From<Key> for Vec<u8> {
    fn from(key: Key) -> Self {
        key.as_bytes().to_vec()
    }
}

impl Key {
    const EMPTY: Self = Self(Storage::Short { length: 0, bytes: [0; SHORT_BYTES] });

    /// What every key of `table` starts with. No key starts with a zero byte.
    pub(crate) fn prefix(table: TableId) -> Self {
        let mut key = Self::EMPTY;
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
        let (first, rest) = self.as_bytes().split_first()?;
        let id = rest.get(..first.checked_sub(ZERO)?.into())?;
        Some(TableId(id.iter().fold(0, |id, &byte| id << 8 | u64::from(byte))))
    }

    /// Undoes [`as_bytes`](Self::as_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut key = Self::EMPTY;
        key.extend(bytes);
        key
    }

    /// The encoded key.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Storage::Short { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Long(bytes) => bytes,
        }
    }

    fn extend(&mut self, more: &[u8]) {
        match &mut self.0 {
            Storage::Short { length, bytes } if usize::from(*length) + more.len() <= SHORT_BYTES => {
                bytes[usize::from(*length)..][..more.len()].copy_from_slice(more);
                *length += more.len() as u8;
            }
            Storage::Short { .. } => self.0 = Storage::Long([self.as_bytes(), more].concat()),
            Storage::Long(bytes) => bytes.extend_from_slice(more),
        }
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
        for piece in bytes.split_inclusive(|&byte| byte == 0) {
            self.extend(piece);
            if piece.ends_with(&[0]) {
                self.extend(&[0xff]);
            }
        }
        self.extend(&[0, 1]);
    }

    #[inline]
    fn push_number(&mut self, number: i128) {
        let magnitude = if number < 0 { !number } else { number };
        let size = (i128::BITS - magnitude.leading_zeros()).div_ceil(8) as u8;
        let head = if number < 0 { ZERO - 1 - size } else { ZERO + size };
        if let Storage::Short { length, bytes } = &mut self.0
            && let (1..=8, Some([first, word @ ..])) =
                (size, bytes[usize::from(*length)..].first_chunk_mut::<9>())
        {
            // The shift leaves zeros behind the number, so it can be stored as a whole word.
            (*first, *word) = (head, ((number as u64) << (64 - 8 * size)).to_be_bytes());
            *length += 1 + size;
        } else {
            self.extend(&[head]);
            self.extend(&number.to_be_bytes()[usize::from(16 - size)..]);
        }
    }

    /// The least byte string above all that start with this.
    pub(crate) fn beyond(self) -> Self {
        let bytes = self.as_bytes();
        let last = bytes.iter().rposition(|&byte| byte != 0xff).expect("a table's prefix is below 0xff");
        let mut beyond = Self::from_bytes(&bytes[..last]);
        beyond.extend(&[bytes[last] + 1]);
        beyond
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
        next.extend(&[0]);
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
    fn a_number_is_encoded_alike_wherever_it_falls_in_a_key() {
        for before in 0..2 * SHORT_BYTES {
            for (number, encoded) in
                [(0, &[0x80][..]), (-1, &[0x7f]), (258, &[0x82, 1, 2]), (-2, &[0x7e, 0xfe])]
            {
                let mut key = Key::from_bytes(&vec![7; before]);
                key.push(&Value::Int(number));
                assert_eq!(key, Key::from_bytes(&[&vec![7; before], encoded].concat()));
            }
        }
    }

    #[test]
    fn strings_sort_as_bytes_even_with_zeros_in_them() {
        let strings: [&[u8]; 9] = [b"", b"\0", b"\0\0", b"\0\x01", b"\0\xff", b"\x01", b"a", b"a\0", b"\xff"];
        assert_rising(strings.map(|bytes| Value::Bytes(bytes.into())));
    }
}
