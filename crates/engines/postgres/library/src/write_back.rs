//! A thread beside the tap that sends the new ends of growing tables to the disk a little at a time.
//!
//! The server extends a file by writing zeros, and syncs it only at a checkpoint. The kernel would gather those pages for half a
//! minute and then write them all at once, and the log's syncs would queue behind them. Nothing depends on this but speed.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use synod_postgres_shared::Lsn;

use crate::ffi::process;
use crate::store;

/// The files are looked at this often, unless that would take more than a fiftieth of the time.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_secs(10);
/// Less growth than this, of a file or of the WAL, is left for later.
const STEP_BYTES: u64 = 256 << 10;

/// Must be called while the server's signals are blocked, so that their handlers never run on the new thread.
pub fn start() {
    let (memory, mut lengths, mut looked_at) = (store::memory(), HashMap::new(), Lsn(0));
    std::thread::spawn(move || {
        loop {
            let (began, wal_end) = (Instant::now(), memory.chosen().max(memory.replayed.get()));
            if wal_end >= looked_at + STEP_BYTES {
                (lengths, looked_at) = (write_growth_since(&lengths), wal_end);
            }
            std::thread::sleep((began.elapsed() * 50).clamp(LOOK_EVERY, LOOK_AT_LEAST_EVERY));
        }
    });
}

/// Returns the new lengths, in whole steps. A file that is dropped meanwhile is left out.
fn write_growth_since(lengths: &HashMap<PathBuf, u64>) -> HashMap<PathBuf, u64> {
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let write_growth = |file: fs::DirEntry| {
        let length = file.metadata().ok()?.len() / STEP_BYTES * STEP_BYTES;
        let path = (length > 0).then(|| file.path())?;
        let before = lengths.get(&path).copied().unwrap_or(0);
        if length > before {
            process::begin_writing(&File::open(&path).ok()?, before..length);
        }
        Some((path, length))
    };
    entries("base".into()).flat_map(|database| entries(database.path())).filter_map(write_growth).collect()
}
