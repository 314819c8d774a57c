//! Fails an `UPDATE` of a join that has closed its tables in order to open them again.
//!
//! The server does that to get out of a deadlock over tables. But such a statement resolves its columns before it opens the
//! tables of its triggers, and never again. It would go on with tables that are freed or another session's, and so crash, or say OK
//! and change nothing.

use std::cell::Cell;
use std::ffi::c_int;

use crate::Thread;
use crate::symbols::symbols;

const KILL_QUERY: c_int = 4;

/// The server's error for a statement that did nothing, and may be sent again.
const TIMED_OUT: c_int = 1205;

thread_local! {
    /// The last statement that has locked a table, which it does once it has opened them all.
    static LAST_LOCKER: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn note_lock(thread: &Thread) {
    LAST_LOCKER.set(thread.statement());
}

/// The thread is giving a table back to the cache.
pub(crate) fn note_release(thread: &Thread) {
    let is_opening = thread.is_updating_join() && LAST_LOCKER.get() < thread.statement();
    if is_opening && thread.error() == 0 && !thread.is_preparing() {
        let why = c"the UPDATE had to give way to a table lock or a schema change; try again";
        // SAFETY: the thread is alive, and copies the text. The server opens no table for a statement that is killed.
        unsafe { (symbols().set_killed)(thread.0, KILL_QUERY, TIMED_OUT, why.as_ptr()) };
    }
}
