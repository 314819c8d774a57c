//! Staying out of the cluster once a peer's log has contradicted this one.
//!
//! Neither log can tell which is right, and either may have the only copy of an acknowledged commit. So the
//! process that finds out leaves a mark in its folder, and starts again. A process that finds the mark changes
//! no entry, takes no part in consensus and turns its store away. It only tells operators why.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

const MARK: &str = "contradicted";

/// Keeps every later process on this folder out of the cluster.
pub fn mark(dir: &Path, why: &str) -> io::Result<()> {
    let mut file = File::create(dir.join(MARK))?;
    writeln!(file, "{why}")?;
    file.sync_all()?;
    File::open(dir)?.sync_all()
}

/// Why the folder was marked, if it was.
pub fn reason(dir: &Path) -> io::Result<Option<String>> {
    match fs::read(dir.join(MARK)) {
        Ok(why) => Ok(Some(String::from_utf8_lossy(&why).trim().into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}
