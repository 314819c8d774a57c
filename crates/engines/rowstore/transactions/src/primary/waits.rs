//! The queues of transactions that sleep waiting for a row lock, and deadlock detection. Rows that nobody
//! waits for have no entry here.
//!
//! A freed lock is not handed to the first sleeper, which is only woken to try again. Otherwise a
//! hot row would stand idle each time until the scheduler got round to that task. A sleeper that
//! has been overtaken once goes back to the front and is handed the lock next, so none starves.
//!
//! A transaction waits for at most one row and a row has one holder, so a deadlock is found by
//! following a single chain. Only a new wait can close a cycle: whoever gets a lock is then waiting
//! for nothing. So the chain is followed before each wait, and never again.
//!
//! The victim is whoever in the cycle has done least, so that a long transaction is not sent back to
//! its start by every short one that it meets. Between equals it is the one that closes the cycle.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use hashbrown::HashMap;
use tokio::sync::oneshot;

use crate::{Error, Key, Result};

/// Names an open transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner(pub(super) NonZeroU64);

/// A transaction that wants a lock.
#[derive(Clone, Copy)]
pub(crate) struct Waiter {
    pub owner: Owner,
    /// How much would be lost by rolling it back: the rows that it has locked, plus those it has written.
    pub work: usize,
}

/// Tells a sleeper to try again, or that it is the victim of a deadlock.
pub(super) type Wakeup = oneshot::Receiver<Result<()>>;

#[derive(Default)]
pub(super) struct Waits {
    queues: HashMap<Key, WaitQueue>,
    waiting_for: HashMap<Owner, Wait>,
    ended: bool,
}

struct Wait {
    key: Key,
    work: usize,
}

#[derive(Default)]
struct WaitQueue {
    /// `None` while the lock is free, and a sleeper that has been woken is on its way.
    holder: Option<Owner>,
    /// This is never empty, and the number of sessions bounds its length.
    sleepers: VecDeque<Sleeper>,
}

pub(super) struct Sleeper {
    owner: Owner,
    overtaken: bool,
    pub wakeup: oneshot::Sender<Result<()>>,
}

impl Sleeper {
    /// Who is handed the lock when this sleeper is woken. `None` means that the sleeper has to compete
    /// for it.
    pub fn next_holder(&self) -> Option<Owner> {
        self.overtaken.then_some(self.owner)
    }
}

impl Waits {
    pub fn join(&mut self, key: &Key, holder: Owner, waiter: Waiter, overtaken: bool) -> Result<Wakeup> {
        if self.ended {
            return Err(Error::NotPrimary);
        }
        let Waiter { owner, work } = waiter;
        match self.victim(holder, waiter) {
            Some(victim) if victim == owner => return Err(Error::Deadlock),
            Some(victim) => self.abort(victim),
            None => {}
        }
        let (wakeup, woken) = oneshot::channel();
        let queue = self.queues.entry(key.clone()).or_default();
        queue.holder = Some(holder);
        let place = if overtaken {
            queue.sleepers.partition_point(|sleeper| sleeper.overtaken)
        } else {
            queue.sleepers.len()
        };
        queue.sleepers.insert(place, Sleeper { owner, overtaken, wakeup });
        self.waiting_for.insert(owner, Wait { key: key.clone(), work });
        Ok(woken)
    }

    /// Who has to give up if `waiter` waits for `holder`. `None` if that closes no cycle.
    fn victim(&self, mut holder: Owner, waiter: Waiter) -> Option<Owner> {
        let mut least = waiter;
        while holder != waiter.owner {
            let wait = self.waiting_for.get(&holder)?;
            if wait.work < least.work {
                least = Waiter { owner: holder, work: wait.work };
            }
            holder = self.queues[&wait.key].holder?;
        }
        Some(least.owner)
    }

    /// Fails a sleeper's wait, which breaks its cycle. Its locks go when its transaction is dropped.
    fn abort(&mut self, victim: Owner) {
        let key = self.waiting_for[&victim].key.clone();
        let sleeper = self.leave(&key, victim).expect("whoever waits for a row is in its queue");
        // If nobody is listening, it has just given up by itself.
        _ = sleeper.wakeup.send(Err(Error::Deadlock));
    }

    /// Notes who has taken a free lock. Returns whether anyone sleeps on it.
    pub fn taken(&mut self, key: &Key, holder: Owner) -> bool {
        self.queues.get_mut(key).map(|queue| queue.holder = Some(holder)).is_some()
    }

    /// Takes the sleeper to wake now that `key` is free.
    pub fn next(&mut self, key: &Key) -> Option<Sleeper> {
        let queue = self.queues.get_mut(key)?;
        let next = queue.sleepers.pop_front()?;
        queue.holder = next.next_holder();
        self.stop_waiting(key, next.owner);
        Some(next)
    }

    /// Takes `owner` out of the queue for `key`, if it is there.
    pub fn leave(&mut self, key: &Key, owner: Owner) -> Option<Sleeper> {
        let sleepers = &mut self.queues.get_mut(key)?.sleepers;
        let sleeper = sleepers.remove(sleepers.iter().position(|sleeper| sleeper.owner == owner)?);
        self.stop_waiting(key, owner);
        sleeper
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
