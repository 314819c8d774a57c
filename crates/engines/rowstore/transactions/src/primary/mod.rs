//! The state of a store's term as primary: its locks, and everything that is sequenced but not chosen
//! yet.
//!
//! A commit is *sequenced* under one short lock, and then lets go of its rows at once. The next
//! writer of a hot row builds on the unchosen version, which is safe because the log cannot choose
//! a transaction without all before it. In return, whatever has seen an unchosen version *rests on*
//! its position, and may not be shown to a client until that is chosen.
//!
//! Sessions hold a [`Primary`]. Whoever talks to the log holds the [`PrimaryTerm`].

mod escrow;
mod ids;
mod parts;
mod row_table;
mod sequencer;
mod shard;
mod term;
mod waits;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::MutexGuard;
use synod_types::{Epoch, Position, TxnId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

pub use ids::Reservation;
pub(crate) use parts::SentAhead;
pub(crate) use row_table::RowTable;
use sequencer::Sequencer;
pub(crate) use shard::ReleasedRow;
pub use term::PrimaryTerm;
pub(crate) use waits::{Owner, Waiter};

use crate::brief_mutex::BriefMutex;
use crate::chosen::Layer;
use crate::data::Version;
use crate::read_mostly::ReadMostly;
use crate::watermark::Watermark;
use crate::{Catalog, Error, Key, Result, SchemaChange, Snapshot, Store, Table, engine, record};

/// A store as primary of one epoch. Once deposed it stays so. Cloning is cheap.
#[derive(Clone)]
pub struct Primary(Arc<Shared>);

/// What every transaction writes is padded, so that it shares no cache line with what they all read.
struct Shared {
    store: Store,
    epoch: Epoch,
    /// The last position of earlier epochs.
    start: Position,
    rows: RowTable,
    owners: CachePadded<AtomicU64>,
    /// The bytes that large open transactions hold.
    open_bytes: AtomicUsize,

    sequencer: CachePadded<BriefMutex<Sequencer>>,
    /// Wakes the holder of the [`PrimaryTerm`] when there is a batch to take.
    sequenced: CachePadded<Notify>,
    /// Copies of the sequencer's catalog and its position, so that locking a row does not need the
    /// sequencer's lock.
    catalog: ReadMostly<Arc<Catalog>>,
    catalog_position: AtomicU64,

    /// How far this epoch is chosen and visible. It is closed when the primary is deposed.
    chosen: Watermark,
    /// The same level as `chosen`, but it stays open after the primary is deposed, until the log has said
    /// where the epoch ends or the term is dropped. Commits that were in flight wait on it.
    outcomes: Watermark,
    /// Whether what lies beyond `outcomes` is known to be refused.
    settled: AtomicBool,
}

impl Primary {
    /// Its epoch.
    pub fn epoch(&self) -> Epoch {
        self.0.epoch
    }

    /// The store that it writes.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// Whether it has stopped taking writes.
    pub fn is_deposed(&self) -> bool {
        self.0.chosen.is_closed()
    }

    /// Resolves when it stops taking writes.
    pub async fn deposed(&self) {
        self.0.chosen.reach(Position(u64::MAX)).await;
    }

    /// Hands out an ID to `user` before its transaction commits.
    pub fn reserve(&self, user: Arc<str>) -> Result<Reservation> {
        Ok(self.open_sequencer()?.ids.reserve(self, user))
    }

    /// Makes sure that `id` is never sequenced from now on. If it was sequenced already, it lies at or
    /// before the position returned. Gives `None` if this primary cannot promise that, or if a `user`
    /// asks about an ID that another user holds.
    pub fn fence(&self, id: TxnId, user: Option<&str>) -> Option<Position> {
        let mut sequencer = self.0.sequencer.lock();
        (id.epoch == self.epoch() && sequencer.ids.fence(id.original().number, user))
            .then(|| sequencer.position())
    }

    /// Waits until this epoch's `position` is chosen and visible.
    ///
    /// Fails with [`Error::NotPrimary`] if it is refused, and with [`Error::Unknown`] if the
    /// primary is deposed and does not learn which within `outcome_timeout`. Until it is deposed there is
    /// no timer: a primary that makes no progress loses its lease.
    pub async fn wait_chosen(&self, position: Position, outcome_timeout: Duration) -> Result<()> {
        if self.0.chosen.reach(position).await {
            return Ok(());
        }
        // The future is boxed, to keep a timer that is rarely needed out of every session's future.
        match Box::pin(timeout(outcome_timeout, self.0.outcomes.reach(position))).await {
            Ok(true) => Ok(()),
            Ok(false) if self.0.settled.load(SeqCst) => Err(Error::NotPrimary),
            Ok(false) | Err(_) => Err(Error::Unknown(None)),
        }
    }

    pub(crate) fn require_live(&self) -> Result<()> {
        if self.is_deposed() { Err(Error::NotPrimary) } else { Ok(()) }
    }

    pub(crate) fn new_owner(&self) -> Owner {
        Owner(NonZeroU64::MIN.saturating_add(self.0.owners.fetch_add(1, Relaxed)))
    }

    pub(crate) fn rows(&self) -> &RowTable {
        &self.0.rows
    }

    pub(crate) fn open_bytes(&self) -> &AtomicUsize {
        &self.0.open_bytes
    }

    /// Reads a row that the row table does not hold. The row table
    /// keeps this epoch's versions until they are written, so only earlier ones can be in layers.
    pub(crate) async fn load(&self, key: &Key) -> Result<Version> {
        let store = self.store();
        if store.written() >= self.0.start {
            engine::fetch(store.engine_rows(), key).await
        } else {
            store.snapshot().get(key).await
        }
    }

    /// Checks that `table` exists after all that is sequenced, and gives the position of that catalog.
    pub(crate) fn require_table(&self, table: &Table) -> (Position, Result<()>) {
        let catalog = self.0.catalog.read();
        (catalog.position(), catalog.require(table))
    }

    pub(crate) fn catalog_position(&self) -> Position {
        Position(self.0.catalog_position.load(SeqCst))
    }

    /// Everything sequenced so far: a snapshot, and the layers after it.
    pub(crate) fn newest(&self) -> Result<(Snapshot, Vec<Arc<Layer>>)> {
        // Layers leave the sequencer only once published, so in this order none is missed.
        let mut unchosen = self.open_sequencer()?.unchosen();
        let snapshot = self.store().snapshot();
        unchosen.retain(|layer| layer.through() > snapshot.position());
        Ok((snapshot, unchosen))
    }

    /// Waits until the backlog has room, or fails at `deadline`.
    pub(crate) async fn wait_for_room(&self, deadline: Instant) -> Result<()> {
        loop {
            let room = self.store().room().notified();
            let Some(obstacle) = self.obstacle(&*self.open_sequencer()?) else { return Ok(()) };
            timeout_at(deadline, room).await.map_err(|_| obstacle)?;
        }
    }

    /// Locks the sequencer for one commit, or gives `None` if the backlog has no room for it.
    pub(crate) fn try_lock_sequencer(&self) -> Result<Option<SequencerGuard<'_>>> {
        let sequencer = self.open_sequencer()?;
        Ok(self.obstacle(&sequencer).is_none().then_some(SequencerGuard { primary: self, sequencer }))
    }

    /// Why a commit has to wait, as the error that it gets if it waits too long.
    fn obstacle(&self, sequencer: &Sequencer) -> Option<Error> {
        if sequencer.throttle.is_holding_back() {
            return Some(Error::DiskFull);
        }
        (!self.store().has_room(sequencer.unchosen_bytes())).then_some(Error::Overloaded)
    }

    fn open_sequencer(&self) -> Result<MutexGuard<'_, Sequencer>> {
        let sequencer = self.0.sequencer.lock();
        self.require_live().map(|()| sequencer)
    }
}

