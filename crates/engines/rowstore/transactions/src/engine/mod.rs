//! The storage engine, which keeps rows on disk. Only chosen transactions ever get here. (This is not the
//! "engine" of the runtime, which is the whole store.)
//!
//! A storage engine keeps no log of its own. Each [`Update`] is atomic and records the last transaction
//! in it, so after a crash the engine holds some whole prefix of the log and knows which.

mod bad_sector;
mod ceilings;
mod check;
mod cold;
mod gate;
mod latency;
mod pending;
mod rocks;
mod tuning;

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use synod_types::{Position, Tip};
use tokio::sync::watch;

pub use check::{check_checkpoint, check_file};
pub(crate) use cold::try_fetch;
pub(crate) use gate::READ_THREADS;
use gate::ReadGate;
pub(crate) use rocks::Rocks;

use crate::data::Version;
use crate::{Catalog, Direction, Error, Fault, Key, KeyRange, Result, TableId};

/// A longer row is copied on another thread, even from the cache, because that takes long enough to hold up
/// the other tasks of the reader's own.
pub(crate) const MAX_QUICK_ROW_BYTES: usize = 512 << 10;

/// A readable view of the engine's rows, which is either frozen or always the newest.
pub(crate) trait ReadView: Send + Sync + 'static {
    /// Whether scans have lately been quick enough to wait for.
    fn is_quick(&self) -> bool;

    /// The gate through which reads go to another thread, which bounds their memory.
    fn gate(&self) -> &ReadGate;

    /// Whether `key` is known to have no row, without a search.
    fn rules_out(&self, key: &Key) -> bool;

    /// Reads a row if it is short. It reports no fault, because [`try_fetch`] makes reads fail on purpose.
    fn try_get(&self, key: &Key) -> Option<Version>;

    /// Reads a row.
    fn get(&self, key: &Key) -> Result<Version>;

    /// Calls `visit` with each key and row until it returns `Break`. The engine's buffers stay pinned in
    /// memory for as long as that takes.
    fn scan(
        &self,
        range: &KeyRange,
        direction: Direction,
        scan_length: ScanLength,
        visit: &mut RowVisitor<'_>,
    ) -> Result<()>;
}

/// How much a scan is expected to read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ScanLength {
    /// A few rows, which are worth caching like any that are read by key.
    Short,
    /// So many that caching them would push out what commits need.
    Long,
}

pub(crate) type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// Reads a row without letting the disk hold up the other tasks of this thread.
pub(crate) async fn fetch(rows: &Arc<dyn ReadView>, key: &Key) -> Result<Version> {
    if let Some(version) = try_fetch(&**rows, key).await {
        return Ok(version);
    }
    let (reader, key) = (rows.clone(), key.clone());
    rows.gate().off_thread(move || reader.get(&key)).await
}

/// Keeps the rows on disk. Every fault that it returns, it also reports to the [`FirstFault`] that it was
/// given.
pub(crate) trait StorageEngine: Send + Sync {
    /// The tip and the catalog of the last update.
    fn head(&self) -> Result<(Tip, Catalog)>;

    /// A view that shows the newest rows at each read.
    fn newest(&self) -> Arc<dyn ReadView>;

    /// A view that keeps showing the rows as they are now. Keeping it costs disk space, and no memory.
    fn freeze(&self) -> Result<Arc<dyn ReadView>>;

    /// Makes an update readable, but not yet durable.
    fn write(&self, update: &Update<'_>) -> Result<()>;

    /// Makes all updates so far durable.
    fn flush(&self) -> Result<()>;

    /// The most disk space that flushing and compacting the updates so far may take, beyond what the files
    /// take now. It was measured at the last write or flush, so asking never waits for the engine.
    fn pending_bytes(&self) -> u64;

    /// Makes `dir` a copy that holds all updates so far, and returns the position of its last.
    fn checkpoint(&self, dir: &Path) -> Result<Position>;

    /// Reads every row from disk, telling `pace` how many bytes at a time, while it says to go on.
    fn scrub(&self, pace: &mut dyn FnMut(u64) -> bool) -> Result<()>;

    /// Lets go of the folder. All later reads and writes fail with [`Error::Closed`].
    fn close(&self);
}

/// The net effect of some consecutive transactions.
pub(crate) struct Update<'a> {
    pub tip: Tip,
    /// Quickest in key order. Of two for one key, the later counts.
    pub puts: Vec<Put<'a>>,
    /// The new catalog, if it changed.
    pub catalog: Option<&'a Catalog>,
    /// Tables to empty, after the puts.
    pub dropped: Vec<TableId>,
}

/// A key's new version.
pub(crate) struct Put<'a> {
    pub key: Key,
    pub position: Position,
    pub row: Option<&'a [u8]>,
}

/// Remembers a store's first fault.
#[derive(Clone, Default)]
pub(crate) struct FirstFault(watch::Sender<Option<Fault>>);

impl FirstFault {
    pub fn report(&self, fault: Fault) -> Error {
        self.0.send_modify(|first| _ = first.get_or_insert_with(|| fault.clone()));
        fault.into()
    }

    pub fn check(&self) -> Result<()> {
        self.0.borrow().clone().map_or(Ok(()), |fault| Err(fault.into()))
    }

    pub async fn failed(&self) -> Fault {
        let mut watcher = self.0.subscribe();
        let first = watcher.wait_for(Option::is_some).await.ok().and_then(|first| first.clone());
        first.expect("the sender is borrowed, so the wait ends only with a fault")
    }
}
