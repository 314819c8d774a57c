//! Looking for an archive's lost and damaged files. Each check adds to the [problems](Inventory::problems), and takes
//! what needs those files out of the [coverage](Inventory::coverage).

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use synod_types::Position;

use crate::meter::Meter;
use crate::pieces::{IN_FLIGHT, Tree, read_piece};
use crate::segment::Segment;
use crate::{Backup, Error, Inventory, Result};

impl Inventory {
    /// Looks whether all of the backups' files are there, and reads none.
    pub async fn list_backups(&mut self) -> Result<()> {
        for backup in self.catalog.whole_backups() {
            let held = BTreeSet::from_iter(self.archive.place.list(&backup.folder()).await?);
            let mut files = backup.pieces().map(|(file, _)| file).chain([backup.manifest_file()]);
            if let Some(file) = files.find(|file| !held.contains(file)) {
                self.problems.push(Error::Missing(self.archive.place.describe(&file)));
                self.incomplete.push(backup.name());
            }
        }
        Ok(())
    }

    /// Reads all of a backup's files, and checks their checksums.
    pub async fn read_backup(&mut self, backup: &Backup) {
        let archive = &self.archive;
        let mut problems = Vec::from_iter(Tree::read(archive, backup).await.err());
        let mut meter = Meter::of_bytes(format!("reading backup {}", backup.name()), 0, backup.bytes);
        let read = async |piece| (read_piece(archive, &piece).await.err(), piece.1);
        let mut reads = stream::iter(backup.pieces()).map(read).buffered(IN_FLIGHT);
        while let Some((problem, bytes)) = reads.next().await {
            problems.extend(problem);
            meter.add(bytes.end - bytes.start);
        }
        if !problems.is_empty() {
            self.incomplete.push(backup.name());
        }
        self.problems.extend(problems);
    }

    /// Reads the segments that hold any of the log after `start`, and checks their checksums.
    pub async fn read_log(&mut self, start: Position) {
        let segments: Vec<_> = self.segments.iter().filter(|it| it.through.0 > start).collect();
        let count = |segment: &Segment| segment.through.0.since(segment.after.0);
        let mut meter = Meter::of_transactions("reading the log", segments.iter().map(|it| count(it)).sum());
        let read = async |segment: &Segment| (segment.read(&self.archive).await.err(), segment.clone());
        let mut reads = stream::iter(segments).map(read).buffered(IN_FLIGHT);
        while let Some((problem, segment)) = reads.next().await {
            if let Some(problem) = problem {
                self.problems.push(problem);
                self.holes.push((segment.after.0.next(), segment.through.0));
            }
            meter.add(count(&segment));
        }
    }
}