/// The locked sequencer, with room in the backlog for one more transaction.
pub(crate) struct SequencerGuard<'a> {
    primary: &'a Primary,
    sequencer: MutexGuard<'a, Sequencer>,
}

impl SequencerGuard<'_> {
    /// Sequences row changes, unless one of their `tables` has been dropped.
    pub fn sequence_rows(
        mut self,
        payload: &[u8],
        tables: &[&Arc<Table>],
        reservation: Option<&Reservation>,
    ) -> Result<(TxnId, Position)> {
        tables.iter().try_for_each(|table| self.sequencer.catalog.require(table))?;
        self.sequencer.throttle.admit(payload.len())?;
        let sequenced = self.push(payload, tables, reservation)?;
        self.finish();
        Ok(sequenced)
    }

    /// Sequences a schema change, if it is valid after all that is sequenced.
    pub fn sequence_schema(
        mut self,
        change: &SchemaChange,
        planned_in: Option<&Catalog>,
        reservation: Option<&Reservation>,
    ) -> Result<(TxnId, Position)> {
        let shared = &self.primary.0;
        let catalog = Arc::new(self.sequencer.catalog.with(change, self.sequencer.position().next())?);
        planned_in.map_or(Ok(()), |earlier| catalog.check_inheritance(change, earlier))?;
        catalog.check_growth(&self.sequencer.catalog)?;
        let payload = record::encode_schema_change(change);
        // Dropping tables is one way to make room, so a full disk must not prevent it.
        let makes_room = matches!(change, SchemaChange::DropDatabase(_) | SchemaChange::DropTables(_));
        match self.sequencer.throttle.admit(payload.len()) {
            Err(synod_types::NotAdmitted::DiskFull) if makes_room => {}
            admitted => admitted?,
        }
        let (id, position) = self.push(&payload, &[], reservation)?;
        self.sequencer.catalog = catalog.clone();
        *shared.catalog.write() = catalog;
        shared.catalog_position.store(position.0, SeqCst);
        self.finish();
        Ok((id, position))
    }

    fn push(
        &mut self,
        payload: &[u8],
        tables: &[&Arc<Table>],
        reservation: Option<&Reservation>,
    ) -> Result<(TxnId, Position)> {
        if payload.len() > synod_types::MAX_TXN_BYTES {
            return Err(Error::TooLarge);
        }
        let number = match reservation {
            Some(reservation) => self.sequencer.ids.redeem(self.primary, reservation)?,
            None => self.sequencer.ids.fresh(),
        };
        let tip = self.sequencer.push(number, payload, tables);
        Ok((tip.id, tip.position))
    }

    /// Unlocks the sequencer, and wakes [`PrimaryTerm::next_batch`] if that is waiting.
    fn finish(mut self) {
        let awaited = std::mem::take(&mut self.sequencer.awaited);
        drop(self.sequencer);
        if awaited {
            self.primary.0.sequenced.notify_one();
        }
    }
}
