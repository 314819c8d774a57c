//! Which pages of each table and index are known not to be blank.
//!
//! PostgreSQL takes a page of zeros for one that it has added and not used yet, so a page that the disk has blanked would lose its
//! rows in silence. But a page that has been written stays so until its file [shrinks](crate::shrunk). The store's census notes
//! such pages, and the library looks up each blank one that the server reads.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;

use serde::{Deserialize, Serialize};
use synod_types::codec;

use crate::shrunk;

/// The file in the data directory in which the store shows them to the server. Each start makes it anew.
pub const FILE: &str = "synod_written";

/// The written pages of one file.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// The page after the last.
    end: u32,
    gaps: BTreeSet<u32>,
}

impl Written {
    /// Whether `page` is one of them.
    pub fn contains(&self, page: u32) -> bool {
        page < self.end && !self.gaps.contains(&page)
    }

    /// Adds `page`.
    pub fn insert(&mut self, page: u32) {
        self.gaps.extend(self.end..page);
        self.gaps.remove(&page);
        self.end = self.end.max(page + 1);
    }

    /// All other pages from `first` on, without end.
    pub fn others(&self, first: u32) -> impl Iterator<Item = u32> {
        self.gaps.range(first..).copied().chain(self.end.max(first)..)
    }
}

/// Whether `page` is all zeros.
pub fn is_blank(page: &[u8]) -> bool {
    page.iter().all(|&byte| byte == 0)
}

/// The content of [`FILE`].
pub fn encode(files: BTreeMap<&String, &Written>) -> Vec<u8> {
    codec::encode(&files)
}

/// Whether the file at `path`, which is relative to the data directory, holds the pages of a table or an index.
pub fn is_tracked(path: &str) -> bool {
    shrunk::is_counted(path) && !path.starts_with("pg_") && path.ends_with(|it: char| it.is_ascii_digit())
}

/// Those of the file at `path` in the data directory `data`. The answer holds for as long as the [`shrunk::Lock`] is held.
pub fn of(data: &Path, path: &str) -> io::Result<Written> {
    let read = || {
        let list = std::fs::read(data.join(shrunk::LIST))?;
        let has_shrunk = String::from_utf8_lossy(&list).lines().any(|line| line == path);
        let mut files: BTreeMap<String, Written> = codec::decode(&std::fs::read(data.join(FILE))?)?;
        io::Result::Ok(files.remove(path).filter(|_| !has_shrunk).unwrap_or_default())
    };
    read().or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(Written::default()) } else { Err(error) },
    )
}
