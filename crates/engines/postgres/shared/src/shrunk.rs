//! The list of files that the server has shortened or removed on purpose.
//!
//! The store keeps a census of the data directory, and takes any other loss for damage. So the server adds a file to this
//! list, durably, before it shrinks it. The store empties the list as it renews the census. If the list is missing, the
//! census is void.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

/// The list's name in the data directory. It has one path on each line.
pub const LIST: &str = "synod_shrunk";

/// Each line costs a sync. So whoever removes many files at once voids the census instead.
const MOST_BYTES: u64 = 1024;

/// Whether the census has the file at `path`, which is relative to the data directory. It leaves out what the server can
/// do without, such as temporary tables and the maps of free space.
pub fn is_counted(path: &str) -> bool {
    let Some(((folder, _), (_, name))) = path.split_once('/').zip(path.rsplit_once('/')) else {
        return false;
    };
    let is_numbered = name.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'.');
    ["base", "global", "pg_xact", "pg_multixact", "pg_twophase"].contains(&folder)
        && (is_numbered || ["PG_VERSION", "pg_filenode.map"].contains(&name))
}

/// While it is held, no other process shrinks a counted file or changes the list.
pub struct Lock(File);

impl Lock {
    /// Waits for the lock of the data directory `data`.
    pub fn take(data: &Path) -> io::Result<Self> {
        let folder = File::open(data)?;
        loop {
            match folder.lock() {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                locked => return locked.map(|()| Self(folder)),
            }
        }
    }
}

/// Adds `path` to the list in the current directory. The file may shrink while the lock is held.
pub fn announce(path: &str) -> io::Result<Lock> {
    let lock = Lock::take(Path::new("."))?;
    let append = || {
        let mut list = File::options().append(true).open(LIST)?;
        if list.metadata()?.len() > MOST_BYTES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        // A power cut may have left half a line.
        list.write_all(format!("\n{path}").as_bytes())?;
        list.sync_data()
    };
    // A full disk must not keep the server from making room.
    if append().is_err_and(|error: io::Error| error.kind() != ErrorKind::NotFound) {
        fs::remove_file(LIST)?;
        lock.0.sync_all()?;
    }
    Ok(lock)
}
