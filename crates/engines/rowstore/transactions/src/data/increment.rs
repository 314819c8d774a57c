//! Increments: changes to a row that give the same result in any order.

use std::ops::RangeInclusive;

use super::row::MAX_SCALAR_BYTES;
use super::{ColumnType, Decimal, Field, Row, Table, Value};

/// Adds an amount to a number in a row, provided that the number lies in a range.
///
/// Numbers are counted in the column's smallest unit, so 1.50 in a `DECIMAL(9, 2)` is 150.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Increment {
    pub(crate) column: usize,
    pub(crate) amount: i128,
    /// What the column may hold before the amount is added.
    pub(crate) guard: RangeInclusive<i128>,
}

impl Increment {
    /// Adds `amount` to a column, provided that the sum fits in it. Gives `None` for a column that is not a
    /// number, or is part of the key.
    pub fn add(table: &Table, column: usize, amount: i128) -> Option<Self> {
        let (least, most) = match table.columns[column].kind {
            _ if table.key.contains(&column) => return None,
            ColumnType::Int => (i32::MIN.into(), i32::MAX.into()),
            ColumnType::BigInt => (i64::MIN.into(), i64::MAX.into()),
            ColumnType::Decimal { precision, .. } => {
                let most = 10i128.pow(precision.into()) - 1;
                (-most, most)
            }
            _ => return None,
        };
        Some(Self { column, amount, guard: least.saturating_sub(amount)..=most.saturating_sub(amount) })
    }

    /// Adds nothing, but requires a column to lie within `guard`.
    pub fn require(column: usize, guard: RangeInclusive<i128>) -> Self {
        Self { column, amount: 0, guard }
    }
}

impl Row {
    /// The number in a column, in that column's smallest unit. `None` if it holds anything else.
    pub(crate) fn units(&self, column: usize) -> Option<i128> {
        match self.get(column) {
            Value::Int(number) => Some(number.into()),
            Value::Decimal(number) => Some(number.units),
            Value::Null | Value::Bytes(_) => None,
        }
    }

    /// This row after `increments`, if it meets their guards. Other columns are copied as they are.
    pub fn plus(&self, increments: &[Increment]) -> Option<Self> {
        let mut met = 0;
        let sum = Self::build(self.as_bytes().len() + increments.len() * MAX_SCALAR_BYTES, |out| {
            for (column, encoded) in Field::split(self.as_bytes()).enumerate() {
                let own = increments.iter().filter(|increment| increment.column == column);
                let mut add = |before: i128| {
                    let allowed = own.clone().filter(|increment| increment.guard.contains(&before));
                    allowed.inspect(|_| met += 1).fold(before, |sum, increment| sum + increment.amount)
                };
                match own.clone().next().and_then(|_| Field::take(&mut &*encoded)) {
                    Some(Field::Scalar(Value::Int(int))) => out.value(&Value::Int(add(int.into()) as i64)),
                    Some(Field::Scalar(Value::Decimal(Decimal { units, scale }))) => {
                        out.value(&Value::Decimal(Decimal { units: add(units), scale }));
                    }
                    _ => out.bytes(encoded),
                }
            }
        });
        (met == increments.len()).then_some(sum)
    }
}
