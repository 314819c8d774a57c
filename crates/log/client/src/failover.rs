//! Failovers, as a log node has seen them. They are for operators: nothing is decided by them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::{Epoch, MemberId, Timestamp};

/// One log node's account of how one primary followed another. The durations are by its own monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failover {
    /// The former primary, and its epoch.
    pub from: (MemberId, Epoch),
    /// The next primary, and its epoch. It may be the same member.
    pub to: (MemberId, Epoch),
    /// When the next primary got its lease.
    pub at: Timestamp,
    /// Why the former lost its lease.
    pub cause: Cause,
    /// From the former primary's last renewal or commit until the next had its lease.
    pub gap: Duration,
    /// From the former primary's last commit until the next one's first, if both were seen. Under load this
    /// is how long writes stopped. On a quiet cluster it includes the time in which nobody wrote.
    pub commit_gap: Option<Duration>,
}

/// Why a primary lost its lease. The first three are all that another member can tell from outside. The rest
/// are known only to the primary's own log node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Cause {
    Disconnected,
    Expired,
    EndedEarly,
    Switchover,
    DiskFull,
    Sick,
    Preference,
    Released,
    StoreGone,
    StoreSilent,
    LogNodeStalled,
    DiskStalled,
    NoMajority,
    OldDisk,
    Election,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Disconnected => "its log node's connections closed, as in a crash or a restart",
            Self::Expired => "its lease ran out, as when it is frozen, cut off or without power",
            Self::EndedEarly => "its lease was ended, and its log node has not said why",
            Self::Switchover => "a planned switchover",
            Self::DiskFull => "it handed over because its disk was full",
            Self::Sick => {
                "it handed over because it was much slower than its peers, or out of the routers' reach"
            }
            Self::Preference => "it handed over to a member that an operator prefers to it",
            Self::Released => "its store gave up the lease, to stop or because it was stuck",
            Self::StoreGone => "its store went away, as in a crash",
            Self::StoreSilent => "its store stopped renewing the lease",
            Self::LogNodeStalled => "its log node was frozen, or starved of CPU",
            Self::DiskStalled => "its log's disk stalled",
            Self::NoMajority => "it could not reach a majority",
            Self::OldDisk => "its disk turned out to be old",
            Self::Election => "an election began that it could not hold off",
        })
    }
}
