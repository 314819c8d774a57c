//! `INSERT`, `UPDATE` and `DELETE`. After a failure the caller undoes the statement.

use std::sync::Arc;

use synod_transactions::{Collation, Column, Key, Lock, Row, Table, Transaction, Value as Stored};
use tokio::task::coop::consume_budget;

use super::find::{Cursor, Sorter, matches};
use super::{lock_rows, values_of};
use crate::Value;
use crate::error::{Error, Result, quote};
use crate::limits::work;
use crate::plan::{self, Change, Expr, KeySpan, RowSelection, Scope, SeekPlan, Write};
use crate::syntax::Parameters;
use crate::value::{Strictness, cast, check_byte_order};

/// A row this short may be copied without being metered.
const MAX_PATCHED_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub matched: u64,
    pub changed: u64,
}

impl Counts {
    fn all(rows: usize) -> Self {
        Self { matched: rows as u64, changed: rows as u64 }
    }
}

pub async fn write(
    txn: &mut Transaction,
    change: &Change<'_>,
    parameters: &Parameters<'_>,
    registers: &[Value<'static>],
) -> Result<Counts> {
    let (table, scope) = (&change.table, Scope::new(parameters, registers, Strictness::Strict));
    match &change.write {
        Write::Insert { columns, values, rows } => {
            let mut row = blank_row(table, columns)?;
            for number in 1..=*rows {
                consume_budget().await;
                let fill = || {
                    for (&column, value) in columns.iter().zip(&values[(number - 1) * columns.len()..]) {
                        row[column] = assigned(value.as_ref(), &table.columns[column], scope, number)?;
                    }
                    allocate_row(&row)?;
                    Ok((table.key_of(&row)?, table.row(&row)?))
                };
                let ((key, encoded), _charge) = work::build(fill).await?;
                let lock = txn.lock(table, key).await?;
                insert(txn, table, lock, encoded)?;
            }
            Ok(Counts::all(*rows))
        }
        Write::Update { assignments, rows } => {
            let named = || {
                let filter = rows.filter.as_ref().filter(|_| rows.limit > 0)?;
                let key = plan::exact_key(table, filter, scope)?;
                Some((key, plan::increments(table, assignments, filter, scope).unwrap_or_default()))
            };
            // Most updates name one row by its key, and need no search.
            let Some((key, increments)) = work::step(|| Ok(named())).await? else {
                return Box::pin(search_and_update(txn, table, rows, assignments, scope)).await;
            };
            let lock = txn.lock_to_add(table, key, &increments).await?;
            let Some(row) = txn.row(lock) else {
                // The row that the client means may have been deleted since its snapshot.
                txn.ensure_unchanged(lock)?;
                return Ok(Counts::all(0));
            };
            // If the sum does not fit, or a number is `NULL`, the assignments say what comes of that.
            if !increments.is_empty()
                && row.as_bytes().len() <= MAX_PATCHED_BYTES
                && let Some(sum) = row.plus(&increments)
            {
                txn.write(lock, Some(sum))?;
                return Ok(Counts::all(1));
            }
            let changed = update(txn, table, lock, assignments, scope, 1).await?;
            Ok(Counts { matched: 1, changed: changed.into() })
        }
        Write::Delete { rows } => {
            let locks = Box::pin(targets(txn, table, rows, &[], scope)).await?;
            for &lock in &locks {
                consume_budget().await;
                txn.write(lock, None)?;
            }
            Ok(Counts::all(locks.len()))
        }
    }
}

/// Keys that `change` will lock, as far as that is known without reading a row or calling a function.
pub fn known_keys(change: &Change<'_>, parameters: &Parameters<'_>, most: usize) -> Result<Vec<Key>> {
    let (table, scope) = (&change.table, Scope::new(parameters, &[], Strictness::Strict));
    match &change.write {
        _ if !change.registers.is_empty() => Ok(Vec::new()),
        Write::Insert { columns, values, rows } => {
            let key = |row: usize| {
                let part = |&column: &usize| {
                    let given = columns.iter().position(|&given| given == column);
                    let value = given.and_then(|at| values[row * columns.len() + at].as_ref());
                    assigned(value, &table.columns[column], scope, row + 1)
                };
                Ok(table.key(&table.key.iter().map(part).collect::<Result<Vec<_>>>()?)?)
            };
            (0..*rows).take(most).map(key).collect()
        }
        Write::Update { rows, .. } | Write::Delete { rows } => {
            let point = |span| if let KeySpan::Point(key) = span { Some(key) } else { None };
            Ok(SeekPlan::new(table, rows, scope)?.spans.into_iter().filter_map(point).take(most).collect())
        }
    }
}

async fn search_and_update(
    txn: &mut Transaction,
    table: &Arc<Table>,
    rows: &RowSelection<'_>,
    assignments: &[(usize, Option<Expr<'_>>)],
    scope: Scope<'_>,
) -> Result<Counts> {
    let mut counts = Counts::default();
    for lock in targets(txn, table, rows, assignments, scope).await? {
        consume_budget().await;
        counts.matched += 1;
        counts.changed += u64::from(update(txn, table, lock, assignments, scope, counts.matched).await?);
    }
    Ok(counts)
}

/// All targets are found before any is changed, so a row whose key moves is not met again.
async fn targets(
    txn: &mut Transaction,
    table: &Arc<Table>,
    rows: &RowSelection<'_>,
    assignments: &[(usize, Option<Expr<'_>>)],
    scope: Scope<'_>,
) -> Result<Vec<Lock>> {
    let locked = lock_rows(txn, table, rows, rows.limit, assignments, scope).await?;
    // The row that the client means may have stopped matching since its snapshot.
    locked.missed.iter().try_for_each(|&lock| txn.ensure_unchanged(lock))?;
    if txn.snapshot_position().is_some() {
        Box::pin(ensure_same_in_snapshot(txn, table, rows, scope, &locked.matching)).await?;
    }
    Ok(locked.matching)
}

/// Fails with a conflict unless the snapshot gives the same `targets` as the newest rows did.
///
/// A row that has been deleted since the snapshot, or no longer matches, is not among the targets,
/// so no lock notices it. The client has seen it, though, and believes that it is changing it.
async fn ensure_same_in_snapshot(
    txn: &mut Transaction,
    table: &Table,
    rows: &RowSelection<'_>,
    scope: Scope<'_>,
    targets: &[Lock],
) -> Result<()> {
    let (seek, _charge) = work::build(|| SeekPlan::new(table, rows, scope)).await?;
    // Keys that are named in full are locked even without a matching row, and so are checked already.
    if seek.spans.iter().all(|span| matches!(span, KeySpan::Point(_))) {
        return Ok(());
    }
    // One row more than the targets is enough to tell that there is a difference.
    let wanted = rows.limit.min(targets.len() as u64 + 1);
    let mut sorter = (!seek.ordered).then(|| Sorter::new(rows).keeping(wanted));
    let (mut cursor, mut values, mut seen) = (Cursor::new(table, seek), Vec::new(), Vec::new());
    while (seen.len() as u64) < wanted
        && let Some(row) = cursor.next(txn).await?
    {
        if matches(&row, usize::MAX, rows, scope, &mut values).await? {
            match &mut sorter {
                Some(sorter) => sorter.push(std::mem::take(&mut values), row).await?,
                None => seen.push(row),
            }
        }
    }
    if let Some(sorter) = &mut sorter {
        seen.extend(sorter.finish().await?.into_iter().map(|(_, row)| row));
    }
    let same = seen.iter().map(Some).eq(targets.iter().map(|&lock| txn.row(lock)));
    if same { Ok(()) } else { Err(Error::conflict()) }
}

/// A row with the default in each column that is not `given`.
fn blank_row(table: &Table, given: &[usize]) -> Result<Vec<Stored>> {
    if given.len() == table.columns.len() {
        return Ok(given.iter().map(|_| Stored::Null).collect());
    }
    let value = |(index, column)| if given.contains(&index) { Ok(Stored::Null) } else { default(column) };
    table.columns.iter().enumerate().map(value).collect()
}

fn default(column: &Column) -> Result<Stored> {
    column
        .default
        .clone()
        .or(column.nullable.then_some(Stored::Null))
        .ok_or_else(|| Error::no_default(&column.name))
}

#[inline]
fn assigned(value: Option<&Expr<'_>>, column: &Column, scope: Scope<'_>, row: usize) -> Result<Stored> {
    match value {
        Some(Expr::Parameter(index)) if let int @ Value::Int(_) = &scope.parameters.values[*index] => {
            cast(int, column, row)
        }
        Some(expr) => {
            let value = expr.evaluate(scope)?;
            work::allocate(value.string_bytes())?;
            cast(&value, column, row)
        }
        None => default(column),
    }
}

/// Charges the session for the memory of the row that is about to be made of `values`.
fn allocate_row(values: &[Stored]) -> Result<()> {
    work::allocate(
        size_of_val(values) + values.iter().map(|value| Value::from(value).string_bytes()).sum::<usize>(),
    )
}

/// Writes `row` under its locked key, unless that has a row already.
fn insert(txn: &mut Transaction, table: &Table, lock: Lock, row: Row) -> Result<()> {
    if txn.row(lock).is_some() {
        let parts: Vec<_> =
            table.key.iter().map(|&column| Value::from(&row.get(column)).text().into_owned()).collect();
        return Err(Error::duplicate_key(&quote(&parts.join(&b'-'))));
    }
    for &column in table.key.iter().filter(|&&it| table.columns[it].collation == Collation::Padded) {
        check_byte_order(&Value::from(&row.get(column)).text())?;
    }
    Ok(txn.write(lock, Some(row))?)
}

/// Returns whether the row changed. As in MySQL, each assignment sees those before it.
async fn update(
    txn: &mut Transaction,
    table: &Arc<Table>,
    lock: Lock,
    assignments: &[(usize, Option<Expr<'_>>)],
    scope: Scope<'_>,
    number: u64,
) -> Result<bool> {
    txn.ensure_unchanged(lock)?;
    let may_move = assignments.iter().any(|(column, _)| table.key.contains(column));
    let old_key = may_move.then(|| table.key_of(&values_of(txn, lock))).transpose()?;
    let assign = || {
        work::spend(txn.row(lock).map_or(0, |row| row.as_bytes().len()))?;
        let mut values = values_of(txn, lock);
        for (column, value) in assignments {
            values[*column] =
                assigned(value.as_ref(), &table.columns[*column], scope.at(&values), number as usize)?;
        }
        allocate_row(&values)?;
        Ok((may_move.then(|| table.key_of(&values)).transpose()?, table.row(&values)?))
    };
    let ((new_key, row), _charge) = work::build(assign).await?;
    if let Some(new_key) = new_key.filter(|key| Some(key) != old_key.as_ref()) {
        txn.write(lock, None)?;
        let lock = txn.lock(table, new_key).await?;
        return insert(txn, table, lock, row).map(|()| true);
    }
    let changed = txn.row(lock) != Some(&row);
    if changed {
        txn.write(lock, Some(row))?;
    }
    Ok(changed)
}
