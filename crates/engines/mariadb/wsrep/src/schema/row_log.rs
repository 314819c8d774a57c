//! Lets an online rebuild wait without falling behind.
//!
//! InnoDB collects what is written during a rebuild in a temporary file, block by block, and applies that at the build's end.
//! Whatever comes later is applied during the swap, while all writes wait. So a build that waited at its end for a slower
//! member would make a long swap. This has it wait at the file's last block instead, and go on whenever another is added.
//!
//! InnoDB holds no latch when it has read such a block, and then calls `posix_fadvise`. It does the same for the files in which it
//! sorts, but those it opens on the building thread. If the file goes unrecognised, the build only waits at its end.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::{Mutex, MutexGuard};

use crate::server::provider::allows;
use crate::sys::process::guarded;
use crate::{Step, Thread};

/// The descriptors of the temporary files that other threads than a rebuilding one have opened. Some are closed by now.
static OF_WRITERS: Mutex<BTreeSet<c_int>> = Mutex::new(BTreeSet::new());

thread_local! {
    static IS_REBUILDING: Cell<bool> = const { Cell::new(false) };
}

fn of_writers() -> MutexGuard<'static, BTreeSet<c_int>> {
    OF_WRITERS.lock().expect("a panic ends the process")
}

pub(crate) fn set_rebuilding(is_rebuilding: bool) {
    IS_REBUILDING.set(is_rebuilding);
}

/// The current thread has opened a file without a name.
pub(crate) fn note_temporary_file(file: c_int) {
    let _ = if IS_REBUILDING.get() { of_writers().remove(&file) } else { of_writers().insert(file) };
}

#[unsafe(no_mangle)]
extern "C" fn posix_fadvise64(file: c_int, offset: i64, length: i64, advice: c_int) -> c_int {
    if IS_REBUILDING.get() && advice == libc::POSIX_FADV_DONTNEED && of_writers().contains(&file) {
        let is_behind = || {
            // SAFETY: the structure is plain data, and the call writes only that.
            unsafe {
                let mut status = std::mem::zeroed();
                libc::fstat(file, &mut status) != 0
                    || status.st_nlink != 0
                    || status.st_size > offset + length
            }
        };
        guarded(|| {
            if !is_behind() && !allows(Step::FinishingRebuild { is_behind: &is_behind }) {
                Thread::current().interrupt();
            }
        });
    }
    // SAFETY: the call takes no pointers.
    let result = unsafe { libc::syscall(libc::SYS_fadvise64, file, offset, length, advice) };
    if result == 0 { 0 } else { std::io::Error::last_os_error().raw_os_error().unwrap_or(libc::EINVAL) }
}
