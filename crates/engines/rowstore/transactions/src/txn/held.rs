//! The rows that one transaction has locked, and what it has written to them.
//!
//! Nobody else sees a write until it is sequenced, so a rollback only has to release the locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::try_join_all;
use hashbrown::HashMap;
use smallvec::SmallVec;
use synod_types::Position;

use super::sharing::Hold;
use crate::data::Version;
use crate::primary::{Owner, ReleasedRow, Waiter};
use crate::record::RowsRecord;
use crate::{Error, Increment, Key, KeyRange, Primary, Result, Row, Table};

/// The most rows that one transaction may write.
pub const MAX_CHANGED_ROWS: usize = 100_000;

/// The most bytes that one transaction may write, counting each row at the larger of its two images.
pub const MAX_CHANGED_BYTES: usize = 64 << 20;
/// Each row is allowed this much on top of that limit, so that 64 MiB of values fit along with their IDs
/// and lengths.
const SPARE_ROW_BYTES: usize = 32;

/// The most rows that one transaction may lock, since locks cost memory too. It leaves room to lock rows that
/// are only read.
const MAX_LOCKED_ROWS: usize = 4 * MAX_CHANGED_ROWS;
const MAX_LOCKED_BYTES: usize = 4 * MAX_CHANGED_BYTES;

/// The longest key. It is bounded because keys are copied into indexes and queues. MySQL's limit is 3,072
/// bytes, before escaping.
const MAX_KEY_BYTES: usize = 16 << 10;

/// Up to this many locks are searched one by one, which is cheaper than hashing.
const UNINDEXED_ROWS: usize = 16;

/// The most rows that are read ahead. They are searched one by one, and must fit in the memory that a
/// transaction gets without drawing on the budget.
const MAX_READ_AHEAD: usize = 16;

/// Memory is drawn from the primary's budget in steps of this size. The first is free, so that a
/// small transaction is never refused because of large ones, and shares no counter with them.
const CHARGE_STEP_BYTES: usize = 256 << 10;

/// Going through all that a transaction holds takes about a millisecond at this size.
const BULKY_BYTES: usize = 1 << 20;

/// A lock's cost beyond its key and row: here, in the index and in the row table.
const LOCK_OVERHEAD_BYTES: usize = 320;

/// Names a lock within the transaction that took it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lock {
    index: usize,
    /// False if the transaction held it already.
    new: bool,
}

pub(super) struct Held {
    primary: Primary,
    owner: Owner,
    pub rows: Vec<LockedRow>,
    /// The rows before this one are all held for more than adding. `None` stands for all rows.
    pub first_added: Option<usize>,
    /// Empty until there are more than [`UNINDEXED_ROWS`].
    index: HashMap<Key, usize>,
    /// Every table in which it has locked a row.
    tables: SmallVec<[Arc<Table>; 4]>,
    /// What the current statement's writes replaced.
    undo: SmallVec<[(usize, PendingWrite); 2]>,
    read_ahead: Vec<ReadAhead>,
    size: Size,
    pub has_waited: bool,
}

/// `None` for no write; `Some(None)` for a delete.
pub(super) type PendingWrite = Option<Option<Row>>;

pub(super) struct LockedRow {
    pub key: Key,
    table: usize,
    /// What the row was when it was locked.
    pub version: Version,
    pub write: PendingWrite,
    pub hold: Hold,
}

/// A row that was read from the engine without its lock.
struct ReadAhead {
    key: Key,
    version: Version,
    /// How far the engine had been written before the read. A newer version leaves the row table only
    /// once it is written. So while that position is unchanged, a row that is not in the row table is
    /// still as it was read.
    written: Position,
}

#[derive(Default)]
struct Size {
    changed_rows: usize,
    changed_bytes: usize,
    locked_bytes: usize,
    charged_bytes: usize,
}

impl LockedRow {
    /// Its new row, if that differs from the old.
    fn change(&self) -> Option<Option<&Row>> {
        self.write.as_ref().filter(|row| **row != self.version.row).map(Option::as_ref)
    }

