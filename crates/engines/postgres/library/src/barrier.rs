//! Keeps unchosen changes off the server's disk.
//!
//! No whole record that is not chosen ever reaches `pg_wal`. The server writes no table's page, removes no file and finishes
//! no checkpoint before the WAL for that is on disk, so all of those wait too. Its other pages do not obey that rule, and wait
//! here. A deposed primary's disk therefore holds only what follows from a prefix of the log.

use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::Lsn;

use crate::ffi::{process, server, wal};
use crate::{planted, store};

/// The server is about to write the WAL pages from `start` to `end`. Waits until their records are chosen, and returns
/// where those end. The last page may gain records at any moment, so whatever it holds beyond that must not be written.
pub fn before_wal_write(start: Lsn, end: Lsn) -> Lsn {
    if store::memory().epoch().is_none() {
        // Somebody has called `pg_promote()`. The store starts the server again, as the standby that it was.
        eprintln!("this server was promoted without the lease, and stops before it writes anything");
        process::vanish();
    }
    // The server needs only what is finished. A later record's process may be waiting for the lock that this write holds.
    let end = end.min(wal::finished());
    assert!(start <= end, "the server writes no page that it has not begun");
    if planted::is_on("no-barrier") {
        planted::wait_briefly(end);
    } else {
        store::wait_chosen(end);
    }
    store::memory().barrier_passed.raise(end);
    end
}

/// The server is about to write a copy of a page that belongs to no table, such as one of `pg_xact`.
///
/// It flushes no WAL for an abort, for example. The next primary may give an unchosen transaction's number to another, which
/// this member would then take for aborted. The record of such a change is inserted before the page is changed.
pub fn before_state_write() {
    store::wait_chosen(wal::reserved());
}

/// A primary's checkpointer, which holds no lock, is about to sync a file.
///
/// A page that was dirty before the checkpoint can have a hint about an unchosen commit, which only replay from the checkpoint
/// before would undo. A restart point that ends after the promotion writes no record, and so would wait for nothing.
/// It cannot wait at the control file, without whose lock a long record would get no new segment.
pub fn before_checkpoint_sync() {
    store::wait_chosen(wal::reserved());
}

/// The server is about to create the file `path`, which is relative to its data directory.
///
/// Some of a new relation's pages are written before their WAL. If the next primary gave the same number to another
/// relation, this member would replay that one into a file with leftovers. So the file is made only once the record that
/// reserves its number is chosen.
pub fn before_creation(path: &[u8]) {
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let is_relation = (path.starts_with(b"base/") || path.starts_with(b"global/"))
        && name.first().is_some_and(u8::is_ascii_digit);
    if is_relation && !server::is_in_recovery() {
        store::wait_chosen(wal::reserved());
        store::memory().creations.fetch_add(1, SeqCst);
    }
}
