//! What the core knows of the store beside it. Its reports decide whether this node may become the
//! primary and how far the log may be trimmed, and are believed only while they are recent.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::Position;

use crate::local::Local;
use crate::{Core, Reason, Time};

/// A store's account of itself. It sends several in each lease period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoreReport {
    /// It has rejoined, and would take the lease.
    pub stands: bool,
    /// The last transaction it shows.
    pub applied: Position,
    /// The last one it would still have after a power cut.
    pub flushed: Position,
    /// It, or a checkpoint that it is sending, may yet need the transactions after this one.
    pub needed: Position,
    /// Its disk has no room for writes.
    pub is_full: bool,
}

impl StoreReport {
    /// Whether it is fetching a checkpoint, and so needs the log only from beyond its own rows.
    pub(crate) fn is_rebuilding(&self) -> bool {
        self.needed > self.flushed
    }
}

/// What a log node tells the leader of its store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoreProgress {
    /// The store's last report; all zeros if it has made none.
    pub report: StoreReport,
    /// Whether that report is recent.
    pub live: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LocalStore {
    report: StoreReport,
    live_until: Time,
}

impl LocalStore {
    pub fn progress(&self, now: Time) -> StoreProgress {
        StoreProgress { report: self.report, live: now < self.live_until }
    }

    /// How far it had flushed when it last reported.
    pub fn flushed(&self) -> Position {
        self.report.flushed
    }
}

impl StoreProgress {
    /// How far the store has applied. A silent one counts for nothing, since its disk may be gone.
    pub(crate) fn applied(&self) -> Position {
        if self.live { self.report.applied } else { Position(0) }
    }

    /// How far the store has flushed. A silent one counts for nothing here too.
    pub(crate) fn flushed(&self) -> Position {
        if self.live { self.report.flushed } else { Position(0) }
    }

    /// Whether the store would take the lease.
    pub(crate) fn stands(&self) -> bool {
        self.live && self.report.stands
    }
}

impl Core {
    /// The local store has reported, or (`None`) its connection has closed.
    pub fn handle_store(&mut self, now: Time, report: Option<StoreReport>) {
        match report {
            Some(report) => {
                self.local.store =
                    LocalStore { report, live_until: now + self.local.config.liveness_timeout() }
            }
            None => {
                self.local.store.live_until = now;
                // This tells the leader that it is gone, and has not only paused.
                self.local.store.report.stands = false;
                self.if_leading(|leader, local| leader.end_lease(local, now, Reason::StoreGone));
            }
        }
    }
}

impl Local {
    /// The [lag](synod_types::Readiness::lag) of this node's store, or of a peer's.
    pub(crate) fn lag_of(&self, store: &StoreProgress, now: Time) -> Duration {
        self.timeline.lag(now, &self.config, store.report.applied)
    }

    /// Whether the local store could take over a log that is chosen up to `chosen` without a long wait.
    pub(crate) fn store_is_ready(&self, now: Time, chosen: Position) -> bool {
        let store = self.store.progress(now);
        let mut lag = self.lag_of(&store, now).max(self.timeline.arrears(now, self.log.chosen()));
        if chosen > self.log.tip().position {
            // What this log lacks may have been chosen at any time since it last heard.
            lag = lag.max(self.timeline.silence(now));
        }
        store.stands() && lag < self.config.ready_lag
    }
}
