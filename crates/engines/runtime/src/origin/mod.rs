//! Tells a server's files from a copy that was made of them one by one, and from those that such a copy was written over.
//!
//! If the server ran meanwhile, a copy can have a table from before the checkpoint at which its redo log begins. It then
//! recovers to a position whose commits it lacks, and every page has a right checksum. Four signs give a copy away:
//!
//! - Each start notes the *origin*, which says which file an [anchor](Signs::anchors) is. A copy in new files has another.
//! - The [`Pulse`] shows a copy that was written over the old files.
//! - The `times` of an orderly stop show single files that were put back.
//! - A restored [scratch file](Signs::scratch) was written before it was born. That counts only where there is no pulse.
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

pub use self::pulse::{PULSE_EVERY, Pulse};
use self::times::Changed;
use crate::DOUBTED;
use crate::folder::replace;

/// Which of an engine's files give those signs. All paths are within its folder, `dir`.
pub struct Signs {
    /// The file with the origin.
    pub note: &'static str,
    /// Matches that, the pulse and [`DOUBTED`], which an operator removes from a copy that is known to be whole.
    pub pattern: &'static str,
    /// The first of these that exists is never replaced.
    pub anchors: &'static [&'static str],
    /// The server makes this file at each start, and removes it when it stops in good order.
    pub scratch: &'static str,
    /// Whether a file must stay as an orderly stop has left it.
    pub is_timed: fn(&str) -> bool,
}

/// What is known of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Copy {
    /// It looks as an orderly stop leaves the files.
    Stopped,
    /// Its files may be from different moments.
    Torn,
}

impl Signs {
    /// Gives a copy the mark by which the runtime replaces it. This must come before anything else that a start does there.
    pub fn mark_if_copy(&self, dir: &Path) -> io::Result<()> {
        // Rows without the noted file are damaged, which the recovery will say.
        if !dir.join(DOUBTED).exists()
            && self.origin(dir).is_ok()
            && let Some(copy) = self.judge(dir)?
        {
            replace(&dir.join(DOUBTED), if copy == Copy::Torn { b"it may be torn\n" } else { b"" })?;
        }
        times::remove(dir)
    }

    /// Notes the origin of rows that a member is about to use.
    pub fn note_start(&self, dir: &Path) -> io::Result<Pulse> {
        let origin = self.origin(dir)?;
        // On a full disk the server may still start, and the pulse then begins later.
        if pulse::renew(dir, &origin).is_err() {
            pulse::remove(dir)?;
        }
        if self.noted(dir)?.as_ref() != Some(&origin) {
            replace(&dir.join(self.note), origin.as_bytes())?;
        }
        Ok(Pulse { dir: dir.into(), origin })
    }

    /// The pulse of rows whose start another process has noted.
    pub fn pulse(&self, dir: &Path) -> io::Result<Option<Pulse>> {
        Ok(self.noted(dir)?.map(|origin| Pulse { dir: dir.into(), origin }))
    }

    /// Removes the note from rows that Synod has copied, and that are not in use.
    pub fn forget(&self, dir: &Path) -> io::Result<()> {
        remove_if_present(&dir.join(self.note)).map(drop)
    }

    /// Why the rows cannot found a cluster, if they are a copy. Even one that looks stopped may have been begun while the server ran.
    pub fn objection_to_adopting(&self, dir: &Path) -> io::Result<Option<String>> {
        Ok((dir.join(DOUBTED).exists() || self.judge(dir)?.is_some()).then(|| {
            format!(
                "it may be a copy of a running store's files, which can lack commits; adopt the original. If its store did not run \
                 during the copy, or nothing better is left, remove {} and any {} beside them",
                dir.join(self.pattern).display(),
                self.scratch
            )
        }))
    }

    /// Gives `None` if nothing says that the rows are a copy.
    fn judge(&self, dir: &Path) -> io::Result<Option<Copy>> {
        let scratch = dir.join(self.scratch).metadata();
        let copy = if scratch.is_ok() { Copy::Torn } else { Copy::Stopped };
        let noted = self.noted(dir)?;
        let is_restored = noted.as_ref().map(|noted| pulse::is_restored(dir, noted)).transpose()?.flatten();
        // A restore that keeps times makes a file that was written before it was born. So does a clock that is set back.
        if is_restored.is_none()
            && scratch.and_then(|file| Ok(file.modified()? < file.created()?)).unwrap_or(false)
        {
            return Ok(Some(copy));
        }
        let Some(noted) = noted else { return Ok(None) };
        Ok(match times::compare(dir, &noted)? {
            Changed::Some => Some(Copy::Torn),
            Changed::All => Some(copy),
            Changed::None => (noted != self.origin(dir)? || is_restored == Some(true)).then_some(copy),
        })
    }

    /// The origin that the last start has noted.
    fn noted(&self, dir: &Path) -> io::Result<Option<String>> {
        read_if_present(&dir.join(self.note))
    }

    fn origin(&self, dir: &Path) -> io::Result<String> {
        let files = self.anchors.iter().map(|name| dir.join(name).metadata());
        Ok(identity(&files.reduce(Result::or).expect("an engine names an anchor")?))
    }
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
