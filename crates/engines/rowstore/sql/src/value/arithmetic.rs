//! The six arithmetic operators. A result that does not fit is an error, never a wrapped value.

use super::{Decimal, Number, Strictness, Value};
use crate::error::{Error, Result, quote};
use crate::syntax::ast::Arithmetic::{self, *};

/// Applies `operator`. `text` gives the expression as written, for the error if it overflows.
pub fn calculate(
    operator: Arithmetic,
    [left, right]: [&Value<'_>; 2],
    strictness: Strictness,
    text: impl FnOnce() -> Vec<u8>,
) -> Result<Value<'static>> {
    let read = if operator == Quotient { Number::of } else { Number::approximating };
    let (Some(left), Some(right)) = (read(left, strictness)?, read(right, strictness)?) else {
        return Ok(Value::Null);
    };
    if matches!(operator, Divide | Quotient | Remainder) && right.is_zero() {
        return if strictness == Strictness::Strict {
            Err(Error::division_by_zero())
        } else {
            Ok(Value::Null)
        };
    }
    let (result, kind) = match (left, right) {
        (Number::Int(left), Number::Int(right)) if operator != Divide => {
            (ints(operator, left, right), "BIGINT")
        }
        (Number::Double(_), _) | (_, Number::Double(_)) if operator != Quotient => {
            (doubles(operator, left.to_double(), right.to_double()), "DOUBLE")
        }
        _ => (decimals(operator, left, right), if operator == Quotient { "BIGINT" } else { "DECIMAL" }),
    };
    result.ok_or_else(|| Error::overflow(kind, &quote(&text())))
}

fn ints(operator: Arithmetic, left: i64, right: i64) -> Option<Value<'static>> {
    match operator {
        Add => left.checked_add(right),
        Subtract => left.checked_sub(right),
        Multiply => left.checked_mul(right),
        Divide | Quotient => left.checked_div(right),
        Remainder => Some(left.wrapping_rem(right)),
    }
    .map(Value::Int)
}

fn doubles(operator: Arithmetic, left: f64, right: f64) -> Option<Value<'static>> {
    let result = match operator {
        Add => left + right,
        Subtract => left - right,
        Multiply => left * right,
        Divide | Quotient => left / right,
        Remainder => left % right,
    };
    result.is_finite().then_some(Value::Double(result))
}

fn decimals(operator: Arithmetic, left: Number, right: Number) -> Option<Value<'static>> {
    let (left, right) = (left.to_decimal()?, right.to_decimal()?);
    match operator {
        Add => left.plus(right),
        Subtract => left.plus(right.negated()),
        Multiply => left.times(right),
        // A double that is not zero may still be too small for a decimal.
        _ if right.is_zero() => None,
        Divide => left.divided_by(right),
        Quotient => return whole(left.divide_whole(right)?.0).map(Value::Int),
        Remainder => Some(left.divide_whole(right)?.1),
    }
    .map(Value::Decimal)
}

/// The nearest `BIGINT`, if there is one.
pub fn whole(decimal: Decimal) -> Option<i64> {
    decimal.round(0)?.units()?.try_into().ok()
}
