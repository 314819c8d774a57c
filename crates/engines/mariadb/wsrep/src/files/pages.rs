//! Keeps InnoDB from reading a page that is older than this member has written it, as after a write that the disk has lost.
//!
//! Such a page has a right checksum, but its LSN gives it away. Each tablespace has a file of *notes*, with the LSN of each page.
//! A write is noted there only once its file has been synced, and is kept in memory until then. Before a page is written with a
//! lower LSN, as in a recovery, its file's notes are removed for good. So every note is a true lower bound after any crash or power
//! cut, and none needs a sync: an old or missing one only shows less.
//!
//! InnoDB's native asynchronous I/O would pass by these functions, so the server runs without it.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_int, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use crate::files::next;
use crate::sys::process::{exit, guarded};

/// A file of notes has this name in the data directory, followed by its tablespace's ID.
const NOTES: &str = "synod-origin-pages-";
/// This file says which page was old. A start that finds it gives the rows up.
const OUTDATED: &str = "synod-origin-outdated";

// Every format has these at the start of a page, and neither compresses nor encrypts them.
const NUMBER_AT: usize = 4;
const LSN_AT: usize = 16;
/// A file's first page has the tablespace's ID here, twice in a row.
const ID_AT: usize = 34;
const FLAGS_AT: usize = 54;
const PAGE_BYTES: std::ops::RangeInclusive<usize> = 512..=64 << 10;

/// At most this many unsynced writes of one file are remembered.
const MAX_UNSYNCED: usize = 1 << 18;

/// Whether each descriptor is one under which InnoDB has opened a tablespace. `close` must take no lock, since it runs after a fork.
static IS_WATCHED: [AtomicBool; 1 << 20] = [const { AtomicBool::new(false) }; 1 << 20];
static FILES: Mutex<BTreeMap<c_int, Watched>> = Mutex::new(BTreeMap::new());
static REMOVAL: Mutex<()> = Mutex::new(());
static RESTART: OnceLock<fn(&str) -> !> = OnceLock::new();

#[derive(Default)]
struct Watched {
    space: Option<Space>,
    unsynced: BTreeMap<Place, u64>,
}

#[derive(Clone, Copy)]
struct Space {
    id: u32,
    page_bytes: u64,
}

/// Where a page lies in its file, and the number that it says it has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    offset: u64,
    number: u64,
}

/// From now on an old page leads to `restart`, which is told why, and not to the end of the process.
pub fn restart_at_old_pages(restart: fn(&str) -> !) {
    assert!(RESTART.set(restart).is_ok(), "there is one way to restart");
}

/// The server has opened `file`. Only InnoDB opens its files for writing.
pub(crate) fn note_open(name: &CStr, flags: c_int, file: c_int) {
    let name = name.to_bytes();
    let base = name.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let is_undo = base.len() == "undo001".len() && base.starts_with(b"undo") && !base.contains(&b'.');
    let is_tablespace = name.starts_with(b"./") && (base.ends_with(b".ibd") || base == b"ibdata1" || is_undo);
    let is_watched = is_tablespace && flags & libc::O_ACCMODE == libc::O_RDWR;
    if is_watched {
        FILES.lock().insert(file, Watched::default());
    }
    set_watched(file, is_watched);
}

pub(crate) fn note_close(file: c_int) {
    set_watched(file, false);
}

fn flag(file: c_int) -> Option<&'static AtomicBool> {
    IS_WATCHED.get(usize::try_from(file).ok()?)
}

fn set_watched(file: c_int, is_watched: bool) {
    flag(file).into_iter().for_each(|it| it.store(is_watched, SeqCst));
}

fn is_watched(file: c_int) -> bool {
    flag(file).is_some_and(|it| it.load(SeqCst))
}

