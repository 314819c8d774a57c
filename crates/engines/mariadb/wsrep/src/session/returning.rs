//! Fails an `INSERT` or a `REPLACE` whose `RETURNING` has failed.
//!
//! The method that sends a row reports a failure with a positive number, and an insert looks only for a negative one. After
//! its last row it then believes that it has succeeded, and clears the error on its way to the binlog's code.

use std::ffi::c_int;
use std::mem::transmute;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::process::guarded;
use crate::sys::vtable::{Wrapped, place_in, words_of};

type SendRow = unsafe extern "C" fn(Opaque, Opaque) -> c_int;

static SEND_ROW: Wrapped = Wrapped::new();

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let table = words_of("_ZTV11select_send")?;
    let place = place_in(table, "_ZN11select_send9send_dataER4ListI4ItemE")?;
    // SAFETY: the class for `ANALYZE` inherits that method, whose mangled name vouches for its argument.
    unsafe { SEND_ROW.install(&["select_send", "select_send_analyze"], place, send_row as SendRow as usize) }
}

unsafe extern "C" fn send_row(sender: Opaque, values: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: the server's own method gets the server's arguments.
        let result = unsafe { transmute::<usize, SendRow>(SEND_ROW.own(sender))(sender, values) };
        // For a query, a negative number means only that the row was left out.
        let fails_insert = |thread: Thread| thread.is_inserting_values() && thread.error() != 0;
        if result > 0 && fails_insert(Thread::current()) { -1 } else { result }
    })
}
