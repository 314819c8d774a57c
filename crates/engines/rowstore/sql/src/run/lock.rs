//! Locks the rows that a write or a `FOR UPDATE` wants.

use std::sync::Arc;

use synod_transactions::{Increment, Lock, Row, Scan, Table, Transaction, Value as Stored};
use tokio::task::coop::consume_budget;

use super::find::{Sorter, matches};
use crate::error::Result;
use crate::limits::{Charge, work};
use crate::plan::{self, Expr, KeySpan, RowSelection, Scope, SeekPlan};

/// The most passes that a search makes before it fails with error 1020. Rows that one pass has locked
/// cannot change under the next, so even a third is rare.
const MAX_PASSES: usize = 100;

/// What [`lock_rows`] found.
#[derive(Default)]
pub struct Locked {
    /// The rows that match, in order.
    pub matching: Vec<Lock>,
    /// Keys that were named exactly, but have no matching row. They stay locked, so "look, then
    /// insert" is safe.
    pub missed: Vec<Lock>,
}

/// Locks the rows whose newest version matches, or the first `wanted` of them. An `UPDATE` passes its
/// `assignments`, since one that only adds to a single row may share the lock.
pub async fn lock_rows(
    txn: &mut Transaction,
    table: &Arc<Table>,
    rows: &RowSelection<'_>,
    wanted: u64,
    assignments: &[(usize, Option<Expr<'_>>)],
    scope: Scope<'_>,
) -> Result<Locked> {
    let prepare = || {
        let seek = SeekPlan::new(table, rows, scope)?;
        let increments = match (&seek.spans[..], &rows.filter, assignments) {
            ([KeySpan::Point(_)], Some(filter), [_, ..]) => {
                plan::increments(table, assignments, filter, scope)
            }
            _ => None,
        };
        Ok((seek, increments.unwrap_or_default()))
    };
    let ((seek, increments), _charge) = work::build(prepare).await?;
    let mut search =
        Search { table, rows, scope, seek: &seek, increments, wanted, values: Vec::new(), first_pass: true };
    let mut locked = search.run(txn).await?;
    if !seek.ordered {
        let mut sorter = Sorter::new(rows).keeping(wanted);
        for &lock in &locked.matching {
            sorter.push(values_of(txn, lock), lock).await?;
        }
        locked.matching = Box::pin(sorter.finish()).await?.into_iter().map(|(_, lock)| lock).collect();
    }
    Ok(locked)
}

/// Locks rows so that they are exactly those that matched at one moment.
///
/// Gaps are not locked, so a transaction may commit between a scan and the locks that follow it.
/// Seeing its updates but not its inserts would be seeing half of it. So a pass in which a row
/// that matters turns out to have changed is *torn*, and is made again with its locks kept.
struct Search<'s> {
    table: &'s Arc<Table>,
    rows: &'s RowSelection<'s>,
    scope: Scope<'s>,
    seek: &'s SeekPlan,
    increments: Vec<Increment>,
    wanted: u64,
    values: Vec<Stored>,
    first_pass: bool,
}

impl Search<'_> {
    async fn run(&mut self, txn: &mut Transaction) -> Result<Locked> {
        if self.seek.spans.iter().any(|span| matches!(span, KeySpan::Range(_))) {
            // Keys that are named in full are locked first, so that their rows cannot be newer than what
            // the scans see.
            for span in &self.seek.spans {
                if let KeySpan::Point(key) = span {
                    consume_budget().await;
                    txn.lock(self.table, key.clone()).await?;
                }
            }
        }
        for _ in 0..MAX_PASSES {
            if let Some(locked) = self.pass(txn).await? {
                return Ok(locked);
            }
            self.first_pass = false;
        }
        Err(synod_transactions::Error::Conflict.into())
    }

    /// Gives `None` if the pass was torn.
    async fn pass(&mut self, txn: &mut Transaction) -> Result<Option<Locked>> {
        let (mut locked, mut newest, mut torn) = (Locked::default(), None, false);
        for span in &self.seek.spans {
            if self.has_enough(&locked) {
                break;
            }
            consume_budget().await;
            match span {
                KeySpan::Point(key) => {
                    let lock = txn.lock_to_add(self.table, key.clone(), &self.increments).await?;
                    let row = txn.row(lock);
                    let is_match = if self.seek.exact { row.is_some() } else { self.is_match(row).await? };
                    if is_match { locked.matching.push(lock) } else { locked.missed.push(lock) }
                }
                KeySpan::Range(range) => {
                    let newest = match &newest {
                        Some(newest) => newest,
                        None => newest.insert(txn.newest(self.table).await?),
                    };
                    let scan = txn.scan_newest(newest, range.clone(), self.seek.direction);
                    torn |= Box::pin(self.lock_scanned(txn, scan, &mut locked)).await?;
                }
            }
        }
        Ok((!torn).then_some(locked))
    }

    /// Locks the rows that a scan finds, and returns whether one of them had changed, which tears the
    /// pass.
    async fn lock_scanned(
        &mut self,
        txn: &mut Transaction,
        mut scan: Scan,
        locked: &mut Locked,
    ) -> Result<bool> {
        let (mut torn, mut charge) = (false, Charge::default());
        while !self.has_enough(locked)
            && let Some((key, scanned)) = scan.next().await?
        {
            consume_budget().await;
            charge.hold(scan.held_bytes())?;
            // Going back for rows that do not match, out of key order, would invite deadlocks.
            if !self.first_pass && !self.is_match(Some(&scanned)).await? {
                continue;
            }
            let lock = txn.lock(self.table, key).await?;
            let is_match = self.is_match(txn.row(lock)).await?;
            torn |= txn.row(lock) != Some(&scanned) && (is_match || self.is_match(Some(&scanned)).await?);
            if is_match { locked.matching.push(lock) } else { txn.unlock(lock) }
        }
        Ok(torn)
    }

    async fn is_match(&mut self, row: Option<&Row>) -> Result<bool> {
        let Some(row) = row else { return Ok(false) };
        matches(row, usize::MAX, self.rows, self.scope, &mut self.values).await
    }

    fn has_enough(&self, locked: &Locked) -> bool {
        (self.seek.ordered || self.wanted == 0) && locked.matching.len() as u64 >= self.wanted
    }
}

/// The values of a row that [`lock_rows`] found.
pub fn values_of(txn: &Transaction, lock: Lock) -> Vec<Stored> {
    txn.row(lock).expect("a matching row stays locked").values().collect()
}
