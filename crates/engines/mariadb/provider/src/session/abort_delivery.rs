//! Tells a client that its transaction was aborted, in a request whose error its driver will not hide.
//!
//! On a stock server only a statement that uses rows can lose a transaction. So drivers hide the errors of pings,
//! preparations and their own queries, and would go on to commit the rest. And the server drops the request that finds the
//! abort, so what a driver has sent before or behind that one would go to another statement.

use std::collections::HashSet;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;
use crate::session::answers::refuse;
use crate::session::statements::{count_ends, sets_autocommit};
use crate::session::{Local, with};

const TEXT: u8 = 3;
pub const PING: u8 = 14;
/// The server notes the types of its values even if it drops it. It does not for a batch, whose retry leaves them out.
const EXECUTION: u8 = 23;
/// A change of user, and a reset of the connection.
const RESETS: [u8; 2] = [17, 31];

/// Whether an error in answer to this request reaches the program, and leaves nothing behind.
pub fn is_heard(command: u8, text: &[u8], database: &[u8], has_sent_values: bool) -> bool {
    const VERBS: &str = "begin call commit delete execute insert load replace savepoint start update";
    if command != TEXT {
        return command == EXECUTION && !has_sent_values;
    }
    let mut words = tokens(text).take_while(|word| word != b";");
    let verb = words.find(|word| word != b"(").unwrap_or_default();
    if is_listed("rollback", verb) {
        // On its way back to a savepoint a framework has another error to pass on, which the program may handle.
        return !words.any(|word| is_listed("to", word));
    }
    is_listed(VERBS, verb)
        || (is_listed("select with", verb)
            && is_programs_query(&Vec::from_iter(std::iter::once(verb).chain(words)), database))
}

/// Whether a query calls one of Synod's functions, or has a program's own table after a `FROM`. Any doubt counts as "no".
fn is_programs_query(words: &[&[u8]], database: &[u8]) -> bool {
    const DRIVERS_DATABASES: &str = "information_schema mysql performance_schema sys";
    const NO_TABLES: &str = "{ dual json_table select values with";
    // These include every name that a `WITH` defines.
    let has_with = words.windows(2).any(|it| is_listed("with", it[0]) && !is_listed("rollup ties", it[1]));
    let defined: HashSet<_> = (1..words.len())
        .filter(|&at| {
            is_listed("with recursive", words[at - 1]) || (has_with && words[..at].ends_with(&[b")", b","]))
        })
        .map(|at| unquoted(words[at]).to_ascii_lowercase())
        .collect();
    let is_own_table = |source: &[&[u8]]| {
        let mut source = source.iter().skip_while(|word| **word == b"(");
        let name = unquoted(source.next().copied().unwrap_or(b"dual"));
        if source.next().is_some_and(|word| word.starts_with(b".")) {
            return !is_listed(DRIVERS_DATABASES, name);
        }
        !(is_listed(DRIVERS_DATABASES, database)
            || is_listed(NO_TABLES, name)
            || defined.contains(&name.to_ascii_lowercase()))
    };
    // Whether each open parenthesis has a `SELECT`. Functions such as `EXTRACT` have a `FROM` too.
    let mut has_select = vec![false];
    words.iter().enumerate().any(|(place, &word)| {
        match word {
            b"(" => has_select.push(false),
            b")" => drop(has_select.pop()),
            _ if is_listed("select", word) => has_select.last_mut().into_iter().for_each(|it| *it = true),
            _ => {}
        }
        word.to_ascii_lowercase().starts_with(b"synod_")
            || (is_listed("from", word)
                && has_select.last() == Some(&true)
                && is_own_table(&words[place + 1..]))
    })
}

fn unquoted(name: &[u8]) -> &[u8] {
    match name {
        [b'`' | b'"', inside @ .., _] => inside,
        _ => name,
    }
}

/// Whether the current statement leaves the transaction that its client had open.
fn is_end(thread: &Thread) -> bool {
    let turns_autocommit_on =
        || thread.is_setting() && thread.is_autocommitting() && thread.with_query(sets_autocommit);
    !thread.is_in_prepare_request()
        && (thread.is_beginning() || thread.is_ending_transaction() || turns_autocommit_on())
}

/// Whether the client still has to end a transaction once the current statement has succeeded: one that it has lost, or one that
/// has nothing but an ID so far.
pub fn awaits_end(thread: &Thread) -> bool {
    let is_open =
        |local: &mut Local| local.is_cut_off || (local.id.get().is_some() && !thread.is_autocommitting());
    with(thread, is_open) && !is_end(thread) && !RESETS.contains(&command(thread))
}

