//! Finds the rows that a statement wants, in the order that it wants them.

use std::cmp::Ordering;
use std::sync::Arc;

use synod_transactions::{Direction, Row, Scan, Table, Transaction, Value as Stored};
use tokio::task::coop::consume_budget;

use super::Output;
use crate::error::{Error, Result};
use crate::limits::{Charge, work};
use crate::plan::{KeySpan, RowSelection, Scope, SeekPlan, Select, order_of_like};
use crate::{Sink, Value};

/// Orders other than the key's own are sorted in memory, in one go. This keeps that to some tens
/// of milliseconds; more is error 1038.
const MAX_SORTED_BYTES: usize = 32 << 20;

/// Feeds `output` the matching rows of the transaction's snapshot.
pub async fn read_rows(
    txn: &mut Transaction,
    table: &Arc<Table>,
    select: &Select<'_>,
    scope: Scope<'_>,
    output: &mut Output<'_, impl Sink>,
) -> Result<()> {
    let (seek, _charge) = work::build(|| SeekPlan::new(table, &select.rows, scope)).await?;
    let mut sorter = (!seek.ordered && !select.aggregated).then(|| Sorter::new(&select.rows));
    let first_decides = select.aggregated && seek.ordered && !select.rows.order.is_empty();
    let (mut cursor, mut values) = (Cursor::new(table, seek), Vec::new());
    while !output.is_complete()
        && let Some(row) = cursor.next(txn).await?
    {
        if !matches(&row, select.width, &select.rows, scope, &mut values).await? {
            continue;
        }
        match &mut sorter {
            Some(sorter) => sorter.push(std::mem::take(&mut values), ()).await?,
            None => output.push(scope.at(&values)).await?,
        }
        if first_decides {
            break;
        }
    }
    if let Some(sorter) = &mut sorter {
        for (values, ()) in Box::pin(sorter.finish()).await? {
            output.push(scope.at(&values)).await?;
        }
    }
    Ok(())
}

/// Walks the spans of a seek in the transaction's snapshot, under its own writes.
pub(super) struct Cursor<'c> {
    table: &'c Table,
    spans: std::vec::IntoIter<KeySpan>,
    direction: Direction,
    scan: Option<Scan>,
    /// The memory of the rows that it has read, which are kept until the client has taken its answer.
    charge: Charge,
}

impl<'c> Cursor<'c> {
    pub fn new(table: &'c Table, seek: SeekPlan) -> Self {
        let (spans, charge) = (seek.spans.into_iter(), Charge::default());
        Self { table, spans, direction: seek.direction, scan: None, charge }
    }

    pub async fn next(&mut self, txn: &mut Transaction) -> Result<Option<Row>> {
        loop {
            consume_budget().await;
            if let Some(scan) = &mut self.scan {
                match scan.next().await? {
                    Some((_, row)) => return self.charge.hold(scan.held_bytes()).map(|()| Some(row)),
                    None => self.scan = None,
                }
            }
            match self.spans.next() {
                Some(KeySpan::Range(range)) => {
                    self.scan = Some(txn.scan(self.table, range, self.direction).await?)
                }
                Some(KeySpan::Point(key)) => {
                    if let Some(row) = txn.get(self.table, &key).await? {
                        return self.charge.hold(row.as_bytes().len()).map(|()| Some(row));
                    }
                }
                None => return Ok(None),
            }
        }
    }
}

/// Decodes `width` columns of `row` into `values`, and applies the filter.
pub(super) async fn matches(
    row: &Row,
    width: usize,
    rows: &RowSelection<'_>,
    scope: Scope<'_>,
    values: &mut Vec<Stored>,
) -> Result<bool> {
    values.clear();
    values.extend(row.values().take(width));
    let Some(filter) = &rows.filter else { return Ok(true) };
    Ok(work::step(|| filter.truth(scope.at(values))).await? == Some(true))
}

/// Keeps the first `keep` rows of an order. Rows that tie stay in the order in which they came.
pub(super) struct Sorter<'s, T> {
    order: &'s [(usize, bool)],
    keep: u64,
    rows: Vec<(Vec<Stored>, T)>,
    bytes: usize,
    charge: Charge,
}

impl<'s, T: Send> Sorter<'s, T> {
    pub fn new(rows: &'s RowSelection<'_>) -> Self {
        Self {
            order: &rows.order,
            keep: rows.offset.saturating_add(rows.limit),
            rows: Vec::new(),
            bytes: 0,
            charge: Charge::default(),
        }
    }

    pub fn keeping(self, keep: u64) -> Self {
        Self { keep, ..self }
    }

    pub async fn push(&mut self, values: Vec<Stored>, extra: T) -> Result<()> {
        self.bytes += size_in_memory(&values);
        self.rows.push((values, extra));
        if self.bytes > MAX_SORTED_BYTES {
            Box::pin(self.sort()).await?;
            self.bytes = self.rows.iter().map(|(values, _)| size_in_memory(values)).sum();
            if self.bytes > MAX_SORTED_BYTES / 2 {
                return Err(Error::sort_too_large());
            }
        }
        self.charge.resize(self.bytes)
    }

    async fn sort(&mut self) -> Result<()> {
        let cost = self.bytes * self.rows.len().max(1).ilog2() as usize;
        work::step(|| work::spend(cost).map(|()| self.sort_now())).await
    }

    fn sort_now(&mut self) {
        self.rows.sort_by(|(left, _), (right, _)| {
            let orders = self.order.iter().map(|&(column, descending)| {
                let order = order_of_like(&Value::from(&left[column]), &Value::from(&right[column]));
                if descending { order.reverse() } else { order }
            });
            orders.fold(Ordering::Equal, Ordering::then)
        });
        self.rows.truncate(usize::try_from(self.keep).unwrap_or(usize::MAX));
    }

    /// The rows stay charged for until the sorter is dropped.
    pub async fn finish(&mut self) -> Result<Vec<(Vec<Stored>, T)>> {
        self.sort().await?;
        Ok(std::mem::take(&mut self.rows))
    }
}

fn size_in_memory(values: &[Stored]) -> usize {
    let strings = values.iter().map(|value| if let Stored::Bytes(bytes) = value { bytes.len() } else { 0 });
    size_of_val(values) + strings.sum::<usize>()
}
