//! Decides what may interrupt a schema change once it is logged: nothing, but an alarm that the provider sets.

use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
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

/// How many words of a session are searched for its timer, and how many a `thr_timer_t` has before its function.
const SESSION_WORDS: usize = 4096;
const WORDS_BEFORE_FUNCTION: usize = 4;

const KILL_QUERY: c_int = 4;

/// The place of `THD::query_timer`, in words.
static TIMER: OnceLock<usize> = OnceLock::new();

/// Finds the timer of `max_statement_time`, which names `thd_kill_timeout` and the session. Call it before the server is
/// ready, on the thread of a session that is running a statement.
pub(crate) fn find_timer(thread: &Thread) -> Option<usize> {
    let wanted = [symbols().thd_kill_timeout as usize, thread.0 as usize];
    // SAFETY: the session has these two words, and the search ends at them. No word is followed as a pointer.
    let is_there =
        |place: &usize| unsafe { thread.0.cast::<usize>().add(*place).cast::<[usize; 2]>().read() == wanted };
    let place = (WORDS_BEFORE_FUNCTION..SESSION_WORDS).find(is_there)?;
    Some(*TIMER.get_or_init(|| place - WORDS_BEFORE_FUNCTION))
}

impl Thread {
    /// Stops the session's `max_statement_time`, forgets a timeout or a `KILL` that has come, and ignores any further `KILL`
    /// until the schema change ends. Call it only for one that has been logged.
    ///
    /// The server refuses a `KILL` only once the provider has returned. Until then it is shown a session that has been
    /// killed during a commit, for which `wsrep_kill_thd` only takes a note.
    pub fn ignore_interruptions(&self) {
        let place = *TIMER.get().expect("each start finds the timer");
        let server = symbols();
        // SAFETY: the search has shown where the timer is. `thr_timer_end` ignores one that is not set, and waits for
        // one that is ringing. Only `put_kill_aside` needs its caller to hold a lock.
        unsafe {
            (server.thr_timer_end)(self.0.cast::<usize>().add(place).cast());
            (server.set_killed)(self.0, KILL_QUERY, 0, std::ptr::null());
            (server.wsrep_thd_kill_lock)(self.0);
            (server.put_kill_aside)(self.0);
            (server.wsrep_thd_kill_unlock)(self.0);
            // The server puts nothing aside for a transaction that it is aborting.
            if self.is_interrupted() {
                (server.reset_killed)(self.0);
            }
        }
    }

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

/// Drops the note that [`Thread::ignore_interruptions`] has left. The server drops it with any real interruption.
pub(crate) fn allow_interruptions(thread: &Thread) {
    if !thread.is_interrupted() {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        unsafe { (symbols().reset_killed)(thread.0) };
    }
}
