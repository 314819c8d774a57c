//! `DECIMAL` values. Each nine digits take four bytes, counting outward from the point, and the digits left
//! over at either end take as few as they need. The first bit is set unless the number is negative, in which
//! case every bit is inverted.

use std::iter::{once, repeat_n};

use super::cursor::Cursor;

const GROUP_DIGITS: usize = 9;
const BYTES_FOR_DIGITS: [usize; GROUP_DIGITS + 1] = [0, 1, 1, 2, 2, 3, 3, 4, 4, 4];

/// The size of a value.
pub(super) fn bytes(precision: usize, scale: usize) -> Option<usize> {
    let bytes = |digits| digits / GROUP_DIGITS * 4 + BYTES_FOR_DIGITS[digits % GROUP_DIGITS];
    Some(bytes(precision.checked_sub(scale)?) + bytes(scale))
}

pub(super) fn decode(row: &mut Cursor<'_>, precision: usize, scale: usize) -> Option<String> {
    let whole = precision.checked_sub(scale)?;
    let groups = once(whole % GROUP_DIGITS)
        .chain(repeat_n(GROUP_DIGITS, whole / GROUP_DIGITS + scale / GROUP_DIGITS))
        .chain(once(scale % GROUP_DIGITS))
        .filter(|&digits| digits > 0);
    let mut bytes = row.take(bytes(precision, scale)?)?.to_vec();
    let is_negative = bytes.first()? & 0x80 == 0;
    bytes[0] ^= 0x80;
    if is_negative {
        bytes.iter_mut().for_each(|byte| *byte = !*byte);
    }
    let mut bytes = Cursor(&bytes);
    let digits = groups.map(|digits| Some(format!("{:0digits$}", bytes.big(BYTES_FOR_DIGITS[digits])?)));
    let digits: String = digits.collect::<Option<_>>()?;
    let (whole, fraction) = digits.split_at(whole);
    let (sign, point) = (if is_negative { "-" } else { "" }, if scale > 0 { "." } else { "" });
    Some(format!("{sign}{:0>1}{point}{fraction}", whole.trim_start_matches('0')))
}
