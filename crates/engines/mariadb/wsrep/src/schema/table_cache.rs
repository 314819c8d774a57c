//! Keeps a table out of the server's cache if an interrupted statement may have opened it, or if it is tied to the session that did.
//!
//! The server parses a table's triggers as it opens the table, and its parser takes an interruption for the end of the text.
//! It then caches the table with triggers that are broken or cut short. Whoever gets that next fails with 1064, be it a
//! payment or an applier's schema change, and a `DROP TRIGGER` writes the table's triggers back without them.
//!
//! A default from a user variable keeps a pointer to the variable of the session that has opened the table.

use std::cell::Cell;
use std::sync::{OnceLock, RwLock};

use crate::server::provider::allows;
use crate::sys::abi::{Opaque, OpenTable, StorageEngine};
use crate::sys::layout::{TABLE_DEFAULTS, field, path_of, table_of};
use crate::sys::methods::{self, Ask};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::sys::vtable::{Slot, copy_methods, set_methods};
use crate::{Step, Thread};

/// The partition engine passes no call on to InnoDB for a table that was never locked, so its tables need a subclass too.
struct Partitions {
    open_table: OpenTable,
    /// The method that leads to [`release`]. That engine's class adds no virtual methods to those of all engines.
    slot: Slot<Ask<()>>,
    /// Made from the first table that is opened.
    methods: OnceLock<Vec<usize>>,
}

static PARTITIONS: OnceLock<Partitions> = OnceLock::new();

/// The addresses of the open tables that no other statement may get.
static TIED: RwLock<Vec<usize>> = RwLock::new(Vec::new());

thread_local! {
    /// The last statement that has failed while it was interrupted. The server forgets that before it releases the tables.
    static INTERRUPTED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// The server is raising an error on the thread.
pub(crate) fn note_error(thread: &Thread) {
    if thread.is_interrupted() {
        INTERRUPTED.set(Some(thread.statement()));
    }
}

/// The server is about to add what a table's triggers use to the statement's list of tables. A routine's statement keeps that
/// list, and would deny those tables for good if the triggers were cut short. So routines are then loaded anew.
pub(crate) fn before_listing_tables(thread: &Thread) {
    if thread.is_run_by_program() && was_interrupted(thread) {
        // SAFETY: it only raises a counter, as any change of a routine does.
        unsafe { (symbols().forget_routines)() }
    }
}

fn was_interrupted(thread: &Thread) -> bool {
    thread.is_interrupted() || INTERRUPTED.get() == Some(thread.statement())
}

/// The server has prepared the expressions of a table, and opens it. Returns false, having told the client, if it must not.
///
/// # Safety
/// `handler` must be InnoDB's for a `TABLE` of this thread's.
pub(crate) unsafe fn may_open(handler: Opaque) -> bool {
    // SAFETY: the caller vouches for the handler.
    let table = unsafe { table_of(handler) };
    // SAFETY: and for the table.
    if unsafe { field::<Opaque>(table, TABLE_DEFAULTS) }.is_null() || Thread::current_if_any().is_none() {
        return true;
    }
    let harm = Cell::default();
    // SAFETY: as above.
    if !allows(Step::PreparingDefaults { path: &unsafe { path_of(table) }, harm: &harm }) {
        return false;
    }
    // SAFETY: as above.
    unsafe { crate::workarounds::unsound_keys::disable(table, harm.get().unsound_keys) };
    if harm.get().uses_sequence {
        crate::schema::sequence_defaults::note_opening(handler, table);
    }
    let mut tied = TIED.write().expect("a panic ends the process");
    tied.retain(|&it| it != table.addr());
    tied.extend(harm.get().is_tied.then_some(table.addr()));
    true
}

/// Whether `table` is tied to its session. It is forgotten then.
fn untie(table: Opaque) -> bool {
    let is_tied = TIED.read().expect("a panic ends the process").contains(&table.addr());
    if is_tied {
        TIED.write().expect("a panic ends the process").retain(|&it| it != table.addr());
    }
    is_tied
}

/// Stands in for `handler::unbind_psi`, which the server calls just before it gives a table back to the cache.
pub(crate) unsafe extern "C" fn release(handler: Opaque) {
    guarded(|| {
        let thread = Thread::current_if_any();
        // Under `LOCK TABLES` a statement opens nothing, and the server would fail to open the table again.
        let must_close = thread.is_some_and(|thread| was_interrupted(&thread) && !thread.has_locked_tables());
        // SAFETY: the server passes an open table, which this thread is still using.
        unsafe {
            if untie(table_of(handler)) || must_close {
                (symbols().close_after_use)(table_of(handler));
            }
            (symbols().release_table)(handler)
        }
    })
}

/// Puts this module between the server and the partition engine.
pub(crate) fn install(engine: &mut StorageEngine) -> Result<(), String> {
    let slot = methods::RELEASE_TABLE.find()?;
    let own = engine.open_table.replace(open_table).ok_or("its partition engine cannot open tables")?;
    let partitions = Partitions { open_table: own, slot, methods: OnceLock::new() };
    PARTITIONS.set(partitions).map_err(|_| "it is loaded already".into())
}

unsafe extern "C" fn open_table(engine: *mut StorageEngine, share: Opaque, memory: Opaque) -> Opaque {
    // SAFETY: the server's arguments are passed on. A new table is this thread's alone.
    guarded(|| unsafe {
        let partitions = PARTITIONS.get().expect("nothing leads here before it is set");
        let table = (partitions.open_table)(engine, share, memory);
        if !table.is_null() {
            let methods = partitions.methods.get_or_init(|| {
                let mut copy = copy_methods(table, partitions.slot.table.len());
                partitions.slot.replace_in_copy(&mut copy, release);
                copy
            });
            set_methods(table, methods);
        }
        table
    })
}