    fn changed_bytes(&self) -> usize {
        let larger =
            |row: &Option<Row>| row.as_ref().map_or(0, |row| row.as_bytes().len()).max(self.version.bytes());
        self.write.as_ref().map_or(0, larger)
    }

    fn locked_bytes(&self) -> usize {
        self.key.as_bytes().len() + self.version.bytes()
    }
}

impl Held {
    pub fn new(primary: Primary) -> Self {
        Self {
            owner: primary.new_owner(),
            primary,
            rows: Vec::new(),
            first_added: None,
            index: HashMap::new(),
            tables: SmallVec::new(),
            undo: SmallVec::new(),
            read_ahead: Vec::new(),
            size: Size::default(),
            has_waited: false,
        }
    }

    pub fn primary(&self) -> &Primary {
        &self.primary
    }

    pub async fn read_ahead(&mut self, key: Key) -> Result<()> {
        if self.read_ahead.len() < MAX_READ_AHEAD && !self.primary.rows().holds(&key) {
            let written = self.primary.store().written();
            let version = self.primary.load(&key).await?;
            if version.bytes() <= CHARGE_STEP_BYTES / MAX_READ_AHEAD {
                self.read_ahead.push(ReadAhead { key, version, written });
            }
        }
        Ok(())
    }

    /// Brings rows into the row table, reading them side by side. Each is locked only while it is read, and this waits for
    /// no lock, so it cannot deadlock.
    pub async fn warm(&self, keys: &[Key]) -> Result<()> {
        let (primary, owner) = (&self.primary, self.owner);
        let mut loads = Vec::new();
        for key in keys.iter().filter(|key| !primary.store().engine_rows().rules_out(key)) {
            let Some(claim) = primary.rows().lock_if_absent(key, owner) else { continue };
            loads.push(async move {
                let version = primary.load(key).await?;
                claim.keep();
                let released = ReleasedRow { existed: version.row.is_some(), version };
                primary.rows().release(key, owner, Some(released), primary.store().written());
                Ok(())
            });
        }
        try_join_all(loads).await.map(drop)
    }

    /// Locks a row. Unless `increments` is empty, it is all that will be done to the row.
    pub async fn lock(
        &mut self,
        table: &Arc<Table>,
        key: Key,
        increments: &[Increment],
        timeout: Duration,
    ) -> Result<Lock> {
        if let Some(index) = self.find(&key) {
            if !matches!(self.rows[index].hold, Hold::Exclusive) {
                Box::pin(self.upgrade(index, timeout)).await?;
            }
            return Ok(Lock { index, new: false });
        }
        if self.rows.len() >= MAX_LOCKED_ROWS || self.size.locked_bytes > MAX_LOCKED_BYTES {
            return Err(Error::TooLarge);
        }
        self.charge()?;
        let claim = self.primary.rows().lock(&key, self.waiter(increments), timeout).await;
        if let Err(Error::Deadlock) = claim {
            // Had the rows that it shares been exclusive, they might have kept this cycle from forming.
            self.chill_shared();
        }
        let mut claim = claim?;
        let hold = match increments {
            [] => Hold::Exclusive,
            _ if claim.shared => Hold::Shared(increments.into()),
            _ => Hold::Adding,
        };
        self.has_waited |= claim.waited;
        let ahead = self
            .read_ahead
            .iter()
            .position(|ahead| ahead.key == key)
            .map(|at| self.read_ahead.swap_remove(at));
        let ahead = ahead.filter(|ahead| ahead.written == self.primary.store().written());
        let version = match claim.version.take().or(ahead.map(|ahead| ahead.version)) {
            Some(version) => version,
            None => self.primary.load(&key).await?,
        };
        claim.keep();

        let table = self.tables.iter().position(|known| known.id() == table.id()).unwrap_or_else(|| {
            self.tables.push(table.clone());
            self.tables.len() - 1
        });
        Ok(self.push(LockedRow { key, table, version, write: None, hold }))
    }

