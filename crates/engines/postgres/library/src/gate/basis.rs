//! How much of the WAL a session can have seen.
//!
//! Most statements can have seen all of it: even a row that is missing from a result may be missing because of the latest commit.
//! The exception is a *keyed* statement, a `SELECT` or `UPDATE` that finds one row by a unique key and reads nothing else. It has
//! seen only the catalogs and the commit that wrote that row. So a payment that locks a busy account and then reads a quiet one
//! does not wait for the log again while it holds the lock.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::Lsn;

use crate::ffi::wal;
use crate::store;

/// Stands for the end of the WAL, which is looked up only once for each answer.
const ALL: Lsn = Lsn(u64::MAX);

thread_local! {
    static SEEN: Cell<Lsn> = const { Cell::new(ALL) };
    static MAY_CALL_FUNCTION: Cell<bool> = const { Cell::new(false) };
    static IS_CHANGING_CATALOGS: Cell<bool> = const { Cell::new(false) };
}

/// The session has seen a row whose commit ends by `lsn`.
pub fn see(lsn: Lsn) {
    SEEN.set(SEEN.get().max(lsn));
}

/// A statement that is not keyed begins or ends.
pub fn see_all() {
    see(ALL);
}

/// The running request may call a function that is not built in. Even if that claims to be immutable, it can see anything.
pub fn note_function() {
    MAY_CALL_FUNCTION.set(true);
}

/// The server is ready for the client's next request.
pub fn end_request() {
    if MAY_CALL_FUNCTION.take() {
        see_all();
    }
}

/// Whether a statement that begins now can be keyed.
pub fn may_be_keyed() -> bool {
    !MAY_CALL_FUNCTION.get()
}

/// An LSN by which all ends that the session has seen. Only on a primary.
pub fn settle() -> Lsn {
    let memory = store::memory();
    if SEEN.get() == ALL || MAY_CALL_FUNCTION.get() || memory.catalog_writers.load(SeqCst) > 0 {
        SEEN.set(wal::reserved());
    }
    SEEN.get().max(memory.catalogs_changed.get())
}

/// The commit that begins changes catalogs, on which any answer can rest.
pub fn begin_catalog_change() {
    IS_CHANGING_CATALOGS.set(true);
    store::memory().catalog_writers.fetch_add(1, SeqCst);
}

/// Any such commit has ended.
pub fn end_catalog_change() {
    if IS_CHANGING_CATALOGS.take() {
        store::memory().catalogs_changed.raise(wal::reserved());
        store::memory().catalog_writers.fetch_sub(1, SeqCst);
    }
}
