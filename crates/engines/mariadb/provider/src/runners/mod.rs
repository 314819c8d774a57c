//! Under heavy load, a few threads that stay awake run the transactions, in place of each session's own thread.
//!
//! The kernel then need not wake or place a thread while rows are locked, and the server's code stays in those cores' caches.
//! A session [books](book) a *ride* at its first write, [boards](board) by [lending](wsrep::Loan) its thread, and [alights](alight)
//! once it has committed. If it has to [`sleep`] in between, it waits in its [`seat`], and its *runner* serves others.
//!
//! This only saves time. A session can go on by itself whenever it is not running, and the [`pool`] lets none wait long for a
//! runner. The [`governor`] stops the runners when they do not pay. journal/mariadb-runners.md has the gain and the price.

mod governor;
mod pool;
mod seat;
#[cfg(all(test, target_arch = "x86_64"))]
mod tests;

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use synod_telemetry::Metrics;
use wsrep::Lending;

use self::pool::Pool;
use self::seat::{Nap, Seat};

/// The server's releases in which runners have been tested. Another might depend on the kernel's thread.
const CHECKED_RELEASES: [&str; 1] = ["10.11.19"];

/// With fewer cores than this, there are no runners unless the configuration asks for them.
const MIN_CORES: usize = 16;
const MAX_RUNNERS: usize = 16;

static POOL: OnceLock<&Pool> = OnceLock::new();

/// How many transactions would ride now, whether they do or not.
static CANDIDATES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SEAT: Arc<Seat> = Arc::new(Seat::new());
    static WAKER: Waker = SEAT.with(Arc::clone).into();
    /// The pool on which this thread is to go on after a sleep.
    static BOOKED: Cell<Option<&'static Pool>> = const { Cell::new(None) };
}

/// Sets the runners up as `mariadb.runners` says, or tells why there are none.
pub fn start(setting: Option<u8>, release: &str, metrics: &Metrics) -> Result<(), &'static str> {
    let counters = pool::Counters::new(metrics);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let size = match setting {
        Some(0) => return Err("`mariadb.runners` is 0"),
        Some(size) => size.into(),
        None if cores < MIN_CORES => return Err("there are too few cores"),
        None if !CHECKED_RELEASES.contains(&release) => {
            return Err("this release of the server has not been checked");
        }
        None => MAX_RUNNERS.min(cores / 2),
    };
    let pool = Pool::start(Lending::prove()?, size, setting.is_none(), counters);
    POOL.set(pool.map_err(|_| "no thread can be started")?).map_err(|_| "they are set up already")
}

/// Counts a transaction that would ride, until it is dropped.
pub struct Candidate(());

impl Drop for Candidate {
    fn drop(&mut self) {
        CANDIDATES.fetch_sub(1, Relaxed);
        BOOKED.set(None);
    }
}

/// Asks for a ride. Until the result is dropped, the thread may wake from [`sleep`] on a runner.
pub fn book() -> Option<Candidate> {
    let pool = *POOL.get()?;
    BOOKED.set(pool.is_open_to(CANDIDATES.fetch_add(1, Relaxed) + 1).then_some(pool));
    Some(Candidate(()))
}

/// Goes on on a runner, if the thread has booked one and it comes soon.
pub fn board() {
    if let Some(pool) = BOOKED.get().filter(|_| !wsrep::is_borrowed()) {
        pool.lending.lend(|loan| pool.push(SEAT.with(Arc::clone), loan, false));
        BOOKED.set(wsrep::is_borrowed().then_some(pool));
    }
}

/// Goes on on the session's own thread. Call it before any wait that is not [`sleep`].
pub fn alight() {
    BOOKED.set(None);
    wsrep::leave_borrower();
}

/// Wakes the current thread from [`sleep`], or from being parked.
pub fn waker() -> Waker {
    WAKER.with(Waker::clone)
}

/// Sleeps until the thread's [`waker`] is called or `limit` has passed, and keeps no runner meanwhile. It may return early.
pub fn sleep(limit: Option<Duration>) {
    let (pool, has_begun) = (BOOKED.get(), wsrep::is_borrowed());
    if pool.is_none() && (limit.is_some() || !has_begun) {
        alight();
        return limit.map_or_else(thread::park, thread::park_timeout);
    }
    SEAT.with(|seat| {
        if seat.begin(Nap { pool, has_begun, until: limit.map(|it| Instant::now() + it) }) {
            match pool {
                Some(pool) if !has_begun => pool.lending.lend(|loan| seat.keep(loan)),
                _ => wsrep::leave_borrower(),
            }
            BOOKED.set(pool.filter(|_| wsrep::is_borrowed()));
        }
    });
}
