//! The core's limits and timeouts. Every timeout is a share of the lease period, so that one setting
//! scales them all. They affect how soon things happen, and never which entries are chosen.

use std::time::Duration;

use synod_types::Base;

/// A reading of the node's monotonic clock, from any origin. Readings of two nodes are never compared.
pub type Time = Duration;

/// How one core behaves. Members may differ in all of this and still agree.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Config {
    /// The lease period: the longest that writes may stop when the primary fails, election included. So a
    /// renewal is good for only about two thirds of it.
    pub lease: Duration,
    /// How many bytes of chosen entries stay in memory. A follower that needs older ones skips to a
    /// base.
    pub window_bytes: usize,
    /// How many bytes may wait to be chosen, or for the local disk, before appends are turned away.
    pub backlog_bytes: usize,
    /// How many bytes a follower may have been sent and not yet accepted before the leader waits for
    /// it. A slow follower gets less, or up to four times `backlog_bytes` if only its syncs are slow.
    pub in_flight_bytes: usize,
    /// How many bytes of entries go in one `Accept`. A larger entry travels alone.
    pub slice_bytes: usize,
    /// A store that lags by this much is not ready, and cannot become the primary. Only the simulator sets another
    /// time than the lease period.
    pub ready_lag: Duration,
    /// The rows of the epoch table that are kept. Only the simulator sets fewer than the default.
    pub epochs_kept: usize,
}

impl Config {
    /// The defaults for a lease period.
    pub fn new(lease: Duration) -> Self {
        Self {
            lease,
            // This is about three seconds of peak load, so a short stall leaves no hole in a follower's
            // log.
            window_bytes: 32 << 20,
            backlog_bytes: 32 << 20,
            // Keeps a link of 10 Gbit/s busy over a round trip of 6 ms.
            in_flight_bytes: 8 << 20,
            slice_bytes: 1 << 20,
            ready_lag: lease,
            epochs_kept: Base::EPOCHS_KEPT,
        }
    }

    /// The time between two heartbeats. An idle leader waits twice as long.
    pub fn heartbeat(&self) -> Duration {
        self.lease / 20
    }

    /// How long the lease stays valid after a renewal. The rest of the period, about a third, is left
    /// for electing a successor and sending clients to it.
    pub fn lease_validity(&self) -> Duration {
        self.lease * 13 / 20
    }

    /// A store that lags by less keeps up. A failover has about a third of a lease period for the election, the
    /// backlog and the clients together, and this is about a third of that.
    pub(crate) fn close_lag(&self) -> Duration {
        self.ready_lag / 8
    }

    /// How long a leader goes on without a majority, and a store's report stays believed.
    pub(crate) fn liveness_timeout(&self) -> Duration {
        self.lease / 2
    }

    /// How long entries may take to reach a follower before they count as late.
    pub(crate) fn late_after(&self) -> Duration {
        2 * self.heartbeat()
    }

    /// How long a node that stops in order waits for a majority's tokens.
    pub fn stop_timeout(&self) -> Duration {
        self.liveness_timeout().max(Duration::from_secs(1))
    }

    /// The delay between one candidate and the next in rank. It is long enough for one election.
    pub(crate) fn stagger(&self) -> Duration {
        self.lease / 25
    }

    /// How long to wait for an answer before a probe or a request for a confirmed position is sent
    /// again.
    pub(crate) fn resend_interval(&self) -> Duration {
        self.lease / 50
    }

    /// How long a node without a ready store waits before it stands, so that ready ones go first.
    pub(crate) fn vacancy_delay(&self) -> Duration {
        self.lease / 2
    }

    /// How long an election may take. It doubles with each failure, so that one succeeds even on slow
    /// disks.
    pub(crate) fn election_timeout(&self, failures: u32) -> Duration {
        self.lease / 8 * (1 << failures.min(5))
    }

    /// How long the leader waits for an `Accept` to carry a new chosen point before it sends an empty
    /// one.
    pub(crate) fn notice_delay(&self) -> Duration {
        (self.lease / 500).min(Duration::from_millis(2))
    }

    /// The shortest usual wait that can make a member sick. A short lease does not lower it further, because
    /// a busy machine that is otherwise well can make a process wait nearly as long.
    pub(crate) fn sick_delay(&self) -> Duration {
        (self.lease / 25).max(Duration::from_millis(40))
    }

    /// How long a leader must fail to hear a voter that a follower reaches, before it hands over. When a partition
    /// heals, one link may be back a second before another, since TCP repeats a SYN no sooner.
    pub(crate) fn deaf_after(&self) -> Duration {
        self.lease.max(Duration::from_secs(1)) * 3 / 2
    }

    /// Whether one wait is so much shorter than another that neither noise nor a primary's load explains it.
    pub(crate) fn is_clearly_quicker(&self, wait: Duration, than: Duration) -> bool {
        wait <= than / 4
    }

    /// How many bytes of chosen entries an election waits for, on a link of any speed.
    pub(crate) fn detour_bytes(&self) -> usize {
        self.slice_bytes.max(1 << 10)
    }

    /// Whether a message of this size may be late on a poor link.
    pub(crate) fn is_large(&self, bytes: usize) -> bool {
        Self::transfer_time(bytes) >= self.late_after()
    }

    /// How long a message of this size may take on a poor link (40 MB/s).
    pub(crate) fn transfer_time(bytes: usize) -> Duration {
        Duration::from_nanos(25 * bytes as u64)
    }
}
