//! The sending end of a checkpoint transfer. It keeps at most one checkpoint for each other member,
//! and one for each place that is backed up to.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use synod_net::{Connection, Sender};
use synod_types::{MemberId, Position};
use xxhash_rust::xxh3::Xxh3;

use super::listing::Listing;
use super::{
    Answer, CHUNK_BYTES, CheckpointDir, Manifest, NO_ROWS, Piece, Request, STOPPED_COPY, TransferError,
    hash_next,
};
use crate::dispute::ProvenanceFile;
use crate::error::blocking;
use crate::state::State;
use crate::{Engine, Role, folder};

/// A checkpoint that nobody has read for this long is deleted, because it keeps both the log and superseded
/// engine files on disk. This is long enough for a recipient to reboot.
const KEEP_UNUSED: Duration = Duration::from_secs(10 * 60);

/// The same for a backup, which nothing restarts by itself. It is about as long as a backup of 2 TB takes.
const KEEP_UNUSED_FOR_BACKUP: Duration = Duration::from_secs(6 * 60 * 60);

/// How often a recipient hears that its checkpoint is still being made. It gives up after five times as long.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(3);

/// A transfer that resumes inside a file first hashes what was sent before, and sends a keep-alive each time
/// it has read this much.
const KEEP_ALIVE_EVERY_BYTES: u64 = 16 << 20;

/// Whom a checkpoint is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Taker {
    Member(MemberId),
    Backup { place: u64 },
}

impl Taker {
    fn folder_name(self) -> String {
        match self {
            Self::Member(member) => member.to_string(),
            Self::Backup { place } => format!("backup-{place}"),
        }
    }

    fn of_folder(name: &str) -> Option<Self> {
        match name.strip_prefix("backup-") {
            Some(place) => Some(Self::Backup { place: place.parse().ok()? }),
            None => name.parse().ok().map(Self::Member),
        }
    }

    fn is_backup(self) -> bool {
        matches!(self, Self::Backup { .. })
    }
}

impl fmt::Display for Taker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(f, "member {member}"),
            Self::Backup { .. } => f.write_str("a backup"),
        }
    }
}

pub(crate) struct Donor {
    outgoing: PathBuf,
    transfers: Mutex<BTreeMap<Taker, Transfer>>,
    /// Held while a checkpoint is made or deleted, because the calls of a restarted recipient can overlap.
    changing_dirs: tokio::sync::Mutex<()>,
}

struct Transfer {
    manifest: Arc<Manifest>,
    used: Instant,
}

impl Donor {
    /// Resumes the transfers that an earlier run left in `outgoing`.
    pub fn open(outgoing: PathBuf) -> io::Result<Self> {
        let donor = Self { outgoing, transfers: Mutex::default(), changing_dirs: Default::default() };
        let entries = match fs::read_dir(&donor.outgoing) {
            Err(error) if folder::is_missing(&error) => return Ok(donor),
            entries => entries?,
        };
        for entry in entries {
            let Some(recipient) = entry?.file_name().to_str().and_then(Taker::of_folder) else { continue };
            let dir = donor.dir(recipient);
            match dir.manifest()? {
                Some(manifest) => donor.note(recipient, manifest.into()),
                None => dir.clear()?,
            }
        }
        Ok(donor)
    }

    /// The position of the oldest checkpoint that is being kept.
    pub fn oldest(&self) -> Option<Position> {
        self.transfers.lock().values().map(|transfer| transfer.manifest.position).min()
    }

    /// Drops the transfers that have gone unused for too long.
    pub async fn expire(&self) {
        let is_stale = |(&taker, transfer): (&Taker, &Transfer)| {
            let limit = if taker.is_backup() { KEEP_UNUSED_FOR_BACKUP } else { KEEP_UNUSED };
            (transfer.used.elapsed() > limit).then_some(taker)
        };
        let stale: Vec<_> = self.transfers.lock().iter().filter_map(is_stale).collect();
        for recipient in stale {
            self.end_transfer(recipient).await;
        }
    }

    /// Drops all transfers, because the rows that they were made from are wrong.
    pub async fn end_all(&self) {
        let recipients: Vec<_> = self.transfers.lock().keys().copied().collect();
        for recipient in recipients {
            self.end_transfer(recipient).await;
        }
    }

