//! Tells the provider which rows a session is about to lock exclusively, so that it can let sessions take turns.
//!
//! Only a search for an exact key is seen. The provider gives advice and no more, so nothing rests on this being complete.

use std::ffi::{c_int, c_ulong};

use crate::Thread;
use crate::server::provider::{Locking, calls, has_provider};
use crate::session::locking_reads::FIRST_WRITE;
use crate::sys::abi::{Opaque, slice};
use crate::sys::layout::{share_of, table_of};
use crate::sys::symbols::symbols;
use crate::workarounds::skip_locked;

/// `HA_READ_KEY_EXACT`.
pub(crate) const EXACT: c_int = 0;

thread_local! {
    /// The last handler that has begun to read by an index, and that index.
    static INDEX: std::cell::Cell<Option<(Opaque, u32)>> = const { std::cell::Cell::new(None) };
}

/// Whether a statement that wants this of a table locks its rows exclusively, and waits for them.
pub(crate) fn are_exclusive(wanted: c_int) -> bool {
    wanted >= FIRST_WRITE && !skip_locked::SKIPPING_LOCKS.contains(&wanted)
}

fn is_client(thread: &Thread) -> bool {
    thread.is_replicated() && has_provider()
}

/// The thread's statement is about to use a table whose rows it will lock exclusively.
pub(crate) fn note_writing(thread: &Thread) {
    if is_client(thread) {
        (calls().observe_locking)(thread, Locking::Begins);
    }
}

/// `handler` begins to read by that index. The server searches by no other before it has said so again.
pub(crate) fn note_index(handler: Opaque, index: u32) {
    INDEX.set(Some((handler, index)));
}

/// The index by which `handler` reads, if no other has begun to read since.
pub(crate) fn index_of(handler: Opaque) -> Option<u32> {
    INDEX.get().filter(|it| it.0 == handler).map(|it| it.1)
}

/// Has InnoDB search for a key and lock the row exclusively, which is what `own` does.
///
/// # Safety
/// The other arguments must be those that the server has given to `index_read_map`.
pub(crate) unsafe fn seek(
    handler: Opaque,
    key: Opaque,
    parts: c_ulong,
    how: c_int,
    own: impl FnOnce() -> c_int,
) -> c_int {
    let thread = Thread::current();
    let may_wait =
        || how == EXACT && !key.is_null() && is_client(&thread) && skip_locked::waits_for_rows(&thread);
    let Some(index) = index_of(handler).filter(|_| may_wait()) else { return own() };
    // SAFETY: `index_read_map` itself takes the key's length from this function.
    let (table, key) = unsafe {
        let table = table_of(handler);
        let length = (symbols().key_length)(table, index, key, parts);
        (share_of(table).addr(), slice(key.cast::<u8>(), length as usize))
    };
    let tell = |step| (calls().observe_locking)(&thread, step);
    tell(Locking::Wants { index: (table + index as usize) as u64, key });
    let error = own();
    tell(Locking::Searched { has_row: error == 0 });
    error
}
