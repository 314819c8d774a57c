//! Keeps reordered requests away from `NOWAIT` and `SKIP LOCKED`.
//!
//! A transaction that has locked an account may count on nobody else having the rows which are always locked after that one. A
//! reordered request may have them. That only delays an ordinary statement, but one of these would fail, or would skip a row.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use crate::park::wait_up_to;

/// An application that sends such statements at all then waits only for its first.
const LENGTH: Duration = Duration::from_secs(600);

/// A reordered request gives up sooner than this, unless it waits for a table or a disk. It counts from the pause's start.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

static RUNNING: AtomicUsize = AtomicUsize::new(0);
static PAUSE: RwLock<Option<Range<Instant>>> = RwLock::new(None);

/// A reordered request that may hold rows out of their order.
pub struct Running(());

impl Running {
    pub fn begin() -> Option<Self> {
        RUNNING.fetch_add(1, SeqCst);
        Some(Self(())).filter(|_| PAUSE.read().as_ref().is_none_or(|it| it.end < Instant::now()))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        RUNNING.fetch_sub(1, SeqCst);
    }
}

/// Has requests run as they come for a while, and waits for those that do not.
pub fn pause() {
    let limit = extend(&mut PAUSE.write(), Instant::now());
    wait_up_to(limit, || RUNNING.load(SeqCst) == 0);
}

/// Gives what is left of the longest wait.
fn extend(pause: &mut Option<Range<Instant>>, now: Instant) -> Duration {
    let start = pause.take().filter(|it| now <= it.end).map_or(now, |it| it.start);
    *pause = Some(start..now + LENGTH);
    LONGEST_WAIT.saturating_sub(now - start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_is_stuck_delays_only_the_start_of_a_pause() {
        let (mut pause, start) = (None, Instant::now());
        let wait_at = |second| extend(&mut pause, start + Duration::from_secs(second)).as_secs();
        assert_eq!([0, 1, 2, 500, 1000, 2000].map(wait_at), [2, 1, 0, 0, 0, 2]);
    }
}
