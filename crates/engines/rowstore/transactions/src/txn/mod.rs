//! Transactions, as a session sees them.
//!
//! Plain reads see one snapshot, taken at the first of them, under the transaction's own writes.
//! Locks see a row's newest version, chosen or not. Writing a row that changed after the snapshot
//! fails, so no update is lost. Gaps are not locked, so write skew and phantoms are possible, as
//! in any snapshot isolation, unless the rows that a decision rests on are locked.

mod bulky;
mod commit;
mod held;
mod sharing;

use std::sync::Arc;
use std::time::Duration;

use synod_types::Position;

pub use commit::Commit;
use held::Held;
pub use held::{Lock, MAX_CHANGED_BYTES, MAX_CHANGED_ROWS};

use crate::chosen::Layer;
use crate::{
    Direction, Error, Increment, Key, KeyRange, Primary, Result, Row, Scan, Snapshot, Store, Table, TableId,
};

/// An open transaction. Dropping it rolls it back, and nothing else does: what an error means for
/// the transaction is the caller's decision.
///
/// Before a client is shown anything that the transaction learned through a lock (a row, a count
/// of zero, an error), call [`wait_for_dependencies`](Self::wait_for_dependencies).
pub struct Transaction {
    mode: TxnMode,
    snapshot: Option<Snapshot>,
    /// The last table that was found to exist, and the position of the catalog that had it.
    found_table: Option<(TableId, Position)>,
    rests_on: Position,
    lock_timeout: Duration,
    outcome_timeout: Duration,
}

/// All rows as of one sequenced position, chosen or not.
pub struct Newest {
    snapshot: Snapshot,
    unchosen: Vec<Arc<Layer>>,
}

#[expect(clippy::large_enum_variant, reason = "boxing would cost every commit an allocation")]
enum TxnMode {
    Reader(Store),
    Writer(Held),
}

impl Store {
    /// Begins a transaction that can only read.
    pub fn begin(&self) -> Transaction {
        Transaction::new(TxnMode::Reader(self.clone()))
    }
}

impl Primary {
    /// Begins a transaction.
    pub fn begin(&self) -> Transaction {
        Transaction::new(TxnMode::Writer(Held::new(self.clone())))
    }
}

impl Transaction {
    fn new(mode: TxnMode) -> Self {
        let wait = Duration::from_secs(5);
        let rests_on = Position(0);
        Self { mode, snapshot: None, found_table: None, rests_on, lock_timeout: wait, outcome_timeout: wait }
    }

    /// Sets how long to wait for each row lock. The default is 5 s.
    pub fn set_lock_timeout(&mut self, timeout: Duration) {
        self.lock_timeout = timeout;
    }

    /// Sets how long to wait for a commit's outcome once the primary is deposed. The default is 5 s.
    pub fn set_outcome_timeout(&mut self, outcome_timeout: Duration) {
        self.outcome_timeout = outcome_timeout;
    }

    /// The highest position, chosen or not, whose effects it may have seen through a lock.
    pub fn rests_on(&self) -> Position {
        self.rests_on
    }

    /// Waits until the transactions whose unchosen rows it has seen are chosen: see
    /// [`rests_on`](Self::rests_on).
    pub async fn wait_for_dependencies(&self) -> Result<()> {
        match &self.mode {
            TxnMode::Reader(_) => Ok(()),
            // Whether or not the transactions that it saw were chosen, this one is not committed.
            TxnMode::Writer(held) => held
                .primary()
                .wait_chosen(self.rests_on, self.outcome_timeout)
                .await
                .map_err(|_| Error::NotPrimary),
        }
    }

    /// Takes the snapshot, if that has not happened yet, and returns its position.
    pub async fn snapshot(&mut self) -> Result<Position> {
        self.view().await.map(Snapshot::position)
    }

    /// The snapshot's position, if it has been taken.
    pub fn snapshot_position(&self) -> Option<Position> {
        self.snapshot.as_ref().map(Snapshot::position)
    }

