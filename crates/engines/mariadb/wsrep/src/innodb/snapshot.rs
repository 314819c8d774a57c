//! Tells the provider when InnoDB takes a snapshot, which no interface of the server does.
//!
//! InnoDB takes a transaction's snapshot deep inside its first plain read of a row, and only if it has none. It also
//! has a function that takes one on request. So this module calls that function just before such a read, inside
//! [`Provider::take_snapshot`](crate::Provider::take_snapshot), and InnoDB then finds its work done.
//!
//! [`handler`](crate::innodb::handler) sees such a read coming.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;

use crate::innodb::{replaced, spatial};
use crate::server::ARE_SNAPSHOTS_PROVEN;
use crate::server::provider::calls;
use crate::server::thread::Isolation;
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::{engine, innodb};
use crate::sys::process::guarded;
use crate::{Sql, Thread};

thread_local! {
    /// Whether the thread has asked for a snapshot since it last locked or unlocked a table, or began a statement.
    /// InnoDB drops one at no other time.
    static HAS_SNAPSHOT: Cell<bool> = const { Cell::new(false) };
    /// The position of the snapshot that the thread has now.
    static POSITION: Cell<Option<u64>> = const { Cell::new(None) };
    /// The [count of replaced tables](replaced::count) just before that snapshot, and just before the thread last asked for one.
    static REPLACEMENTS: Cell<u64> = const { Cell::new(0) };
    static NEWEST_REPLACEMENTS: Cell<u64> = const { Cell::new(0) };
    /// No snapshot that the thread has ever had is beyond this position.
    static NEWEST: Cell<u64> = const { Cell::new(0) };
    /// Whether the thread has locked a table for plain reads, and unlocked none since.
    static WILL_READ: Cell<bool> = const { Cell::new(false) };
    /// Whether the thread has come through [`take_snapshot`].
    static HAS_TAKEN: Cell<bool> = const { Cell::new(false) };
}

/// Tries the guard on snapshots, which rests on things that a release of the server may change without notice. Call it
/// before the server is [ready](crate::Server::set_ready).
pub fn prove_snapshots(sql: &mut Sql) -> Result<(), String> {
    let mut expect = |statement: &str, takes_one: bool| {
        HAS_TAKEN.set(false);
        sql.query(statement).map_err(|error| error.to_string())?;
        let why = || format!("it runs `{statement}` otherwise than the releases that Synod knows");
        (HAS_TAKEN.get() == takes_one).then_some(()).ok_or_else(why)
    };
    expect("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", false)?;
    expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", true)?;
    ARE_SNAPSHOTS_PROVEN.store(true, Relaxed);
    expect("COMMIT", false)?;
    expect("SELECT * FROM mysql.wsrep_cluster", true)?;
    expect("SELECT * FROM mysql.wsrep_cluster WHERE cluster_uuid = ''", true)?;
    expect("SELECT * FROM mysql.wsrep_cluster LOCK IN SHARE MODE", false)
}

impl Thread {
    /// The position of the snapshot that its transaction has, or that its statement is about to take.
    pub fn snapshot_position(&self) -> Option<u64> {
        if WILL_READ.get() {
            ensure_snapshot(self);
        }
        POSITION.get()
    }

    /// Whether its open transaction has a snapshot already, from which all its plain reads will come. This takes none.
    pub fn has_lasting_snapshot(&self) -> bool {
        // Under `LOCK TABLES`, a locking read is not reported.
        POSITION.get().is_some()
            && self.keeps_snapshot()
            && !self.is_autocommitting()
            && !self.has_locked_tables()
    }

    /// Its transaction has been aborted, which another thread may have done.
    pub fn forget_snapshot(&self) {
        forget_position();
    }
}

/// The position of the newest snapshot that the thread can have read.
pub(crate) fn newest(thread: &Thread) -> u64 {
    POSITION.get().filter(|_| thread.keeps_snapshot()).unwrap_or(NEWEST.get())
}

/// InnoDB may have taken a snapshot that includes `position`. An earlier one stands.
pub(crate) fn note_position(position: u64) {
    if POSITION.get().is_none() {
        POSITION.set(Some(position));
        REPLACEMENTS.set(NEWEST_REPLACEMENTS.get());
    }
}

/// The [count of replaced tables](replaced::count) just before the thread's snapshot, if it has one.
pub(crate) fn replacements_seen() -> Option<u64> {
    POSITION.get().map(|_| REPLACEMENTS.get())
}

/// The thread has locked or unlocked a table, or begun a statement.
pub(crate) fn may_be_dropped() {
    HAS_SNAPSHOT.set(false);
}

/// The thread has locked a table for plain reads.
pub(crate) fn expect_read() {
    WILL_READ.set(true);
}

/// The thread has unlocked a table.
pub(crate) fn expect_no_read() {
    WILL_READ.set(false);
}

/// InnoDB's transaction is over, and with it its snapshot.
pub(crate) fn forget_position() {
    POSITION.set(None);
}

/// The server commits or rolls back a statement, or the whole transaction.
///
/// Below `REPEATABLE READ`, InnoDB drops the snapshot as it unlocks its last table. That may be well before the statement has
/// worked out its columns from the rows, so the position lasts until here.
pub(crate) fn note_end(thread: &Thread, is_whole: bool) {
    let is_for_one_statement = thread.isolation() < Isolation::RepeatableRead && !thread.has_locked_tables();
    if is_whole || thread.is_autocommitting() || is_for_one_statement {
        forget_position();
    }
}

/// Returns the result of `call`, and a position that any snapshot which that has taken includes.
pub(crate) fn under_guard<T>(call: impl Fn() -> T) -> (T, u64) {
    let mut result = None;
    let position = (calls().take_snapshot)(&Thread::current(), &mut || {
        NEWEST_REPLACEMENTS.set(replaced::count());
        result = Some(call());
    });
    NEWEST.set(position);
    (result.expect("the provider runs what it is given"), position)
}

pub(crate) fn ensure_snapshot(thread: &Thread) {
    if ARE_SNAPSHOTS_PROVEN.load(Relaxed)
        && !HAS_SNAPSHOT.replace(true)
        && thread.isolation() != Isolation::ReadUncommitted
    {
        // SAFETY: InnoDB gets its own description, and the current thread.
        unsafe { take_noted(engine(), thread.0) };
    }
}

/// # Safety
/// The arguments must be InnoDB's description, and the current thread.
unsafe fn take_noted(engine: *mut StorageEngine, thread: Opaque) -> c_int {
    // SAFETY: the caller vouches for them.
    let own = || unsafe { innodb().take_snapshot.expect("it was checked")(engine, thread) };
    HAS_TAKEN.set(true);
    let (error, position) = under_guard(|| spatial::allowing_searches(&Thread::current(), own));
    note_position(position);
    error
}

pub(crate) fn install(innodb: &mut StorageEngine) {
    innodb.take_snapshot = Some(take_snapshot);
}

/// The server's way to `START TRANSACTION WITH CONSISTENT SNAPSHOT`.
unsafe extern "C" fn take_snapshot(engine: *mut StorageEngine, thread: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: the server's arguments are passed on.
        let error = unsafe { take_noted(engine, thread) };
        // At these levels the next statement takes another.
        if Thread::current().isolation() < Isolation::RepeatableRead {
            forget_position();
        }
        error
    })
}
