//! A lock for what every statement reads and hardly anything changes.
//!
//! Even the readers of an ordinary lock write to it, so each pulls its cache line away from another core.
//! This one is split into shards, of which a reader takes one and a writer all.

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};

#[derive(Default)]
pub(crate) struct ReadMostly<T>(ShardedLock<T>);

impl<T> ReadMostly<T> {
    pub fn new(value: T) -> Self {
        Self(ShardedLock::new(value))
    }

    pub fn read(&self) -> ShardedLockReadGuard<'_, T> {
        self.0.read().expect("no writer has panicked")
    }

    pub fn write(&self) -> ShardedLockWriteGuard<'_, T> {
        self.0.write().expect("no writer has panicked")
    }
}
