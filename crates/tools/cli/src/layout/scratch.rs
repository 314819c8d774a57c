//! A folder in which rows are prepared, and which does not outlive its use even if the command is killed.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::Folder;

/// Folders that start so are deleted without asking, so no other may be mistaken for one.
const PREFIX: &str = "synod-founding-scratch-";

/// It is deleted when this is dropped.
pub struct Scratch {
    dir: TempDir,
    /// The lock on the folder tells other commands that it is in use.
    _lock: File,
}

impl Scratch {
    /// Where it is, as an absolute path.
    pub fn path(&self) -> &Path {
        self.dir.path()
    }
}

impl Folder {
    /// A scratch folder within this one. It is on the same disk as the members, so that the last of them needs no
    /// copy. Those of earlier commands that were killed are removed, since each may be as large as the database.
    pub fn scratch(&self) -> Result<Scratch> {
        let create = || {
            let root = std::path::absolute(self.path())?;
            fs::create_dir_all(&root)?;
            for entry in fs::read_dir(&root)? {
                let entry = entry?;
                if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                    // In a folder that is shared, it may be another user's.
                    let _ = remove_if_abandoned(&entry.path());
                }
            }
            let dir = TempDir::with_prefix_in(PREFIX, &root)?;
            let lock = File::open(dir.path())?;
            lock.lock()?;
            Ok::<_, io::Error>(Scratch { dir, _lock: lock })
        };
        create().with_context(|| format!("cannot write in {self}"))
    }
}

fn remove_if_abandoned(scratch: &Path) -> io::Result<()> {
    // A command locks its folder before it puts anything there, so an empty one may be about to be locked.
    if fs::read_dir(scratch)?.next().is_none() {
        return Ok(());
    }
    let lock = File::open(scratch)?;
    lock.try_lock()?;
    fs::remove_dir_all(scratch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scratch_folder_is_removed_by_the_next_command_only_if_nobody_uses_it() {
        let root = TempDir::new().unwrap();
        let folder = Folder::new(root.path());
        let used = folder.scratch().unwrap();
        fs::write(used.path().join("rows"), "").unwrap();
        let abandoned = root.path().join(format!("{PREFIX}killed"));
        fs::create_dir_all(abandoned.join("store")).unwrap();
        folder.scratch().unwrap();
        assert!(used.path().join("rows").exists());
        assert!(!abandoned.exists());
    }
}
