//! The store's share in the [notes of pages](synod_postgres_shared::page_notes): it makes them true at each start, gives them to
//! files that have none, and looks for missing and short files that the server has not come to.
//!
//! It syncs none of the files while the server runs. The kernel reports a lost write to only one caller, which must be the server.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::path::Path;

use synod_postgres_shared::page_notes::{
    FOLDER, Kind, Notes, SYNCED, holding_lengths, is_unlogged, judge_length, least_length, mark_of_drop,
};
use synod_postgres_shared::{Lsn, PAGE_BYTES};
use synod_runtime::side_by_side;

use crate::Error;
use crate::folder::open_folder::{OpenFolder, unless_missing};
use crate::folder::{DATA, copies};
use crate::server::Account;

/// What a release without notes keeps in their place. It makes the last at each start.
const FORMER_FILES: [&str; 3] = ["synod-census", "data/synod_shrunk", "data/synod_written"];
const READ_BYTES: usize = 1 << 20;

/// Removes the notes from the engine's folder `dir` if a release has run there that does not keep them up.
pub fn discard_if_outdated(dir: &Path) -> io::Result<()> {
    if FORMER_FILES.iter().any(|file| dir.join(file).exists()) {
        discard(dir)?;
        // They would be just as outdated if that release ran again.
        for file in FORMER_FILES.map(|file| dir.join(file)) {
            unless_missing(fs::remove_file(&file))?;
            File::open(file.parent().expect("it lies in a folder"))?.sync_all()?;
        }
    }
    Ok(())
}

/// Durably removes all that is noted about the files in the engine's folder `dir`.
pub fn discard(dir: &Path) -> io::Result<()> {
    copies::SIGNS.forget(dir)?;
    let data = OpenFolder::open(&dir.join(DATA))?;
    unless_missing(fs::remove_dir_all(data.join(FOLDER)))?;
    data.sync()
}

/// Readies the notes for a server that will replay from `redo`. Fails if a file is missing or short. Blocks.
pub fn prepare(data: &OpenFolder, account: Account, redo: Lsn) -> Result<(), Error> {
    if unless_missing(OpenFolder::open(&data.join(FOLDER)))?.is_none() {
        fs::create_dir(data.join(FOLDER))?;
    }
    forget_dropped_databases(data)?;
    side_by_side(&noted_files(data)?, |(path, kind)| forget_unsynced(data, path, *kind, redo))?;
    check_lengths(data)?;
    account.give(&data.join(FOLDER))?;
    let new = uncounted_files(data)?;
    let seeded = side_by_side(&new, |(path, kind)| seed(data, account, path, *kind, redo));
    match seeded.and_then(|()| count(data, account, &new)) {
        // The server must run to make room, and the notes that there are stay true.
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(()),
        result => Ok(result?),
    }
}

/// Fails if a file is missing or short. Blocks.
pub fn check_lengths(data: &OpenFolder) -> Result<(), Error> {
    let length_of =
        |path: &Path| Ok::<_, io::Error>(unless_missing(path.symlink_metadata())?.map(|it| it.len()));
    for (path, _) in noted_files(data)? {
        let noted = Notes::pages_in(length_of(&Notes::place(&data.path(), &path))?.unwrap_or(0));
        if length_of(&data.join(&path))? < Some(least_length(&path, noted))
            && let Some(why) = judge_length(&data.path(), &path)?
        {
            return Err(Error::Damaged(why));
        }
    }
    Ok(())
}

/// Notes that the files which the server has made must exist from now on. Blocks.
pub fn count_new_files(data: &OpenFolder, account: Account) -> io::Result<()> {
    count(data, account, &uncounted_files(data)?)
}

/// Copies a file, and returns the notes that its pages have once they are durable.
pub fn copy_noting(kind: Kind, from: &mut impl Read, to: &mut impl Write) -> io::Result<Vec<u64>> {
    let (mut notes, mut page) = (Vec::new(), Vec::with_capacity(PAGE_BYTES as usize));
    loop {
        page.clear();
        let length = from.take(PAGE_BYTES).read_to_end(&mut page)?;
        to.write_all(&page)?;
        if length < PAGE_BYTES as usize {
            return Ok(notes);
        }
        notes.push(kind.note(&page) | if kind == Kind::Outcomes { SYNCED } else { 0 });
    }
}

