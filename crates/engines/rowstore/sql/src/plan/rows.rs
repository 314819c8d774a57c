//! Plans for the statements that read and change rows.

use std::sync::Arc;

use synod_transactions::Table;

use super::bind::Binder;
use super::types::Typed;
use super::{Binding, Context, Expr, NAME_COMPARISON, Register, same_column, table_column};
use crate::error::{Error, Result, quote};
use crate::limits::work;
use crate::syntax::ast::{self, Action, Aggregate, Count, ExprKind, Item, Selection, Source};
use crate::{Column, ColumnType, Value};

/// The most columns in a result. It is as many as MySQL allows in a table, and the protocol counts them in 16
/// bits.
pub const MAX_COLUMNS: usize = 4096;

/// Which rows of a table a statement wants.
#[derive(Debug)]
pub struct RowSelection<'q> {
    pub filter: Option<Expr<'q>>,
    /// Key columns, each with whether it descends.
    pub order: Vec<(usize, bool)>,
    pub offset: u64,
    pub limit: u64,
}

pub struct Select<'q> {
    pub table: Option<Arc<Table>>,
    pub rows: RowSelection<'q>,
    pub columns: Vec<Column>,
    pub outputs: Vec<Expr<'q>>,
    pub registers: Vec<Register<'q>>,
    /// How many of a row's leading columns are worth decoding.
    pub width: usize,
    /// Whether the result is one row of aggregates. `rows.order` is then only a hint: see [`extreme`].
    pub aggregated: bool,
}

pub struct Change<'q> {
    pub table: Arc<Table>,
    pub write: Write<'q>,
    pub registers: Vec<Register<'q>>,
}

/// A value of `None` is the column's default.
pub enum Write<'q> {
    /// `values` holds the rows one after another, each with a value for every one of `columns`.
    Insert {
        columns: Vec<usize>,
        values: Vec<Option<Expr<'q>>>,
        rows: usize,
    },
    Update {
        assignments: Vec<(usize, Option<Expr<'q>>)>,
        rows: RowSelection<'q>,
    },
    Delete {
        rows: RowSelection<'q>,
    },
}

pub fn select<'q>(context: &Context<'_, 'q>, select: &'q ast::Select<'q>) -> Result<Select<'q>> {
    let table = select.source.as_ref().map(|source| context.table(&source.name)).transpose()?;
    let alias = select.source.as_ref().and_then(|source| source.alias.as_deref());
    let mut binder = Binder::new(context, table.map(|table| (&**table, alias)));
    binder.allows_aggregates = true;
    let (mut columns, mut outputs) = (Vec::new(), Vec::new());
    for item in &select.items {
        for (column, output) in output(&mut binder, item)? {
            work::allocate(column.bytes())?;
            columns.push(column);
            outputs.push(output);
        }
        if columns.len() > MAX_COLUMNS {
            return Err(Error::too_many_columns());
        }
    }
    let mixed = binder.saw_plain_column;
    let aggregated = binder.registers.iter().any(|register| matches!(register, Register::Aggregate(..)));
    binder.allows_aggregates = false;
    let mut rows = rows(&mut binder, &select.selection, &columns, &outputs)?;
    if aggregated {
        if mixed || !rows.order.is_empty() {
            return Err(Error::mixed_aggregate());
        }
        // Only the key can give an order without a sort, and a locking read visits every row anyway.
        let is_free = |(column, _): &_| !select.for_update && table.is_some_and(|it| it.key.contains(column));
        rows.order = extreme(&binder.registers).filter(is_free).into_iter().collect();
    }
    let Binder { registers, width, .. } = binder;
    Ok(Select { table: table.cloned(), rows, columns, outputs, registers, width, aggregated })
}

