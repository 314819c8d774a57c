//! A primary with no cluster around it, for testing the layers above.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_types::{MemberId, Outcome, Position, TxnId};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::state::State;
use crate::{Engine, Runtime, Term, handle};

/// Calls [`Term::fence`].
type Fence = dyn Fn(TxnId, Option<&str>) -> Option<Position> + Send + Sync;

/// A log that chooses everything at once, and keeps only the IDs.
#[derive(Clone)]
pub(crate) struct Log {
    fence: Arc<Fence>,
    chosen: Arc<Mutex<HashSet<TxnId>>>,
}

impl<E: Engine> Runtime<E> {
    /// Makes `engine` a primary whose commits are chosen at once, and are not durable.
    /// [`shut_down`](Self::shut_down) deposes it. Needs a Tokio runtime.
    pub fn solo(engine: impl Into<E>) -> Self {
        Self::solo_with_gate(engine, watch::channel(true).1)
    }

    /// Like [`solo`](Self::solo), but commits stay unchosen while `gate` is false.
    pub fn solo_with_gate(engine: impl Into<E>, mut gate: watch::Receiver<bool>) -> Self {
        let (engine, member) = (engine.into(), MemberId::new(1));
        let (term, writer) = engine.promote(engine.applied().id.epoch.next_for(member), engine.applied());
        let state = Arc::new(State::new(engine.clone(), watch::channel(None).1, Default::default()));
        state.serve(Some(writer));
        let term = Arc::new(term);
        let fenced = term.clone();
        let log = Log { fence: Arc::new(move |id, user| fenced.fence(id, user)), chosen: Arc::default() };
        let runtime = Self { member, state: state.clone(), log: handle::Log::Solo(log.clone()) };
        tokio::spawn(async move {
            let choose = async {
                while let Some(batch) = term.next_batch().await {
                    _ = gate.wait_for(|open| *open).await;
                    log.chosen.lock().extend(batch.txns().map(|txn| txn.id));
                    term.chosen(batch.through().position)?;
                }
                Ok(())
            };
            let end = tokio::select! { end = choose => end, () = state.stop_requested() => Ok(()) };
            term.depose();
            let end = end.and_then(|()| term.settle(engine.position()));
            state.withdraw();
            state.finish(end.map(drop).map_err(Into::into));
        });
        runtime
    }
}

impl Log {
    pub async fn outcome(
        &self,
        engine: &impl Engine,
        id: TxnId,
        user: Option<&str>,
        wait: Duration,
    ) -> Outcome {
        let Some(position) = (self.fence)(id, user) else { return Outcome::Pending };
        match timeout(wait, engine.wait_applied(position)).await {
            _ if self.chosen.lock().contains(&id) => Outcome::Committed,
            _ if self.chosen.lock().contains(&id.sequel()) => Outcome::Unclear,
            Ok(Ok(())) => Outcome::Aborted,
            Ok(Err(_)) | Err(_) => Outcome::Pending,
        }
    }
}
