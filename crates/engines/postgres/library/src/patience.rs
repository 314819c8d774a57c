//! Ends a session that waits for its client, and is in others' way meanwhile.
//!
//! Only the session itself knows which pages it holds. And no signal ends it while it sends an error, so it shuts its socket.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::ffi::{process, server, socket};
use crate::store;

/// How long a session may hold up replay while its client does not read.
const END_STALLED_AFTER: Duration = Duration::from_secs(1);
/// How long a login may take while connections are short.
const END_LOGIN_AFTER: Duration = Duration::from_secs(2);
/// A session that may be in the way looks again this often.
const LOOK_EVERY: Duration = Duration::from_millis(100);

thread_local! {
    /// When the login first waited, and how many others had been refused at its last look.
    static LOGIN: Cell<Option<(Instant, u64)>> = const { Cell::new(None) };
    /// When the session was first and last seen to hold up replay.
    static STALLED: Cell<Option<(Instant, Instant)>> = const { Cell::new(None) };
}

/// The process is about to sleep. Gives the time after which it must come here again, if there is one.
pub fn before_sleep() -> Option<Duration> {
    if server::waits_for_credentials() {
        while_logging_in();
        return Some(LOOK_EVERY);
    }
    server::waits_to_write().then(while_writing).flatten()
}

/// The server gives a connection to a caller who has proved nothing. A slow one gives it back if others are being refused.
fn while_logging_in() {
    let refused = store::memory().refused_logins.load(SeqCst);
    let (began, refused_before) = LOGIN.get().unwrap_or((Instant::now(), refused));
    LOGIN.set(Some((began, refused)));
    if refused != refused_before && began.elapsed() >= END_LOGIN_AFTER {
        socket::shut();
    }
}

/// Replay only cancels a query that is in its way, which a session that waits to write does not heed. But that signal wakes it.
fn while_writing() -> Option<Duration> {
    if server::is_told_to_end() {
        socket::shut();
    }
    if !server::holds_up_replay() {
        return None;
    }
    let now = Instant::now();
    let since =
        STALLED.get().filter(|&(_, last)| now - last < END_STALLED_AFTER).map_or(now, |(first, _)| first);
    STALLED.set(Some((since, now)));
    if now - since >= END_STALLED_AFTER {
        process::terminate(std::process::id());
        socket::shut();
    }
    Some(LOOK_EVERY)
}
