//! Estimating the disk space that RocksDB will take for the rows that it already has.
//!
//! A flush writes the write buffers to files. A compaction then writes a copy of the files that it merges
//! before it deletes them, and in a small store that can be all of them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rocksdb::DB;
use rocksdb::properties::{CUR_SIZE_ALL_MEM_TABLES, LIVE_SST_FILES_SIZE, PropName};

use super::tuning::{COMPACTION_BYTES, buffer_filter_bytes};
use crate::Options;

pub(super) struct PendingSpace {
    /// RocksDB counts a write buffer's filter in its size, but never writes it out.
    filter_bytes: u64,
    buffer_bytes: AtomicU64,
    file_bytes: AtomicU64,
}

impl PendingSpace {
    /// For a database that has just been opened.
    pub fn of(db: &DB, options: &Options) -> Self {
        Self {
            filter_bytes: buffer_filter_bytes(options),
            buffer_bytes: AtomicU64::new(0),
            file_bytes: AtomicU64::new(read(db, LIVE_SST_FILES_SIZE)),
        }
    }

    /// Takes RocksDB's own lock, so it is called only by threads that may wait.
    pub fn measure(&self, db: &DB) {
        let buffer_bytes = read(db, CUR_SIZE_ALL_MEM_TABLES).saturating_sub(self.filter_bytes);
        // Adding up the files visits every one, so it is done only when there may have been a flush.
        if self.buffer_bytes.swap(buffer_bytes, Relaxed) >= buffer_bytes {
            self.file_bytes.store(read(db, LIVE_SST_FILES_SIZE), Relaxed);
        }
    }

    /// The estimate, as of the last measurement.
    pub fn bytes(&self) -> u64 {
        let flush = self.buffer_bytes.load(Relaxed);
        flush + (flush + self.file_bytes.load(Relaxed)).min(COMPACTION_BYTES)
    }
}

fn read(db: &DB, property: &PropName) -> u64 {
    db.property_int_value(property).ok().flatten().unwrap_or(0)
}
