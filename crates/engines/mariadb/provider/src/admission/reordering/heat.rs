//! Estimates how often each row is updated. Threads race here, which only blurs the estimate.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU32, AtomicUsize};

/// Rows share these counters. Each is halved once in so many updates, so it reads between one and two times its rows' share of them.
const COUNTERS: usize = 1 << 14;

/// A row is hot if about one update in 700 is to it.
const HOT: u16 = 32;

/// Requests run as they come once so many have gone by in which nobody has waited for a row.
const CALM_AFTER: u32 = 1024;

static COUNTS: [AtomicU16; COUNTERS] = [const { AtomicU16::new(0) }; COUNTERS];
static UPDATES: AtomicUsize = AtomicUsize::new(0);
static SINCE_WAIT: AtomicU32 = AtomicU32::new(CALM_AFTER);

/// A transaction has found a row in use.
pub fn note_wait() {
    SINCE_WAIT.store(0, Relaxed);
}

/// Counts a request, and says whether that has happened lately.
pub fn is_contended() -> bool {
    SINCE_WAIT.load(Relaxed) < CALM_AFTER && SINCE_WAIT.fetch_add(1, Relaxed) < CALM_AFTER
}

/// Counts an update, and gives its row's heat, which is 0 unless it is hot.
///
/// The steps are coarse, so that requests agree on the order of rows that are about as hot as each other.
pub fn count(row: u64) -> u32 {
    let oldest = &COUNTS[UPDATES.fetch_add(1, Relaxed) % COUNTERS];
    oldest.store(oldest.load(Relaxed) / 2, Relaxed);
    let count = COUNTS[row as usize % COUNTERS].fetch_add(1, Relaxed);
    (count / HOT).checked_ilog2().map_or(0, |steps| steps + 1)
}
