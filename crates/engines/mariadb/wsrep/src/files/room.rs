//! Notes a fault of the machine that keeps a file from being opened or grown. The server reports it as something else.

use std::cell::Cell;
use std::ffi::c_int;

thread_local! {
    /// The fault of the machine for which a file could not be made or grown. InnoDB mostly gives a general error for that.
    static FAULT: Cell<Option<c_int>> = const { Cell::new(None) };
}

fn errno() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or(0)
}

/// No statement is to blame for these.
fn is_of_machine(error: c_int) -> bool {
    [libc::ENOSPC, libc::EDQUOT, libc::EIO, libc::ENOMEM, libc::EMFILE, libc::ENFILE].contains(&error)
}

/// Passes on the `result` of a call of the C library.
pub(crate) fn noted(result: c_int) -> c_int {
    if result < 0 && is_of_machine(errno()) {
        FAULT.set(Some(errno()));
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fallocate64(file: c_int, mode: c_int, offset: i64, length: i64) -> c_int {
    crate::files::scratch::before_write(file, length as u64, false);
    // SAFETY: the arguments are those of the original, which has this second name.
    noted(unsafe { libc::fallocate(file, mode, offset, length) })
}

/// Whether a full disk or a quota has kept this thread from making or growing a file, since it last asked.
pub fn take_lack_of_room() -> bool {
    matches!(FAULT.take(), Some(libc::ENOSPC | libc::EDQUOT))
}
