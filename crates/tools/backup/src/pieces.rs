//! How a backup is stored: a checkpoint's files are put end to end, and cut into pieces of one size.
//!
//! So a table of a terabyte and a thousand small files are stored alike, each piece is written with one request, and
//! a listing tells exactly where to resume.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use synod_runtime::Manifest;
use synod_types::Position;

use crate::archive::BACKUPS;
use crate::{Archive, Backup, Result};

/// How many files are read or written at once. It hides the round trips to S3, and with the size of a piece or a
/// segment it bounds the memory of every command.
pub(crate) const IN_FLIGHT: usize = 4;

/// The files of a backup. This is the archive's own format, apart from how stores keep and send a [`Manifest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Tree {
    pub folders: Vec<String>,
    pub files: Vec<(String, u64)>,
}

/// The part of one file that lies in one piece.
pub(crate) struct Extent {
    /// The file's index in the [`Tree`].
    pub file: usize,
    pub bytes: Range<u64>,
}

impl Tree {
    pub fn of(manifest: &Manifest) -> Self {
        Self { folders: manifest.folders.clone(), files: manifest.files.clone() }
    }

    pub async fn read(archive: &Archive, backup: &Backup) -> Result<Self> {
        let Self { folders, files } = archive.read_json(&backup.manifest_file()).await?;
        let manifest = Manifest { id: backup.checkpoint, position: backup.position, folders, files };
        if !manifest.has_plain_names() || manifest.bytes() != backup.bytes || backup.piece_bytes == 0 {
            return Err(archive.damaged(&backup.manifest_file(), "it does not describe this backup"));
        }
        Ok(Self::of(&manifest))
    }

    /// What the bytes of `piece` are, in order.
    pub fn extents(&self, piece: Range<u64>) -> Vec<Extent> {
        let (mut extents, mut start) = (Vec::new(), 0);
        for (file, &(_, size)) in self.files.iter().enumerate() {
            let (from, to) = (piece.start.max(start), piece.end.min(start + size));
            if from < to {
                extents.push(Extent { file, bytes: from - start..to - start });
            }
            start += size;
        }
        extents
    }
}

impl Backup {
    pub(crate) fn folder(&self) -> String {
        format!("{BACKUPS}/{}", self.name())
    }

    pub(crate) fn manifest_file(&self) -> String {
        format!("{}/manifest", self.folder())
    }

    /// The name of each piece, and where it lies among the backup's bytes.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = (String, Range<u64>)> {
        let starts = (0..self.bytes).step_by(self.piece_bytes.max(1) as usize).enumerate();
        starts.map(|(index, start)| {
            (format!("{}/{index:08}", self.folder()), start..self.bytes.min(start + self.piece_bytes))
        })
    }
}

pub(crate) async fn read_piece(archive: &Archive, (file, range): &(String, Range<u64>)) -> Result<Vec<u8>> {
    let bytes = archive.read(file).await?;
    if bytes.len() as u64 != range.end - range.start {
        return Err(archive.damaged(file, "it is not of the size that the catalog gives"));
    }
    Ok(bytes)
}

/// The position of the backup that `file` belongs to. Whatever else somebody keeps in the folder has none: its name must be
/// just as a backup spells it.
pub(crate) fn position_of(file: &str) -> Option<Position> {
    let [_, backup, name] = file.split('/').collect::<Vec<_>>()[..] else { return None };
    let (position, id) = backup.split_once('-')?;
    let (position, id) = (position.parse::<u64>().ok()?, u64::from_str_radix(id, 16).ok()?);
    let name = name.parse::<u64>().map_or("manifest".into(), |piece| format!("{piece:08}"));
    (file == format!("{BACKUPS}/{position}-{id:016x}/{name}")).then_some(Position(position))
}