impl Local {
    /// A statement has ended. Notes whether the client may now go on in a transaction that it has lost.
    pub(super) fn track_cut(&mut self, thread: &Thread, failed: bool, ends_request: bool) {
        let is_clients_success = !failed && !thread.is_nested();
        let was_manual = self.was_left_in_transaction;
        let is_counted =
            || thread.is_ending_transaction() || (was_manual && thread.is_setting() && is_end(thread));
        if is_clients_success && self.last_run != thread.statement() && is_counted() {
            self.request.ends_ahead = self.request.ends_ahead.saturating_sub(1);
        }
        let is_told = failed && ends_request;
        self.is_cut_off |= is_told && self.is_owed_abort && self.seems_in_transaction;
        // Such a client sends no other end, and a pool's next user would be refused.
        let is_given_up =
            is_told && (self.request.ends_ahead > 0 || self.request.has_lost_programs_transaction);
        let is_prepared_end = ends_request && self.request.prepared_end.is_some();
        if self.is_cut_off && (is_given_up || is_prepared_end || is_end(thread)) {
            self.is_cut_off = false;
            // This may also be the start of a retry, so it is not refused. But the program's OK would prove nothing.
            if !failed && thread.is_run_by_program() && !thread.is_rolling_back() {
                self.request.overlooked_abort = self.request.aborted_statement;
            }
            if self.is_in_transaction && thread.has_written() {
                thread.deny_transaction();
            }
        }
        if ends_request || !failed || self.is_in_transaction || thread.is_ending_transaction() {
            self.seems_in_transaction = self.is_in_transaction;
        }
        if ends_request || is_clients_success {
            self.was_left_in_transaction = self.is_in_transaction;
        }
    }

    pub(super) fn is_heard(&self, thread: &Thread) -> bool {
        self.request.has_used_table
            || thread.with_request(|command, text| {
                is_heard(command, text, &thread.database(), self.has_sent_values)
            })
    }
}

/// Tells the client that its transaction has been aborted: now if the request can still fail, and else in the next one.
///
/// The server drops any error once it has written an answer of its own. It does that before it looks for an abort, in
/// the preparation of a `SELECT` and in `COM_STATISTICS`. The client would go on in autocommit, and its `COMMIT` succeed.
pub fn report_abort(thread: &Thread) {
    with(thread, |local| local.id.note_rollback(thread, true));
    refuse(thread, ClientError::aborted());
    with(thread, |local| {
        // Another error, such as 1317, is about one statement, and the client would go on to commit the rest.
        let is_misled = local.is_in_transaction && !client_error::tells_of_abort(thread.error());
        let is_unheard = local.is_in_transaction && !thread.is_nested() && !local.is_heard(thread);
        local.is_owed_abort = thread.error() == 0 || is_misled || is_unheard;
        local.must_hear_abort = local.is_in_transaction;
        local.dropped_command = (is_unheard && thread.is_idle()).then(|| command(thread));
        if thread.is_idle() && !thread.is_nested() {
            // The server drops this request, so no statement of it will end.
            let ends = thread.with_request(|command, text| command == TEXT && count_ends(text, thread) > 0);
            local.was_left_in_transaction &= !ends;
            local.seems_in_transaction &= !ends;
            local.is_cut_off = local.was_left_in_transaction;
        } else if local.seems_in_transaction && !local.is_cut_off {
            local.is_cut_off = true;
            local.request.has_lost_programs_transaction = !local.was_left_in_transaction;
        }
        if thread.is_nested() || thread.is_in_text_request() || thread.is_in_execute_request() {
            local.request.aborted_statement = Some(thread.statement());
        }
    });
}

/// Whether the current statement, which has succeeded, is a program that has handled an abort and has sent no `ROLLBACK`.
/// Its caller would take the work for done, and could commit in ways that look like the start of a retry, such as `BEGIN`.
pub(super) fn has_hidden_abort(thread: &Thread) -> bool {
    with(thread, |local| {
        let open = local.request.aborted_statement.filter(|_| local.is_cut_off);
        open.max(local.request.overlooked_abort).is_some_and(|it| it >= thread.statement())
    })
}

/// Fails such a statement, and returns whether it has.
pub fn fail_if_hidden(thread: &Thread) -> bool {
    has_hidden_abort(thread).then(|| refuse(thread, ClientError::cut_off())).is_some()
}

pub(super) fn command(thread: &Thread) -> u8 {
    thread.with_request(|command, _| command)
}

/// Whether an answer would leave the client believing in a transaction that was aborted. Its session is closed instead.
///
/// But a driver whose ping fails may reconnect in silence. So a ping succeeds, and the abort is still owed.
pub fn would_hide_abort(thread: &Thread) -> bool {
    let unheard = with(thread, |local| {
        local.dropped_command.take().or_else(|| {
            (local.is_owed_abort && local.must_hear_abort && !local.is_heard(thread)).then(|| command(thread))
        })
    });
    let would = thread.is_fetching_after_abort()
        || unheard.is_some_and(|command| !(command == PING && thread.answer_as_in_transaction()));
    if would {
        tracing::info!(
            "closing session {}, whose driver might hide the abort of its transaction",
            thread.connection()
        );
    }
    would
}

/// The client's transaction is being rolled back. Unless the client has asked for that, its statement must fail with an error
/// that says so. `DO` and a `DELETE IGNORE` of several tables pass over a deadlock, and the client would commit the rest.
pub(super) fn report_rollback(thread: &Thread) {
    let error = thread.error();
    let is_refusal = |local: &Local| local.request.refusal.as_ref().is_some_and(|it| it.code == error);
    // Outside a request, the session is being reset or closed, or is aborted by another thread.
    let is_expected = with(thread, |local| !local.session.is_busy() || is_refusal(local));
    if is_expected || thread.is_ending_transaction() || client_error::tells_of_abort(error) {
        return;
    }
    thread.forget_error();
    report_abort(thread);
}