    /// Reads a row without locking it.
    pub async fn get(&mut self, table: &Table, key: &Key) -> Result<Option<Row>> {
        self.view().await?.catalog().require(table)?;
        if let Some(own) = self.held().and_then(|held| held.written(key)) {
            return Ok(own.cloned());
        }
        Ok(self.view().await?.get(key).await?.row)
    }

    /// Reads a range without locking it.
    pub async fn scan(&mut self, table: &Table, range: KeyRange, direction: Direction) -> Result<Scan> {
        let snapshot = self.view().await?.clone();
        snapshot.catalog().require(table)?;
        let own = self.held().map(|held| held.written_in(&range)).unwrap_or_default();
        Ok(Scan::new(snapshot, Vec::new(), own, range, direction))
    }

    /// The state after all that is sequenced, in which to look for rows of `table` to lock.
    pub async fn newest(&mut self, table: &Table) -> Result<Newest> {
        self.stop_sharing().await?;
        let (snapshot, unchosen) = self.writer()?.primary().newest()?;
        self.require_table(table)?;
        // Even a row that is not found may rest on an unchosen delete.
        if let Some(last) = unchosen.last() {
            self.rests_on = self.rests_on.max(last.through());
        }
        Ok(Newest { snapshot, unchosen })
    }

    /// Finds the rows of a range that a write should consider. They are not locked, so lock each
    /// one and judge it by [`row`](Self::row). If that differs from what the scan gave, another
    /// transaction came in between, and any rows that it inserted are missing from `newest`.
    pub fn scan_newest(&self, newest: &Newest, range: KeyRange, direction: Direction) -> Scan {
        let own = self.held().map(|held| held.written_in(&range)).unwrap_or_default();
        Scan::new(newest.snapshot.clone(), newest.unchosen.clone(), own, range, direction)
    }

    /// Reads a row that it is going to lock, so that it need not do so while holding a lock that
    /// others want. This changes no answer.
    pub async fn read_ahead(&mut self, key: Key) -> Result<()> {
        self.writer()?.read_ahead(key).await
    }

    /// Brings rows that it is going to lock into memory, all at once. This changes no answer, and is worth its cost only
    /// while the store [`is_cold`](crate::Store::is_cold).
    pub async fn warm(&mut self, keys: &[Key]) -> Result<()> {
        self.writer()?.warm(keys).await
    }

    /// Whether it has had to wait for any lock.
    pub fn has_waited(&self) -> bool {
        self.held().is_some_and(|held| held.has_waited)
    }

    /// Locks a key, whether or not it has a row, until the transaction is sequenced or rolled back.
    pub fn lock(&mut self, table: &Arc<Table>, key: Key) -> impl Future<Output = Result<Lock>> {
        self.lock_to_add(table, key, &[])
    }

    /// Locks a key whose row it is going to change by exactly `increments`, or not at all. If the row is
    /// hot, others that only add to it may hold it too, and its numbers may change before this commits. So
    /// nothing may be concluded from them, except that the guards of `increments` hold.
    ///
    /// Locking the key again, reading a snapshot or searching a range first waits for those others to end.
    pub async fn lock_to_add(
        &mut self,
        table: &Arc<Table>,
        key: Key,
        increments: &[Increment],
    ) -> Result<Lock> {
        // Once there is a snapshot, any other change to the row is a conflict.
        let increments = if self.snapshot.is_some() { &[] } else { increments };
        let timeout = self.lock_timeout;
        let lock = self.writer()?.lock(table, key, increments, timeout).await?;
        // Both checks must follow the read. Meanwhile the table may have been dropped and its rows
        // deleted from the engine, or the primary deposed and its row table emptied.
        let position = self.writer()?.version(lock).position;
        if let Err(error) = self.require_table(table) {
            self.unlock(lock);
            return Err(error);
        }
        self.rests_on = self.rests_on.max(position);
        Ok(lock)
    }

    /// A locked key's row: the transaction's own, or else the newest.
    #[inline]
    pub fn row(&self, lock: Lock) -> Option<&Row> {
        self.held()?.row(lock)
    }

