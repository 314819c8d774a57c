//! The IDs of the schema changes that are void because they lost their primary.
//!
//! The log knows only that such an ID was chosen. Every member notes it as it passes the change, or gets it with a copy.

use std::path::Path;
use std::{fs, io};

use synod_types::TxnId;

use crate::founding::replace_file;

const FILE: &str = "synod-void-changes";

/// Each takes a change of primary, so this many outlast the log's outcomes.
const KEPT: usize = 10_000;

/// The list in a data directory, oldest first.
pub struct VoidChanges(pub Vec<TxnId>);

impl VoidChanges {
    /// That of the data directory `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            text => text?,
        };
        let ids = text.lines().map(|line| line.parse().ok()).collect::<Option<_>>();
        ids.map(Self).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, format!("{FILE} is garbled")))
    }

    /// Replaces it, atomically and durably.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let kept = &self.0[self.0.len().saturating_sub(KEPT)..];
        replace_file(dir, FILE, &String::from_iter(kept.iter().map(|id| format!("{id}\n"))))
    }
}
