//! The queues of transactions that sleep waiting for a row lock, and deadlock detection. Rows that nobody
//! waits for have no entry here.
//!
//! A freed lock is not handed to the first sleeper, which is only woken to try again. Otherwise a
//! hot row would stand idle each time until the scheduler got round to that task. A sleeper that
//! has been overtaken once goes back to its place and is handed the lock in its turn, so none starves.
//!
//! Whoever is first to share a row wakes all the sleepers that want to add to it. Adders that come later
//! queue behind any other sleeper, so sharers and exclusive holders take turns. An adder that is woken in
//! vain also goes back to its own place, and not ahead of those who came before it.
//!
//! A transaction waits for at most one row, and so for all who hold that. Only a new wait can close a
//! cycle: whoever gets a lock is then waiting for nothing. So deadlocks are looked for before each wait,
//! and never again.
//!
//! The victim is whoever in the cycle has done least, so that a long transaction is not sent back to
//! its start by every short one that it meets. Between equals it is the one that closes the cycle.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::{Error, Increment, Key, Result};

/// Names an open transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Owner(pub(super) NonZeroU64);

/// A transaction that wants a lock.
#[derive(Clone, Copy)]
pub(crate) struct Waiter<'a> {
    pub owner: Owner,
    /// How much would be lost by rolling it back: the rows that it has locked, plus those it has written.
    pub work: usize,
    /// All that it will do to the row, if it is willing to share that. Otherwise this is empty.
    pub increments: &'a [Increment],
}

/// Those who hold one row.
pub(super) type Holders = SmallVec<[Owner; 2]>;

/// A sleeper's place in its queue, which it keeps if it has to sleep again. The lowest is the first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// Tells a sleeper to try again, or that it is the victim of a deadlock.
pub(super) type Wakeup = oneshot::Receiver<Result<Ticket>>;

#[derive(Default)]
pub(super) struct Waits {
    queues: HashMap<Key, WaitQueue>,
    waiting_for: HashMap<Owner, Wait>,
    last_ticket: Ticket,
    ended: bool,
}

struct Wait {
    key: Key,
    work: usize,
}

#[derive(Default)]
struct WaitQueue {
    /// Empty while the lock is free, and a sleeper that has been woken is on its way. Sharers that have
    /// ended may still be listed, but they wait for nothing.
    holders: Holders,
    /// This is never empty, and the number of sessions bounds its length.
    sleepers: VecDeque<Sleeper>,
}

pub(super) struct Sleeper {
    owner: Owner,
    ticket: Ticket,
    overtaken: bool,
    adds: bool,
    wakeup: oneshot::Sender<Result<Ticket>>,
}

impl Sleeper {
    /// Who is handed the lock when this sleeper is woken. `None` means that the sleeper has to compete
    /// for it.
    pub fn next_holder(&self) -> Option<Owner> {
        self.overtaken.then_some(self.owner)
    }

    pub fn wake(self) {
        // If it has just given up, dropping its claim will wake the next.
        _ = self.wakeup.send(Ok(self.ticket));
    }
}

impl Waits {
    /// Puts `waiter` in the queue for `key`. It has a `ticket` if it has been woken and was overtaken.
    pub fn join(
        &mut self,
        key: &Key,
        holders: Holders,
        waiter: Waiter<'_>,
        ticket: Option<Ticket>,
    ) -> Result<Wakeup> {
        if self.ended {
            return Err(Error::NotPrimary);
        }
        let Waiter { owner, work, increments } = waiter;
        // A wait for several sharers can close several cycles.
        while let Some(victim) = self.victim(&holders, waiter) {
            if victim == owner {
                return Err(Error::Deadlock);
            }
            self.abort(victim);
        }
        let (wakeup, woken) = oneshot::channel();
        let queue = self.queues.entry(key.clone()).or_default();
        queue.holders = holders;
        self.last_ticket.0 += 1;
        let (overtaken, ticket) = (ticket.is_some(), ticket.unwrap_or(self.last_ticket));
        let place = queue.sleepers.partition_point(|sleeper| sleeper.ticket < ticket);
        queue
            .sleepers
            .insert(place, Sleeper { owner, ticket, overtaken, adds: !increments.is_empty(), wakeup });
        self.waiting_for.insert(owner, Wait { key: key.clone(), work });
        Ok(woken)
    }

    /// Who has to give up if `waiter` waits for `holders`. `None` if that closes no cycle.
    fn victim(&self, holders: &[Owner], waiter: Waiter<'_>) -> Option<Owner> {
        // Each transaction that the waiter would wait for, with whoever has done least on the way there.
        let others = holders.iter().filter(|&&holder| holder != waiter.owner);
        let mut ahead: SmallVec<[_; 4]> = others.map(|&holder| (holder, waiter.owner, waiter.work)).collect();
        let mut seen = HashSet::new();
        while let Some((holder, mut least, mut least_work)) = ahead.pop() {
            if holder == waiter.owner {
                return Some(least);
            }
            let Some(wait) = self.waiting_for.get(&holder).filter(|_| seen.insert(holder)) else { continue };
            if wait.work < least_work {
                (least, least_work) = (holder, wait.work);
            }
            ahead.extend(self.queues[&wait.key].holders.iter().map(|&next| (next, least, least_work)));
        }
        None
    }

    /// Fails a sleeper's wait, which breaks its cycle. Its locks go when its transaction is dropped.
    fn abort(&mut self, victim: Owner) {
        let key = self.waiting_for[&victim].key.clone();
        let sleeper = self.leave(&key, victim).expect("whoever waits for a row is in its queue");
        // If nobody is listening, it has just given up by itself.
        _ = sleeper.wakeup.send(Err(Error::Deadlock));
    }

    /// Notes who holds a lock now. Returns whether anyone sleeps on it.
    pub fn taken(&mut self, key: &Key, holders: impl Iterator<Item = Owner>) -> bool {
        self.queues.get_mut(key).map(|queue| queue.holders = holders.collect()).is_some()
    }

    /// Takes the sleepers to wake now that `key` is shared.
    pub fn adders(&mut self, key: &Key) -> VecDeque<Sleeper> {
        let Some(queue) = self.queues.get_mut(key) else { return VecDeque::new() };
        let adders: VecDeque<_>;
        (adders, queue.sleepers) = queue.sleepers.drain(..).partition(|sleeper| sleeper.adds);
        adders.iter().for_each(|adder| self.stop_waiting(key, adder.owner));
        adders
    }

    /// Takes the sleeper to wake now that `key` is free.
    pub fn next(&mut self, key: &Key) -> Option<Sleeper> {
        let queue = self.queues.get_mut(key)?;
        let next = queue.sleepers.pop_front()?;
        queue.holders = next.next_holder().into_iter().collect();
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

    pub fn is_empty(&self) -> bool {
        self.waiting_for.is_empty()
    }

    /// Fails every wait, now and later.
    pub fn end(&mut self) {
        *self = Self { ended: true, ..Self::default() };
    }

    fn stop_waiting(&mut self, key: &Key, owner: Owner) {
        self.waiting_for.remove(&owner);
        if self.queues.get(key).is_some_and(|queue| queue.sleepers.is_empty()) {
            self.queues.remove(key);
        }
    }
}
