//! Keeps `x IN (SELECT v ...)` from saying false where it must say `NULL`, if `x` is beyond what `v` can hold.
//!
//! The server searches an index for `x`, and then for `NULL`. If it cannot store `x` in the key, it leaves out both searches. So
//! there it is told that the value was only rounded. The comparison [is kept](crate::workarounds::equalities), and fails for any row that it finds.
//!
//! It does the same where it searches its own copy of the subquery's rows. No comparison follows there, so that search is made to miss.

use std::cell::Cell;
use std::ffi::{c_int, c_ulong};

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::{EngineHook, Hook, Wrapped};
use crate::sys::methods::{self, Ask, ReadByKey};
use crate::sys::process::guarded;
use crate::sys::vtable::methods_of;

// Two values of `store_key_result`.
const NOT_STORED: c_int = 1;
const ROUNDED: c_int = 2;
const KEY_NOT_FOUND: c_int = 120;

/// The classes that search a copy which may have a `NULL`. Early releases lack the last.
const COPY_SEARCHERS: [&str; 3] =
    ["subselect_rowid_merge_engine", "subselect_table_scan_engine", "subselect_single_column_match_engine"];
/// The numbers of `MEMORY` and Aria, which keep such copies, each with what stands in for its method.
const ENGINES: [(c_int, ReadByKey); 2] = [(6, read::<0>), (42, read::<1>)];

static SEARCH: Hook<Ask<c_int>> = Hook::new(methods::SEARCH_FOR_SUBQUERY);
static SEARCH_COPY: Wrapped<Ask<c_int>> = Wrapped::new(methods::SEARCH_COPY);
static READ: EngineHook<ReadByKey, { ENGINES.len() }> = EngineHook::new(methods::READ_BY_KEY);
static STORE: Hook<Ask<c_int>> = Hook::new(methods::STORE_KEY);

#[derive(Clone, Copy)]
struct Search {
    statement: u64,
    is_of_copy: bool,
    /// Some part of the value could not be stored.
    is_beyond: bool,
}

thread_local! {
    /// The search that the thread is in, unless it is in a subquery within that.
    static CURRENT: Cell<Option<Search>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have started its engines, and have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let searchers = &COPY_SEARCHERS[..2 + usize::from(methods_of(COPY_SEARCHERS[2]).is_ok())];
    // SAFETY: those classes have that method from one base, and the caller vouches for the engines and the threads.
    unsafe {
        SEARCH.install(search_index)?;
        SEARCH_COPY.install(searchers, search_copy)?;
        READ.install(ENGINES)?;
        STORE.install(store_key)
    }
}

/// A subquery is about to run. Its joins may have dropped their comparisons, and so must hear of each failure.
pub(crate) fn begin_subquery() {
    CURRENT.set(None);
}

fn search(is_of_copy: bool, own: impl FnOnce() -> c_int) -> c_int {
    guarded(|| {
        CURRENT.set(Some(Search { statement: Thread::current().statement(), is_of_copy, is_beyond: false }));
        let error = own();
        CURRENT.set(None);
        error
    })
}

unsafe extern "C" fn search_index(engine: Opaque) -> c_int {
    // SAFETY: the server's own method gets the server's argument.
    search(false, || unsafe { SEARCH.own()(engine) })
}

unsafe extern "C" fn search_copy(engine: Opaque) -> c_int {
    // SAFETY: as above.
    search(true, || unsafe { SEARCH_COPY.own(engine)(engine) })
}

unsafe extern "C" fn store_key(part: Opaque) -> c_int {
    guarded(|| {
        let search = CURRENT.get();
        // SAFETY: as above.
        let result = unsafe { STORE.own()(part) };
        // The statements of a function have other numbers.
        let goes_on = |it: &Search| {
            result == NOT_STORED
                && Thread::current_if_any()
                    .is_some_and(|thread| it.statement == thread.statement() && thread.error() == 0)
        };
        let beyond = search.filter(goes_on).map(|it| Search { is_beyond: true, ..it });
        // Working out the value may have run a subquery.
        CURRENT.set(beyond.or(search));
        if beyond.is_some() { ROUNDED } else { result }
    })
}

unsafe extern "C" fn read<const ENGINE: usize>(
    handler: Opaque,
    row: Opaque,
    key: Opaque,
    parts: c_ulong,
    direction: c_int,
) -> c_int {
    if CURRENT.get().is_some_and(|it| it.is_of_copy && it.is_beyond) {
        CURRENT.set(None);
        return KEY_NOT_FOUND;
    }
    // SAFETY: the engine's own method gets the server's arguments.
    unsafe { READ.own(ENGINE)(handler, row, key, parts, direction) }
}