fn forget_dropped_databases(data: &OpenFolder) -> io::Result<()> {
    let mut marks = BTreeSet::new();
    for (path, _) in noted_files(data)? {
        let mark = mark_of_drop(&data.path(), path.rsplit_once('/').expect("it lies in a folder").0);
        if mark.exists() {
            fs::remove_file(Notes::place(&data.path(), &path))?;
            marks.insert(mark);
        }
    }
    OpenFolder::open(&data.join(FOLDER))?.sync()?;
    marks.into_iter().try_for_each(fs::remove_file)
}

/// Forgets the notes whose pages a power cut may have taken.
fn forget_unsynced(data: &OpenFolder, path: &str, kind: Kind, redo: Lsn) -> io::Result<()> {
    let Some(file) = Notes::open(&data.path(), path)? else { return Ok(()) };
    let is_unsynced = |note: u64| match kind {
        Kind::Relation => note > redo.0,
        Kind::Outcomes => note != 0 && note & SYNCED == 0,
        Kind::Map | Kind::Plain => false,
    };
    let (notes, mut first) = (file.read_from(0)?, 0);
    // A stretch without notes may be a hole, which a full disk has no room to fill.
    for run in notes.split(|&note| note == 0) {
        if run.iter().copied().any(is_unsynced) {
            file.write(first, run.iter().map(|&note| if is_unsynced(note) { 0 } else { note }))?;
        }
        first += run.len() as u64 + 1;
    }
    if notes.into_iter().any(is_unsynced) { file.0.sync_data() } else { Ok(()) }
}

/// Gives the pages without notes those that fit them now.
fn seed(data: &OpenFolder, account: Account, path: &str, kind: Kind, redo: Lsn) -> io::Result<()> {
    let Some(file) = data.file(path, File::options().read(true))? else { return Ok(()) };
    file.sync_data()?;
    let mut notes = copy_noting(kind, &mut BufReader::with_capacity(READ_BYTES, file), &mut io::sink())?;
    if kind == Kind::Relation {
        // Replay takes these pages back to earlier versions.
        notes.iter_mut().filter(|note| **note > redo.0).for_each(|note| *note = 0);
    }
    notes_for(data, account, path)?.map_or(Ok(()), |file| file.fill(&notes))
}

fn count(data: &OpenFolder, account: Account, files: &[(String, Kind)]) -> io::Result<()> {
    let folders = files.iter().flat_map(|(path, _)| Path::new(path).ancestors().skip(1));
    for folder in BTreeSet::from_iter(folders) {
        unless_missing(OpenFolder::open(&data.path().join(folder)))?.map(|it| it.sync()).transpose()?;
    }
    files.iter().try_for_each(|(path, _)| {
        holding_lengths(&data.path(), || match unless_missing(data.join(path).symlink_metadata())? {
            // The server has removed it, or has yet to fill it.
            None => Ok(()),
            Some(file) if file.len() < least_length(path, 0) => Ok(()),
            Some(_) => notes_for(data, account, path)?.map_or(Ok(()), |notes| notes.count()),
        })
    })
}

fn notes_for(data: &OpenFolder, account: Account, path: &str) -> io::Result<Option<Notes>> {
    if let Some(notes) = Notes::open(&data.path(), path)? {
        return Ok(Some(notes));
    }
    // The server must never meet a file that is not its own yet, nor lose one that it has just made.
    let draft = tempfile::NamedTempFile::new_in(data.join(FOLDER))?;
    account.give_open(draft.as_file())?;
    match draft.persist_noclobber(Notes::place(&data.path(), path)) {
        Err(failure) if failure.error.kind() == ErrorKind::AlreadyExists => Notes::open(&data.path(), path),
        file => Ok(Some(Notes(file?))),
    }
}

pub(super) fn noted_files(data: &OpenFolder) -> io::Result<Vec<(String, Kind)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(data.join(FOLDER))? {
        let path = Notes::subject(&entry?.file_name().to_string_lossy());
        files.extend(Kind::of(&path).map(|kind| (path, kind)));
    }
    Ok(files)
}

fn uncounted_files(data: &OpenFolder) -> io::Result<Vec<(String, Kind)>> {
    let (mut files, mut folders) = (Vec::new(), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        for entry in unless_missing(fs::read_dir(data.join(&folder)))?.into_iter().flatten() {
            let entry = entry?;
            let path = format!("{folder}{}", entry.file_name().to_string_lossy());
            if unless_missing(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                folders.extend((path != FOLDER).then(|| path + "/"));
            } else if let Some(kind) = Kind::of(&path)
                && !Notes::open(&data.path(), &path)?.map_or(Ok(false), |notes| notes.is_counted())?
                && !is_unlogged(&data.path(), &path)
            {
                files.push((path, kind));
            }
        }
    }
    Ok(files)
}
