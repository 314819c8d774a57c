//! Reads from a table's `.frm` file what gives the bytes of its columns their meaning.

use crate::definitions::{HEADER_BYTES, TABLE};
use crate::frm::{COLUMN_BYTES, SUMMARY_BYTES, number, part};

/// One of a column's flags.
const SIGNED: usize = 1;

/// A column as its table defines it.
pub struct DefinedColumn<'a> {
    /// In UTF-8.
    pub name: &'a [u8],
    /// Is `None` unless it holds whole numbers.
    pub is_unsigned: Option<bool>,
    /// The server's number for it. Is `None` unless it holds strings, or a plugin's type such as `UUID`.
    pub collation: Option<usize>,
    /// The values of an `ENUM` or a `SET`. They are in hexadecimal if each character takes several bytes, as in UTF-16.
    pub labels: Vec<&'a [u8]>,
}

impl<'a> DefinedColumn<'a> {
    /// All of them, with those that the server hides. Gives `None` unless `file` is a table's.
    pub fn all_in(file: &'a [u8]) -> Option<Vec<Self>> {
        let extensions = number(file, 4, 2).filter(|_| file.starts_with(&TABLE))?;
        let summary = file.get(number(file, HEADER_BYTES + extensions, 4)?..)?;
        let records = part(summary, SUMMARY_BYTES, number(summary, 258, 2)? * COLUMN_BYTES)?;
        let names = part(summary, SUMMARY_BYTES + records.len(), number(summary, 268, 2)?)?;
        let lists =
            lists(part(summary, SUMMARY_BYTES + records.len() + names.len(), number(summary, 274, 2)?)?)?;
        let column = |(record, name): (&[u8], &'a [u8])| {
            // The codes are those of the server's `enum_field_types`.
            let (flags, list, code) = (number(record, 8, 2)?, number(record, 12, 1)?, number(record, 13, 1)?);
            let collation = number(record, 11, 1)? << 8 | number(record, 14, 1)?;
            Some(Self {
                name,
                is_unsigned: matches!(code, 1..=3 | 8 | 9).then_some(flags & SIGNED == 0),
                collation: matches!(code, 15 | 249..=254).then_some(collation),
                labels: if matches!(code, 247 | 248) {
                    lists.get(list.checked_sub(1)?)?.clone()
                } else {
                    Vec::new()
                },
            })
        };
        records.chunks(COLUMN_BYTES).zip(names.split(|&byte| byte == 255).skip(1)).map(column).collect()
    }
}

/// Each list starts with the byte that ends each of its labels, and a zero follows it.
fn lists(mut rest: &[u8]) -> Option<Vec<Vec<&[u8]>>> {
    let mut lists = Vec::new();
    while let Some(separator) = rest.split_off_first() {
        let mut labels = Vec::new();
        while *rest.first()? != 0 {
            let length = rest.iter().position(|byte| byte == separator)?;
            labels.push(&rest[..length]);
            rest = &rest[length + 1..];
        }
        rest = &rest[1..];
        lists.push(labels);
    }
    Some(lists)
}
