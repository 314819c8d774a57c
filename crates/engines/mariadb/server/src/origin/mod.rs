//! Tells a data directory from a copy that was made of it file by file.
//!
//! If the server ran meanwhile, such a copy can have a table from before the checkpoint at which its redo log begins. It then
//! recovers to a position whose commits it lacks, and every page has a right checksum. So each start notes which file `ibdata1` is.
//! Rows that Synod itself has copied, or that an earlier build has left, have no such note yet. The times of `ibtmp1` can
//! still give a copy away.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use synod_runtime::DOUBTED;

use crate::Error;
use crate::error::at;
use crate::founding::replace_file;

const FILE: &str = "synod-origin";
/// The server makes this file at each start, and removes it when it stops in good order.
const SCRATCH: &str = "ibtmp1";

/// Gives a copy the mark by which the runtime replaces it. This must come before any run of the server, which makes `ibtmp1` anew.
pub(crate) fn mark_if_copy(dir: &Path) -> io::Result<()> {
    // Rows without the noted file are damaged, which the recovery will say.
    if dir.join(DOUBTED).exists() || identity(dir).is_err() || !is_copy(dir)? {
        return Ok(());
    }
    replace_file(dir, DOUBTED, if dir.join(SCRATCH).exists() { "it was running\n" } else { "" })
}

/// Notes the origin of the rows in `dir`, which a member is about to use.
pub(crate) fn note(dir: &Path) -> io::Result<()> {
    let identity = identity(dir)?;
    if fs::read(dir.join(FILE)).is_ok_and(|noted| noted == identity.as_bytes()) {
        return Ok(());
    }
    replace_file(dir, FILE, &identity)
}

/// Removes the note from rows that Synod has copied, and that are not in use.
pub(crate) fn forget(dir: &Path) -> io::Result<()> {
    if dir.join(FILE).exists() { fs::remove_file(dir.join(FILE)) } else { Ok(()) }
}

/// Refuses the rows in the folder of a `store` if they are a copy. Even one that looks stopped may have been begun while the server ran.
pub fn check_origin(store: &Path) -> Result<(), Error> {
    let dir = store.join("engine");
    if dir.join(DOUBTED).exists() || is_copy(&dir).map_err(at(&dir))? {
        let why = format!(
            "it may be a copy of a running store's files, which can lack commits; adopt the original. If its store did not run \
             during the copy, or nothing better is left, remove {}* and any {SCRATCH} beside them",
            dir.join(FILE).display()
        );
        return Err(Error::CannotAdopt { backup: store.into(), why });
    }
    Ok(())
}

fn is_copy(dir: &Path) -> io::Result<bool> {
    // Only a restore that keeps times makes a file that was written before it was born.
    let scratch = dir.join(SCRATCH).metadata();
    if scratch.and_then(|file| Ok(file.modified()? < file.created()?)).unwrap_or(false) {
        return Ok(true);
    }
    match fs::read(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        noted => Ok(noted? != identity(dir)?.as_bytes()),
    }
}

/// The inode's number and its time of birth, if the file system keeps that.
fn identity(dir: &Path) -> io::Result<String> {
    // The operator's options may give the first another name.
    let file = dir.join("ibdata1").metadata().or_else(|_| dir.join("aria_log_control").metadata())?;
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}\n", file.ino(), born.unwrap_or_default().as_nanos()))
}
