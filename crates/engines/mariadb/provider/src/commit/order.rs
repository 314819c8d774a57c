//! The commit order: transactions commit one at a time, in the order of the log, whether a session or an applier
//! runs them. So InnoDB's crash recovery finds a prefix of the log, and so do readers, with the help of `snapshots`.
//!
//! The order can be *held* at a position, for a backup, a comparison or a step of a sequence. Whoever is about to commit *claims* its
//! positions first. A claim beyond a hold has to wait, and a hold below a claim is refused.
//!
//! Only what is claimed can commit. An applier can claim only what is chosen, and so can a schema change. A session may claim
//! its position *early*, as soon as it is sequenced. So InnoDB can be ahead of the log, and the order's *position* is the
//! lower of the two. Whoever goes by that learns of nothing that could yet be undone.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use synod_types::{Position, Tip};

use crate::commit::watermark::{Reached, Watermark};
use crate::park::{block_on, block_on_unless, spin_for};

pub struct Order {
    committed: Watermark,
    chosen: Watermark,
    /// The last position that was claimed early.
    exposed: AtomicU64,
    /// Whether a deposed term has stopped keeping its clients waiting for the verdict on its early commits.
    is_in_doubt: AtomicBool,
    is_abandoned: AtomicBool,
    state: Mutex<State>,
    released: Condvar,
}

struct State {
    /// The last transaction that is both committed and chosen.
    tip: Tip,
    /// Those after it that are committed.
    ahead: VecDeque<Tip>,
    claimed: Position,
    /// The last position that a claim has asked for, though a hold may have kept it back.
    wanted: Position,
    holds: Vec<Position>,
}

/// InnoDB has an early commit of which this process will never hear that it is chosen.
#[derive(Debug, PartialEq)]
pub struct Abandoned;

impl Order {
    pub fn new(tip: Tip) -> Self {
        let position = tip.position;
        let state =
            State { tip, ahead: VecDeque::new(), claimed: position, wanted: position, holds: Vec::new() };
        Self {
            committed: Watermark::new(position),
            chosen: Watermark::new(position),
            exposed: 0.into(),
            is_in_doubt: false.into(),
            is_abandoned: false.into(),
            state: Mutex::new(state),
            released: Condvar::new(),
        }
    }

    /// The last position that is both committed and chosen.
    pub fn position(&self) -> Position {
        self.committed.get().min(self.chosen.get())
    }

    /// The transaction at that position.
    pub fn tip(&self) -> Tip {
        self.state.lock().tip
    }

    /// Resolves once `position` is both committed and chosen.
    pub async fn reached(&self, position: Position) {
        self.committed.reached(position).await;
        self.chosen.reached(position).await;
    }

    /// The last position that InnoDB shows. It may not be chosen, so it must reach a client only through the gate.
    pub fn committed(&self) -> Position {
        self.committed.get()
    }

