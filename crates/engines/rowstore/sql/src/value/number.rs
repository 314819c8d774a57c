//! Values seen as numbers: how strings become them, and how doubles print.

use std::cmp::Ordering;

use super::{Decimal, Value};
use crate::error::{Error, Result, quote};

/// Below this, a double that equals an integer equals no other.
pub const EXACT_DOUBLES: f64 = (1u64 << 53) as f64;

/// What happens when a value is doubtful: a string that is not quite a number, a division by zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strictness {
    /// Make the best of it, as MySQL does when it reads.
    Lenient,
    /// Fail, as MySQL's strict mode does when it writes.
    Strict,
}

#[derive(Clone, Copy, Debug)]
pub enum Number {
    Int(i64),
    Decimal(Decimal),
    Double(f64),
}

impl Number {
    /// Reads a string exactly, so that `id = '9007199254740993'` finds that row and no other.
    pub fn of(value: &Value<'_>, strictness: Strictness) -> Result<Option<Self>> {
        Self::convert(value, strictness, Self::parse)
    }

    /// Reads a string as a double, as arithmetic does.
    pub fn approximating(value: &Value<'_>, strictness: Strictness) -> Result<Option<Self>> {
        Self::convert(value, strictness, Self::parse_double)
    }

    fn convert(value: &Value<'_>, strictness: Strictness, parse: fn(&str) -> Self) -> Result<Option<Self>> {
        Ok(Some(match value {
            Value::Null => return Ok(None),
            Value::Int(int) => Self::Int(*int),
            Value::Decimal(decimal) => Self::Decimal(*decimal),
            Value::Double(double) => Self::Double(*double),
            Value::Bytes(bytes) => match leading_number(bytes) {
                Some((text, whole)) if whole || strictness == Strictness::Lenient => parse(text),
                None if strictness == Strictness::Lenient => parse("0"),
                _ => return Err(Error::not_a_number(&quote(bytes))),
            },
        }))
    }

    /// Reads what [`leading_number`] found.
    pub fn parse(text: &str) -> Self {
        Decimal::parse(text).map_or_else(|| Self::parse_double(text), Self::Decimal)
    }

    fn parse_double(text: &str) -> Self {
        Self::Double(text.parse::<f64>().unwrap_or(0.0).clamp(f64::MIN, f64::MAX))
    }

    pub fn is_zero(self) -> bool {
        match self {
            Self::Int(int) => int == 0,
            Self::Decimal(decimal) => decimal.is_zero(),
            Self::Double(double) => double == 0.0,
        }
    }

    /// `None` for a double with too many digits.
    pub fn to_decimal(self) -> Option<Decimal> {
        match self {
            Self::Int(int) => Some(Decimal::new(int.into(), 0)),
            Self::Decimal(decimal) => Some(decimal),
            Self::Double(double) => Decimal::from_double(double),
        }
    }

    pub fn to_double(self) -> f64 {
        match self {
            Self::Int(int) => int as f64,
            Self::Decimal(decimal) => decimal.to_double(),
            Self::Double(double) => double,
        }
    }

    /// Fails if a double equals an exact number only for want of digits, since it then equals that number's
    /// neighbours too. Which of them MariaDB finds depends on its plan.
    pub fn compare(self, other: Self) -> Result<Ordering> {
        let ((Self::Double(double), rest) | (rest, Self::Double(double))) = (self, other) else {
            return Ok(self.to_decimal().cmp(&other.to_decimal()));
        };
        let order = self.to_double().partial_cmp(&other.to_double()).expect("no value is NaN");
        let is_exact = || double.abs() < EXACT_DOUBLES && Decimal::from_double(double) == rest.to_decimal();
        if order.is_eq() && !matches!(rest, Self::Double(_)) && !is_exact() {
            return Err(Error::unsupported(
                "a double that stands for several exact numbers; send it as an integer or a decimal",
            ));
        }
        Ok(order)
    }
}

/// The number that `bytes` begin with, and whether only blanks surround it.
pub fn leading_number(bytes: &[u8]) -> Option<(&str, bool)> {
    let bytes = bytes.trim_ascii_start();
    let sign = |at: usize| at + usize::from(matches!(bytes.get(at), Some(b'+' | b'-')));
    let digits = |at: usize| at + bytes[at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let mut end = digits(sign(0));
    if bytes.get(end) == Some(&b'.') {
        end = digits(end + 1);
    }
    if !bytes[..end].iter().any(u8::is_ascii_digit) {
        return None;
    }
    if matches!(bytes.get(end), Some(b'e' | b'E')) && digits(sign(end + 1)) > sign(end + 1) {
        end = digits(sign(end + 1));
    }
    Some((str::from_utf8(&bytes[..end]).ok()?, bytes[end..].trim_ascii().is_empty()))
}

/// The shortest text that reads back as `double`, with an exponent where MySQL uses one.
pub fn double_text(double: f64) -> String {
    let size = double.abs();
    if size == 0.0 {
        "0".into()
    } else if size < 1e-15 || (size >= 1e15 && size.fract() == 0.0) {
        format!("{double:e}")
    } else {
        double.to_string()
    }
}
