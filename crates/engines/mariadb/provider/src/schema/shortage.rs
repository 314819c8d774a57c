//! When a schema change that has not fitted on the disk is tried again.
//!
//! Nothing tells how much room it needs, and each try that fails fills the disk, which a log node may share.

use std::time::{Duration, Instant};

/// Without more room, a try waits this many times as long as the last one took. It may have been a quota that refused it.
const REST: u32 = 20;
/// Less than this is not taken for more room, since the log's files come and go.
const MORE: u64 = 256 << 20;

pub struct Shortage {
    free: u64,
    until: Instant,
}

impl Shortage {
    /// After a try that `took` so long, and whose files are gone again.
    pub fn after(took: Duration) -> Self {
        Self { free: free_bytes(), until: Instant::now() + took * REST }
    }

    pub fn lasts(&self) -> bool {
        Instant::now() < self.until && free_bytes() < self.free.saturating_add(MORE)
    }
}

/// The server's working directory is its data directory.
fn free_bytes() -> u64 {
    rustix::fs::statvfs(".").map_or(0, |disk| disk.f_bavail * disk.f_frsize)
}
