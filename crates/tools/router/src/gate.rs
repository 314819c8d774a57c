//! Lets each client address have only a few logins waiting for the store.
//!
//! The store queues logins by address, and all of a router's have the same. So a crowd must wait here, in a queue of its own.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

/// A turn ends with the store's answer, or after this long, so that a client which stalls keeps nobody out. An address thus
/// gets 64 logins a second at least, which is fewer than the 100 wrong passwords that the store checks.
pub const LONGEST_TURN: Duration = Duration::from_millis(500);
const TURNS: usize = 32;

/// Addresses are hashed into this many queues. The hash has a secret seed, so nobody can choose whose queue to share.
const QUEUES: usize = 4096;

pub struct Gate {
    queues: Vec<Semaphore>,
    hasher: RandomState,
}

impl Gate {
    pub fn new() -> Self {
        Self { queues: (0..QUEUES).map(|_| Semaphore::new(TURNS)).collect(), hasher: RandomState::new() }
    }

    pub async fn turn(&self, client: IpAddr) -> SemaphorePermit<'_> {
        let queue = &self.queues[self.hasher.hash_one(client) as usize % QUEUES];
        queue.acquire().await.expect("the queues are never closed")
    }
}

/// Whether `bytes` begin with a whole packet. Until then the store has nothing to queue.
pub fn has_packet(bytes: &[u8]) -> bool {
    matches!(bytes, &[a, b, c, _, ref rest @ ..] if rest.len() >= u32::from_le_bytes([a, b, c, 0]) as usize)
}

/// Whether the store's first answer asks for the password again, by another method.
pub fn asks_again(answer: &[u8]) -> bool {
    matches!(answer, [_, _, _, 2, 0xfe, ..])
}
