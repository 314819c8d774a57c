//! A primary with no cluster around it, for testing the layers above.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_store::{Primary, Store};
use synod_types::{MemberId, Outcome, TxnId};
use tokio::sync::watch;

use crate::state::State;
use crate::{Replica, handle};

/// A log that chooses everything at once, and keeps only the IDs.
#[derive(Clone)]
pub(crate) struct Log {
    primary: Primary,
    chosen: Arc<Mutex<HashSet<TxnId>>>,
}

impl Replica {
    /// Makes `store` a primary whose commits are chosen at once, and are not durable.
    /// [`shut_down`](Self::shut_down) deposes it. Needs a Tokio runtime.
    pub fn solo(store: Store) -> Self {
        Self::solo_with_gate(store, watch::channel(true).1)
    }

    /// Like [`solo`](Self::solo), but commits stay unchosen while `gate` is false.
    pub fn solo_with_gate(store: Store, mut gate: watch::Receiver<bool>) -> Self {
        let member = MemberId::new(1);
        let tenure = store.promote(store.applied().id.epoch.next_for(member));
        let log = Log { primary: tenure.primary(), chosen: Arc::default() };
        let state = Arc::new(State::new(store, watch::channel(None).1));
        state.serve(Some(tenure.primary()));
        let replica = Self { member, state: state.clone(), log: handle::Log::Solo(log.clone()) };
        tokio::spawn(async move {
            let choose = async {
                while let Some(batch) = tenure.next_batch().await {
                    _ = gate.wait_for(|open| *open).await;
                    log.chosen.lock().extend(batch.txns().map(|txn| txn.id));
                    tenure.chosen(batch.through().position)?;
                }
                Ok(())
            };
            let end = tokio::select! { end = choose => end, () = state.stop_requested() => Ok(()) };
            let end = end.and_then(|()| tenure.settle(state.store().position()));
            state.withdraw();
            state.finish(end.map(drop).map_err(|error: synod_store::Error| error.into()));
        });
        replica
    }
}

impl Log {
    pub async fn outcome(&self, id: TxnId, user: Option<&str>, wait: Duration) -> Outcome {
        let Some(position) = self.primary.fence(id, user) else { return Outcome::Pending };
        match self.primary.wait_chosen(position, wait).await {
            _ if self.chosen.lock().contains(&id) => Outcome::Committed,
            Ok(()) => Outcome::Aborted,
            Err(_) => Outcome::Pending,
        }
    }
}
