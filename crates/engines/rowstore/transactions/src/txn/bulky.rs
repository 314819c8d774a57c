//! Commits a transaction that is so large that each step would hold up others.
//!
//! Its record is written, and its locks are released, on another thread. A long record goes to the log in
//! parts. The locks are held until the commit after those parts is sequenced, so to other transactions
//! nothing differs from a small one that was slow to say COMMIT.

use std::sync::Arc;

use synod_types::Position;
use tokio::runtime::Handle;

use super::commit::with_sequencer;
use super::held::Held;
use super::{Commit, Transaction};
use crate::primary::SentAhead;
use crate::{Error, Reservation, Result, Table};

/// The longest record that goes to the log in one piece.
const MAX_WHOLE_BYTES: usize = 1 << 20;

impl Transaction {
    pub(super) async fn commit_bulky(&mut self, reservation: &mut Option<Reservation>) -> Result<Commit> {
        let held = self.writer()?;
        let (tables, record) = held.record_off_thread().await?;
        if tables.is_empty() && reservation.is_none() {
            return Ok(self.without_record());
        }
        let (primary, reserved) = (held.primary(), reservation.as_ref());
        let tables: Vec<_> = tables.iter().collect();
        let sequenced = if record.len() <= MAX_WHOLE_BYTES {
            with_sequencer(primary, |sequencer| sequencer.sequence_rows(&record, &tables, reserved)).await
        } else {
            let mut sent = SentAhead::send(primary, record.into()).await?;
            with_sequencer(primary, |sequencer| sent.commit(sequencer, &tables, reserved)).await
        };
        self.unlock_and_conclude(sequenced, reservation).await
    }
}

impl Held {
    /// The tables that it changes, and its record. If this is cancelled, the transaction is rolled back.
    async fn record_off_thread(&mut self) -> Result<(Vec<Arc<Table>>, Vec<u8>)> {
        let held = self.take();
        let write = move || (held.changed_tables().into_iter().cloned().collect(), held.record(), held);
        let (tables, record, held) = tokio::task::spawn_blocking(write).await.map_err(|_| Error::Closed)?;
        *self = held;
        Ok((tables, record))
    }

    /// Lets go of every row soon. Until then they stay locked, so the next to want one has to wait, even
    /// if it is the same session.
    pub(super) fn release_off_thread(&mut self, sequenced: Option<Position>) {
        let release = Release { held: self.take(), sequenced };
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn_blocking(|| drop(release));
        }
    }

    fn take(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.primary().clone()))
    }
}

/// Releases when it is dropped, so that this happens even if no other thread will run it.
struct Release {
    held: Held,
    sequenced: Option<Position>,
}

impl Drop for Release {
    fn drop(&mut self) {
        self.held.let_go_of_all(self.sequenced);
    }
}
