//! Lets a plain read with `autocommit` search a `SPATIAL` index after its snapshot has been taken.
//!
//! Such a search locks pages, which InnoDB allows only if it has known of that as it started the transaction. It always expects
//! it without `autocommit`. But the [snapshot](crate::innodb::snapshot) starts the transaction before any search.

use std::cell::Cell;
use std::ffi::c_ulong;
use std::sync::OnceLock;

use crate::Thread;
use crate::server::fields::Fields;
use crate::server::thread::BEGUN;
use crate::sys::abi::Opaque;
use crate::sys::layout::table_of;
use crate::sys::methods::{self, IndexFlags};
use crate::sys::vtable::Slot;

/// `HA_KEY_SCAN_NOT_ROR`, which InnoDB gives for no other kind of index.
const SPATIAL: c_ulong = 128;

static INDEX_FLAGS: OnceLock<Slot<IndexFlags>> = OnceLock::new();

thread_local! {
    /// Whether the thread has locked a table with such an index for plain reads, and unlocked none since.
    static MAY_SEARCH: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn find() -> Result<(), String> {
    INDEX_FLAGS.set(methods::INDEX_FLAGS.find()?).map_err(|_| "it is loaded already".into())
}

/// The thread has locked a table for plain reads.
///
/// # Safety
/// `handler` must be InnoDB's for that open table.
pub(crate) unsafe fn note_lock(handler: Opaque) {
    let (Some(fields), Some(slot)) = (Fields::get(), INDEX_FLAGS.get()) else { return };
    // SAFETY: the caller vouches for the handler, and its table has these indexes.
    let has_one = unsafe {
        (0..fields.indexes(table_of(handler))).any(|it| slot.of(handler)(handler, it, 0, true) & SPATIAL != 0)
    };
    MAY_SEARCH.set(MAY_SEARCH.get() || has_one);
}

pub(crate) fn note_unlock() {
    MAY_SEARCH.set(false);
}

/// Runs `take`, which has InnoDB take a snapshot. InnoDB has joined the statement by then, so it joins no longer transaction.
pub(crate) fn allowing_searches<T>(thread: &Thread, take: impl FnOnce() -> T) -> T {
    match Fields::get().filter(|_| MAY_SEARCH.get() && thread.is_autocommitting()) {
        Some(fields) => fields.with_options(thread, thread.options() | BEGUN, take),
        None => take(),
    }
}
