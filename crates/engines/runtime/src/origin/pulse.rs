//! A note that is replaced every second while a server runs, and whose text says which file it is.
//!
//! A backup has the text of an earlier moment. However it is restored, that text lands in another file than it names. No
//! clock is compared, and a change of owner, a hard link or a move within the file system leaves the note true.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags};

use super::{identity, read_if_present, remove_if_present};

const FILE: &str = "synod-origin-pulse";
/// How often a [`Pulse`] is to beat.
pub const PULSE_EVERY: Duration = Duration::from_secs(1);

/// The note of rows that are in use.
pub struct Pulse {
    /// Their folder.
    pub dir: PathBuf,
    pub(super) origin: String,
}

impl Pulse {
    /// Renews the note. A failure leaves the last, which is still true. The server has its own answers to a failing disk.
    pub fn beat(&self) {
        let _ = renew(&self.dir, &self.origin);
    }
}

/// This goes straight to the kernel, since in MariaDB a failed `rename` of the C library can end the process. The folder
/// is not synced: a power cut may bring back an earlier note, but only in its own file.
pub(super) fn renew(dir: &Path, origin: &str) -> io::Result<()> {
    let (path, draft) = (dir.join(FILE), dir.join(FILE).with_extension("draft"));
    // A backup may hold a draft that a crash has left, and with it the same text.
    let _ = rustix::fs::unlink(&draft);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(&draft, flags, Mode::from_raw_mode(0o666))?);
    let text = format!("{origin}{}", identity(&file.metadata()?));
    if rustix::io::write(&file, text.as_bytes())? < text.len() {
        return Err(io::ErrorKind::WriteZero.into());
    }
    rustix::fs::fsync(&file)?;
    Ok(rustix::fs::rename(draft, path)?)
}

pub(super) fn remove(dir: &Path) -> io::Result<()> {
    remove_if_present(&dir.join(FILE)).map(drop)
}

/// Whether the note was written into another file, if there is one for this `origin`.
pub(super) fn is_restored(dir: &Path, origin: &str) -> io::Result<Option<bool>> {
    let path = dir.join(FILE);
    let Some(text) = read_if_present(&path)? else { return Ok(None) };
    let own = identity(&path.metadata()?);
    Ok(text.strip_prefix(origin).map(|named| named != own))
}
