//! The gate: no answer leaves before the log has chosen every commit that it can rest on.
//!
//! A primary's InnoDB is ahead of the log, so a statement can see rows that may yet be undone. [`Gate::rests_on`] is the last
//! commit that [wrote](crate::session::writers) anything that the session has read, and an answer waits until that is chosen. Only
//! these do not wait:
//!
//! - The OK of a client's own write that has changed rows in an open transaction, unless it has an insert ID. It tells of that
//!   transaction's uncommitted work, and the answer that ends the transaction waits in its place.
//! - An answer that cannot depend on anything that the session has seen, such as that of `SELECT synod_role()`.
//! - The errors which say that this member is not the primary, or does not know an outcome.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_types::Position;
use wsrep::{Sight, Thread};

use crate::client_error::{self, ClientError, INTERRUPTED, NOT_PRIMARY, STATEMENT_TIMEOUT, UNKNOWN_OUTCOME};
use crate::session::{answers, confirmation, verdict, with};
use crate::state::ProviderState;
use crate::{admission, planted};

/// A statement that has come to the gate has done its work. So it is interrupted there only if the log takes this long.
const GRACE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Gate {
    /// What the session has seen stays in its variables, its temporary tables and its own changes. So this outlasts a request.
    rests_on: Position,
}

impl Gate {
    /// The session's next answer may tell of the commits up to `position`.
    pub fn note(&mut self, position: Position) {
        self.rests_on = self.rests_on.max(position);
    }
}

/// The last early commit that can have made a difference to what the thread has seen.
fn last_seen(provider: &ProviderState, thread: &Thread, sight: Sight) -> Position {
    let exposed = provider.order.exposed();
    let visible = match sight {
        Sight::Nothing => return Position(0),
        // The snapshots of the socket file need not have exact positions.
        Sight::Snapshot(position) if thread.is_remote() => Position(position).min(exposed),
        Sight::Snapshot(_) | Sight::Changed | Sight::Latest => exposed,
    };
    let writer = thread.with_read(|read| provider.writers.last(read));
    writer.filter(|_| thread.error() == 0).map_or(visible, |writer| writer.min(visible))
}

/// Waits until the thread may send a part of its answer, and says whether it may. With `is_last`, its request is over.
pub fn may_send(provider: &ProviderState, thread: &Thread, is_last: bool) -> bool {
    if verdict::wait(thread).is_err() {
        return false;
    }
    let sight = thread.sight();
    let (rests_on, is_first) = with(thread, |local| {
        local.gate.note(last_seen(provider, thread, sight));
        (local.gate.rests_on, !std::mem::replace(&mut local.request.has_sent, true))
    });
    let ends_statement =
        is_last || (thread.is_in_text_request() && thread.has_succeeded() && !thread.is_nested());
    if ends_statement {
        thread.forget_sight();
    }
    // The OKs that have been collected would leave together with this error.
    if thread.tells_insert_id() && is_about_role(thread) {
        return is_first && is_last && thread.answer_with_raised_error();
    }
    let is_exempt = || is_exempt(thread, sight, ends_statement);
    // An error has had its confirmation as it was raised.
    let is_read =
        thread.tells_insert_id() || (thread.error() == 0 && sight != Sight::Nothing && !is_exempt());
    let may_pass = || provider.order.is_chosen(rests_on) || is_exempt() || planted::is_on("no-gate");
    let is_passing_ok = !is_last && !is_read && thread.answers_with_ok();
    let began = Instant::now();
    let give_up = || interruption(thread, began.elapsed());
    let verdict = confirmation::before_answer(provider, thread, is_read, give_up)
        .and_then(
            |()| if may_pass() { Ok(()) } else { wait_until_chosen(provider, thread, rests_on, give_up) },
        )
        .and_then(|()| if is_passing_ok { Ok(()) } else { check_session(provider, thread) });
    let Err(failure) = verdict else { return true };
    // The answer is void. If no error can take its place, the connection is closed.
    let is_final =
        [NOT_PRIMARY, thread.error()].contains(&failure.code) || with(thread, |local| local.is_dismissed());
    let failure = with(thread, |local| local.make_truthful(failure));
    if !(is_first && is_last) {
        false
    } else if is_final {
        thread.answer_with_error(failure.code, &failure.message)
    } else if thread.is_selecting() && !thread.has_written() && thread.error() == 0 {
        answers::refuse(thread, failure);
        thread.error() != 0 && thread.answer_with_raised_error()
    } else {
        // The error would deny work that could still commit.
        false
    }
}

