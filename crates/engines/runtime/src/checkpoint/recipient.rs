//! The receiving end of a checkpoint transfer. A file takes its real name only once it is whole, checked and
//! durable. Until then it lies in `parts/` under its number in the manifest, since its own name may be as long
//! as the file system allows.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use synod_net::{Connection, Credentials, dial};
use synod_types::{DiskSpace, MemberId, MemberKind, Position};
use tokio::sync::mpsc;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3;

use super::parts::{self, CheckError, Part, Unchecked};
use super::streaming::StreamReader;
use super::{
    ASK_FOR_STREAM, CheckpointDir, Manifest, NO_ROWS, Piece, QUEUED_CHUNKS, Request, STOPPED_COPY,
    TransferError, receive,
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

/// How often a disk that has no room for the checkpoint is measured again.
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Names the member that the checkpoint in `incoming/` comes from. A transfer without this file starts anew, so
/// its name changes whenever the layout of `incoming/` does.
const DONOR_FILE: &str = "sender";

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
    /// The donor's files were damaged before they were sent, which the transfer's checksums cannot show. Once installed,
    /// such rows would count as a second copy of the data.
    Damaged(String),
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

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Corrupt(why) => Self::Damaged(format!("its rows are damaged ({why})")),
            fault => Self::Disk(io::Error::other(fault)),
        }
    }
}

