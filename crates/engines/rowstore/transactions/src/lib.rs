//! A transactional row store whose commits are decided by a log that it never talks to.
//!
//! A [`Store`] holds the *chosen* prefix of the log and nothing else. It shows transactions whole and in
//! log order, whether they come from [`Store::apply`] or from its own [`PrimaryTerm`] as primary. All
//! that is not chosen yet (locks, open transactions, sequenced versions) belongs to that term and ends
//! with it, so being deposed never needs an undo.
//!
//! ```text
//!  Transaction --commit--> sequencer --PrimaryTerm::next_batch--> the log
//!    |      |                  |                                     |
//!    | lock |                  '------ PrimaryTerm::chosen <---------+
//!    |      v                                |                       |
//!    |   row table                           v                       v
//!    '--read--> Snapshot = chosen layers in memory <--------- Store::apply
//!                          + the engine, which a thread writes them to
//! ```
//!
//! Each folder imports only those before it: `data` (values, rows, keys, catalog), [`record`] (what
//! goes into the log), `engine` (rows on disk), `chosen` (the store and its snapshots), `primary`
//! (locks and sequencing), `txn` (what a session calls).
//!
//! In this crate *the engine* is the storage engine, RocksDB. To the runtime, the whole row store is an
//! engine.

mod brief_mutex;
mod chosen;
mod data;
mod engine;
mod error;
mod options;
mod primary;
mod read_mostly;
pub mod record;
pub mod testing;
mod txn;
mod watermark;

pub use chosen::{Digest, Scan, Snapshot, Stats, Store};
pub use data::{
    BadValue, Catalog, Collation, Column, ColumnType, Decimal, Direction, Increment, Key, KeyRange, Row,
    Schema, SchemaChange, Table, TableId, Value,
};
pub use engine::{check_checkpoint, check_file};
pub use error::{Error, Fault, Result};
pub use options::Options;
pub use primary::{Primary, PrimaryTerm, Reservation};
pub use txn::{Commit, Lock, MAX_CHANGED_BYTES, MAX_CHANGED_ROWS, Newest, Transaction};
