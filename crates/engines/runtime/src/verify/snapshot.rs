//! What an engine supplies for a comparison. Keys are opaque bytes, which only the engine can put in order.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// An engine's rows at one position. It is held for as long as the comparison lasts.
pub trait Snapshot: Clone + Send + Sync + 'static {
    /// The tables that exist.
    fn tables(&self) -> TableList;

    /// Hashes the rows of `range`, or its first few if every store would stop at the same count. Blocks.
    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest>;

    /// The first row of `range`, if it has any. Blocks.
    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>>;
}

/// The tables of a snapshot.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableList {
    /// A hash of all their definitions.
    pub digest: u64,
    /// The database and the name of each, sorted.
    pub tables: Vec<(String, String)>,
}

/// Consecutive rows of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowRange {
    /// The table's database and name.
    pub table: (String, String),
    /// The key before the first row, or `None` to start at the table's beginning.
    pub after: Option<Vec<u8>>,
    /// The most rows that the range holds.
    pub rows: usize,
}

/// The hash of a [`RowRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest {
    /// How many rows it covers.
    pub rows: u64,
    /// A hash of their keys and values, in order.
    pub hash: u64,
    /// The last of their keys.
    pub last: Option<Vec<u8>>,
}

/// One row, to show the operator how the stores differ.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sample {
    /// Its key.
    pub key: Vec<u8>,
    /// Its key as text.
    pub name: String,
    /// Its values as text, cut to a length that is fit to print.
    pub row: String,
}

impl TableList {
    /// The name under which an engine may list its definitions and accounts, as the rows of one more table.
    /// That sorts first, and a difference in it is named by the row's [name](Sample::name) alone.
    pub fn catalog() -> (String, String) {
        Default::default()
    }
}

impl fmt::Display for TableList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "digest {:016x}, with tables", self.digest)?;
        self.tables.iter().try_for_each(|(database, name)| write!(f, " {database}.{name}"))
    }
}
