//! What the provider is asked about a statement, besides what the wsrep interface asks.

use std::cell::Cell;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::ChangingRow;

/// Something that a statement is about to do.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// Run a `CREATE TABLE`, of which nothing has been done or offered to the log yet.
    Creating,
    /// Make or alter a table of InnoDB's that is not temporary. This may come again, as for each partition.
    Defining(&'a NewTable),
    /// Note in the server's own log that InnoDB has made the table of a schema change, or has altered it in place. A crash no
    /// longer undoes the definition after that. This comes only for the first of a table's partitions, and cannot be refused.
    Defined,
    /// Go on with a schema change that has given a sequence a new row. This cannot be refused.
    AlteredSequence {
        /// The database and the name, each with a NUL behind it.
        table: &'a [u8],
        /// The row, as a rows event would have it.
        image: &'a [u8],
    },
    /// Alter such a table as it is, since InnoDB cannot [make it anew](crate::rebuild_in_place) for this statement.
    SkippingRebuild,
    /// Fill the new index or table of a logged `ALTER TABLE` or `OPTIMIZE`. This comes again for each partition.
    BeginningBuild(Build<'a>),
    /// Apply the last of what was written during a [`Method::Rebuild`]. That can wait, but only until it `is_behind`
    /// again. This may come any number of times.
    FinishingRebuild {
        /// Whether more has been written.
        is_behind: &'a dyn Fn() -> bool,
    },
    /// Go on after such a build, if that was allowed. A refusal undoes the statement.
    EndingBuild {
        /// If so, the statement is undone anyway.
        has_failed: bool,
    },
    /// Put a table's new definition in the old one's place, as a part of a schema change.
    Swapping,
    /// Rename such a table, from the first path to the second.
    Renaming([&'a Path; 2]),
    /// Parse the triggers of a table, of any engine. This cannot be refused.
    ReadingTriggers,
    /// Write the file of a view or of a trigger, as a part of a schema change.
    WritingText,
    /// Drop a table of InnoDB's that is not temporary, or any partitioned one.
    Dropping,
    /// Read the rows of the table whose files have this path, as a part of a schema change.
    Scanning(&'a Path),
    /// Replace or update a row that an insert has met, under `SIMULTANEOUS_ASSIGNMENT`. The names of the table's database and
    /// of itself each end in a zero. A temporary table has none.
    Upserting(Option<&'a [u8]>),
    /// Lock the rows that it reads, as its client has asked with a clause or with `SERIALIZABLE`.
    LockingRows,
    /// Search a table whose row InnoDB has just changed, below `REPEATABLE READ`. That is how it checks a key that InnoDB cannot.
    CheckingLate,
    /// Change a row that goes into a write set. This comes again if that has removed documents, and a refusal then undoes it.
    Changing(&'a ChangingRow<'a>),
    /// Update a row, on any member, in a transaction that has changed a `FULLTEXT` index. That comes first.
    UpdatingBesideDocuments {
        /// That row.
        row: &'a ChangingRow<'a>,
        /// Set this to the bytes of the old record that InnoDB is to see as zeros, if the row needs a new document.
        hidden: &'a Cell<Vec<Range<usize>>>,
    },
    /// Open the tables that a change of a parent may cascade into.
    OpeningChildren,
    /// Open a table in which some default is an expression.
    PreparingDefaults {
        /// That of its files, without an extension.
        path: &'a Path,
        /// Set this if there is any.
        harm: &'a Cell<HarmOfDefaults>,
    },
}

/// The part of an `ALTER TABLE` that goes through the rows.
#[derive(Clone, Copy)]
pub struct Build<'a> {
    /// The table as the statement will leave it.
    pub table: &'a NewTable,
    /// What is filled.
    pub method: Method,
    /// Whether other sessions can read the table meanwhile.
    pub allows_reads: bool,
    /// Whether they can write it too.
    pub allows_writes: bool,
}

/// What a [`Build`] fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Method {
    /// InnoDB adds indexes to the table. Once they are full, writers keep them up to date.
    Index {
        /// Whether the statement leaves every column as it is.
        keeps_columns: bool,
    },
    /// InnoDB makes the table anew. What is written afterwards is collected, and applied at the swap.
    Rebuild,
    /// The server copies the rows into a new table.
    Copy,
}

/// What the expressions in a table's defaults have done to it.
#[derive(Clone, Copy, Default)]
pub struct HarmOfDefaults {
    /// It must be closed when the statement has done with it.
    pub is_tied: bool,
    /// No statement that may be run again can write it.
    pub uses_sequence: bool,
    /// A bit for each key, by its place, from which no row may be read.
    pub unsound_keys: u64,
}

/// A table as a statement would leave it.
#[derive(Clone, Debug)]
pub struct NewTable {
    /// Its database and its name, before any renaming.
    pub name: [String; 2],
    /// The path of its files, without an extension. An `ALTER TABLE` has them under a passing name.
    pub path: PathBuf,
    /// The contents of its `.frm` file.
    pub definition: Vec<u8>,
    /// For an `ALTER TABLE`, the path of the present table's files, without an extension.
    pub original: Option<PathBuf>,
    /// What becomes of each column, in the order of the definition.
    pub columns: Vec<ColumnChange>,
    /// The name that each has had. It is empty for a new one.
    pub former_names: Vec<String>,
    /// The names of the foreign keys that it loses.
    pub dropped_keys: Vec<String>,
    /// The text of the statement.
    pub statement: Vec<u8>,
    /// Whether it has a `DATA DIRECTORY`.
    pub has_data_directory: bool,
    /// Whether it gains a foreign key that changes or deletes its rows.
    pub gains_cascade: bool,
    /// How many such keys it will have. An `ALTER TABLE` lists those that it keeps too, which also sets `gains_cascade`.
    pub cascades: usize,
    /// The variables that the statement [overrides](crate::Thread::overridden_variables). Only a rehearsal lists them.
    pub(crate) overrides: Vec<String>,
    /// Whether InnoDB can make the change without reading the rows.
    pub is_instant: bool,
    /// Whether InnoDB is about to make it as a new table. For an `ALTER TABLE`, that is a copy which replaces the original.
    pub is_made_anew: bool,
}

/// How a column of a [`NewTable`] differs from the one that its values come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColumnChange {
    /// There is no such column.
    pub is_new: bool,
    /// It is `NOT NULL`, and was not.
    pub loses_nulls: bool,
    /// It is `AUTO_INCREMENT`, and was not.
    pub gains_auto_increment: bool,
}