/// The order, if there is one, in which the first row alone decides every aggregate.
fn extreme(registers: &[Register<'_>]) -> Option<(usize, bool)> {
    let mut orders = registers.iter().filter_map(|register| match register {
        Register::Call(..) => None,
        Register::Aggregate(Aggregate::Min, Some(Expr::Column(column)), _) => Some(Some((*column, false))),
        Register::Aggregate(Aggregate::Max, Some(Expr::Column(column)), _) => Some(Some((*column, true))),
        Register::Aggregate(..) => Some(None),
    });
    let first = orders.next()?;
    first.filter(|_| orders.all(|order| order == first))
}

fn output<'q>(binder: &mut Binder<'_, 'q>, item: &'q Item<'q>) -> Result<Vec<(Column, Expr<'q>)>> {
    let (expr, alias) = match (item, binder.source) {
        (Item::Expr { expr, alias }, _) => (expr, alias),
        (Item::Every(Some(name)), _) if !binder.is_source(name) => {
            return Err(Error::unknown_table(&name.table));
        }
        (Item::Every(_), None) => return Err(Error::no_tables()),
        (Item::Every(_), Some((table, _))) => {
            let each = |index| (table_column(table, index), binder.column(index).expr);
            return Ok((0..table.columns.len()).map(each).collect());
        }
    };
    let typed = binder.bind(expr)?;
    let name = match (alias, &expr.kind) {
        (Some(name), _) | (None, ExprKind::Column(ast::ColumnName { column: name, .. })) => name.to_string(),
        (None, ExprKind::Literal(Value::Bytes(text))) => quote(text).into_owned(),
        (None, _) => quote(expr.text).into_owned(),
    };
    let column = match (&typed.expr, binder.source) {
        (Expr::Column(index), Some((table, _))) => Column { name, ..table_column(table, *index) },
        _ => Column { name, origin: None, kind: typed.kind, nullable: true },
    };
    Ok(vec![(column, typed.shown())])
}

/// `columns` and `outputs` are what `ORDER BY` may name by alias or number.
fn rows<'q>(
    binder: &mut Binder<'_, 'q>,
    selection: &'q Selection<'q>,
    columns: &[Column],
    outputs: &[Expr<'q>],
) -> Result<RowSelection<'q>> {
    binder.clause = "where clause";
    let filter = selection.filter.as_ref().map(|filter| binder.bind(filter)).transpose()?;
    filter.as_ref().map(|filter| filter.kind.numeric()).transpose()?;
    binder.clause = "order clause";
    let mut order = Vec::new();
    for item in &selection.order {
        let column = order_column(binder, &item.by, columns, outputs)?;
        if order.iter().all(|&(earlier, _)| earlier != column) {
            order.push((column, item.descending));
        }
    }
    Ok(RowSelection {
        filter: filter.map(|filter| filter.expr),
        order,
        offset: count(binder.context, selection.offset)?.unwrap_or(0),
        limit: count(binder.context, selection.limit)?.unwrap_or(u64::MAX),
    })
}

fn order_column<'q>(
    binder: &mut Binder<'_, 'q>,
    by: &'q ast::Expr<'q>,
    columns: &[Column],
    outputs: &[Expr<'q>],
) -> Result<usize> {
    work::spend(columns.len() * NAME_COMPARISON)?;
    let listed = match &by.kind {
        ExprKind::Literal(Value::Int(number)) => {
            let output = outputs.get((*number as usize).wrapping_sub(1));
            Some(output.ok_or_else(|| Error::unknown_column(number, binder.clause))?)
        }
        ExprKind::Column(name) if name.qualifier.is_none() => {
            let mut named = columns.iter().zip(outputs).filter(|(it, _)| same_column(&it.name, &name.column));
            let first = named.next().map(|(_, output)| output);
            if named.any(
                |(_, other)| !matches!((first, other), (Some(Expr::Column(a)), Expr::Column(b)) if a == b),
            ) {
                return Err(Error::unsupported("ORDER BY a name that two columns of the result have"));
            }
            first
        }
        _ => None,
    };
    let bound = listed.is_none().then(|| binder.bind(by)).transpose()?;
    match (listed.or(bound.as_ref().map(|typed| &typed.expr)), binder.source) {
        (Some(Expr::Column(column)), Some((table, _))) if table.key.contains(column) => Ok(*column),
        _ => Err(Error::unsupported("ORDER BY on anything but key columns")),
    }
}

