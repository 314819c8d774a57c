//! What the primary refuses, because it would make members differ or would crash one.
//!
//! [`check`] lists the rules for each [`Occasion`]. A rule gets the thread and the [`Catalog`], and no other part of the provider.
//! Some modules are public, since they also follow a session's events, as `unlogged` does, or know something about SQL that others need.

mod databases;
pub mod definitions;
mod depth;
pub mod examined;
pub mod expressions;
pub mod foreign_keys;
pub mod keyless;
mod partitions;
mod portions;
mod replacements;
mod statement_text;
pub mod table_rules;
pub mod unlogged;
mod upserts;
pub mod variables;

use std::path::Path;

use wsrep::{NewTable, Thread};

use crate::accounts::senders;
use crate::catalog::Catalog;
use crate::client_error::ClientError;

/// A point at which a statement can still be refused.
pub enum Occasion<'a> {
    /// The thread is about to run a request, or a statement of a stored program.
    Beginning,
    /// The same, for what must fail at once because an interruption would not stop it.
    OpeningCursor,
    /// The server offers a schema change, and names this database or table first.
    Naming(&'a [&'a [u8]]),
    /// The offered change may rebuild these tables.
    Rebuilding(&'a [[&'a [u8]; 2]]),
    /// A schema change is about to be logged as these events.
    Logging(&'a [u8]),
    /// It says `CREATE OR REPLACE` for these names.
    Replacing(&'a [Vec<&'a [u8]>]),
    /// It is in the log with these names, and all before it has been committed.
    Starting(&'a [Vec<&'a [u8]>]),
    /// The running schema change is about to make this table.
    Defining(&'a NewTable),
    /// It moves a table from the first path to the second.
    Renaming([&'a Path; 2]),
    /// A statement that creates something is about to run, and may never be offered to the log.
    Creating,
    /// A statement that is not in the log is about to make a table.
    DefiningUnlogged,
    /// A statement that is not in the log is about to drop a table.
    DroppingUnlogged,
    /// An insert has met a duplicate, and is about to update it.
    Upserting(Option<&'a [u8]>),
    /// The server looks for an interruption between a row's change and the record of that.
    CheckingLate,
}

pub fn check(catalog: Catalog, thread: &Thread, occasion: Occasion) -> Result<(), ClientError> {
    match occasion {
        Occasion::Beginning => {
            portions::check(thread)?;
            replacements::check_temporary(thread)?;
            unlogged::check_under_locks(thread)
        }
        Occasion::OpeningCursor => portions::check_cursor(thread),
        Occasion::Naming(names) => databases::check(thread, names),
        Occasion::Rebuilding(tables) => foreign_keys::check_rebuild(catalog, thread, tables),
        Occasion::Logging(events) => {
            variables::check(thread, events)?;
            statement_text::check(thread, events)?;
            senders::check(thread, events)?;
            depth::check(events)
        }
        Occasion::Replacing(names) => replacements::check(names),
        Occasion::Starting(names) => partitions::check(catalog, thread, names),
        Occasion::Defining(table) => {
            table_rules::check(catalog, table)?;
            partitions::check_columns(catalog, thread, table)?;
            table_rules::check_time_zone(thread, table)?;
            table_rules::check_zone_of_keys(thread, table)?;
            table_rules::check_lists(thread, table)
        }
        Occasion::Renaming(paths) => foreign_keys::check_renaming(catalog, paths),
        Occasion::Creating => unlogged::before_statement(thread),
        Occasion::DefiningUnlogged => unlogged::before_creation(thread),
        Occasion::DroppingUnlogged => unlogged::before_drop(thread),
        Occasion::Upserting(table) => upserts::check(thread, table),
        Occasion::CheckingLate => examined::check(thread),
    }
}
