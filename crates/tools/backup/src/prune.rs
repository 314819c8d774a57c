//! Dropping old backups, and the log that only they needed.
//!
//! Whole backups are dropped from the oldest on, and the log is cut at the oldest that stays. So every position from
//! that backup on can be restored as before. No backup is dropped until that one has been restored on trial, since
//! only the engine can tell whether its rows are sound, and whether the log fits them. It also needs [a second witness](crate::standing).

use std::fmt::Display;
use std::time::Duration;

use synod_types::{Position, Timestamp};

use crate::archive::{BACKUPS, LOG};
use crate::pieces::position_of;
use crate::segment::Segment;
use crate::{Archive, Backup, Catalog, Error, Inventory, Result, Standing};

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
}

/// What a trial has shown of the oldest backup that stays.
#[derive(Clone, Copy, PartialEq)]
pub enum Proof {
    /// What is dropped leads to its rows.
    BorneOut,
    /// It can be restored, and nothing that is dropped can say more.
    Unopposed,
    /// It has yet to be compared with the log before it, so that stays. Older backups do too, unless it is trusted without them.
    Postponed,
}

/// Drops what `keep` does not cover, if `restore` succeeds. That is given the oldest backup that stays, and the position of
/// the next, or else the last that the log reaches from it.
pub async fn prune<E: Display>(
    archive: &Archive,
    keep: Keep,
    restore: impl AsyncFnOnce(&Inventory, &Backup, Position) -> Result<Proof, E>,
) -> Result<Pruned> {
    // A backup is entered in the catalog before its files are written. So with the listing first, a file that the
    // catalog does not know is not of one that has just begun.
    let backup_files = archive.place.list(BACKUPS).await?;
    let log_files = archive.place.list(LOG).await?;
    let inventory = Inventory::read(archive.clone()).await?;
    if let Some(listed) = inventory.uncounted {
        return Err(Error::StaleCatalog(listed));
    }
    let before = &inventory.catalog;
    let Some(oldest) = oldest_kept(before, keep) else { return Ok(Pruned { backups: 0, files: 0 }) };
    let oldest = best_witnessed(&inventory, oldest);
    // A log that starts at the founding is as good as a backup.
    let has_whole_log = inventory.plan_from_founding(oldest, oldest.position).is_some();
    let mut proof = Proof::Unopposed;
    if has_whole_log || before.whole_backups().any(|backup| is_older(backup, oldest)) {
        let later = before.whole_backups().map(|backup| backup.position).filter(|it| *it > oldest.position);
        let target = later.fold(inventory.reach_of(oldest), Position::min);
        let trial = restore(&inventory, oldest, target).await;
        proof = trial.map_err(|error| Error::Unproven(format!("{error:#}")))?;
    }
    let catalog = loop {
        match archive.update(|catalog| drop_before(catalog, oldest, proof)).await {
            // The disk may be full, and no file may go while the catalog counts it.
            Err(Error::Place { .. }) if archive.place.draw_on_reserve() => {}
            updated => break updated?,
        }
    };

    // Files of later rows than the catalog knows of may be a backup that it has forgotten, so they stay.
    let newest = catalog.backups.iter().map(|backup| backup.position).max().unwrap_or_default();
    let folders: Vec<_> = catalog.backups.iter().map(|backup| backup.folder() + "/").collect();
    let is_unused = |file: &String| {
        position_of(file).is_some_and(|it| it <= newest) && !folders.iter().any(|it| file.starts_with(it))
    };
    let start = catalog.log.first().map_or(Position(0), |stretch| stretch.after);
    let is_old = |file: &String| Segment::parse(file).is_some_and(|it| it.through.0 <= start);
    let files: Vec<_> =
        backup_files.into_iter().filter(is_unused).chain(log_files.into_iter().filter(is_old)).collect();
    let backups = before.backups.iter().filter(|it| !folders.contains(&(it.folder() + "/"))).count();
    let pruned = Pruned { backups, files: files.len() };
    archive.place.delete(files).await?;
    archive.place.fill_reserve();
    archive.place.remove_stale_drafts(BACKUPS, |file| position_of(file).is_some());
    archive.place.remove_stale_drafts(LOG, |file| Segment::parse(file).is_some());
    Ok(pruned)
}

fn oldest_kept(catalog: &Catalog, keep: Keep) -> Option<&Backup> {
    let mut backups: Vec<_> = catalog.whole_backups().collect();
    backups.sort_by_key(|backup| (backup.position, backup.taken_at));
    let index = match keep {
        Keep::Backups(count) => backups.len().saturating_sub(count.max(1)),
        Keep::Window(window) => {
            // A checkpoint that takes long to make has commits from after it was begun.
            let is_before = |it: &&Backup| {
                let confirmed = it.confirmed_from.map(|from| from.by).unwrap_or_default();
                Timestamp::now().since(it.taken_at.max(it.witness.time).max(confirmed)) >= window
            };
            backups.iter().rposition(is_before).unwrap_or(0)
        }
    };
    backups.get(index).copied()
}

/// The oldest backup to keep. That is `wanted`, unless nothing can vouch for its rows and an older one stands better.
fn best_witnessed<'a>(inventory: &'a Inventory, wanted: &'a Backup) -> &'a Backup {
    let standing = |backup: &Backup| match backup.is_trusted_at(inventory.reach_of(backup)) {
        true => Standing::Confirmed,
        false => backup.standing.min(Standing::Unconfirmed),
    };
    if inventory.witnesses_of(wanted).iter().any(|it| it.is_trusted_at(wanted.position)) {
        return wanted;
    }
    let mut older = inventory.backups();
    older.retain(|it| is_older(it, wanted));
    let better =
        older.iter().rev().filter(|it| standing(it) > standing(wanted)).max_by_key(|it| standing(it));
    let Some(kept) = better.or(older.last().filter(|_| standing(wanted) == Standing::Suspect)) else {
        return wanted;
    };
    tracing::warn!(
        "backup {} stays, since no other member has confirmed backup {}",
        kept.name(),
        wanted.name()
    );
    kept
}

fn is_older(backup: &Backup, other: &Backup) -> bool {
    (backup.position, backup.taken_at) < (other.position, other.taken_at)
}

fn drop_before(catalog: &mut Catalog, oldest: &Backup, proof: Proof) {
    if proof != Proof::Postponed || oldest.is_trusted_at(oldest.position) {
        catalog.backups.retain(|it| !is_older(it, oldest));
    }
    if proof == Proof::Postponed {
        return;
    }
    if let Some(kept) = catalog.backups.iter_mut().find(|it| it.name() == oldest.name()) {
        kept.is_borne_out |= proof == Proof::BorneOut;
    }
    // The last stretch stays even if it ends before the backup, since an archiver goes on from there.
    let last = catalog.log.pop();
    catalog.log.retain(|stretch| stretch.through() > oldest.position);
    catalog.log.extend(last);
    if let Some(first) = catalog.log.first_mut() {
        first.after = first.after.max(oldest.position.min(first.through()));
    }
}
