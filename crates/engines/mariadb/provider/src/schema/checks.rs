//! Judges the running change when the server has parsed its table, unless the log says that it has succeeded.

use std::sync::atomic::Ordering::SeqCst;

use wsrep::{NewTable, Pass, Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::rules::{self, Occasion};
use crate::schema::{rehearsal, time_limit};
use crate::state::ProviderState;

/// The change that a session or an applier runs is about to make `table`.
pub fn check_table(provider: &ProviderState, thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    // `OPTIMIZE` and its like keep the definition, and report an error as a row.
    if !provider.schema.is_known_to_succeed.load(SeqCst) && thread.subject() == Some(Subject::Tables) {
        rules::check(provider.catalog(), thread, Occasion::Defining(table))?;
        rehearsal::check_copy(thread, table)?;
    }
    if let Some(path) = table.original.as_deref().filter(|_| !table.is_instant) {
        crate::apply::fulltext::before_change(path, &table.definition);
        time_limit::start(provider, thread, path, Pass::Rebuild);
    }
    Ok(())
}

/// InnoDB would keep the list of deleted documents that [`crate::apply::fulltext::before_change`] wanted to be rid of.
pub fn check_without_rebuild(provider: &ProviderState) -> Result<(), ClientError> {
    let why =
        "this FULLTEXT index could hide rows; add it in a statement of its own, or say ALGORITHM = COPY";
    if provider.schema.is_known_to_succeed.load(SeqCst) {
        Ok(())
    } else {
        Err(ClientError::new(client_error::NOT_SUPPORTED, why))
    }
}

/// Judges a table that gets another name, as [`check_table`] does a new one.
pub fn check_renaming(
    provider: &ProviderState,
    thread: &Thread,
    paths: [&std::path::Path; 2],
) -> Result<(), ClientError> {
    let is_judged = thread.is_changing_schema() && thread.subject() == Some(Subject::Tables);
    if is_judged && !provider.schema.is_known_to_succeed.load(SeqCst) {
        rules::check(provider.catalog(), thread, Occasion::Renaming(paths))?;
    }
    Ok(())
}
