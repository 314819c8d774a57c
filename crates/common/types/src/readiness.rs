//! How long a member would need before it could take writes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Position;

/// How near a store is to taking over. A log node measures it, and elections, pacing, status and the alerts all
/// go by that one measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// How long ago the oldest transaction that it has yet to apply was chosen. Had the primary failed just
    /// then, writes would still be waiting for this store.
    pub lag: Duration,
    /// Its member votes, it would take the lease, and its lag is under a lease period.
    pub is_ready: bool,
}

/// What the replica is doing for which a primary must slow down, because none keeps up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// It advances.
    Applying {
        /// How far it has applied.
        applied: Position,
        /// The mean size of the transactions that it is applying now.
        txn_bytes: u64,
    },
    /// It seems to be in the middle of one long transaction or of a pause, so its speed cannot be seen.
    Busy,
}

impl Pace {
    /// How far the replica has applied, if it advances.
    pub fn applied(self) -> Option<Position> {
        match self {
            Self::Applying { applied, .. } => Some(applied),
            Self::Busy => None,
        }
    }
}
