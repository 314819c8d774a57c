//! A session's part in a planned change of primary, which lets open transactions finish and no new one begin.

use wsrep::Thread;

use crate::client_error::ClientError;
use crate::park::block_on;
use crate::session::abort_delivery::{PING, command};
use crate::session::{is_in_transaction, with};
use crate::state::ProviderState;

/// Refuses a statement that would begin new work. It first waits for the term to end, so that its client does not retry in vain.
pub(super) fn begin_statement(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let ending = with(thread, |local| {
        let admission = local.session.admission.get().filter(|_| local.session.is_remote)?;
        local.at_work = local.at_work.take().or_else(|| admission.begin_work());
        (local.at_work.is_none() && !admission.is_over()).then(|| admission.clone())
    });
    let Some(admission) = ending else { return Ok(()) };
    block_on(admission.ended());
    Err(provider.standing.not_primary())
}

pub(super) fn end_request(thread: &Thread) {
    if !is_in_transaction(thread) {
        with(thread, |local| local.at_work = None);
    }
}

/// Whether the request is a pool's test of a connection that can begin nothing more. That connection is to be closed.
pub fn fails_ping(thread: &Thread) -> bool {
    with(thread, |local| {
        local.session.admission.get().is_some_and(|it| it.is_ending()) && local.at_work.is_none()
    }) && command(thread) == PING
}
