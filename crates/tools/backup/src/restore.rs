//! Reading back a backup, and the log from there to a position.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use futures_util::{StreamExt, TryStreamExt, stream};
use synod_types::{Batch, Position, Tip};
use tokio::sync::mpsc;

use crate::archive::blocking;
use crate::meter::Meter;
use crate::pieces::{IN_FLIGHT, Tree, read_piece};
use crate::segment::Segment;
use crate::{Archive, Backup, Error, Inventory, Result, Standing};

/// The files from which one position is restored.
pub struct RestorePlan {
    archive: Archive,
    /// The rows to start from.
    pub backup: Backup,
    /// The last position to apply.
    pub position: Position,
    /// The records on the way there that are void. They are sent like any other, and must change no row.
    pub voids: BTreeSet<Position>,
    /// It starts from no rows at all, and `backup` only stands for those.
    pub is_from_founding: bool,
    segments: Vec<Segment>,
}

impl Inventory {
    /// The whole backup with that name.
    pub fn backup(&self, name: &str) -> Result<&Backup> {
        let named = self.catalog.backups.iter().find(|it| it.name() == name);
        if let Some(position) = named.and_then(|backup| self.catalog.void_in(backup)) {
            return Err(Error::Refused(format!(
                "the rows of backup {name} hold position {position}, which is void"
            )));
        }
        self.backups()
            .into_iter()
            .find(|it| it.name() == name)
            .ok_or_else(|| Error::UnknownBackup(name.into()))
    }

    /// The backups from which the log reaches `position`, the closest first. There is at least one. Those that are
    /// suspect come last, and of those the oldest first: it is the likeliest to be from before the fault.
    pub fn backups_for(&self, position: Position) -> Result<Vec<&Backup>> {
        let mut backups = self.backups();
        backups.retain(|it| it.position <= position);
        // If the closest does not reach it, no older one does.
        self.plan(backups.first().ok_or_else(|| self.not_covered(position))?, position)?;
        backups.retain(|it| position <= self.reach_of(it));
        let (suspect, others): (Vec<_>, Vec<_>) =
            backups.into_iter().partition(|it| it.standing == Standing::Suspect);
        Ok(others.into_iter().chain(suspect.into_iter().rev()).collect())
    }

    /// Plans to restore `position` from `backup`.
    pub fn plan(&self, backup: &Backup, position: Position) -> Result<RestorePlan> {
        if position < backup.position || position > self.catalog.reach_of(backup) {
            return Err(self.not_covered(position));
        }
        self.require_log(backup.position, position)?;
        let is_needed = |it: &&Segment| backup.position.max(it.after.0) < position.min(it.through.0);
        let segments = self.segments.iter().filter(is_needed).cloned().collect();
        let voids =
            self.catalog.voids.iter().copied().filter(|&it| backup.position < it && it <= position).collect();
        let (archive, backup) = (self.archive.clone(), backup.clone());
        Ok(RestorePlan { archive, backup, position, voids, is_from_founding: false, segments })
    }

    /// Plans to restore `position` from the log alone, in place of `backup`. The log must start at a founding without rows.
    pub fn plan_from_founding(&self, backup: &Backup, position: Position) -> Option<RestorePlan> {
        let plan = self.plan(&Backup { position: Position(0), ..backup.clone() }, position).ok()?;
        (position > Position(0)).then_some(RestorePlan { is_from_founding: true, ..plan })
    }

    fn not_covered(&self, position: Position) -> Error {
        Error::NotRestorable { position, held: self.describe_coverage() }
    }
}

impl RestorePlan {
    /// Writes the backup's files into the new folder `dir`. They are not made durable.
    pub async fn fetch_rows(&self, dir: &Path) -> Result<()> {
        let tree = &Tree::read(&self.archive, &self.backup).await?;
        fs::create_dir_all(dir)?;
        tree.folders.iter().try_for_each(|name| fs::create_dir_all(dir.join(name)))?;
        tree.files.iter().try_for_each(|(name, _)| File::create_new(dir.join(name)).map(drop))?;

        let fetch = async |piece| {
            let bytes = read_piece(&self.archive, &piece).await?;
            let extents = tree.extents(piece.1).into_iter();
            let targets: Vec<_> = extents.map(|it| (dir.join(&tree.files[it.file].0), it.bytes)).collect();
            let write = move || {
                let mut rest = &bytes[..];
                for (path, range) in targets {
                    let part;
                    (part, rest) = rest.split_at((range.end - range.start) as usize);
                    File::options().write(true).open(path)?.write_all_at(part, range.start)?;
                }
                Ok::<_, io::Error>(bytes.len() as u64)
            };
            Ok::<_, Error>(blocking(write).await?)
        };
        let mut meter =
            Meter::of_bytes(format!("fetching backup {}", self.backup.name()), 0, self.backup.bytes);
        let mut fetched = stream::iter(self.backup.pieces()).map(fetch).buffer_unordered(IN_FLIGHT);
        while let Some(bytes) = fetched.try_next().await? {
            meter.add(bytes);
        }
        Ok(())
    }

    /// Sends the transactions that follow the backup, for as long as they are taken. Returns the tip that the rows
    /// must have after the last one that it sent, if it sent any.
    pub async fn send_log(&self, to: mpsc::Sender<Batch>) -> Result<Option<Tip>> {
        let (start, mut tip) = (self.backup.position, None);
        let mut meter = Meter::of_transactions("replaying the log", self.position.since(start));
        // Each read is a task of its own, so that it goes on while this one waits for the engine.
        let read = |segment: Segment| {
            let archive = self.archive.clone();
            tokio::spawn(async move { segment.read(&archive).await })
        };
        let mut segments = stream::iter(self.segments.clone()).map(read).buffered(IN_FLIGHT);
        while let Some(batches) = segments.next().await {
            for batch in batches.expect("a panic ends the process")? {
                let Some(batch) = batch.split(start).1.and_then(|new| new.split(self.position).0) else {
                    continue;
                };
                let count = batch.count();
                tip = Some(batch.through());
                if to.send(batch).await.is_err() {
                    return Ok(tip);
                }
                meter.add(count);
            }
        }
        Ok(tip)
    }
}
