//! A commit sequences the transaction, releases its row locks, and only then waits for the log.
//!
//! Nothing is awaited between sequencing and releasing. So a commit that is cancelled has either done
//! nothing or done both, and then only the log decides its outcome.
//!
//! Nothing here calls the log. Sequencing adds the change record to the open batch, and wakes the runtime
//! in [`PrimaryTerm::next_batch`](crate::PrimaryTerm::next_batch). The session sleeps in
//! [`Commit::chosen`] until the runtime comes back with
//! [`PrimaryTerm::chosen`](crate::PrimaryTerm::chosen).

use std::time::Duration;

use synod_types::{Position, TxnId};
use tokio::time::Instant;

use super::{Transaction, TxnMode};
use crate::primary::SequencerGuard;
use crate::{Catalog, Error, Primary, Reservation, Result, SchemaChange};

/// How long a commit waits for the backlog to shrink before it is refused. A healthy log and disk
/// empty the whole backlog in less.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);

/// A transaction that has ended, but may not be acknowledged before [`chosen`](Self::chosen).
#[must_use = "a commit counts only once it is chosen"]
pub struct Commit {
    /// The ID under which it was sequenced; `None` if it had nothing to put in the log.
    pub id: Option<TxnId>,
    /// Its position or, if it wrote nothing, a position that covers everything that it saw.
    pub position: Position,
    /// `None` if there is nothing to wait for.
    primary: Option<Primary>,
    outcome_timeout: Duration,
}

impl Commit {
    /// Waits until it is chosen and visible. [`Error::NotPrimary`] means that it never will be.
    pub async fn chosen(&self) -> Result<()> {
        let Some(primary) = &self.primary else { return Ok(()) };
        match (primary.wait_chosen(self.position, self.outcome_timeout).await, self.id) {
            (Err(Error::Unknown(_)), None) => Err(Error::NotPrimary),
            (Err(Error::Unknown(_)), id) => Err(Error::Unknown(id)),
            (outcome, _) => outcome,
        }
    }
}

impl Transaction {
    /// Sequences its writes and lets go of its locks. An error means that nothing was sequenced.
    ///
    /// It uses up `reservation` if it has writes, even ones that change nothing, so that the ID a
    /// client holds is never reported aborted for a write that was acknowledged.
    pub async fn commit(mut self, reservation: &mut Option<Reservation>) -> Result<Commit> {
        self.require_open()?;
        if reservation.as_ref().is_some_and(Reservation::is_fenced) {
            return Err(Error::Fenced);
        }
        if self.held().is_some_and(|held| held.is_sharing() && !held.changed_tables().is_empty()) {
            return self.commit_shared(reservation).await;
        }
        self.commit_exclusive(reservation).await
    }

    async fn commit_shared(&mut self, reservation: &mut Option<Reservation>) -> Result<Commit> {
        if self.writer()?.is_large() {
            // It would hold the latches for too long, and other threads with them.
            self.stop_sharing().await?;
            return Box::pin(self.commit_exclusive(reservation)).await;
        }
        let (held, mut deadline) = (self.writer()?, None);
        let sequenced = loop {
            if let Some(sequenced) = held.try_sequence_shared(reservation.as_ref()).transpose() {
                break sequenced;
            }
            wait_for_room(held.primary(), &mut deadline).await?;
        };
        self.unlock_and_conclude(sequenced, reservation).await
    }

    async fn commit_exclusive(&mut self, reservation: &mut Option<Reservation>) -> Result<Commit> {
        let Some(held) = self.held().filter(|held| held.has_writes()) else {
            return Ok(self.without_record());
        };
        if held.is_bulky() {
            return Box::pin(self.commit_bulky(reservation)).await;
        }
        let tables = held.changed_tables();
        if tables.is_empty() && reservation.is_none() {
            return Ok(self.without_record());
        }
        let record = held.record();
        let sequenced = with_sequencer(held.primary(), |sequencer| {
            sequencer.sequence_rows(&record, &tables, reservation.as_ref())
        })
        .await;
        drop(tables);
        self.unlock_and_conclude(sequenced, reservation).await
    }

    /// Commits a schema change as a transaction of its own; this one must have no writes.
    ///
    /// It waits for no open transaction. One that has written to a table which is then dropped
    /// fails when it commits; one that only reads it keeps its snapshot.
    pub async fn commit_schema(
        self,
        change: SchemaChange,
        reservation: &mut Option<Reservation>,
    ) -> Result<Commit> {
        self.commit_planned_schema(change, None, reservation).await
    }

    /// The same, for a change that rests on a catalog. A new table fails if that had the table, or gave its database another collation.
    pub async fn commit_planned_schema(
        mut self,
        change: SchemaChange,
        planned_in: Option<&Catalog>,
        reservation: &mut Option<Reservation>,
    ) -> Result<Commit> {
        assert!(!self.has_writes(), "a schema change shares its transaction with no rows");
        let sequenced = with_sequencer(self.writer()?.primary(), |sequencer| {
            sequencer.sequence_schema(&change, planned_in, reservation.as_ref())
        })
        .await;
        self.unlock_and_conclude(sequenced, reservation).await
    }

    /// Releases the row locks. If the transaction was sequenced, the next holder of each sees its writes.
    pub(super) async fn unlock_and_conclude(
        &mut self,
        sequenced: Result<(TxnId, Position)>,
        reservation: &mut Option<Reservation>,
    ) -> Result<Commit> {
        let TxnMode::Writer(held) = &mut self.mode else { unreachable!("only a writer sequences") };
        held.release(sequenced.as_ref().ok().map(|(_, position)| *position));
        match sequenced {
            Ok((id, position)) => {
                *reservation = None;
                Ok(Commit {
                    id: Some(id),
                    position,
                    primary: Some(held.primary().clone()),
                    outcome_timeout: self.outcome_timeout,
                })
            }
            Err(
                error @ (Error::NotPrimary
                | Error::Overloaded
                | Error::DiskFull
                | Error::Disputed
                | Error::Fenced
                | Error::TooLarge),
            ) => Err(error),
            Err(error) => {
                // The error is about the catalog, whose last change may not be chosen yet. The client may
                // hear of it only once that change is.
                self.rests_on = self.rests_on.max(held.primary().catalog_position());
                self.wait_for_dependencies().await.and(Err(error))
            }
        }
    }

    pub(super) fn without_record(&self) -> Commit {
        let seen = self.snapshot_position().unwrap_or_else(|| self.store().position());
        let primary = self.held().map(|held| held.primary().clone());
        Commit { id: None, position: seen.max(self.rests_on), primary, outcome_timeout: self.outcome_timeout }
    }
}

/// Runs `sequence` as soon as the backlog has room.
pub(super) async fn with_sequencer<T>(
    primary: &Primary,
    sequence: impl FnOnce(SequencerGuard<'_>) -> Result<T>,
) -> Result<T> {
    let mut deadline = None;
    loop {
        if let Some(sequencer) = primary.try_lock_sequencer()? {
            return sequence(sequencer);
        }
        wait_for_room(primary, &mut deadline).await?;
    }
}

/// Waits until the backlog has room. The first wait sets the `deadline` for all.
async fn wait_for_room(primary: &Primary, deadline: &mut Option<Instant>) -> Result<()> {
    // The future is boxed, to keep a timer that is rarely needed out of every session's future.
    Box::pin(primary.wait_for_room(*deadline.get_or_insert_with(|| Instant::now() + ROOM_TIMEOUT))).await
}
