//! Lets open transactions finish before a planned change of primary, and lets no new one begin.
//!
//! This is only a courtesy. A transaction that it misses is refused as in any failover.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

#[derive(Default)]
pub(crate) struct LastCall {
    is_made: AtomicBool,
    at_work: AtomicUsize,
}

/// Counts a session as being in a request or a transaction, until it is dropped.
pub struct AtWork(Arc<LastCall>);

impl LastCall {
    pub fn begin_work(self: &Arc<Self>) -> Option<AtWork> {
        self.at_work.fetch_add(1, SeqCst);
        Some(AtWork(self.clone())).filter(|_| !self.is_made())
    }

    /// Says whether any session is still at work.
    pub fn make(&self) -> bool {
        self.is_made.store(true, SeqCst);
        self.at_work.load(SeqCst) > 0
    }

    pub fn is_made(&self) -> bool {
        self.is_made.load(SeqCst)
    }
}

impl Drop for AtWork {
    fn drop(&mut self) {
        self.0.at_work.fetch_sub(1, SeqCst);
    }
}
