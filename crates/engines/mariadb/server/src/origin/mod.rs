//! Tells a data directory from a copy that was made of it file by file, and from one that such a copy was written over.
//!
//! If the server ran meanwhile, a copy can have a table from before the checkpoint at which its redo log begins. It then
//! recovers to a position whose commits it lacks, and every page has a right checksum. Four signs give a copy away:
//!
//! - Each start notes the *origin*, which says which file `ibdata1` is. A copy in new files has another.
//! - The [`pulse`] shows a copy that was written over the old files.
//! - The [`times`] of an orderly stop show single files that were put back.
//! - A restored `ibtmp1` was written before it was born. That counts only where there is no pulse.
//!
//! Rows that Synod itself has copied have no origin yet, and an operator removes it from a copy that is known to be whole.
//! The pulse and the times count only beside the origin for which they were written.
//!
//! These signs only ever make a member ask for other rows. None is needed to recover from a crash.

mod pulse;
mod times;

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use synod_runtime::DOUBTED;

pub use self::pulse::start_pulse;
use self::times::Changed;
pub use self::times::note_stop;
use crate::Error;
use crate::error::at;
use crate::founding::replace_file;

/// The names of all notes in the data directory begin like this one, so that one pattern removes them.
const FILE: &str = "synod-origin";
/// The server makes this file at each start, and removes it when it stops in good order.
const SCRATCH: &str = "ibtmp1";
/// The data directory, within the store's folder.
const ROWS: &str = "engine";

/// What is known of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Copy {
    /// It looks as an orderly stop leaves the files.
    Stopped,
    /// Its files may be from different moments.
    Torn,
}

/// Gives a copy in the folder of a `store` the mark by which the runtime replaces it. This must come before anything else
/// that a start does there.
pub(crate) fn mark_if_copy(store: &Path) -> io::Result<()> {
    let dir = &store.join(ROWS);
    // Rows without the noted file are damaged, which the recovery will say.
    if !dir.join(DOUBTED).exists()
        && origin(dir).is_ok()
        && let Some(copy) = judge(store)?
    {
        replace_file(dir, DOUBTED, if copy == Copy::Torn { "it may be torn\n" } else { "" })?;
    }
    times::remove(store)
}

/// Notes the origin of the rows in `dir`, which a member is about to use.
pub(crate) fn note(dir: &Path) -> io::Result<()> {
    let origin = origin(dir)?;
    // On a full disk the server may still start, and then renews the pulse itself.
    if pulse::renew(dir, &origin).is_err() {
        pulse::remove(dir)?;
    }
    if noted(dir)?.as_ref() == Some(&origin) { Ok(()) } else { replace_file(dir, FILE, &origin) }
}

/// Removes the note from rows that Synod has copied, and that are not in use.
pub(crate) fn forget(dir: &Path) -> io::Result<()> {
    remove_if_present(&dir.join(FILE)).map(drop)
}

/// Refuses the rows in the folder of a `store` if they are a copy. Even one that looks stopped may have been begun while the server ran.
pub fn check_origin(store: &Path) -> Result<(), Error> {
    let dir = store.join(ROWS);
    if dir.join(DOUBTED).exists() || judge(store).map_err(at(&dir))?.is_some() {
        let why = format!(
            "it may be a copy of a running store's files, which can lack commits; adopt the original. If its store did not run \
             during the copy, or nothing better is left, remove {}* and any {SCRATCH} beside them",
            dir.join(FILE).display()
        );
        return Err(Error::CannotAdopt { backup: store.into(), why });
    }
    Ok(())
}

/// Gives `None` if nothing says that the rows are a copy.
fn judge(store: &Path) -> io::Result<Option<Copy>> {
    let dir = &store.join(ROWS);
    let scratch = dir.join(SCRATCH).metadata();
    let copy = if scratch.is_ok() { Copy::Torn } else { Copy::Stopped };
    let noted = noted(dir)?;
    let is_restored = noted.as_ref().map(|noted| pulse::is_restored(dir, noted)).transpose()?.flatten();
    // A restore that keeps times makes a file that was written before it was born. So does a clock that is set back.
    if is_restored.is_none()
        && scratch.and_then(|file| Ok(file.modified()? < file.created()?)).unwrap_or(false)
    {
        return Ok(Some(copy));
    }
    let Some(noted) = noted else { return Ok(None) };
    Ok(match times::compare(store, &noted)? {
        Changed::Some => Some(Copy::Torn),
        Changed::All => Some(copy),
        Changed::None => (noted != origin(dir)? || is_restored == Some(true)).then_some(copy),
    })
}

/// The origin that the last start has noted.
fn noted(dir: &Path) -> io::Result<Option<String>> {
    read_if_present(&dir.join(FILE))
}

fn origin(dir: &Path) -> io::Result<String> {
    // The operator's options may give the first another name.
    let file = dir.join("ibdata1").metadata().or_else(|_| dir.join("aria_log_control").metadata())?;
    Ok(identity(&file))
}

/// A line with the inode's number and its time of birth, if the file system keeps that.
fn identity(file: &Metadata) -> String {
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{} {}\n", file.ino(), born.unwrap_or_default().as_nanos())
}

fn read_if_present(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(String::from_utf8_lossy(&bytes?).into())),
    }
}

/// Says whether there was such a file.
fn remove_if_present(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    }
}

#[cfg(test)]
mod tests;
