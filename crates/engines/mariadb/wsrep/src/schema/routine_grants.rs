//! Keeps the server from granting a routine to its maker, which it does in a session and never in an applier.
//!
//! `automatic_sp_privileges` also has the grants on a routine dropped with it. Appliers do act on that, and the log relies
//! on it. So the variable is off only while a session makes a routine, and no other schema change runs then.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::sys::symbols::symbols;

/// `CREATE PROCEDURE`, `CREATE FUNCTION`, `CREATE PACKAGE` and `CREATE PACKAGE BODY`.
const CREATIONS: [i32; 4] = [86, 87, 150, 152];

static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);

/// Call this once the session's schema change has its turn.
pub fn suspend_routine_grants(thread: &Thread) {
    // SAFETY: a `Thread` is alive for as long as it is lent.
    if CREATIONS.contains(&unsafe { (symbols().thd_sql_command)(thread.0) }) {
        IS_SUSPENDED.store(symbols().sp_automatic_privileges.swap(0, SeqCst) != 0, SeqCst);
    }
}

/// Call this before the next schema change can begin.
pub fn resume_routine_grants() {
    if IS_SUSPENDED.swap(false, SeqCst) {
        symbols().sp_automatic_privileges.store(1, SeqCst);
    }
}
