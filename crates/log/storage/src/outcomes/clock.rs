//! The clock by which outcomes age: how long log nodes have been running on this folder.
//!
//! The time of day is not used, because it can jump, and what has expired cannot be brought back.
//! This clock is saved with the outcomes, and stands still while no process runs. So it can only be
//! slow, and outcomes are kept for at least their retention.

use std::time::Duration;

/// The reading at which a new folder's clock starts. It is not zero, because pages imported from a peer may
/// be dated before the folder existed.
const START: Duration = Duration::from_secs(1 << 31);

pub struct UptimeClock {
    reading: Duration,
    /// This process's monotonic time when the clock was last advanced.
    looked_at: Option<Duration>,
}

impl UptimeClock {
    pub fn resume(reading: Duration) -> Self {
        Self { reading: reading.max(START), looked_at: None }
    }

    /// Adds the time that has passed since the last call, and returns the new reading.
    pub fn advance(&mut self, now: Duration) -> Duration {
        self.reading += self.looked_at.replace(now).map_or(Duration::ZERO, |last| now.saturating_sub(last));
        self.reading
    }
}
