//! How full the disks are, and what that does to a primary's writes.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use synod_types::{DiskSpace, Headroom};

/// Writes count as slowed for this long after they last were, so that status does not flicker.
const SLOWED_FOR: Duration = Duration::from_secs(2);

/// What a primary does with writes, for want of room on its own disk or on the log's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Throttling {
    /// It takes them more slowly than they come.
    Slowed,
    /// It takes none.
    Refused,
}

#[derive(Default)]
pub(crate) struct Pressure {
    /// The store's own disk, as last measured.
    pub disk: Option<DiskSpace>,
    pub shares_disk_with_log: bool,
    /// What that disk and the log's can take. Only a primary knows.
    pub headroom: Option<Headroom>,
    /// For how long commits have been held back, in all.
    pub slowed_for: Duration,
    slowed_at: Option<Instant>,
}

impl Pressure {
    /// Notes a primary's headroom, and for how long its commits have just been held back.
    pub fn observe(&mut self, headroom: Headroom, slowed_for: Option<Duration>) {
        let before = self.throttling();
        self.headroom = Some(headroom);
        if let Some(time) = slowed_for {
            (self.slowed_for, self.slowed_at) = (self.slowed_for + time, Some(Instant::now()));
        }
        match self.throttling() {
            now if now == before => {}
            Some(Throttling::Slowed) => tracing::warn!("a disk is nearly full: slowing writes"),
            Some(Throttling::Refused) => tracing::warn!("a disk is full: refusing writes until it has room"),
            None => tracing::info!("the disks have room: taking writes again"),
        }
    }

    /// The bytes that the store needs free on its log node's disk.
    pub fn reserve_beside_log(&self) -> u64 {
        let disk = self.disk.filter(|_| self.shares_disk_with_log);
        disk.map_or(0, |disk| disk.reserve.saturating_add(disk.pending))
    }

    pub fn throttling(&self) -> Option<Throttling> {
        if self.headroom?.is_used_up() {
            return Some(Throttling::Refused);
        }
        self.slowed_at.filter(|at| at.elapsed() < SLOWED_FOR).map(|_| Throttling::Slowed)
    }
}
