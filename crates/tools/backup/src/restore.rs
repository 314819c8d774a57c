//! Reading back a backup, and the log from there to a position.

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
use crate::{Archive, Backup, Error, Inventory, Result};

/// The files from which one position is restored.
pub struct RestorePlan {
    archive: Archive,
    /// The rows to start from.
    pub backup: Backup,
    /// The last position to apply.
    pub position: Position,
    segments: Vec<Segment>,
}

impl Inventory {
    /// Plans to restore `position` from the backup with that `name`, or else from the one that is closest.
    pub fn plan(&self, position: Position, name: Option<&str>) -> Result<RestorePlan> {
        let catalog = &self.catalog;
        let named = || catalog.whole_backups().filter(|it| name.is_none_or(|name| it.name() == name));
        if let Some(name) = name.filter(|_| named().next().is_none()) {
            return Err(Error::UnknownBackup(name.into()));
        }
        let backup =
            named().filter(|it| catalog.reach_of(it).contains(&position)).max_by_key(|it| it.position);
        let backup =
            backup.ok_or_else(|| Error::NotRestorable { position, held: catalog.describe_restorable() })?;
        self.require_log(backup.position, position)?;
        let is_needed = |it: &&Segment| backup.position.max(it.after.0) < position.min(it.through.0);
        let segments = self.segments.iter().filter(is_needed).cloned().collect();
        Ok(RestorePlan { archive: self.archive.clone(), backup: backup.clone(), position, segments })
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
