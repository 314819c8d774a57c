//! Writes a large file back without stalling the disk.
//!
//! A sync queues all of a file's dirty pages at once, and the log's next sync waits behind them. See
//! `journal/bad-seconds.md`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// Writing this much delays another file's sync by a fraction of a millisecond.
const STEP_BYTES: usize = 256 << 10;

/// A step that is quicker than this has found nothing to write.
const IDLE_STEP: Duration = Duration::from_micros(50);

/// Sends a file's dirty pages to the disk in short steps, using it for at most half of the time. That makes nothing
/// durable, but leaves little for the sync that follows.
///
/// An error counts as a failed sync, since the kernel tells each descriptor of a lost write only once.
pub fn write_back_gently(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for offset in (0..file.metadata()?.len() as i64).step_by(STEP_BYTES) {
        let began = Instant::now();
        // SAFETY: the descriptor is open, and the call touches no memory of ours.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), offset, STEP_BYTES as i64, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
        if began.elapsed() > IDLE_STEP {
            std::thread::sleep(began.elapsed());
        }
    }
    Ok(())
}
