//! The runtime's side of a term: it takes the batches, and says what is chosen and when the term is over.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;
use std::time::Duration;

use parking_lot::MutexGuard;
use synod_runtime::{Fault, Term};
use synod_types::{Batch, CommitClock, Position, TxnId};

use crate::commit::sequencer::{MAX_QUEUED_BYTES, Pending, Sequencer, Verdict};
use crate::commit::turn::HAS_BATCH;
use crate::commit::unflushed;
use crate::commit::way_back::TIME_TO_ANSWER;
use crate::park::WAIT;
use crate::session::shared::Session;

/// The runtime's side of a [`Sequencer`].
pub struct MariaDbTerm(pub Arc<Sequencer>);

impl Term for MariaDbTerm {
    fn sequenced(&self) -> Position {
        self.0.state.lock().batches.tip().position
    }

    fn take_batch(&self) -> Option<Batch> {
        let batch = self.0.state.lock().batches.take()?;
        unflushed::keep(&batch, false);
        if batch.body().len() > MAX_QUEUED_BYTES {
            self.0.gate.notify_all();
        }
        Some(batch)
    }

    async fn next_batch(&self) -> Option<Batch> {
        loop {
            match self.take_batch() {
                None => HAS_BATCH.notified().await,
                batch => return batch,
            }
        }
    }

    fn chosen(&self, through: Position) -> Result<(), Fault> {
        let sequenced = self.0.chosen(through);
        assert!(
            through <= sequenced,
            "position {through} is chosen in a term that has sequenced only {sequenced}"
        );
        Ok(())
    }

    fn fence(&self, id: TxnId, user: Option<&str>) -> Option<Position> {
        let mut state = self.0.state.lock();
        let is_fenced = id.epoch == self.0.epoch && state.ids.fence(id.original().number, user);
        self.0.parts.sql_thread.wake();
        is_fenced.then(|| state.batches.tip().position)
    }

    fn set_clock(&self, clock: CommitClock) {
        self.0.state.lock().clock = clock;
    }

    fn throttle(&self, headroom: u64, elapsed: Duration) -> bool {
        let throttle = &mut self.0.state.lock().throttle;
        let was_holding_back = throttle.is_holding_back();
        throttle.refill(headroom, elapsed);
        was_holding_back
    }

    fn set_disputed(&self, is_disputed: bool) {
        self.0.state.lock().throttle.set_disputed(is_disputed);
    }

    fn wind_down(&self) -> bool {
        let mut state = self.0.state.lock();
        state.is_winding_down = true;
        state.schema_change.is_some()
    }

    fn depose(&self) {
        self.0.depose();
        if crate::planted::is_on("lasting-role") {
            // The runtime ends the sessions' role next, and no answer may count on how soon it does.
            crate::park::forever();
        }
        // If it hears nothing more from the log, it gives up after a while, and tells its sessions so.
        let sequencer = Arc::downgrade(&self.0);
        self.0.parts.tasks.spawn(async move {
            tokio::time::sleep(WAIT).await;
            let Some(sequencer) = sequencer.upgrade() else { return };
            sequencer.dismiss(&sequencer.telling.lock(), Verdict::Unknown);
            let order = sequencer.parts.order;
            sequencer.parts.tasks.spawn_blocking(move || unflushed::save(order));
            // Any statement can be stuck inside InnoDB, behind a write that waits for the fence, and so can the thread that closes
            // sessions. Only a restart frees those clients.
            tokio::time::sleep(TIME_TO_ANSWER).await;
            let is_stuck = |session: &Session| session.is_owed_answer() || session.is_over();
            if !sequencer.parts.sessions.matching(is_stuck).is_empty() {
                sequencer.end(Verdict::Unknown);
            }
        });
    }

    fn settle(&self, last_chosen: Position) -> Result<u64, Fault> {
        self.0.chosen(last_chosen);
        Ok(self.0.end(Verdict::Refused))
    }
}

impl Drop for MariaDbTerm {
    fn drop(&mut self) {
        self.0.end(Verdict::Unknown);
    }
}

impl Sequencer {
    fn depose(&self) {
        let mut state = self.state.lock();
        // A schema change that is chosen must run to its end, as it does on the others. It would fail here
        // if the server turned read-only under it.
        if !state.is_deposed && state.schema_change.is_none() {
            self.parts.server.set_read_only(true);
        }
        state.is_deposed = true;
        self.gate.notify_all();
    }

    /// Returns the last position that is sequenced.
    fn chosen(&self, through: Position) -> Position {
        let _telling = self.telling.lock();
        let mut state = self.state.lock();
        let sequenced = state.batches.tip().position;
        let count = state.pending.partition_point(|pending| pending.tip.position <= through);
        let chosen: Vec<Pending> = state.pending.drain(..count).collect();
        drop(state);
        if let Some(last) = chosen.last().map(|it| it.tip.position) {
            let readers = self.parts.order.raise_chosen(last);
            self.parts.queue.add_own(chosen.iter().map(|pending| (pending.tip, pending.to_apply.clone())));
            self.chosen.store(last.0, SeqCst);
            // Those at the gate may hold rows, so they go first.
            self.parts
                .wakers
                .wake(readers.into_iter().chain(chosen.into_iter().filter_map(|it| it.waker)).collect());
        }
        sequenced
    }

    /// Answers all that still wait, and counts them. Any of them that was chosen after all comes back through the subscription,
    /// like another primary's, unless InnoDB has committed it. Those stay pending, since the term may yet hear that they are chosen.
    fn dismiss(&self, _telling: &MutexGuard<bool>, verdict: Verdict) -> u64 {
        if self.ending.get().is_some() {
            return 0;
        }
        let mut state = self.state.lock();
        let (count, wakers) =
            (state.pending.len(), Vec::from_iter(state.pending.iter_mut().filter_map(|it| it.waker.take())));
        let early =
            state.pending.partition_point(|pending| pending.tip.position <= self.parts.order.exposed());
        let dropped = state.pending.split_off(early);
        if state.schema_change.take_if(|change| dropped.iter().any(|it| it.tip.position == *change)).is_some()
        {
            self.parts.schema.set_unacknowledged(None);
            self.parts.server.set_read_only(true);
        }
        drop(state);
        self.parts.order.doubt();
        self.ending.get_or_init(|| verdict);
        wakers.into_iter().for_each(Waker::wake);
        count as u64
    }

    /// The same, once the term will hear nothing more. If InnoDB has committed one of those, the server must start over.
    fn end(&self, verdict: Verdict) -> u64 {
        self.depose();
        let mut has_ended = self.telling.lock();
        let count = self.dismiss(&has_ended, verdict);
        if !std::mem::replace(&mut *has_ended, true) && self.parts.order.end_term().is_err() {
            (self.parts.start_over)();
        }
        count
    }
}
