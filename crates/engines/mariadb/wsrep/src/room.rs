//! Lets a `CREATE OR REPLACE TABLE` wait for room on the disk, or for another fault of the machine to pass. It has dropped the old
//! table by the time that it meets one.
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
    /// The fault of the machine for which a file could not be made or grown. InnoDB mostly gives a general error for that.
    static FAULT: Cell<Option<c_int>> = const { Cell::new(None) };
    /// The last statement that could not open a definition which may well exist.
    static UNOPENED: Cell<Option<u64>> = const { Cell::new(None) };
}

fn errno() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or(0)
}

/// No statement is to blame for these. One that is would wait for ever.
fn is_of_machine(error: c_int) -> bool {
    [libc::ENOSPC, libc::EDQUOT, libc::EIO, libc::ENOMEM, libc::EMFILE, libc::ENFILE].contains(&error)
}

/// Passes on the `result` of a call of the C library.
fn noted(result: c_int) -> c_int {
    if result < 0 && is_of_machine(errno()) {
        FAULT.set(Some(errno()));
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fallocate64(file: c_int, mode: c_int, offset: i64, length: i64) -> c_int {
    // SAFETY: the arguments are those of the original, which has this second name.
    noted(unsafe { libc::fallocate(file, mode, offset, length) })
}

/// Whether a full disk or a quota has kept this thread from making or growing a file, since it last asked.
pub fn take_lack_of_room() -> bool {
    matches!(FAULT.take(), Some(libc::ENOSPC | libc::EDQUOT))
}

impl Thread {
    /// Whether its statement has failed to open a definition that may well exist. The server takes that table for missing.
    pub fn has_unopened_definition(&self) -> bool {
        UNOPENED.get() == Some(self.statement())
    }
}

pub(crate) fn note_drop() {
    DROPPER.set(Thread::current_if_any().map(|it| it.statement()));
}

fn has_dropped() -> bool {
    DROPPER.get().is_some() && DROPPER.get() == Thread::current_if_any().map(|it| it.statement())
}

fn waits(error: c_int) -> bool {
    let tries_again = Cell::new(false);
    is_of_machine(error) && guarded(|| allows(Step::LackingRoom(error, &tries_again))) && tries_again.get()
}

/// Opens the file `path`, which is what `own` does.
pub(crate) fn open(path: &CStr, flags: c_int, own: impl Fn() -> c_int) -> c_int {
    let is_definition = || DEFINITIONS.iter().any(|it| path.to_bytes().ends_with(it.as_bytes()));
    if flags & libc::O_CREAT == 0 || !is_definition() || !has_dropped() {
        let file = noted(own());
        let may_exist = || ![libc::ENOENT, libc::ENOTDIR, libc::ENAMETOOLONG].contains(&errno());
        if file < 0 && may_exist() && is_definition() {
            UNOPENED.set(Thread::current_if_any().map(|it| it.statement()));
        }
        return file;
    }
    loop {
        let (file, error) = (own(), errno());
        // SAFETY: the file is open, and `errno` is this thread's.
        unsafe {
            if file >= 0 {
                while libc::fallocate(file, libc::FALLOC_FL_KEEP_SIZE, 0, DEFINITION_BYTES) != 0
                    && waits(errno())
                {}
                return file;
            }
            if !waits(error) {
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
        FAULT.set(None);
        let error = own();
        let fault = FAULT.get().or((error == DISK_FULL).then_some(libc::ENOSPC));
        if error == 0 || !fault.is_some_and(waits) {
            return error;
        }
    }
}
