//! The binlog: the store's own record of what it sequenced as primary.
//!
//! A thread of its own writes it, so a commit waits for neither its write nor its fsync: the log's
//! majority is what makes a commit durable. Rows are never taken from it, so damage to it can cost
//! nothing but the binlog itself.

mod files;

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use synod_config::Config;
use synod_runtime::Binlog;
use synod_segments::{Options, RealFolder};
use synod_telemetry::Counter;
use synod_types::{Batch, Epoch, Position};
use tokio::sync::oneshot;

use self::files::Files;

/// The size of one file. The binlog is read whole at each rejoin, and two or three files of this size take
/// milliseconds.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// Commits wait while this much is queued. It is some seconds of commits at peak, enough to ride out a slow
/// fsync.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// Syncing after this many bytes keeps each fsync too small to hold up the log node's, on a disk that they
/// share.
const SYNC_BYTES: usize = 256 << 10;

/// The longest that anything stays unsynced.
const SYNC_EVERY: Duration = Duration::from_millis(100);

/// The writer rests this long between writes. A thread that is not waiting on its queue needs no
/// waking, which saves the commit path a system call a batch.
const WRITE_EVERY: Duration = Duration::from_millis(2);

type Job = Box<dyn FnOnce(&mut Files) -> io::Result<()> + Send>;

enum Command {
    Append { batch: Batch, chosen: Position },
    Run(Job),
}

/// A handle on the binlog's thread. Commands take effect in order.
pub struct FileBinlog {
    commands: mpsc::Sender<Command>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Binlog for FileBinlog {
    /// Starts the thread, which does nothing more once it has called `failed`.
    fn open(
        dir: &Path,
        config: &Config,
        damage: Counter,
        failed: impl FnOnce(io::Error) + Send + 'static,
    ) -> io::Result<Self> {
        let options =
            Options { owner: config.cluster.0, segment_bytes: config.log.segment_size.min(MAX_FILE_BYTES) };
        let files = Files::open(Arc::new(RealFolder::open(dir)?), options, damage)?;
        let (commands, inbox) = mpsc::channel();
        let queued_bytes = Arc::<AtomicUsize>::default();
        let writer = Writer {
            files,
            inbox,
            queued_bytes: queued_bytes.clone(),
            unsynced_since: None,
            unsynced_bytes: 0,
        };
        std::thread::Builder::new()
            .name("binlog".into())
            .spawn(move || writer.run().unwrap_or_else(failed))?;
        Ok(Self { commands, queued_bytes })
    }

    fn has_room(&self) -> bool {
        self.queued_bytes.load(Relaxed) < MAX_QUEUED_BYTES
    }

    fn append(&self, batch: Batch, chosen: Position) {
        self.queued_bytes.fetch_add(batch.body().len(), Relaxed);
        self.send(Command::Append { batch, chosen });
    }

    async fn last_epoch(&self) -> Option<Epoch> {
        self.ask(Files::audit).await
    }

    async fn discard_after(&self, after: Position) -> u64 {
        self.ask(move |files| files.cut(after)).await
    }

    async fn discard_all(&self) {
        self.ask(Files::empty).await;
    }

    async fn sync(&self) {
        self.ask(Files::sync).await;
    }
}

impl FileBinlog {
    /// Runs a job on the binlog's thread and returns its result. If the disk fails this never returns,
    /// because the process is then stopping.
    async fn ask<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Files) -> io::Result<T> + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        self.send(Command::Run(Box::new(|files| job(files).map(|done| drop(reply.send(done))))));
        match answer.await {
            Ok(done) => done,
            Err(_) => std::future::pending().await,
        }
    }

    fn send(&self, command: Command) {
        // If the thread has ended, it has already reported why.
        let _ = self.commands.send(command);
    }
}

struct Writer {
    files: Files,
    inbox: mpsc::Receiver<Command>,
    queued_bytes: Arc<AtomicUsize>,
    unsynced_since: Option<Instant>,
    unsynced_bytes: usize,
}

impl Writer {
    fn run(mut self) -> io::Result<()> {
        loop {
            let first = match self.unsynced_since {
                None => self.inbox.recv().map_err(Into::into),
                Some(since) => self.inbox.recv_timeout(SYNC_EVERY.saturating_sub(since.elapsed())),
            };
            if matches!(first, Err(mpsc::RecvTimeoutError::Disconnected)) {
                return self.files.sync();
            }
            for command in first.into_iter().chain(self.inbox.try_iter()).collect::<Vec<_>>() {
                self.execute(command)?;
            }
            self.files.flush()?;
            match self.unsynced_since {
                Some(since) if since.elapsed() >= SYNC_EVERY => self.sync()?,
                Some(_) => std::thread::sleep(WRITE_EVERY),
                None => {}
            }
        }
    }

    fn sync(&mut self) -> io::Result<()> {
        (self.unsynced_since, self.unsynced_bytes) = (None, 0);
        self.files.sync()
    }

    fn execute(&mut self, command: Command) -> io::Result<()> {
        match command {
            Command::Append { batch, chosen } => {
                self.unsynced_since.get_or_insert_with(Instant::now);
                self.queued_bytes.fetch_sub(batch.body().len(), Relaxed);
                self.unsynced_bytes += batch.body().len();
                self.files.append(&batch, chosen)?;
                if self.unsynced_bytes >= SYNC_BYTES { self.sync() } else { Ok(()) }
            }
            Command::Run(job) => job(&mut self.files),
        }
    }
}
