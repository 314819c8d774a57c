//! A core on an ideal disk.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use synod_paxos::{Config, Core, Envelope, Message, Output, StoreReport, Time, WriteId};
use synod_types::{Durable, Epoch, MemberId, Recovered, Tip, Write};

use crate::ideal_disk;

pub(super) const NOW: Time = Duration::ZERO;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Node {
    pub core: Core,
    pub disk: Recovered,
    pub unsynced: Vec<(WriteId, Write)>,
    /// The store's epoch and the end of its chain, if it was ever granted the lease.
    pub term: Option<(Epoch, Tip)>,
    /// While it stops in order: how long it has waited for tokens. That is the only time that passes.
    pub stopping_for: Option<Duration>,
}

impl Node {
    pub fn on_new_disk(durable: Durable) -> Self {
        Self::start(Recovered { durable, entries: Vec::new(), verified: true }, 0)
    }

    /// `salt` must differ between two starts from the same disk, as their random nonces would.
    pub fn start(disk: Recovered, salt: u8) -> Self {
        // Each message carries one entry, so that a follower can hold any prefix of the leader's log.
        let config = Config { slice_bytes: 1, ..Config::new(Duration::from_secs(1)) };
        let nonce = u64::from(salt) << 56 | disk.durable.node.incarnation.0 << 8 | disk.durable.boots;
        let mut core = Core::new(config, disk.clone(), nonce, NOW);
        core.handle_store(NOW, Some(StoreReport { stands: true, ..StoreReport::default() }));
        Self { core, disk, unsynced: Vec::new(), term: None, stopping_for: None }
    }

    pub fn now(&self) -> Time {
        NOW + self.stopping_for.unwrap_or_default()
    }

    /// The survey that this node would send to `peer` again, if time were to pass.
    pub fn repeated_survey(&self, peer: MemberId) -> Option<Envelope> {
        self.core.awaited()?;
        let mut outputs = Vec::new();
        self.core.clone().poll(NOW + self.core.config().heartbeat(), &mut outputs);
        outputs.into_iter().find_map(|output| match output {
            Output::Send { to, envelope } if to == peer && envelope.message == Message::Survey => {
                Some(envelope)
            }
            _ => None,
        })
    }

    /// Makes the oldest `count` unsynced writes durable, and returns the last of them.
    pub fn persist(&mut self, count: usize) -> Option<WriteId> {
        let persist = |(id, write)| {
            ideal_disk::write(&mut self.disk, write);
            id
        };
        self.unsynced.drain(..count).map(persist).fold(None, |_, id| Some(id))
    }
}

/// A part of the state that most steps leave alone: cloned by reference and hashed once.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Shared<T> {
    pub digest: u64,
    value: Arc<T>,
}

impl<T: Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        Self { digest: hasher.finish(), value: Arc::new(value) }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self { digest: self.digest, value: self.value.clone() }
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl<T> std::ops::Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
