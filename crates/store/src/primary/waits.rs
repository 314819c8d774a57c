//! Who waits for which row, in order of arrival. Rows that nobody waits for are not in here.
//!
//! A transaction waits for at most one row and a row has one holder, so a deadlock is found by
//! following a single chain. Only a new wait can close a cycle: a handover makes a holder of
//! someone who then waits for nothing. So the chain is followed before each wait, and never again.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use hashbrown::HashMap;
use tokio::sync::oneshot;

use crate::data::Version;
use crate::{Error, Key, Result};

/// Names an open transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner(pub(super) NonZeroU64);

/// Carries a lock to its next holder, with the row if that is in memory.
pub(super) type Grant = oneshot::Sender<Option<Version>>;

#[derive(Default)]
pub(super) struct Waits {
    queues: HashMap<Key, Queue>,
    waiting_for: HashMap<Owner, Key>,
    ended: bool,
}

struct Queue {
    holder: Owner,
    /// Never empty; bounded by the number of sessions.
    waiters: VecDeque<(Owner, Grant)>,
}

impl Waits {
    pub fn join(
        &mut self,
        key: &Key,
        holder: Owner,
        waiter: Owner,
    ) -> Result<oneshot::Receiver<Option<Version>>> {
        if self.ended {
            return Err(Error::NotPrimary);
        }
        let blocker = |owner: &Owner| self.waiting_for.get(owner).map(|key| self.queues[key].holder);
        if std::iter::successors(Some(holder), blocker).any(|owner| owner == waiter) {
            return Err(Error::Deadlock);
        }
        let (grant, granted) = oneshot::channel();
        let queue = self.queues.entry(key.clone()).or_insert(Queue { holder, waiters: VecDeque::new() });
        queue.waiters.push_back((waiter, grant));
        self.waiting_for.insert(waiter, key.clone());
        Ok(granted)
    }

    /// Makes the first waiter for `key` its holder.
    pub fn hand_over(&mut self, key: &Key) -> Option<(Owner, Grant)> {
        let queue = self.queues.get_mut(key)?;
        let (next, grant) = queue.waiters.pop_front()?;
        queue.holder = next;
        self.stop_waiting(key, next);
        Some((next, grant))
    }

    pub fn leave(&mut self, key: &Key, waiter: Owner) {
        if let Some(queue) = self.queues.get_mut(key) {
            queue.waiters.retain(|(owner, _)| *owner != waiter);
            self.stop_waiting(key, waiter);
        }
    }

    /// Fails every wait, now and later.
    pub fn end(&mut self) {
        *self = Self { ended: true, ..Self::default() };
    }

    fn stop_waiting(&mut self, key: &Key, waiter: Owner) {
        self.waiting_for.remove(&waiter);
        if self.queues[key].waiters.is_empty() {
            self.queues.remove(key);
        }
    }
}
