//! The runtime's side of a term: it takes the batches, and says what is chosen and when the term is over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_runtime::{Fault, Term};
use synod_types::{Batch, CommitClock, Position, TxnId};

use crate::commit::sequencer::{MAX_QUEUED_BYTES, Pending, Sequencer, Verdict};
use crate::park::WAIT;

/// The runtime's side of a [`Sequencer`].
pub struct MariaDbTerm(pub Arc<Sequencer>);

impl Term for MariaDbTerm {
    fn sequenced(&self) -> Position {
        self.0.state.lock().batches.tip().position
    }

    fn take_batch(&self) -> Option<Batch> {
        let batch = self.0.state.lock().batches.take()?;
        if batch.body().len() > MAX_QUEUED_BYTES {
            self.0.gate.notify_all();
        }
        Some(batch)
    }

    async fn next_batch(&self) -> Option<Batch> {
        loop {
            match self.take_batch() {
                None => self.0.has_batch.notified().await,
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

    fn has_hot_rows(&self) -> bool {
        self.0.has_hot_rows.load(Relaxed)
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
        // If it hears nothing more from the log, it gives up after a while, and tells its sessions so.
        let sequencer = Arc::downgrade(&self.0);
        self.0.parts.tasks.spawn(async move {
            tokio::time::sleep(WAIT).await;
            sequencer.upgrade().map(|sequencer| sequencer.end(Verdict::Unknown))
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
        // The lock is kept until the queue and the committer know of these, so that they hear of them in order.
        let mut state = self.state.lock();
        let sequenced = state.batches.tip().position;
        let count = state.pending.partition_point(|pending| pending.tip.position <= through);
        let chosen: Vec<Pending> = state.pending.drain(..count).collect();
        if let (Some(first), Some(last)) = (chosen.first(), chosen.last()) {
            let (first, committed) = (first.tip.position, self.parts.order.position());
            assert!(committed < first, "position {first} has committed before it was chosen");
            self.parts.order.note_chosen(last.tip.position);
        }
        self.parts.queue.add_own(chosen.iter().map(|pending| (pending.tip, pending.to_apply.clone())));
        let (mut loans, mut wakers) = (Vec::new(), Vec::new());
        for pending in chosen {
            let Some(ticket) = pending.ticket else { continue };
            let waker = ticket.answer(Verdict::Chosen);
            match pending.loan {
                Some(loan) => loans.push(loan),
                // Its session does not commit it, or waits for its turn itself.
                None if pending.to_apply.is_some() => wakers.push((Position(0), waker)),
                None => wakers.push((pending.tip.position.previous(), waker)),
            }
        }
        self.has_hot_rows.store(state.conflicts.has_hot_rows(), Relaxed);
        self.parts.committer.add(loans, state.conflicts.has_hot_rows());
        drop(state);
        self.parts.order.wake_at(wakers);
        sequenced
    }

    /// Answers all that still wait, and counts them. Any of them that was chosen after all comes back through the
    /// subscription, like another primary's.
    fn end(&self, verdict: Verdict) -> u64 {
        self.depose();
        let mut state = self.state.lock();
        let pending = std::mem::take(&mut state.pending);
        if state.schema_change.take_if(|change| pending.iter().any(|it| it.tip.position == *change)).is_some()
        {
            self.parts.schema.set_unacknowledged(None);
            self.parts.server.set_read_only(true);
        }
        drop(state);
        pending.iter().filter_map(|it| it.ticket.as_ref()).for_each(|ticket| ticket.answer(verdict).wake());
        pending.len() as u64
    }
}
