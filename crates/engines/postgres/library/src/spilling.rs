//! Keeps the temporary files of queries from filling the disk. The member would lose its term, and all its sessions with that.

use std::cell::Cell;
use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::SeqCst;

use crate::ffi::process;
use crate::store;

/// The disk is measured before one in so many writes, of a page each.
const MEASURE_EVERY: u32 = 16;

thread_local! {
    static WRITES: Cell<u32> = const { Cell::new(0) };
}

/// Fails as a full disk would, unless the reserve is free and half as much again. Commits need that margin meanwhile.
pub fn before_write(file: RawFd) -> io::Result<()> {
    WRITES.set((WRITES.get() + 1) % MEASURE_EVERY);
    let reserve = store::memory().disk_reserve.load(SeqCst);
    match (WRITES.get() == 0).then(|| process::space_of(file, reserve)).flatten() {
        Some(space) if space.after_writing(space.reserve / 2).headroom().is_used_up() => {
            Err(io::Error::from_raw_os_error(libc::ENOSPC))
        }
        _ => Ok(()),
    }
}
