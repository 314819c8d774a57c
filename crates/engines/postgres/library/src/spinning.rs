//! Keeps a process awake for a moment while it waits for a lock.
//!
//! The server hands a lock to a process that sleeps. A busy row would then idle while that wakes, and so would every row that the
//! sleeper holds itself. The same goes for a transaction that holds rows while it waits for its client's next statement.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::store;

/// For a row or a table. That covers a few short transactions.
pub const FOR_A_LOCK: Duration = Duration::from_millis(1);
/// For a page or another structure, which is held for microseconds unless its holder waits for the disk.
pub const FOR_A_LIGHTWEIGHT_LOCK: Duration = Duration::from_micros(30);

/// For the next statement of a transaction that holds rows.
const FOR_A_REQUEST: Duration = Duration::from_micros(200);
/// A client that was slower than that so many times in a row is waited for only once in as many requests.
const MOST_MISSES: u32 = 16;

thread_local! {
    static EXPECTS_REQUEST: Cell<bool> = const { Cell::new(false) };
    static MISSES: Cell<u32> = const { Cell::new(0) };
}

/// How many processes may spin at once. It is set in the postmaster, and inherited by all its children.
static MOST_SPINNERS: OnceLock<u32> = OnceLock::new();

/// Allows spinning on fewer than half of the cores, so that it never uses up a CPU quota.
pub fn allow() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    MOST_SPINNERS.get_or_init(|| (cores as u32 - 1) / 2);
}

/// Returns whether `is_done` has come true within `limit`. Any other process that wants the core gets it meanwhile.
pub fn until(limit: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    let Some(&most) = MOST_SPINNERS.get() else { return false };
    let spinners = &store::memory().turns.spinners;
    if spinners.fetch_update(SeqCst, SeqCst, |count| (count < most).then_some(count + 1)).is_err() {
        return false;
    }
    let (began, mut has_come) = (Instant::now(), is_done());
    while !has_come && began.elapsed() < limit {
        std::thread::yield_now();
        has_come = is_done();
    }
    spinners.fetch_sub(1, SeqCst);
    has_come
}

/// The session has answered its client.
pub fn note_answer(holds_rows: bool) {
    EXPECTS_REQUEST.set(holds_rows);
}

/// The session is about to read from its client.
pub fn for_request(has_come: impl FnMut() -> bool) {
    if EXPECTS_REQUEST.take() {
        let misses = MISSES.get();
        let is_worth_trying = misses < MOST_MISSES || misses.is_multiple_of(MOST_MISSES);
        MISSES.set(if is_worth_trying && until(FOR_A_REQUEST, has_come) {
            0
        } else {
            misses.wrapping_add(1)
        });
    }
}
