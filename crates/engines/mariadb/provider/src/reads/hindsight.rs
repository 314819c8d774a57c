//! Checks the requests that the server reports only once it has looked their names up: a preparation, a list of fields, and a
//! change of database. They can only wait afterwards. If the answer may then be out of date, the client is told to try again.

use std::mem::replace;
use std::sync::atomic::Ordering::SeqCst;

use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::state::ProviderState;
use crate::{reads, session};

const UNKNOWN_DATABASE: u32 = 1049;

fn cannot_tell(what: &str) -> ClientError {
    let why = format!("this member cannot tell yet {what}; try again, or use another member");
    ClientError::new(client_error::UNAVAILABLE, why)
}

fn is_unconfirmed(thread: &Thread) -> bool {
    thread.wants_strong_reads()
        && session::with(thread, |local| local.session.is_remote && !local.freshness.is_fresh())
}

fn confirm(provider: &ProviderState, thread: &Thread) -> bool {
    let has_failed = session::with(thread, |local| local.freshness.has_given_up)
        || reads::wait_for_latest(provider, thread).is_err();
    session::with(thread, |local| local.freshness.has_given_up = has_failed);
    !has_failed
}

fn has_schema_changed(provider: &ProviderState, thread: &Thread) -> bool {
    thread.statement() < provider.schema.first_statement_after.load(SeqCst)
}

/// The server has looked for a client's default database, and found none.
pub fn before_denying_database(
    provider: &ProviderState,
    thread: &Thread,
    name: &[u8],
) -> Result<(), ClientError> {
    if !thread.is_remote() || !thread.wants_strong_reads() {
        return Ok(());
    }
    match reads::confirm(provider, thread) {
        Ok(_) if !provider.server.has_database(name) => Ok(()),
        Ok(_) => Err(ClientError::new(
            client_error::UNAVAILABLE,
            "this member has only just made that database; try again",
        )),
        Err(_) => Err(cannot_tell("whether that database exists")),
    }
}

/// The thread is raising the error `code`. Returns the true one, if that may deny a name or a right which exists. The thread has a
/// lock on a table's name, so a change that makes the table interrupts this wait.
pub fn before_denying_name(provider: &ProviderState, thread: &Thread, code: u32) -> Option<ClientError> {
    let may_rest_on_schema = (thread.is_listing_fields() || thread.is_in_prepare_request())
        && thread.is_remote()
        && !(client_error::means_not_committed(code) || client_error::forbids_preparing(code));
    let is_right = !may_rest_on_schema
        || if is_unconfirmed(thread) {
            confirm(provider, thread) && !has_schema_changed(provider, thread)
        } else {
            session::with(thread, |local| {
                local.has_had_role
                    || local.freshness.is_fresh()
                    || (local.session.admission(&provider.standing).is_ok()
                        && !has_schema_changed(provider, thread))
            })
        };
    (!is_right).then(|| cannot_tell("whether that table exists, or which columns it has"))
}

/// Whether the thread may send its answer, or a part.
pub fn may_send(provider: &ProviderState, thread: &Thread, is_last: bool) -> bool {
    let tells_of_columns =
        || thread.is_in_prepare_request() && thread.is_selecting() && !thread.has_lasting_snapshot();
    let has_moved = is_last
        && thread.is_remote()
        && session::with(thread, |local| replace(&mut local.database, thread.database()) != local.database);
    let tells_of_database =
        || thread.is_changing_database() && !reads::freshness::is_at_chosen_moment(thread);
    let must_check = (thread.is_listing_fields() || tells_of_database() || tells_of_columns())
        && thread.error() == 0
        && is_unconfirmed(thread)
        && !(thread.is_in_prepare_request() && thread.with_query(reads::reads_no_rows));
    if !must_check {
        return true;
    }
    crate::admission::give_up_permit();
    let is_confirmed = confirm(provider, thread);
    let failure = if thread.is_changing_database() {
        if is_confirmed && is_in_database(provider, thread) {
            return true;
        }
        if has_moved {
            // The client will believe that the session is still in its former database.
            session::with(thread, |local| local.dismiss());
        }
        match is_confirmed {
            true => ClientError::new(UNKNOWN_DATABASE, "that database has just been dropped; connect again"),
            false => cannot_tell("whether that database exists"),
        }
    } else {
        // A query that is being prepared has its tables open, so a change to one of them has interrupted the wait.
        if is_confirmed && (thread.is_in_prepare_request() || !has_schema_changed(provider, thread)) {
            return true;
        }
        cannot_tell("which columns that table has")
    };
    // The server keeps the statement, and a driver may have sent its execution already. Only on a replica is that sure to commit nothing.
    if thread.is_in_prepare_request() && provider.standing.term_of(thread).is_err() {
        return thread.answer_preparation_with_error(failure.code, &failure.message);
    }
    is_last && thread.answer_with_error(failure.code, &failure.message)
}

fn is_in_database(provider: &ProviderState, thread: &Thread) -> bool {
    let name = thread.database();
    name.eq_ignore_ascii_case(b"information_schema") || provider.server.has_database(&name)
}
