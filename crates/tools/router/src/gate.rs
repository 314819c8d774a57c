//! Lets each client address have only a few logins waiting for the store.
//!
//! The store queues logins by address, and all of a router's have the same. So a crowd must wait here, in a queue of its own.
//!
//! Within TLS the router cannot tell which answer is the one to the password. But it sees the store refuse a client and hang up.
//! While that happens to an address, each of its TLS logins takes a whole turn.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A turn ends with the store's answer, or after this long, so that a client which stalls keeps nobody out. An address thus
/// gets 64 logins a second at least, which is fewer than the 100 wrong passwords that the store checks.
pub const LONGEST_TURN: Duration = Duration::from_millis(500);
const TURNS: usize = 32;

/// Addresses are hashed into this many queues. The hash has a secret seed, so nobody can choose whose queue to share.
const QUEUES: usize = 4096;

/// The store has refused a login if it hangs up this soon after one of its first few answers, with no word from the client.
pub const REFUSAL_GAP: Duration = Duration::from_millis(100);
pub const LOGIN_ANSWERS: u64 = 8;
/// For how long that is held against the address.
const SUSPICION: Duration = Duration::from_secs(2);

pub struct Gate {
    queues: Vec<Queue>,
    hasher: RandomState,
}

struct Queue {
    turns: Arc<Semaphore>,
    last_refusal: Mutex<Option<Instant>>,
}

impl Gate {
    pub fn new() -> Self {
        let queue = |_| Queue { turns: Semaphore::new(TURNS).into(), last_refusal: Mutex::default() };
        Self { queues: (0..QUEUES).map(queue).collect(), hasher: RandomState::new() }
    }

    fn queue(&self, client: IpAddr) -> &Queue {
        &self.queues[self.hasher.hash_one(client) as usize % QUEUES]
    }

    pub async fn turn(&self, client: IpAddr) -> OwnedSemaphorePermit {
        self.queue(client).turns.clone().acquire_owned().await.expect("the queues are never closed")
    }

    /// Ends a turn. If the login goes on within TLS and the client is suspect, the turn lasts as long as any may.
    pub fn end_turn(&self, client: IpAddr, turn: OwnedSemaphorePermit, is_tls: bool) {
        if is_tls && self.suspects(client) {
            tokio::spawn(async move {
                tokio::time::sleep(LONGEST_TURN).await;
                drop(turn);
            });
        }
    }

    pub fn suspects(&self, client: IpAddr) -> bool {
        let last_refusal = *self.queue(client).last_refusal.lock().expect("nothing panics under it");
        last_refusal.is_some_and(|it| it.elapsed() < SUSPICION)
    }

    pub fn note_refusal(&self, client: IpAddr) {
        *self.queue(client).last_refusal.lock().expect("nothing panics under it") = Some(Instant::now());
    }
}
