//! The row store as an [`Engine`]. Each method is a call of the store's own.

use std::io;
use std::ops::Deref;
use std::path::Path;
use std::time::Duration;

use synod_config::{Config, Descriptors};
use synod_runtime::{Closed, Engine, Fault, Term};
use synod_transactions::{self as store, Options, Primary, PrimaryTerm, Store};
use synod_types::{Batch, CommitClock, Epoch, Position, Tip, TxnId};

use crate::binlog::FileBinlog;
use crate::snapshot::RowSnapshot;

/// A [`Store`] that the runtime can drive. Sessions use it as the store that it derefs to.
#[derive(Clone)]
pub struct RowStore(Store);

/// The row store's term as primary.
pub struct RowTerm(PrimaryTerm);

impl From<Store> for RowStore {
    fn from(store: Store) -> Self {
        Self(store)
    }
}

impl Deref for RowStore {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.0
    }
}

impl Engine for RowStore {
    const NAME: &str = "rowstore";

    type Term = RowTerm;
    type Writer = Primary;
    type Snapshot = RowSnapshot;
    type Binlog = FileBinlog;

    fn open(dir: &Path, config: &Config) -> Result<Self, Fault> {
        let options = Options {
            memory_bytes: config.store.memory as _,
            flush_every: config.store.flush_interval,
            stagger: config.member.get() - 1,
            open_files: Descriptors::of_this_process().engine,
            ..Options::default()
        };
        Store::open(dir, options).map(Self).map_err(fault)
    }

    fn close(&self) -> Result<(), Fault> {
        self.0.close().map_err(fault)
    }

    async fn apply(&self, batch: Batch) -> Result<(), Fault> {
        self.0.apply(batch).await.map_err(fault)
    }

    async fn skip(&self, batch: Batch) -> Result<(), Fault> {
        self.0.skip(batch).await.map_err(fault)
    }

    fn applied(&self) -> Tip {
        self.0.applied()
    }

    fn position(&self) -> Position {
        self.0.position()
    }

    async fn wait_applied(&self, position: Position) -> Result<(), Closed> {
        self.0.wait_applied(position).await.map_err(|_| Closed)
    }

    fn written(&self) -> Position {
        self.0.stats().written
    }

    fn flushed(&self) -> Position {
        self.0.flushed()
    }

    fn pending_bytes(&self) -> u64 {
        self.0.pending_bytes()
    }

    async fn failed(&self) -> Fault {
        fault(self.0.failed().await)
    }

    fn promote(&self, epoch: Epoch, _: Tip) -> (RowTerm, Primary) {
        let term = self.0.promote(epoch);
        let primary = term.primary();
        (RowTerm(term), primary)
    }

    fn checkpoint(&self, dir: &Path) -> io::Result<Position> {
        self.0.checkpoint(dir).map_err(io::Error::other)
    }

    fn snapshot_at(
        &self,
        position: Position,
    ) -> impl Future<Output = io::Result<Option<RowSnapshot>>> + use<> {
        let snapshot = self.0.snapshot_at(position);
        async move {
            match snapshot.await {
                Ok(snapshot) => Ok(Some(RowSnapshot(snapshot))),
                Err(store::Error::Passed(_)) => Ok(None),
                Err(error) => Err(io::Error::other(error)),
            }
        }
    }

    fn schema_version(&self) -> u64 {
        self.0.catalog().digest()
    }

    fn last_rewrite(&self) -> Position {
        self.0.last_drop()
    }

    fn scrub(&self, pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
        self.0.scrub(pace).map_err(io::Error::other)
    }

    fn check_file(name: &str, path: &Path) -> Result<(), Fault> {
        store::check_file(name, path).map_err(fault)
    }

    fn check_checkpoint(dir: &Path) -> Result<(), Fault> {
        store::check_checkpoint(dir).map_err(fault)
    }
}

impl Term for RowTerm {
    fn sequenced(&self) -> Position {
        self.0.sequenced()
    }

    fn take_batch(&self) -> Option<Batch> {
        self.0.take_batch()
    }

    fn next_batch(&self) -> impl Future<Output = Option<Batch>> {
        self.0.next_batch()
    }

    fn chosen(&self, through: Position) -> Result<(), Fault> {
        self.0.chosen(through).map_err(fault)
    }

    fn fence(&self, id: TxnId, user: Option<&str>) -> Option<Position> {
        self.0.primary().fence(id, user)
    }

    fn throttle(&self, headroom: u64, elapsed: Duration) -> bool {
        self.0.throttle(headroom, elapsed)
    }

    fn set_disputed(&self, is_disputed: bool) {
        self.0.set_disputed(is_disputed);
    }

    fn has_lock_waits(&self) -> bool {
        self.0.has_lock_waits()
    }

    fn set_clock(&self, clock: CommitClock) {
        self.0.set_clock(clock);
    }

    fn depose(&self) {
        self.0.depose();
    }

    fn settle(&self, last_chosen: Position) -> Result<u64, Fault> {
        self.0.settle(last_chosen).map_err(fault)
    }
}

/// Converts an error of the calls above. They fail only with a fault, or because the store is closed, which
/// stops the process.
fn fault(error: impl Into<store::Error>) -> Fault {
    match error.into() {
        store::Error::Fault(store::Fault::Corrupt(why)) => Fault::Corrupt(why),
        store::Error::Fault(store::Fault::Diverged(why)) => Fault::Diverged(why),
        store::Error::Fault(store::Fault::Mismatch(position, why)) => {
            Fault::Mismatch { position, why, is_of_void_change: false }
        }
        store::Error::Fault(store::Fault::Full(why)) => Fault::Full(why),
        store::Error::Fault(store::Fault::Disk(why)) => Fault::Disk(why),
        store::Error::Fault(store::Fault::Incompatible(why)) => Fault::Incompatible(why),
        other => Fault::Disk(other.to_string()),
    }
}
