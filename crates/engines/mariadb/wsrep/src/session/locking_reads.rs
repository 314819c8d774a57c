//! Lets the provider refuse a read that asks for row locks. The server wants no more than the `SELECT` privilege for those.
//!
//! InnoDB also locks what any statement but a `SELECT` reads, such as `SET @v = (SELECT ...)`. So a read-only user's pass for one.

use std::cell::Cell;
use std::ffi::c_int;

use crate::server::fields::Fields;
use crate::server::provider::allows;
use crate::server::thread::Isolation;
use crate::{Step, Thread};

/// What the server's parser wants of a table for `LOCK IN SHARE MODE`, without and with `SKIP LOCKED`.
const SHARED: [c_int; 2] = [3, 6];
/// From here on it wants to write, as for `FOR UPDATE`.
pub(crate) const FIRST_WRITE: c_int = 7;

thread_local! {
    /// The last statement that has asked for row locks.
    static LOCKER: Cell<Option<u64>> = const { Cell::new(None) };
    /// The last connection on this thread that was a read-only user's.
    static READER: Cell<Option<u64>> = const { Cell::new(None) };
}

impl Thread {
    /// Says whether its user is read-only. Call it on the session's own thread.
    pub fn set_reader(&self, is_reader: bool) {
        READER.set(is_reader.then(|| self.connection()));
    }
}

/// Runs `ask`, which tells InnoDB what the thread's statement wants of a table.
pub(crate) fn without_implied_locks<T>(thread: &Thread, ask: impl FnOnce() -> T) -> T {
    let is_read = || {
        !(thread.is_writing()
            || thread.reads_sources_without_locks()
            || thread.is_locking_tables()
            || thread.is_flushing()
            || thread.is_pinning_table()
            || thread.is_reading_handler())
    };
    match Fields::get().filter(|_| READER.get().is_some_and(|it| it == thread.connection()) && is_read()) {
        Some(fields) => fields.as_select(thread, ask),
        None => ask(),
    }
}

/// InnoDB has just been told that the thread's statement wants this lock on a table.
pub(crate) fn note_lock(thread: &Thread, wanted: c_int) {
    let is_implied = || thread.isolation() == Isolation::Serializable && !thread.is_autocommitting();
    let is_read = || thread.is_selecting() || thread.reads_sources_without_locks();
    if SHARED.contains(&wanted)
        || (thread.is_selecting() && wanted >= FIRST_WRITE)
        || (is_implied() && is_read())
    {
        LOCKER.set(Some(thread.statement()));
    }
}

/// Whether the statement may begin to use its tables.
pub(crate) fn is_allowed(thread: &Thread) -> bool {
    LOCKER.take().is_none_or(|it| it != thread.statement()) || allows(Step::LockingRows)
}
