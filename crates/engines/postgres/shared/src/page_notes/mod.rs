//! What this member last wrote to each page of the server's files.
//!
//! An old version of a page has a valid checksum, a blank page passes for an unused one, and the server takes a table's length from
//! its file. So each file of a known [`Kind`] has a file of notes, against which its pages and its length are held:
//!
//! ```text
//! notes = is_counted:u64 note:u64...        one note for each page, and 0 if nothing is known
//! ```
//!
//! A note is written after its page, and is durably gone before its file shrinks or its page's LSN falls. A checkpoint syncs it
//! with its page. A power cut can still keep a later note and lose the page, so each start forgets those that the last checkpoint
//! does not cover. Replay writes such pages again. See `journal/postgres-page-notes.md`.

mod judge;
mod kind;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, FlockOperation, OFlags, fallocate, flock};
use rustix::io::{Errno, retry_on_intr};

pub use self::judge::{judge_length, judge_page, least_length};
pub use self::kind::{Kind, SYNCED, is_blank, is_unlogged};

/// Their folder in the data directory. A base backup leaves out every name that begins with `pgsql_tmp`.
pub const FOLDER: &str = "pgsql_tmp_synod_notes";

const NOTE_BYTES: u64 = 8;
/// The file system gives out room in such steps, or in multiples of them.
const BLOCK_BYTES: u64 = 1024;

/// The notes of one file. Its `path` is always relative to the data directory `data`.
pub struct Notes(pub File);

impl Notes {
    /// Where they lie.
    pub fn place(data: &Path, path: &str) -> PathBuf {
        data.join(FOLDER).join(path.replace('/', "-"))
    }

    /// The path of the file whose notes have this `name`.
    pub fn subject(name: &str) -> String {
        name.replace('-', "/")
    }

    /// Opens them, if there are any.
    pub fn open(data: &Path, path: &str) -> io::Result<Option<Self>> {
        Ok(open(&Self::place(data, path), OFlags::empty())?.map(Self))
    }

    /// Opens or makes them, unless the rows have no [`FOLDER`] because they are no member's yet.
    pub fn create(data: &Path, path: &str) -> io::Result<Option<Self>> {
        Ok(open(&Self::place(data, path), OFlags::CREATE)?.map(Self))
    }

    /// How many pages have their notes in a file of so many `bytes`.
    pub fn pages_in(bytes: u64) -> u64 {
        (bytes / NOTE_BYTES).saturating_sub(1)
    }

    /// One for each of the `pages`.
    pub fn read(&self, pages: Range<u64>) -> io::Result<Vec<u64>> {
        let mut bytes = vec![0; (pages.end.saturating_sub(pages.start) * NOTE_BYTES) as usize];
        self.0.read_at(&mut bytes, offset_of(pages.start))?;
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    /// All from the page `first` on.
    pub fn read_from(&self, first: u64) -> io::Result<Vec<u64>> {
        let end = Self::pages_in(self.0.metadata()?.len());
        if end > first { self.read(first..end) } else { Ok(Vec::new()) }
    }

    /// Whether the page `first` or any later one has a note.
    pub fn reach(&self, first: u64) -> io::Result<bool> {
        Ok(self.read_from(first)?.iter().any(|&note| note != 0))
    }

    /// Replaces those from the page `first` on.
    pub fn write(&self, first: u64, notes: impl IntoIterator<Item = u64>) -> io::Result<()> {
        self.0.write_all_at(&Vec::from_iter(notes.into_iter().flat_map(u64::to_le_bytes)), offset_of(first))
    }

    /// Gives each page that has no note the one that `notes` has for it, and touches no other.
    pub fn fill(&self, notes: &[u64]) -> io::Result<()> {
        let known = self.read(0..notes.len() as u64)?;
        let due = Vec::from_iter((0..notes.len()).filter(|&page| known[page] == 0 && notes[page] != 0));
        due.chunk_by(|page, next| page + 1 == *next)
            .try_for_each(|run| self.write(run[0] as u64, run.iter().map(|&page| notes[page])))
    }

    /// Takes the room for the notes of `pages` that are being added, so that a full disk cannot fail their later writes.
    pub fn reserve(data: &Path, path: &str, pages: Range<u64>) -> io::Result<()> {
        let begins_block = |page| page == 0 || offset_of(page).is_multiple_of(BLOCK_BYTES);
        if pages.clone().any(begins_block)
            && let Some(Self(file)) = Self::create(data, path)?
            && let Err(full @ (Errno::NOSPC | Errno::DQUOT)) =
                fallocate(file, FallocateFlags::KEEP_SIZE, 0, offset_of(pages.end))
        {
            return Err(full.into());
        }
        Ok(())
    }

    /// Durably forgets all but the first `pages`.
    pub fn cut(&self, pages: u64) -> io::Result<()> {
        if self.0.metadata()?.len() > offset_of(pages) {
            self.0.set_len(offset_of(pages))?;
        }
        self.0.sync_data()
    }

    /// Whether the file's name is known to be durable, so that it must exist even if it is empty.
    pub fn is_counted(&self) -> io::Result<bool> {
        let mut mark = [0; NOTE_BYTES as usize];
        self.0.read_at(&mut mark, 0).map(|_| !is_blank(&mark))
    }

    /// Says that it is.
    pub fn count(&self) -> io::Result<()> {
        self.0.write_all_at(&1u64.to_le_bytes(), 0)
    }

    /// Runs `work` while no other process does so with the same notes.
    pub fn alone<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        retry_on_intr(|| flock(&self.0, FlockOperation::LockExclusive))?;
        let result = work();
        self.0.unlock().and(result)
    }
}

/// Runs `work` while no other process shortens or removes a file of the data directory `data`.
pub fn holding_lengths<T>(data: &Path, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    Notes(File::open(data)?).alone(work)
}

/// The file that voids the notes of the database in `folder`, for as long as that is being dropped.
pub fn mark_of_drop(data: &Path, folder: &str) -> PathBuf {
    Notes::place(data, &format!("{folder}/dropped"))
}

fn offset_of(page: u64) -> u64 {
    (page + 1) * NOTE_BYTES
}

/// The store may have more rights than the server, so it follows no link that the server could have made.
fn open(path: &Path, flags: OFlags) -> io::Result<Option<File>> {
    let flags = (flags | OFlags::NOFOLLOW).bits() as i32;
    match File::options().read(true).write(true).mode(0o600).custom_flags(flags).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}
