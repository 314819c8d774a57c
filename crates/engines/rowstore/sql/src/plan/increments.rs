//! Recognizes an `UPDATE` that only adds constants to numbers, such as
//! `SET balance = balance - 5 WHERE id = 7 AND balance >= 5`. Such updates may share a hot row.

use synod_transactions::{ColumnType, Increment, Table};

use super::{Expr, Scope};
use crate::syntax::ast::{Arithmetic, Comparison, Listed};
use crate::{Decimal, Value};

/// The most increments in one statement, guards included. The store compares each with all the others.
const MAX_INCREMENTS: usize = 16;

/// All that an update does to a row, and all that it asks of the numbers that others might add to. `None`
/// if that cannot be said in increments.
pub fn increments(
    table: &Table,
    assignments: &[(usize, Option<Expr<'_>>)],
    filter: &Expr<'_>,
    scope: Scope<'_>,
) -> Option<Vec<Increment>> {
    // Whether an unsigned amount leaves the sum below zero depends on who else commits.
    if !scope.parameters.unsigned.is_empty() {
        return None;
    }
    let mut finder = Finder { table, scope, found: Vec::new() };
    for (at, (column, value)) in assignments.iter().enumerate() {
        if assignments[..at].iter().any(|(earlier, _)| earlier == column) {
            return None;
        }
        finder.assignment(*column, value.as_ref()?)?;
    }
    finder.condition(filter)?;
    Some(finder.found)
}

struct Finder<'f> {
    table: &'f Table,
    scope: Scope<'f>,
    found: Vec<Increment>,
}

impl Finder<'_> {
    fn assignment(&mut self, column: usize, value: &Expr<'_>) -> Option<()> {
        let Expr::Arithmetic(operator, pair, _) = value else { return None };
        let amount = match (operator, &**pair) {
            (Arithmetic::Add, [Expr::Column(same), amount] | [amount, Expr::Column(same)])
                if *same == column =>
            {
                self.units(column, amount)?
            }
            (Arithmetic::Subtract, [Expr::Column(same), amount]) if *same == column => {
                self.units(column, amount)?.checked_neg()?
            }
            _ => return None,
        };
        // Adding nothing is a way of asking for the lock alone.
        self.push(Increment::add(self.table, column, amount).filter(|_| amount != 0)?)
    }

    fn condition(&mut self, condition: &Expr<'_>) -> Option<()> {
        match condition {
            Expr::List(Listed::And, terms) => terms.iter().try_for_each(|term| self.condition(term)),
            Expr::Compare(comparison, pair) => match &**pair {
                [Expr::Column(column), other] | [other, Expr::Column(column)] if self.is_fixed(*column) => {
                    other.is_constant().then_some(())
                }
                [Expr::Column(column), bound] => self.guard(*column, *comparison, bound),
                _ => None,
            },
            _ => None,
        }
    }

    fn guard(&mut self, column: usize, comparison: Comparison, bound: &Expr<'_>) -> Option<()> {
        let bound = self.units(column, bound)?;
        let range = match comparison {
            Comparison::Equal => bound..=bound,
            Comparison::Less => i128::MIN..=bound.checked_sub(1)?,
            Comparison::LessOrEqual => i128::MIN..=bound,
            Comparison::Greater => bound.checked_add(1)?..=i128::MAX,
            Comparison::GreaterOrEqual => bound..=i128::MAX,
            Comparison::NotEqual | Comparison::NullSafeEqual => return None,
        };
        self.push(Increment::require(column, range))
    }

    fn push(&mut self, increment: Increment) -> Option<()> {
        (self.found.len() < MAX_INCREMENTS).then(|| self.found.push(increment))
    }

    /// Whether no increment can change the column.
    fn is_fixed(&self, column: usize) -> bool {
        self.table.key.contains(&column) || self.scale(column).is_none()
    }

    /// How many digits follow the point in a column of numbers.
    fn scale(&self, column: usize) -> Option<u8> {
        match self.table.columns[column].kind {
            ColumnType::Int | ColumnType::BigInt => Some(0),
            ColumnType::Decimal { scale, .. } => Some(scale),
            _ => None,
        }
    }

    /// A constant in the smallest unit of `column`, if it needs no rounding.
    fn units(&self, column: usize, constant: &Expr<'_>) -> Option<i128> {
        // If evaluating fails, it will fail again when the statement runs.
        let value = constant.is_constant().then(|| constant.evaluate(self.scope).ok())??;
        match (value, self.scale(column)?) {
            (Value::Int(int), 0) => Some(int.into()),
            (Value::Int(int), scale) => Decimal::new(int.into(), 0).round(scale)?.units(),
            (Value::Decimal(decimal), scale) if decimal.scale() <= scale => decimal.round(scale)?.units(),
            _ => None,
        }
    }
}
