//! Dropping old backups, and the log that only they needed.
//!
//! Whole backups are dropped from the oldest on, and the log is cut at the oldest that stays. So every position from
//! that backup on can be restored as before.

use std::collections::BTreeSet;
use std::time::Duration;

use synod_types::{Position, Timestamp};

use crate::archive::{BACKUPS, LOG};
use crate::segment::Segment;
use crate::{Archive, Backup, Catalog, Error, Result};

/// What must stay restorable. The newest backup always does.
#[derive(Clone, Copy, Debug)]
pub enum Keep {
    /// The newest so many backups, and all that follows them.
    Backups(usize),
    /// Every point in this much of the past, which takes one backup from before it.
    Window(Duration),
}

/// What was dropped.
pub struct Pruned {
    /// How many backups.
    pub backups: usize,
    /// How many files, including any that an interrupted command had left.
    pub files: usize,
    /// What stays.
    pub catalog: Catalog,
}

/// Drops what `keep` does not cover. It refuses if the oldest backup that would stay lacks a file.
pub async fn prune(archive: &Archive, keep: Keep) -> Result<Pruned> {
    // A backup is entered in the catalog before its files are written. So with the listing first, a file that the
    // catalog does not know is not of one that has just begun.
    let backup_files = BTreeSet::from_iter(archive.place.list(BACKUPS).await?);
    let log_files = archive.place.list(LOG).await?;
    let before = archive.catalog().await?;
    let catalog = match oldest_kept(&before, keep) {
        Some(oldest) => {
            require_files(archive, oldest).await?;
            archive.update(|catalog| drop_before(catalog, oldest)).await?
        }
        None => before.clone(),
    };

    let folders: Vec<_> = catalog.backups.iter().map(|backup| backup.folder() + "/").collect();
    let start = catalog.log.first().map_or(Position(0), |stretch| stretch.after);
    let unused = backup_files
        .into_iter()
        .filter(|file| is_backup_file(file) && !folders.iter().any(|it| file.starts_with(it)));
    let old =
        log_files.into_iter().filter(|file| Segment::parse(file).is_some_and(|it| it.through.0 <= start));
    let files: Vec<_> = unused.chain(old).collect();
    let backups = before.backups.iter().filter(|it| !folders.contains(&(it.folder() + "/"))).count();
    let pruned = Pruned { backups, files: files.len(), catalog };
    archive.place.delete(files).await?;
    [BACKUPS, LOG].into_iter().for_each(|folder| archive.place.remove_stale_drafts(folder));
    Ok(pruned)
}

fn oldest_kept(catalog: &Catalog, keep: Keep) -> Option<&Backup> {
    let mut backups: Vec<_> = catalog.whole_backups().collect();
    backups.sort_by_key(|backup| (backup.position, backup.taken_at));
    let index = match keep {
        Keep::Backups(count) => backups.len().saturating_sub(count.max(1)),
        Keep::Window(window) => {
            // A checkpoint that takes long to make has commits from after it was begun.
            let is_before = |it: &&Backup| Timestamp::now().since(it.taken_at.max(it.witness.time)) >= window;
            backups.iter().rposition(is_before).unwrap_or(0)
        }
    };
    backups.get(index).copied()
}

async fn require_files(archive: &Archive, backup: &Backup) -> Result<()> {
    let held = BTreeSet::from_iter(archive.place.list(&backup.folder()).await?);
    let mut files = backup.pieces().map(|(file, _)| file).chain([backup.manifest_file()]);
    files
        .find(|file| !held.contains(file))
        .map_or(Ok(()), |file| Err(Error::Missing(archive.place.describe(&file))))
}

fn drop_before(catalog: &mut Catalog, oldest: &Backup) {
    catalog.backups.retain(|it| (it.position, it.taken_at) >= (oldest.position, oldest.taken_at));
    // The last stretch stays even if it ends before the backup, since an archiver goes on from there.
    let last = catalog.log.pop();
    catalog.log.retain(|stretch| stretch.through() > oldest.position);
    catalog.log.extend(last);
    if let Some(first) = catalog.log.first_mut() {
        first.after = first.after.max(oldest.position.min(first.through()));
    }
}

/// Whatever else somebody keeps in the folder is left alone.
fn is_backup_file(file: &str) -> bool {
    let [_, backup, name] = file.split('/').collect::<Vec<_>>()[..] else { return false };
    let is_number = |text: &str, radix| u64::from_str_radix(text, radix).is_ok();
    backup.split_once('-').is_some_and(|(position, id)| is_number(position, 10) && is_number(id, 16))
        && (name == "manifest" || is_number(name, 10))
}
