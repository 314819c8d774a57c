//! Which members could take over, and for which one the primary must slow down.
//!
//! All of it follows from one measure, each store's [lag](synod_types::Readiness::lag).

use std::time::Duration;

use synod_types::{MemberId, Pace, Readiness};

use super::Leader;
use super::progress::Progress;
use crate::local::Local;
use crate::{Core, StoreProgress, Time};

/// A store that has not advanced for this many lease periods is taken to be stuck, and slows nobody.
const LONGEST_TRANSACTION_PERIODS: u32 = 60;
/// A store that has fallen silent is taken to have paused, until it has not advanced for this many lease periods.
const LONGEST_PAUSE_PERIODS: u32 = 3;

impl Core {
    /// How ready the local store is and, if this node leads, each follower's. A follower's store that has fallen silent is
    /// judged by its last report.
    pub fn readiness(&self, now: Time) -> Vec<(MemberId, Readiness)> {
        let (local, mut all) = (&self.local, Vec::new());
        let own = local.store.progress(now);
        if own.live {
            let is_voter = local.log.membership().is_voter(local.me.node);
            let is_ready = is_voter && local.store_is_ready(now, local.log.base().tip.position);
            all.push((local.member(), Readiness { lag: local.lag_of(&own, now), is_ready }));
        }
        let peers = self.leading().into_iter().flat_map(|leader| &leader.peers);
        for peer in peers.filter(|peer| peer.store != StoreProgress::default()) {
            all.push((
                peer.member,
                Readiness { lag: peer.lag(local, now), is_ready: peer.is_ready(local, now) },
            ));
        }
        all
    }

    /// The best replica, if the primary must slow down for it. It need not while any replica keeps up, and waiting for
    /// one that is gone, being rebuilt or barred would gain nothing.
    pub fn pace(&self, now: Time) -> Option<Pace> {
        let (leader, local) = (self.leading()?, &self.local);
        if leader.peers.iter().any(|peer| peer.is_close(local, now)) {
            return None;
        }
        let mut replicas = leader.peers.iter().filter(|peer| {
            let is_barred = local.log.membership().candidacy(peer.member).is_barred();
            peer.is_live_voter(local, now) && !peer.store.report.is_rebuilding() && !is_barred
        });
        let advancing = replicas
            .clone()
            .filter(|peer| peer.store.live && peer.next_step_due.is_some_and(|due| now < due));
        if let Some(applied) = advancing.map(|peer| peer.store.report.applied).max() {
            return Some(Pace::Applying { applied, txn_bytes: local.timeline.txn_bytes(applied)? });
        }
        let is_none_ready = leader.ready_peers(local, now).next().is_none();
        (is_none_ready && replicas.any(|peer| peer.is_busy(local, now))).then_some(Pace::Busy)
    }
}

impl Leader {
    /// The live voters whose stores could take over without a long wait.
    pub(super) fn ready_peers(&self, local: &Local, now: Time) -> impl Iterator<Item = &Progress> {
        self.peers.iter().filter(move |peer| peer.is_ready(local, now))
    }
}

impl Progress {
    fn lag(&self, local: &Local, now: Time) -> Duration {
        local.lag_of(&self.store, now)
    }

    /// Whether it could be the primary, if its store were ready.
    fn is_live_voter(&self, local: &Local, now: Time) -> bool {
        self.is_live(now)
            && !self.is_paused
            && self.node().is_some_and(|node| local.log.membership().is_voter(node))
    }

    pub(super) fn is_ready(&self, local: &Local, now: Time) -> bool {
        self.is_live_voter(local, now) && self.store.stands() && self.lag(local, now) < local.config.ready_lag
    }

    /// Whether it is ready, and its store would add next to nothing to a failover.
    pub(super) fn is_close(&self, local: &Local, now: Time) -> bool {
        self.is_ready(local, now) && self.lag(local, now) < local.config.close_lag()
    }

    /// Whether its store has stopped advancing for a reason that will likely pass: a long transaction or, if it is silent, a pause.
    fn is_busy(&self, local: &Local, now: Time) -> bool {
        let periods = if self.store.live { LONGEST_TRANSACTION_PERIODS } else { LONGEST_PAUSE_PERIODS };
        let is_recent = |due| now < due + local.config.lease * periods;
        self.store.report.stands && !self.store.report.is_full && self.next_step_due.is_some_and(is_recent)
    }

    /// Notes whether its store has advanced from `before`. A store that lags even as it advances takes long steps, so
    /// it is given as long for the next.
    pub(super) fn watch_store(&mut self, local: &Local, now: Time, before: &StoreProgress) {
        if before.live && self.store.report.applied > before.report.applied {
            let patience = local.lag_of(before, now).max(local.config.close_lag());
            self.next_step_due = Some(now + patience.min(local.config.lease));
        }
    }
}
