//! Row changes, as a change record holds them.
//!
//! ```text
//! change  = head [table] row [old*]       `old` only in an update
//! head    = varint: the row's length, whether `table` follows, and the operation
//! table   = ID, then the key's columns    given whenever the table differs from the last change's
//! row     = the row after the change, or before a delete
//! old     = varint: unchanged columns to skip, and whether more follow; then one column's old value
//! ```
//!
//! Nothing is said twice: the key is made from the row, and the row before an update from the row after
//! it. A key appears at most once in a record.

use smallvec::SmallVec;

use super::{ChangeRecord, ROWS, VERSION};
use crate::data::{Field, varint};
use crate::{Key, Row, Table, TableId};

const INSERT: u128 = 0;
const UPDATE: u128 = 1;
const DELETE: u128 = 2;
const OPERATION: u128 = 3;
const NEW_TABLE: u128 = 4;
const LENGTH_SHIFT: u32 = 3;

/// What one transaction did to one row.
pub(crate) struct Change<'a> {
    pub table: TableId,
    pub key: Key,
    operation: u128,
    row: &'a [u8],
    old_values: &'a [u8],
}

impl<'a> Change<'a> {
    pub fn after(&self) -> Option<&'a [u8]> {
        (self.operation != DELETE).then_some(self.row)
    }

    pub fn before(&self) -> Option<Row> {
        if self.operation == INSERT {
            return None;
        }
        let mut columns: Vec<_> = Field::split(self.row).collect();
        let (mut rest, mut next) = (self.old_values, 0_usize);
        while let Some(OldValue { skipped, value, .. }) = OldValue::take(&mut rest) {
            let Some(column) = columns.get_mut(next.saturating_add(skipped)) else { break };
            *column = value;
            next += skipped + 1;
        }
        Some(Row::from_bytes(&columns.concat()))
    }
}

struct OldValue<'a> {
    skipped: usize,
    value: &'a [u8],
    is_last: bool,
}

impl<'a> OldValue<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let head = varint::take(rest)?;
        let value = Field::take_encoded(rest)?;
        Some(Self { skipped: usize::try_from(head >> 1).ok()?, value, is_last: head & 1 == 0 })
    }
}

/// Reads the changes of a record. If that is malformed, it stops early.
#[derive(Clone)]
pub(crate) struct Changes<'a> {
    rest: &'a [u8],
    table: Option<TableId>,
    key_columns: SmallVec<[usize; 4]>,
}

impl<'a> Changes<'a> {
    pub(super) fn new(body: &'a [u8]) -> Self {
        Self { rest: body, table: None, key_columns: SmallVec::new() }
    }

    /// The row changes of a record that is known to be well formed; none for a record of another kind.
    pub fn of(payload: &'a [u8]) -> Self {
        match ChangeRecord::decode(payload) {
            Ok(ChangeRecord::Rows(changes)) => changes,
            _ => Self::new(&[]),
        }
    }

    /// Whether iterating would reach the end.
    pub fn is_whole(&self) -> bool {
        let mut changes = self.clone();
        changes.by_ref().for_each(drop);
        changes.rest.is_empty()
    }

    fn take_table(&mut self, rest: &mut &[u8]) -> Option<()> {
        self.table = Some(TableId(varint::take(rest)?.try_into().ok()?));
        let head = varint::take(rest)?;
        let (count, are_listed) = (u16::try_from(head >> 1).ok()?, head & 1 == 1);
        let column = |at: u16| if are_listed { varint::take(rest)?.try_into().ok() } else { Some(at.into()) };
        self.key_columns = (0..count).map(column).collect::<Option<_>>()?;
        Some(())
    }
}

impl<'a> Iterator for Changes<'a> {
    type Item = Change<'a>;

    fn next(&mut self) -> Option<Change<'a>> {
        let mut rest = self.rest;
        let head = varint::take(&mut rest)?;
        if head & NEW_TABLE != 0 {
            self.take_table(&mut rest)?;
        }
        let (table, operation) = (self.table?, head & OPERATION);
        let row = varint::take_exactly(&mut rest, head >> LENGTH_SHIFT).filter(|row| !row.is_empty())?;
        let key = Key::of_row(table, &self.key_columns, row)?;
        let after_row = rest;
        match operation {
            INSERT | DELETE => {}
            UPDATE => while !OldValue::take(&mut rest)?.is_last {},
            _ => return None,
        }
        self.rest = rest;
        Some(Change { table, key, operation, row, old_values: &after_row[..after_row.len() - rest.len()] })
    }
}

/// Writes a record of row changes.
pub(crate) struct RowsRecord {
    out: Vec<u8>,
    table: Option<TableId>,
}

impl RowsRecord {
    /// Starts one with room for `change_bytes` of changes.
    pub fn new(change_bytes: usize) -> Self {
        let mut out = Vec::with_capacity(2 + change_bytes);
        out.extend_from_slice(&[VERSION, ROWS]);
        Self { out, table: None }
    }

    /// Adds a change, whose two images must differ and have the same key.
    pub fn push(&mut self, table: &Table, before: Option<&Row>, after: Option<&Row>) {
        let (operation, row) = match (before, after) {
            (None, Some(after)) => (INSERT, after.as_bytes()),
            (Some(_), Some(after)) => (UPDATE, after.as_bytes()),
            (Some(before), None) => (DELETE, before.as_bytes()),
            (None, None) => unreachable!("a change has a row"),
        };
        let is_new_table = self.table.replace(table.id()) != Some(table.id());
        let flag = if is_new_table { NEW_TABLE } else { 0 };
        varint::put(&mut self.out, (row.len() as u128) << LENGTH_SHIFT | flag | operation);
        if is_new_table {
            self.put_table(table);
        }
        self.out.extend_from_slice(row);
        if let (Some(before), UPDATE) = (before, operation) {
            self.put_old_values(before.as_bytes(), row);
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.out
    }

    /// Most keys are the table's first columns, and then their count says it all.
    fn put_table(&mut self, table: &Table) {
        let must_list = !table.key.iter().copied().eq(0..table.key.len());
        varint::put(&mut self.out, table.id().0.into());
        varint::put(&mut self.out, (table.key.len() as u128) << 1 | u128::from(must_list));
        if must_list {
            table.key.iter().for_each(|&column| varint::put(&mut self.out, column as u128));
        }
    }

    fn put_old_values(&mut self, before: &[u8], after: &[u8]) {
        let (mut skipped, mut last_head) = (0, None);
        for (old, new) in Field::split(before).zip(Field::split(after)) {
            if old == new {
                skipped += 1;
                continue;
            }
            last_head = Some(self.out.len());
            varint::put(&mut self.out, std::mem::take(&mut skipped) << 1 | 1);
            self.out.extend_from_slice(old);
        }
        self.out[last_head.expect("an update changes a column")] &= !1;
    }
}
