//! Decides when a transaction may run, and when it may ask InnoDB for a row.
//!
//! [`permits`] keep hundreds from running at once, and [`lanes`] keep them from waiting inside InnoDB for one row. Both work
//! from what the server asks of InnoDB, and so serve SQL of any shape.
//!
//! All of this is advice. InnoDB still takes every lock, and every wait here ends by itself.

mod lanes;
mod permits;

use std::cell::RefCell;
use std::sync::LazyLock;

use wsrep::{Event, Locking, Thread};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::lanes::{Entrant, Lanes};
use self::permits::{Permit, Permits};
use crate::runners;

static PERMITS: LazyLock<Permits> = LazyLock::new(|| Permits::new(permits::PERMITS));
static LANES: LazyLock<Lanes> =
    LazyLock::new(|| Lanes::new(std::thread::available_parallelism().map_or(1, usize::from)));

/// What the thread's transaction has been given.
#[derive(Default)]
struct Own {
    /// Whether it has had its permit. It waits for one only once, before it has locked any row for a write.
    is_admitted: bool,
    permit: Option<Permit<'static>>,
    entrant: Entrant,
    /// It has this from its first write until it commits, or waits for the log or its client.
    candidate: Option<runners::Candidate>,
    /// Whether it has had such a wait.
    has_paused: bool,
    /// Whether the last one had, or did not commit. A runner would then probably gain nothing for the next.
    shuns_runners: bool,
}

thread_local! {
    static OWN: RefCell<Own> = RefCell::default();
}

/// Must run for as long as sessions do.
pub async fn expire_permits() {
    PERMITS.expire().await;
}

/// Waits until the session should go on from this step.
pub fn admit(thread: &Thread, step: Locking) {
    OWN.with_borrow_mut(|Own { is_admitted, permit, entrant, candidate, has_paused, shuns_runners }| {
        match step {
            Locking::Begins if std::mem::replace(is_admitted, true) => {}
            Locking::Begins => {
                *has_paused = false;
                if !std::mem::replace(shuns_runners, true)
                    && thread.is_remote()
                    && !thread.is_changing_schema()
                    // The kernel would charge that time to the runner.
                    && !thread.is_cpu_timed()
                {
                    *candidate = runners::book();
                }
                *permit = Some(PERMITS.take());
                runners::board();
            }
            Locking::Wants { index, key } => LANES.enter(entrant, xxh3_64_with_seed(key, index), || {
                *permit = None;
                !thread.is_interrupted()
            }),
            Locking::Searched { has_row } => LANES.note_search(entrant, has_row),
        }
    });
}

/// The session is about to wait for the log or for its client.
pub fn give_up_permit() {
    OWN.with_borrow_mut(|own| (own.permit, own.candidate, own.has_paused) = (None, None, true));
    runners::alight();
}

/// InnoDB has committed the transaction, and released its rows. This wakes nobody, so [`end_commit`] must follow.
pub fn pass_batons() {
    OWN.with_borrow_mut(|own| {
        LANES.pass(&mut own.entrant);
        own.shuns_runners = own.has_paused;
    });
}

/// Gives up all that the thread's transaction has.
pub fn end_transaction() {
    end_commit();
    runners::alight();
}

/// The same, but it keeps its runner for the few steps until it sleeps for its verdict. So its own thread wakes only once.
pub fn end_commit() {
    OWN.with_borrow_mut(|own| {
        LANES.leave(&mut own.entrant);
        (own.is_admitted, own.permit, own.candidate) = (false, None, None);
    });
}

/// Stays awake until `is_over`, for up to `limit`, if others wait for the session's rows and a core is spare.
pub fn spin_if_wanted(limit: std::time::Duration, is_over: impl Fn() -> bool) {
    OWN.with_borrow(|own| LANES.spin_if_urgent(&own.entrant, limit, is_over));
}

pub fn observe(thread: &Thread, event: Event) {
    match event {
        Event::StatementEnded { ends_request: true, .. } if !thread.is_autocommitting() => give_up_permit(),
        Event::StatementEnded { ends_request: true, .. } | Event::Reset | Event::Disconnected => {
            end_transaction()
        }
        Event::Connected => OWN.with_borrow_mut(|own| own.shuns_runners = false),
        _ => {}
    }
}
