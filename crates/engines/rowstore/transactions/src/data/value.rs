//! Values, and the columns that hold them. The store checks values and never converts them.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use synod_types::codec::Added;

/// The content of one column of one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// No value.
    Null,
    /// An `INT` or a `BIGINT`.
    Int(i64),
    /// A `DECIMAL`.
    Decimal(Decimal),
    /// Any string, text or binary. The store compares strings as bytes.
    Bytes(Bytes),
}

impl Value {
    /// Decimals become strings so that no reader rounds them; bytes that are not UTF-8 become hex.
    pub(crate) fn to_json(&self) -> serde_json::Value {
        match self {
            Self::Null => serde_json::Value::Null,
            Self::Int(number) => (*number).into(),
            Self::Decimal(number) => number.to_string().into(),
            Self::Bytes(bytes) => match str::from_utf8(bytes) {
                Ok(text) => text.into(),
                Err(_) => serde_json::json!({ "hex": format!("{bytes:x}") }),
            },
        }
    }
}

/// An exact number: `units` divided by ten to the power `scale`. Equality includes the scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decimal {
    /// The digits, without the point.
    pub units: i128,
    /// How many of them follow the point.
    pub scale: u8,
}

impl Decimal {
    /// The most digits that always fit in `units`.
    pub const MAX_PRECISION: u8 = 38;
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scale = usize::from(self.scale);
        let digits = format!("{:0width$}", self.units.unsigned_abs(), width = scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.units < 0 { "-" } else { "" };
        let point = if scale > 0 { "." } else { "" };
        write!(f, "{sign}{whole}{point}{fraction}")
    }
}

/// What a column may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// A signed 32-bit number.
    Int,
    /// A signed 64-bit number.
    BigInt,
    /// An exact number.
    Decimal {
        /// How many digits in all.
        precision: u8,
        /// How many of them follow the point.
        scale: u8,
    },
    /// UTF-8 of at most this many characters.
    Char(u32),
    /// UTF-8 of at most this many characters.
    VarChar(u32),
    /// At most this many bytes.
    VarBinary(u32),
    /// UTF-8 of at most this many bytes.
    Text(u32),
    /// At most this many bytes.
    Blob(u32),
}

impl ColumnType {
    /// Whether `value` is of this type, whatever its size.
    pub(super) fn is_type_of(self, value: &Value) -> bool {
        match self {
            Self::Int | Self::BigInt => matches!(value, Value::Int(_)),
            Self::Decimal { scale, .. } => matches!(value, Value::Decimal(number) if number.scale == scale),
            _ => matches!(value, Value::Bytes(_)),
        }
    }
}

/// How statements compare a column's text. The store only keeps this, and orders its keys as bytes. Of two clauses, the later of these holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Collation {
    /// That of a character set which is named alone: like [`Padded`](Self::Padded), and without case or accents.
    Usual,
    /// As bytes, and as if the shorter text were filled up with blanks.
    Padded,
    /// As bytes.
    #[default]
    Bytes,
}

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub kind: ColumnType,
    /// Whether it may hold `NULL`.
    pub nullable: bool,
    /// What an insert that leaves it out should use.
    pub default: Option<Value>,
    /// How it compares, if it is text.
    #[serde(default, with = "Added::<540, 3>")]
    pub collation: Collation,
}

impl Column {
    /// Says whether the column can hold `value` exactly as it is.
    #[inline]
    pub fn check(&self, value: &Value) -> Result<(), BadValue> {
        match (self.kind, value) {
            (ColumnType::BigInt, Value::Int(_)) => Ok(()),
            _ => self.check_limits(value),
        }
    }

    fn check_limits(&self, value: &Value) -> Result<(), BadValue> {
        let require = |fits: bool, why| if fits { Ok(()) } else { Err(why) };
        if *value == Value::Null {
            return require(self.nullable, BadValue::Null);
        }
        require(self.kind.is_type_of(value), BadValue::WrongType)?;
        match (self.kind, value) {
            (ColumnType::Int, Value::Int(number)) => {
                require(i32::try_from(*number).is_ok(), BadValue::OutOfRange)
            }
            (ColumnType::Decimal { precision, .. }, Value::Decimal(number)) => require(
                number.units.unsigned_abs() < 10u128.saturating_pow(precision.into()),
                BadValue::OutOfRange,
            ),
            (ColumnType::Char(most) | ColumnType::VarChar(most), Value::Bytes(bytes)) if bytes.is_ascii() => {
                require(bytes.len() <= most as usize, BadValue::TooLong)
            }
            (ColumnType::Char(most) | ColumnType::VarChar(most), Value::Bytes(bytes)) => {
                let (text, most) = (str::from_utf8(bytes).map_err(|_| BadValue::NotUtf8)?, most as usize);
                require(text.len() <= most || text.chars().count() <= most, BadValue::TooLong)
            }
            (ColumnType::Text(most), Value::Bytes(bytes)) => {
                require(str::from_utf8(bytes).is_ok(), BadValue::NotUtf8)?;
                require(bytes.len() <= most as usize, BadValue::TooLong)
            }
            (ColumnType::VarBinary(most) | ColumnType::Blob(most), Value::Bytes(bytes)) => {
                require(bytes.len() <= most as usize, BadValue::TooLong)
            }
            _ => Ok(()),
        }
    }
}

/// Why a column cannot hold a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadValue {
    /// The column is `NOT NULL`.
    #[error("cannot be null")]
    Null,
    /// The value is of another type, or a decimal of another scale.
    #[error("the value is of the wrong type")]
    WrongType,
    /// The number is too large.
    #[error("the value is out of range")]
    OutOfRange,
    /// The string is too long.
    #[error("the value is too long")]
    TooLong,
    /// The column holds text and the bytes are not text.
    #[error("the value is not UTF-8")]
    NotUtf8,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimals_print_every_digit_of_their_scale() {
        let printed =
            [(-5, 2), (0, 0), (12300, 2)].map(|(units, scale)| Decimal { units, scale }.to_string());
        assert_eq!(printed, ["-0.05", "0", "123.00"]);
    }

    #[test]
    fn columns_take_values_up_to_their_limit_and_no_further() {
        let check = |kind, value| {
            Column { name: "c".into(), kind, nullable: false, default: None, collation: Default::default() }
                .check(&value)
        };
        let money = ColumnType::Decimal { precision: 4, scale: 2 };
        let decimal = |units, scale| Value::Decimal(Decimal { units, scale });
        let text = |text: &'static str| Value::Bytes(text.into());

        assert_eq!(check(ColumnType::Int, Value::Int(i32::MIN.into())), Ok(()));
        assert_eq!(check(ColumnType::Int, Value::Int(1 << 31)), Err(BadValue::OutOfRange));
        assert_eq!(check(ColumnType::Int, Value::Null), Err(BadValue::Null));
        assert_eq!(check(money, decimal(-9999, 2)), Ok(()));
        assert_eq!(check(money, decimal(10000, 2)), Err(BadValue::OutOfRange));
        assert_eq!(check(money, decimal(1, 1)), Err(BadValue::WrongType));
        assert_eq!(check(ColumnType::VarChar(2), text("éé")), Ok(()));
        assert_eq!(check(ColumnType::VarBinary(2), text("éé")), Err(BadValue::TooLong));
        assert_eq!(check(ColumnType::Text(9), Value::Bytes(vec![0xff].into())), Err(BadValue::NotUtf8));
    }
}
