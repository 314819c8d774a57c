//! Values, and MySQL's rules for comparing, combining and storing them.

mod arithmetic;
mod cast;
mod collation;
mod decimal;
mod number;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::io::Write;

pub(crate) use arithmetic::{calculate, whole};
pub(crate) use cast::cast;
pub(crate) use collation::check_byte_order;
pub(crate) use decimal::DIVISION_DIGITS;
pub use decimal::Decimal;
pub(crate) use number::{EXACT_DOUBLES, Number, Strictness};

use crate::error::{Error, Result, quote};

/// A parameter, or one cell of a result.
#[derive(Clone, Debug, PartialEq)]
pub enum Value<'a> {
    /// `NULL`.
    Null,
    /// A whole number.
    Int(i64),
    /// An exact number.
    Decimal(Decimal),
    /// An approximate number.
    Double(f64),
    /// Text or bytes.
    Bytes(Cow<'a, [u8]>),
}

impl Value<'_> {
    /// Reads a number such as `-12.50`, as a `DECIMAL` parameter carries it.
    pub fn parse_decimal(text: &[u8]) -> Option<Self> {
        Decimal::parse(str::from_utf8(text).ok()?).map(Self::Decimal)
    }

    pub(crate) fn parse_double(text: &[u8]) -> Result<Self> {
        let double = str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok());
        double
            .filter(|double| double.is_finite())
            .map(Self::Double)
            .ok_or_else(|| Error::illegal_double(&quote(text)))
    }

    /// Appends the value as the text protocol sends it. `NULL` has no text, and adds nothing.
    pub fn write_text(&self, out: &mut Vec<u8>) {
        match self {
            Self::Null => {}
            Self::Int(int) => out.extend_from_slice(itoa::Buffer::new().format(*int).as_bytes()),
            Self::Decimal(decimal) => write!(out, "{decimal}").expect("a vector takes any write"),
            Self::Double(double) => out.extend_from_slice(number::double_text(*double).as_bytes()),
            Self::Bytes(bytes) => out.extend_from_slice(bytes),
        }
    }

    pub(crate) fn text(&self) -> Cow<'_, [u8]> {
        if let Self::Bytes(bytes) = self {
            return Cow::Borrowed(bytes);
        }
        let mut text = Vec::new();
        self.write_text(&mut text);
        Cow::Owned(text)
    }

    /// Its length if it is a string, which is all that can make a value large.
    pub(crate) fn string_bytes(&self) -> usize {
        if let Self::Bytes(bytes) = self { bytes.len() } else { 0 }
    }

    pub(crate) fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    pub(crate) fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Bytes(bytes) => Value::Bytes(Cow::Borrowed(bytes)),
            other => other.clone(),
        }
    }

    pub(crate) fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Int(int) => Value::Int(int),
            Self::Decimal(decimal) => Value::Decimal(decimal),
            Self::Double(double) => Value::Double(double),
            Self::Bytes(bytes) => Value::Bytes(Cow::Owned(bytes.into_owned())),
        }
    }

    /// The negative of a literal number. The lowest `BIGINT` is written as one whose digits alone
    /// are too large for it, so the type may change either way.
    pub(crate) fn negated(&self) -> Option<Value<'static>> {
        Some(match *self {
            Self::Int(int) => int.checked_neg().map_or(Value::from(int.unsigned_abs()), Value::Int),
            Self::Decimal(decimal) if decimal.scale() == 0 && decimal.units() == Some(1 << 63) => {
                Value::Int(i64::MIN)
            }
            Self::Decimal(decimal) => Value::Decimal(decimal.negated()),
            Self::Double(double) => Value::Double(-double),
            Self::Null | Self::Bytes(_) => return None,
        })
    }

    /// As a condition: `None` is unknown.
    pub(crate) fn truth(&self, strictness: Strictness) -> Result<Option<bool>> {
        Ok(Number::approximating(self, strictness)?.map(|number| !number.is_zero()))
    }

    /// Strings compare with strings as bytes, and with numbers as numbers. `None` if either is `NULL`.
    pub(crate) fn compare(&self, other: &Value<'_>, strictness: Strictness) -> Result<Option<Ordering>> {
        Ok(match (self, other) {
            (Self::Int(left), Value::Int(right)) => Some(left.cmp(right)),
            (Self::Bytes(left), Value::Bytes(right)) => Some(left.cmp(right)),
            (Self::Null, _) | (_, Value::Null) => None,
            _ => {
                let numbers = Number::of(self, strictness)?.zip(Number::of(other, strictness)?);
                numbers.map(|(left, right)| left.compare(right)).transpose()?
            }
        })
    }
}

impl From<u64> for Value<'_> {
    fn from(number: u64) -> Self {
        i64::try_from(number).map_or(Self::Decimal(Decimal::new(number.into(), 0)), Self::Int)
    }
}

impl From<String> for Value<'_> {
    fn from(text: String) -> Self {
        Self::Bytes(Cow::Owned(text.into_bytes()))
    }
}

impl<'a> From<&'a str> for Value<'a> {
    fn from(text: &'a str) -> Self {
        Self::Bytes(Cow::Borrowed(text.as_bytes()))
    }
}

impl<'a> From<&'a synod_transactions::Value> for Value<'a> {
    #[inline]
    fn from(stored: &'a synod_transactions::Value) -> Self {
        match stored {
            synod_transactions::Value::Null => Self::Null,
            synod_transactions::Value::Int(int) => Self::Int(*int),
            synod_transactions::Value::Decimal(decimal) => {
                Self::Decimal(Decimal::new(decimal.units, decimal.scale))
            }
            synod_transactions::Value::Bytes(bytes) => Self::Bytes(Cow::Borrowed(bytes)),
        }
    }
}
