//! What can go wrong with one request, and what can go wrong with the whole store.

use synod_types::{Position, TxnId};

use crate::BadValue;

/// The result of anything the store is asked to do.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed. Only [`Error::Unknown`] leaves a commit in doubt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This store is not the primary, or no longer is. The transaction is not committed.
    #[error("not the primary; nothing was committed")]
    NotPrimary,
    /// The transaction was sequenced, and the log did not say in time whether it was chosen.
    #[error("the outcome of the transaction is unknown")]
    Unknown(Option<TxnId>),
    /// The transaction was picked to break a deadlock, because it has done the least work of those in the
    /// cycle. The others wait until it is dropped.
    #[error("deadlock")]
    Deadlock,
    /// The row changed after the transaction's snapshot.
    #[error("the row changed after this transaction's snapshot")]
    Conflict,
    /// The lock stayed taken for too long.
    #[error("the wait for a row lock ran out")]
    LockTimeout,
    /// Too much is waiting for the log or the disk, or open transactions hold too much memory.
    #[error("overloaded; nothing was done, so try again")]
    Overloaded,
    /// A disk that the transaction would have to be written to has too little room.
    #[error("a disk is full, or nearly; nothing was done")]
    DiskFull,
    /// Too many members have stopped at an earlier transaction.
    #[error("too many members cannot apply an earlier transaction; nothing was done")]
    Disputed,
    /// Someone was told that the reserved ID is aborted, so its session may commit nothing more.
    #[error("this session's transaction ID was looked up and is now aborted; reconnect")]
    Fenced,
    /// The transaction passed a size limit.
    #[error("a transaction may change 100,000 rows or 64 MiB, and lock four times that; split it")]
    TooLarge,
    /// The table is newer than the transaction's snapshot.
    #[error("the table was created after this transaction's snapshot; retry the transaction")]
    TableChanged,
    /// There is no such `database.table`, or it has been dropped since it was looked up.
    #[error("table '{0}' doesn't exist")]
    NoSuchTable(String),
    /// There is no such database.
    #[error("unknown database '{0}'")]
    NoSuchDatabase(String),
    /// The table's name is taken.
    #[error("table '{0}' already exists")]
    TableExists(String),
    /// The database's name is taken.
    #[error("database '{0}' already exists")]
    DatabaseExists(String),
    /// The definition is not one that the store can hold.
    #[error("{0}")]
    BadSchema(String),
    /// A value does not fit its column.
    #[error("column '{column}': {why}")]
    BadValue {
        /// The column's name.
        column: String,
        /// What is wrong with the value.
        why: BadValue,
    },
    /// The primary key is too long to store.
    #[error("the primary key is longer than 16 KiB")]
    KeyTooLong,
    /// A snapshot was wanted at a position that the store has passed; it is at this one.
    #[error("the store is already at position {0}")]
    Passed(Position),
    /// The store has been closed.
    #[error("the store is closed")]
    Closed,
    /// The store cannot go on. [`Store::failed`](crate::Store::failed) reports it too.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// Why a store cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// Its files are damaged. No damaged row was served, and a peer's checkpoint repairs it.
    #[error("the store's files are damaged: {0}")]
    Corrupt(String),
    /// A flush or a compaction found no room. What was flushed before is intact.
    #[error("the store's disk is full: {0}")]
    Full(String),
    /// The disk is failing, or the folder is in use.
    #[error("the store's disk failed: {0}")]
    Disk(String),
    /// It was given transactions that do not continue the ones it holds.
    #[error("the store has diverged from the log: {0}")]
    Diverged(String),
    /// The transaction at this position does not fit its rows, for this reason.
    #[error("the transaction at position {0} does not fit the store's rows: {1}")]
    Mismatch(synod_types::Position, String),
    /// Its files or the log are in a format that this build does not know.
    #[error("{0}; run a version of Synod that knows it")]
    Incompatible(String),
}

impl From<synod_types::NotAdmitted> for Error {
    fn from(refusal: synod_types::NotAdmitted) -> Self {
        match refusal {
            synod_types::NotAdmitted::DiskFull => Self::DiskFull,
            synod_types::NotAdmitted::Disputed => Self::Disputed,
        }
    }
}