/// Why a request that has `waited` at the gate must give up, if it must. The server's own timer has stopped by now.
fn interruption(thread: &Thread, waited: Duration) -> Option<ClientError> {
    // A client that has tried to commit needs the verdict.
    if waited < GRACE || with(thread, |local| local.session.is_owed_answer()) {
        return None;
    }
    let is_late = || thread.time_limit().is_some_and(|limit| waited >= limit);
    match thread.error() {
        code @ (INTERRUPTED | STATEMENT_TIMEOUT) => Some(ClientError::interrupted_with(code)),
        // A refusal interrupts the thread too.
        _ if with(thread, |local| local.request.refusal.is_some()) => None,
        _ => ClientError::of_interruption(thread)
            .or_else(|| is_late().then(|| ClientError::interrupted_with(STATEMENT_TIMEOUT))),
    }
}

/// Fails if the answer may hold what a session that is about to be closed should never have seen.
fn check_session(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let failure = with(thread, |local| {
        let is_deposed =
            local.session.admission.get().is_some_and(|it| it.is_over() && it.primary().is_some());
        let has_outcome =
            local.session.is_owed_answer() || local.request.committed.or(local.request.in_doubt).is_some();
        match &local.probation {
            _ if has_outcome => None,
            Some(probation) if probation.has_failed() => Some(ClientError::dismissed()),
            _ => is_deposed.then(|| provider.standing.not_primary()),
        }
    });
    let is_denial = || client_error::means_not_committed(thread.error()) && thread.sends_only_error();
    failure.filter(|_| !is_denial()).map_or(Ok(()), Err)
}

fn wait_until_chosen(
    provider: &ProviderState,
    thread: &Thread,
    position: Position,
    give_up: impl Fn() -> Option<ClientError>,
) -> Result<(), ClientError> {
    // A session that waits for the log should keep no other out.
    admission::give_up_permit();
    let session = with(thread, |local| local.session.clone());
    session.is_at_gate.store(true, SeqCst);
    let is_chosen = provider.order.wait_until_chosen_unless(position, || give_up().is_some());
    session.is_at_gate.store(!is_chosen, SeqCst);
    if is_chosen { Ok(()) } else { Err(give_up().unwrap_or_else(|| provider.standing.not_primary())) }
}

/// Whether its error says that this member is not the primary, or does not know an outcome.
fn is_about_role(thread: &Thread) -> bool {
    // `SIGNAL` can give any text these numbers.
    [NOT_PRIMARY, UNKNOWN_OUTCOME].contains(&thread.error())
        && with(thread, |local| {
            local.request.refusal.as_ref().is_some_and(|it| it.message == thread.message())
        })
}

fn is_exempt(thread: &Thread, sight: Sight, ends_statement: bool) -> bool {
    if is_about_role(thread) {
        // The rows that a statement has found before its error leave together with that.
        return thread.sends_only_error();
    }
    match sight {
        _ if thread.tells_insert_id() => false,
        Sight::Changed => ends_statement && thread.answers_with_ok() && thread.has_written(),
        Sight::Nothing => thread.is_in_prepare_request() || with(thread, |local| local.request.is_constant),
        Sight::Snapshot(_) | Sight::Latest => false,
    }
}
