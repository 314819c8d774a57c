//! How much more may be written to a disk.

use serde::{Deserialize, Serialize};

/// Headroom is counted in steps of this size, so that the last few blocks do not count as room.
const STEP: i64 = 256 << 10;

/// The free space of one file system, and the part of it that transactions may not use.
///
/// The reserve is for the work that has to go on while writes are refused: saving promises,
/// opening epochs, and saving outcomes so that the log can be trimmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// Bytes free.
    pub free: u64,
    /// Bytes to be kept free.
    pub reserve: u64,
    /// Bytes that are still free, but that a store needs for work which it has already taken on: the next
    /// flush and compaction. They count as used.
    pub pending: u64,
}

impl DiskSpace {
    /// The reserve is capped at an eighth of the file system, so that one setting suits any size.
    pub fn new(total: u64, free: u64, reserve: u64) -> Self {
        Self { free, reserve: reserve.min(total / 8), pending: 0 }
    }

    /// What will be left once `bytes` more have been written.
    pub fn after_writing(self, bytes: u64) -> Self {
        Self { free: self.free.saturating_sub(bytes), ..self }
    }

    /// Catching up goes on while writes are refused, but leaves half of the reserve to consensus.
    pub fn allows_catching_up(self) -> bool {
        self.free >= self.pending.saturating_add(self.reserve / 2)
    }

    /// What is free beyond the reserve and the pending work.
    pub fn headroom(self) -> Headroom {
        let kept = self.reserve.saturating_add(self.pending);
        let bytes = (i128::from(self.free) - i128::from(kept)).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        Headroom(bytes.saturating_sub(bytes.rem_euclid(STEP)))
    }
}

/// The bytes that transactions may still take on a disk. It is negative once the reserve is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Headroom(pub i64);

impl Headroom {
    /// What is assumed of a disk that has not been measured.
    pub const UNLIMITED: Self = Self(i64::MAX);

    /// The headroom of a disk, if it could be measured.
    pub fn of(disk: Option<DiskSpace>) -> Self {
        disk.map_or(Self::UNLIMITED, DiskSpace::headroom)
    }

    /// The bytes that may be written.
    pub fn bytes(self) -> u64 {
        self.0.max(0) as u64
    }

    /// Whether nothing may be written.
    pub fn is_used_up(self) -> bool {
        self.0 <= 0
    }
}