    /// Lets go of the last lock taken, if that is `lock` and its row has not been written.
    pub fn unlock(&mut self, lock: Lock) {
        if let TxnMode::Writer(held) = &mut self.mode {
            held.unlock(lock);
        }
    }

    /// Deletes a locked key's row, or replaces it with one of the same key. Writing what is there already
    /// changes nothing in the log, but is checked for a conflict like any write.
    pub fn write(&mut self, lock: Lock, row: Option<Row>) -> Result<()> {
        self.ensure_unchanged(lock)?;
        self.writer()?.write(lock, row)
    }

    /// Fails with [`Error::Conflict`] if a locked key's row changed after the snapshot.
    pub fn ensure_unchanged(&mut self, lock: Lock) -> Result<()> {
        self.writer()?;
        let (Some(snapshot), Some(held)) = (&self.snapshot, self.held()) else { return Ok(()) };
        let changed = match held.version(lock).position {
            // The engine does not remember when a row was deleted, but the snapshot would show it.
            Position(0) => snapshot.get_blocking(held.key(lock))?.row.is_some(),
            position => position > snapshot.position(),
        };
        if changed { Err(Error::Conflict) } else { Ok(()) }
    }

    /// Whether it has written anything that has not been undone.
    pub fn has_writes(&self) -> bool {
        self.held().is_some_and(Held::has_writes)
    }

    /// Marks the point that [`undo_statement`](Self::undo_statement) goes back to.
    #[inline]
    pub fn start_statement(&mut self) {
        if let TxnMode::Writer(held) = &mut self.mode {
            held.start_statement();
        }
    }

    /// Undoes the writes since [`start_statement`](Self::start_statement). Their locks stay.
    pub fn undo_statement(&mut self) {
        if let TxnMode::Writer(held) = &mut self.mode {
            held.undo_statement();
        }
    }

    async fn view(&mut self) -> Result<&Snapshot> {
        self.require_open()?;
        let snapshot = match self.snapshot.take() {
            Some(snapshot) => snapshot,
            None => {
                self.stop_sharing().await?;
                // An earlier snapshot would show half of a transaction whose rows this one locked.
                self.wait_for_dependencies().await?;
                self.store().snapshot()
            }
        };
        Ok(self.snapshot.insert(snapshot))
    }

    /// Waits until it holds all its rows exclusively.
    async fn stop_sharing(&mut self) -> Result<()> {
        if let TxnMode::Writer(held) = &mut self.mode
            && held.first_added.is_some()
        {
            self.rests_on = self.rests_on.max(Box::pin(held.upgrade_all(self.lock_timeout)).await?);
        }
        Ok(())
    }

    fn store(&self) -> &Store {
        match &self.mode {
            TxnMode::Reader(store) => store,
            TxnMode::Writer(held) => held.primary().store(),
        }
    }

    fn held(&self) -> Option<&Held> {
        match &self.mode {
            TxnMode::Reader(_) => None,
            TxnMode::Writer(held) => Some(held),
        }
    }

    #[inline]
    fn writer(&mut self) -> Result<&mut Held> {
        self.require_open()?;
        match &mut self.mode {
            TxnMode::Reader(_) => Err(Error::NotPrimary),
            TxnMode::Writer(held) => Ok(held),
        }
    }

    fn require_open(&self) -> Result<()> {
        self.held().map_or(Ok(()), |held| held.primary().require_live())
    }

    /// Checks that `table` exists after all that is sequenced.
    fn require_table(&mut self, table: &Table) -> Result<()> {
        let TxnMode::Writer(held) = &self.mode else { return Err(Error::NotPrimary) };
        let primary = held.primary();
        if self.found_table == Some((table.id(), primary.catalog_position())) {
            return Ok(());
        }
        let (position, found) = primary.require_table(table);
        match found {
            Ok(()) => self.found_table = Some((table.id(), position)),
            Err(_) => self.rests_on = self.rests_on.max(position),
        }
        found
    }
}
