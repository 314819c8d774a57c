//! Has a transaction that comes as one request update its hottest rows last, so that it holds them only while it commits.
//!
//! A statement passes another only if no client could tell: [`statements`] reads them, [`tables`] says what they touch, and
//! [`plan`] decides. The first statement that is not understood stays where it is, with all that follow. If anything goes wrong
//! on the way, the request is [rolled back and run as it came](wsrep::Reordering).

mod heat;
mod pauses;
mod plan;
mod statements;
mod tables;
#[cfg(test)]
mod tests;

use std::cell::Cell;

use wsrep::{Reordering, Thread, TrialEvent};

pub use self::heat::note_wait;
pub use self::pauses::pause;
use crate::session::{self, confirmation};
use crate::state::ProviderState;

/// A withdrawn trial adds this to its session's debt, and each request takes 1 away. So if all of a session's trials fail, it
/// tries only one request in so many.
const COST_OF_WITHDRAWAL: u32 = 16;
const MAX_DEBT: u32 = 4 * COST_OF_WITHDRAWAL;

thread_local! {
    static DEBT: Cell<u32> = const { Cell::new(0) };
}

/// The thread has a new session.
pub fn forget() {
    DEBT.set(0);
}

/// The server is about to parse a request, or has begun an inner statement of one.
pub fn begin_request(provider: &'static ProviderState, thread: &Thread) {
    let is_candidate =
        thread.is_in_text_request() && thread.is_before_first_statement() && thread.with_query(has_commit);
    if !is_candidate || !heat::is_contended() || !provider.standing.is_primary() {
        return;
    }
    let version @ (_, is_settled) = provider.catalog().version();
    let is_fresh = session::with(thread, |local| local.id.is_for_next_transaction());
    let is_in_debt = DEBT.replace(DEBT.get().saturating_sub(1)) > MAX_DEBT;
    if is_in_debt || !(is_settled && is_fresh && thread.can_reorder()) {
        return;
    }
    let database = thread.database();
    let find = |names: [Option<&[u8]>; 2]| {
        tables::find(provider.catalog(), version, [names[0].unwrap_or(&database), names[1]?])
    };
    let (mut statements, steps) = thread.with_query(|text| plan::movable(text, find, heat::count));
    let order = plan::order(&steps);
    if !order.is_empty()
        && (steps[0].is_begin() || !thread.is_autocommitting())
        && let Some(running) = pauses::Running::begin()
    {
        session::with(thread, |local| local.id.put_aside());
        statements.truncate(order.len());
        provider.counters.reordered.inc();
        let is_current = Box::new(move || {
            // The trial owns this until it has succeeded, or is rolled back.
            let _running = &running;
            provider.catalog().last_change() == version.0
        });
        thread.reorder(Reordering { statements, order, is_current, observe });
    }
}

/// Whether `request` seems to have several statements, and then their `COMMIT`. Any other has nothing to gain.
fn has_commit(request: &[u8]) -> bool {
    request.rsplit(|&byte| byte == b';').any(|it| it.len() < request.len() && statements::is_commit(it))
}

fn observe(thread: &Thread, event: TrialEvent) {
    match event {
        TrialEvent::Succeeded => session::with(thread, |local| local.id.take_back()),
        TrialEvent::Withdrawn => {
            ProviderState::get().counters.withdrawn.inc();
            DEBT.set(DEBT.get() + COST_OF_WITHDRAWAL);
            // Otherwise its rows would stay locked for a round of the log.
            confirmation::waive(thread);
        }
        TrialEvent::RolledBack => session::with(thread, |local| local.id.start_over()),
    }
}
