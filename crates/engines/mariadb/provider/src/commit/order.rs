//! The commit order: transactions commit one at a time, in the order of the log, whether a session or an applier
//! runs them. So InnoDB's crash recovery finds a prefix of the log, and so do readers, with the help of `snapshots`.
//!
//! The order can be *held* at a position, for a backup, a comparison or a step of a sequence. Whoever is about to commit *claims* its
//! positions first. A claim beyond a hold has to wait, and a hold below a claim is refused.
//!
//! Only what is chosen can be claimed, and only what is claimed can commit. So `committed <= claimed <= chosen` at all times.
//! A claim beyond what is chosen ends the process before InnoDB commits.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::{Context, Poll, Waker};

use parking_lot::{Condvar, Mutex};
use synod_types::{Position, Tip};

use crate::park::block_on;

pub struct Order {
    /// The position of the tip, for those who need no more than that.
    position: AtomicU64,
    /// The last position that is known to be chosen.
    chosen: AtomicU64,
    state: Mutex<State>,
    released: Condvar,
}

struct State {
    tip: Tip,
    claimed: Position,
    /// The last position that a claim has asked for, though a hold may have kept it back.
    wanted: Position,
    holds: Vec<Position>,
    /// By the position that each waits for, and then by arrival.
    waiters: BTreeMap<(Position, u64), Waker>,
    arrivals: u64,
}

impl Order {
    pub fn new(tip: Tip) -> Self {
        let state = State {
            tip,
            claimed: tip.position,
            wanted: tip.position,
            holds: Vec::new(),
            waiters: BTreeMap::new(),
            arrivals: 0,
        };
        Self {
            position: tip.position.0.into(),
            chosen: tip.position.0.into(),
            state: Mutex::new(state),
            released: Condvar::new(),
        }
    }

    /// The last position that is committed.
    pub fn position(&self) -> Position {
        Position(self.position.load(Acquire))
    }

    pub fn tip(&self) -> Tip {
        self.state.lock().tip
    }

    /// All up to `position` is chosen. This must come before a session or an applier hears of it.
    pub fn note_chosen(&self, position: Position) {
        self.chosen.fetch_max(position.0, Release);
    }

    fn assert_chosen(&self, position: Position) {
        let chosen = Position(self.chosen.load(Acquire));
        assert!(position <= chosen, "position {position} is about to commit, and only {chosen} is chosen");
    }

    /// Resolves once `position` is committed.
    pub fn reached(&self, position: Position) -> Reached<'_> {
        Reached { order: self, position, key: None }
    }

    /// Wakes each waker once its position is committed.
    pub fn wake_at(&self, wakers: impl IntoIterator<Item = (Position, Waker)>) {
        let mut due = Vec::new();
        let mut state = self.state.lock();
        for (position, waker) in wakers {
            if position <= state.tip.position {
                due.push(waker);
            } else {
                state.enlist(position, waker);
            }
        }
        drop(state);
        due.into_iter().for_each(Waker::wake);
    }

    /// Waits until `previous` is committed.
    pub fn wait_for_turn(&self, previous: Position) {
        block_on(self.reached(previous));
    }

    /// Claims the positions from `first` to `last`, or as many as no hold forbids. Returns the last one claimed.
    pub fn try_claim(&self, first: Position, last: Position) -> Option<Position> {
        self.assert_chosen(last);
        self.state.lock().claim(first, last)
    }

    /// Claims one position, and waits for that if need be.
    pub fn claim(&self, position: Position) {
        self.assert_chosen(position);
        let mut state = self.state.lock();
        while state.claim(position, position).is_none() {
            self.released.wait(&mut state);
        }
    }

    /// Takes back the last claim, which is for `position` alone. Whoever is to commit it claims it again.
    pub fn give_up_claim(&self, position: Position) {
        let mut state = self.state.lock();
        assert_eq!(state.claimed, position, "nothing is claimed beyond a schema change that runs");
        (state.claimed, state.wanted) = (position.previous(), position.previous());
    }

    /// Whether everything that was claimed is committed.
    pub fn is_quiet(&self) -> bool {
        let state = self.state.lock();
        state.claimed == state.tip.position
    }

    /// Everything from after `previous` up to `tip` is now committed.
    pub fn advance(&self, previous: Position, tip: Tip) {
        let mut due = Vec::new();
        let mut state = self.state.lock();
        assert_eq!(state.tip.position, previous, "a transaction has committed out of turn");
        assert!(tip.position <= state.claimed, "position {} has committed without a claim", tip.position);
        state.tip = tip;
        self.position.store(tip.position.0, Release);
        while let Some(waiter) = state.waiters.first_entry().filter(|first| first.key().0 <= tip.position) {
            due.push(waiter.remove());
        }
        drop(state);
        due.into_iter().for_each(Waker::wake);
    }

    /// Lets nothing beyond `position` commit while the result lives, unless something has been claimed there
    /// already. Without a position, it holds at the first one that it can.
    pub fn hold(&self, position: Option<Position>) -> Option<Hold<'_>> {
        let mut state = self.state.lock();
        let position =
            Some(position.unwrap_or(state.claimed)).filter(|&position| position >= state.claimed)?;
        state.holds.push(position);
        Some(Hold { order: self, position })
    }

    /// Holds behind the claims that wait. Holds that overlap could otherwise keep those waiting for ever.
    pub fn hold_in_turn(&self) -> Hold<'_> {
        let mut state = self.state.lock();
        let position = state.wanted;
        state.holds.push(position);
        Hold { order: self, position }
    }
}

