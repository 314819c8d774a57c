//! A transaction's side of the hot rows that it shares with other adders.
//!
//! The transaction treats a shared row like any other: it sees the row as it found it, and writes the sum.
//! That write is only provisional. It is *rebased* on the newest version when the transaction commits, or
//! when it *upgrades* its share to an exclusive lock.
//!
//! Locks on whole keys are two-phase, so among them sharing changes no outcome. But applications also
//! update a row in order to keep others out while they read a snapshot or search a range. So a transaction
//! upgrades every share before it does either, and those reads see what they would have seen without
//! sharing.

use std::time::Duration;

use synod_types::{Position, TxnId};

use super::held::{Held, LockedRow};
use crate::data::Version;
use crate::{Error, Increment, Reservation, Result};

/// How a transaction holds a row.
pub(super) enum Hold {
    Exclusive,
    /// Exclusively, but so far only to add to it. The row is told if that changes, so that it learns what
    /// sharing would cost before it is ever shared.
    Adding,
    Shared(Box<[Increment]>),
}

impl LockedRow {
    pub(super) fn is_shared(&self) -> bool {
        matches!(self.hold, Hold::Shared(_))
    }
}

impl Held {
    /// The rows that it may hold only to add to them.
    fn added(&self) -> &[LockedRow] {
        self.first_added.and_then(|first| self.rows.get(first..)).unwrap_or_default()
    }

    pub fn is_sharing(&self) -> bool {
        self.added().iter().any(LockedRow::is_shared)
    }

    /// Keeps the rows that it shares from being shared for a while.
    pub(super) fn chill_shared(&self) {
        for locked in self.added().iter().filter(|locked| locked.is_shared()) {
            self.primary().rows().chill(&locked.key);
        }
    }

    /// Holds every row exclusively from now on. Returns the newest position among those that it added to.
    pub async fn upgrade_all(&mut self, timeout: Duration) -> Result<Position> {
        self.chill_shared();
        let mut newest = Position(0);
        for index in self.first_added.unwrap_or(usize::MAX)..self.rows.len() {
            self.upgrade(index, timeout).await?;
            newest = newest.max(self.rows[index].version.position);
        }
        self.first_added = None;
        Ok(newest)
    }

    /// Holds a row exclusively from now on, which waits for its other sharers to end. It keeps its share
    /// meanwhile, and also if the wait fails.
    pub(super) async fn upgrade(&mut self, index: usize, timeout: Duration) -> Result<()> {
        let (rows, locked) = (self.primary().rows(), &self.rows[index]);
        if !matches!(locked.hold, Hold::Exclusive) {
            rows.chill(&locked.key);
        }
        if locked.is_shared() {
            let mut claim = rows.lock(&locked.key, self.waiter(&[]), timeout).await?;
            let newest = claim.version.take();
            claim.keep();
            self.rebase(index, newest)?;
        }
        self.rows[index].hold = Hold::Exclusive;
        Ok(())
    }

    /// Sequences a transaction that shares rows, and releases those. Gives `None` if the backlog has no room.
    pub fn try_sequence_shared(
        &mut self,
        reservation: Option<&Reservation>,
    ) -> Result<Option<(TxnId, Position)>> {
        let primary = self.primary().clone();
        let shared = self.added().iter().filter(|locked| locked.is_shared());
        let _latches = primary.rows().latch(shared.map(|locked| &locked.key));
        for index in 0..self.rows.len() {
            if self.rows[index].is_shared() {
                self.rebase(index, primary.rows().version(&self.rows[index].key))?;
            }
        }
        let tables = self.changed_tables();
        let record = self.record();
        let Some(sequencer) = primary.try_lock_sequencer()? else { return Ok(None) };
        let (id, position) = sequencer.sequence_rows(&record, &tables, reservation)?;
        drop(tables);
        self.release_shared(position);
        Ok(Some((id, position)))
    }

    /// Makes a shared row's write again, on the `newest` version that the row table has just given.
    fn rebase(&mut self, index: usize, newest: Option<Version>) -> Result<()> {
        // A deposed primary's row table is emptied, and what it gives after that means nothing.
        self.primary().require_live()?;
        let (Some(newest), Hold::Shared(increments)) = (newest, &self.rows[index].hold) else {
            return Err(Error::NotPrimary);
        };
        let row = newest.row.as_ref().expect("nobody deletes a row that is shared");
        let write = self.rows[index]
            .write
            .as_ref()
            .map(|_| Some(row.plus(increments).expect("escrow keeps guards true")));
        self.reset(index, newest, write);
        Ok(())
    }
}
