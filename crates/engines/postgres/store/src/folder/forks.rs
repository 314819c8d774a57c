//! The files beside a table's own, whose contents the WAL does not restore: its two maps, and the mark of an unlogged table.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use synod_postgres_shared::page_notes::is_blank;

use super::open_folder::{OpenFolder, unless_missing};
use crate::damage::{Checksums, has_right_checksum};

/// Blanks each page of a visibility map or a free space map that fails its checksum. The server must be stopped.
///
/// Most changes of those pages log no image, so one that a power cut has torn stays torn. The server takes it for blank, which
/// is always safe. But it need never write it back, and the scrub and every base backup would call it damage.
pub fn blank_torn_maps(data: &OpenFolder, checksums: Checksums) -> io::Result<()> {
    let mut page = vec![0; checksums.page_bytes];
    for (folder, name) in named(data, &["_vm", "_fsm"])? {
        let path = format!("{folder}/{name}");
        let Some(first) = checksums.first_page_of(&name) else { continue };
        let Some(file) = data.file(&path, File::options().read(true).write(true))? else { continue };
        for index in 0..file.metadata()?.len() / page.len() as u64 {
            let at = index * page.len() as u64;
            file.read_exact_at(&mut page, at)?;
            if !is_blank(&page) && !has_right_checksum(&page, first + index as u32) {
                tracing::warn!(
                    "page {index} of the map `{path}` is torn, and is left for a vacuum to make anew"
                );
                page.fill(0);
                file.write_all_at(&page, at)?;
                file.sync_data()?;
            }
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
