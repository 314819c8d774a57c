//! Which of this process's descriptors belong to files that have notes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::RawFd;

use synod_postgres_shared::page_notes::{Kind, Notes};

use super::data;

/// The server leaves ten descriptors to its libraries.
const MOST_OPEN_NOTES: usize = 4;

struct Files {
    subjects: BTreeMap<RawFd, (String, Kind)>,
    /// The last to be used comes first.
    notes: Vec<(RawFd, Notes)>,
}

thread_local! {
    /// It has no destructor, since files are still closed as the process exits. While it is borrowed, all calls are the library's own.
    static FILES: ManuallyDrop<RefCell<Files>> =
        const { ManuallyDrop::new(RefCell::new(Files { subjects: BTreeMap::new(), notes: Vec::new() })) };
}

fn with_files<T>(work: impl FnOnce(&mut Files) -> Option<T>) -> Option<T> {
    FILES.with(|files| work(&mut *files.try_borrow_mut().ok()?))
}

/// The library's own calls of the C library come to the same functions.
pub fn is_call_of_server() -> bool {
    with_files(|_| Some(())).is_some()
}

/// The path under which the notes know a file, and its kind.
pub fn subject_of(path: &[u8]) -> Option<(&str, Kind)> {
    let path = str::from_utf8(path).ok()?.trim_start_matches("./");
    Some((path, Kind::of(path)?))
}

pub fn opened(descriptor: RawFd, path: &str, kind: Kind) {
    closed(descriptor);
    with_files(|files| files.subjects.insert(descriptor, (path.into(), kind)));
}

pub fn closed(descriptor: RawFd) {
    with_files(|files| {
        files.notes.retain(|(owner, _)| *owner != descriptor);
        files.subjects.remove(&descriptor)
    });
}

/// Runs `work` if the server has opened a file with notes under this `descriptor`.
pub fn with_file<T>(descriptor: RawFd, work: impl FnOnce(OpenFile<'_>) -> T) -> Option<T> {
    with_files(|Files { subjects, notes }| {
        let (path, kind) = subjects.get(&descriptor)?;
        Some(work(OpenFile { path, kind: *kind, descriptor, notes }))
    })
}

pub struct OpenFile<'a> {
    pub path: &'a str,
    pub kind: Kind,
    descriptor: RawFd,
    notes: &'a mut Vec<(RawFd, Notes)>,
}

impl<'a> OpenFile<'a> {
    /// The same file, for one more use.
    pub fn reborrow(&mut self) -> OpenFile<'_> {
        OpenFile { notes: self.notes, ..*self }
    }

    /// Its notes, if it has any.
    pub fn notes(self) -> io::Result<Option<&'a Notes>> {
        self.cached(|path| Notes::open(data(), path))
    }

    /// Its notes, which are made if need be.
    pub fn notes_to_write(self) -> io::Result<Option<&'a Notes>> {
        self.cached(|path| Notes::create(data(), path))
    }

    fn cached(self, open: impl FnOnce(&str) -> io::Result<Option<Notes>>) -> io::Result<Option<&'a Notes>> {
        if let Some(place) = self.notes.iter().position(|(owner, _)| *owner == self.descriptor) {
            self.notes[..=place].rotate_right(1);
        } else {
            self.notes.truncate(MOST_OPEN_NOTES - 1);
            let Some(notes) = open(self.path)? else { return Ok(None) };
            self.notes.insert(0, (self.descriptor, notes));
        }
        Ok(Some(&self.notes[0].1))
    }
}
