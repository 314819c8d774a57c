//! When each of the server's files was last written, as an orderly stop has left them.
//!
//! The list holds only until the server runs again. So it lies in the store's `tmp/`, which every release empties as it starts MariaDB.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::{Signs, read_if_present, remove_if_present};
use crate::folder::{create, replace};
use crate::{Listing, side_by_side};

const FOLDER: &str = "tmp";
/// The origin, and then a line for each file: seconds, nanoseconds and path.
const FILE: &str = "synod-stopped";

/// Which of the listed files have been written since the stop. One that is gone is damage, and is for the recovery to find.
pub(super) enum Changed {
    None,
    Some,
    /// As in a copy that has not kept the times. That says nothing about when each file was read.
    All,
}

impl Signs {
    /// Lists the files of a server that is exiting, unless it has not stopped in good order.
    pub fn note_stop(&self, dir: &Path) -> io::Result<()> {
        let Some(mut list) = self.noted(dir)?.filter(|_| !dir.join(self.scratch).exists()) else {
            return Ok(());
        };
        let mut names = Vec::from_iter(Listing::of(dir)?.files.into_iter().map(|(name, _)| name));
        names.retain(|name| (self.is_timed)(name) && dir.join(name).is_file());
        // The server syncs only the data of a file, so a power cut could set its time back.
        let paths: Vec<PathBuf> = names.iter().map(|name| dir.join(name)).collect();
        side_by_side(&paths, |path| File::open(path)?.sync_all())?;
        for (name, path) in names.iter().zip(paths) {
            let file = path.metadata()?;
            list += &format!("{} {} {name}\n", file.mtime(), file.mtime_nsec());
        }
        create(&dir.with_file_name(FOLDER))?;
        replace(&dir.with_file_name(FOLDER).join(FILE), list.as_bytes())
    }
}

/// Compares the files with the list, if there is one for this `origin`.
pub(super) fn compare(dir: &Path, origin: &str) -> io::Result<Changed> {
    let list = read_if_present(&dir.with_file_name(FOLDER).join(FILE))?.unwrap_or_default();
    let is_changed = |line: &str| {
        let (seconds, rest) = line.split_once(' ')?;
        let (nanoseconds, name) = rest.split_once(' ')?;
        let file = fs::metadata(dir.join(name)).ok()?;
        // `tar` keeps only whole seconds.
        let fits = [nanoseconds.parse().ok()?, 0].contains(&file.mtime_nsec());
        Some(file.mtime() != seconds.parse::<i64>().ok()? || !fits)
    };
    let changes =
        Vec::from_iter(list.strip_prefix(origin).unwrap_or_default().lines().filter_map(is_changed));
    Ok(match (changes.contains(&true), changes.contains(&false)) {
        (false, _) => Changed::None,
        (true, true) => Changed::Some,
        (true, false) => Changed::All,
    })
}

/// Removes the list durably, before the server writes to any file.
pub(super) fn remove(dir: &Path) -> io::Result<()> {
    let folder = dir.with_file_name(FOLDER);
    if remove_if_present(&folder.join(FILE))? { File::open(folder)?.sync_all() } else { Ok(()) }
}
