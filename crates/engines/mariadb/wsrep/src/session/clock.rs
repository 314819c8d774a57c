//! Gives each statement of a request its own `NOW()`, as a server does that has no replication library.
//!
//! With one, `dispatch_command` reads the clock only once. Two updates of a system-versioned row then have the same time,
//! and the version between them is lost.

use std::sync::OnceLock;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::Thread;
use crate::sys::layout::SESSION_WORDS;
use crate::sys::symbols::symbols;

pub(crate) const MILLION: u64 = 1_000_000;

/// The place of `THD::start_time` in words. Its microseconds follow, and then the time that `SET timestamp` has fixed, or 0.
static PLACE: OnceLock<usize> = OnceLock::new();

/// The time of the thread's statement, in microseconds since 1970.
pub(crate) fn now_of(thread: &Thread) -> u64 {
    // SAFETY: a `Thread` is alive for as long as it is lent.
    unsafe { (symbols().thd_start_utime)(thread.0) }
}

/// Looks for that place, in a session of our own that has fixed no time.
pub(crate) fn find(thread: &Thread) {
    let now = now_of(thread);
    // SAFETY: the session is larger than that. A word is changed only if it holds the time, and is put back at once.
    let is_place = |&place: &usize| unsafe {
        let words = thread.0.cast::<u64>().add(place);
        if words.cast::<[u64; 3]>().read_volatile() != [now / MILLION, now % MILLION, 0] {
            return false;
        }
        words.write_volatile(now / MILLION + 1);
        let has_moved = now_of(thread) == now + MILLION;
        words.write_volatile(now / MILLION);
        has_moved
    };
    if let Some(place) = (0..SESSION_WORDS).find(is_place) {
        PLACE.get_or_init(|| place);
    }
}

pub(crate) fn is_found() -> bool {
    PLACE.get().is_some()
}

pub(crate) fn time_of_day() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Whether the session has fixed its time with `SET timestamp`.
pub(crate) fn is_fixed(thread: &Thread) -> bool {
    // SAFETY: the search has shown where the word is, and only the session's own thread changes it.
    PLACE.get().is_some_and(|place| unsafe { *thread.0.cast::<u64>().add(place + 2) != 0 })
}

/// Gives the thread's statement the present time, unless the session has fixed one.
pub(crate) fn advance(thread: &Thread) {
    let Some(&place) = PLACE.get().filter(|_| !is_fixed(thread)) else { return };
    let now = time_of_day().max(now_of(thread) + 1);
    // SAFETY: the search has shown where the words are, and only the session's own thread changes them.
    unsafe { thread.0.cast::<u64>().add(place).cast::<[u64; 2]>().write([now / MILLION, now % MILLION]) };
}
