//! What a store does when its engine [cannot replay](Fault::Stalled) what is chosen.
//!
//! All members replay the same records, often with the same settings, so they tend to fail together. The rows are therefore
//! blamed only if they fail again and again where a peer's have not.

use std::time::Duration;

use synod_types::Position;
use tokio::time::timeout;

use super::{Carryover, Supervisor};
use crate::{Engine, Role, admin};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const TRIES_BEFORE_BLAME: u32 = 4;

/// The failures since the rows last got any further.
#[derive(Default)]
pub(super) struct Stalls {
    position: Position,
    count: u32,
}

impl Stalls {
    /// Counts a failure of rows that have reached `position`, and gives the pause before the next try.
    pub fn count(&mut self, position: Position) -> Duration {
        if position != self.position {
            *self = Self { position, count: 0 };
        }
        self.count = self.count.saturating_add(1);
        FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.count - 1)).min(LONGEST_PAUSE)
    }
}

impl<E: Engine> Supervisor<E> {
    /// Whether the rows keep failing, while a serving peer has applied all that is chosen.
    pub(super) async fn stalls_alone(&self, carryover: &mut Carryover) -> bool {
        let Stalls { position, count } = carryover.stalls;
        if count < TRIES_BEFORE_BLAME {
            return false;
        }
        // The record on which they fail can lie anywhere up to there.
        let Ok(Ok(log)) = timeout(self.config.lease, self.log.status()).await else { return false };
        let position = position.max(log.chosen);
        for (id, addresses) in self.peers(carryover) {
            let status =
                timeout(self.config.lease, admin::status(&self.credentials, &addresses.store, id)).await;
            if matches!(status, Ok(Ok(peer)) if peer.role != Role::Recovering && peer.applied >= position) {
                return true;
            }
        }
        false
    }
}