    /// Answers one recipient's requests.
    pub async fn serve<E: Engine>(
        &self,
        Connection { mut receiver, sender, .. }: Connection,
        recipient: Taker,
        state: &State<E>,
    ) -> Result<(), synod_net::Error> {
        let Request::Open { resume } = receiver.recv().await? else { return Ok(()) };
        let opened = tokio::select! {
            opened = self.open_transfer(recipient, resume, state) => opened,
            never = self.keep_alive_while_making(&sender) => match never {},
        };
        sender.send(&opened.clone().map_or_else(Answer::Declined, Answer::Ready)).await?;
        let Ok(manifest) = opened else { return Ok(()) };
        loop {
            let request = receiver.recv().await?;
            let (Request::Read { index, offset } | Request::Range { index, offset, .. }) = request else {
                break;
            };
            let Some((name, _)) = manifest.files.get(index) else { return Ok(()) };
            let sent = match request {
                Request::Range { length, .. } => {
                    self.send_range(&sender, recipient, manifest.id, name, (offset, length)).await
                }
                _ => self.send_file(&sender, recipient, manifest.id, name, offset).await,
            };
            if let Err(error) = sent {
                sender.send(&Answer::<Piece>::Declined(format!("cannot send {name}: {error}"))).await?;
                break;
            }
        }
        if self.touch(recipient, manifest.id).is_some() {
            self.end_transfer(recipient).await;
        }
        Ok(())
    }

    /// Tells the recipient to go on waiting for as long as the outgoing files keep changing, so that it still
    /// turns to another donor if this one is stuck. They may stand still for as long as they had been changing
    /// before, because the last step, making them durable, shows nothing and grows with their size.
    async fn keep_alive_while_making(&self, to: &Sender) -> Infallible {
        let (began, mut changed_after, mut seen) = (Instant::now(), Duration::ZERO, None);
        loop {
            tokio::time::sleep(KEEP_ALIVE_EVERY).await;
            let outgoing = self.outgoing.clone();
            let listing = blocking(move || Listing::of(&outgoing)).await.ok();
            if listing != seen {
                (seen, changed_after) = (listing, began.elapsed());
            }
            if began.elapsed() < 2 * changed_after {
                to.post(&Answer::<Manifest>::Working);
            }
        }
    }

    async fn open_transfer<E: Engine>(
        &self,
        recipient: Taker,
        resume: Option<u64>,
        state: &State<E>,
    ) -> Result<Arc<Manifest>, String> {
        if recipient.is_backup() && !E::CAN_BE_RESTORED {
            return Err(TransferError::NO_BACKUPS.into());
        }
        state.comparison.check_above_suspicion()?;
        let _changing_dirs = self.changing_dirs.lock().await;
        if let Some(manifest) = resume.and_then(|id| self.touch(recipient, id)) {
            return Ok(manifest);
        }
        // Whoever takes a backup chooses the member for a new one afresh, since this one may now be the primary.
        if resume.is_some() && recipient.is_backup() {
            return Err("it no longer has the checkpoint".into());
        }
        if state.role() == Role::Recovering {
            let lacks_donor = *state.no_donor_at.lock() == Some(state.engine().position());
            *state.has_denied_rows.lock() |= lacks_donor;
            let lack = if *state.has_stopped_copy.lock() { STOPPED_COPY } else { NO_ROWS };
            return Err(if lacks_donor { lack } else { "it is recovering itself" }.into());
        }
        // A backup replaces nobody's rows, and is a good thing to have before a ruling.
        if let Some(dispute) = state.find_dispute(|it| !it.is_settled()).filter(|_| !recipient.is_backup()) {
            return Err(format!("it is not settled who is wrong: {dispute}"));
        }
        self.transfers.lock().remove(&recipient);
        let (dir, engine) = (self.dir(recipient), state.engine());
        let provenance = state.provenance.for_copy(state.lineage());
        let made = blocking(move || make(&dir, &engine, &provenance)).await;
        let manifest = made.map(Arc::new).map_err(|error| format!("it cannot make a checkpoint: {error}"))?;
        tracing::info!("sending {recipient} a checkpoint at position {}", manifest.position);
        self.note(recipient, manifest.clone());
        state.comparison.check_above_suspicion()?;
        Ok(manifest)
    }

