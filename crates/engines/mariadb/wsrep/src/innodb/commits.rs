//! Sees every commit, rollback and savepoint of InnoDB's.
//!
//! Whenever InnoDB rolls back, the write set is cut back too, so that it has rows and nothing else. And a commit of changes that
//! the provider has not seen is stopped.

use std::cell::Cell;
use std::ffi::c_int;

use crate::innodb::chosen;
use crate::innodb::tally::Tally;
use crate::innodb::transaction::{IS_UNREPORTED, Session, TRANSACTION};
use crate::server::cache::Cache;
use crate::server::provider::tell;
use crate::session::interruptions;
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::{FAILED, innodb};
use crate::sys::process::guarded;
use crate::workarounds::skip_locked;
use crate::{Event, Thread};

thread_local! {
    static ENDED: Cell<u64> = const { Cell::new(0) };
}

impl Thread {
    /// A number that grows whenever InnoDB commits or rolls back a whole transaction of this thread's, even one that has only read.
    pub fn transactions_ended(&self) -> u64 {
        ENDED.get()
    }
}

/// Puts this module between the server and those two engines.
pub(crate) fn install(innodb: &mut StorageEngine, binlog: &mut StorageEngine) {
    innodb.prepare = Some(prepare);
    innodb.commit = Some(commit);
    innodb.commit_in_order = Some(chosen::commit_in_order);
    innodb.roll_back = Some(roll_back);
    innodb.set_savepoint = Some(set_savepoint);
    innodb.return_to_savepoint = Some(return_to_savepoint);
    binlog.set_savepoint = Some(ignore_savepoint);
    binlog.return_to_savepoint = Some(ignore_savepoint);
    // That only notes a place in a binlog which is never written. But it gives the session a cache of changes, and any later
    // `SAVEPOINT` then marks its transaction as one that writes, which a replica does not commit.
    binlog.take_snapshot = None;
}

// The rest is called by the server in place of InnoDB's functions, and passes the server's arguments on to those. That
// is why each is safe.

/// `is_whole` is false at the end of a statement.
unsafe extern "C" fn commit(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        crate::innodb::snapshot::note_end(&Thread::new(thread), is_whole);
        let own = |is_whole| innodb().commit.expect("it was checked")(engine, thread, is_whole);
        let finish = |is_whole| {
            ENDED.set(ENDED.get() + 1);
            let error = chosen::commit(&Thread::new(thread), || own(is_whole));
            if IS_UNREPORTED.take() {
                tell(&Thread::new(thread), Event::Committed);
            }
            error
        };
        let Some(session) = Session::of(Thread::new(thread)) else {
            return if is_whole { finish(is_whole) } else { own(is_whole) };
        };
        if !is_whole && interruptions::fails_statement(&session.thread) {
            return roll_back(engine, thread, is_whole);
        }
        skip_locked::end_statement(&session.thread);
        session.observe();
        // What is in the log must be committed, even if its statement has turned `autocommit` off on the way.
        let is_whole = is_whole || TRANSACTION.with_borrow(|it| it.is_certified);
        if !is_whole && !session.thread.is_autocommitting() {
            let error = own(is_whole);
            session.mark(Tally::end_statement);
            TRANSACTION.with_borrow_mut(|it| it.has_run_statement = true);
            return error;
        }
        if !session.may_commit() {
            roll_back(engine, thread, true);
            return FAILED;
        }
        finish(is_whole)
    })
}

/// After a savepoint the commit has two phases, and the rows are committed before [`commit`] is called.
unsafe extern "C" fn prepare(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        if let Some(session) = Session::of(Thread::new(thread)) {
            if is_whole || session.thread.is_autocommitting() {
                if !session.may_commit() {
                    return FAILED;
                }
            } else if interruptions::fails_statement(&session.thread) {
                roll_back(engine, thread, is_whole);
            }
            interruptions::settle(&session.thread);
        }
        innodb().prepare.expect("it was checked")(engine, thread, is_whole)
    })
}

unsafe extern "C" fn roll_back(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        chosen::before_rollback(&Thread::new(thread));
        crate::innodb::snapshot::note_end(&Thread::new(thread), is_whole);
        let own = || innodb().roll_back.expect("it was checked")(engine, thread, is_whole);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        session.thread.insist_on_error();
        skip_locked::end_statement(&session.thread);
        if !is_whole && !session.thread.is_autocommitting() {
            return session.roll_back(own);
        }
        // The server rolls InnoDB back as a whole for a savepoint that was set before InnoDB joined the transaction.
        let is_over = !session.thread.is_returning_to_savepoint();
        let has_changed = TRANSACTION.with_borrow(|it| !it.tally.is_empty());
        if is_over && (has_changed || !session.thread.is_autocommitting()) {
            let had_work = has_changed || TRANSACTION.with_borrow(|it| it.has_run_statement);
            tell(&session.thread, Event::RolledBack { had_work });
        }
        ENDED.set(ENDED.get() + u64::from(is_over));
        session.forget();
        if let Some(cache) = Cache::of(&session.thread) {
            cache.truncate(0);
        }
        own()
    })
}

unsafe extern "C" fn set_savepoint(engine: *mut StorageEngine, thread: Opaque, part: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let own = || innodb().set_savepoint.expect("it was checked")(engine, thread, part);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        session.mark(Tally::set_savepoint);
        TRANSACTION.with_borrow_mut(|it| it.denial.set_savepoint(part));
        session.use_savepoint(own)
    })
}

unsafe extern "C" fn return_to_savepoint(engine: *mut StorageEngine, thread: Opaque, part: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let own = || innodb().return_to_savepoint.expect("it was checked")(engine, thread, part);
        let Some(session) = Session::of(Thread::new(thread)) else { return own() };
        TRANSACTION.with_borrow_mut(|it| it.denial.return_to(part));
        session.roll_back(|| session.use_savepoint(own))
    })
}

/// Stands in for the binlog's two functions for savepoints, which would put statements into the write set.
extern "C" fn ignore_savepoint(_: *mut StorageEngine, _: Opaque, _: Opaque) -> c_int {
    0
}
