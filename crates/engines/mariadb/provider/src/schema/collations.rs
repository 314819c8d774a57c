//! Keeps a schema change from using a collation that its database no longer has.
//!
//! For some statements the server looks that up before it offers them to the log, and for the default database it takes what
//! the session has kept. Replicas look it up when they run the statement.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use wsrep::{Subject, Thread};

use crate::client_error::{self, ClientError};

/// How many of the sessions' statements have given a database another collation.
static CHANGES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// That count when the current statement began.
    static SEEN: Cell<u64> = const { Cell::new(0) };
    /// The database that the thread is making, altering or dropping, and its collation before that.
    static BEFORE: Cell<Option<(Vec<u8>, usize)>> = const { Cell::new(None) };
}

pub fn begin_statement() {
    SEEN.set(CHANGES.load(SeqCst));
}

/// The thread is about to run a `CREATE TABLE`, and has yet to look the collation up.
pub fn before_creation(thread: &Thread) {
    if thread.is_replicated() {
        thread.refresh_database();
    }
}

/// The thread offers a statement to the log, and `names` begins with its database. A slow reader may have put into the cache
/// what that database's file held before its last change. That counts as one more change.
pub fn before_offer(thread: &Thread, names: &[Vec<&[u8]>]) {
    if let Some(name) = names.iter().flatten().next().filter(|_| has_looked(thread))
        && thread.cached_collation_of(name) != thread.collation_of(name)
    {
        CHANGES.fetch_add(1, SeqCst);
    }
}

/// Whether the server has looked a database's collation up before it offers the thread's statement.
fn has_looked(thread: &Thread) -> bool {
    thread.is_creating_table()
        || thread.is_creating_sequence()
        || thread.is_altering_database()
        || thread.subject() == Some(Subject::StoredProgram)
}

/// The thread's statement has its turn.
pub fn check(thread: &Thread) -> Result<(), ClientError> {
    let has_changed = thread.refresh_database() || SEEN.get() != CHANGES.load(SeqCst);
    if has_changed && has_looked(thread) {
        return Err(ClientError::new(
            client_error::ABORTED,
            "a database has got another collation; try it again",
        ));
    }
    Ok(())
}

/// The thread is about to run a logged statement. If that is about a database, `names` begins with its name.
pub fn begin_change(thread: &Thread, names: &[Vec<&[u8]>]) {
    let name = names.iter().flatten().next().filter(|_| thread.subject() == Some(Subject::Database));
    BEFORE.set(name.map(|name| (name.to_vec(), thread.collation_of(name))));
}

pub fn end_change(thread: &Thread) {
    if BEFORE.take().is_some_and(|(name, before)| thread.collation_of(&name) != before) {
        CHANGES.fetch_add(1, SeqCst);
    }
}
