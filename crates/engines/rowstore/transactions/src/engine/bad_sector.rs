//! Tells a sector that cannot be read from a disk that is failing. Only the first is mended by other files on the same disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

const STEP_BYTES: usize = 1 << 20;

/// Whether RocksDB's `message` names a file that still cannot be read in full, while its disk takes new writes. Blocks.
pub(super) fn explains(message: &str) -> bool {
    // It has the form "IO error: While ...: PATH: Input/output error".
    let path = message.strip_suffix(": Input/output error").and_then(|rest| rest.rsplit_once(": "));
    path.is_some_and(|(_, path)| is_unreadable(Path::new(path)) && write_beside(Path::new(path)).is_ok())
}

fn is_unreadable(path: &Path) -> bool {
    let Ok(file) = File::open(path) else { return false };
    let (mut step, mut at) = (vec![0; STEP_BYTES], 0);
    loop {
        match file.read_at(&mut step, at) {
            Ok(0) => return false,
            Ok(bytes) => at += bytes as u64,
            Err(error) => return error.raw_os_error() == Some(libc::EIO),
        }
    }
}

fn write_beside(path: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(path.parent().ok_or(io::ErrorKind::NotFound)?)?;
    file.write_all(&[1])?;
    file.sync_all()?;
    file.read_exact_at(&mut [0], 0)
}
