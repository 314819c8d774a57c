//! The end of a statement: what it leaves of the transaction, of its ID and of the request.

use std::sync::atomic::Ordering::{Release, SeqCst};
use std::time::Duration;

use wsrep::Thread;

use crate::client_error::ClientError;
use crate::reads::freshness::{self, Freshness};
use crate::session::abort_delivery::{fail_if_hidden, has_hidden_abort};
use crate::session::answers::refuse_ahead;
use crate::session::held_id::Ending;
use crate::session::statements::{
    cannot_be_prepared, has_denial, lacks_savepoint, only_explains, only_reads,
};
use crate::session::{Local, Request, last_call, with};
use crate::state::ProviderState;
use crate::{admission, client_error};

/// A client in the same zone sends the next statement of its transaction within this time.
const NEXT_REQUEST: Duration = Duration::from_micros(400);

pub(super) fn end_statement(provider: &ProviderState, thread: &Thread, failed: bool, ends_request: bool) {
    let failed = failed || (thread.is_run_by_program() && thread.is_calling() && fail_if_hidden(thread));
    if ends_request && !failed {
        close_if_cut_short(provider, thread);
    }
    if !failed && has_ended_with_transaction(thread, ends_request) {
        thread.answer_release();
    }
    let has_answered = with(thread, |local| local.request.has_sent);
    with(thread, |local| local.end_statement(thread, failed, ends_request));
    if ends_request {
        provider.schema.reply_gate.end_request(thread);
        last_call::end_request(thread);
        if with(thread, |local| local.is_dismissed()) {
            with(thread, |local| local.session.evict());
            provider.sql_thread.wake();
        }
    } else if !failed && !thread.is_nested() && has_hidden_abort(thread) {
        // Its OK has left, and has announced another answer.
        refuse_ahead(thread, ClientError::cut_off());
    } else if !failed
        && !thread.is_nested()
        && with(thread, |local| local.has_more_statements(thread))
        && let Err(failure) = freshness::before_statement(provider, thread)
    {
        refuse_ahead(thread, failure);
    }
    if ends_request && has_answered && !thread.is_autocommitting() {
        // The server would sleep until the next request, and the transaction's rows would stay locked while it wakes.
        admission::spin_if_wanted(NEXT_REQUEST, || thread.has_input());
    }
}

impl Local {
    fn end_statement(&mut self, thread: &Thread, failed: bool, ends_request: bool) {
        self.program.end_statement(thread);
        self.has_sent_values |= thread.is_taking_value();
        // A request without an answer tells the client nothing of an abort that has come before it.
        self.is_in_transaction =
            !thread.is_autocommitting() || (self.is_in_transaction && thread.gives_no_answer());
        self.track_cut(thread, failed, ends_request);
        if self.is_owed_abort && failed && client_error::tells_of_abort(thread.error()) {
            self.is_owed_abort = self.must_hear_abort && !self.is_heard(thread);
        }
        if failed && ends_request && self.is_in_transaction {
            // After an error that tells of an abort, a transaction without changes is already the client's next one.
            let is_denial = match client_error::tells_of_abort(thread.error()) {
                true => thread.has_written(),
                false => client_error::means_not_committed(thread.error()),
            };
            if is_denial {
                thread.deny_transaction();
            }
        }
        self.has_pinned_table |= !failed && thread.is_pinning_table();
        self.has_copied_table |= thread.is_creating_table() && thread.has_temporary_tables();
        if thread.is_autocommitting() || (thread.is_ending_transaction() && !failed) {
            self.has_copied_table = false;
        }
        let holds_locks = self.has_pinned_table || self.has_copied_table || thread.has_locked_tables();
        self.session.holds_locks.store(holds_locks, Release);
        if ends_request && !thread.has_locked_tables() {
            self.session.uses_system_tables.store(false, Release);
        }
        // Nothing has run yet if the statement was only prepared, or if the server is about to prepare it anew.
        let has_run = !thread.is_in_prepare_request() && (failed || thread.error() == 0);
        // An end may be reported twice, and a `BEGIN` would then seem to end its own transaction.
        let has_run =
            has_run && std::mem::replace(&mut self.last_run, thread.statement()) != thread.statement();
        let is_denial = failed && has_denial(thread);
        // A statement that is denied may not have been parsed yet, so only its text shows what it was.
        let is_read = || self.prepared_read == Some(thread.statement()) || thread.with_query(only_reads);
        let is_failed_attempt = failed
            && (self.request.unsound_write == Some(thread.error())
                || !thread.is_selecting()
                    && (is_denial && !is_read() && !thread.is_in_prepare_request()
                        || thread.commits_first()));
        self.id.end_statement(&Ending {
            has_failed: failed,
            is_denied: is_denial && !thread.has_written(),
            ends_request,
            is_attempt: has_run && thread.is_writing() && !thread.with_query(only_explains)
                || is_failed_attempt,
            may_be_attempt: failed
                && ends_request
                && !is_read()
                && !cannot_be_prepared(thread)
                && (self.request.may_have_many || !lacks_savepoint(thread))
                || is_denial && thread.is_in_text_request() && thread.is_before_first_statement(),
            has_function: thread.has_stored_function(),
            is_nested: thread.is_nested(),
            is_programs: thread.is_run_by_program(),
            is_call: has_run && (thread.is_calling() || thread.is_running_block()),
            is_block: has_run && thread.is_running_block(),
            is_setting: has_run && thread.is_setting(),
            commits_first: has_run && thread.commits_first(),
            has_locked_tables: thread.has_locked_tables(),
            ends_transaction: thread.is_ending_transaction(),
            is_rollback: has_run && (thread.is_rolling_back() || thread.is_returning_to_savepoint()),
            leaves_transaction_running: thread.is_transaction_running(),
            has_begun: thread.has_begun(),
            is_autocommitting: thread.is_autocommitting(),
        });
        if ends_request {
            self.show_doubt(self.id.is_open());
            self.freshness = Freshness::default();
            self.has_had_role = self.session.admission.get().is_some();
            self.request = Request::default();
            self.session.is_owed_answer.store(false, SeqCst);
            self.session.is_at_gate.store(false, Release);
            self.session.is_busy.store(false, SeqCst);
        }
    }
}

/// `dispatch_command` stops at a kill that lands between two statements of a request. Its last answer has then told the
/// client that more will follow, and the client would wait for ever, with its transaction's locks.
fn close_if_cut_short(provider: &ProviderState, thread: &Thread) {
    with(thread, |local| {
        if local.has_more_statements(thread) && thread.has_listener() {
            tracing::info!("closing session {}, since a kill has cut its request short", thread.connection());
            local.session.evict();
            provider.sql_thread.wake();
        }
    });
}

/// Whether the request has run to its end, and that was a `COMMIT` or a `ROLLBACK` which may be answered with OK.
fn has_ended_with_transaction(thread: &Thread, ends_request: bool) -> bool {
    with(thread, |local| {
        let is_prepared = local.request.prepared_end == Some(thread.statement());
        // After a prepared `RELEASE`, the server reports only the end of the statement.
        let is_last = (is_prepared && !local.request.may_have_many)
            || (ends_request && thread.is_in_text_request() && thread.is_ending_transaction());
        is_last && !local.session.is_evicted() && local.contradiction(thread, 0).is_none()
    })
}
