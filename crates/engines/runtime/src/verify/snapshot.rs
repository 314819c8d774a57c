//! What an engine supplies for a comparison. Keys are opaque bytes, which only the engine can put in order.

use std::collections::BTreeMap;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use synod_types::Position;
use synod_types::codec::Added;

use crate::Objects;

/// See [`Snapshot::definitions`]. Each table is named by its database and its name.
pub type Definitions = BTreeMap<(String, String), u64>;

/// An engine's rows at one position. One is taken about every second while rows are compared, so taking it must be cheap.
pub trait Snapshot: Clone + Send + Sync + 'static {
    /// The tables that exist. Blocks.
    fn tables(&self) -> io::Result<TableList>;

    /// For each of those, a number that changes when the table is redefined, and so may have other rows or keys. Blocks.
    fn definitions(&self) -> io::Result<Definitions> {
        Ok(self.tables()?.tables.into_iter().map(|table| (table, 0)).collect())
    }

    /// For each table, a number that changes when it gets other keys, or rows that no transaction has written to it, as by a
    /// rename. Members may number differently. Blocks.
    fn versions(&self) -> io::Result<Definitions> {
        self.definitions()
    }

    /// What a backup is compared by besides its tables. Blocks.
    fn objects(&self) -> io::Result<Objects> {
        Ok(Objects::new())
    }

    /// Hashes the rows of `range`, or its first few if every store would stop at the same count. Blocks.
    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest>;

    /// Like [`digest`](Self::digest), for an engine that has a quicker way. It stops
    /// soon after [`RangeDigest::ENOUGH_BYTES`], and a table that does not exist has no rows. Blocks.
    fn sum(&self, range: &RowRange) -> io::Result<RangeDigest> {
        self.digest(range)
    }

    /// The first row of `range`, if it has any. Blocks.
    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>>;
}

/// The tables of a snapshot.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableList {
    /// A hash of all their definitions.
    pub digest: u64,
    /// The database and the name of each, sorted.
    pub tables: Vec<(String, String)>,
    /// The store's own settings that bear on what its rows mean, by name. A store of 97bbc832 names none.
    #[serde(default, with = "Added::<2417>")]
    pub settings: BTreeMap<String, String>,
    /// Its sequences. A store of 97bbc832 names none.
    #[serde(default, with = "Added::<2418>")]
    pub sequences: Sequences,
}

/// The states of sequences, of which an engine keeps no snapshot. Each is from the snapshot's position or a later one.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences {
    /// Each that could be read, by name.
    pub states: BTreeMap<String, String>,
    /// None is from a later position than this.
    pub through: Position,
    /// The last schema change that the store has begun, which the snapshot includes. Only one of those brings a state back.
    pub last_change: Position,
}

/// Consecutive rows of one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRange {
    /// The table's database and name.
    pub table: (String, String),
    /// The key before the first row, or `None` to start at the table's beginning.
    pub after: Option<Vec<u8>>,
    /// The most rows that the range holds.
    pub rows: usize,
    /// Always true. A store of 0f3f3aec would otherwise take values and definitions as the engine words them now, and not as
    /// they are stored.
    #[serde(default, with = "Added::<230, 3>")]
    pub is_as_stored: bool,
    /// Always true. A caller of 97bbc832 would take [`Part`]s that are summed in different ways for different rows.
    #[serde(default, with = "Added::<1690>")]
    pub wants_parts_as_stored: bool,
}

/// The hash of a [`RowRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDigest {
    /// How many rows it covers.
    pub rows: u64,
    /// A hash of their keys and values.
    pub hash: u64,
    /// The last of their keys.
    pub last: Option<Vec<u8>>,
    /// About how many bytes they take, by which the comparison is paced. Only a [sum](Snapshot::sum) says.
    #[serde(default, with = "Added::<32>")]
    pub bytes: u64,
    /// Set by an engine that cannot hold its rows still, and so has read them at or after the snapshot's position. It chooses
    /// how far to read, and its keys sort as bytes.
    #[serde(default, with = "Added::<481>")]
    pub parts: Option<Vec<Part>>,
    /// Set with the parts, except by a store of 97bbc832, which sums their values as text.
    #[serde(default, with = "Added::<1691>")]
    pub has_parts_as_stored: bool,
}

/// Some rows that lie together on every member, as on a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where it lies.
    pub key: Vec<u8>,
    /// The same for an operator. It is not compared, since a name can change and come back.
    pub name: String,
    /// How many rows it has.
    pub rows: u64,
    /// A hash of their values and versions. It must differ once a row has been written, even with the same values.
    pub hash: u64,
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
    /// It comes from the member's own configuration or build, and not from the log, so a rebuild would not change it.
    #[serde(default, with = "Added::<33>")]
    pub is_local: bool,
}

impl Part {
    /// Why there is no comparison between builds that sum parts in different ways.
    pub const OTHER_SUMS: &str =
        "these releases sum pages differently: upgrade every store, and use the new `synod` for commands";
}

impl RangeDigest {
    /// A sum of this much takes some tens of milliseconds.
    pub const ENOUGH_BYTES: u64 = 4 << 20;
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
