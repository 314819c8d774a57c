//! The payload of each transaction in the log of a MariaDB cluster.
//!
//! A primary collects the server's binlog events in a [`Draft`], and a replica reads them back as a
//! [`Record`]. Neither copies or parses the events. Only [`to_json`] does, for `synod tail`, and
//! [`statements`], for a look at a schema change. [`events`] takes them apart for binlog readers, and
//! [`NetChanges`] sums them up for a restore.

#![forbid(unsafe_code)]

mod binlog;
mod format;
mod json;

pub use binlog::{BeforeImage, BeforeImages, ColumnDifference, Malformed};
pub use binlog::{Event, NetChanges, events, statements, with_clock};
pub use format::{Draft, Error, Record, is_record};
pub use json::to_json;