impl From<CheckError> for Failure {
    fn from(error: CheckError) -> Self {
        match error {
            CheckError::Engine(fault) => fault.into(),
            CheckError::Disk(error) => error.into(),
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

impl<E: Engine> Recipient<'_, E> {
    /// Tries each of `donors` in turn. No comparison vouches for a standby's rows, so one is asked only if no full member has
    /// any, or those that may have some have sent none for longer than a reboot takes. `awaited_since` carries that from
    /// one attempt to the next.
    pub async fn fetch(
        &self,
        mut donors: Vec<(MemberId, MemberKind, String)>,
        awaited_since: &mut Option<Instant>,
    ) -> Result<Fetched, Error> {
        let begun_with = folder::load::<MemberId>(&self.incoming.join(DONOR_FILE))?;
        if donors.is_empty() {
            tracing::warn!("the log cannot bring the rows up to date, and no other member has any to send");
        }
        let primary = self.state.view.borrow().as_ref().and_then(|view| view.primary);
        // By chance among equals, so that no one donor is always asked first.
        donors.shuffle(&mut rand::rng());
        donors.sort_by_key(|&(id, kind, _)| (!kind.is_full(), Some(id) != begun_with, Some(id) == primary));
        let (mut may_have_rows, mut awaits_full_member) = (false, false);
        for (donor, kind, address) in donors {
            if awaits_full_member && !kind.is_full() {
                tracing::warn!("no standby is asked for its rows while a full member may have some");
                break;
            }
            let may_send_later = match self.fetch_with_retries(donor, &address).await {
                Ok(()) => {
                    *awaited_since = None;
                    return Ok(Fetched::Checkpoint(self.dir().files()));
                }
                Err(Failure::Disk(error)) => return Err(error.into()),
                Err(ref failure @ (Failure::Unreachable(ref why) | Failure::Damaged(ref why))) => {
                    tracing::warn!("no checkpoint from member {donor}: {why}");
                    may_have_rows = true;
                    matches!(failure, Failure::Unreachable(_))
                }
                Err(Failure::Declined(why)) => {
                    tracing::warn!("no checkpoint from member {donor}: {why}");
                    let is_no_better = why == STOPPED_COPY && *self.state.has_stopped_copy.lock();
                    may_have_rows |= why != NO_ROWS && !is_no_better;
                    why != NO_ROWS && why != STOPPED_COPY
                }
            };
            if may_send_later && kind.is_full() {
                awaits_full_member =
                    awaited_since.get_or_insert_with(Instant::now).elapsed() < MAX_WAIT_FOR_DONOR;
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
        let connect = || dial(self.credentials, address, Some(donor), &Call::Checkpoint, None);
        let mut connection = connect().await?;
        connection.sender.post(&Request::Open { resume: begun.as_ref().map(|manifest| manifest.id) });
        let (manifest, is_streamed): (Manifest, _) = match receive(&mut connection).await {
            Err(TransferError::Declined(why)) if why == ASK_FOR_STREAM => {
                connection = connect().await?;
                (self.fetch_stream(&mut connection, donor).await?, true)
            }
            opened => (opened?, false),
        };
        if manifest.position < self.oldest || !manifest.has_plain_names() {
            connection.sender.post(&Request::Done);
            return Err(Failure::Declined(format!(
                "the log cannot go on from position {}",
                manifest.position
            )));
        }
        if begun.as_ref() != Some(&manifest) {
            if !is_streamed {
                self.clear().await?;
            }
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
        let fetched = self.fetch_files(&mut connection, &manifest).await;
        if let Ok(()) | Err(Failure::Damaged(_)) = fetched {
            connection.sender.post(&Request::Done);
        }
        if let Err(Failure::Damaged(_)) = fetched {
            self.clear().await?;
        }
        fetched?;
        Ok(self.state.provenance.mark_as_copy(&self.dir().files(), manifest.position, donor)?)
    }

    /// Unpacks the donor's stream into the folder of files, and returns the manifest of those that are still to be fetched.
    async fn fetch_stream(&self, from: &mut Connection, donor: MemberId) -> Result<Manifest, Failure> {
        self.clear().await?;
        fs::create_dir_all(&self.incoming)?;
        from.sender.post(&Request::Stream);
        let outline: Manifest = receive(from).await?;
        tracing::info!("fetching about {} bytes as a stream from member {donor}", outline.bytes());
        *self.state.no_donor_at.lock() = None;
        *self.state.rebuild.lock() = Some(Rebuild::new(outline.position, Meter::of(outline.bytes())));
        self.wait_for_room().await;

        // Unpacking may outlive this attempt. Under a name of its own, it cannot spoil the next.
        let draft = self.incoming.join(format!("stream-{:x}", rand::random::<u64>()));
        let ((to_engine, chunks), engine, dir) =
            (mpsc::channel(QUEUED_CHUNKS), self.state.engine(), draft.clone());
        let unpacking = blocking(move || {
            let streaming = engine.streaming().ok_or(io::ErrorKind::Unsupported)?;
            streaming.unpack(&mut StreamReader::new(chunks), &dir)
        });
        let receiving = async {
            let (to_engine, mut hash) = (to_engine, Xxh3::new());
            loop {
                let chunk = match receive(from).await? {
                    Piece::Chunk(chunk) => chunk,
                    Piece::End(checksum) if checksum == hash.digest() => break,
                    Piece::End(_) => return Err(Failure::Unreachable("its stream arrived damaged".into())),
                };
                hash.update(&chunk);
                self.advance(chunk.len() as u64);
                if to_engine.send(Some(chunk)).await.is_err() {
                    return Ok(false);
                }
            }
            Ok(to_engine.send(None).await.is_ok())
        };
        let (unpacked, is_whole) = tokio::join!(unpacking, receiving);
        let position = match (is_whole?, unpacked) {
            (true, Ok(position)) => position,
            (false, Ok(_)) => return Err(Failure::Declined("its stream went on after its end".into())),
            (_, Err(error)) => {
                return Err(Failure::Declined(format!("its stream cannot be unpacked: {error}")));
            }
        };
        folder::rename(&draft, &self.dir().files())?;
        from.sender.post(&Request::Supplement(position));
        Ok(receive(from).await?)
    }

    /// Fetches and checks the files that are not here yet, and then checks the whole.
    async fn fetch_files(&self, from: &mut Connection, manifest: &Manifest) -> Result<(), Failure> {
        let files = self.dir().files();
        let mut unchecked = Unchecked::new(files.clone(), E::check_file);
        for (index, (name, size)) in manifest.files.iter().enumerate() {
            let path = files.join(name);
            if !path.exists() {
                self.wait_for_room().await;
                self.fetch_file(from, index, &path, *size).await?;
                unchecked.push(Part { name: name.clone(), path: self.part(index), size: *size }).await?;
            }
        }
        tracing::info!("the checkpoint has arrived; checking its last files before it is used");
        unchecked.finish().await?;
        Ok(blocking(move || E::check_checkpoint(&files)).await?)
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
        let file = File::options().create(true).truncate(false).read(true).write(true).open(&part)?;
        let offset = file.metadata()?.len();
        // The request goes first, so that both ends hash what was sent before at the same time.
        from.sender.post(&Request::Read { index, offset });
        let (to_disk, chunks) = mpsc::channel(QUEUED_CHUNKS);
        let receiving = async move {
            loop {
                let chunk = match receive(from).await? {
                    Piece::Chunk(chunk) => chunk,
                    Piece::End(checksum) => return Ok::<_, Failure>(checksum),
                };
                self.advance(chunk.len() as u64);
                to_disk.send(chunk).await.map_err(io::Error::other)?;
            }
        };
        let (written, checksum) =
            tokio::join!(blocking(move || parts::write(&file, offset, chunks)), receiving);
        if written? != (checksum?, size) {
            // Most likely a part that a power cut left torn.
            fs::remove_file(&part)?;
            return Err(Failure::Unreachable(format!("{} arrived damaged", path.display())));
        }
        Ok(())
    }

    async fn clear(&self) -> io::Result<()> {
        let dir = self.dir();
        blocking(move || dir.clear()).await
    }

    /// Lays out a new checkpoint. Its files replace any of the same names that a stream has brought.
    async fn begin(&self, donor: MemberId, manifest: Manifest) -> io::Result<()> {
        let dir = self.dir();
        blocking(move || {
            fs::create_dir_all(dir.files())?;
            let paths = manifest.files.iter().map(|(name, _)| dir.files().join(name));
            paths.filter(|path| path.exists()).try_for_each(fs::remove_file)?;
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