/// `bytes` are about to be written to `file`. A recovery in several batches makes a page anew, and writes it before it is complete.
pub(crate) fn before_write(file: c_int, bytes: &[u8], offset: i64) {
    if is_watched(file)
        && let Some((place, lsn)) = header(bytes, offset)
    {
        // No other write may find the notes gone before their removal is durable.
        let _alone = REMOVAL.lock();
        if let Some((space, _)) = noted(file, place, bytes.len()).filter(|(_, noted)| lsn < *noted)
            && let Err(error) = space.remove_notes().and_then(|()| File::open(".")?.sync_all())
        {
            eprintln!("error: cannot remove the notes of tablespace {}: {error}", space.id);
            exit(1)
        }
    }
}

/// All of `bytes` have been written to `file`.
pub(crate) fn note_write(file: c_int, bytes: &[u8], offset: i64) {
    if is_watched(file)
        && let Some((place, lsn)) = header(bytes, offset)
        && let Some(watched) = FILES.lock().get_mut(&file)
        && watched.unsynced.len() < MAX_UNSYNCED
    {
        watched.unsynced.insert(place, lsn);
    }
}

/// Notes the writes that had ended before `sync` began, if that succeeds.
pub(crate) fn noting_sync(file: c_int, sync: impl FnOnce() -> c_int) -> c_int {
    if !is_watched(file) {
        return sync();
    }
    let written = FILES.lock().get(&file).map(|it| it.unsynced.clone()).unwrap_or_default();
    let result = sync();
    if result != 0 || written.is_empty() {
        return result;
    }
    let Some(space) = space_of(file) else { return result };
    if let Some(notes) = space.open_notes(libc::O_WRONLY | libc::O_CREAT) {
        for (place, lsn) in written.iter().filter(|(place, _)| space.is_home(**place)) {
            // SAFETY: the call reads those eight bytes.
            unsafe { libc::pwrite(notes.as_raw_fd(), lsn.to_be_bytes().as_ptr().cast(), 8, place.note_at()) };
        }
    }
    if let Some(watched) = FILES.lock().get_mut(&file) {
        watched.unsynced.retain(|place, lsn| written.get(place) != Some(lsn));
    }
    result
}

