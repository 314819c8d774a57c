//! Places in the write-ahead log.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};

/// The size of a WAL page. The library refuses a server with another.
pub const PAGE_BYTES: u64 = 8192;
/// The size of a WAL file. The library refuses a database with another.
pub const SEGMENT_BYTES: u64 = 16 << 20;

/// A byte offset in the WAL, page headers included. No record begins or ends at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

impl Lsn {
    /// Where its page begins.
    pub fn page_start(self) -> Self {
        Self(self.0 - self.0 % PAGE_BYTES)
    }

    /// Where its segment begins.
    pub fn segment_start(self) -> Self {
        Self(self.0 - self.0 % SEGMENT_BYTES)
    }

    /// Where the header of its page ends. The first page of a segment has a longer one.
    pub fn page_header_end(self) -> Self {
        self.page_start() + if self.page_start() == self.segment_start() { 40 } else { 24 }
    }

    /// The first multiple of `bytes` at or after it.
    pub fn round_up(self, bytes: u64) -> Self {
        Self(self.0.next_multiple_of(bytes))
    }
}

impl Add<u64> for Lsn {
    type Output = Self;

    fn add(self, bytes: u64) -> Self {
        Self(self.0 + bytes)
    }
}

impl Sub for Lsn {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0.checked_sub(earlier.0).expect("an LSN is subtracted only from a later one")
    }
}

/// As PostgreSQL writes it.
impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        let lsn = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        lsn.map(Self).ok_or_else(|| format!("`{text}` is not an LSN"))
    }
}

/// An [`Lsn`] in shared memory.
#[repr(transparent)]
pub struct SharedLsn(AtomicU64);

impl SharedLsn {
    /// Its value.
    pub fn get(&self) -> Lsn {
        Lsn(self.0.load(SeqCst))
    }

    /// Replaces its value.
    pub fn set(&self, lsn: Lsn) {
        self.0.store(lsn.0, SeqCst);
    }

    /// Moves it forward to `lsn`, unless it is beyond that. Returns where it was.
    pub fn raise(&self, lsn: Lsn) -> Lsn {
        Lsn(self.0.fetch_max(lsn.0, SeqCst))
    }
}
