//! Limits how many transactions execute at once. When hundreds do, they meet at InnoDB's latches, which wake all of
//! their waiters at each release, and the server spends its time on that.
//!
//! A transaction has a *permit* from its first write until it commits or sleeps, or its request ends. One that takes long is waiting for a lock or a
//! disk, or is large, and should keep nobody out. So a permit expires, and the limit can delay but never deadlock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::park::Ticket;

/// This is about how many a latch can bear, so it does not grow with the number of cores. Fewer would leave cores idle
/// while the next in line is woken.
pub const PERMITS: usize = 32;
const LIFETIME: Duration = Duration::from_millis(10);

pub struct Permits {
    limit: usize,
    state: Mutex<State>,
    has_waiters: Notify,
}

#[derive(Default)]
struct State {
    /// The number of each permit in use and when it was given out, oldest first.
    taken: VecDeque<(u64, Instant)>,
    last_number: u64,
    waiting: VecDeque<Arc<Ticket<u64>>>,
}

/// Dropping it lets the next transaction in.
pub struct Permit<'a> {
    permits: &'a Permits,
    number: u64,
}

impl Permits {
    pub fn new(limit: usize) -> Self {
        Self { limit, state: Mutex::default(), has_waiters: Notify::new() }
    }

    /// Waits for a permit, behind all who asked earlier.
    pub fn take(&self) -> Permit<'_> {
        let mut state = self.state.lock();
        if state.taken.len() < self.limit {
            return Permit { permits: self, number: state.give_out() };
        }
        let ticket = Ticket::new();
        state.waiting.push_back(ticket.clone());
        if state.waiting.len() == 1 {
            self.has_waiters.notify_one();
        }
        drop(state);
        Permit { permits: self, number: ticket.wait() }
    }

    /// Takes back old permits, whenever somebody waits for one.
    pub async fn expire(&self) {
        loop {
            self.has_waiters.notified().await;
            while !self.state.lock().waiting.is_empty() {
                let now = Instant::now();
                self.free(|_, since| now > since + LIFETIME);
                tokio::time::sleep(LIFETIME / 2).await;
            }
        }
    }

    fn free(&self, is_free: impl Fn(u64, Instant) -> bool) {
        let (mut state, mut admitted) = (self.state.lock(), Vec::new());
        state.taken.retain(|&(number, since)| !is_free(number, since));
        while state.taken.len() < self.limit
            && let Some(ticket) = state.waiting.pop_front()
        {
            admitted.push(ticket.answer(state.give_out()));
        }
        drop(state);
        admitted.into_iter().for_each(Waker::wake);
    }
}

impl State {
    fn give_out(&mut self) -> u64 {
        self.last_number += 1;
        self.taken.push_back((self.last_number, Instant::now()));
        self.last_number
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.permits.free(|number, _| number == self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn no_more_run_than_there_are_permits() {
        let (permits, running) = (Permits::new(3), AtomicUsize::new(0));
        let work = || {
            let _permit = permits.take();
            assert!(running.fetch_add(1, SeqCst) < 3);
            std::thread::yield_now();
            running.fetch_sub(1, SeqCst);
        };
        std::thread::scope(|threads| {
            (0..20).for_each(|_| drop(threads.spawn(|| (0..100).for_each(|_| work()))))
        });
    }

    #[tokio::test]
    async fn a_permit_that_is_kept_does_not_keep_others_out() {
        let permits: &Permits = Box::leak(Box::new(Permits::new(1)));
        let kept = permits.take();
        tokio::spawn(permits.expire());
        let _next = tokio::task::spawn_blocking(|| permits.take()).await.unwrap();
        drop(kept);
        assert_eq!(permits.state.lock().taken.len(), 1, "an expired permit is not freed twice");
    }
}
