//! Finds a table's definition that has lost its end. The server cannot open such a table, and does not start at all if
//! it is one of its own. These files have no checksum, but they do say how long they are.

use std::path::{Path, PathBuf};
use std::{fs, io};

const TABLE: [u8; 2] = [0xfe, 1];
const HEADER_BYTES: usize = 64;
const LENGTH_AT: usize = 10;
const SERVER_VERSION_AT: usize = 51;
/// Servers before MariaDB 10.0 rounded the length up, and an adopted database may still have their files.
const FIRST_EXACT_VERSION: u32 = 100_000;

/// Every definition of a table or a view in the data directory `dir`, but those of the server's own scratch tables.
pub(crate) fn all(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for database in fs::read_dir(dir)? {
        let database = database?.path();
        for file in database.is_dir().then(|| fs::read_dir(&database)).transpose()?.into_iter().flatten() {
            let file = file?;
            let name = file.file_name().into_encoded_bytes();
            if name.ends_with(b".frm") && !name.starts_with(b"#") {
                found.push(file.path());
            }
        }
    }
    found.sort();
    Ok(found)
}

pub(crate) fn find_truncated(dir: &Path) -> io::Result<Option<PathBuf>> {
    for path in all(dir)? {
        if is_truncated(&fs::read(&path)?) {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

fn is_truncated(bytes: &[u8]) -> bool {
    let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().expect("these are four bytes"));
    bytes.len() < HEADER_BYTES
        || (bytes.starts_with(&TABLE)
            && word(SERVER_VERSION_AT) >= FIRST_EXACT_VERSION
            && bytes.len() < word(LENGTH_AT) as usize)
}
