//! Lets an answer say that a transaction is open, though the server has rolled it back, and lets an error take an OK's place.
//!
//! Drivers send neither `COMMIT` nor `ROLLBACK` if their last answer lacked that flag.

use std::ffi::{c_char, c_uint};

use crate::Thread;
use crate::server::provider::calls;
use crate::sys::abi::Opaque;
use crate::sys::hook::Wrapped;
use crate::sys::methods::{self, SendEnd, SendOk};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;

const CLASSES: [&str; 2] = ["Protocol_text", "Protocol_binary"];
const IN_TRANSACTION: c_uint = 1;

static SEND_OK: Wrapped<SendOk> = Wrapped::new(methods::SEND_OK);
static SEND_END: Wrapped<SendEnd> = Wrapped::new(methods::SEND_END);

/// # Safety
/// No thread may be answering a client yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: both classes have these methods from one base, and the caller vouches for the threads.
    unsafe { SEND_OK.install(&CLASSES, send_ok).and_then(|()| SEND_END.install(&CLASSES, send_end)) }
}

fn shown(status: c_uint) -> c_uint {
    let awaits_end = guarded(|| {
        Thread::current_if_any().is_some_and(|it| it.connection() != 0 && (calls().awaits_end)(&it))
    });
    if awaits_end { status | IN_TRANSACTION } else { status }
}

unsafe extern "C" fn send_ok(
    protocol: Opaque,
    status: c_uint,
    warnings: c_uint,
    rows: u64,
    insert_id: u64,
    message: *const c_char,
) -> bool {
    let has_failed = |thread: &Thread| {
        thread.connection() != 0 && thread.has_answered() && thread.error() == 0 && {
            (calls().before_last_ok)(thread);
            thread.error() != 0
        }
    };
    if let Some(thread) = guarded(|| Thread::current_if_any().filter(has_failed)) {
        // SAFETY: the server would have made this call in place of the present one, had the error come a moment earlier.
        return unsafe {
            let message = (symbols().thd_get_error_message)(thread.0).cast();
            let state = (symbols().mysql_errno_to_sqlstate)(thread.error());
            (symbols().send_error)(protocol, thread.error(), message, state)
        };
    }
    // SAFETY: these are the server's own arguments, apart from one flag.
    unsafe { SEND_OK.own(protocol)(protocol, shown(status), warnings, rows, insert_id, message) }
}

unsafe extern "C" fn send_end(protocol: Opaque, status: c_uint, warnings: c_uint) -> bool {
    // SAFETY: these are the server's own arguments, apart from one flag.
    unsafe { SEND_END.own(protocol)(protocol, shown(status), warnings) }
}
