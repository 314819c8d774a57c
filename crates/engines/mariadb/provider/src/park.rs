//! Lets the server's threads, which block, wait for the same things as the runtime's tasks.

use std::pin::pin;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::recheck::Recheck;
use crate::runners;

/// How long a session waits for the log: for a strong read, a lookup, or the verdict on a deposed primary's commit.
pub const WAIT: Duration = Duration::from_secs(5);

/// For the few waits that nothing signals, all of them at a start, a stop or a change of primary.
pub const POLL: Duration = Duration::from_millis(2);

/// How often a thread that may wait for long looks up, to see whether it has been killed.
pub const RECHECK_PERIOD: Duration = Duration::from_millis(20);

/// To sleep and be woken takes about this long on a busy machine.
const SPIN: Duration = Duration::from_micros(100);

/// Spins for a lock that is held only briefly, for a thread that holds rows. It gives up if that takes as long as a sleep.
pub fn spin_for<T>(lock: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    let mut began = None;
    loop {
        let guard = (!lock.is_locked()).then(|| lock.try_lock()).flatten();
        if guard.is_some() || began.get_or_insert_with(Instant::now).elapsed() > SPIN {
            return guard;
        }
        std::hint::spin_loop();
    }
}

/// A thread that wakes others, for one that has no time for that.
pub struct Wakers(Sender<Vec<Waker>>);

impl Wakers {
    pub fn start() -> std::io::Result<Self> {
        let (sender, receiver) = channel::<Vec<Waker>>();
        thread::Builder::new()
            .name("synod-wake".into())
            .spawn(move || receiver.iter().flatten().for_each(Waker::wake))?;
        Ok(Self(sender))
    }

    pub fn wake(&self, wakers: Vec<Waker>) {
        match wakers.len() {
            // To wake the thread would cost about as much.
            ..=2 => wakers.into_iter().for_each(Waker::wake),
            _ => self.0.send(wakers).expect("the thread never ends"),
        }
    }
}

/// Waits for `future` on this thread.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let waited = block_on_unless(future, || None::<std::convert::Infallible>);
    waited.unwrap_or_else(|never| match never {})
}

/// Waits for `future`, unless `give_up` has a reason not to. That is asked before each sleep.
pub fn block_on_unless<T, E>(
    future: impl Future<Output = T>,
    give_up: impl FnMut() -> Option<E>,
) -> Result<T, E> {
    block_on_paced(future, Recheck::default(), give_up)
}

/// As [`block_on_unless`], with the sleeps that `recheck` allows. Use it if `give_up` watches a time limit.
pub fn block_on_paced<T, E>(
    future: impl Future<Output = T>,
    mut recheck: Recheck,
    mut give_up: impl FnMut() -> Option<E>,
) -> Result<T, E> {
    let mut future = pin!(future);
    let waker = &runners::waker();
    loop {
        if let Poll::Ready(done) = future.as_mut().poll(&mut Context::from_waker(waker)) {
            return Ok(done);
        }
        give_up().map_or(Ok(()), Err)?;
        runners::alight();
        thread::park_timeout(recheck.next_sleep());
    }
}

/// Stops this thread for good, because going on would damage the rows. The process is about to be replaced.
pub fn forever() -> ! {
    loop {
        thread::park();
    }
}

/// An answer that one thread waits for. Giving the answer does not wake the thread. Whoever gives it gets the waker.
pub struct Ticket<T> {
    answer: OnceLock<T>,
    waker: Waker,
}

impl<T: Copy> Ticket<T> {
    /// For the current thread.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { answer: OnceLock::new(), waker: runners::waker() })
    }

    #[must_use]
    pub fn answer(&self, answer: T) -> Waker {
        assert!(self.answer.set(answer).is_ok(), "a ticket is answered once");
        self.waker.clone()
    }

    /// Sleeps until it is answered and woken, without looking up. Only the ticket's own thread may call this.
    pub fn wait(&self) -> T {
        loop {
            match self.answer.get() {
                Some(&answer) => return answer,
                None => runners::sleep(None),
            }
        }
    }
}

pub fn wait_up_to(limit: Duration, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < limit {
        runners::alight();
        std::thread::sleep(POLL);
    }
}
