//! Stops a client's statement that could not read a part of the catalog, which the server would take for "nothing there".
//!
//! The server calls a table missing if it cannot open its definition, for whatever cause. And `information_schema` leaves out
//! what it cannot read, with a warning at most. So the statement is interrupted, which no part of the server can take back, and
//! gets 1040 in place of whichever error comes of that.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_uint, c_ulong, c_void};
use std::sync::atomic::Ordering::SeqCst;

use crate::Thread;
use crate::sys::process::guarded;
use crate::sys::symbols::{is_loaded, symbols};

/// The extensions of the files that define tables, views, partitions, triggers and databases.
const DEFINITIONS: [&str; 5] = [".frm", ".par", ".TRG", ".TRN", ".opt"];
/// The server's errors for a file that it cannot look up, a folder that it cannot list, and a definition that it cannot read or
/// understand.
const READ_ERRORS: [u32; 4] = [13, 1018, 1024, DAMAGED];
/// This error is kept, since it has the member look for damage.
const DAMAGED: u32 = 1033;
/// The system's errors that show that there is no such file.
const ABSENT: [c_int; 4] = [libc::ENOENT, libc::ENOTDIR, libc::ENAMETOOLONG, libc::EFAULT];
/// These say what has become of the transaction, which the client must learn in any case.
const OUTCOMES: [u32; 4] = [1020, 1180, 1213, 1290];
const UNAVAILABLE: u32 = 1040;
const MESSAGE: &CStr =
    c"this member cannot read a definition that the statement needs; try again, or use another member";
/// The flags of a note, of a warning, and of a message for the server's log alone.
const NO_ERROR: c_ulong = 1024 | 2048 | 128;

thread_local! {
    /// The connection and the statement that were last stopped.
    static STOPPED: Cell<Option<[u64; 2]>> = const { Cell::new(None) };
}

pub(crate) fn install() -> Result<(), String> {
    let (own, ours) = (symbols().my_message_sql as *mut c_void, raise as *mut c_void);
    let replaced = symbols().error_handler_hook.compare_exchange(own, ours, SeqCst, SeqCst);
    replaced.map(drop).map_err(|_| "it raises errors otherwise than the releases that Synod knows".into())
}

/// Whether the call of the C library that has just failed leaves open if its file exists.
pub(crate) fn may_exist() -> bool {
    let error = std::io::Error::last_os_error().raw_os_error().unwrap_or(0);
    !ABSENT.contains(&error)
}

/// The C library has failed to open or look up a file that [may exist](may_exist). This leaves `errno` as it is.
pub(crate) fn note_failure(path: &[u8]) {
    // The server names its data directory `.`, and spells out any dot in the name of a database.
    let Some(name) = path.strip_prefix(b"./") else { return };
    if !name.contains(&b'.') || DEFINITIONS.iter().any(|it| name.ends_with(it.as_bytes())) {
        // SAFETY: each thread has its own.
        let (errno, error) = unsafe { (libc::__errno_location(), *libc::__errno_location()) };
        guarded(|| is_loaded().then(Thread::current_if_any).flatten().map(|it| stop(&it)));
        // SAFETY: as above.
        unsafe { *errno = error };
    }
}

/// Stands in for `my_message_sql`. An audit plugin does not hear of the errors that `information_schema` handles by itself.
unsafe extern "C" fn raise(code: c_uint, message: *const c_char, flags: c_ulong) {
    // SAFETY: the server passes a C string, and its own function gets another or the same.
    guarded(|| unsafe {
        let is_replaced = |thread: Thread| {
            if READ_ERRORS.contains(&code) && is_of_existing_file(&CStr::from_ptr(message).to_string_lossy())
            {
                stop(&thread);
            }
            is_stopped(&thread) && !OUTCOMES.contains(&code) && code != DAMAGED
        };
        let is_replaced = flags & NO_ERROR == 0 && Thread::current_if_any().is_some_and(is_replaced);
        let (code, message) = if is_replaced { (UNAVAILABLE, MESSAGE.as_ptr()) } else { (code, message) };
        (symbols().my_message_sql)(code, message, flags)
    })
}

/// In each language, the message of a read error quotes the file, and has the system's number before its quoted text.
/// The server spells out any blank or quote in a file's name.
fn is_of_existing_file(message: &str) -> bool {
    message.contains("'./") && !ABSENT.iter().any(|number| message.contains(&format!(" {number} \"")))
}

/// A schema change keeps its own error, which is logged. So does the owner, who must see the cause.
fn stop(thread: &Thread) {
    if thread.is_remote() && !thread.is_changing_schema() {
        STOPPED.set(Some([thread.connection(), thread.statement()]));
        thread.interrupt();
    }
}

fn is_stopped(thread: &Thread) -> bool {
    // The statements of its triggers and functions have higher numbers.
    let is_this = |[connection, statement]: [u64; 2]| {
        connection == thread.connection() && statement >= thread.statement()
    };
    STOPPED.get().is_some_and(is_this) && !thread.is_changing_schema()
}
