//! Decides the race between a commit and an attempt to abort it. Whichever comes first wins, so a transaction that
//! is in the log is never rolled back, and the server never has to replay one.

use std::collections::HashMap;

use parking_lot::Mutex;

/// Enough that sessions on different cores seldom meet.
const SHARDS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Sequenced,
    Aborted,
}

/// The fates of open transactions, by the server's numbers for them.
pub struct Victims([Mutex<HashMap<u64, Fate>>; SHARDS]);

impl Default for Victims {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Victims {
    /// Gives the transaction this fate, and returns true, unless it has the other already.
    pub fn decide(&self, transaction: u64, fate: Fate) -> bool {
        *self.shard(transaction).lock().entry(transaction).or_insert(fate) == fate
    }

    pub fn is_aborted(&self, transaction: u64) -> bool {
        self.shard(transaction).lock().get(&transaction) == Some(&Fate::Aborted)
    }

    pub fn forget(&self, transaction: u64) -> Option<Fate> {
        self.shard(transaction).lock().remove(&transaction)
    }

    fn shard(&self, transaction: u64) -> &Mutex<HashMap<u64, Fate>> {
        &self.0[transaction as usize % SHARDS]
    }
}
