//! Makes sure that a transaction in the log's hands commits in InnoDB, or that the process ends.
//!
//! The server can still fail one, as it does when it cannot sync `tc.log`. It then has InnoDB roll back, and InnoDB leaves the
//! commit order just as it does after a commit. So the provider hears of a rollback before it begins, while the rows are
//! still locked. And nothing leaves the order with its rows unless InnoDB was asked to commit them.

use std::cell::Cell;
use std::ffi::c_int;

use crate::server::provider::tell;
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::engines::innodb;
use crate::sys::process::guarded;
use crate::{Event, Thread};

#[derive(Clone, Copy, PartialEq)]
enum Commit {
    NotDue,
    Due,
    Begun,
}

thread_local! {
    static COMMIT: Cell<Commit> = const { Cell::new(Commit::NotDue) };
}

/// The log has the thread's transaction.
pub(crate) fn expect_commit(thread: &Thread) {
    if thread.has_written() {
        COMMIT.set(Commit::Due);
    }
}

/// Has InnoDB commit the whole transaction, which is what `own` does.
pub(crate) fn commit(thread: &Thread, own: impl FnOnce() -> c_int) -> c_int {
    let is_chosen = COMMIT.get() != Commit::NotDue;
    if is_chosen {
        COMMIT.set(Commit::Begun);
    }
    crate::fulltext::before_commit(thread);
    let error = own();
    if is_chosen && error != 0 {
        give_up(thread);
    }
    error
}

/// Stands in for InnoDB's `commit_ordered`, which commits the rows if there are two phases.
pub(crate) unsafe extern "C" fn commit_in_order(engine: *mut StorageEngine, thread: Opaque, is_whole: bool) {
    // SAFETY: the server's arguments are passed on.
    guarded(|| unsafe {
        commit(&Thread::new(thread), || {
            innodb().commit_in_order.expect("it was checked")(engine, thread, is_whole);
            0
        });
    })
}

/// InnoDB is about to roll back the thread's transaction, or a statement of it.
pub(crate) fn before_rollback(thread: &Thread) {
    if COMMIT.get() != Commit::NotDue {
        give_up(thread);
    }
}

/// The thread is about to leave the commit order.
pub(crate) fn before_leaving() {
    if COMMIT.replace(Commit::NotDue) == Commit::Due {
        give_up(&Thread::current());
    }
}

pub(crate) fn give_up(thread: &Thread) -> ! {
    tell(thread, Event::FailedChosen);
    unreachable!("the provider has ended the process")
}
