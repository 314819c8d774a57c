//! Finds a damaged definition of a table. The server may fail to open such a table, fail to start, or misread the rows.
//!
//! These files have no checksum. But they say how long they are, and each version of one holds a new UUID and is never
//! written again. So we keep a checksum for each version that we have seen.
//!
//! A file that has lost its header has no version, and a list of partitions has a checksum of its own. Of these we note only that
//! they were sound once, so that no member gives its rows up for a stray file that all have.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) const CHECKSUMS: &str = "synod-definitions";
pub(crate) const UUID: std::ops::Range<usize> = 66..82;
pub(crate) const TABLE: [u8; 2] = [0xfe, 1];
pub(crate) const HEADER_BYTES: usize = 64;
const LENGTH_AT: usize = 10;
pub(crate) const SERVER_VERSION_AT: usize = 51;
/// Servers before MariaDB 10.0 wrote no UUID and rounded the length up, and an adopted database may still have their files.
const FIRST_EXACT_VERSION: u32 = 100_000;
/// What the list has in the place of a checksum for a file of which it only knows that.
const WAS_SOUND: u64 = 0;

/// Every definition of a table or a view in the data directory `dir`, but those of scratch tables.
pub(crate) fn all(dir: &Path) -> io::Result<Vec<PathBuf>> {
    find(dir, |name| {
        name.ends_with(b".frm") && !name.starts_with(b"#") && !name.starts_with(crate::REHEARSAL.as_bytes())
    })
}

/// Whether the data directory `dir` has a copy of a table that an `ALTER TABLE` has yet to put in its place.
pub(crate) fn has_unfinished_copy(dir: &Path) -> io::Result<bool> {
    Ok(!find(dir, |name| name.starts_with(b"#sql-alter-"))?.is_empty())
}

pub(crate) fn find(dir: &Path, is_wanted: fn(&[u8]) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for database in fs::read_dir(dir)? {
        let database = database?.path();
        for file in database.is_dir().then(|| fs::read_dir(&database)).transpose()?.into_iter().flatten() {
            let file = file?;
            if is_wanted(file.file_name().as_encoded_bytes()) {
                found.push(file.path());
            }
        }
    }
    found.sort();
    Ok(found)
}

/// Describes the first damaged definition in the data directory `dir`. Otherwise it notes the checksums of new ones.
///
/// If `is_in_use`, a short file is passed over, since the server may be writing it.
pub fn find_damaged_definition(dir: &Path, is_in_use: bool) -> io::Result<Option<String>> {
    let (known, mut found) = (load(dir), HashMap::new());
    for path in all(dir)? {
        let bytes = fs::read(&path)?;
        let name =
            xxh3_64(path.strip_prefix(dir).expect("it was found there").as_os_str().as_encoded_bytes());
        let is_view = bytes.starts_with(b"TYPE=VIEW");
        let is_short = is_truncated(&bytes) || bytes.len() < UUID.end;
        let was_table = known.contains_key(&name) && !is_view;
        if was_table && is_short && is_in_use {
            found.insert(name, WAS_SOUND);
            continue;
        } else if was_table && !bytes.starts_with(&TABLE) && !is_truncated(&bytes) {
            return Ok(Some(format!("{} has lost its header", path.display())));
        } else if is_truncated(&bytes) && !is_in_use {
            return Ok(Some(format!("{} has lost its end", path.display())));
        } else if is_short || is_view {
            continue;
        }
        if bytes.starts_with(&TABLE) {
            found.insert(name, WAS_SOUND);
        }
        if is_old(&bytes) {
            continue;
        }
        let version = xxh3_64_with_seed(&bytes[UUID], name);
        // An upgrade of the server rewrites its version number in place.
        let sum = xxh3_64_with_seed(&bytes[SERVER_VERSION_AT + 4..], xxh3_64(&bytes[..SERVER_VERSION_AT]));
        if known.get(&version).is_some_and(|known| *known != sum) {
            return Ok(Some(format!("{} has a wrong checksum", path.display())));
        }
        found.insert(version, sum);

        let (list, key) = (path.with_extension("par"), !version);
        match (is_sound_list(&list)?, known.contains_key(&key)) {
            (Some(true), _) => drop(found.insert(key, WAS_SOUND)),
            (None, true) if is_in_use => drop(found.insert(key, WAS_SOUND)),
            (_, true) => return Ok(Some(format!("{} is damaged or missing", list.display()))),
            (_, false) => {}
        }
    }
    if found != known {
        let body: Vec<u8> = found.iter().flat_map(|(a, b)| [*a, *b]).flat_map(u64::to_le_bytes).collect();
        // A list that is torn, or that a full disk cannot take, is only made anew.
        let draft = dir.join(CHECKSUMS).with_extension("draft");
        let _ = fs::write(&draft, [&body[..], &xxh3_64(&body).to_le_bytes()].concat())
            .and_then(|()| fs::rename(&draft, dir.join(CHECKSUMS)));
    }
    Ok(None)
}

/// A list of partitions begins with its length in words, and one of those is such that they all cancel out. Gives `None` if the
/// file is short or missing.
fn is_sound_list(path: &Path) -> io::Result<Option<bool>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes));
    let summed = words.first().and_then(|&length| words.get(..length as usize));
    Ok(summed.map(|words| !words.is_empty() && words.iter().fold(0, |sum, word| sum ^ word) == 0))
}

fn load(dir: &Path) -> HashMap<u64, u64> {
    let bytes = fs::read(dir.join(CHECKSUMS)).unwrap_or_default();
    let whole = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    let (words, _) = whole.map_or(&[][..], |(body, _)| body).as_chunks();
    words.chunks_exact(2).map(|pair| (u64::from_le_bytes(pair[0]), u64::from_le_bytes(pair[1]))).collect()
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().expect("these are four bytes"))
}

fn is_old(bytes: &[u8]) -> bool {
    word(bytes, SERVER_VERSION_AT) < FIRST_EXACT_VERSION
}

fn is_truncated(bytes: &[u8]) -> bool {
    bytes.len() < HEADER_BYTES
        || (bytes.starts_with(&TABLE) && !is_old(bytes) && bytes.len() < word(bytes, LENGTH_AT) as usize)
}
