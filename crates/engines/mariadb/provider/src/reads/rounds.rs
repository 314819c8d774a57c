//! The rounds in which a majority confirms a position. All sessions that ask while one is under way share the next.

use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use synod_types::Position;
use tokio::sync::Notify;

use crate::commit::order::Order;
use crate::park::block_on_paced;
use crate::recheck::Recheck;

#[derive(Default)]
pub struct Rounds {
    /// The round that has yet to begin. One that is under way may have missed a commit from before a session came.
    next: Mutex<Option<Arc<Round>>>,
    is_wanted: Notify,
}

#[derive(Default)]
pub struct Round {
    position: OnceLock<Position>,
    sleepers: Mutex<Vec<Waker>>,
}

impl Rounds {
    /// Gives a round that begins after this call.
    pub fn join(&self) -> Arc<Round> {
        let mut next = self.next.lock();
        let is_first = next.is_none();
        let round = next.get_or_insert_default().clone();
        drop(next);
        if is_first {
            self.is_wanted.notify_one();
        }
        round
    }

    /// Waits until somebody wants a round. The caller must then ask the majority, and [finish](Round::finish) it.
    pub async fn begin(&self) -> Arc<Round> {
        loop {
            if let Some(round) = self.next.lock().take() {
                return round;
            }
            self.is_wanted.notified().await;
        }
    }
}

impl Round {
    /// What it has confirmed, once it is finished.
    pub fn position(&self) -> Option<Position> {
        self.position.get().copied()
    }

    /// Its sessions must see `position`. They sleep on until InnoDB shows that.
    pub fn finish(&self, order: &Order, position: Position) {
        self.position.set(position).expect("a round ends once");
        let sleepers = std::mem::take(&mut *self.sleepers.lock());
        order.wake_at(sleepers.into_iter().map(|waker| (position, waker)));
    }

    /// Waits until this member has all that the round confirms, unless `give_up` has a reason not to.
    pub fn wait<E>(
        &self,
        order: &Order,
        recheck: Recheck,
        give_up: impl FnMut() -> Option<E>,
    ) -> Result<Position, E> {
        let waker = crate::runners::waker();
        if self.position.get().is_none() {
            self.sleepers.lock().push(waker.clone());
        }
        let confirmed = async {
            let finished = || self.position.get().copied().map_or(Poll::Pending, Poll::Ready);
            let position = std::future::poll_fn(|_| finished()).await;
            // It must count as chosen too. A deposed primary's InnoDB may show a commit of its own at that position.
            order.reached(position).await;
            position
        };
        // A round lasts as long as there is no majority, and sessions give up and come back meanwhile.
        block_on_paced(confirmed, recheck, give_up)
            .inspect_err(|_| self.sleepers.lock().retain(|it| !it.will_wake(&waker)))
    }
}
