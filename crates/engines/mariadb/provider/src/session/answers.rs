//! Sees to it that no answer contradicts what its request has committed.

use std::cell::Cell;

use wsrep::{Refusal, Thread};

use crate::client_error::{self, ClientError};
use crate::session::statements::{exports, has_denial};
use crate::session::{Local, with};
use crate::state::ProviderState;

thread_local! {
    static IS_RAISING: Cell<bool> = const { Cell::new(false) };
}

impl Local {
    /// No error may say that nothing was committed, if something was or may have been.
    pub(super) fn make_truthful(&self, failure: ClientError) -> ClientError {
        match (self.request.in_doubt, self.request.committed) {
            (Some(id), _) => ClientError::unknown_outcome(id),
            (None, Some(id)) if client_error::means_not_committed(failure.code) => failure.after_commit(id),
            _ => failure,
        }
    }

    /// The true answer, if `code` contradicts what the request has done. For OK, `code` is 0.
    pub(super) fn contradiction(&self, thread: &Thread, code: u32) -> Option<ClientError> {
        let is_of_commit =
            self.request.committer == Some(thread.statement()) || client_error::is_about_file(code);
        if let (None, Some(id)) = (self.request.in_doubt, self.request.committed)
            && is_of_commit
            && ![0, client_error::UNKNOWN_OUTCOME].contains(&code)
        {
            return Some(
                ClientError::new(code, "the statement may have done all of its work, or a part")
                    .after_commit(id),
            );
        }
        let is_false = match self.request.in_doubt {
            Some(_) => code != client_error::UNKNOWN_OUTCOME,
            None => self.request.committed.is_some() && client_error::means_not_committed(code),
        };
        is_false.then(|| self.make_truthful(ClientError::new(code, "run only the rest of it again")))
    }

    /// The error to give in place of the server's `code`, if that would mislead.
    pub(super) fn correct(
        &self,
        provider: &ProviderState,
        thread: &Thread,
        code: u32,
    ) -> Option<ClientError> {
        match &self.request.refusal {
            Some(refusal) if client_error::stands_for_refusal(code) => Some(refusal.clone()),
            // Without a query, that number has its usual meaning of an unknown command.
            _ if code == client_error::NOT_READY && thread.with_query(|query| !query.is_empty()) => {
                let why =
                    "this member is starting, stopping or being copied; try again, or use another member";
                Some(self.make_truthful(ClientError::new(client_error::UNAVAILABLE, why)))
            }
            // The server's own refusal of a write does not say where the primary is. It has the same number for a forbidden file.
            _ if code == client_error::NOT_PRIMARY
                && !(thread.is_selecting() && thread.with_query(exports))
                && !provider.standing.is_primary() =>
            {
                Some(self.make_truthful(provider.standing.not_primary()))
            }
            _ => self.contradiction(thread, code),
        }
    }
}

/// Fails the current statement, and with it the rest of the request.
pub fn refuse(thread: &Thread, failure: ClientError) -> Refusal {
    let failure = with(thread, |local| {
        // An earlier refusal interrupts the thread, which ends its waits as a time limit would.
        let earlier =
            local.request.refusal.clone().filter(|_| failure.code == client_error::STATEMENT_TIMEOUT);
        let failure = earlier.unwrap_or_else(|| local.make_truthful(failure));
        local.request.refusal.insert(failure).clone()
    });
    if with(thread, |local| local.request.in_doubt.is_some()) {
        thread.forget_error();
    }
    raise(thread, &failure);
    thread.insist_on_error();
    Refusal
}

/// The same for a statement that the server has yet to parse.
pub(super) fn refuse_ahead(thread: &Thread, failure: ClientError) {
    with(thread, |local| local.request.refusal = Some(local.make_truthful(failure)));
    thread.interrupt();
}

/// Fails if the request was refused or has lost work, and the server has gone on as if it had not. It does so between the rows
/// of a batch. Such a request may run and commit nothing more.
pub fn check_nothing_hidden(thread: &Thread) -> Result<(), ClientError> {
    let Some((code, message)) = thread.hidden_error() else { return Ok(()) };
    Err(with(thread, |local| local.make_truthful(ClientError::new(code, message))))
}

/// Nor may it end in OK. Puts the error in the place of that last answer, and returns false if the session must be closed instead.
pub fn reveal_failure(thread: &Thread) -> bool {
    let Err(failure) = check_nothing_hidden(thread) else { return true };
    let (is_owed_abort, has_sent) = with(thread, |local| (local.is_owed_abort, local.request.has_sent));
    refuse(thread, if is_owed_abort { ClientError::aborted() } else { failure });
    let is_revealed = !has_sent && thread.error() != 0 && thread.answer_with_raised_error();
    if !is_revealed {
        tracing::info!("closing session {}, whose OK would hide an error", thread.connection());
    }
    is_revealed
}

/// A schema change has been judged by the error that stopped it. That may now be replaced, if it denies an earlier commit.
pub fn correct_after_change(thread: &Thread) {
    let code = thread.error();
    if client_error::means_not_committed(code) && with(thread, |local| local.request.committed.is_some()) {
        let failure = ClientError::new(code, thread.message());
        thread.forget_error();
        refuse(thread, failure);
    }
}

pub(super) fn raise(thread: &Thread, failure: &ClientError) {
    IS_RAISING.set(true);
    thread.raise(failure.code, &failure.message);
    IS_RAISING.set(false);
}

/// Whether the error that the server reports now is one that [`raise`] has given it.
pub(super) fn is_raising() -> bool {
    IS_RAISING.get()
}

/// The last check of an answer. If it would contradict the commit, the connection is closed instead.
pub fn may_answer(thread: &Thread) -> bool {
    with(thread, |local| local.id.before_last_answer(thread, || has_denial(thread) && !thread.has_written()));
    let Some(truth) = with(thread, |local| local.contradiction(thread, thread.error())) else { return true };
    let why =
        format!("closing session {}, whose answer should have been: {}", thread.connection(), truth.message);
    // A procedure's handler can swallow the 1180 for a commit in doubt. Any other false answer is a bug here, unless it is
    // the error of a disk that the server passed over on its way to the commit, or of a trigger in a batch.
    if with(thread, |local| local.request.in_doubt.is_some()) {
        tracing::info!("{why}");
    } else {
        tracing::warn!("{why}");
    }
    false
}
