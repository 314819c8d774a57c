//! A position that only rises, and wakes exactly the tasks that it passes.
//!
//! A broadcast would wake every waiting commit for every chosen batch; this wakes each one once.
//! A waiter that gives up leaves nothing behind.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Waker};

use crossbeam_utils::CachePadded;
use synod_types::Position;

use crate::brief_mutex::BriefMutex;

pub(crate) struct Watermark {
    level: AtomicU64,
    closed: AtomicBool,
    /// Every commit locks this, and every row lock reads `closed`, so they do not share a cache line.
    waiters: CachePadded<BriefMutex<Waiters>>,
}

#[derive(Default)]
struct Waiters {
    tickets: u64,
    by_goal: BTreeMap<(Position, u64), Waker>,
}

impl Watermark {
    pub fn new(level: Position) -> Self {
        Self {
            level: AtomicU64::new(level.0),
            closed: AtomicBool::new(false),
            waiters: CachePadded::default(),
        }
    }

    pub fn get(&self) -> Position {
        Position(self.level.load(SeqCst))
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    pub fn raise(&self, level: Position) {
        self.level.fetch_max(level.0, SeqCst);
        let passed = {
            let by_goal = &mut self.waiters.lock().by_goal;
            let beyond = by_goal.split_off(&(level, u64::MAX));
            std::mem::replace(by_goal, beyond)
        };
        passed.into_values().for_each(Waker::wake);
    }

    /// Ends every wait, now and later. The level may still rise.
    pub fn close(&self) {
        self.closed.store(true, SeqCst);
        let all = std::mem::take(&mut self.waiters.lock().by_goal);
        all.into_values().for_each(Waker::wake);
    }

    /// Resolves to true when the level reaches `goal`, or to false if the watermark is closed before
    /// that.
    pub fn reach(&self, goal: Position) -> LevelWait<'_> {
        LevelWait { mark: self, goal, queued: None }
    }

    fn answer(&self, goal: Position) -> Option<bool> {
        // `closed` is read before the level, so that a rise just before closing is never missed.
        let closed = self.is_closed();
        let reached = self.get() >= goal;
        (reached || closed).then_some(reached)
    }
}

pub(crate) struct LevelWait<'a> {
    mark: &'a Watermark,
    goal: Position,
    queued: Option<(u64, Waker)>,
}

impl Future for LevelWait<'_> {
    type Output = bool;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<bool> {
        let (mark, goal) = (self.mark, self.goal);
        if let Some(reached) = mark.answer(goal) {
            // Whoever changed the answer is emptying this part of the queue.
            self.queued = None;
            return Poll::Ready(reached);
        }
        if self.queued.as_ref().is_some_and(|(_, waker)| waker.will_wake(context.waker())) {
            return Poll::Pending;
        }
        let mut waiters = mark.waiters.lock();
        if let Some(reached) = mark.answer(goal) {
            return Poll::Ready(reached);
        }
        waiters.tickets += 1;
        let ticket = self.queued.as_ref().map_or(waiters.tickets, |(ticket, _)| *ticket);
        waiters.by_goal.insert((goal, ticket), context.waker().clone());
        self.queued = Some((ticket, context.waker().clone()));
        Poll::Pending
    }
}

impl Drop for LevelWait<'_> {
    fn drop(&mut self) {
        if let Some((ticket, _)) = self.queued {
            self.mark.waiters.lock().by_goal.remove(&(self.goal, ticket));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn poll(reach: &mut LevelWait<'_>) -> Poll<bool> {
        Pin::new(reach).poll(&mut Context::from_waker(Waker::noop()))
    }

    #[test]
    fn waits_end_at_their_goal_or_at_closing_and_leave_nothing_behind() {
        let mark = Watermark::new(Position(1));
        let mut waits = [2, 3, 4].map(|goal| mark.reach(Position(goal)));
        assert!(waits.iter_mut().all(|wait| poll(wait).is_pending()));
        let [mut near, mut far, abandoned] = waits;
        drop(abandoned);

        mark.raise(Position(2));
        assert_eq!(mark.waiters.lock().by_goal.len(), 1);
        assert_eq!((poll(&mut near), poll(&mut far)), (Poll::Ready(true), Poll::Pending));
        mark.close();
        assert_eq!(poll(&mut far), Poll::Ready(false));
    }
}
