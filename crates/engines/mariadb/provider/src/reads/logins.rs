//! Makes a replica judge a login by every acknowledged statement about accounts.
//!
//! It catches up before it greets. But a member without a majority must still let its operator in. So if that takes too long, the
//! login goes ahead *on probation*, and its session ends if such a statement turns out to have come before it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use synod_types::Position;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::reads::rounds::Round;
use crate::state::ProviderState;
use crate::{reads, session};

/// The router waits no longer for a replica's greeting, and then gives the reader to another member.
const WAIT: Duration = Duration::from_secs(1);
/// For a replica that knows itself to be behind or cut off.
const SHORT_WAIT: Duration = Duration::from_millis(250);

/// Gets the position of the next statement about accounts that an applier runs.
static NEXT_CHANGE: Mutex<Option<Arc<OnceLock<Position>>>> = Mutex::new(None);

pub struct Probation {
    round: Arc<Round>,
    next_change: Arc<OnceLock<Position>>,
}

impl Probation {
    /// Whether the login may have been judged without a statement that was acknowledged before it.
    pub fn has_failed(&self) -> bool {
        self.next_change.get().is_some_and(|&change| self.round.position().is_none_or(|last| change <= last))
    }
}

/// An applier has run a statement about accounts, and the commit order has yet to pass it.
pub fn note_change(position: Position) {
    if let Some(next) = NEXT_CHANGE.lock().take() {
        next.get_or_init(|| position);
    }
}

/// A member other than the primary is about to greet a client, or to let it change its user.
pub fn catch_up(provider: &ProviderState, thread: &Thread) {
    let next_change = || NEXT_CHANGE.lock().get_or_insert_default().clone();
    // For a change of user, the server has looked the account up already.
    let earlier = thread.is_changing_user().then(next_change);
    let round = provider.rounds.join();
    if let Some(runtime) = provider.standing.runtime()
        && let Ok(admission) = runtime.admit()
        && admission.primary().is_none()
    {
        let limit = if runtime.is_current() { WAIT } else { SHORT_WAIT };
        let give_up = || thread.has_lost_client().then(ClientError::interrupted);
        let _ = reads::wait_for_round(provider, &admission, &round, limit, give_up);
    }
    let probation = Probation { round, next_change: earlier.unwrap_or_else(next_change) };
    session::with(thread, |local| local.probation = Some(probation));
}
