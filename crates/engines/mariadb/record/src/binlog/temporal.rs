//! Dates and times, written as the server would print them. All but `DATE` are big-endian, and end with a byte
//! for each two digits of a second's fraction.

use std::time::{Duration, UNIX_EPOCH};

use super::cursor::Cursor;

const MAX_DIGITS: usize = 6;

pub(super) fn date(row: &mut Cursor<'_>) -> Option<String> {
    let bits = row.little(3)?;
    Some(format!("{:04}-{:02}-{:02}", bits >> 9, bits >> 5 & 15, bits & 31))
}

/// A `TIME` is one signed number, fraction included, offset by half of its range.
pub(super) fn time(row: &mut Cursor<'_>, digits: usize) -> Option<String> {
    let fraction_bits = 8 * fraction_bytes(digits)?;
    let (stored, zero) = (row.big(3 + fraction_bits / 8)?, 1 << (23 + fraction_bits));
    let (sign, bits) = (if stored < zero { "-" } else { "" }, stored.abs_diff(zero));
    Some(format!("{sign}{}{}", clock(bits >> fraction_bits), fraction(bits % (1 << fraction_bits), digits)))
}

pub(super) fn date_time(row: &mut Cursor<'_>, digits: usize) -> Option<String> {
    let (bits, part) = (row.big(5)? % (1 << 39), row.big(fraction_bytes(digits)?)?);
    let (months, day) = (bits >> 22, bits >> 17 & 31);
    let (year, month) = (months / 13, months % 13);
    Some(format!("{year:04}-{month:02}-{day:02} {}{}", clock(bits % (1 << 17)), fraction(part, digits)))
}

/// A `TIMESTAMP` is given in UTC.
pub(super) fn timestamp(row: &mut Cursor<'_>, digits: usize) -> Option<String> {
    let (seconds, part) = (row.big(4)?, row.big(fraction_bytes(digits)?)?);
    let moment = match (seconds, part) {
        (0, 0) => "0000-00-00 00:00:00".into(),
        _ => humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string(),
    };
    Some(moment.trim_end_matches('Z').replace('T', " ") + &fraction(part, digits))
}

fn clock(bits: u64) -> String {
    format!("{:02}:{:02}:{:02}", bits >> 12, bits >> 6 & 63, bits & 63)
}

fn fraction_bytes(digits: usize) -> Option<usize> {
    (digits <= MAX_DIGITS).then_some(digits.div_ceil(2))
}

fn fraction(stored: u64, digits: usize) -> String {
    match digits {
        0 => String::new(),
        1 | 3 | 5 => format!(".{:0digits$}", stored / 10),
        _ => format!(".{stored:0digits$}"),
    }
}
