//! Tells a replica whether a schema change has lost its primary. The replica may then stand for primary without it.
//!
//! That the change's epoch is over is not enough. A replica that lags may have read the change and not yet its result,
//! which may say that it is void. So the replica also asks a majority where the log ends, once it knows of a later epoch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_runtime::Role;
use synod_types::{Epoch, Position, Tip};

use crate::state::ProviderState;

/// After a power cut, the change's own primary may hold it, and would be rebuilt if another member came first. So a store
/// that has just started lets it have this long, which leaves time for an election within the ten seconds of a failover.
const HEAD_START: Duration = Duration::from_secs(8);

/// One blow does not end all servers at the same instant. A replica that voided the change in its last moments would cost
/// the change's own primary its rows, so it must outlive that by this long. The time in which that primary's lease ran out counts.
const AFTERMATH: Duration = Duration::from_millis(400);

pub struct Orphans {
    end: Arc<Mutex<LogEnd>>,
    started: Instant,
    /// The last change that was found to have lost its primary, and when.
    orphan: Mutex<Option<(Tip, Instant)>>,
}

impl Default for Orphans {
    fn default() -> Self {
        Self { end: Arc::default(), started: Instant::now(), orphan: Mutex::default() }
    }
}

#[derive(Default)]
struct LogEnd {
    /// The last answer.
    position: Position,
    /// The newest epoch that was known when that was asked for. All before it were closed.
    epoch: Epoch,
    /// The epoch of the last primary that had been replaced by then, and for how long that had been silent.
    silence: Option<(Epoch, Duration)>,
    is_being_asked: bool,
}

impl LogEnd {
    /// Whether the log is known to end at `change`, now that `epoch` is the newest. An answer from before that epoch does not
    /// count, since `synod member force` may have begun it, and given up the change's result.
    fn is_at(&self, change: Position, epoch: Epoch) -> Option<bool> {
        (self.epoch >= epoch).then_some(self.position == change)
    }

    /// How long a change of `epoch` must still wait to be voided, once it is known to have lost its primary.
    fn aftermath(&self, epoch: Epoch) -> Duration {
        let silence = self.silence.filter(|&(lost, _)| lost == epoch);
        AFTERMATH.saturating_sub(silence.map_or(Duration::ZERO, |(_, length)| length))
    }
}

impl Orphans {
    /// Whether this member may become the primary that voids `change`, which is the last record that has arrived.
    pub fn may_void(&self, provider: &ProviderState, change: Tip) -> bool {
        let has_just_started = self.started.elapsed() < HEAD_START
            && provider.standing.runtime().is_none_or(|it| it.role() == Role::Recovering);
        let is_own = change.id.epoch.proposer() == Some(provider.config.member);
        if (has_just_started && !is_own) || self.may_get_result(provider, change) {
            return false;
        }
        let aftermath = self.end.lock().aftermath(change.id.epoch);
        let mut orphan = self.orphan.lock();
        orphan.take_if(|(other, _)| *other != change);
        is_own || orphan.get_or_insert((change, Instant::now())).1.elapsed() >= aftermath
    }

    /// Whether a result may still follow `change`, which is the last record that has arrived. This does not block, so
    /// the caller must ask again.
    fn may_get_result(&self, provider: &ProviderState, change: Tip) -> bool {
        // In a replay, something is sure to follow a schema change.
        if provider.is_replaying {
            return true;
        }
        let Some(runtime) = provider.standing.runtime() else { return true };
        // Not knowing of the change's primary shows nothing: the view may be missing, or older than the change.
        let Some(epoch) = runtime.known_epoch().filter(|&epoch| epoch > change.id.epoch) else { return true };
        let mut end = self.end.lock();
        let is_last = end.is_at(change.position, epoch);
        if is_last.is_none() && !end.is_being_asked {
            end.is_being_asked = true;
            let shared = self.end.clone();
            let runtime = runtime.clone();
            provider.tasks.spawn(async move {
                let position = runtime.confirm().await;
                let silence = runtime.last_silence(AFTERMATH / 8).await;
                *shared.lock() = LogEnd { position, epoch, silence, is_being_asked: false };
            });
        }
        is_last != Some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_the_log_is_asked_for_again_in_each_epoch() {
        let end = LogEnd { position: Position(8), epoch: Epoch(21), ..LogEnd::default() };
        assert_eq!(end.is_at(Position(8), Epoch(21)), Some(true));
        assert_eq!(end.is_at(Position(7), Epoch(21)), Some(false));
        assert_eq!(end.is_at(Position(7), Epoch(31)), None);
    }

    /// Otherwise a lease that has run out, and the wait after it, take longer than a lease period together.
    #[test]
    fn the_silence_of_a_changes_own_primary_counts_toward_the_wait() {
        let after = |millis| LogEnd {
            silence: Some((Epoch(11), Duration::from_millis(millis))),
            ..LogEnd::default()
        };
        assert_eq!(after(450).aftermath(Epoch(11)), Duration::ZERO);
        assert_eq!(after(100).aftermath(Epoch(11)), Duration::from_millis(300));
        assert_eq!(after(450).aftermath(Epoch(22)), AFTERMATH);
        assert_eq!(LogEnd::default().aftermath(Epoch(11)), AFTERMATH);
    }
}