impl State {
    fn enlist(&mut self, position: Position, waker: Waker) -> (Position, u64) {
        self.arrivals += 1;
        self.waiters.insert((position, self.arrivals), waker);
        (position, self.arrivals)
    }

    fn claim(&mut self, first: Position, last: Position) -> Option<Position> {
        self.wanted = self.wanted.max(last);
        let last =
            Some(self.holds.iter().copied().fold(last, Position::min)).filter(|&last| last >= first)?;
        self.claimed = self.claimed.max(last);
        Some(last)
    }
}

/// See [`Order::hold`]. The order may not have reached its position yet.
pub struct Hold<'a> {
    order: &'a Order,
    pub position: Position,
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let mut state = self.order.state.lock();
        let own = state.holds.iter().position(|&held| held == self.position).expect("it is listed");
        state.holds.swap_remove(own);
        self.order.released.notify_all();
    }
}

/// See [`Order::reached`].
pub struct Reached<'a> {
    order: &'a Order,
    position: Position,
    key: Option<(Position, u64)>,
}

impl Future for Reached<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.order.position() >= self.position {
            return Poll::Ready(());
        }
        let mut state = self.order.state.lock();
        if state.tip.position >= self.position {
            return Poll::Ready(());
        }
        match self.key {
            Some(key) => drop(state.waiters.insert(key, context.waker().clone())),
            None => self.key = Some(state.enlist(self.position, context.waker().clone())),
        }
        Poll::Pending
    }
}

impl Drop for Reached<'_> {
    fn drop(&mut self) {
        if let Some(key) = self.key.filter(|_| self.order.position() < self.position) {
            self.order.state.lock().waiters.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tip(position: u64) -> Tip {
        Tip { position: Position(position), ..Tip::default() }
    }

    #[test]
    fn threads_commit_in_order_whatever_order_they_arrive_in() {
        let (order, committed) = (Order::new(tip(0)), Mutex::new(Vec::new()));
        order.note_chosen(Position(40));
        std::thread::scope(|threads| {
            for position in (1..=40).rev() {
                let (order, committed) = (&order, &committed);
                threads.spawn(move || {
                    order.wait_for_turn(Position(position - 1));
                    order.claim(Position(position));
                    committed.lock().push(position);
                    order.advance(Position(position - 1), tip(position));
                });
            }
        });
        assert_eq!(committed.into_inner(), Vec::from_iter(1..=40));
        assert!(order.state.lock().waiters.is_empty());
    }

    #[test]
    fn a_hold_cuts_a_claim_short_and_a_claim_refuses_a_hold_below_it() {
        let order = Order::new(tip(0));
        order.note_chosen(Position(9));
        let hold = order.hold(Some(Position(5))).unwrap();
        assert_eq!(order.try_claim(Position(1), Position(9)), Some(Position(5)));
        assert_eq!(order.try_claim(Position(6), Position(9)), None);
        drop(hold);
        assert_eq!(order.try_claim(Position(6), Position(9)), Some(Position(9)));
        assert!(order.hold(Some(Position(8))).is_none());
        assert_eq!(order.hold(None).unwrap().position, Position(9));
    }

    #[test]
    #[should_panic(expected = "only 1 is chosen")]
    fn a_session_cannot_commit_what_is_not_chosen() {
        let order = Order::new(tip(0));
        order.note_chosen(Position(1));
        order.claim(Position(2));
    }

    #[test]
    #[should_panic(expected = "only 1 is chosen")]
    fn an_applier_cannot_commit_what_is_not_chosen() {
        let order = Order::new(tip(0));
        order.note_chosen(Position(1));
        order.try_claim(Position(1), Position(2));
    }

    #[test]
    #[should_panic(expected = "without a claim")]
    fn nothing_commits_without_a_claim() {
        let order = Order::new(tip(0));
        order.note_chosen(Position(1));
        order.advance(Position(0), tip(1));
    }
}
