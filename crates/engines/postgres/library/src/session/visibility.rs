//! Makes the primary show every commit that anybody can have heard of.
//!
//! A commit can be chosen, and a replica can show it, before its own process has made it visible here. The tap cannot hold it
//! back, because some commits flush their record first. So each request waits for such commits as it arrives, before the
//! server takes a snapshot for it. A replica can be the first to learn what is chosen, so every commit counts that the log has
//! been given. Nearly all are visible before that.

use std::cell::Cell;
use std::time::Duration;

use synod_postgres_shared::Lsn;

use super::own_slot;
use crate::ffi::{server, wal};
use crate::store;

const FIRST_PAUSE: Duration = Duration::from_micros(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

thread_local! {
    static IS_COMMITTING: Cell<bool> = const { Cell::new(false) };
}

/// This process is about to write a commit record.
pub fn begin_commit() {
    own_slot().committing_from.set(wal::reserved());
    store::memory().committing.insert(server::process_index());
    IS_COMMITTING.set(true);
}

/// Any commit that it had begun is visible, or has failed.
pub fn end_commit() {
    if IS_COMMITTING.take() {
        store::memory().committing.remove(server::process_index());
    }
}

/// Whether all other sessions may be waiting for this one.
pub fn is_committing() -> bool {
    IS_COMMITTING.get()
}

/// Where the earliest commit began that may end by `lsn`, and is not visible yet.
pub fn first_hidden_commit(lsn: Lsn) -> Option<Lsn> {
    let memory = store::memory();
    let begun = memory.committing.iter().map(|index| (index, memory.slots()[index].committing_from.get()));
    // One that waits for a lock has not written its record. It may be waiting for the very session that asks.
    begun.filter(|&(index, from)| from < lsn && !server::waits_for_lock(index)).map(|(_, from)| from).min()
}

/// Returns once every commit that ends by `lsn` is visible.
pub fn wait_for_commits(lsn: Lsn) {
    let mut pause = FIRST_PAUSE;
    while first_hidden_commit(lsn).is_some() {
        store::vanish_if_over();
        std::thread::sleep(pause);
        pause = LONGEST_PAUSE.min(pause * 3 / 2);
    }
}
