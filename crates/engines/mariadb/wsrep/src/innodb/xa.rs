//! Refuses to end a prepared XA transaction, which would happen on this member alone.
//!
//! The server lets none begin, but rows that an earlier build has adopted may hold one. `XA COMMIT` and `XA ROLLBACK` then go
//! straight to InnoDB, and no other interface hears of them first.

use std::ffi::c_int;

use crate::Thread;
use crate::sys::abi::{EndPrepared, Opaque, StorageEngine};
use crate::sys::engines::innodb;
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;

/// `XA COMMIT` and `XA ROLLBACK`. The server's recovery calls the same functions.
const STATEMENTS: [c_int; 2] = [106, 107];
const NOT_SUPPORTED: u32 = 1235;

pub(crate) fn install(innodb: &mut StorageEngine) {
    innodb.commit_prepared = Some(commit);
    innodb.roll_back_prepared = Some(roll_back);
}

unsafe extern "C" fn commit(engine: *mut StorageEngine, id: Opaque) -> c_int {
    // SAFETY: the server's arguments are passed on.
    guarded(|| unsafe { end(innodb().commit_prepared, engine, id) })
}

unsafe extern "C" fn roll_back(engine: *mut StorageEngine, id: Opaque) -> c_int {
    // SAFETY: as above.
    guarded(|| unsafe { end(innodb().roll_back_prepared, engine, id) })
}

/// # Safety
/// The arguments must be those of the server's call.
unsafe fn end(own: Option<EndPrepared>, engine: *mut StorageEngine, id: Opaque) -> c_int {
    // SAFETY: a `Thread` is alive for as long as it is lent.
    let is_asking = |thread: &Thread| STATEMENTS.contains(&unsafe { (symbols().thd_sql_command)(thread.0) });
    if let Some(thread) = Thread::current_if_any().filter(|it| is_asking(it) && it.is_replicated()) {
        let why = "this cannot be replicated: end that XA transaction on each member's socket file, with wsrep_on = OFF";
        thread.raise(NOT_SUPPORTED, why);
        return 1;
    }
    // SAFETY: the caller vouches for the arguments.
    unsafe { own.expect("it was checked")(engine, id) }
}
