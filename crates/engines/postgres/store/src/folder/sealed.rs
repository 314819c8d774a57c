//! The store's own small files.
//!
//! ```text
//! file = checksum:u64 version:u8 body        the checksum is the XXH3 of the rest, and the body is in Synod's codec
//! ```

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use synod_types::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::open_folder::unless_missing;
use crate::Error;

const VERSION: u8 = 1;

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    decode(&name, &unless_missing(fs::read(path))?.unwrap_or_default())
}

/// Replaces the file, atomically and durably.
pub fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&encode(value))?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().expect("it lies in a folder"))?.sync_all()
}

pub(super) fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, Error> {
    let intact =
        bytes.split_first_chunk().filter(|(checksum, rest)| u64::from_le_bytes(**checksum) == xxh3_64(rest));
    match intact {
        Some((_, [VERSION, body @ ..])) => {
            codec::decode(body).map_err(|why| Error::TooNew(format!("`{name}`: {why}")))
        }
        Some((_, [version, ..])) => Err(Error::TooNew(format!("`{name}` has format version {version}"))),
        _ => Err(Error::Damaged(format!("`{name}` is missing or fails its checksum"))),
    }
}

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let rest = [&[VERSION][..], &codec::encode(value)].concat();
    [&xxh3_64(&rest).to_le_bytes()[..], &rest].concat()
}
