//! The payload of each transaction in the log of a MariaDB cluster.
//!
//! A primary collects the server's binlog events in a [`Draft`], and a replica reads them back as a
//! [`Record`]. Neither copies or parses the events.

#![forbid(unsafe_code)]

mod format;

pub use format::{Draft, Error, Record, is_record};
