//! Gets clients out of the server's tables of accounts and stored programs before a change that writes those begins.
//!
//! These are Aria's tables. The server does not name the holder of such a lock, and a wait for it cannot be ended. It may also
//! come when half of the change is done. So the change waits beforehand, while it can still be called off.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_mariadb_server::{is_about_tables, tokens};
use wsrep::Thread;

use crate::maintenance::blockers::{EVICT_AFTER, FAILOVER_LIMIT, LIMIT, MAX_STEP, evict};
use crate::park::wait_up_to;
use crate::rules::expressions::is_listed;
use crate::session::shared::Session;
use crate::state::ProviderState;

/// How long a client waits for the change. That may in turn be waiting for the machine's owner, without a limit.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(2);

static RESERVATIONS: AtomicUsize = AtomicUsize::new(0);

/// No client begins to use the tables while this lives.
pub struct Reservation(());

impl Drop for Reservation {
    fn drop(&mut self) {
        RESERVATIONS.fetch_sub(1, SeqCst);
    }
}

/// Waits until no client but its `sender` uses the tables, if `statement` may write them. It closes those that take long, and
/// fails with one that does not end.
pub fn reserve(
    provider: &ProviderState,
    statement: &[u8],
    sender: Option<u64>,
) -> Result<Option<Reservation>, Arc<Session>> {
    if !may_write(statement) {
        return Ok(None);
    }
    RESERVATIONS.fetch_add(1, SeqCst);
    let (reservation, mut waited) = (Reservation(()), Duration::ZERO);
    loop {
        // A metadata lock outlasts the request in a transaction, and the request outlasts the loading of a routine.
        let holders = wsrep::holders_of_system_tables();
        let users = provider.sessions.matching(|it| {
            it.uses_system_tables.load(SeqCst)
                && holders.contains(&it.connection)
                && Some(it.connection) != sender
        });
        let Some(first) = users.first() else { return Ok(Some(reservation)) };
        let is_in_failover = provider.standing.is_lease_open();
        if waited >= EVICT_AFTER {
            users.iter().for_each(|it| evict(provider, it, "its lock on a system table holds up the log"));
            provider.sql_thread.wake();
        }
        if waited >= if is_in_failover { FAILOVER_LIMIT } else { LIMIT } {
            return Err(first.clone());
        }
        let began = Instant::now();
        wait_up_to(POLL, || false);
        waited += began.elapsed().min(MAX_STEP);
    }
}

/// The client's `session` is about to lock one of the tables. It first does `catch_up`, which may wait for the change too.
pub fn enter(session: &Session, thread: &Thread, catch_up: impl FnOnce()) {
    session.uses_system_tables.store(false, SeqCst);
    catch_up();
    let began = Instant::now();
    let may_enter =
        || RESERVATIONS.load(SeqCst) == 0 || thread.is_interrupted() || began.elapsed() >= LONGEST_WAIT;
    loop {
        // In this order, either the change sees the session or the session sees the change.
        session.uses_system_tables.store(true, SeqCst);
        if may_enter() {
            return;
        }
        session.uses_system_tables.store(false, SeqCst);
        wait_up_to(LONGEST_WAIT, may_enter);
    }
}

/// It goes by the first word that names a kind of object, and errs towards yes.
fn may_write(statement: &[u8]) -> bool {
    let kept_there = "database event function grant package password plugin procedure revoke role schema server soname user";
    let kind = tokens(statement).find(|it| is_listed(kept_there, it) || is_listed("table trigger view", it));
    !is_about_tables(statement) && kind.is_some_and(|it| is_listed(kept_there, it))
}
