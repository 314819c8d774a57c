//! Limits, and every duration as a share of the lease period.

use std::time::Duration;

use synod_types::Base;

/// A reading of the node's monotonic clock, from any origin. Never compared between nodes.
pub type Time = Duration;

/// How one core behaves. Members may differ in all of this and still agree.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// The longest that writes may stop when the primary fails, election included.
    pub lease: Duration,
    /// Chosen entries kept in memory. A follower that needs older ones skips to a base.
    pub window_bytes: usize,
    /// Entries waiting to be chosen, or for the local disk. Beyond this, appends are turned away.
    pub backlog_bytes: usize,
    /// Sent to one follower and not yet accepted by it. Beyond this, the leader waits.
    pub in_flight_bytes: usize,
    /// Entries in one message; a larger entry travels alone.
    pub slice_bytes: usize,
    /// A store more transactions behind than this does not stand, and slows nobody.
    pub ready_lag: u64,
    /// The rows of the epoch table that are kept. Only the simulator sets fewer than the default.
    pub epochs_kept: usize,
}

impl Config {
    /// The defaults for a lease period.
    pub fn new(lease: Duration) -> Self {
        Self {
            lease,
            // About three seconds of a cluster at its peak: a hiccup leaves no hole.
            window_bytes: 32 << 20,
            backlog_bytes: 32 << 20,
            // Keeps a link of 10 Gbit/s busy over a round trip of 6 ms.
            in_flight_bytes: 8 << 20,
            slice_bytes: 1 << 20,
            // A few tenths of a second of applying.
            ready_lag: 100_000,
            epochs_kept: Base::EPOCHS_KEPT,
        }
    }

    /// Between two heartbeats, and between a primary's renewals. An idle cluster takes twice as long.
    pub fn heartbeat(&self) -> Duration {
        self.lease / 20
    }

    /// How long a renewal lasts. The rest of the period, about a third, is for the handover.
    pub(crate) fn lease_validity(&self) -> Duration {
        self.lease * 13 / 20
    }

    /// How long a leader goes on without a majority, and a store's report stays believed.
    pub(crate) fn liveness_timeout(&self) -> Duration {
        self.lease / 2
    }

    /// Between candidates of neighbouring ranks: enough for one election.
    pub(crate) fn stagger(&self) -> Duration {
        self.lease / 25
    }

    /// Before a probe, a survey or a request for a confirmed position is sent again.
    pub(crate) fn resend_interval(&self) -> Duration {
        self.lease / 50
    }

    /// How long ready stores have to themselves before anyone opens a vacant epoch.
    pub(crate) fn vacancy_delay(&self) -> Duration {
        self.lease / 2
    }

    /// How long a candidate is given. It doubles as elections fail, so slow disks get through.
    pub(crate) fn election_timeout(&self, failures: u32) -> Duration {
        self.lease / 8 * (1 << failures.min(5))
    }

    /// How long news of a choice waits for an `Accept` to ride on.
    pub(crate) fn notice_delay(&self) -> Duration {
        (self.lease / 500).min(Duration::from_millis(2))
    }

    /// How long a message of this size may take on a poor link (40 MB/s).
    pub(crate) fn transfer_time(bytes: usize) -> Duration {
        Duration::from_nanos(25 * bytes as u64)
    }
}
