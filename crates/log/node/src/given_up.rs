//! Setting aside a log that a forced recovery has given up, so that its member can start afresh.
//!
//! The files may be the only copy of an acknowledged commit, so they are kept, in a folder named
//! `diverged-T` inside the log's own. The process that finds out still has threads at work on them.
//! It only leaves a mark, and the next one moves the files before it opens any.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use synod_segments::{Folder, RealFolder};

/// The mark is the folder that the files go to. It gets its lasting name once all are in it.
const MARK: &str = "diverging";

/// Has the next start set the files aside.
pub fn mark(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir.join(MARK))?;
    File::open(dir)?.sync_all()
}

/// Moves the files of a marked folder, and says where to. After a crash midway it does the rest.
pub fn set_aside_if_marked(dir: &Path) -> io::Result<Option<PathBuf>> {
    let mark = dir.join(MARK);
    if !mark.is_dir() {
        return Ok(None);
    }
    let folder = RealFolder::open(dir)?;
    let _lock = folder.lock()?;
    for (name, _) in folder.list()? {
        fs::rename(dir.join(&name), mark.join(&name))?;
    }
    File::open(&mark)?.sync_all()?;
    folder.sync()?;
    let kept =
        dir.join(format!("diverged-{}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros()));
    fs::rename(&mark, &kept)?;
    folder.sync()?;
    Ok(Some(kept))
}
