//! The second look at what seems to contradict its notes, which tells damage from a race with the server.
//!
//! It reads the notes before the file, since they are written after it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::OFlags;

use super::{Kind, Notes, holding_lengths, is_blank, open};
use crate::PAGE_BYTES;

const LEAST_BYTES_OF_FILE_MAP: u64 = 512;

/// Reads the page with this `number` into `page` again, and says what is wrong with it.
pub fn judge_page(data: &Path, path: &str, number: u64, page: &mut [u8]) -> io::Result<Option<String>> {
    with_notes(data, path, |kind, notes| {
        let note = notes.read(number..number + 1)?[0];
        if let Some(file) = open(&data.join(path), OFlags::empty())? {
            file.read_at(page, number * PAGE_BYTES)?;
        }
        let harm = match kind {
            _ if kind.fits(page, note) => return Ok(None),
            Kind::Outcomes => "has other outcomes than were written",
            _ if is_blank(page) => "has become blank",
            _ => "is older than it was written",
        };
        Ok(Some(format!("page {number} of `{path}` {harm}")))
    })
}

/// Says so if the file is missing or has lost its end.
pub fn judge_length(data: &Path, path: &str) -> io::Result<Option<String>> {
    with_notes(data, path, |_, notes| {
        let (is_counted, last) = (notes.is_counted()?, notes.read_from(0)?.iter().rposition(|&it| it != 0));
        if last.is_none() && !is_counted {
            return Ok(None);
        }
        let least = least_length(path, last.map_or(0, |page| page as u64 + 1));
        match fs::symlink_metadata(data.join(path)).map(|file| file.len()) {
            Ok(length) => Ok((length < least).then(|| format!("`{path}` has {length} of its {least} bytes"))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(format!("`{path}` is missing"))),
            Err(error) => Err(error),
        }
    })
}

/// How long the file at `path` must be, if so many `pages` of it are known.
pub fn least_length(path: &str, pages: u64) -> u64 {
    if path.ends_with(".map") { LEAST_BYTES_OF_FILE_MAP } else { pages * PAGE_BYTES }
}

fn with_notes(
    data: &Path,
    path: &str,
    judge: impl FnOnce(Kind, &Notes) -> io::Result<Option<String>>,
) -> io::Result<Option<String>> {
    let Some(kind) = Kind::of(path).filter(|&kind| kind != Kind::Map) else { return Ok(None) };
    holding_lengths(data, || match Notes::open(data, path)? {
        Some(notes) => notes.alone(|| judge(kind, &notes)),
        None => Ok(None),
    })
}
