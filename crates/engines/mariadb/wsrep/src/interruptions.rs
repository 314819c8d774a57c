//! Fails a `DELETE` that was interrupted, and is about to say that no row matched.
//!
//! `mysql_delete` takes an interruption of `test_quick_select` for an impossible condition, and the server forgets an
//! interruption once a statement has its OK. But it tells InnoDB of each one, and so this module hears of it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_char, c_int};
use std::sync::{Mutex, MutexGuard};

use crate::abi::{Opaque, StorageEngine};
use crate::snapshot::innodb;
use crate::symbols::symbols;
use crate::{Thread, guarded};

const INTERRUPTED: u32 = 1317;

/// For each connection that has been interrupted, the last statement that was.
static STATEMENTS: Mutex<BTreeMap<u64, u64>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The last statement that has changed a row on this thread. A trigger's has a higher number than the one that fired it.
    static LAST_WRITER: Cell<u64> = const { Cell::new(0) };
}

fn statements() -> MutexGuard<'static, BTreeMap<u64, u64>> {
    STATEMENTS.lock().expect("a panic ends the process")
}

/// Stands in for InnoDB's `kill_query`. It runs on the thread that interrupts, and the victim cannot forget that meanwhile.
pub(crate) unsafe extern "C" fn interrupt(engine: *mut StorageEngine, victim: Opaque, level: c_int) {
    // SAFETY: the server keeps the victim alive, and its arguments are passed on.
    guarded(|| unsafe {
        note(&Thread::new(victim));
        innodb().interrupt.expect("it was checked")(engine, victim, level);
    })
}

/// Stands in for InnoDB's `abort_transaction`, which `wsrep_kill_thd` calls for a `KILL` in place of the above.
pub(crate) unsafe extern "C" fn abort(
    engine: *mut StorageEngine,
    by: Opaque,
    victim: Opaque,
    signals: c_char,
) {
    // SAFETY: as above. The victim's locks are held until InnoDB gives them up.
    guarded(|| unsafe {
        note(&Thread::new(victim));
        // The server has also put this `KILL` aside, and delivers no other until a statement of the victim's takes it back.
        // An idle session runs none, so after a `KILL QUERY` nobody could close it.
        let is_of_query = || (symbols().killed_errno)(victim) as u32 == INTERRUPTED;
        if Thread::new(by).is_killing() && Thread::new(victim).is_idle() && is_of_query() {
            (symbols().take_kill_back)(victim);
        }
        innodb().abort.expect("it was checked")(engine, by, victim, signals);
    })
}

fn note(victim: &Thread) {
    statements().insert(victim.connection(), victim.statement());
}

pub(crate) fn note_change(thread: &Thread) {
    LAST_WRITER.set(thread.statement());
}

/// The thread's statement is over in InnoDB, and has not failed so far.
pub(crate) fn end_statement(thread: &Thread) {
    let has_deleted_nothing = thread.is_deleting() && LAST_WRITER.get() < thread.statement();
    if has_deleted_nothing && statements().get(&thread.connection()) == Some(&thread.statement()) {
        thread.raise(INTERRUPTED, "the statement was interrupted");
    }
}

pub(crate) fn forget(thread: &Thread) {
    statements().remove(&thread.connection());
}
