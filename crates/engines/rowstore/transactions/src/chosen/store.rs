//! The handle to a store, through which it is opened, given chosen batches, read and closed.
//!
//! Readers see whole transactions in log order. After a crash the store opens at a position at or after
//! the last one that it reported as flushed, and the log supplies the rest.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::thread::JoinHandle;

use parking_lot::{Condvar, Mutex, RwLock};
use synod_types::{Batch, Position, Tip};
use tokio::sync::Notify;

use super::prefix::Prefix;
use super::recent::RecentChanges;
use super::writer::{ENOUGH_BYTES, Unflushed};
use super::{Layer, Snapshot, before_images};
use crate::engine::{FirstFault, ReadView, Rocks, StorageEngine, Update};
use crate::watermark::Watermark;
use crate::{Catalog, Error, Fault, Options, Result};

/// The rows of a chosen prefix of the log. Cloning is cheap; dropping the last clone closes it.
#[derive(Clone)]
pub struct Store(Arc<Running>);

struct Running {
    shared: Arc<Shared>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// What the handle and the threads share.
pub(super) struct Shared {
    pub options: Options,
    pub engine: Box<dyn StorageEngine>,
    newest: Arc<dyn ReadView>,
    first_fault: FirstFault,

    pub prefix: Mutex<Prefix>,
    /// Wakes the writer thread, which waits on this with the lock of `prefix`.
    pub published: Condvar,
    /// Copies of the prefix's catalog and positions, so that statements need not take its lock.
    catalog: RwLock<Arc<Catalog>>,
    catalog_position: AtomicU64,
    /// The last position that readers see. It is closed when the store is, which ends the waits on it.
    applied: Watermark,
    /// Whoever applies a batch takes this out, and puts it back only if the batch was published.
    recent: Mutex<Option<RecentChanges>>,

    /// This lock is held while writing to the engine. Its value is the position of the catalog that the
    /// engine has stored.
    pub writing: Mutex<Position>,
    pub written: AtomicU64,
    pub unwritten_bytes: AtomicUsize,
    /// The size of the next write to the engine.
    pub write_bytes: AtomicUsize,
    /// Wakes those who wait for the backlog to shrink.
    pub room: Notify,

    pub unflushed: Mutex<Unflushed>,
    /// Wakes the flusher thread, which waits on this with the lock of `unflushed`.
    pub dirtied: Condvar,
    pub flushed: AtomicU64,
}

impl Shared {
    pub fn written(&self) -> Position {
        Position(self.written.load(SeqCst))
    }

    pub fn is_closed(&self) -> bool {
        self.applied.is_closed()
    }
}

/// How far a store has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stats {
    /// The last position that readers see.
    pub applied: Position,
    /// The last position that the engine holds.
    pub written: Position,
    /// The last position that is sure to survive a power cut.
    pub flushed: Position,
    /// The size of the change records between `written` and `applied`.
    pub unwritten_bytes: usize,
}

