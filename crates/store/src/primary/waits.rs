//! Who sleeps waiting for which row. Rows that nobody waits for are not in here.
//!
//! A freed lock is not handed to the first sleeper, which is only woken to try again. Otherwise a
//! hot row would stand idle each time until the scheduler got round to that task. A sleeper that
//! has been overtaken once goes back to the front and is handed the lock next, so none starves.
//!
//! A transaction waits for at most one row and a row has one holder, so a deadlock is found by
//! following a single chain. Only a new wait can close a cycle: whoever gets a lock is then waiting
//! for nothing. So the chain is followed before each wait, and never again.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use hashbrown::HashMap;
use tokio::sync::oneshot;

use crate::{Error, Key, Result};

/// Names an open transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner(pub(super) NonZeroU64);

#[derive(Default)]
pub(super) struct Waits {
    queues: HashMap<Key, Queue>,
    waiting_for: HashMap<Owner, Key>,
    ended: bool,
}

#[derive(Default)]
struct Queue {
    /// `None` while the lock is free, and a sleeper that has been woken is on its way.
    holder: Option<Owner>,
    /// Never empty; bounded by the number of sessions.
    sleepers: VecDeque<Sleeper>,
}

pub(super) struct Sleeper {
    owner: Owner,
    overtaken: bool,
    pub alarm: oneshot::Sender<()>,
}

impl Sleeper {
    /// Whom the lock belongs to when this sleeper is woken.
    pub fn heir(&self) -> Option<Owner> {
        self.overtaken.then_some(self.owner)
    }
}

impl Waits {
    pub fn join(
        &mut self,
        key: &Key,
        holder: Owner,
        owner: Owner,
        overtaken: bool,
    ) -> Result<oneshot::Receiver<()>> {
        if self.ended {
            return Err(Error::NotPrimary);
        }
        let blocker = |owner: &Owner| self.queues[self.waiting_for.get(owner)?].holder;
        if std::iter::successors(Some(holder), blocker).any(|blocker| blocker == owner) {
            return Err(Error::Deadlock);
        }
        let (alarm, woken) = oneshot::channel();
        let queue = self.queues.entry(key.clone()).or_default();
        queue.holder = Some(holder);
        let place = if overtaken {
            queue.sleepers.partition_point(|sleeper| sleeper.overtaken)
        } else {
            queue.sleepers.len()
        };
        queue.sleepers.insert(place, Sleeper { owner, overtaken, alarm });
        self.waiting_for.insert(owner, key.clone());
        Ok(woken)
    }

    /// Notes who has taken a free lock. Returns whether anyone sleeps on it.
    pub fn taken(&mut self, key: &Key, holder: Owner) -> bool {
        self.queues.get_mut(key).map(|queue| queue.holder = Some(holder)).is_some()
    }

    /// Takes the sleeper to wake now that `key` is free.
    pub fn next(&mut self, key: &Key) -> Option<Sleeper> {
        let queue = self.queues.get_mut(key)?;
        let next = queue.sleepers.pop_front()?;
        queue.holder = next.heir();
        self.stop_waiting(key, next.owner);
        Some(next)
    }

    pub fn leave(&mut self, key: &Key, owner: Owner) {
        if let Some(queue) = self.queues.get_mut(key) {
            queue.sleepers.retain(|sleeper| sleeper.owner != owner);
            self.stop_waiting(key, owner);
        }
    }

    /// Fails every wait, now and later.
    pub fn end(&mut self) {
        *self = Self { ended: true, ..Self::default() };
    }

    fn stop_waiting(&mut self, key: &Key, owner: Owner) {
        self.waiting_for.remove(&owner);
        if self.queues[key].sleepers.is_empty() {
            self.queues.remove(key);
        }
    }
}