fn count(context: &Context<'_, '_>, count: Option<Count>) -> Result<Option<u64>> {
    match (count, context.parameters) {
        (Some(Count::Literal(count)), _) => Ok(Some(count)),
        (Some(Count::Parameter(index)), Binding::Values(parameters)) => {
            let count = str::from_utf8(&parameters[index].text()).ok().and_then(|text| text.parse().ok());
            count.map(Some).ok_or_else(|| Error::bad_arguments("LIMIT"))
        }
        _ => Ok(None),
    }
}

pub fn change<'q>(context: &Context<'_, 'q>, change: &'q ast::Change<'q>) -> Result<Change<'q>> {
    let Source { name, alias } = &change.source;
    let table = context.table(name)?;
    let mut binder = Binder::new(context, Some((table, alias.as_deref())));
    let write = match &change.action {
        Action::Insert { columns, rows } => insert(&mut binder, table, columns.as_deref(), rows)?,
        Action::Update { assignments, selection } => {
            let assignments = assignments.iter().map(|(name, value)| {
                let column = binder.resolve(name)?;
                let target = &table.columns[column];
                if value.kind == ExprKind::Default && target.default.is_none() && !target.nullable {
                    return Err(Error::no_default(&target.name));
                }
                Ok((column, assigned(&mut binder, table, column, value)?))
            });
            let assignments = assignments.collect::<Result<_>>()?;
            Write::Update { assignments, rows: rows(&mut binder, selection, &[], &[])? }
        }
        Action::Delete { selection } => Write::Delete { rows: rows(&mut binder, selection, &[], &[])? },
    };
    Ok(Change { table: table.clone(), write, registers: binder.registers })
}

fn insert<'q>(
    binder: &mut Binder<'_, 'q>,
    table: &Table,
    names: Option<&[ast::ColumnName<'_>]>,
    rows: &'q [Vec<ast::Expr<'q>>],
) -> Result<Write<'q>> {
    let width = names.map_or(if rows[0].is_empty() { 0 } else { table.columns.len() }, <[_]>::len);
    if let Some(odd) = rows.iter().position(|row| row.len() != width) {
        return Err(Error::value_count(odd + 1));
    }
    let mut columns = Vec::with_capacity(width);
    for index in 0..width {
        let column = names.map_or(Ok(index), |names| binder.resolve(&names[index]))?;
        if names.is_some() && columns.contains(&column) {
            return Err(Error::column_twice(&table.columns[column].name));
        }
        columns.push(column);
    }
    let mut values = Vec::with_capacity(width * rows.len());
    for (&column, value) in rows.iter().flat_map(|row| columns.iter().zip(row)) {
        values.push(assigned(binder, table, column, value)?);
    }
    if binder.saw_plain_column {
        return Err(Error::unsupported("columns inside VALUES"));
    }
    Ok(Write::Insert { columns, values, rows: rows.len() })
}

fn assigned<'q>(
    binder: &mut Binder<'_, 'q>,
    table: &Table,
    column: usize,
    value: &'q ast::Expr<'q>,
) -> Result<Option<Expr<'q>>> {
    if value.kind == ExprKind::Default {
        return Ok(None);
    }
    let (typed, target) = (binder.bind(value)?, ColumnType::stored(table.columns[column].kind));
    if target.class().is_number() {
        typed.kind.numeric()?;
    }
    Ok(Some(typed.expr))
}

/// An expression outside any table, as in `SET`.
pub fn constant<'q>(
    context: &Context<'_, 'q>,
    expr: &'q ast::Expr<'q>,
) -> Result<(Expr<'q>, Vec<Register<'q>>)> {
    let mut binder = Binder::new(context, None);
    binder.bind(expr).map(Typed::shown).map(|expr| (expr, binder.registers))
}
