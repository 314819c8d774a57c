//! What a recipient does with a file besides receiving it: writing, checking, syncing and naming it. All of that runs on
//! other threads, so that the link stays busy.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use xxhash_rust::xxh3::Xxh3;

use super::hash_next;
use crate::error::blocking;
use crate::{Fault, folder};

/// How much is written between fsyncs, so that none is long enough to hold up a log node on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

/// How many groups of files are checked at once. When that many are under way, the transfer waits for the oldest.
const CHECKS_AT_ONCE: usize = 4;

/// Writes `chunks` after the first `offset` bytes of `file`. Returns the checksum and the size of the whole. Blocks.
pub(super) fn write(
    file: &File,
    mut offset: u64,
    mut chunks: mpsc::Receiver<Bytes>,
) -> io::Result<(u64, u64)> {
    let mut hash = Xxh3::new();
    hash_next(file, offset, &mut hash)?;
    std::thread::scope(|scope| {
        let mut syncing = None;
        let wait = |sync: Option<std::thread::ScopedJoinHandle<'_, _>>| {
            sync.map_or(Ok(()), |sync| sync.join().expect("a sync does not panic"))
        };
        while let Some(chunk) = chunks.blocking_recv() {
            hash.update(&chunk);
            file.write_all_at(&chunk, offset)?;
            let end = offset + chunk.len() as u64;
            if offset / SYNC_EVERY_BYTES != end / SYNC_EVERY_BYTES {
                wait(syncing.take())?;
                syncing = Some(std::thread::Builder::new().spawn_scoped(scope, || file.sync_data())?);
            }
            offset = end;
        }
        wait(syncing).map(|()| (hash.digest(), offset))
    })
}

/// A file that has arrived whole.
pub(super) struct Part {
    /// Its name in the manifest.
    pub name: String,
    /// Where it lies until it has been checked.
    pub path: PathBuf,
    pub size: u64,
}

/// The parts that do not have their real names yet. Small ones are handled in groups, so that they share their syncs.
/// Dropping this leaves them as parts, which the next attempt checks again.
pub(super) struct Unchecked {
    files: PathBuf,
    check: fn(&str, &Path) -> Result<(), Fault>,
    group: Vec<Part>,
    checks: VecDeque<JoinHandle<Result<Vec<Part>, CheckError>>>,
}

/// Why a part did not get its real name.
pub(super) enum CheckError {
    Engine(Fault),
    Disk(io::Error),
}

impl Unchecked {
    /// Parts that pass `check` are moved into the folder `files`.
    pub fn new(files: PathBuf, check: fn(&str, &Path) -> Result<(), Fault>) -> Self {
        Self { files, check, group: Vec::new(), checks: VecDeque::new() }
    }

    pub async fn push(&mut self, part: Part) -> Result<(), CheckError> {
        self.group.push(part);
        let bytes: u64 = self.group.iter().map(|part| part.size).sum();
        if bytes >= SYNC_EVERY_BYTES || self.group.len() == folder::SIDE_BY_SIDE {
            self.start_check();
        }
        while self.checks.len() >= CHECKS_AT_ONCE || self.checks.front().is_some_and(JoinHandle::is_finished)
        {
            self.name_oldest().await?;
        }
        Ok(())
    }

    /// Waits until every part has its real name.
    pub async fn finish(mut self) -> Result<(), CheckError> {
        self.start_check();
        while !self.checks.is_empty() {
            self.name_oldest().await?;
        }
        Ok(())
    }

    fn start_check(&mut self) {
        let (group, check) = (std::mem::take(&mut self.group), self.check);
        self.checks.push_back(spawn_blocking(move || {
            folder::side_by_side(&group, |part| File::open(&part.path)?.sync_all())
                .map_err(CheckError::Disk)?;
            group.iter().try_for_each(|part| check(&part.name, &part.path)).map_err(CheckError::Engine)?;
            Ok(group)
        }));
    }

    /// The check does not rename the parts itself. It may outlive this attempt, and by then their paths can belong to
    /// another checkpoint.
    async fn name_oldest(&mut self) -> Result<(), CheckError> {
        let oldest = self.checks.pop_front().expect("a check is under way");
        let group = oldest.await.map_err(|error| CheckError::Disk(error.into()))??;
        let files = self.files.clone();
        let rename = move |part: &Part| folder::rename(&part.path, &files.join(&part.name));
        blocking(move || folder::side_by_side(&group, rename)).await.map_err(CheckError::Disk)
    }
}
