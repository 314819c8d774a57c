//! The cache in which the server collects a transaction's binlog events, which become its write set.

use std::ffi::c_int;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::symbols::symbols;

const FOR_WRITING: c_int = 2;

/// The cache of a session that has written a row or set a savepoint.
pub(crate) struct Cache<'a> {
    thread: &'a Thread,
    file: Opaque,
}

impl<'a> Cache<'a> {
    pub fn of(thread: &'a Thread) -> Option<Self> {
        // SAFETY: the thread is alive. Its cache lives until it is closed.
        let file = unsafe { (symbols().find_cache)(thread.0, true) };
        (!file.is_null()).then_some(Self { thread, file })
    }

    /// Ends the statement as far as an applier is concerned, so that any further row begins with table maps again.
    /// Returns the cache's length. If the cache cannot be written, the server fails the statement.
    pub fn end_statement(&self) -> u64 {
        // SAFETY: the server does the same between any two rows, for a `SAVEPOINT` in a trigger.
        unsafe {
            (symbols().flush_pending_rows)(self.thread.0, true, true);
            (symbols().my_b_safe_tell)(self.file)
        }
    }

    /// Goes back to a length that [`end_statement`](Self::end_statement) gave, unless the server has gone further back.
    pub fn truncate(&self, length: u64) {
        // SAFETY: these are the steps of the server's `binlog_cache_data::truncate`, and the cache does not grow.
        unsafe {
            (symbols().remove_pending_rows)(self.thread.0, true, true);
            if length < (symbols().my_b_safe_tell)(self.file) {
                (symbols().reinit_io_cache)(self.file, FOR_WRITING, length, 0, 0);
                // After a savepoint in a trigger, `binlog_rollback` returns to this place, which must exist.
                (symbols().mark_statement_start)(self.thread.0);
            }
        }
    }
}
