//! The payload of each transaction in the log of a MariaDB cluster.
//!
//! A primary collects the server's binlog events in a [`Draft`], and a replica reads them back as a
//! [`Record`]. The primary holds them against InnoDB's changes by their [`Digest`]. [`to_json`] reads them for `synod tail`, and
//! [`statements`], for a look at a schema change. [`events`] takes them apart for binlog readers, and
//! [`NetChanges`] sums them up for a restore. [`Regrouped`] lets a replica apply them side by side.

#![forbid(unsafe_code)]

mod binlog;
mod format;
mod json;

pub use binlog::{
    BeforeImage, BeforeImages, ChangedRow, ChangedRows, ColumnDifference, Malformed, RowValues,
};
pub use binlog::{
    Digest, Event, NetChanges, Summary, Version, collations, events, has_sender, sequence_step,
    spell_out_zone, statements, tables, with_clock, with_text, without_foreign_key_checks,
};
pub use binlog::{Footprint, KeyColumns, KeyEnd, Regrouped, TableKeys};
pub use binlog::{LoggedColumn, TableMap};
pub use format::{Draft, Error, Record, is_record};
pub use json::to_json;