    async fn send_file(
        &self,
        to: &Sender,
        recipient: Taker,
        id: u64,
        name: &str,
        offset: u64,
    ) -> io::Result<()> {
        let path = self.dir(recipient).files().join(name);
        let (mut file, mut hash) = (blocking(move || File::open(path)).await?, Xxh3::new());
        // This check comes after the file was opened, so the file cannot belong to a later checkpoint.
        let touch = || self.touch(recipient, id).ok_or_else(|| io::Error::other("the transfer has ended"));
        let mut unhashed = offset.min(file.metadata()?.len());
        while unhashed > 0 {
            touch()?;
            let step = unhashed.min(KEEP_ALIVE_EVERY_BYTES);
            (file, hash) = blocking(move || hash_next(&file, step, &mut hash).map(|()| (file, hash))).await?;
            unhashed -= step;
            to.send(&Answer::<Piece>::Working).await.map_err(io::Error::other)?;
        }
        loop {
            touch()?;
            let chunk;
            (file, chunk) = blocking(move || {
                let mut chunk = Vec::with_capacity(CHUNK_BYTES);
                (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk).map(|_| (file, chunk))
            })
            .await?;
            hash.update(&chunk);
            let is_last = chunk.is_empty();
            let piece = if is_last { Piece::End(hash.digest()) } else { Piece::Chunk(chunk.into()) };
            to.send(&Answer::Ready(piece)).await.map_err(io::Error::other)?;
            if is_last {
                return Ok(());
            }
        }
    }

    async fn send_range(
        &self,
        to: &Sender,
        recipient: Taker,
        id: u64,
        name: &str,
        (offset, length): (u64, u64),
    ) -> io::Result<()> {
        let path = self.dir(recipient).files().join(name);
        let mut bytes = vec![0; length.min(CHUNK_BYTES as u64) as usize];
        let bytes =
            blocking(move || File::open(path)?.read_exact_at(&mut bytes, offset).map(|()| bytes)).await;
        // This check comes after the read, so the bytes cannot belong to a later checkpoint.
        self.touch(recipient, id).ok_or_else(|| io::Error::other("the transfer has ended"))?;
        to.send(&Answer::Ready(Bytes::from(bytes?))).await.map_err(io::Error::other)
    }

    async fn end_transfer(&self, recipient: Taker) {
        let _changing_dirs = self.changing_dirs.lock().await;
        self.transfers.lock().remove(&recipient);
        let dir = self.dir(recipient);
        if let Err(error) = blocking(move || dir.clear()).await {
            tracing::warn!("cannot remove the checkpoint made for {recipient}: {error}");
        }
    }

    fn dir(&self, recipient: Taker) -> CheckpointDir {
        CheckpointDir(self.outgoing.join(recipient.folder_name()))
    }

    fn note(&self, recipient: Taker, manifest: Arc<Manifest>) {
        self.transfers.lock().insert(recipient, Transfer { manifest, used: Instant::now() });
    }

    /// Notes a use of checkpoint `id`, if that is still the one kept for `recipient`.
    fn touch(&self, recipient: Taker, id: u64) -> Option<Arc<Manifest>> {
        let mut transfers = self.transfers.lock();
        let transfer = transfers.get_mut(&recipient).filter(|transfer| transfer.manifest.id == id)?;
        transfer.used = Instant::now();
        Some(transfer.manifest.clone())
    }
}

fn make<E: Engine>(dir: &CheckpointDir, engine: &E, provenance: &ProvenanceFile) -> io::Result<Manifest> {
    dir.clear()?;
    fs::create_dir_all(&dir.0)?;
    let position = engine.checkpoint(&dir.files())?;
    provenance.save_with_copy(&dir.files())?;
    let Listing { folders, files, .. } = Listing::of(&dir.files())?;
    let manifest = Manifest { id: rand::random(), position, folders, files };
    dir.save(&manifest)?;
    Ok(manifest)
}
