//! Lets an applier try a write set again, or a schema change that a session has failed.
//!
//! When an applier has rolled back, the server's `log_dummy_write_set` has InnoDB store the position without the rows,
//! since Galera goes on without them. This module can hold that one call back. The server also stores a schema change's
//! position however that has ended, so that call is always dropped, and the provider stores the position itself.
//!
//! InnoDB stores a transaction's position along with its undo log. One that has none, such as a step of a sequence, gets its
//! position stored here. So whatever has left the commit order is recovered with its position, once InnoDB has flushed.

use std::cell::Cell;
use std::ffi::c_int;

use crate::sys::abi::{self, Opaque, StorageEngine};
use crate::sys::engines::{engine, innodb};
use crate::sys::layout::XID_GTID;
use crate::sys::process::guarded;
use crate::sys::structures::StoredPosition;
use crate::sys::symbols::symbols;
use crate::{Gtid, Thread};

thread_local! {
    static IS_WITHHELD: Cell<bool> = const { Cell::new(false) };
    static LACKS_UNDO: Cell<bool> = const { Cell::new(false) };
}

impl Thread {
    /// Keeps InnoDB from storing the position for which this applier, having rolled back, is entering the commit order.
    pub fn withhold_position(&self) {
        IS_WITHHELD.set(true);
    }
}

/// Has InnoDB store the position of a schema change. Nothing else may be committing.
pub fn store_position(gtid: Gtid) {
    let mut position = StoredPosition::default();
    let position: Opaque = position.as_mut_ptr().cast();
    // SAFETY: InnoDB gets its own description and an `XID`, which it fills with the position that the server has joined at, or a later one.
    unsafe {
        innodb().read_position.expect("it was checked")(engine(), position);
        position.byte_add(XID_GTID).cast::<abi::Gtid>().write(gtid.into());
        assert_eq!(
            (symbols().wsrep_xid_seqno)(position),
            gtid.seqno as i64,
            "an `XID` has its position there"
        );
        innodb().store_position.expect("it was checked")(engine(), position);
    }
}

/// The thread has entered the commit order.
pub(crate) fn note_entry(thread: &Thread) {
    LACKS_UNDO.set(thread.is_committing() && !thread.has_written());
}

/// The thread is leaving the commit order at `seqno`. Has InnoDB store that, if its commit has not.
pub(crate) fn store_missing_position(seqno: i64) {
    if LACKS_UNDO.take() {
        let mut position = StoredPosition::default();
        let position = position.as_mut_ptr().cast();
        // SAFETY: the server fills an `XID` for the current thread, and InnoDB gets that and its own description.
        unsafe {
            (symbols().thd_get_xid)(Thread::current().0, position);
            assert_eq!((symbols().wsrep_xid_seqno)(position), seqno, "a commit's `XID` has its position");
            innodb().store_position.expect("it was checked")(engine(), position);
        }
    }
}

/// The thread is leaving the commit order.
pub(crate) fn assert_nothing_withheld() {
    assert!(!IS_WITHHELD.get(), "the server stores a position through InnoDB's `set_checkpoint`");
}

pub(crate) fn install(innodb: &mut StorageEngine) {
    innodb.store_position = Some(set_checkpoint);
}

/// Stands in for InnoDB's `set_checkpoint`.
unsafe extern "C" fn set_checkpoint(engine: *mut StorageEngine, position: Opaque) -> c_int {
    if IS_WITHHELD.take() {
        return 0;
    }
    // SAFETY: the server passes an `XID`, and its arguments are passed on.
    guarded(|| unsafe {
        if Thread::current_if_any().is_some_and(|thread| thread.is_changing_schema()) {
            return 0;
        }
        innodb().store_position.expect("it was checked")(engine, position)
    })
}
