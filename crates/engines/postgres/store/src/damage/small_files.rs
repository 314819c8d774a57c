//! The two small files that the server reads at each login to a database. Damage to either refuses the login, and stops nothing.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use super::census;
use crate::Error;
use crate::folder::open_folder::OpenFolder;

/// A read can meet half of a write. So a file is damaged only if it fails so many looks in a row.
const LOOKS: usize = 5;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const MOST_BYTES: u64 = 1024;

/// Fails if one is damaged. Replay mends what a crash has torn, so it must have caught up. Blocks.
pub fn check(data: &OpenFolder, major: u32) -> Result<(), Error> {
    for (path, _) in census::noted_files(data)? {
        let is_sound: &dyn Fn(&[u8]) -> bool = match path.rsplit('/').next() {
            Some("pg_filenode.map") => &is_sound_map,
            // Replay empties this one before it writes it.
            Some("PG_VERSION") => {
                &|bytes| bytes.is_empty() || bytes.trim_ascii() == major.to_string().as_bytes()
            }
            _ => continue,
        };
        let mut looks = 1;
        while read(data, &path)?.is_some_and(|bytes| !is_sound(&bytes)) {
            if looks == LOOKS {
                return Err(Error::Damaged(format!("`{path}` is damaged")));
            }
            looks += 1;
            std::thread::sleep(LOOK_EVERY);
        }
    }
    Ok(())
}

fn read(data: &OpenFolder, path: &str) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = data.file(path, File::options().read(true))? else { return Ok(None) };
    let mut bytes = Vec::new();
    file.take(MOST_BYTES).read_to_end(&mut bytes).map(|_| Some(bytes))
}

/// The checksum follows 62 entries in PostgreSQL 15, and 64 since. A file that is missing or short is the census's to judge.
fn is_sound_map(bytes: &[u8]) -> bool {
    let at = match bytes.len() {
        512 => 504,
        524 => 520,
        _ => return true,
    };
    crc32c::crc32c(&bytes[..at]).to_ne_bytes() == bytes[at..at + 4]
}
