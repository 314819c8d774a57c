//! The side of a primary that faces the log. The runtime takes batches from a [`PrimaryTerm`], and tells
//! it which were chosen.
//!
//! A transaction becomes visible before its client is answered, and both happen only after it is chosen.
//! In a failover the term is first deposed, which stops new commits, and then settled, which gives each
//! commit in flight its outcome.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use synod_types::{Batch, CommitClock, Epoch, Position};
use tokio::sync::Notify;

use super::{Primary, RowTable, Sequencer, Shared};
use crate::brief_mutex::BriefMutex;
use crate::chosen::Layer;
use crate::read_mostly::ReadMostly;
use crate::watermark::Watermark;
use crate::{Fault, Result, Store};

/// Controls a store's term as primary, which lies within one epoch. Dropping it before
/// [`settle`](Self::settle) deposes the primary, and the client of every unchosen transaction is told
/// that the outcome is unknown.
pub struct PrimaryTerm(Primary);

impl Store {
    /// Starts sequencing transactions of `epoch` after those applied. The caller holds the lease
    /// and has applied all earlier epochs.
    pub fn promote(&self, epoch: Epoch) -> PrimaryTerm {
        self.forget_recent_changes();
        let (tip, catalog) = (self.applied(), self.catalog());
        PrimaryTerm(Primary(Arc::new(Shared {
            store: self.clone(),
            epoch,
            start: tip.position,
            rows: RowTable::new(self.options().hot_row_bytes(), self.options().meetings_until_hot),
            owners: AtomicU64::new(0).into(),
            open_bytes: AtomicUsize::new(0),
            sequencer: BriefMutex::new(Sequencer::new(epoch, tip, catalog.clone())).into(),
            sequenced: Notify::new().into(),
            catalog_position: AtomicU64::new(catalog.position().0),
            catalog: ReadMostly::new(catalog),
            chosen: Watermark::new(tip.position),
            outcomes: Watermark::new(tip.position),
            settled: AtomicBool::new(false),
        })))
    }
}

impl PrimaryTerm {
    /// The handle for sessions.
    pub fn primary(&self) -> Primary {
        self.0.clone()
    }

    /// The last position given to a transaction.
    pub fn sequenced(&self) -> Position {
        self.shared().sequencer.lock().position()
    }

    /// The next batch for the log, if there is one. Batches grow while they are not taken, and
    /// in the end commits wait; that is how a primary is paced.
    ///
    /// After [`depose`](Self::depose) this still gives what was sequenced before, so that a
    /// planned handover can drain.
    pub fn take_batch(&self) -> Option<Batch> {
        let batches = self.shared().sequencer.lock().take();
        Batch::join(&batches)
    }

    /// Waits for the next batch. Gives `None` once the primary is deposed and every batch is
    /// taken. Cancelling it loses nothing.
    pub async fn next_batch(&self) -> Option<Batch> {
        loop {
            let deposed = self.0.is_deposed();
            match self.take_batch() {
                None if !deposed => self.shared().sequenced.notified().await,
                batch => return batch,
            }
        }
    }

    /// Gives the clock from which to read commit times.
    pub fn set_clock(&self, clock: CommitClock) {
        self.shared().sequencer.lock().clock = clock;
    }

    /// Limits commits to what the disks can take, which is `headroom` bytes. Call it several times a
    /// second, with the time since the last call. Returns whether commits were being held back.
    pub fn throttle(&self, headroom: u64, elapsed: Duration) -> bool {
        let mut sequencer = self.shared().sequencer.lock();
        let was_holding_back = sequencer.throttle.is_holding_back();
        let may_have_waiters = sequencer.throttle.is_holding_back_parts();
        sequencer.throttle.refill(headroom, elapsed);
        drop(sequencer);
        if may_have_waiters {
            self.shared().store.room().notify_waiters();
        }
        was_holding_back
    }

    /// Whether any transaction sleeps, waiting for a row.
    pub fn has_lock_waits(&self) -> bool {
        self.shared().rows.has_waits()
    }

    /// Refuses all further commits with [`Error::Disputed`], or ends that.
    pub fn set_disputed(&self, is_disputed: bool) {
        self.shared().sequencer.lock().throttle.set_disputed(is_disputed);
    }

    /// Makes this epoch's transactions visible up to `position`, which the log has chosen, and then wakes
    /// their clients. It never waits.
    pub fn chosen(&self, position: Position) -> Result<()> {
        let shared = self.shared();
        let (taken, layers) = {
            let sequencer = shared.sequencer.lock();
            (sequencer.taken(), sequencer.reaching(position))
        };
        let held = layers.last().map_or(shared.chosen.get(), |layer| layer.through());
        if position > taken.min(held) {
            return Err(
                self.diverged(format!("position {position} is chosen but was never sent, or refused"))
            );
        }
        for layer in layers {
            if layer.through() <= position {
                shared.store.publish(layer)?;
            } else if let (Some(head), _) = layer.batch().split(position) {
                shared.store.publish(Arc::new(Layer::new(head)))?;
            }
        }
        shared.outcomes.raise(position);
        shared.chosen.raise(position);
        shared.sequencer.lock().forget(position);
        // The store may have applied and written these batches already. Then the writer thread will not
        // announce the room that forgetting them has made, so it is announced here.
        shared.store.room().notify_waiters();
        shared.rows.sweep_overfull(shared.store.written());
        Ok(())
    }

    /// Stops sequencing for good, and fails every open transaction and lock wait. Sequenced transactions
    /// go on waiting to hear whether they were chosen.
    pub fn depose(&self) {
        let shared = self.shared();
        {
            // While the sequencer is locked, no commit can be between checking that the primary is live
            // and being sequenced.
            let _sequencer = shared.sequencer.lock();
            if self.0.is_deposed() {
                return;
            }
            shared.chosen.close();
        }
        shared.sequenced.notify_one();
        shared.store.room().notify_waiters();
        shared.rows.end_waits();
        // Freeing millions of rows would delay a switchover, so another thread does it. If none can be
        // started, the rows are freed when the last session ends.
        let primary = self.primary();
        _ = std::thread::Builder::new().name("store-free".into()).spawn(move || primary.rows().clear());
    }

    /// Ends the epoch, which the log has closed with `last_chosen` as its last position. Every
    /// transaction after that is refused, and their number is returned.
    pub fn settle(&self, last_chosen: Position) -> Result<u64> {
        let shared = self.shared();
        self.depose();
        if last_chosen < shared.chosen.get() {
            return Err(self.diverged(format!("the epoch ends at {last_chosen}, before what was chosen")));
        }
        self.chosen(last_chosen)?;
        shared.settled.store(true, SeqCst);
        self.end();
        Ok(self.sequenced().since(last_chosen))
    }

    fn end(&self) {
        self.shared().outcomes.close();
        self.shared().sequencer.lock().discard();
    }

    fn diverged(&self, how: String) -> crate::Error {
        self.shared().store.report(Fault::Diverged(format!("in epoch {}, {how}", self.0.epoch())))
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }
}

impl Drop for PrimaryTerm {
    fn drop(&mut self) {
        self.depose();
        self.end();
    }
}
