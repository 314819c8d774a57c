//! Keeps reordered requests away from `NOWAIT` and `SKIP LOCKED`.
//!
//! A transaction that has locked an account may count on nobody else having the rows which are always locked after that one. A
//! reordered request may have them. That only delays an ordinary statement, but one of these would fail, or would skip a row.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use crate::park::wait_up_to;

/// An application that sends such statements at all then waits only for its first.
const LENGTH: Duration = Duration::from_secs(600);

/// A reordered request gives up sooner than this, unless it waits for a table or a disk.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

static RUNNING: AtomicUsize = AtomicUsize::new(0);
static PAUSED_AT: RwLock<Option<Instant>> = RwLock::new(None);

/// A reordered request that may hold rows out of their order.
pub struct Running(());

impl Running {
    pub fn begin() -> Option<Self> {
        RUNNING.fetch_add(1, SeqCst);
        Some(Self(())).filter(|_| PAUSED_AT.read().is_none_or(|it| it.elapsed() > LENGTH))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        RUNNING.fetch_sub(1, SeqCst);
    }
}

/// Has requests run as they come for a while, and waits for those that do not.
pub fn pause() {
    *PAUSED_AT.write() = Some(Instant::now());
    wait_up_to(LONGEST_WAIT, || RUNNING.load(SeqCst) == 0);
}
