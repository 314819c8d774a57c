//! Lets a one-shot request begin without a round to the majority, and makes that round later if no commit stands in for it.

use wsrep::Thread;

use crate::client_error::ClientError;
use crate::reads;
use crate::session::with;
use crate::state::ProviderState;

/// Whether the thread is starting a [one-shot](crate::reads::one_shot) request on the primary.
pub fn start_one_shot(provider: &'static ProviderState, thread: &Thread) -> bool {
    let is_one_shot = with(thread, |local| std::mem::take(&mut local.request.is_one_shot))
        && thread.writes_without_snapshot();
    let admission =
        is_one_shot.then(|| with(thread, |local| local.session.admission(&provider.standing)).ok()).flatten();
    let Some(admission) = admission.filter(|it| !it.is_over() && it.primary().is_some()) else {
        return false;
    };
    with(thread, |local| local.unconfirmed = Some(admission));
    true
}

/// Makes the round that a one-shot request has left out, now that no commit will stand in for it.
pub fn confirm_late(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let Some(admission) = with(thread, |local| local.unconfirmed.clone()) else { return Ok(()) };
    crate::admission::give_up_permit();
    reads::wait_for_latest(provider, thread)?;
    with(thread, |local| local.unconfirmed = None);
    if admission.is_over() { Err(provider.standing.role_changed(&admission)) } else { Ok(()) }
}
