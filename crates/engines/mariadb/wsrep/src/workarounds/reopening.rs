//! Fails an `UPDATE` of a join that has closed its tables in order to open them again.
//!
//! The server does that to get out of a deadlock over tables, or past a table that is being flushed. But such a statement resolves
//! its columns before it opens the tables of its triggers, and never again. It would go on with tables that are freed or another
//! session's, and so crash, or say OK and change nothing. So the method that resolves them leads here, and may run only once.

use std::cell::Cell;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::layout::{STRATEGY_IS_DONE, field};
use crate::sys::methods::{self, RunStatement};
use crate::sys::process::guarded;

/// The server's error for a statement that did nothing, and may be sent again.
const TIMED_OUT: u32 = 1205;

static RESOLVE: Hook<RunStatement> = Hook::new(methods::RESOLVE_UPDATE);

thread_local! {
    /// The last statement that has resolved its columns, and its strategy. One that is prepared anew has another for that.
    static RESOLVED: Cell<Option<(u64, Opaque)>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe { RESOLVE.install(resolve) }
}

/// The thread's statement locks a table, which it does once it has opened them all. With a list of parameters it runs again.
pub(crate) fn note_lock() {
    RESOLVED.set(None);
}

/// Returns whether the statement has failed.
unsafe extern "C" fn resolve(strategy: Opaque, thread: Opaque) -> bool {
    // SAFETY: the server passes its strategy and the current thread, and its own method gets them.
    guarded(|| unsafe {
        let thread = Thread::new(thread);
        let now = Some((thread.statement(), strategy));
        if !field::<bool>(strategy, STRATEGY_IS_DONE) && RESOLVED.replace(now) == now {
            thread
                .raise(TIMED_OUT, "the UPDATE had to give way to a table lock or a schema change; try again");
            return true;
        }
        RESOLVE.own()(strategy, thread.0)
    })
}