    /// Resolves once InnoDB shows `position`.
    pub fn shown(&self, position: Position) -> Reached<'_> {
        self.committed.reached(position)
    }

    /// Whatever InnoDB has committed or logged so far is either chosen, or not beyond this position.
    pub fn exposed(&self) -> Position {
        Position(self.exposed.load(SeqCst))
    }

    /// All up to `position` is chosen. This must come before a session or an applier hears of it.
    pub fn note_chosen(&self, position: Position) {
        self.raise_chosen(position).into_iter().for_each(Waker::wake);
    }

    /// The same, but it leaves it to the caller to wake those who waited for that.
    #[must_use]
    pub fn raise_chosen(&self, position: Position) -> Vec<Waker> {
        let mut state = self.state.lock();
        // Another primary's transactions now have the positions of those that InnoDB has.
        if !self.is_abandoned() {
            self.chosen.raise(position);
            state.settle(self.chosen.get());
        }
        drop(state);
        self.chosen.take_due()
    }

    pub fn chosen(&self) -> Position {
        self.chosen.get()
    }

    pub fn is_chosen(&self, position: Position) -> bool {
        position <= self.chosen.get()
    }

    /// Resolves once `position` is chosen, and never if it is [`Abandoned`].
    pub fn until_chosen(&self, position: Position) -> Reached<'_> {
        self.chosen.reached(position)
    }

    /// Waits for that for as long as a commit would, and says whether it is chosen.
    pub fn wait_until_chosen(&self, position: Position) -> bool {
        self.wait_until_chosen_unless(position, || false)
    }

    /// The same for a session that may `give_up` sooner.
    pub fn wait_until_chosen_unless(&self, position: Position, give_up: impl Fn() -> bool) -> bool {
        let is_over = || (self.is_in_doubt.load(SeqCst) || give_up()).then_some(());
        let _ = block_on_unless(self.until_chosen(position), is_over);
        self.is_chosen(position)
    }

    /// Ends those waits, and any that begin before the term has ended well.
    pub fn doubt(&self) {
        self.is_in_doubt.store(true, SeqCst);
    }

    /// A term will hear of no more that is chosen, and makes no more claims. If it fails, nothing more ever counts as chosen.
    pub fn end_term(&self) -> Result<(), Abandoned> {
        let _state = self.state.lock();
        self.is_abandoned.fetch_or(!self.is_chosen(self.exposed()), SeqCst);
        self.is_in_doubt.store(self.is_abandoned(), SeqCst);
        if self.is_abandoned() { Err(Abandoned) } else { Ok(()) }
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(SeqCst)
    }

    fn assert_chosen(&self, position: Position) {
        let chosen = self.chosen.get();
        assert!(position <= chosen, "position {position} is about to commit, and only {chosen} is chosen");
    }

    /// Wakes each waker once its position is [committed](Self::committed).
    pub fn wake_at(&self, wakers: impl IntoIterator<Item = (Position, Waker)>) {
        self.committed.wake_at(wakers);
    }

    /// Waits until `previous` is [committed](Self::committed).
    pub fn wait_for_turn(&self, previous: Position) {
        block_on(self.shown(previous));
    }

    /// Claims a position that its term has sequenced, if all before it is committed, and no hold forbids it.
    pub fn try_claim_early(&self, position: Position) -> bool {
        let mut state = self.lock_in_turn();
        let is_claimed = self.committed() == position.previous() && state.claim(position, position).is_some();
        if is_claimed {
            self.exposed.store(position.0, SeqCst);
        }
        is_claimed
    }

    /// Waits until no hold forbids `position`, for up to `limit`. It claims nothing.
    pub fn wait_for_release(&self, position: Position, limit: Duration) {
        let is_held = |state: &mut State| state.holds.iter().any(|&held| held < position);
        self.released.wait_while_for(&mut self.state.lock(), is_held, limit);
    }

    fn lock_in_turn(&self) -> MutexGuard<'_, State> {
        spin_for(&self.state).unwrap_or_else(|| self.state.lock())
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
        state.claimed == self.committed()
    }

    /// Everything from after `previous` up to `tip` is now committed.
    pub fn advance(&self, previous: Position, tip: Tip) {
        let mut state = self.lock_in_turn();
        assert_eq!(self.committed(), previous, "a transaction has committed out of turn");
        assert!(tip.position <= state.claimed, "position {} has committed without a claim", tip.position);
        state.ahead.push_back(tip);
        state.settle(self.chosen.get());
        self.committed.raise(tip.position);
        drop(state);
        self.committed.take_due().into_iter().for_each(Waker::wake);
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
    fn settle(&mut self, chosen: Position) {
        while let Some(tip) = self.ahead.pop_front_if(|tip| tip.position <= chosen) {
            self.tip = tip;
        }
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
    }

    #[test]
    fn an_early_commit_counts_only_once_it_is_chosen() {
        let order = Order::new(tip(0));
        assert!(!order.try_claim_early(Position(2)), "it is not its turn");
        for position in 1..=3 {
            assert!(order.try_claim_early(Position(position)));
            order.advance(Position(position - 1), tip(position));
        }
        order.note_chosen(Position(2));
        assert_eq!((order.tip(), order.position(), order.committed()), (tip(2), Position(2), Position(3)));
        assert_eq!(block_on_unless(order.reached(Position(3)), || Some("waits")), Err("waits"));
        let hold = order.hold(None);
        assert!(!order.try_claim_early(Position(4)));
        drop(hold);
        order.note_chosen(Position(3));
        assert_eq!((order.tip(), order.end_term()), (tip(3), Ok(())));
    }

    #[test]
    fn the_next_primarys_log_does_not_vouch_for_an_abandoned_commit() {
        let order = Order::new(tip(0));
        assert!(order.try_claim_early(Position(1)));
        assert_eq!(order.end_term(), Err(Abandoned));
        order.advance(Position(0), tip(1));
        order.note_chosen(Position(9));
        assert_eq!((order.tip(), order.wait_until_chosen(Position(1))), (tip(0), false));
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
    fn the_wait_for_a_release_ends_with_the_hold_or_at_its_limit() {
        let order = Order::new(tip(0));
        let (hold, _later) = (order.hold(None), order.hold(Some(Position(1))));
        order.wait_for_release(Position(1), Duration::from_millis(1));
        assert!(!order.try_claim_early(Position(1)));
        std::thread::scope(|threads| {
            threads.spawn(|| drop(hold));
            order.wait_for_release(Position(1), Duration::MAX);
            assert!(order.try_claim_early(Position(1)));
        });
    }

    #[test]
    #[should_panic(expected = "only 1 is chosen")]
    fn a_schema_change_cannot_commit_what_is_not_chosen() {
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
