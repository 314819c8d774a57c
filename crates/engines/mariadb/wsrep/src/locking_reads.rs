//! Lets the provider refuse a read that asks for row locks. The server wants no more than the `SELECT` privilege for those.

use std::cell::Cell;
use std::ffi::c_int;

use crate::thread::Isolation;
use crate::{Step, Thread, definition};

/// What the server's parser wants of a table for `LOCK IN SHARE MODE`, without and with `SKIP LOCKED`.
const SHARED: [c_int; 2] = [3, 6];
/// From here on it wants to write, as for `FOR UPDATE`.
const FIRST_WRITE: c_int = 7;

thread_local! {
    /// The last statement that has asked for row locks.
    static LOCKER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// InnoDB has just been told that the thread's statement wants this lock on a table.
pub(crate) fn note_lock(thread: &Thread, wanted: c_int) {
    let is_implied = || thread.isolation() == Isolation::Serializable && !thread.is_autocommitting();
    if SHARED.contains(&wanted) || (thread.is_selecting() && (wanted >= FIRST_WRITE || is_implied())) {
        LOCKER.set(Some(thread.statement()));
    }
}

/// Whether the statement may begin to use its tables.
pub(crate) fn is_allowed(thread: &Thread) -> bool {
    LOCKER.take().is_none_or(|it| it != thread.statement()) || definition::allows(Step::LockingRows)
}
