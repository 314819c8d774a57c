//! Lets a transaction on the primary begin without waiting for the majority.
//!
//! Writes lock what they read, so they miss no chosen commit. And if the transaction's own commit is chosen, that proves that this
//! member was the primary throughout. So a transaction that only writes needs no round. Any other waits for one before it reads, or
//! before an answer tells of the rows.

use synod_runtime::Admission;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::engine::MariaDb;
use crate::park::WAIT;
use crate::reads::{self, freshness, one_shot};
use crate::session::with;
use crate::state::ProviderState;

/// Nothing has shown yet that this member was the primary when the session's last writes arrived.
pub(super) struct Unconfirmed {
    /// The role in which they began, which a session on the socket file may outlive.
    admission: Admission<MariaDb>,
}

fn as_primary(provider: &ProviderState, thread: &Thread) -> Option<Admission<MariaDb>> {
    let admission = with(thread, |local| local.session.admission(&provider.standing)).ok();
    admission.filter(|it| !it.is_over() && it.primary().is_some())
}

/// The server asks for a strong read. Says whether the thread may go on without waiting.
pub fn may_go_ahead(provider: &ProviderState, thread: &Thread) -> bool {
    let has_waited = with(thread, |local| local.freshness.take_spare_wait());
    let Some(admission) = as_primary(provider, thread) else {
        return has_waited && !with(thread, |local| local.session.is_over());
    };
    with(thread, |local| {
        if std::mem::take(&mut local.request.is_one_shot) && thread.writes_without_snapshot() {
            local.unconfirmed = Some(Unconfirmed { admission });
            return true;
        }
        // A lone `BEGIN` sees nothing.
        let is_lone_begin = thread.is_beginning() && !local.request.may_have_many && !thread.is_nested();
        has_waited || (is_lone_begin && local.session.is_remote)
    })
}

/// A request, or a statement inside one, is about to run.
pub(super) fn before_statement(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let is_text = thread.is_in_text_request() && thread.is_before_first_statement();
    let is_execution = thread.is_in_execute_request() && !thread.is_run_by_program();
    let verdict = match () {
        () if is_text || is_execution => before_request(provider, thread),
        () if thread.is_run_by_program() => confirm_late(provider, thread),
        () => Ok(()),
    };
    if verdict.is_err() && is_execution {
        with(thread, |local| local.request.unheeded = verdict.clone().err());
    }
    verdict
}

fn before_request(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let (is_one_shot, is_constant) =
        with(thread, |local| (local.request.is_one_shot, local.request.is_constant));
    if let Some(admission) = as_primary(provider, thread).filter(|_| thread.writes_without_snapshot()) {
        if thread.is_remote() && !thread.is_autocommitting() && thread.with_query(one_shot::only_writes) {
            if thread.wants_strong_reads() {
                with(thread, |local| local.unconfirmed = Some(Unconfirmed { admission }));
            }
            return Ok(());
        } else if is_one_shot {
            // The server will ask.
            return Ok(());
        }
    }
    // A `ROLLBACK` frees its rows first, and waits as its transaction is released.
    if !is_constant && !thread.with_query(|it| it.trim_ascii().eq_ignore_ascii_case(b"rollback")) {
        confirm_late(provider, thread)?;
    }
    freshness::before_request(provider, thread)
}

/// A part of an answer is about to leave. With `is_read` it tells of the rows after all, as by "0 rows".
pub(super) fn before_answer(
    provider: &ProviderState,
    thread: &Thread,
    is_read: bool,
    give_up: impl Fn() -> Option<ClientError>,
) -> Result<(), ClientError> {
    match with(thread, |local| local.request.unheeded.clone()) {
        Some(failure) if thread.error() == 0 || !thread.sends_only_error() => Err(failure),
        _ if is_read => confirm_unless(provider, thread, give_up),
        _ => Ok(()),
    }
}

/// Waits for the round that the transaction has gone without so far, since no commit can stand in for it.
pub fn confirm_late(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    confirm_unless(provider, thread, || ClientError::of_interruption(thread))
}

fn confirm_unless(
    provider: &ProviderState,
    thread: &Thread,
    give_up: impl Fn() -> Option<ClientError>,
) -> Result<(), ClientError> {
    let Some(admission) = with(thread, |local| local.unconfirmed.as_ref().map(|it| it.admission.clone()))
    else {
        return Ok(());
    };
    crate::admission::give_up_permit();
    reads::wait_for_round(provider, &admission, &provider.rounds.join(), WAIT, give_up)?;
    with(thread, |local| {
        local.unconfirmed = None;
        local.freshness.note_wait();
    });
    Ok(())
}
