//! The sum of some rows, which the server computes through the aggregate function `synod_sum`.
//!
//! The function gets each value as the server holds it. So no collation, rounding or limit on the length of a string comes
//! between a difference and the hash, as each does for a hash that is written in SQL.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What InnoDB stores with each row besides its values.
const ROW_OVERHEAD_BYTES: u64 = 18;

/// The state of `synod_sum`, and its result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowSum {
    pub(super) rows: u64,
    pub(super) bytes: u64,
    /// The sum of the rows' hashes, so that the order in which the server reads them does not matter.
    pub(super) hash: u64,
}

impl RowSum {
    /// Adds a row. `None` is NULL.
    pub fn add_row<'a>(&mut self, values: impl Iterator<Item = Option<&'a [u8]>>) {
        let mut hash = 0;
        for value in values {
            // A hash covers its input's length, so the boundaries between the values count. A NULL is hashed under
            // another seed than any value would be.
            hash = match value {
                Some(bytes) => xxh3_64_with_seed(bytes, hash),
                None => xxh3_64_with_seed(b"NULL", !hash),
            };
            self.bytes += value.map_or(0, |bytes| bytes.len() as u64);
        }
        self.rows += 1;
        self.bytes += ROW_OVERHEAD_BYTES;
        self.hash = self.hash.wrapping_add(hash);
    }

    pub(super) fn add_sum(&mut self, other: Self) {
        self.rows += other.rows;
        self.bytes += other.bytes;
        self.hash = self.hash.wrapping_add(other.hash);
    }

    /// Undoes [`to_string`](ToString::to_string).
    pub(super) fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split(' ').map(|number| number.parse().ok());
        Some(Self { rows: numbers.next()??, bytes: numbers.next()??, hash: numbers.next()?? })
    }
}

impl fmt::Display for RowSum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.rows, self.bytes, self.hash)
    }
}
