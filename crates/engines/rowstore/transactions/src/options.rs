//! A store's settings, and how its one memory setting is shared out.

use std::time::Duration;

/// How a store is run. None of this affects what it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// A ceiling for caches, write buffers and backlogs together, from 16 MiB. Memory is taken only
    /// as it is used. One transaction of the largest size is always allowed, even if it passes this.
    pub memory_bytes: usize,
    /// The longest that an applied transaction stays out of the engine's files, and so the longest
    /// that the log has to keep it for this store's sake.
    pub flush_every: Duration,
    /// The most log to apply between flushes, and so about the most that a restart applies again.
    pub flush_log_bytes: u64,
    /// Stores that apply the same log should differ in this. Otherwise they all flush and compact
    /// at the same moments, and no majority is ever free of that.
    // It is 0 by default, since a store alone has nobody to differ from; a member sets it from its number. Set it
    // wherever several apply one log. With three on one disk, at 15,000 payments a second with memos of 2,000 bytes, it
    // took p99 from between 3.5 and 3.9 ms to between 2.5 and 2.9. See journal/deleting-files.md and
    // journal/latency-at-peak.md.
    pub stagger: u8,
    /// The most files that the engine keeps open.
    pub open_files: usize,
    /// How often transactions that add to a row must find it locked, in quick succession, before they may
    /// share it. Zero shares every row that can be shared, which is for tests.
    pub meetings_until_hot: u16,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            flush_every: Duration::from_secs(15),
            flush_log_bytes: 128 << 20,
            stagger: 0,
            open_files: 4096,
            meetings_until_hot: 64,
        }
    }
}

impl Options {
    /// Lowers a threshold for flushing by up to a quarter, according to [`stagger`](Self::stagger).
    pub(crate) fn staggered(&self, threshold: u64) -> u64 {
        threshold - threshold / 16 * u64::from(self.stagger % 5)
    }

    pub(crate) fn staggered_flush_every(&self) -> Duration {
        Duration::from_micros(self.staggered(self.flush_every.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    fn sixteenths(&self, count: usize) -> usize {
        self.memory_bytes.max(16 << 20) / 16 * count
    }

    /// The engine's cache of file blocks, indexes and filters.
    pub(crate) fn block_cache_bytes(&self) -> usize {
        self.sixteenths(5)
    }

    /// All of the engine's write buffers. Larger ones would only make each insert slower.
    pub(crate) fn write_buffer_bytes(&self) -> usize {
        self.sixteenths(4).min(512 << 20)
    }

    /// The primary's hot rows. They also get what the write buffers cannot use.
    pub(crate) fn hot_row_bytes(&self) -> usize {
        self.sixteenths(7) - self.write_buffer_bytes()
    }

    /// A replica's list of the changes that its engine has not got yet. It has no hot rows, so this is part of their share.
    pub(crate) fn recent_change_bytes(&self) -> usize {
        self.sixteenths(1)
    }

    /// A replica's hashes of rows that were updated earlier, each of which can save it a read. They get the rest of that share.
    pub(crate) fn row_hash_bytes(&self) -> usize {
        self.hot_row_bytes() - self.recent_change_bytes()
    }

    /// Change records that are sequenced or chosen but not in the engine. The rows they pin in the
    /// row table, and their indexes, take about as much again.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.sixteenths(1)
    }

    /// The rows that large open transactions hold.
    pub(crate) fn open_txn_bytes(&self) -> usize {
        self.sixteenths(2)
    }
}
