//! Lets a `CREATE OR REPLACE TABLE` wait for room on the disk. It has dropped the old table by the time that it needs any.
//!
//! InnoDB cleans up after a table that it could not make, and can be asked again. The server's writing of the definition cannot be
//! repeated, so those files get their room as they are opened.

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::fs::File;
use std::path::Path;

use crate::definition::{Step, allows};
use crate::{Thread, guarded};

/// An engine's error for a full disk.
const DISK_FULL: c_int = 135;
/// The extensions of a definition's files, and more than either can need.
const DEFINITIONS: [&str; 2] = [".frm", ".par"];
const DEFINITION_BYTES: i64 = 2 << 20;

thread_local! {
    /// The last statement that has dropped a table.
    static DROPPER: Cell<Option<u64>> = const { Cell::new(None) };
    /// Whether a file could not be made or grown for want of room. InnoDB does not say so for those of a `FULLTEXT` index.
    static HAS_LACKED_ROOM: Cell<bool> = const { Cell::new(false) };
}

fn errno() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or(0)
}

fn is_full(error: c_int) -> bool {
    [libc::ENOSPC, libc::EDQUOT].contains(&error)
}

/// Passes on the `result` of a call of the C library.
fn noted(result: c_int) -> c_int {
    if result < 0 && is_full(errno()) {
        HAS_LACKED_ROOM.set(true);
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fallocate64(file: c_int, mode: c_int, offset: i64, length: i64) -> c_int {
    // SAFETY: the arguments are those of the original, which has this second name.
    noted(unsafe { libc::fallocate(file, mode, offset, length) })
}

pub(crate) fn note_drop() {
    DROPPER.set(Thread::current_if_any().map(|it| it.statement()));
}

fn has_dropped() -> bool {
    DROPPER.get().is_some() && DROPPER.get() == Thread::current_if_any().map(|it| it.statement())
}

fn waits() -> bool {
    let tries_again = Cell::new(false);
    guarded(|| allows(Step::LackingRoom(&tries_again))) && tries_again.get()
}

/// Opens the file `path`, which is what `own` does.
pub(crate) fn open(path: &CStr, flags: c_int, own: impl Fn() -> c_int) -> c_int {
    let is_definition = || DEFINITIONS.iter().any(|it| path.to_bytes().ends_with(it.as_bytes()));
    if flags & libc::O_CREAT == 0 || !is_definition() || !has_dropped() {
        return noted(own());
    }
    loop {
        let (file, error) = (own(), errno());
        // SAFETY: the file is open, and `errno` is this thread's.
        unsafe {
            if file >= 0 {
                while libc::fallocate(file, libc::FALLOC_FL_KEEP_SIZE, 0, DEFINITION_BYTES) != 0
                    && is_full(errno())
                    && waits()
                {}
                return file;
            }
            if !is_full(error) || !waits() {
                *libc::__errno_location() = error;
                return file;
            }
        }
    }
}

/// Has InnoDB make the table whose files have this `path`, which is what `own` does.
pub(crate) fn create(path: &Path, own: impl Fn() -> c_int) -> c_int {
    if !has_dropped() {
        return own();
    }
    // The definition is written, and this frees the room that it did not need.
    for extension in DEFINITIONS {
        let file = File::options().write(true).open(path.with_extension(&extension[1..]));
        let _ = file.and_then(|file| file.set_len(file.metadata()?.len()));
    }
    loop {
        HAS_LACKED_ROOM.set(false);
        let error = own();
        let lacks_room = error == DISK_FULL || (error != 0 && HAS_LACKED_ROOM.get());
        if !lacks_room || !waits() {
            return error;
        }
    }
}
