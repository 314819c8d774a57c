//! Keeps `x IN (SELECT v ...)` from saying false where it must say `NULL`, if `x` is beyond what `v` can hold.
//!
//! The server searches an index for `x`, and then for `NULL`. If it cannot store `x` in the key, it leaves out both searches. So
//! there it is told that the value was only rounded. The comparison [is kept](crate::workarounds::equalities), and fails for any row that it finds.

use std::cell::Cell;
use std::ffi::c_int;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Hook;
use crate::sys::methods::{self, Ask};
use crate::sys::process::guarded;

// Two values of `store_key_result`.
const NOT_STORED: c_int = 1;
const ROUNDED: c_int = 2;

static SEARCH: Hook<Ask<c_int>> = Hook::new(methods::SEARCH_FOR_SUBQUERY);
static STORE: Hook<Ask<c_int>> = Hook::new(methods::STORE_KEY);

thread_local! {
    /// The statement that is in such a search, and not in a subquery or a function within that.
    static SEARCHER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe {
        SEARCH.install(search_index)?;
        STORE.install(store_key)
    }
}

/// A subquery is about to run. Its joins may have dropped their comparisons, and so must hear of each failure.
pub(crate) fn begin_subquery() {
    SEARCHER.set(None);
}

unsafe extern "C" fn search_index(engine: Opaque) -> c_int {
    guarded(|| {
        SEARCHER.set(Some(Thread::current().statement()));
        // SAFETY: the server's own method gets the server's argument.
        let error = unsafe { SEARCH.own()(engine) };
        SEARCHER.set(None);
        error
    })
}

unsafe extern "C" fn store_key(part: Opaque) -> c_int {
    guarded(|| {
        let searcher = SEARCHER.get();
        // SAFETY: as above.
        let result = unsafe { STORE.own()(part) };
        // Working out the value may have run a subquery.
        SEARCHER.set(searcher);
        let goes_on = |thread: Thread| searcher == Some(thread.statement()) && thread.error() == 0;
        if result == NOT_STORED && Thread::current_if_any().is_some_and(goes_on) { ROUNDED } else { result }
    })
}