    pub fn waiter<'a>(&self, increments: &'a [Increment]) -> Waiter<'a> {
        Waiter { owner: self.owner, work: self.rows.len() + self.size.changed_rows, increments }
    }

    fn push(&mut self, locked: LockedRow) -> Lock {
        if !matches!(locked.hold, Hold::Exclusive) {
            self.first_added.get_or_insert(self.rows.len());
        }
        self.size.locked_bytes += locked.locked_bytes();
        if self.rows.capacity() == 0 {
            self.rows.reserve(UNINDEXED_ROWS / 2);
        }
        self.rows.push(locked);
        if self.rows.len() > UNINDEXED_ROWS || !self.index.is_empty() {
            let unindexed = self.rows.iter().enumerate().skip(self.index.len());
            self.index.extend(unindexed.map(|(index, locked)| (locked.key.clone(), index)));
        }
        Lock { index: self.rows.len() - 1, new: true }
    }

    pub fn unlock(&mut self, lock: Lock) {
        let is_last = lock.new && lock.index + 1 == self.rows.len();
        let is_unused = |locked: &LockedRow| locked.write.is_none() && matches!(locked.hold, Hold::Exclusive);
        if let Some(locked) = self.rows.pop_if(|locked| is_last && is_unused(locked)) {
            self.index.remove(&locked.key);
            self.size.locked_bytes -= locked.locked_bytes();
            self.let_go(locked, None);
        }
    }

    pub fn write(&mut self, lock: Lock, row: Option<Row>) -> Result<()> {
        if self.key(lock).as_bytes().len() > MAX_KEY_BYTES {
            return Err(Error::KeyTooLong);
        }
        if let LockedRow { hold: Hold::Shared(increments), version, write, .. } = &self.rows[lock.index] {
            let sum =
                version.row.as_ref().map(|found| found.plus(increments).expect("escrow keeps guards true"));
            assert!(write.is_none() && row == sum, "a sharer writes only what it has reserved");
        }
        let replaced = self.replace(lock.index, Some(row));
        let Size { changed_rows: rows, changed_bytes: bytes, .. } = self.size;
        let too_large = rows > MAX_CHANGED_ROWS || bytes > MAX_CHANGED_BYTES + rows * SPARE_ROW_BYTES;
        let allowed = if too_large { Err(Error::TooLarge) } else { self.charge() };
        match allowed {
            Ok(()) => self.undo.push((lock.index, replaced)),
            Err(_) => _ = self.replace(lock.index, replaced),
        }
        allowed
    }

    fn replace(&mut self, index: usize, write: PendingWrite) -> PendingWrite {
        let (locked, size) = (&mut self.rows[index], &mut self.size);
        size.changed_bytes -= locked.changed_bytes();
        size.changed_rows -= usize::from(locked.write.is_some());
        let replaced = std::mem::replace(&mut locked.write, write);
        size.changed_bytes += locked.changed_bytes();
        size.changed_rows += usize::from(locked.write.is_some());
        replaced
    }

    /// Replaces both what a row was and what is written to it.
    pub fn reset(&mut self, index: usize, version: Version, write: PendingWrite) {
        self.replace(index, None);
        self.size.locked_bytes += version.bytes();
        self.size.locked_bytes -= std::mem::replace(&mut self.rows[index].version, version).bytes();
        self.replace(index, write);
    }

    /// Whether it holds more than a transaction gets without drawing on the budget.
    pub fn is_large(&self) -> bool {
        self.size.charged_bytes > 0
    }

    /// Draws on the budget for what is held now. A transaction that has the budget to itself may exceed
    /// it, so that the largest size works whatever the memory setting.
    fn charge(&mut self) -> Result<()> {
        let size = &mut self.size;
        let held = size.locked_bytes + size.changed_bytes + self.rows.len() * LOCK_OVERHEAD_BYTES;
        let more = (held - held % CHARGE_STEP_BYTES).saturating_sub(size.charged_bytes);
        if more == 0 {
            return Ok(());
        }
        let budget = self.primary.store().options().open_txn_bytes();
        let draw =
            |total: usize| (total + more <= budget || total == size.charged_bytes).then_some(total + more);
        self.primary.open_bytes().fetch_update(Relaxed, Relaxed, draw).map_err(|_| Error::Overloaded)?;
        size.charged_bytes += more;
        Ok(())
    }

    #[inline]
    pub fn start_statement(&mut self) {
        self.undo.clear();
    }

    pub fn undo_statement(&mut self) {
        while let Some((index, replaced)) = self.undo.pop() {
            self.replace(index, replaced);
        }
    }

    #[inline]
    pub fn key(&self, lock: Lock) -> &Key {
        &self.rows[lock.index].key
    }

    #[inline]
    pub fn version(&self, lock: Lock) -> &Version {
        &self.rows[lock.index].version
    }

    #[inline]
    pub fn row(&self, lock: Lock) -> Option<&Row> {
        let locked = self.rows.get(lock.index)?;
        locked.write.as_ref().unwrap_or(&locked.version.row).as_ref()
    }

    /// What it has written under `key`, if anything.
    pub fn written(&self, key: &Key) -> Option<Option<&Row>> {
        self.rows[self.find(key)?].write.as_ref().map(Option::as_ref)
    }

    pub fn written_in(&self, range: &KeyRange) -> Vec<(Key, Option<Row>)> {
        let within = self.rows.iter().filter(|locked| range.contains(&locked.key));
        within.filter_map(|locked| locked.write.clone().map(|row| (locked.key.clone(), row))).collect()
    }

    pub fn has_writes(&self) -> bool {
        self.size.changed_rows > 0
    }

    /// Whether going through its rows would hold up the other sessions of this thread.
    pub fn is_bulky(&self) -> bool {
        self.size.charged_bytes >= BULKY_BYTES
    }

    /// The tables in which its writes change a row.
    pub fn changed_tables(&self) -> SmallVec<[&Arc<Table>; 4]> {
        let mut changed: SmallVec<[bool; 16]> = smallvec::smallvec![false; self.tables.len()];
        for locked in &self.rows {
            changed[locked.table] = changed[locked.table] || locked.change().is_some();
        }
        self.tables.iter().zip(changed).filter_map(|(table, changed)| changed.then_some(table)).collect()
    }

    pub fn record(&self) -> Vec<u8> {
        let estimate = self.size.locked_bytes + self.size.changed_bytes + 8 * self.size.changed_rows;
        let mut record = RowsRecord::new(estimate);
        for locked in &self.rows {
            if let Some(after) = locked.change() {
                record.push(&self.tables[locked.table], locked.version.row.as_ref(), after);
            }
        }
        record.finish()
    }

    /// Lets go of every row, leaving its writes in them if it was `sequenced`.
    pub fn release(&mut self, sequenced: Option<Position>) {
        let is_bulky = self.is_bulky();
        let charged = std::mem::take(&mut self.size).charged_bytes;
        if charged > 0 {
            self.primary.open_bytes().fetch_sub(charged, Relaxed);
        }
        if is_bulky { self.release_off_thread(sequenced) } else { self.let_go_of_all(sequenced) }
    }

    pub fn let_go_of_all(&mut self, sequenced: Option<Position>) {
        for locked in std::mem::take(&mut self.rows) {
            self.let_go(locked, sequenced);
        }
        self.index.clear();
        self.undo.clear();
    }

    /// Lets go of the rows that it shares, as the first step of a [`release`](Self::release).
    pub fn release_shared(&mut self, sequenced: Position) {
        let mut rows = std::mem::take(&mut self.rows);
        for locked in rows.extract_if(.., |locked| locked.is_shared()) {
            self.let_go(locked, Some(sequenced));
        }
        self.rows = rows;
    }

    fn let_go(&self, locked: LockedRow, sequenced: Option<Position>) {
        let existed = locked.version.row.is_some();
        let version = match sequenced.filter(|_| locked.change().is_some()) {
            Some(position) => Version { position, row: locked.write.flatten() },
            None => locked.version,
        };
        let written = self.primary.store().written();
        self.primary.rows().release(&locked.key, self.owner, Some(ReleasedRow { version, existed }), written);
    }

    fn find(&self, key: &Key) -> Option<usize> {
        if self.index.is_empty() {
            self.rows.iter().position(|locked| locked.key == *key)
        } else {
            self.index.get(key).copied()
        }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.release(None);
    }
}
