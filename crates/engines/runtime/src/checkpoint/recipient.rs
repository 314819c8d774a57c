//! The receiving end of a checkpoint transfer. A file takes its real name only once it is whole, checked and
//! durable. Until then it lies in `parts/` under its number in the manifest, since its own name may be as long
//! as the file system allows.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use synod_net::{Connection, Credentials, dial};
use synod_types::{DiskSpace, MemberId, Position};
use tokio::sync::mpsc;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3;

use super::{
    CheckpointDir, Manifest, NO_ROWS, Piece, Request, STOPPED_COPY, TransferError, hash_next, receive,
};
use crate::error::blocking;
use crate::port::protocol::Call;
use crate::progress::Meter;
use crate::state::{Rebuild, State};
use crate::{Engine, Error, Fault, folder};

/// Starting over with another donor throws away what has been fetched. So an unreachable donor is waited for
/// about as long as fetching that again would take at a gigabit: at least long enough for a process to
/// restart, and at most for a machine to reboot.
const BYTES_PER_SECOND: u64 = 100_000_000;
const MIN_WAIT_FOR_DONOR: Duration = Duration::from_secs(5);
const MAX_WAIT_FOR_DONOR: Duration = Duration::from_secs(10 * 60);
const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// How much is written between fsyncs, so that none is long enough to hold up a log node on the same disk.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

/// How often a disk that has no room for the checkpoint is measured again.
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Names the member that the checkpoint in `incoming/` comes from. A transfer without this file starts anew, so
/// its name changes whenever the layout of `incoming/` does.
const DONOR_FILE: &str = "source";

/// The folder in `incoming/` for files that are not whole yet.
const PARTS: &str = "parts";

/// One attempt to get a checkpoint.
pub(crate) struct Recipient<'a, E: Engine> {
    pub credentials: &'a Credentials,
    pub state: &'a State<E>,
    pub incoming: PathBuf,
    pub measure_disk: &'a dyn Fn() -> Option<DiskSpace>,
    /// A checkpoint below this is of no use: the log cannot go on from it.
    pub oldest: Position,
}

/// How such an attempt has ended.
pub(crate) enum Fetched {
    /// With a complete checkpoint in this folder.
    Checkpoint(PathBuf),
    /// With none, though a donor may have rows to send later.
    NotYet,
    /// With the word of every donor that it has none, or no better copy.
    NobodyHasRows,
}

enum Failure {
    /// The donor may be back soon, with the same checkpoint.
    Unreachable(String),
    /// This donor is of no use for now.
    Declined(String),
    /// The recipient's own disk failed.
    Disk(io::Error),
}

impl From<synod_net::Error> for Failure {
    fn from(error: synod_net::Error) -> Self {
        Self::Unreachable(error.to_string())
    }
}

