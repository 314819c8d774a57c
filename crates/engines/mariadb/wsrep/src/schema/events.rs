//! Lets the provider decide where scheduled events run.

use std::sync::atomic::Ordering::SeqCst;

use crate::sys::symbols::symbols;
use crate::{Applier, Server};

// Two values of `event_scheduler`.
const OFF: u64 = 0;
const ON: u64 = 1;

impl Server {
    /// Keeps the server from starting its scheduler, and returns whether its options ask for that. Call it while the library loads.
    pub fn hold_event_scheduler(&self) -> bool {
        symbols().event_scheduler.compare_exchange(ON, OFF, SeqCst, SeqCst).is_ok()
    }
}

impl Applier {
    /// Runs `apply`, in which a `CREATE EVENT` or an `ALTER EVENT` stores the status that it has on the primary. An applier with
    /// `wsrep_on` would store `SLAVESIDE_DISABLED`, whether the event is enabled or not.
    pub fn keeping_event_status<T>(&self, apply: impl FnOnce() -> T) -> T {
        let is_replicated = self.thread().session_value("wsrep_on");
        // SAFETY: that is one byte of this thread's session, which the server itself turns off in the same way.
        let set = |value| unsafe { is_replicated.write_volatile(value) };
        set(0);
        let result = apply();
        set(1);
        result
    }
}
