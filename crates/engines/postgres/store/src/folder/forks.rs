//! The files whose contents the WAL does not restore: a table's two maps, the mark of an unlogged table, and unfinished builds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use synod_postgres_shared::page_notes::{FOLDER, Kind, Notes, is_blank, is_unlogged};

use super::open_folder::{OpenFolder, unless_missing};
use crate::damage::{Checksums, has_right_checksum};

/// Blanks each page of a visibility map or a free space map that fails its checksum. The server must be stopped.
///
/// Most changes of those pages log no image, so one that a power cut has torn stays torn. The server takes it for blank, which
/// is always safe. But it need never write it back, and the scrub and every base backup would call it damage.
pub fn blank_torn_maps(data: &OpenFolder, checksums: Checksums) -> io::Result<()> {
    for (folder, name) in named(data, &["_vm", "_fsm"])? {
        blank_torn(data, checksums, (&folder, &name), &[], |_| true)?;
    }
    Ok(())
}

/// Blanks the torn pages of the tables and indexes that a primary was building as it stopped. Their notes must be as it left them.
///
/// A build writes pages before their WAL is chosen, so no replay mends those. The server never reads them again, but the scrub and
/// every base backup would call them damage. A page gets its note once the WAL describes it: as it is written from a buffer with an
/// LSN, or as a build that went past the buffers commits.
pub fn blank_torn_builds(data: &OpenFolder, checksums: Checksums) -> io::Result<()> {
    if !fs::exists(data.join(FOLDER))? {
        return Ok(());
    }
    for (folder, name) in named(data, &[""])? {
        let path = format!("{folder}/{name}");
        if Kind::of(&path) == Some(Kind::Relation) && !is_unlogged(&data.path(), &path) {
            let notes = Notes::open(&data.path(), &path)?.map_or(Ok(Vec::new()), |it| it.read_from(0))?;
            let has_none = notes.iter().all(|&note| note == 0);
            let is_unfinished = |page: &[u8]| has_none || Kind::Relation.note(page) <= 1;
            blank_torn(data, checksums, (&folder, &name), &notes, is_unfinished)?;
        }
    }
    Ok(())
}

/// Durably blanks each page of a file that has none of the `notes`, fails its checksum, and `is_spare`.
fn blank_torn(
    data: &OpenFolder,
    checksums: Checksums,
    (folder, name): (&str, &str),
    notes: &[u64],
    is_spare: impl Fn(&[u8]) -> bool,
) -> io::Result<()> {
    let (path, mut page) = (format!("{folder}/{name}"), vec![0; checksums.page_bytes]);
    let Some(first) = checksums.first_page_of(name) else { return Ok(()) };
    let Some(file) = data.file(&path, File::options().read(true).write(true))? else { return Ok(()) };
    let pages = 0..file.metadata()?.len() / page.len() as u64;
    for index in pages.filter(|&index| notes.get(index as usize).is_none_or(|&note| note == 0)) {
        let at = index * page.len() as u64;
        file.read_exact_at(&mut page, at)?;
        if !is_blank(&page) && !has_right_checksum(&page, first + index as u32) && is_spare(&page) {
            tracing::warn!(
                "page {index} of `{path}` is torn, and is blanked since the server can do without it"
            );
            page.fill(0);
            file.write_all_at(&page, at)?;
            file.sync_data()?;
        }
    }
    Ok(())
}

/// Removes the drafts of file maps that a deposed primary has left. The server's tools take their names for damage.
pub fn remove_drafts(data: &OpenFolder) -> io::Result<()> {
    named(data, &[".map.tmp"])?.iter().try_for_each(|(folder, name)| data.remove(&format!("{folder}/{name}")))
}

/// The OIDs of the databases that may have unlogged tables or sequences.
pub fn databases_with_unlogged(data: &OpenFolder) -> io::Result<BTreeSet<u32>> {
    let marks = named(data, &["_init"])?;
    Ok(marks.iter().filter_map(|(folder, _)| folder.strip_prefix("base/")?.parse().ok()).collect())
}

/// The folder and the name of each file of one of these `forks`.
fn named(data: &OpenFolder, forks: &[&str]) -> io::Result<Vec<(String, String)>> {
    let (mut folders, mut found) = (vec!["global".to_owned(), "base".to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        for entry in unless_missing(fs::read_dir(data.join(&folder)))?.into_iter().flatten() {
            let entry = entry?;
            let (name, kind) = (entry.file_name().to_string_lossy().into_owned(), entry.file_type()?);
            if kind.is_dir() && name.parse::<u32>().is_ok() {
                folders.push(format!("{folder}/{name}"));
            } else if kind.is_file() && forks.iter().any(|fork| name.contains(fork)) {
                found.push((folder.clone(), name));
            }
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which pages are blanked of a file whose pages all fail their checksum, and have these LSNs and notes.
    fn blanked(pages: &[(u32, u64)], has_folder: bool) -> Vec<bool> {
        let folder = tempfile::tempdir().unwrap();
        let page = |&(lsn, _): &(u32, u64)| [&[0; 4][..], &lsn.to_ne_bytes(), &[0; 2], &[7; 8182]].concat();
        fs::create_dir(folder.path().join("global")).unwrap();
        fs::write(folder.path().join("global/5"), Vec::from_iter(pages.iter().flat_map(page))).unwrap();
        if has_folder {
            fs::create_dir(folder.path().join(FOLDER)).unwrap();
            let notes = Notes::create(folder.path(), "global/5").unwrap().unwrap();
            notes.write(0, pages.iter().map(|&(_, note)| note)).unwrap();
        }
        let checksums = Checksums { page_bytes: 8192, pages_per_file: 100 };
        blank_torn_builds(&OpenFolder::open(folder.path()).unwrap(), checksums).unwrap();
        fs::read(folder.path().join("global/5")).unwrap().chunks(8192).map(is_blank).collect()
    }

    #[test]
    fn only_a_page_that_the_wal_has_never_described_is_blanked() {
        assert_eq!(blanked(&[(0, 0), (90, 0)], true), [true, true]);
        assert_eq!(blanked(&[(0, 0), (90, 0), (0, 90), (90, 90)], true), [true, false, false, false]);
        assert_eq!(blanked(&[(0, 0)], false), [false], "these rows have never had notes");
    }
}
