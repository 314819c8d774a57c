//! Lets a transaction on the primary begin without waiting for the majority.
//!
//! Writes lock what they read, so they miss no chosen commit. And if the transaction's own commit is chosen, that proves that this
//! member was the primary throughout. So a transaction that only writes needs no round. Any other waits for one before it reads, or
//! before an answer tells of the rows.

use std::sync::Arc;

use synod_runtime::Admission;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::engine::MariaDb;
use crate::park::WAIT;
use crate::reads::rounds::Round;
use crate::reads::{self, one_shot};
use crate::session::with;
use crate::state::ProviderState;

/// Nothing has shown yet that this member was the primary when the session's transaction began.
pub(super) struct Unconfirmed {
    /// The role in which it began, which a session on the socket file may outlive.
    admission: Admission<MariaDb>,
    /// The round that its `BEGIN` has asked for. A [one-shot](one_shot) request seldom needs one, and has not asked.
    round: Option<Arc<Round>>,
    /// The transaction that this `BEGIN` has opened. The server numbers it only after it has asked.
    transaction: Option<u64>,
}

impl Unconfirmed {
    pub(super) fn end_request(&mut self, thread: &Thread) {
        self.transaction = self.transaction.or(thread.transaction());
        self.round.take_if(|_| !thread.has_begun());
    }
}

/// The server asks for a strong read. Says whether the thread may go on without waiting.
pub fn may_go_ahead(provider: &ProviderState, thread: &Thread) -> bool {
    with(thread, |local| {
        let request = &mut local.request;
        let is_one_shot = std::mem::take(&mut request.is_one_shot) && thread.writes_without_snapshot();
        let is_lone_begin = thread.is_beginning() && !request.may_have_many && !thread.is_nested();
        // A `CALL` has waited before the server looked for its procedure.
        let has_waited = local.freshness.has_waited() && !request.has_used_table && thread.is_in_program();
        if !(is_one_shot || is_lone_begin || has_waited) {
            return false;
        }
        let admission = local.session.admission(&provider.standing).ok();
        let Some(admission) = admission.filter(|it| !it.is_over() && it.primary().is_some()) else {
            return false;
        };
        if is_one_shot || (is_lone_begin && local.session.is_remote) {
            let round = (!is_one_shot).then(|| provider.rounds.join());
            local.unconfirmed = Some(Unconfirmed { admission, round, transaction: None });
            return true;
        }
        has_waited
    })
}

/// The round that the `BEGIN` of the current transaction has asked for, if the session has yet to wait for it.
fn open_round(thread: &Thread) -> Option<Arc<Round>> {
    with(thread, |local| {
        let is_current =
            |it: &&Unconfirmed| it.transaction.is_some() && it.transaction == thread.transaction();
        local.unconfirmed.as_ref().filter(is_current)?.round.clone()
    })
}

/// A request, or a statement of a trigger, is about to run.
pub(super) fn before_statement(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let only_writes = || thread.writes_without_snapshot() && thread.with_query(one_shot::only_writes);
    let may_run = open_round(thread).is_some()
        && !thread.is_in_program()
        && (with(thread, |local| local.request.is_constant) || only_writes());
    let verdict = if may_run { Ok(()) } else { confirm_late(provider, thread) };
    if verdict.is_err() && !thread.is_in_text_request() && thread.prepared_statement().is_some() {
        with(thread, |local| local.request.unheeded = verdict.clone().err());
    }
    verdict
}

/// A part of an answer is about to leave. With `is_read` it tells of the rows after all, as by "0 rows". Its statement is then
/// over, so no `KILL` ends this wait.
pub(super) fn before_answer(
    provider: &ProviderState,
    thread: &Thread,
    is_read: bool,
) -> Result<(), ClientError> {
    match with(thread, |local| local.request.unheeded.clone()) {
        Some(failure) if thread.error() == 0 || !thread.sends_only_error() => Err(failure),
        _ if is_read && open_round(thread).is_some() => confirm_unless(provider, thread, || None),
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
    let of_begin = open_round(thread);
    let round = of_begin.clone().unwrap_or_else(|| provider.rounds.join());
    reads::wait_for_round(provider, &admission, &round, WAIT, give_up)?;
    with(thread, |local| {
        local.unconfirmed = None;
        // A round from before this request says nothing to a later transaction in it.
        if of_begin.is_some() {
            local.freshness.note_transaction(thread)
        } else {
            local.freshness.note_wait()
        }
    });
    Ok(())
}
