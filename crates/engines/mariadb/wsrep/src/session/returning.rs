//! Fails an `INSERT` or a `REPLACE` whose `RETURNING` has failed.
//!
//! The method that sends a row reports a failure with a positive number, and an insert looks only for a negative one. After
//! its last row it then believes that it has succeeded, and clears the error on its way to the binlog's code.

use std::ffi::c_int;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, SendRow};
use crate::sys::process::guarded;

static SEND_ROW: Wrapped<SendRow> = Wrapped::new(methods::SEND_ROW);

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: these classes have that method from one base, and the caller vouches for the threads.
    unsafe { SEND_ROW.install(&["select_send", "select_send_analyze"], send_row) }
}

unsafe extern "C" fn send_row(sender: Opaque, values: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: the server's own method gets the server's arguments.
        let result = unsafe { SEND_ROW.own(sender)(sender, values) };
        // For a query, a negative number means only that the row was left out.
        let fails_insert = |thread: Thread| thread.is_inserting_values() && thread.error() != 0;
        if result > 0 && fails_insert(Thread::current()) { -1 } else { result }
    })
}
