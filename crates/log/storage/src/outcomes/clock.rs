//! The clock by which outcomes age: how long log nodes have been running on this folder.
//!
//! The time of day is not used, because it can jump, and what has expired cannot be brought back.
//! This clock is saved with the outcomes, and stands still while no process runs. So it can only be
//! slow, and outcomes are kept for at least their retention.

use std::time::Duration;

/// Where a new folder's clock starts. It leaves room for a peer's pages, which were closed earlier.
const START: Duration = Duration::from_secs(1 << 31);

pub struct UptimeClock {
    reading: Duration,
    /// This process's monotonic time at the last look.
    looked_at: Option<Duration>,
}

impl UptimeClock {
    pub fn resume(reading: Duration) -> Self {
        Self { reading: reading.max(START), looked_at: None }
    }

    /// Adds the time that has passed since the last look, and returns the reading.
    pub fn advance(&mut self, now: Duration) -> Duration {
        self.reading += self.looked_at.replace(now).map_or(Duration::ZERO, |last| now.saturating_sub(last));
        self.reading
    }
}
