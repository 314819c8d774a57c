//! Bounding the memory and the threads of reads that are under way.
//!
//! A row can be counted against its session's budget only once it has been read, because its size is
//! not known before. So each read that leaves its thread first takes room for the largest row that
//! the engine has ever held. With ordinary rows there is room for more reads than there are threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};

use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Error, Result};

/// Room for four of the largest rows that a transaction can write. While a row is being read, it
/// is in memory up to three times: compressed, in its block, and as the caller's copy.
const ROOM_BYTES: usize = 256 << 20;

/// Further reads queue for these threads, which then go from one read to the next without sleeping. Given a
/// thread each, hundreds of reads spend the cores on waking one another, and keep the log node from running.
pub(crate) const READ_THREADS: usize = 16;

/// The most direct reads in flight. That is 128,000 a second on a disk that takes a millisecond.
pub(super) const DIRECT_READS: usize = 128;

/// A direct read is remembered for this many writes of the engine.
const WRITES_UNTIL_FORGOTTEN: u8 = 2;

/// A direct read's place among those in flight, and the room for its buffer.
pub(super) struct DirectRoom {
    place: Option<OwnedSemaphorePermit>,
    _bytes: OwnedSemaphorePermit,
}

impl DirectRoom {
    /// Gives up the place. The buffer keeps its room until this is dropped.
    pub fn end_read(&mut self) {
        self.place = None;
    }
}

pub(crate) struct ReadGate {
    room: Arc<Semaphore>,
    direct_reads: Arc<Semaphore>,
    writes_until_forgotten: AtomicU8,
    largest_row: AtomicUsize,
    /// Only its pool of blocking threads is used. They start when needed, and end when idle.
    pool: Option<Runtime>,
}

impl ReadGate {
    pub fn new(largest_row: usize) -> Self {
        let pool = Builder::new_current_thread()
            .max_blocking_threads(READ_THREADS)
            .thread_name("store-read")
            .build();
        Self {
            room: Arc::new(Semaphore::new(ROOM_BYTES)),
            direct_reads: Arc::new(Semaphore::new(DIRECT_READS)),
            writes_until_forgotten: AtomicU8::new(0),
            largest_row: largest_row.into(),
            pool: Some(pool.expect("a runtime without drivers asks nothing of the system")),
        }
    }

    /// Takes note of a row that is about to be written, and returns whether it is the largest so far.
    pub fn widen_for(&self, row_bytes: usize) -> bool {
        self.largest_row.fetch_max(row_bytes, Relaxed) < row_bytes
    }

    /// Waits for a place for a direct read, and gives `None` if there is no room for its `bytes`. It does not wait for room,
    /// since the caller may hold some already, and could deadlock with a read of a long row.
    pub(super) async fn admit_direct_read(&self, bytes: usize) -> Option<DirectRoom> {
        self.writes_until_forgotten.store(WRITES_UNTIL_FORGOTTEN, Relaxed);
        let place = self.direct_reads.clone().acquire_owned().await.ok();
        Some(DirectRoom { place, _bytes: self.room.clone().try_acquire_many_owned(bytes as u32).ok()? })
    }

    /// Whether a read has lately had to go to the disk.
    pub fn has_read_directly(&self) -> bool {
        self.writes_until_forgotten.load(Relaxed) > 0
    }

    pub(super) fn count_write(&self) {
        _ = self.writes_until_forgotten.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
    }

    /// Runs a read on a thread that may wait for the disk, once there is room for it.
    pub async fn off_thread<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let bytes = self.largest_row.load(Relaxed).min(ROOM_BYTES) as u32;
        let room = self.room.clone().acquire_many_owned(bytes).await.expect("it is never closed");
        // The reserved room moves to the other thread and comes back with the result, since the caller
        // may be cancelled while the read still uses the memory.
        let pool = self.pool.as_ref().expect("it is taken only when the gate is dropped");
        match pool.spawn_blocking(move || (read(), room)).await {
            Ok((result, _room)) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(Error::Closed),
        }
    }
}

impl Drop for ReadGate {
    /// The gate may be dropped by a task or by one of its own threads, so it must not wait for them.
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::time::Duration;

    use tokio::task::JoinSet;

    use super::*;
    use crate::engine::{FirstFault, MAX_QUICK_ROW_BYTES, Put, Rocks, StorageEngine, Update, fetch};
    use crate::{Key, Options};

    #[tokio::test]
    async fn few_reads_run_at_once_in_an_engine_that_holds_a_large_row_even_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Rocks::open(dir.path(), &Options::default(), FirstFault::default()).unwrap();
        let (engine, row) = (open(), vec![0; ROOM_BYTES / 8]);
        let puts = vec![Put { key: Key::from_bytes(b"key"), position: Default::default(), row: Some(&row) }];
        engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
        engine.flush().unwrap();
        engine.close();

        let (rows, running, mut reads) = (open().newest(), Arc::new(AtomicUsize::new(0)), JoinSet::new());
        for _ in 0..40 {
            let (rows, running) = (rows.clone(), running.clone());
            let read = move || {
                let at_once = running.fetch_add(1, Relaxed) + 1;
                std::thread::sleep(Duration::from_millis(20));
                running.fetch_sub(1, Relaxed);
                Ok(at_once)
            };
            reads.spawn(async move { rows.gate().off_thread(read).await.unwrap() });
        }
        assert!(reads.join_all().await.into_iter().all(|at_once| at_once <= 8));
    }

    #[tokio::test]
    async fn many_reads_share_a_few_threads() {
        let (gate, mut reads) = (Arc::new(ReadGate::new(100)), JoinSet::new());
        for _ in 0..10 * READ_THREADS {
            let gate = gate.clone();
            let read = || {
                std::thread::sleep(Duration::from_millis(10));
                Ok(std::thread::current().id())
            };
            reads.spawn(async move { gate.off_thread(read).await.unwrap() });
        }
        assert!(HashSet::<_>::from_iter(reads.join_all().await).len() <= READ_THREADS);
    }

    #[tokio::test]
    async fn a_writer_reads_while_readers_of_snapshots_have_taken_all_their_room() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path(), &Options::default(), FirstFault::default()).unwrap();
        let puts =
            vec![Put { key: Key::from_bytes(b"key"), position: Default::default(), row: Some(b"row") }];
        engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
        let (snapshot, newest) = (engine.freeze().unwrap(), engine.newest());

        let _taken = snapshot.gate().room.try_acquire_many(ROOM_BYTES as u32).unwrap();
        let read = tokio::time::timeout(Duration::from_secs(10), newest.gate().off_thread(|| Ok(())));
        read.await.expect("it queued behind them").unwrap();
    }

    #[tokio::test]
    async fn a_long_row_goes_through_the_gate_even_from_the_cache() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Rocks::open(dir.path(), &Options::default(), FirstFault::default()).unwrap();
        let (key, row) = (Key::from_bytes(b"key"), vec![0; 2 * MAX_QUICK_ROW_BYTES]);
        let puts = vec![Put { key: key.clone(), position: Default::default(), row: Some(&row) }];
        engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
        let rows = engine.freeze().unwrap();

        let taken = rows.gate().room.try_acquire_many(ROOM_BYTES as u32).unwrap();
        assert!(tokio::time::timeout(Duration::ZERO, fetch(&rows, &key)).await.is_err());
        drop(taken);
        assert_eq!(fetch(&rows, &key).await.unwrap().row.unwrap().as_bytes(), row);
    }
}
