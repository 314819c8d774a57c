//! The sending end of a checkpoint transfer. It keeps at most one checkpoint for each other member,
//! and one for each place that is backed up to.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use synod_net::{Connection, Receiver, Sender};
use synod_types::{MemberId, Position};
use tokio::sync::mpsc;
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use super::listing::Listing;
use super::streaming::StreamWriter;
use super::{
    ASK_FOR_STREAM, Answer, CHUNK_BYTES, CheckpointDir, Manifest, NO_ROWS, Piece, QUEUED_CHUNKS, Request,
    STOPPED_COPY, hash_next,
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

/// How long a recipient may take to unpack a stream after its end.
const UNPACK_TIMEOUT: Duration = Duration::from_secs(6 * 60 * 60);

/// Rows of this size are streamed though there is room for a copy, which would be written and read once more. Smaller ones are
/// copied in seconds, and a copy pauses the donor for a shorter time.
const MIN_STREAM_BYTES: u64 = 1 << 30;

/// How long an engine may take for the next part of a stream. It may have to write out its memory first.
const STREAM_PATIENCE: Duration = Duration::from_secs(10 * 60);

const ENDED: &str = "the transfer has ended";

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
    /// Those who have been offered a stream, and have not finished a transfer since. Their next checkpoint is a copy, since that can be
    /// resumed, and is not failed by a slow link.
    offered_stream: Mutex<BTreeSet<Taker>>,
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
        let donor = Self {
            outgoing,
            transfers: Mutex::default(),
            offered_stream: Mutex::default(),
            changing_dirs: Default::default(),
        };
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
        let opened = match receiver.recv().await? {
            Request::Open { resume: None } if self.offers_stream(recipient, state).await => {
                Err(ASK_FOR_STREAM.into())
            }
            Request::Open { resume } => tokio::select! {
                opened = self.open_transfer(recipient, resume, state, E::checkpoint) => opened,
                never = self.keep_alive_while_making(&sender) => match never {},
            },
            Request::Stream if !recipient.is_backup() => {
                self.stream(&sender, &mut receiver, recipient, state).await
            }
            _ => return Ok(()),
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
            self.offered_stream.lock().remove(&recipient);
            self.end_transfer(recipient).await;
        }
        Ok(())
    }

    async fn offers_stream<E: Engine>(&self, recipient: Taker, state: &State<E>) -> bool {
        let engine = state.engine();
        let is_large = move || engine.streaming().is_some_and(|it| it.stream_bytes() >= MIN_STREAM_BYTES);
        !recipient.is_backup()
            && check_fit_to_give(recipient, state).is_ok()
            && blocking(is_large).await
            && self.offered_stream.lock().insert(recipient)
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
        checkpoint: impl FnOnce(&E, &Path) -> io::Result<Position> + Send + 'static,
    ) -> Result<Arc<Manifest>, String> {
        state.comparison.check_above_suspicion()?;
        let _changing_dirs = self.changing_dirs.lock().await;
        if let Some(manifest) = resume.and_then(|id| self.touch(recipient, id)) {
            return Ok(manifest);
        }
        // Whoever takes a backup chooses the member for a new one afresh, since this one may now be the primary.
        if resume.is_some() && recipient.is_backup() {
            return Err("it no longer has the checkpoint".into());
        }
        check_fit_to_give(recipient, state)?;
        self.transfers.lock().remove(&recipient);
        let (dir, engine) = (self.dir(recipient), state.engine());
        let provenance = state.provenance.for_copy(state.lineage());
        let can_stream = engine.streaming().is_some() && !recipient.is_backup();
        let made = blocking(move || make(&dir, |files| checkpoint(&engine, files), &provenance)).await;
        let manifest = made.map(Arc::new).map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull if can_stream => ASK_FOR_STREAM.into(),
            _ => format!("it cannot make a checkpoint: {error}"),
        })?;
        tracing::info!("sending {recipient} a checkpoint at position {}", manifest.position);
        self.note(recipient, manifest.clone());
        state.comparison.check_above_suspicion()?;
        Ok(manifest)
    }

    /// Sends a stream, waits until the recipient has unpacked it, and opens the transfer of the remaining files.
    async fn stream<E: Engine>(
        &self,
        to: &Sender,
        from: &mut Receiver,
        recipient: Taker,
        state: &State<E>,
    ) -> Result<Arc<Manifest>, String> {
        let (engine, id) = (state.engine(), rand::random());
        let position = engine.position();
        let bytes = blocking(move || engine.streaming().map(|it| it.stream_bytes())).await;
        let files = vec![("stream".into(), bytes.ok_or("it cannot stream")?)];
        let manifest = Arc::new(Manifest { id, position, folders: Vec::new(), files });
        // This keeps the log, and lets `end_all` end the stream.
        self.note(recipient, manifest.clone());
        let unpacked = async {
            state.comparison.check_above_suspicion()?;
            check_fit_to_give(recipient, state)?;
            tracing::info!("streaming the rows to {recipient}");
            let sent = self.send_stream(to, recipient, &manifest, state.engine()).await;
            sent.map_err(|error| format!("it cannot stream its rows: {error}"))?;
            match timeout(UNPACK_TIMEOUT, from.recv()).await {
                Ok(Ok(Request::Supplement(position))) => Ok(position),
                _ => Err(ENDED.to_owned()),
            }
        };
        let keep = async {
            loop {
                tokio::time::sleep(KEEP_ALIVE_EVERY).await;
                self.touch(recipient, id);
            }
        };
        let unpacked = tokio::select! { unpacked = unpacked => unpacked, never = keep => never };
        self.touch(recipient, id).ok_or(ENDED)?;
        if unpacked.is_err() {
            self.end_transfer(recipient).await;
        }
        let position = unpacked?;
        let supplement = move |engine: &E, dir: &Path| {
            engine.streaming().expect("it has streamed").supplement(dir, position)
        };
        self.open_transfer(recipient, None, state, supplement).await
    }

    async fn send_stream<E: Engine>(
        &self,
        to: &Sender,
        recipient: Taker,
        manifest: &Manifest,
        engine: E,
    ) -> io::Result<()> {
        to.send(&Answer::Ready(manifest)).await.map_err(io::Error::other)?;
        let (sink, mut chunks) = mpsc::channel(QUEUED_CHUNKS);
        let writing =
            blocking(move || engine.streaming().expect("it has a size").send(&mut StreamWriter(sink)));
        let sending = async move {
            let mut hash = Xxh3::new();
            while let Some(chunk) = keeping_alive(to, chunks.recv()).await {
                self.touch(recipient, manifest.id).ok_or_else(|| io::Error::other(ENDED))?;
                hash.update(&chunk);
                let piece = Answer::Ready(Piece::Chunk(chunk));
                timeout(KEEP_UNUSED, to.send(&piece)).await?.map_err(io::Error::other)?;
            }
            io::Result::Ok(hash.digest())
        };
        let (written, checksum) = tokio::join!(writing, sending);
        let end = Answer::Ready(Piece::End(checksum?));
        written?;
        to.send(&end).await.map_err(io::Error::other)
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
        let touch = || self.touch(recipient, id).ok_or_else(|| io::Error::other(ENDED));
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
        self.touch(recipient, id).ok_or_else(|| io::Error::other(ENDED))?;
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

/// Tells the recipient of a stream to go on waiting for `next`, within reason.
async fn keeping_alive<T>(to: &Sender, next: impl Future<Output = T>) -> T {
    let (mut next, began) = (pin!(next), Instant::now());
    loop {
        match timeout(KEEP_ALIVE_EVERY, &mut next).await {
            Ok(next) => return next,
            Err(_) if began.elapsed() < STREAM_PATIENCE => to.post(&Answer::<Piece>::Working),
            Err(_) => {}
        }
    }
}

fn check_fit_to_give<E: Engine>(recipient: Taker, state: &State<E>) -> Result<(), String> {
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
    Ok(())
}

fn make(
    dir: &CheckpointDir,
    checkpoint: impl FnOnce(&Path) -> io::Result<Position>,
    provenance: &ProvenanceFile,
) -> io::Result<Manifest> {
    dir.clear()?;
    fs::create_dir_all(&dir.0)?;
    let position = checkpoint(&dir.files())?;
    provenance.save_with_copy(&dir.files())?;
    let Listing { folders, files, .. } = Listing::of(&dir.files())?;
    let manifest = Manifest { id: rand::random(), position, folders, files };
    dir.save(&manifest)?;
    Ok(manifest)
}
