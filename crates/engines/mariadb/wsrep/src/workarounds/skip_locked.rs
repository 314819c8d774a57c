//! Lets `SKIP LOCKED` work in a session whose `innodb_lock_wait_timeout` is 0.
//!
//! With that value, InnoDB's `lock_rec_enqueue_waiting` leaves an error in the transaction for each row that is skipped,
//! and at the end of the statement InnoDB undoes the whole transaction for it. With any other value it skips the row at
//! once, and leaves nothing. So the value is 1 for the length of such a statement.

use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null;
use std::sync::OnceLock;

use crate::Thread;
use crate::server::variable::SESSION;
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::symbols::symbols;

/// What the server's parser wants of a table that is read, or read for an update, with `SKIP LOCKED`.
pub(crate) const SKIPPING_LOCKS: [c_int; 2] = [6, 12];

thread_local! {
    /// The connection whose timeout is raised.
    static RAISED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// InnoDB has just been told that the thread's statement wants this lock on a table.
pub(crate) fn note_lock(thread: &Thread, wanted: c_int) {
    if SKIPPING_LOCKS.contains(&wanted) && replace_timeout(thread, 0, 1) {
        RAISED.set(Some(thread.connection()));
    }
}

/// The thread's statement is over in InnoDB.
pub(crate) fn end_statement(thread: &Thread) {
    if RAISED.take().is_some_and(|connection| connection == thread.connection()) {
        replace_timeout(thread, 1, 0);
    }
}

/// Whether the thread's statement would wait for a locked row. `NOWAIT` sets the timeout to 0.
pub(crate) fn waits_for_rows(thread: &Thread) -> bool {
    !replace_timeout(thread, 0, 0)
}

/// Returns whether it was `old`, and so has been replaced.
fn replace_timeout(thread: &Thread, old: u32, new: u32) -> bool {
    const NAME: &str = "innodb_lock_wait_timeout";
    static VARIABLE: OnceLock<usize> = OnceLock::new();
    let no_prefix = Buffer { start: null(), length: 0 };
    // SAFETY: a built-in engine's variable lives as long as the process. This one is a `uint`, which only the current
    // thread changes. InnoDB has read it already, so the session has its own copy and no lock is needed.
    unsafe {
        let find = || (symbols().find_variable)(thread.0, NAME.as_ptr(), NAME.len(), false) as usize;
        let variable = *VARIABLE.get_or_init(find);
        assert_ne!(variable, 0, "MariaDB 10.11 has `{NAME}`");
        let timeout = (symbols().variable_value)(variable as Opaque, thread.0, SESSION, &no_prefix);
        let timeout = timeout.cast::<u32>().cast_mut();
        let is_old = *timeout == old;
        if is_old {
            *timeout = new;
        }
        is_old
    }
}
