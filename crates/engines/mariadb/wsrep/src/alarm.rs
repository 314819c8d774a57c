//! Interrupts a schema change after a time, which the server refuses to do for `KILL`.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use crate::Thread;
use crate::abi::Opaque;
use crate::symbols::symbols;

struct Alarm {
    cancel: Sender<()>,
    waiter: JoinHandle<()>,
    has_rung: Arc<AtomicBool>,
}

thread_local! {
    static ALARM: RefCell<Option<Alarm>> = const { RefCell::new(None) };
}

impl Thread {
    /// Stops the session's schema change as `max_statement_time` would, unless it ends within `limit`. This does
    /// nothing on an applier, outside a schema change, or for a second time in one.
    pub fn limit_schema_change(&self, limit: Duration) {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        let is_its_own = unsafe { (symbols().wsrep_thd_is_local_toi)(self.0) } != 0;
        if !is_its_own || ALARM.with_borrow(Option::is_some) {
            return;
        }
        let (cancel, cancelled) = mpsc::channel();
        let has_rung = Arc::new(AtomicBool::new(false));
        let ringing = has_rung.clone();
        let session = self.0 as usize;
        let wait = move || {
            if cancelled.recv_timeout(limit) == Err(RecvTimeoutError::Timeout) {
                ringing.store(true, SeqCst);
                // SAFETY: the session outlives its schema change, whose end waits for this thread in `cancel`.
                unsafe {
                    (symbols().my_thread_init)();
                    (symbols().thd_kill_timeout)(session as Opaque);
                    (symbols().my_thread_end)();
                }
            }
        };
        // Without a thread to spare, the change only takes its time.
        if let Ok(waiter) = std::thread::Builder::new().name("synod-alarm".into()).spawn(wait) {
            ALARM.set(Some(Alarm { cancel, waiter, has_rung }));
        }
    }

    /// Whether that limit has run out.
    pub fn has_overrun_limit(&self) -> bool {
        ALARM.with_borrow(|alarm| alarm.as_ref().is_some_and(|it| it.has_rung.load(SeqCst)))
    }
}

/// The current thread's schema change is over.
pub(crate) fn cancel() {
    if let Some(Alarm { cancel, waiter, .. }) = ALARM.take() {
        drop(cancel);
        waiter.join().expect("a panic ends the process");
    }
}
