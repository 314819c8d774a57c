//! Lets the server's threads, which block, wait for the same things as the runtime's tasks.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// How long a session waits for the log: for a strong read, a lookup, or the verdict on a deposed primary's commit.
pub const WAIT: Duration = Duration::from_secs(5);

/// For the few waits that nothing signals, all of them at a start, a stop or a change of primary.
pub const POLL: Duration = Duration::from_millis(2);

/// How often a thread that may wait for long looks up, to see whether it has been killed.
pub const RECHECK_PERIOD: Duration = Duration::from_millis(20);

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

thread_local! {
    static WAKER: Waker = Arc::new(Unpark(thread::current())).into();
}

/// Waits for `future` on this thread.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let waited = block_on_unless(future, || None::<std::convert::Infallible>);
    waited.unwrap_or_else(|never| match never {})
}

/// Waits for `future`, unless `give_up` has a reason not to. That is asked before each sleep.
pub fn block_on_unless<T, E>(
    future: impl Future<Output = T>,
    mut give_up: impl FnMut() -> Option<E>,
) -> Result<T, E> {
    let mut future = pin!(future);
    WAKER.with(|waker| {
        loop {
            if let Poll::Ready(done) = future.as_mut().poll(&mut Context::from_waker(waker)) {
                return Ok(done);
            }
            give_up().map_or(Ok(()), Err)?;
            thread::park_timeout(RECHECK_PERIOD);
        }
    })
}

/// Stops this thread for good, because going on would damage the rows. The process is about to be replaced.
pub fn forever() -> ! {
    loop {
        thread::park();
    }
}

/// An answer that one thread waits for. Giving the answer does not wake the thread. Whoever gives it also gets
/// the waker, and can leave that with the commit order, so that the thread sleeps until it can go on.
pub struct Ticket<T> {
    answer: OnceLock<T>,
    waker: Waker,
}

impl<T: Copy> Ticket<T> {
    /// For the current thread.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { answer: OnceLock::new(), waker: WAKER.with(Waker::clone) })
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
                None => thread::park(),
            }
        }
    }

    /// Ready once there is an answer that `accept` takes. Only the ticket's own thread may wait for this.
    pub fn answered(&self, accept: impl Fn(T) -> bool) -> impl Future<Output = T> {
        std::future::poll_fn(move |_| {
            self.answer.get().copied().filter(|&answer| accept(answer)).map_or(Poll::Pending, Poll::Ready)
        })
    }
}

pub fn wait_up_to(limit: Duration, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < limit {
        std::thread::sleep(POLL);
    }
}
