//! Commit times.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// Microseconds since 1970 by a primary's [`CommitClock`]. It is for people and for restoring to a time, and no
/// decision about safety rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The end of the year 9999, beyond which RFC 3339 has no dates. No batch holds a later time.
    pub const MAX: Self = Self(253_402_300_799_999_999);

    /// Two clocks that differ by no more than this count as agreeing. It leaves room for the time that a reading
    /// takes to arrive.
    pub const TOLERANCE: Duration = Duration::from_secs(2);

    /// What this machine's clock says.
    pub fn now() -> Self {
        Self(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64))
    }

    /// How long after `earlier` this is; zero if it is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// The time so much later.
    pub fn after(self, elapsed: Duration) -> Self {
        Self(self.0.saturating_add(elapsed.as_micros() as u64))
    }

    /// How far apart the two are, in either direction.
    pub fn distance(self, other: Self) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }
}

/// Where a primary reads commit times. They never go backward, so a single time from a clock that is far ahead
/// would hold all later ones still until the true time had caught up.
///
/// So this clock is set from the cluster's time, and then runs by the monotonic clock. Whatever happens to
/// this machine's time of day meanwhile does not move it.
#[derive(Clone, Copy, Debug)]
pub struct CommitClock {
    set_to: Timestamp,
    set_at: Instant,
}

impl CommitClock {
    /// Sets a clock by the cluster's time, which has just arrived. If this machine's time of day agrees with
    /// that, it is used instead, since it has not been delayed on the way.
    pub fn agreeing_with(cluster: Timestamp) -> Self {
        let own = Self::default();
        if own.set_to.distance(cluster) <= Timestamp::TOLERANCE {
            own
        } else {
            Self { set_to: cluster, ..own }
        }
    }

    /// The time for a commit.
    pub fn now(&self) -> Timestamp {
        self.set_to.after(self.set_at.elapsed())
    }
}

/// A clock that is set by this machine's time of day alone.
impl Default for CommitClock {
    fn default() -> Self {
        Self { set_to: Timestamp::now(), set_at: Instant::now() }
    }
}

/// RFC 3339, in UTC.
impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let since = Duration::from_micros(self.0.min(Self::MAX.0));
        humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + since).fmt(f)
    }
}
