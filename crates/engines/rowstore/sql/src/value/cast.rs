//! Fits a value into a column, as MySQL's strict mode does: fractions are rounded and surplus
//! trailing blanks dropped, and any other loss is an error.

use bytes::Bytes;
use synod_transactions::{BadValue, Column, ColumnType, Value as Stored};

use super::number::leading_number;
use super::{Number, Value, whole};
use crate::error::{Error, Result, quote};

/// `row` counts from 1 within the statement, for the message.
#[inline]
pub fn cast(value: &Value<'_>, column: &Column, row: usize) -> Result<Stored> {
    match (value, column.kind) {
        (&Value::Int(int), ColumnType::BigInt) => Ok(Stored::Int(int)),
        (&Value::Int(int), ColumnType::Int) if i32::try_from(int).is_ok() => Ok(Stored::Int(int)),
        _ => convert(value, column, row),
    }
}

fn convert(value: &Value<'_>, column: &Column, row: usize) -> Result<Stored> {
    let stored = match column.kind {
        _ if value.is_null() => Some(Stored::Null),
        ColumnType::Int | ColumnType::BigInt => integer(number(value, "integer", column, row)?),
        ColumnType::Decimal { scale, .. } => decimal(number(value, "decimal", column, row)?, scale),
        kind => Some(Stored::Bytes(Bytes::copy_from_slice(without_padding(&value.text(), kind)))),
    };
    let stored = stored.ok_or(BadValue::OutOfRange).and_then(|stored| column.check(&stored).map(|()| stored));
    stored.map_err(|misfit| match misfit {
        BadValue::Null => Error::null_in(&column.name),
        BadValue::OutOfRange => Error::out_of_range(&column.name, row),
        // MariaDB cuts surplus tabs and line breaks as it does blanks.
        BadValue::TooLong if fits_without_spacing(value, column) => {
            Error::unsupported("text that fits its column only without its last line breaks or tabs; trim it")
        }
        BadValue::TooLong => Error::too_long(&column.name, row),
        BadValue::NotUtf8 | BadValue::WrongType => {
            Error::incorrect_value("string", &quote(&value.text()), &column.name, row)
        }
    })
}

fn fits_without_spacing(value: &Value<'_>, column: &Column) -> bool {
    let is_text = matches!(column.kind, ColumnType::Char(_) | ColumnType::VarChar(_) | ColumnType::Text(_));
    is_text && column.check(&Stored::Bytes(Bytes::copy_from_slice(value.text().trim_ascii_end()))).is_ok()
}

/// MariaDB takes such a number for truncated, if it is meant for an integer.
fn has_tiny_exponent(text: &str) -> bool {
    text.split_once(['e', 'E']).is_some_and(|(_, power)| power.parse::<f64>().is_ok_and(|it| it <= -100.0))
}

fn number(value: &Value<'_>, wanted: &str, column: &Column, row: usize) -> Result<Number> {
    match value {
        Value::Null => Err(Error::null_in(&column.name)),
        Value::Int(int) => Ok(Number::Int(*int)),
        Value::Decimal(decimal) => Ok(Number::Decimal(*decimal)),
        Value::Double(double) => Ok(Number::Double(*double)),
        Value::Bytes(bytes) => match leading_number(bytes) {
            Some((text, true)) if wanted == "integer" && has_tiny_exponent(text) => {
                Err(Error::unsupported("a string with so small an exponent for an integer"))
            }
            Some((text, true)) => Ok(Number::parse(text)),
            Some((_, false)) => Err(Error::truncated(&column.name, row)),
            None => Err(Error::incorrect_value(wanted, &quote(bytes), &column.name, row)),
        },
    }
}

fn integer(number: Number) -> Option<Stored> {
    match number {
        Number::Int(int) => Some(int),
        Number::Decimal(decimal) => whole(decimal),
        Number::Double(double) => i64::try_from(double.round_ties_even() as i128).ok(),
    }
    .map(Stored::Int)
}

fn decimal(number: Number, scale: u8) -> Option<Stored> {
    let units = number.to_decimal()?.round(scale)?.units()?;
    Some(Stored::Decimal(synod_transactions::Decimal { units, scale }))
}

/// `CHAR` keeps no trailing blanks; the other text types keep those that they have room for.
fn without_padding(text: &[u8], kind: ColumnType) -> &[u8] {
    let unpadded = text.len() - text.iter().rev().take_while(|&&byte| byte == b' ').count();
    let room = match kind {
        _ if unpadded == text.len() => 0,
        ColumnType::Char(_) => 0,
        ColumnType::VarChar(most) => {
            let chars = text[..unpadded].iter().filter(|&&byte| byte & 0xc0 != 0x80).count();
            (most as usize).saturating_sub(chars)
        }
        ColumnType::Text(most) => (most as usize).saturating_sub(unpadded),
        _ => return text,
    };
    &text[..text.len().min(unpadded + room)]
}
