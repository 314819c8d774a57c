//! The budget of bytes that all sessions share: requests, parsed statements, plans, rows being read,
//! values being worked out, sorts, answers not yet sent, and prepared statements.
//!
//! Rows that transactions have locked or written are counted by the store, against its own memory.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::Control;
use crate::error::{Error, Result};

/// What a session may hold without drawing on the budget. So a payment is never refused because of
/// large statements, and shares no counter with them.
const FREE_BYTES: usize = 128 << 10;

/// A statement has only a few rows and steps' results at a time, so ones this small need not be counted.
pub(super) const SMALL_BYTES: usize = 8 << 10;

/// What one session holds. Only that session changes it.
#[derive(Default)]
pub(super) struct MemoryAccount(AtomicUsize);

impl MemoryAccount {
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// Memory that is counted against the budget until this is dropped.
///
/// A new one belongs to the session whose request first resizes it.
#[derive(Default)]
pub struct Charge {
    session: Option<Arc<Control>>,
    bytes: usize,
    /// How many of the `bytes` are counted.
    counted: usize,
}

impl Charge {
    pub(crate) fn to(session: Arc<Control>) -> Self {
        Self { session: Some(session), bytes: 0, counted: 0 }
    }

    /// A charge that is not counted against the budget yet, because it is small. [`grow`](Self::grow)
    /// counts it, if the memory is to be kept.
    pub(super) fn uncounted(bytes: usize) -> Self {
        Self { session: None, bytes, counted: 0 }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts `bytes` more, if the budget has room.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.resize(self.bytes + bytes)
    }

    /// Counts `bytes` in all, if the budget has room.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        self.count(bytes, false)
    }

    /// Like [`resize`](Self::resize), but a small amount is not counted. Use it for things of which a
    /// statement holds only a few at a time.
    pub(crate) fn hold(&mut self, bytes: usize) -> Result<()> {
        self.resize(if bytes > SMALL_BYTES { bytes } else { 0 })
    }

    /// Counts `bytes` in all, even beyond the budget: for memory that it is too late to refuse.
    pub fn force(&mut self, bytes: usize) {
        self.count(bytes, true).expect("a forced charge is never refused");
    }

    fn count(&mut self, bytes: usize, is_forced: bool) -> Result<()> {
        if self.session.is_none() && bytes > 0 {
            self.session = Control::current();
        }
        if let Some(session) = self.session.as_ref().filter(|_| bytes != self.counted) {
            let (shared, before) = (&session.shared, session.account.bytes());
            let after = before - self.counted + bytes;
            let [drawn, wanted] = [before, after].map(|held| held.saturating_sub(FREE_BYTES));
            if wanted != drawn {
                let draw = |total: usize| {
                    let total = total - drawn + wanted;
                    (is_forced || wanted < drawn || total <= shared.limits.memory_bytes).then_some(total)
                };
                if shared.drawn_bytes.fetch_update(Relaxed, Relaxed, draw).is_err() {
                    shared.memory_refusals.inc();
                    return Err(Error::out_of_memory());
                }
            }
            session.account.0.store(after, Relaxed);
            self.counted = bytes;
        }
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Charge {
    #[inline]
    fn drop(&mut self) {
        if self.counted > 0 {
            self.force(0);
        }
    }
}
