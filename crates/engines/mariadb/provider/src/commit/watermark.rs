//! A position that only rises, and those who wait for it to reach theirs.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use synod_types::Position;

pub struct Watermark {
    position: AtomicU64,
    /// Nobody waits for a lower position. Most rises so need no lock.
    first_wanted: AtomicU64,
    waiters: Mutex<Waiters>,
}

#[derive(Default)]
struct Waiters {
    /// By the position that each waits for, and then by arrival.
    wakers: BTreeMap<(Position, u64), Waker>,
    arrivals: u64,
}

impl Watermark {
    pub fn new(position: Position) -> Self {
        Self { position: position.0.into(), first_wanted: u64::MAX.into(), waiters: Mutex::default() }
    }

    pub fn get(&self) -> Position {
        Position(self.position.load(SeqCst))
    }

    /// The caller must then wake those that are [due](Self::take_due).
    pub fn raise(&self, position: Position) {
        self.position.fetch_max(position.0, SeqCst);
    }

    /// Those whose position has been reached.
    #[must_use]
    pub fn take_due(&self) -> Vec<Waker> {
        let (position, mut due) = (self.get(), Vec::new());
        if self.first_wanted.load(SeqCst) <= position.0 {
            let wakers = &mut self.waiters.lock().wakers;
            while let Some(waiter) = wakers.first_entry().filter(|first| first.key().0 <= position) {
                due.push(waiter.remove());
            }
            self.first_wanted.store(wakers.keys().next().map_or(u64::MAX, |(first, _)| first.0), SeqCst);
        }
        due
    }

    pub fn reached(&self, position: Position) -> Reached<'_> {
        Reached { mark: self, position, key: None }
    }

    /// Wakes each waker once its position is reached.
    pub fn wake_at(&self, wakers: impl IntoIterator<Item = (Position, Waker)>) {
        for (position, waker) in wakers {
            if self.get() >= position { waker.wake() } else { _ = self.enlist(position, waker) }
        }
        self.take_due().into_iter().for_each(Waker::wake);
    }

    /// The position may have been reached meanwhile, so the caller must look again.
    fn enlist(&self, position: Position, waker: Waker) -> (Position, u64) {
        let mut waiters = self.waiters.lock();
        waiters.arrivals += 1;
        let key = (position, waiters.arrivals);
        waiters.wakers.insert(key, waker);
        self.first_wanted.fetch_min(position.0, SeqCst);
        key
    }
}

/// Resolves once a [`Watermark`] has reached a position.
pub struct Reached<'a> {
    mark: &'a Watermark,
    position: Position,
    key: Option<(Position, u64)>,
}

impl Reached<'_> {
    fn withdraw(&mut self) {
        if let Some(key) = self.key.take() {
            self.mark.waiters.lock().wakers.remove(&key);
        }
    }
}

impl Future for Reached<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.mark.get() < self.position {
            self.withdraw();
            self.key = Some(self.mark.enlist(self.position, context.waker().clone()));
        }
        if self.mark.get() < self.position { Poll::Pending } else { Poll::Ready(()) }
    }
}

impl Drop for Reached<'_> {
    fn drop(&mut self) {
        if self.mark.get() < self.position {
            self.withdraw();
        }
    }
}
