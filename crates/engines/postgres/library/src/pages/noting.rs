//! Keeps the notes true as the server writes, syncs and shrinks its files.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use synod_postgres_shared::PAGE_BYTES;
use synod_postgres_shared::page_notes::{
    FOLDER, Kind, Notes, SYNCED, holding_lengths, is_blank, is_unlogged,
};

use super::{OpenFile, PAGE, data, dropping};

/// Where a relation's page comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A buffer that checkpoints look after.
    Buffer,
    /// A buffer of an unlogged relation.
    Unlogged,
    /// The process's own memory: it extends a file, builds an index or rewrites a table.
    Process,
}

thread_local! {
    /// The notes for what this transaction has written past the buffers. No checkpoint syncs such pages until the work is done, so a
    /// power cut could take them for good from a file that nobody needs.
    static BUILT: ManuallyDrop<RefCell<BTreeMap<String, Vec<u64>>>> =
        const { ManuallyDrop::new(RefCell::new(BTreeMap::new())) };
    /// The paths of the relations that the end of a transaction drops, in the server's order.
    static DROPPED: ManuallyDrop<RefCell<Vec<String>>> = const { ManuallyDrop::new(RefCell::new(Vec::new())) };
}

/// Has `write` put `page` in the place with this `number`, and notes that.
pub fn write(
    mut file: OpenFile<'_>,
    (number, page): (u64, &[u8]),
    source: Source,
    write: impl FnOnce(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (path, kind) = (file.path, file.kind);
    if kind == Kind::Outcomes {
        return write_outcomes(file, number, page, write);
    }
    if source == Source::Process {
        before_growth(path, number..number + 1)?;
    }
    if kind == Kind::Relation && source != Source::Unlogged {
        file.reborrow().notes()?.map(|notes| forget_unless_fit(notes, number, page)).transpose()?;
    }
    write(page)?;
    let note = kind.note(page);
    match source {
        // A page without an LSN is not in the WAL yet, so no start could tell whether a checkpoint has covered it.
        Source::Buffer if note > 1 => {
            file.notes_to_write()?.map(|notes| notes.write(number, [note])).transpose()?;
        }
        Source::Process if !is_blank(page) => BUILT.with(|built| {
            let mut built = built.borrow_mut();
            let notes = built.entry(path.into()).or_default();
            notes.resize(notes.len().max(number as usize + 1), 0);
            notes[number as usize] = note;
        }),
        _ => {}
    }
    Ok(())
}

/// The server may take a page's LSN back, as when an index initializes a free page and then does not use it. The note of the earlier
/// version is durably gone before such a `page` is written.
fn forget_unless_fit(notes: &Notes, number: u64, page: &[u8]) -> io::Result<()> {
    if !Kind::Relation.fits(page, notes.read(number..number + 1)?[0]) {
        // Whoever is judging the page by that note finishes first.
        notes.alone(|| notes.write(number, [0]))?;
        notes.0.sync_data().unwrap_or_else(stop_unsynced);
    }
    Ok(())
}

/// Durably blanks a page of the visibility map at `path`, which no other process can be writing.
///
/// A server that takes it for blank clears none of its bits. If they stayed on the disk, they would count again without the notes.
pub(super) fn blank_map(path: &str, notes: &Notes, number: u64) -> io::Result<()> {
    let (map, blank) = (File::options().write(true).open(path)?, [0; PAGE]);
    map.write_all_at(&blank, number * PAGE_BYTES)?;
    map.sync_data().unwrap_or_else(stop_unsynced);
    notes.write(number, [Kind::Map.note(&blank)])
}

/// A hash fits only one version. So one that a start would believe is durably gone before its page changes.
fn write_outcomes(
    file: OpenFile<'_>,
    number: u64,
    page: &[u8],
    write: impl FnOnce(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let path = file.path;
    let Some(notes) = file.notes_to_write()? else { return write(page) };
    // Other processes may change the page as it is written.
    let page: [u8; PAGE] = page.try_into().expect("it is one page");
    notes.alone(|| {
        let synced = notes.read(number..number + 1)?[0] & SYNCED;
        notes.write(number, [0])?;
        if synced == 0 {
            write(&page)?;
        } else {
            let outcomes = File::open(path)?;
            notes.0.sync_data().unwrap_or_else(stop_unsynced);
            write(&page)?;
            // The page has outcomes from before the last checkpoint, which replay would not restore.
            outcomes.sync_data().unwrap_or_else(stop_unsynced);
        }
        notes.write(number, [Kind::Outcomes.note(&page) | synced])
    })
}

/// The kernel reports a lost write only once, so a second attempt would succeed without it.
fn stop_unsynced(error: io::Error) {
    crate::store::stop_for_disk(&error)
}

pub(super) fn sync_folder() {
    File::open(FOLDER).and_then(|it| it.sync_all()).unwrap_or_else(stop_unsynced);
}

/// The file at `path` is about to gain these `pages`.
pub fn before_growth(path: &str, pages: Range<u64>) -> io::Result<()> {
    Notes::reserve(data(), path, pages)
}

/// Has `sync` make the file durable for a checkpoint, and does the same for its notes.
pub fn sync(file: OpenFile<'_>, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let kind = file.kind;
    let Some(notes) = file.notes()? else { return sync() };
    let before = if kind == Kind::Outcomes { notes.read_from(0)? } else { Vec::new() };
    sync()?;
    for (number, note) in (0..).zip(before).filter(|&(_, note)| note != 0 && note & SYNCED == 0) {
        notes.alone(|| match notes.read(number..number + 1)? == [note] {
            true => notes.write(number, [note | SYNCED]),
            false => Ok(()),
        })?;
    }
    notes.0.sync_data()
}

/// Has `shrink` cut the file at `path` to `length` bytes, or give it up if there is none.
pub fn shrink(path: &str, length: Option<u64>, shrink: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let pages = length.unwrap_or(0) / PAGE_BYTES;
    BUILT.with(|built| built.borrow_mut().get_mut(path).map(|notes| notes.truncate(pages as usize)));
    holding_lengths(data(), || {
        if length.is_some() {
            Notes::open(data(), path)?.inspect(|notes| notes.cut(pages).unwrap_or_else(stop_unsynced));
        } else {
            match fs::remove_file(Notes::place(data(), path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
                // No start would hold these notes against the member.
                Ok(()) if Kind::of(path) == Some(Kind::Map) || dropping::covers(path) => {}
                Ok(()) => {
                    forget_dropped_from(path);
                    sync_folder();
                }
            }
        }
        shrink()
    })
}

/// If the server drops one of these `relations`, it will drop those after it too.
pub fn expect_drops(relations: Vec<String>) {
    DROPPED.with(|dropped| dropped.replace(relations));
}

/// Removes the notes of the files that go with and after the one at `path`, so that one sync serves them all.
///
/// A note that stays, or that the store makes again meanwhile, is removed and synced when its own file goes.
fn forget_dropped_from(path: &str) {
    let first = path.split(['_', '.']).next().unwrap_or(path);
    let forget = |path: &str| fs::remove_file(Notes::place(data(), path)).is_ok();
    DROPPED.with(|dropped| {
        for relation in dropped.borrow().iter().skip_while(|&relation| relation != first) {
            forget(&format!("{relation}_init"));
            if forget(relation) || relation == first {
                let mut segment = 1;
                while forget(&format!("{relation}.{segment}")) {
                    segment += 1;
                }
            }
        }
    });
}

/// The transaction has finished all that it has built, which is now as safe from a power cut as any other page.
pub fn before_commit() -> io::Result<()> {
    for (path, mut built) in BUILT.with(|built| built.take()) {
        // A savepoint may have given up the relation's lock, so that another session could drop it.
        holding_lengths(data(), || {
            built.truncate((fs::metadata(&path).map_or(0, |file| file.len()) / PAGE_BYTES) as usize);
            if built.is_empty() || is_unlogged(data(), &path) {
                return Ok(());
            }
            Notes::create(data(), &path)?.map_or(Ok(()), |notes| notes.fill(&built))
        })?;
    }
    Ok(())
}

pub fn after_abort() {
    BUILT.with(|built| built.take());
}
