//! Refuses three things on which a stock server crashes.

use std::cell::Cell;

use crate::innodb::generated;
use crate::server::fields::Fields;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::layout::{THREAD_TABLE_FLAGS, field, table_of};
use crate::sys::methods::{self, Check};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::{Subject, Thread};

const NOT_SUPPORTED: u32 = 1235;

/// The flag of a session that says that its tables are put aside.
const PUT_ASIDE: u32 = 1;

/// The three functions of sequences lead here.
static CHECK: Wrapped<Check> = Wrapped::new(methods::CHECK_IN_DEFINITION);

thread_local! {
    /// The last statement that has opened a second cursor on a table.
    static CLONER: Cell<Option<u64>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have no thread that runs statements yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let [mut thread, mut aside] = [(); 2].map(|()| vec![0usize; 8192]);
    // SAFETY: the function only copies and sets fields, and both made-up objects have room to spare.
    let flags: u32 = unsafe {
        (symbols().put_tables_aside)(thread.as_mut_ptr().cast(), aside.as_mut_ptr().cast());
        field(thread.as_mut_ptr().cast(), THREAD_TABLE_FLAGS)
    };
    if flags != PUT_ASIDE {
        return Err(
            "its sessions put their tables aside otherwise than in the releases that Synod knows".into()
        );
    }
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { CHECK.install(&["Item_func_nextval", "Item_func_lastval", "Item_func_setval"], check_sequence) }
}

/// Fails a temporary table's default from a sequence, whatever the engine. A function that makes such a table and inserts into it
/// has not opened the sequence. The server asks as it parses, so this meets most lasting tables too, and programs that would make one.
unsafe extern "C" fn check_sequence(function: Opaque, findings: Opaque) -> bool {
    // SAFETY: the server's own method gets the server's arguments.
    let has_failed = unsafe { CHECK.own(function)(function, findings) };
    guarded(|| {
        let defines_own_table = |thread: &Thread| {
            thread.connection() != 0
                && thread.is_replicated()
                && thread.subject() == Some(Subject::Tables)
                && !thread.is_changing_schema()
        };
        let thread = Thread::current_if_any().filter(|it| defines_own_table(it) && !generated::is_opening());
        let why =
            "a DEFAULT from a sequence can crash the server; use AUTO_INCREMENT, or NEXTVAL() in the INSERT";
        thread.inspect(|it| it.raise(NOT_SUPPORTED, why)).is_some() || has_failed
    })
}

/// The statement has opened a second cursor on a table that it has locked, as for a hashed key. Locking that must not fail:
/// the server would unlock it all the same.
pub(crate) fn note_clone(thread: &Thread) {
    CLONER.set(Some(thread.statement()));
}

/// The thread is about to lock a table. Fails its statement, and returns true, if that is a function's under `LOCK TABLES`.
///
/// The server puts the locked tables aside while it evaluates a condition on `information_schema`. InnoDB then begins a
/// transaction that may take no locks, and keeps it for the function's later statements.
///
/// # Safety
/// `handler` must be an open table of InnoDB's.
pub(crate) unsafe fn refuse_lock(thread: &Thread, handler: Opaque) -> bool {
    let Some(fields) = Fields::get().filter(|it| thread.has_locked_tables() && it.is_nested(thread)) else {
        return false;
    };
    let may_lock = thread.is_locking_tables() || thread.is_reading_handler() || thread.subject().is_some();
    // SAFETY: the caller vouches for the handler.
    let name = unsafe { fields.name(table_of(handler)) };
    if may_lock
        || CLONER.get() == Some(thread.statement())
        || name.is_none_or(|it| it.starts_with(b"mysql\0"))
    {
        return false;
    }
    let why = "under LOCK TABLES, a function in a condition of SHOW or on information_schema may use no table; UNLOCK TABLES first";
    thread.raise(NOT_SUPPORTED, why);
    true
}

/// The thread is about to make a table. Fails its statement, and returns true, if that is a function's in a listing.
///
/// The server puts the temporary tables aside too for a condition on `information_schema`. When it puts them back, it loses any
/// new one, which stays open in its engine for good.
pub(crate) fn refuse_creation(thread: &Thread) -> bool {
    // SAFETY: only this thread uses that field.
    if unsafe { field::<u32>(thread.0, THREAD_TABLE_FLAGS) } & PUT_ASIDE == 0 {
        return false;
    }
    let why = "a function in a condition of SHOW or on information_schema may make no temporary table; call it in another statement";
    thread.raise(NOT_SUPPORTED, why);
    true
}
