//! Fails an `INSERT` or a `REPLACE` whose `RETURNING` has failed.
//!
//! The method that sends a row reports a failure with a positive number, and an insert looks only for a negative one. After
//! its last row it then believes that it has succeeded, and clears the error on its way to the binlog's code.

use std::ffi::c_int;
use std::mem::transmute;
use std::sync::OnceLock;

use crate::abi::Opaque;
use crate::snapshot::{place_in, replace_method, words_of};
use crate::{Thread, guarded};

type SendRow = unsafe extern "C" fn(Opaque, Opaque) -> c_int;

static OWN: OnceLock<SendRow> = OnceLock::new();

/// # Safety
/// No thread may be running a statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    let table = words_of("_ZTV11select_send")?;
    let place = place_in(table, "_ZN11select_send9send_dataER4ListI4ItemE")?;
    // SAFETY: the entry is that method, whose mangled name vouches for its argument.
    unsafe {
        OWN.set(transmute::<usize, SendRow>(table[place])).map_err(|_| "it is loaded already")?;
        replace_method(table, place, send_row as SendRow as usize)
    }
}

unsafe extern "C" fn send_row(sender: Opaque, values: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: the server's own method gets the server's arguments.
        let result = unsafe { OWN.get().expect("it was set first")(sender, values) };
        // For a query, a negative number means only that the row was left out.
        let fails_insert = |thread: Thread| thread.is_inserting_values() && thread.error() != 0;
        if result > 0 && fails_insert(Thread::current()) { -1 } else { result }
    })
}
