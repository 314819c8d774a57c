//! Refuses a prepared or stored statement that writes a table with a default from a sequence. Only an earlier build could make one.
//!
//! As the server opens such a table, it adds the sequence to the statement's list of tables, with a link back into the open table.
//! A statement that is run again keeps that list, and writes through the link into a table that is another session's, or is freed.
//! So the refusal comes before the link is made. A plain statement runs once, and goes on.
//!
//! The server takes the list of a stored statement that was stopped halfway for complete, and would run it without the sequence the
//! next time. Such lists belong to a session. So one that was refused gets such a table for no prepared or stored statement again.

use std::cell::Cell;
use std::sync::RwLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::layout::ENTRY_WORDS;
use crate::sys::methods::{self, AddTables};
use crate::sys::process::guarded;

const NOT_SUPPORTED: u32 = 1235;
const REFUSAL: &str = "a DEFAULT from a sequence can corrupt the server's memory in a prepared or stored statement; \
    send it as plain text, or drop that default and call NEXTVAL() in a trigger";

static ADD_TABLES: Wrapped<AddTables> = Wrapped::new(methods::ADD_TABLES);

/// The address of each open handler of such a table, and that of its `TABLE`.
static OPEN: RwLock<Vec<[usize; 2]>> = RwLock::new(Vec::new());
/// Spares other statements that lock.
static HAS_OPENED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The last connection that was refused.
    static REFUSED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let classes =
        ["DML_prelocking_strategy", "Lock_tables_prelocking_strategy", "Multiupdate_prelocking_strategy"];
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { ADD_TABLES.install(&classes, add_tables) }
}

/// The server is opening such a table.
pub(crate) fn note_opening(handler: Opaque, table: Opaque) {
    OPEN.write().expect("a panic ends the process").push([handler.addr(), table.addr()]);
    HAS_OPENED.store(true, SeqCst);
}

/// The server is freeing a handler of any table.
pub(crate) fn forget(handler: Opaque) {
    if HAS_OPENED.load(SeqCst) {
        OPEN.write().expect("a panic ends the process").retain(|&[it, _]| it != handler.addr());
    }
}

/// The thread is about to use a table. Fails its statement, and returns true, if that may lack the table's sequence.
pub(crate) fn refuse_use(thread: &Thread, handler: Opaque) -> bool {
    let is_refused = REFUSED.get().is_some_and(|it| it == thread.connection())
        && thread.is_nested()
        && !thread.is_changing_schema()
        && OPEN.read().expect("a panic ends the process").iter().any(|&[it, _]| it == handler.addr());
    if is_refused {
        thread.raise(NOT_SUPPORTED, REFUSAL);
    }
    is_refused
}

unsafe extern "C" fn add_tables(
    strategy: Opaque,
    thread: Opaque,
    statement: Opaque,
    entry: Opaque,
    needs_more: Opaque,
) -> bool {
    // SAFETY: the server passes the current thread and a `TABLE_LIST`, and its own method gets its arguments.
    guarded(|| unsafe {
        let has_such_default = || {
            let words = std::slice::from_raw_parts(entry.cast::<usize>(), ENTRY_WORDS);
            OPEN.read().expect("a panic ends the process").iter().any(|[_, table]| words.contains(table))
        };
        if HAS_OPENED.load(SeqCst) && Thread::new(thread).is_nested() && has_such_default() {
            REFUSED.set(Some(Thread::new(thread).connection()));
            Thread::new(thread).raise(NOT_SUPPORTED, REFUSAL);
            return true;
        }
        crate::schema::table_cache::before_listing_tables(&Thread::new(thread));
        ADD_TABLES.own(strategy)(strategy, thread, statement, entry, needs_more)
    })
}
