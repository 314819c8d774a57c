//! Lets a `DROP DATABASE` that gives up waiting for its tables leave no trace.
//!
//! The server deletes the database's `db.opt` before it asks for those locks. So that is put back.

use std::cell::RefCell;
use std::fs;
use std::path::PathBuf;

use wsrep::Thread;

use crate::failure;
use crate::member::Member;

thread_local! {
    /// Each database's file, as it was before the thread's statement.
    static KEPT: RefCell<Vec<(PathBuf, Vec<u8>)>> = const { RefCell::new(Vec::new()) };
}

/// The thread's schema change is about to run.
pub fn keep(thread: &Thread) {
    if thread.is_dropping_database() {
        let paths = fs::read_dir(".").into_iter().flatten().flatten().map(|it| it.path().join("db.opt"));
        KEPT.set(paths.filter_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes))).collect());
    }
}

/// It has ended. The look at its effects comes next, which syncs the file, or else finds that it is missing.
pub fn put_back(member: &Member, thread: &Thread) {
    let has_given_up = thread.error() == failure::TIMED_OUT && !member.schema.has_dropped_tables();
    for (path, bytes) in KEPT.take().into_iter().filter(|(path, _)| has_given_up && !path.exists()) {
        let _ = fs::write(path, bytes);
    }
}
