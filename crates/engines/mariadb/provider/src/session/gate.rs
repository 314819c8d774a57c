//! The gate: no answer leaves before the log has chosen every commit that it can rest on.
//!
//! A primary's InnoDB is ahead of the log, so a statement can see rows that may yet be undone. [`Gate::rests_on`] is the last
//! commit that [wrote](crate::session::writers) anything that the session has read, and an answer waits until that is chosen. Only
//! these do not wait:
//!
//! - The OK of a write that has changed rows in an open transaction. It means nothing unless the commit succeeds, and that comes later in the log.
//! - An answer that cannot depend on anything that the session has seen, such as that of `SELECT synod_role()`.
//! - The errors which say that this member is not the primary, or does not know an outcome.

use std::sync::atomic::Ordering::SeqCst;

use synod_types::Position;
use wsrep::{Sight, Thread};

use crate::client_error::{NOT_PRIMARY, UNKNOWN_OUTCOME};
use crate::session::{confirmation, verdict, with};
use crate::state::ProviderState;
use crate::{admission, planted};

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
    let is_exempt = || is_exempt(thread, sight, ends_statement);
    // An error has had its confirmation as it was raised.
    let is_read =
        thread.error() == 0 && (thread.is_in_prepare_request() || (sight != Sight::Nothing && !is_exempt()));
    let may_pass = || provider.order.is_chosen(rests_on) || is_exempt() || planted::is_on("no-gate");
    let failure = match confirmation::before_answer(provider, thread, is_read) {
        Err(failure) if [NOT_PRIMARY, thread.error()].contains(&failure.code) => failure,
        // Any other error would deny a transaction that could still commit.
        Err(_) => return false,
        _ if may_pass() || wait_until_chosen(provider, thread, rests_on) => return true,
        _ => provider.standing.not_primary(),
    };
    // The answer is void. If no error can take its place, the connection is closed.
    let failure = with(thread, |local| local.make_truthful(failure));
    is_first && is_last && thread.answer_with_error(failure.code, &failure.message)
}

fn wait_until_chosen(provider: &ProviderState, thread: &Thread, position: Position) -> bool {
    // A session that waits for the log should keep no other out.
    admission::give_up_permit();
    let session = with(thread, |local| local.session.clone());
    session.is_at_gate.store(true, SeqCst);
    let is_chosen = provider.order.wait_until_chosen(position);
    session.is_at_gate.store(!is_chosen, SeqCst);
    is_chosen
}

fn is_exempt(thread: &Thread, sight: Sight, ends_statement: bool) -> bool {
    // `SIGNAL` can give any text these numbers.
    let is_ours = || {
        with(thread, |local| local.request.refusal.as_ref().is_some_and(|it| it.message == thread.message()))
    };
    if [NOT_PRIMARY, UNKNOWN_OUTCOME].contains(&thread.error()) && is_ours() {
        // The rows that a statement has found before its error leave together with that.
        return thread.sends_only_error();
    }
    match sight {
        Sight::Changed => ends_statement && thread.answers_with_ok() && thread.has_written(),
        Sight::Nothing => thread.is_in_prepare_request() || with(thread, |local| local.request.is_constant),
        Sight::Snapshot(_) | Sight::Latest => false,
    }
}
