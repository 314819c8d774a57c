//! Bounds how often a caller may try something and fail, without bounding how often it may succeed.
//!
//! Each key has a few permits. An attempt waits for one, in order of arrival, and keeps it for a fixed
//! time unless it succeeds sooner. Nobody is refused, and no penalty outlasts that time: a client that
//! shares its key with an attacker waits only for the connections that the attacker has open ahead of it.

use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::sleep;

/// Keys are hashed into this many queues, so memory is fixed and no key is ever forgotten to make room.
/// The hash has a secret seed, so an attacker cannot choose whose queue it shares.
const QUEUES: usize = 1024;

pub struct Throttle {
    queues: Vec<Arc<Semaphore>>,
    hasher: RandomState,
    period: Duration,
}

/// An attempt, which counts as a failure unless it is [refunded](Self::refund).
pub struct Attempt(AbortHandle, Weak<OwnedSemaphorePermit>);

impl Throttle {
    /// Allows each key so many `failures` in any `period`.
    pub fn new(failures: usize, period: Duration) -> Self {
        let queues = (0..QUEUES).map(|_| Semaphore::new(failures).into()).collect();
        Self { queues, hasher: RandomState::new(), period }
    }

    /// Waits until `key` may make an attempt. A caller that hangs up meanwhile gets none, and delays nobody.
    pub async fn attempt(&self, key: impl Hash, caller: &TcpStream) -> Option<Attempt> {
        let queue = self.queues[self.hasher.hash_one(key) as usize % QUEUES].clone();
        let permit = tokio::select! {
            biased;
            permit = queue.acquire_owned() => permit.expect("the queues are never closed"),
            // Unlike `READABLE`, this wakes for the end of the stream but not for bytes that are unread.
            _ = caller.ready(Interest::PRIORITY) => return None,
        };
        let (permit, period) = (Arc::new(permit), sleep(self.period));
        let weak = Arc::downgrade(&permit);
        let holder = tokio::spawn(async move {
            period.await;
            drop(permit);
        });
        Some(Attempt(holder.abort_handle(), weak))
    }
}

impl Attempt {
    /// Keeps its permit, if it still has that, for as long as the result lives.
    pub fn prolong(&self) -> Option<Arc<OwnedSemaphorePermit>> {
        self.1.upgrade()
    }

    /// The attempt has succeeded, so the next need not wait.
    pub fn refund(self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn only_a_failure_of_the_same_key_holds_up_a_caller_and_only_until_it_hangs_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let caller = listener.accept().await.unwrap().0;
        client.write_all(b"unread").await.unwrap();
        let throttle = Throttle::new(1, Duration::from_secs(3600));
        let queue = |key: &u32| throttle.hasher.hash_one(key) as usize % QUEUES;
        let other = (1..).find(|key| queue(key) != queue(&0)).unwrap();

        throttle.attempt(0u32, &caller).await.unwrap().refund();
        throttle.attempt(0u32, &caller).await.unwrap();
        assert!(timeout(Duration::from_millis(50), throttle.attempt(0u32, &caller)).await.is_err());
        throttle.attempt(other, &caller).await.unwrap();

        drop(client);
        assert!(throttle.attempt(0u32, &caller).await.is_none());
    }
}
