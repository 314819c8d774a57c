//! Sends a long record ahead of its commit, in [`Part`]s, so that other commits pass in between.
//!
//! Parts give way to those commits. Only one is unchosen at a time, which bounds what a commit can find
//! in front of it on the network and on the disks, and they leave most of the backlog, and half of
//! what a filling disk allows, to the others.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use synod_types::{MAX_TXN_BYTES, Position, TxnId};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Primary, Reservation, SequencerGuard};
use crate::record::Part;
use crate::{Error, Result, Table};

/// A part takes 2 ms on a link of 1 Gbit/s.
const PART_BYTES: usize = 256 << 10;

/// The least time between parts. Unpaced, they would take all the bandwidth of a disk, since each is written
/// to the log, the binlog and the engine.
const PART_SPACING: Duration = Duration::from_millis(2);

/// Parts wait while the backlog holds more than its bound divided by this.
const BACKLOG_SHARE: usize = 4;

/// How long a part waits for the backlog to shrink. The engine may be writing another large transaction.
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);

/// A record whose parts are sequenced. Dropping it before its commit abandons them.
pub(crate) struct SentAhead {
    primary: Primary,
    record: Bytes,
    first: Position,
    is_committed: bool,
}

impl SentAhead {
    /// Sequences all the parts of `record`. This commits nothing.
    pub async fn send(primary: &Primary, record: Bytes) -> Result<Self> {
        if record.len() > MAX_TXN_BYTES {
            return Err(Error::TooLarge);
        }
        primary.open_sequencer()?.throttle.require_room(record.len())?;
        let first = primary.sequence_part(Part::Begin { length: record.len() }).await?;
        let sent = Self { primary: primary.clone(), record, first, is_committed: false };
        for bytes in sent.record.chunks(PART_BYTES) {
            let next = Instant::now() + PART_SPACING;
            let position = primary.sequence_part(Part::Bytes { first, bytes }).await?;
            if !primary.0.chosen.reach(position).await {
                return Err(Error::NotPrimary);
            }
            sleep_until(next).await;
        }
        Ok(sent)
    }

    /// Sequences the commit, as [`SequencerGuard::sequence_rows`] would have sequenced the whole record.
    pub fn commit(
        &mut self,
        mut guard: SequencerGuard<'_>,
        tables: &[&Arc<Table>],
        reservation: Option<&Reservation>,
    ) -> Result<(TxnId, Position)> {
        tables.iter().try_for_each(|table| guard.sequencer.catalog.require(table))?;
        let sequenced = guard.push(&Part::Commit { first: self.first }.encode(), tables, reservation)?;
        guard.sequencer.attach(self.record.clone());
        guard.finish();
        self.is_committed = true;
        Ok(sequenced)
    }
}

impl Drop for SentAhead {
    fn drop(&mut self) {
        // If the primary is deposed, the stores drop the parts when they see the next epoch.
        if !self.is_committed
            && let Ok(sequencer) = self.primary.open_sequencer()
        {
            let mut guard = SequencerGuard { primary: &self.primary, sequencer };
            _ = guard.push(&Part::Abandon { first: self.first }.encode(), &[], None);
            guard.finish();
        }
    }
}

impl Primary {
    async fn sequence_part(&self, part: Part<'_>) -> Result<Position> {
        let (payload, deadline) = (part.encode(), Instant::now() + ROOM_TIMEOUT);
        loop {
            let room = self.store().room().notified();
            let obstacle = {
                let mut guard = SequencerGuard { primary: self, sequencer: self.open_sequencer()? };
                let Some(obstacle) = guard.obstacle_to_parts() else {
                    guard.sequencer.throttle.admit(payload.len())?;
                    let (_, position) = guard.push(&payload, &[], None)?;
                    guard.finish();
                    return Ok(position);
                };
                obstacle
            };
            timeout_at(deadline, room).await.map_err(|_| obstacle)?;
        }
    }
}

impl SequencerGuard<'_> {
    /// Why a part has to wait, as the error that its transaction gets if it waits too long.
    fn obstacle_to_parts(&self) -> Option<Error> {
        if self.sequencer.throttle.is_holding_back_parts() {
            return Some(Error::DiskFull);
        }
        let store = self.primary.store();
        let left_to_others = store.options().backlog_bytes() / BACKLOG_SHARE * (BACKLOG_SHARE - 1);
        (!store.has_room(self.sequencer.unchosen_bytes() + left_to_others)).then_some(Error::Overloaded)
    }
}
