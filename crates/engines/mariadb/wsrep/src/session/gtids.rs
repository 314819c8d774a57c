//! Keeps a client from reading the server's own GTIDs. It has no binlog, so they are empty, which a reader of the binlog takes
//! for the beginning. The binlog server replaces them in requests, but cannot do so in a stored program.

use std::ffi::{CStr, c_char};

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, GlobalValue};
use crate::sys::process::guarded;

const CLASSES: [&str; 3] =
    ["Sys_var_gtid_binlog_pos", "Sys_var_gtid_binlog_state", "Sys_var_gtid_current_pos"];
/// No stream starts from this.
const UNKNOWN: &CStr = c"unknown";

static GLOBAL_VALUE: Wrapped<GlobalValue> = Wrapped::new(methods::GLOBAL_GTID);

/// # Safety
/// No thread may be reading a variable yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: all classes have this method from one base, and the caller vouches for the threads.
    unsafe { GLOBAL_VALUE.install(&CLASSES, global_value) }
}

unsafe extern "C" fn global_value(variable: Opaque, thread: Opaque, prefix: Opaque) -> *const c_char {
    if guarded(|| Thread::current_if_any().is_some_and(|it| it.connection() != 0 && it.is_remote())) {
        return UNKNOWN.as_ptr();
    }
    // SAFETY: these are the server's own arguments.
    unsafe { GLOBAL_VALUE.own(variable)(variable, thread, prefix) }
}
