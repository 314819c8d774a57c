//! A statement that was interrupted before its end fails, and changes nothing.
//!
//! Many parts of the server give up at an interruption without an error. A subquery then yields NULL, a range is empty, and a
//! `DELETE IGNORE` ends early. And the server forgets an interruption once a statement has its OK, just before it commits.
//! But it tells InnoDB of each one, and so this module hears of it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::{c_char, c_int};
use std::sync::{Mutex, MutexGuard};

use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::innodb;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, Ask};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::{Server, Thread};

const INTERRUPTED: u32 = 1317;
const MESSAGE: &str = "the statement was interrupted";
/// The command that the sessions of InnoDB's background work always show.
const COM_DAEMON: c_int = 29;

/// How urgent an interruption is: `THD_ABORT_ASAP`.
const AT_ONCE: c_int = 100;

/// For each connection that has been interrupted, the last statement that was, and the server's error for that.
static STATEMENTS: Mutex<BTreeMap<u64, (u64, u32)>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// The statement whose commit is under way, and can no longer be stopped.
    static SETTLED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn statements() -> MutexGuard<'static, BTreeMap<u64, (u64, u32)>> {
    STATEMENTS.lock().expect("a panic ends the process")
}

/// Stands in for InnoDB's `kill_query`. It runs on the thread that interrupts, and the victim cannot forget that meanwhile.
unsafe extern "C" fn interrupt(engine: *mut StorageEngine, victim: Opaque, level: c_int) {
    // SAFETY: the server keeps the victim alive, and its arguments are passed on.
    guarded(|| unsafe {
        note(&Thread::new(victim));
        innodb().interrupt.expect("it was checked")(engine, victim, level);
    })
}

/// Stands in for InnoDB's `abort_transaction`, which `wsrep_kill_thd` calls for a `KILL` in place of the above.
unsafe extern "C" fn abort(engine: *mut StorageEngine, by: Opaque, victim: Opaque, signals: c_char) {
    // SAFETY: as above. The victim's locks are held until InnoDB gives them up.
    guarded(|| unsafe {
        note(&Thread::new(victim));
        // The server has also put this `KILL` aside, and delivers no other until a statement of the victim's takes it back.
        // An idle session runs none, so after a `KILL QUERY` nobody could close it.
        let is_of_query = || (symbols().killed_errno)(victim) as u32 == INTERRUPTED;
        let is_put_aside = Thread::new(by).is_killing() && Thread::new(victim).is_idle() && is_of_query();
        // A schema change also interrupts InnoDB's purge, whose session never forgets that. It would try for ever to open a table
        // with a virtual key, and take memory each time. It has no `KILL` put aside, so taking that back clears the interruption.
        let is_background =
            Thread::new(victim).connection() == 0 && (symbols().thd_current_command)(victim) == COM_DAEMON;
        if is_put_aside || is_background {
            (symbols().take_kill_back)(victim);
        }
        innodb().abort.expect("it was checked")(engine, by, victim, signals);
    })
}

/// InnoDB is told nothing until a session has used it, so this is also called for each table that is locked.
pub(crate) fn note(victim: &Thread) {
    // Our own sessions all have the same number.
    if let (error @ 1.., connection @ 1..) = (victim.interruption(), victim.connection()) {
        statements().insert(connection, (victim.statement(), error));
    }
}

impl Server {
    /// Ends a killed session's wait for a row. InnoDB hears nothing of a `KILL` by one of our own sessions, which lack `wsrep_on`.
    pub fn wake_killed(&self, connection: u64) {
        let server = symbols();
        // SAFETY: the session cannot end while its lock against kills is held. The server makes this call under the same two locks,
        // and InnoDB does not use its first argument.
        unsafe {
            let victim = (server.find_thread)(connection, false);
            if victim.is_null() {
                return;
            }
            (server.wsrep_thd_lock)(victim);
            if Thread::new(victim).is_interrupted() {
                interrupt(std::ptr::null_mut(), victim, AT_ONCE);
            }
            (server.wsrep_thd_unlock)(victim);
            (server.wsrep_thd_kill_unlock)(victim);
        }
    }
}

impl Thread {
    /// The error for an interruption that may have spoiled the values which the current statement has computed.
    ///
    /// No other kind of statement has one. A `COMMIT` or a `CALL` speaks for work that has been judged already, and the
    /// subqueries and functions of a `SET` fail by themselves, before it assigns or commits anything.
    pub fn spoiling_interruption(&self) -> Option<u32> {
        let (statement, error) = *statements().get(&self.connection())?;
        let computes = self.is_selecting()
            || self.is_writing()
            || self.is_doing()
            || (self.is_creating_table() && !self.commits_first());
        // The statements of its triggers and functions have higher numbers.
        (statement >= self.statement() && computes).then_some(error)
    }
}

/// The thread's statement has been certified or prepared, so that an error would deny what takes effect.
pub(crate) fn settle(thread: &Thread) {
    SETTLED.set(Some(thread.statement()));
}

/// The thread's statement is about to be prepared or committed in InnoDB. Returns true, having failed it, if it must be
/// rolled back instead.
pub(crate) fn fails_statement(thread: &Thread) -> bool {
    let is_settled = SETTLED.take() == Some(thread.statement());
    let error = thread.spoiling_interruption().filter(|_| !is_settled);
    error.inspect(|&error| thread.raise(error, MESSAGE)).is_some()
}

/// The server's classes of subquery.
pub(crate) const SUBQUERIES: [&str; 5] = [
    "Item_singlerow_subselect",
    "Item_maxmin_subselect",
    "Item_exists_subselect",
    "Item_in_subselect",
    "Item_allany_subselect",
];

// Both methods return true for a failure.
static END_RESULT: Wrapped<Ask<bool>> = Wrapped::new(methods::END_RESULT);
static RUN_SUBQUERY: Wrapped<Ask<bool>> = Wrapped::new(methods::RUN_SUBQUERY);

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install(innodb: &mut StorageEngine) -> Result<(), String> {
    innodb.interrupt = Some(interrupt);
    innodb.abort = Some(abort);
    let results = ["select_send", "select_dumpvar", "select_insert", "select_create"];
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe {
        END_RESULT.install(&results, end_result)?;
        RUN_SUBQUERY.install(&SUBQUERIES, run_subquery)
    }
}

/// Returns whether it has failed the current statement. A schema change must end here as on the other members.
fn fail_if_interrupted() -> bool {
    let thread = Thread::current();
    let error = thread.interruption();
    let fails = error != 0 && thread.error() == 0 && !thread.is_changing_schema();
    if fails {
        thread.raise(error, MESSAGE);
    }
    fails
}

/// InnoDB hears nothing of a query that uses only other tables, such as those of `information_schema`, or temporary ones.
unsafe extern "C" fn end_result(sender: Opaque) -> bool {
    // SAFETY: the server's own method gets the server's argument.
    guarded(|| unsafe { fail_if_interrupted() || END_RESULT.own(sender)(sender) })
}

/// The error comes before the false value can be assigned, or be taken for a duplicate key or the like.
unsafe extern "C" fn run_subquery(subquery: Opaque) -> bool {
    // SAFETY: the server's own method gets the server's argument.
    guarded(|| unsafe {
        crate::workarounds::lookups::begin_subquery();
        let has_failed = RUN_SUBQUERY.own(subquery)(subquery);
        fail_if_interrupted() || has_failed
    })
}

pub(crate) fn forget(thread: &Thread) {
    statements().remove(&thread.connection());
}
