//! Reads the files that define tables, and keeps a failed read from being taken for a table that is not there.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::path::Path;

use synod_mariadb_server::{Definition, Indexes};

use crate::client_error::{self, ClientError};

thread_local! {
    /// How many of this thread's reads have failed.
    static FAILURES: Cell<u64> = const { Cell::new(0) };
}

/// The contents of a file, or `None`. One that is damaged counts as not read.
/// Whoever decides by that must run under [`if_all_are_read`].
pub fn read(path: impl AsRef<Path>) -> Option<Vec<u8>> {
    // Only the last understands the formats of before MariaDB 10.2.
    let is_whole = |file: &[u8]| {
        file.starts_with(b"TYPE=VIEW") || Definition::parse(file).is_some() || Indexes::parse(file).is_some()
    };
    noted(
        std::fs::read(path)
            .and_then(|file| if is_whole(&file) { Ok(file) } else { Err(ErrorKind::InvalidData.into()) }),
    )
}

/// The same for any other result of the file system.
pub fn noted<T>(result: io::Result<T>) -> Option<T> {
    let absent = [ErrorKind::NotFound, ErrorKind::NotADirectory, ErrorKind::InvalidFilename];
    if result.as_ref().is_err_and(|error| !absent.contains(&error.kind())) {
        FAILURES.set(FAILURES.get() + 1);
    }
    result.ok()
}

/// Gives the result of `judge`, unless that has failed to read a file which may well exist.
pub fn if_all_are_read<T>(judge: impl FnOnce() -> T) -> Result<T, ClientError> {
    let before = FAILURES.get();
    let verdict = judge();
    let why =
        "this member cannot read a definition that the statement needs; try again, or use another member";
    if FAILURES.get() == before { Ok(verdict) } else { Err(ClientError::new(client_error::UNAVAILABLE, why)) }
}

/// The size of the files of the table at `path`, which has no extension, and of its partitions.
pub fn bytes_of(path: &Path) -> u64 {
    let table = path.file_name().unwrap_or_default().as_encoded_bytes();
    let Some(Ok(files)) = path.parent().map(std::fs::read_dir) else { return 0 };
    let mut bytes = 0;
    for file in files.flatten() {
        if let Some([b'.' | b'#', ..]) = file.file_name().as_encoded_bytes().strip_prefix(table) {
            bytes += file.metadata().map_or(0, |it| it.len());
        }
    }
    bytes
}
