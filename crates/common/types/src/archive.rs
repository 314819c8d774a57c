//! What a cluster knows of its archives.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Added;
use crate::{Position, Timestamp};

/// The state of one place that holds backups and a copy of the log, as `synod backup` last reported it.
///
/// It is part of the [`Membership`](crate::Membership), so every log node knows it, and it outlasts
/// failovers, restarts and the archiver itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveState {
    /// The log after this position is kept for the archive, up to the retention budget. It is `None` if the
    /// place only receives backups.
    pub archived: Option<Position>,
    /// The archive lacks no transaction that was committed before this time.
    pub current_at: Timestamp,
    /// When its newest whole backup was begun.
    pub backed_up_at: Option<Timestamp>,
    /// The log was trimmed before it was archived, and no backup has been taken since.
    pub has_gap: bool,
    /// How many void records its catalog lists.
    #[serde(default, with = "Added::<360, 3>")]
    pub voids: u32,
}

impl ArchiveState {
    /// The most archives that a cluster keeps track of. They travel in every membership, view and election.
    pub const MAX_ARCHIVES: usize = 8;
    /// The longest name of a place, for the same reason.
    pub const MAX_PLACE_BYTES: usize = 512;

    /// How long the oldest transaction that it lacks may have been waiting, in a log that ends at `chosen`.
    pub fn lag(&self, chosen: Position, now: Timestamp) -> Option<Duration> {
        Some(if self.archived? < chosen { now.since(self.current_at) } else { Duration::ZERO })
    }
}
