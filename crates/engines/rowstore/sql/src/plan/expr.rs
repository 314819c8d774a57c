//! Expressions with their names resolved, and their evaluation under three-valued logic.

use std::cmp::Ordering;

use synod_transactions::{Collation, Value as Stored};

use super::types::Class;
use crate::error::{Error, Result};
use crate::limits::work;
use crate::syntax::Parameters;
use crate::syntax::ast::{Arithmetic, Comparison, Listed, Unary};
use crate::value::{Number, Strictness, calculate};
use crate::{Decimal, MAX_PACKET_BYTES, Value};

#[derive(Debug)]
pub enum Expr<'q> {
    Constant(Value<'q>),
    /// A variable's text. Unlike a literal, it has a collation of its own.
    Setting(Value<'q>),
    /// A parameter, in a plan that serves any values.
    Parameter(usize),
    /// A column of the current row.
    Column(usize),
    /// A function's or an aggregate's value; see [`Register`](super::Register).
    Register(usize),
    Unary(Unary, Box<Expr<'q>>),
    Arithmetic(Arithmetic, Box<[Expr<'q>; 2]>, Written<'q>),
    Compare(Comparison, Box<[Expr<'q>; 2]>),
    List(Listed, Vec<Expr<'q>>),
    /// `IN` over sorted constants of the subject's own type, so a long list costs a search.
    Among(Box<Expr<'q>>, Vec<Value<'q>>),
    /// Brings a number into the class of the values that it is mixed with.
    Widen(Class, Box<Expr<'q>>),
    /// Gives a decimal exactly this many digits after its point.
    Round(u8, Box<Expr<'q>>),
    /// Turns a string into bytes that compare as it does in this collation.
    SortKey(Collation, Box<Expr<'q>>),
    /// A comparison of text as bytes, which is refused if some collation might give another answer.
    InAnyCollation(Box<Expr<'q>>),
    /// Drops a string's last blanks.
    Trim {
        for_order: bool,
        operand: Box<Expr<'q>>,
    },
}

/// An expression's text, for error messages.
#[derive(Debug)]
pub struct Written<'q> {
    pub text: &'q [u8],
    /// The number that follows its last parameter.
    pub next_parameter: usize,
}

/// What an expression is evaluated against.
#[derive(Clone, Copy)]
pub struct Scope<'v> {
    pub row: &'v [Stored],
    pub parameters: &'v Parameters<'v>,
    pub registers: &'v [Value<'static>],
    pub strictness: Strictness,
}

impl<'v> Scope<'v> {
    pub fn new(
        parameters: &'v Parameters<'v>,
        registers: &'v [Value<'static>],
        strictness: Strictness,
    ) -> Self {
        Self { row: &[], parameters, registers, strictness }
    }

    pub fn at(self, row: &'v [Stored]) -> Self {
        Self { row, ..self }
    }
}

fn logical(truth: Option<bool>) -> Value<'static> {
    truth.map_or(Value::Null, |truth| Value::Int(truth.into()))
}

impl Expr<'_> {
    #[inline]
    pub fn evaluate<'v>(&'v self, scope: Scope<'v>) -> Result<Value<'v>> {
        // Most expressions are leaves, which are spared the call.
        let value = match self {
            Self::Parameter(index) => scope.parameters.values[*index].borrowed(),
            Self::Column(index) => (&scope.row[*index]).into(),
            _ => self.compute(scope)?,
        };
        // The cost includes whatever is done with the value next, which at worst reads all of it.
        work::spend(work::NODE + value.string_bytes())?;
        Ok(value)
    }

    fn compute<'v>(&'v self, scope: Scope<'v>) -> Result<Value<'v>> {
        match self {
            Self::Constant(value) | Self::Setting(value) => Ok(value.borrowed()),
            Self::Parameter(_) | Self::Column(_) => self.evaluate(scope),
            Self::Register(index) => Ok(scope.registers[*index].borrowed()),
            Self::Unary(operator, operand) => unary(*operator, &operand.evaluate(scope)?, scope.strictness),
            Self::Arithmetic(operator, pair, Written { text, next_parameter }) => {
                let operands = [&pair[0].evaluate(scope)?, &pair[1].evaluate(scope)?];
                let written = || scope.parameters.restore(text, *next_parameter);
                match calculate(*operator, operands, scope.strictness, written)? {
                    Value::Int(..0) if scope.parameters.has_unsigned(text, *next_parameter) => Err(
                        Error::unsupported("a negative result of an unsigned parameter; send it as signed"),
                    ),
                    result => Ok(result),
                }
            }
            Self::Compare(comparison, pair) => {
                compare(*comparison, &pair[0].evaluate(scope)?, &pair[1], scope).map(logical)
            }
            Self::List(Listed::And, terms) => {
                any_is(false, terms.iter().map(|term| term.truth(scope))).map(logical)
            }
            Self::List(Listed::Or, terms) => {
                any_is(true, terms.iter().map(|term| term.truth(scope))).map(logical)
            }
            Self::List(Listed::In, list) => {
                let subject = list[0].evaluate(scope)?;
                any_is(true, list[1..].iter().map(|item| compare(Comparison::Equal, &subject, item, scope)))
                    .map(logical)
            }
            Self::List(Listed::Between, list) => {
                let subject = list[0].evaluate(scope)?;
                let ends = [Comparison::GreaterOrEqual, Comparison::LessOrEqual].into_iter().zip(&list[1..]);
                any_is(false, ends.map(|(comparison, end)| compare(comparison, &subject, end, scope)))
                    .map(logical)
            }
            Self::List(Listed::Coalesce, list) => {
                let mut values = list.iter().map(|item| item.evaluate(scope));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            Self::List(Listed::Concat, list) => concat(list, scope),
            Self::Among(subject, sorted) => {
                let subject = subject.evaluate(scope)?;
                let found = || sorted.binary_search_by(|item| order_of_like(item, &subject)).is_ok();
                Ok(logical((!subject.is_null()).then(found)))
            }
            Self::Widen(class, operand) => Ok(widen(operand.evaluate(scope)?, *class)),
            Self::Round(scale, operand) => round(operand.evaluate(scope)?, *scale),
            Self::SortKey(collation, operand) => {
                Ok(operand.evaluate(scope)?.sort_key(*collation)?.into_owned())
            }
            Self::InAnyCollation(comparison) => {
                comparison.check_in_any_collation(scope).and_then(|()| comparison.evaluate(scope))
            }
            Self::Trim { for_order, operand } => operand.evaluate(scope)?.trimmed(*for_order),
        }
    }

    fn check_in_any_collation(&self, scope: Scope<'_>) -> Result<()> {
        let (operands, for_order) = match self {
            Self::Compare(comparison, pair) => (&pair[..], comparison.is_of_order()),
            Self::List(operator, list) => (&list[..], *operator == Listed::Between),
            Self::Among(subject, sorted) => {
                let subject = subject.evaluate(scope)?;
                return sorted.iter().try_for_each(|item| subject.check_in_any_collation(item, false));
            }
            _ => unreachable!("only a comparison is guarded"),
        };
        let subject = operands[0].evaluate(scope)?;
        operands[1..]
            .iter()
            .try_for_each(|item| subject.check_in_any_collation(&item.evaluate(scope)?, for_order))
    }

    pub fn truth(&self, scope: Scope<'_>) -> Result<Option<bool>> {
        self.evaluate(scope)?.truth(scope.strictness)
    }

    /// Whether it is the same for every row.
    pub fn is_constant(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Setting(_) | Self::Parameter(_) | Self::Register(_) => true,
            Self::Column(_) => false,
            Self::Unary(_, operand)
            | Self::Among(operand, _)
            | Self::Widen(_, operand)
            | Self::SortKey(_, operand)
            | Self::InAnyCollation(operand)
            | Self::Trim { operand, .. }
            | Self::Round(_, operand) => operand.is_constant(),
            Self::Arithmetic(_, pair, _) | Self::Compare(_, pair) => pair.iter().all(Self::is_constant),
            Self::List(_, list) => list.iter().all(Self::is_constant),
        }
    }
}

/// The order of two exact numbers or of two strings, with `NULL` first. It is total, as a sort needs.
pub fn order_of_like(left: &Value<'_>, right: &Value<'_>) -> Ordering {
    let known = left.compare(right, Strictness::Lenient).ok().flatten();
    known.unwrap_or_else(|| right.is_null().cmp(&left.is_null()))
}

/// Evaluates `OR` if `decisive` is true, and `AND` if it is false: the first term that equals `decisive`
/// decides the result.
fn any_is(decisive: bool, terms: impl Iterator<Item = Result<Option<bool>>>) -> Result<Option<bool>> {
    let mut known = true;
    for term in terms {
        match term? {
            Some(truth) if truth == decisive => return Ok(Some(decisive)),
            truth => known &= truth.is_some(),
        }
    }
    Ok(known.then_some(!decisive))
}

fn compare(
    comparison: Comparison,
    left: &Value<'_>,
    right: &Expr<'_>,
    scope: Scope<'_>,
) -> Result<Option<bool>> {
    if left.is_null() && comparison != Comparison::NullSafeEqual {
        return Ok(None);
    }
    let right = right.evaluate(scope)?;
    let order = left.compare(&right, scope.strictness)?;
    Ok(match comparison {
        Comparison::Equal => order.map(Ordering::is_eq),
        Comparison::NotEqual => order.map(Ordering::is_ne),
        Comparison::Less => order.map(Ordering::is_lt),
        Comparison::LessOrEqual => order.map(Ordering::is_le),
        Comparison::Greater => order.map(Ordering::is_gt),
        Comparison::GreaterOrEqual => order.map(Ordering::is_ge),
        Comparison::NullSafeEqual => Some(order.map_or(left.is_null() && right.is_null(), Ordering::is_eq)),
    })
}

fn unary(operator: Unary, operand: &Value<'_>, strictness: Strictness) -> Result<Value<'static>> {
    Ok(match operator {
        Unary::IsNull => logical(Some(operand.is_null())),
        Unary::Not => logical(operand.truth(strictness)?.map(|truth| !truth)),
        Unary::Length if operand.is_null() => Value::Null,
        Unary::Length => Value::Int(operand.text().len() as i64),
        Unary::Negate => match Number::approximating(operand, strictness)? {
            None => Value::Null,
            Some(Number::Int(int)) => {
                Value::Int(int.checked_neg().ok_or_else(|| Error::overflow("BIGINT", &format!("-({int})")))?)
            }
            Some(Number::Decimal(decimal)) => Value::Decimal(decimal.negated()),
            Some(Number::Double(double)) => Value::Double(-double),
        },
    })
}

fn concat(parts: &[Expr<'_>], scope: Scope<'_>) -> Result<Value<'static>> {
    let mut text = Vec::new();
    for part in parts {
        match part.evaluate(scope)? {
            Value::Null => return Ok(Value::Null),
            value => work::allocate(value.string_bytes()).map(|()| value.write_text(&mut text))?,
        }
        if text.len() > MAX_PACKET_BYTES {
            return Err(Error::result_too_large());
        }
    }
    Ok(Value::Bytes(text.into()))
}

fn widen(value: Value<'_>, class: Class) -> Value<'_> {
    match (value, class) {
        (Value::Int(int), Class::Decimal) => Value::Decimal(Decimal::new(int.into(), 0)),
        (Value::Int(int), Class::Double) => Value::Double(int as f64),
        (Value::Decimal(decimal), Class::Double) => Value::Double(decimal.to_double()),
        (number @ (Value::Int(_) | Value::Decimal(_) | Value::Double(_)), Class::Text | Class::Binary) => {
            Value::Bytes(number.text().into_owned().into())
        }
        (value, _) => value,
    }
}

fn round(value: Value<'_>, scale: u8) -> Result<Value<'_>> {
    let Value::Decimal(decimal) = value else { return Ok(value) };
    decimal.round(scale).map(Value::Decimal).ok_or_else(|| Error::overflow("DECIMAL", &decimal.to_string()))
}