/// Removes the notes of the table's file at `path`, which is about to be removed.
pub(crate) fn forget(path: &CStr) {
    if path.to_bytes().starts_with(b"./")
        && path.to_bytes().ends_with(b".ibd")
        && let Some(space) = open(path, libc::O_RDONLY).and_then(|file| Space::read(file.as_raw_fd()))
    {
        let _ = space.remove_notes();
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: the arguments are those of the original.
    let read = || unsafe { next::PREAD(file, bytes, length, offset) };
    let count = read();
    if count != length as isize || !is_watched(file) {
        return count;
    }
    // SAFETY: a read has filled the buffer.
    let found = || header(unsafe { std::slice::from_raw_parts(bytes.cast(), length) }, offset);
    guarded(|| {
        let Some((place, lsn)) = found() else { return count };
        let Some((space, noted)) = noted(file, place, length).filter(|(_, noted)| lsn < *noted) else {
            return count;
        };
        // The page may have been written between the read and the look at its note.
        let count = read();
        if count == length as isize && found().is_some_and(|(_, lsn)| lsn < noted) {
            give_up(file, space, place);
        }
        count
    })
}

/// The LSN with which the page was last written, if these `length` bytes are one page and that is known.
fn noted(file: c_int, place: Place, length: usize) -> Option<(Space, u64)> {
    let space = space_of(file).filter(|it| it.is_home(place) && length as u64 <= it.page_bytes)?;
    let unsynced = FILES.lock().get(&file)?.unsynced.get(&place).copied();
    let synced = || {
        let (notes, mut note) = (space.open_notes(libc::O_RDONLY)?, [0; 8]);
        // SAFETY: the call writes at most those eight bytes.
        let count = unsafe { libc::pread(notes.as_raw_fd(), note.as_mut_ptr().cast(), 8, place.note_at()) };
        (count == 8).then(|| u64::from_be_bytes(note))
    };
    Some((space, unsynced.or_else(synced)?))
}

fn give_up(file: c_int, space: Space, place: Place) -> ! {
    let path = std::fs::read_link(format!("/proc/self/fd/{file}"));
    let name = path.map_or(format!("tablespace {}", space.id), |it| it.display().to_string());
    let why = format!("page {} of {name} is older than it was written", place.number);
    // Without this file, the next run meets the same page.
    let _ = std::fs::write(OUTDATED, &why);
    if let Some(restart) = RESTART.get() {
        restart(&why);
    }
    eprintln!("error: {why}");
    exit(1)
}

/// The place and the LSN of what may be a page. One that has never been written has none.
fn header(bytes: &[u8], offset: i64) -> Option<(Place, u64)> {
    PAGE_BYTES.contains(&bytes.len()).then_some(())?;
    let place = Place { offset: offset as u64, number: word(bytes, NUMBER_AT).into() };
    let lsn = u64::from(word(bytes, LSN_AT)) << 32 | u64::from(word(bytes, LSN_AT + 4));
    (lsn > 0).then_some((place, lsn))
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(bytes[at..at + 4].try_into().expect("these are four bytes"))
}

/// Gives `None` until the file's first page has been written.
fn space_of(file: c_int) -> Option<Space> {
    let known = FILES.lock().get(&file)?.space;
    known.or_else(|| {
        let space = Space::read(file);
        FILES.lock().get_mut(&file)?.space = space;
        space
    })
}

/// Passes by what this library does for the server's own files.
fn open(path: &CStr, flags: c_int) -> Option<File> {
    // SAFETY: the name is a C string, and a new descriptor has no other owner.
    unsafe {
        let file = libc::openat64(libc::AT_FDCWD, path.as_ptr(), flags | libc::O_CLOEXEC, 0o660);
        (file >= 0).then(|| File::from_raw_fd(file))
    }
}

impl Place {
    fn note_at(self) -> i64 {
        self.number as i64 * 8
    }
}

impl Space {
    fn read(file: c_int) -> Option<Self> {
        /// The file may be open for direct I/O.
        #[repr(C, align(4096))]
        struct Block([u8; 4096]);
        let mut block = Block([0; 4096]);
        // SAFETY: the call writes at most that many bytes.
        let count = unsafe { libc::pread(file, block.0.as_mut_ptr().cast(), block.0.len(), 0) };
        let first = block.0.get(..usize::try_from(count).ok()?)?;
        header(first, 0).filter(|(place, _)| place.number == 0)?;
        let (id, flags) = (word(first, ID_AT), word(first, FLAGS_AT));
        // The older flags give the size of a table's compressed pages, and then that of all others unless it is 16 KiB.
        let shift = match (flags & 0x10, flags >> 1 & 0xf, flags >> 6 & 0xf) {
            (0x10, ..) => flags & 0xf,
            (_, 0, 0) => 5,
            (_, 0, shift) | (_, shift, _) => shift,
        };
        (id == word(first, ID_AT + 4)).then_some(Self { id, page_bytes: 512 << shift })
    }

    /// The doublewrite buffer has copies of pages in other places.
    fn is_home(self, place: Place) -> bool {
        place.offset == place.number * self.page_bytes
    }

    fn notes(self) -> CString {
        CString::new(format!("{NOTES}{}", self.id)).expect("it has no NUL")
    }

    fn remove_notes(self) -> io::Result<()> {
        // SAFETY: the name is a C string.
        match unsafe { libc::unlinkat(libc::AT_FDCWD, self.notes().as_ptr(), 0) } {
            0 => Ok(()),
            _ => Some(io::Error::last_os_error())
                .filter(|it| it.kind() != io::ErrorKind::NotFound)
                .map_or(Ok(()), Err),
        }
    }

    fn open_notes(self, flags: c_int) -> Option<File> {
        open(&self.notes(), flags)
    }
}