impl From<TransferError> for Failure {
    fn from(error: TransferError) -> Self {
        match error {
            TransferError::Unreachable(error) => error.into(),
            TransferError::Declined(why) => Self::Declined(why),
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl<E: Engine> Recipient<'_, E> {
    /// Tries each of `donors` in turn.
    pub async fn fetch(&self, mut donors: Vec<(MemberId, String)>) -> Result<Fetched, Error> {
        let begun_with = folder::load::<MemberId>(&self.incoming.join(DONOR_FILE))?;
        if donors.is_empty() {
            tracing::warn!("the log cannot bring the rows up to date, and no other member has any to send");
        }
        let primary = self.state.view.borrow().as_ref().and_then(|view| view.primary);
        // By chance among equals, so that no one donor is always asked first.
        donors.shuffle(&mut rand::rng());
        donors.sort_by_key(|&(id, _)| (Some(id) != begun_with, Some(id) == primary));
        let mut may_have_rows = false;
        for (donor, address) in donors {
            match self.fetch_with_retries(donor, &address).await {
                Ok(()) => return Ok(Fetched::Checkpoint(self.dir().files())),
                Err(Failure::Disk(error)) => return Err(error.into()),
                Err(Failure::Unreachable(why)) => {
                    tracing::warn!("no checkpoint from member {donor}: {why}");
                    may_have_rows = true;
                }
                Err(Failure::Declined(why)) => {
                    tracing::warn!("no checkpoint from member {donor}: {why}");
                    let is_no_better = why == STOPPED_COPY && *self.state.has_stopped_copy.lock();
                    may_have_rows |= why != NO_ROWS && !is_no_better;
                }
            }
        }
        *self.state.no_donor_at.lock() = Some(self.state.engine().position());
        Ok(if may_have_rows { Fetched::NotYet } else { Fetched::NobodyHasRows })
    }

    async fn fetch_with_retries(&self, donor: MemberId, address: &str) -> Result<(), Failure> {
        let (mut done, mut advanced) = (0, Instant::now());
        loop {
            let why = match self.fetch_from(donor, address).await {
                Err(Failure::Unreachable(why)) => why,
                settled => return settled,
            };
            let Some(manifest) = self.begun_with(donor)? else { return Err(Failure::Unreachable(why)) };
            let held = self.bytes_held(&manifest);
            if std::mem::replace(&mut done, held) < held {
                advanced = Instant::now();
            }
            let limit =
                Duration::from_secs(done / BYTES_PER_SECOND).clamp(MIN_WAIT_FOR_DONOR, MAX_WAIT_FOR_DONOR);
            if advanced.elapsed() > limit {
                return Err(Failure::Unreachable(why));
            }
            sleep(REDIAL_AFTER).await;
        }
    }

    async fn fetch_from(&self, donor: MemberId, address: &str) -> Result<(), Failure> {
        let begun = self.begun_with(donor)?;
        let mut connection = dial(self.credentials, address, Some(donor), &Call::Checkpoint, None).await?;
        connection.sender.post(&Request::Open { resume: begun.as_ref().map(|manifest| manifest.id) });
        let manifest: Manifest = receive(&mut connection).await?;
        if manifest.position < self.oldest || !manifest.has_plain_names() {
            connection.sender.post(&Request::Done);
            return Err(Failure::Declined(format!(
                "the log cannot go on from position {}",
                manifest.position
            )));
        }
        if begun.as_ref() != Some(&manifest) {
            self.begin(donor, manifest.clone()).await?;
        }
        let (total, held) = (manifest.bytes(), self.bytes_held(&manifest));
        tracing::info!(
            "the log cannot bring the rows to position {}: fetching a checkpoint at position {} from \
             member {donor}, with {held} of {total} bytes here already",
            self.oldest,
            manifest.position,
        );
        let mut meter = Meter::of(total);
        meter.set_left(total.saturating_sub(held));
        *self.state.no_donor_at.lock() = None;
        *self.state.rebuild.lock() = Some(Rebuild::new(manifest.position, meter));
        let (mut fetched, mut unsynced) = (Vec::new(), 0);
        for (index, (name, size)) in manifest.files.iter().enumerate() {
            let path = self.dir().files().join(name);
            if !path.exists() {
                self.wait_for_room().await;
                self.fetch_file(&mut connection, index, &path, *size).await?;
                fetched.push((self.part(index), path));
                unsynced += size;
            }
            if unsynced >= SYNC_EVERY_BYTES || fetched.len() == folder::SIDE_BY_SIDE {
                complete(std::mem::take(&mut fetched)).await?;
                unsynced = 0;
            }
        }
        complete(fetched).await?;
        let scrubbed = self.scrub(&manifest).await;
        connection.sender.post(&Request::Done);
        scrubbed?;
        Ok(self.state.provenance.mark_as_copy(&self.dir().files(), manifest.position, donor)?)
    }

    /// Waits until the disk can take all that is left to fetch. Half a checkpoint is of no use, and filling
    /// the disk with it would stop the store, and also a log node that shares the disk.
    async fn wait_for_room(&self) {
        loop {
            let disk = (self.measure_disk)();
            {
                let mut rebuild = self.state.rebuild.lock();
                let Rebuild { meter, lacks_room, .. } = rebuild.as_mut().expect("a transfer is under way");
                let left = meter.left();
                let has_room = disk.is_none_or(|disk| disk.after_writing(left).allows_catching_up());
                let was_waiting = std::mem::replace(lacks_room, !has_room);
                if has_room {
                    return;
                } else if !was_waiting {
                    tracing::warn!(
                        "the disk cannot take {left} more bytes of the checkpoint: waiting for room"
                    );
                }
            }
            sleep(MEASURE_AGAIN_AFTER).await;
        }
    }

    /// The checksums of the transfer cannot show damage that the donor's files had already. Once
    /// installed, such rows would count as a second copy of the data.
    async fn scrub(&self, manifest: &Manifest) -> Result<(), Failure> {
        tracing::info!("the checkpoint has arrived; reading it through before it is used");
        let (dir, (read, mut progress)) = (self.dir(), mpsc::unbounded_channel());
        let scrubbing = blocking(move || {
            match E::scrub_checkpoint(&dir.files(), &mut |bytes| read.send(bytes).is_ok()) {
                Ok(()) => Ok(()),
                Err(Fault::Corrupt(why)) => {
                    dir.clear()?;
                    Err(Failure::Declined(format!("its rows are damaged ({why})")))
                }
                Err(fault) => Err(io::Error::other(fault).into()),
            }
        });
        let showing = async {
            *self.state.rebuild.lock() = Some(Rebuild::new(manifest.position, Meter::of(manifest.bytes())));
            while let Some(bytes) = progress.recv().await {
                self.advance(bytes);
            }
        };
        tokio::join!(scrubbing, showing).0
    }

    fn advance(&self, bytes: u64) {
        if let Some(Rebuild { meter, .. }) = &mut *self.state.rebuild.lock() {
            meter.set_left(meter.left().saturating_sub(bytes));
        }
    }

    async fn fetch_file(
        &self,
        from: &mut Connection,
        index: usize,
        path: &Path,
        size: u64,
    ) -> Result<(), Failure> {
        let part = self.part(index);
        let file = Arc::new(File::options().create(true).read(true).append(true).open(&part)?);
        let (mut offset, reading) = (file.metadata()?.len(), file.clone());
        // The request goes first, so that both ends hash what was sent before at the same time.
        from.sender.post(&Request::Read { index, offset });
        let mut hash = Xxh3::new();
        hash = blocking(move || hash_next(&reading, offset, &mut hash).map(|()| hash)).await?;
        let checksum = loop {
            let chunk = match receive(from).await? {
                Piece::Chunk(chunk) => chunk,
                Piece::End(checksum) => break checksum,
            };
            hash.update(&chunk);
            let (file, length) = (file.clone(), chunk.len() as u64);
            let must_sync = offset / SYNC_EVERY_BYTES != (offset + length) / SYNC_EVERY_BYTES;
            blocking(move || {
                (&*file).write_all(&chunk).and_then(|()| if must_sync { file.sync_data() } else { Ok(()) })
            })
            .await?;
            offset += length;
            self.advance(length);
        };
        if (checksum, size) != (hash.digest(), offset) {
            // Most likely a part that a power cut left torn.
            fs::remove_file(&part)?;
            return Err(Failure::Unreachable(format!("{} arrived damaged", path.display())));
        }
        Ok(())
    }

    /// Makes room for a new checkpoint.
    async fn begin(&self, donor: MemberId, manifest: Manifest) -> io::Result<()> {
        let dir = self.dir();
        blocking(move || {
            dir.clear()?;
            fs::create_dir_all(dir.files())?;
            fs::create_dir(dir.0.join(PARTS))?;
            for name in &manifest.folders {
                folder::create(&dir.files().join(name))?;
            }
            folder::save(&dir.0.join(DONOR_FILE), &donor)?;
            dir.save(&manifest)
        })
        .await
    }

    /// The checkpoint that was begun with `donor`, if it is still worth finishing.
    fn begun_with(&self, donor: MemberId) -> io::Result<Option<Manifest>> {
        let is_theirs = folder::load(&self.incoming.join(DONOR_FILE))? == Some(donor);
        let is_open = is_theirs && self.dir().files().is_dir();
        Ok(self.dir().manifest()?.filter(|manifest| is_open && manifest.position >= self.oldest))
    }

    fn bytes_held(&self, manifest: &Manifest) -> u64 {
        let paths = manifest.files.iter().map(|(name, _)| self.dir().files().join(name));
        paths
            .enumerate()
            .filter_map(|(index, path)| path.metadata().or_else(|_| self.part(index).metadata()).ok())
            .map(|file| file.len())
            .sum()
    }

    /// Where the manifest's file number `index` lies until it is whole.
    fn part(&self, index: usize) -> PathBuf {
        self.incoming.join(PARTS).join(format!("{index}.part"))
    }

    fn dir(&self) -> CheckpointDir {
        CheckpointDir(self.incoming.clone())
    }
}

/// Makes each part durable, and moves it to its real path.
async fn complete(parts_and_paths: Vec<(PathBuf, PathBuf)>) -> io::Result<()> {
    blocking(move || {
        folder::side_by_side(&parts_and_paths, |(part, path)| {
            File::open(part)?.sync_all()?;
            folder::rename(part, path)
        })
    })
    .await
}
