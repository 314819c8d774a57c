//! Lets an applier try a write set again.
//!
//! When an applier has rolled back, the server's `log_dummy_write_set` has InnoDB store the position without the rows,
//! since Galera goes on without them. This module can hold that one call back.

use std::cell::Cell;
use std::ffi::c_int;

use crate::abi::{Opaque, StorageEngine};
use crate::snapshot::innodb;
use crate::{Thread, guarded};

thread_local! {
    static IS_WITHHELD: Cell<bool> = const { Cell::new(false) };
}

impl Thread {
    /// Keeps InnoDB from storing the position for which this applier, having rolled back, is entering the commit order.
    pub fn withhold_position(&self) {
        IS_WITHHELD.set(true);
    }
}

/// The thread is leaving the commit order.
pub(crate) fn assert_nothing_withheld() {
    assert!(!IS_WITHHELD.get(), "the server stores a position through InnoDB's `set_checkpoint`");
}

/// Stands in for InnoDB's `set_checkpoint`.
pub(crate) unsafe extern "C" fn store_position(engine: *mut StorageEngine, position: Opaque) -> c_int {
    if IS_WITHHELD.take() {
        return 0;
    }
    // SAFETY: the server's arguments are passed on.
    guarded(|| unsafe { innodb().store_position.expect("it was checked")(engine, position) })
}