impl Store {
    /// Opens the store in `dir`, or an empty one if there is none. It blocks the calling thread.
    ///
    /// After a crash it is back at some position at or after the last that it reported as flushed.
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        let first_fault = FirstFault::default();
        let engine = Box::new(Rocks::open(dir, &options, first_fault.clone())?);
        let (tip, catalog) = engine.head()?;
        let catalog = Arc::new(catalog);
        let shared = Arc::new(Shared {
            prefix: Mutex::new(Prefix::new(tip, catalog.clone(), engine.freeze()?)?),
            published: Condvar::new(),
            catalog_position: AtomicU64::new(catalog.position().0),
            applied: Watermark::new(tip.position),
            recent: Mutex::default(),
            writing: Mutex::new(catalog.position()),
            written: AtomicU64::new(tip.position.0),
            unwritten_bytes: AtomicUsize::new(0),
            write_bytes: ENOUGH_BYTES.into(),
            room: Notify::new(),
            unflushed: Mutex::default(),
            dirtied: Condvar::new(),
            flushed: AtomicU64::new(tip.position.0),
            catalog: RwLock::new(catalog),
            newest: engine.newest(),
            options,
            engine,
            first_fault,
        });
        let running = Running { shared, threads: Mutex::default() };
        running.spawn("store-write", Shared::write_layers)?;
        running.spawn("store-flush", Shared::flush_when_due)?;
        Ok(Self(Arc::new(running)))
    }

    /// Makes a chosen batch visible, skipping any part that is applied already, unless a change in it does not find the
    /// row that the primary had. It waits for the rows that it has to read, and while the engine is too far behind.
    /// If it is cancelled, it has done nothing.
    pub async fn apply(&self, batch: Batch) -> Result<()> {
        self.wait_for_room().await?;
        let recent = self.check_before_images(&batch).await?;
        self.publish(Arc::new(Layer::new(batch)))?;
        *self.shared().recent.lock() = recent;
        Ok(())
    }

    /// Like [`apply`](Self::apply) for a batch of one transaction that is void, and so changes no row.
    pub async fn skip(&self, batch: Batch) -> Result<()> {
        self.wait_for_room().await?;
        self.publish(Arc::new(Layer::void(batch)))
    }

    async fn wait_for_room(&self) -> Result<()> {
        loop {
            let room = self.room().notified();
            if self.has_room(0) && !self.shared().is_writer_behind() {
                return Ok(());
            }
            self.check()?;
            room.await;
        }
    }

    /// Returns the recent changes as they will be once the batch is published.
    async fn check_before_images(&self, batch: &Batch) -> Result<Option<RecentChanges>> {
        let (tip, rows, assembly) = {
            let prefix = self.shared().prefix.lock();
            (prefix.tip, prefix.sources(), prefix.assembly.clone())
        };
        // Publishing passes over a batch that is not new, and refuses one that does not continue the rows.
        let Some(new) = batch.split(tip.position).1.filter(|new| new.after() == tip) else { return Ok(None) };
        let recent = self.shared().recent.lock().take().filter(|recent| recent.through() == tip.position);
        let mut recent = recent.unwrap_or_else(|| RecentChanges::new(tip.position, self.options()));
        let assembled = assembly.preview(&new);
        match before_images::check(&Layer::with_assembled(new, assembled), rows, &mut recent).await? {
            None => Ok(Some(recent)),
            Some(difference) => Err(self.report(difference.into_fault(&self.catalog()))),
        }
    }

    /// Whether transactions have lately had to read their rows from the disk.
    pub fn is_cold(&self) -> bool {
        self.engine_rows().gate().has_read_directly()
    }

    /// Frees what only a replica needs.
    pub(crate) fn forget_recent_changes(&self) {
        self.shared().recent.lock().take();
    }

    /// The position, ID and running checksum of the last transaction applied.
    pub fn applied(&self) -> Tip {
        self.shared().prefix.lock().tip
    }

    /// The position of [`applied`](Self::applied), more cheaply.
    pub fn position(&self) -> Position {
        self.shared().applied.get()
    }

    /// Waits, for as long as it takes, until `position` is applied.
    pub async fn wait_applied(&self, position: Position) -> Result<()> {
        self.shared().applied.reach(position).await.then_some(()).ok_or(Error::Closed)
    }

    /// The position through which this store will never need the log again.
    pub fn flushed(&self) -> Position {
        Position(self.shared().flushed.load(SeqCst))
    }

    /// The disk space that what has been applied may yet take, when it is written, flushed and compacted.
    pub fn pending_bytes(&self) -> u64 {
        // A flush and a compaction each make a copy of what has not reached the engine.
        2 * self.shared().unwritten_bytes.load(SeqCst) as u64 + self.engine().pending_bytes()
    }

    /// How far it has got.
    pub fn stats(&self) -> Stats {
        let (flushed, written) = (self.flushed(), self.written());
        let unwritten_bytes = self.shared().unwritten_bytes.load(SeqCst);
        Stats { applied: self.position(), written, flushed, unwritten_bytes }
    }

    /// How many large transactions it holds parts of, which are neither committed nor given up.
    pub fn unfinished_transactions(&self) -> usize {
        self.shared().prefix.lock().assembly.count()
    }

    /// The tables that exist now.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.shared().catalog.read().clone()
    }

    /// A position after which no table has been dropped.
    pub fn last_drop(&self) -> Position {
        self.shared().prefix.lock().last_drop
    }

    /// The position of [`catalog`](Self::catalog). It is cheaper to get, and tells whether a cached
    /// catalog is still current.
    pub fn catalog_position(&self) -> Position {
        Position(self.shared().catalog_position.load(SeqCst))
    }

    /// The rows as they are now.
    pub fn snapshot(&self) -> Snapshot {
        self.shared().prefix.lock().snapshot()
    }

    /// The rows as they will be at exactly `position`, if the store has not passed it at the time
    /// of this call. Applying does not pause there.
    pub fn snapshot_at(&self, position: Position) -> impl Future<Output = Result<Snapshot>> + use<> {
        let mut prefix = self.shared().prefix.lock();
        let appointment = self.check().and_then(|()| match prefix.tip.position {
            now if now > position => Err(Error::Passed(now)),
            _ => Ok(prefix.request_snapshot(position)),
        });
        async { appointment?.await.map_err(|_| Error::Closed) }
    }

    /// Resolves when the store meets its first fault, in a read, a write or a scrub.
    pub async fn failed(&self) -> Fault {
        self.shared().first_fault.failed().await
    }

    /// Makes everything applied so far durable, and returns the flushed position. It blocks the calling
    /// thread.
    pub fn flush(&self) -> Result<Position> {
        self.shared().write_through(self.position())?;
        self.shared().flush_written()
    }

    /// Makes a new folder `dir` that opens as a store at the returned position. On the same file
    /// system it takes no space until this store's files change. It blocks the calling thread.
    pub fn checkpoint(&self, dir: &Path) -> Result<Position> {
        self.check()?;
        self.flush()?;
        self.shared().engine.checkpoint(dir)
    }

    /// Reads every row from disk, to find damage before a client does. It blocks the calling thread.
    /// `pace` is called after each MiB or so. It may sleep, and returns whether to go on.
    pub fn scrub(&self, pace: &mut dyn FnMut(u64) -> bool) -> Result<()> {
        self.shared().engine.scrub(&mut |bytes| pace(bytes) && !self.shared().is_closed())
    }

    /// Flushes, and lets go of the folder even if snapshots are still held. It blocks the calling thread.
    pub fn close(&self) -> Result<()> {
        self.0.close()
    }

    /// Closes the store, and makes its rows those that a new cluster is founded with at `tip`. The parts of any
    /// unfinished transaction are given up by that cluster's first batch, as at any change of epoch.
    pub fn close_for_founding(&self, tip: Tip) -> Result<()> {
        assert!(self.flush()? <= tip.position, "rows are never founded below their own position");
        self.engine().write(&Update { tip, puts: Vec::new(), catalog: None, dropped: Vec::new() })?;
        self.close()
    }

    /// Makes a primary's own chosen layer visible. Unlike [`apply`](Self::apply) it never waits, because
    /// the primary waited for room before it sequenced the transactions.
    pub(crate) fn publish(&self, layer: Arc<Layer>) -> Result<()> {
        let shared = self.shared();
        let mut prefix = shared.prefix.lock();
        if shared.is_closed() {
            return Err(Error::Closed);
        }
        let before = prefix.unwritten.len();
        let extended = prefix.extend(layer);
        let added = prefix.unwritten.range(before..).map(|unwritten| unwritten.layer.bytes()).sum();
        shared.unwritten_bytes.fetch_add(added, SeqCst);
        if prefix.catalog.position() != self.catalog_position() {
            *shared.catalog.write() = prefix.catalog.clone();
            shared.catalog_position.store(prefix.catalog.position().0, SeqCst);
        }
        // This is done under the lock, so that `position` is never behind a snapshot that someone has
        // seen.
        shared.applied.raise(prefix.tip.position);
        if before == 0 || shared.has_enough(prefix.unwritten.len()) {
            shared.published.notify_one();
        }
        extended.map_err(|fault| self.report(fault))
    }

    /// Whether the backlog is below its bound, counting `unchosen_bytes` that will join it.
    pub(crate) fn has_room(&self, unchosen_bytes: usize) -> bool {
        unchosen_bytes + self.shared().unwritten_bytes.load(SeqCst) < self.options().backlog_bytes()
    }

    pub(crate) fn room(&self) -> &Notify {
        &self.shared().room
    }

    pub(crate) fn written(&self) -> Position {
        self.shared().written()
    }

    /// The engine's newest rows. A read of them sees at least the position that
    /// [`written`](Self::written) gave before the read.
    pub(crate) fn engine_rows(&self) -> &Arc<dyn ReadView> {
        &self.shared().newest
    }

    pub(crate) fn engine(&self) -> &dyn StorageEngine {
        &*self.shared().engine
    }

    pub(crate) fn options(&self) -> &Options {
        &self.shared().options
    }

    pub(crate) fn report(&self, fault: Fault) -> Error {
        self.shared().first_fault.report(fault)
    }

    fn check(&self) -> Result<()> {
        if self.shared().is_closed() { Err(Error::Closed) } else { self.shared().first_fault.check() }
    }

    fn shared(&self) -> &Shared {
        &self.0.shared
    }
}

impl Running {
    fn spawn(&self, name: &str, work: fn(&Shared)) -> Result<()> {
        let shared = self.shared.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || work(&shared));
        self.threads
            .lock()
            .push(thread.map_err(|error| Fault::Disk(format!("cannot start {name}: {error}")))?);
        Ok(())
    }

    fn close(&self) -> Result<()> {
        let (shared, mut threads) = (&self.shared, self.threads.lock());
        if shared.is_closed() {
            return Ok(());
        }
        {
            // While both locks are held, neither thread can be between its check and its wait, so neither
            // misses the wake-up.
            let (mut prefix, _unflushed) = (shared.prefix.lock(), shared.unflushed.lock());
            shared.applied.close();
            prefix.cancel_appointments();
        }
        shared.published.notify_one();
        shared.dirtied.notify_one();
        threads.drain(..).for_each(|thread| thread.join().expect("a thread of the store panicked"));
        let flushed = shared.flush_written();
        shared.engine.close();
        flushed.map(drop)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // Whatever this fails to flush is still in the log.
        _ = self.close();
    }
}
