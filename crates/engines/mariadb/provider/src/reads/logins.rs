//! Makes a replica judge a login by every acknowledged statement about accounts.
//!
//! It catches up before it greets. But a member without a majority must still let its operator in. So if that takes too long, the
//! login goes ahead *on probation*, and its session ends if such a statement turns out to have come before it.
//! Its greeting says so, and the readers' port then passes over the member.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use synod_mariadb_server::tokens;
use synod_types::Position;
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::reads::rounds::Round;
use crate::rules::expressions::is_listed;
use crate::state::ProviderState;
use crate::{reads, session};

/// The router waits no longer for a replica's greeting, and then gives the reader to another member.
const WAIT: Duration = Duration::from_secs(1);
/// For a replica that knows itself to be behind or cut off.
const SHORT_WAIT: Duration = Duration::from_millis(250);

/// Gets the position of the next statement about accounts that an applier runs.
static NEXT_CHANGE: Mutex<Option<Arc<OnceLock<Position>>>> = Mutex::new(None);
/// The same for each change of user that is waiting, but only if the statement may concern that name.
static WATCHED: Mutex<Vec<(String, Weak<OnceLock<Position>>)>> = Mutex::new(Vec::new());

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
pub fn note_change(position: Position, statement: &[u8]) {
    for (name, next) in WATCHED.lock().iter() {
        if let Some(next) = next.upgrade().filter(|_| may_concern(statement, name)) {
            next.get_or_init(|| position);
        }
    }
    if let Some(next) = NEXT_CHANGE.lock().take() {
        next.get_or_init(|| position);
    }
}

fn watch(name: String) -> Arc<OnceLock<Position>> {
    let (next, mut watched) = (Arc::default(), WATCHED.lock());
    watched.retain(|(_, it)| it.strong_count() > 0);
    watched.push((name, Arc::downgrade(&next)));
    next
}

/// False only if `statement` plainly names all whose logins or rights it can take, and `name` is not among them.
fn may_concern(statement: &[u8], name: &str) -> bool {
    let names_all = matches!(Vec::from_iter(tokens(statement).take(2))[..], [verb, object]
        if is_listed("grant", verb) || is_listed("user", object));
    let has = |wanted: &str| {
        statement.split(|it| !it.is_ascii_alphanumeric()).any(|it| it.eq_ignore_ascii_case(wanted.as_bytes()))
    };
    // The empty name matches every other, and a comment's version can run into a name.
    let is_plain = statement.is_ascii()
        && !statement.contains(&b'\\')
        && !statement.windows(2).any(|it| matches!(it, b"''" | b"\"\"" | b"``" | b"/*"));
    !(names_all && is_plain)
        || has("current")
        || name.split(|it: char| !it.is_ascii_alphanumeric()).all(|it| it.is_empty() || has(it))
}

/// A member other than the primary is about to greet a client, or to let it change its user. Returns whether it has caught up.
pub fn catch_up(provider: &ProviderState, thread: &Thread) -> bool {
    // For a change of user, the server has looked the account up already.
    let earlier = thread.is_changing_user().then(|| watch(thread.user()));
    let round = provider.rounds.join();
    let mut has_caught_up = false;
    if let Some(runtime) = provider.standing.runtime()
        && let Ok(admission) = runtime.admit()
        && admission.primary().is_none()
    {
        let limit = if runtime.is_current() { WAIT } else { SHORT_WAIT };
        let give_up = || thread.has_lost_client().then(ClientError::interrupted);
        has_caught_up = reads::wait_for_round(provider, &admission, &round, limit, give_up).is_ok();
    }
    let later = NEXT_CHANGE.lock().get_or_insert_default().clone();
    let probation =
        Probation { round, next_change: earlier.filter(|it| it.get().is_some()).unwrap_or(later) };
    session::with(thread, |local| local.probation = Some(probation));
    has_caught_up
}
