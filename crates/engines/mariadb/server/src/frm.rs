//! Reads a table's definition from its `.frm` file, which the server writes in `build_frm_image`.
//!
//! The file is what the server made of a statement, so no spelling, comment or `sql_mode` can hide anything in it.

use crate::definitions::{HEADER_BYTES, TABLE};

/// The size of the block that precedes the columns, and that of each column after it.
pub(crate) const SUMMARY_BYTES: usize = 288;
pub(crate) const COLUMN_BYTES: usize = 17;
/// The blank bytes before the first expression.
pub(crate) const EXPRESSIONS_GAP: usize = 16;

/// The tag of the extension that names the columns of `SYSTEM_TIME`.
const SYSTEM_TIME: usize = 4;
/// That of the one which counts the keys `WITHOUT OVERLAPS`, and then lists them.
const WITHOUT_OVERLAPS: usize = 131;
const BIGINT: usize = 8;
/// The server's `HA_KEY_ALG_LONG_HASH`.
pub(crate) const LONG_HASH: usize = 5;
/// The server's `HA_FULLTEXT`, among a key's flags.
pub(crate) const FULLTEXT: usize = 128;
/// The kinds of expression that are a virtual column, and a column's default.
const VIRTUAL: usize = 0;
const DEFAULT: usize = 2;

/// What Synod needs to know of a table's definition.
#[derive(Debug, PartialEq, Eq)]
pub struct Definition {
    /// Whether it has a key that is declared as `PRIMARY`.
    pub has_primary_key: bool,
    /// Whether it has a unique key that the server checks by a hash, as for `USING HASH` or on a `BLOB`.
    pub has_hashed_key: bool,
    /// Whether it has a key `WITHOUT OVERLAPS`.
    pub has_period_key: bool,
    /// Whether it has a `FULLTEXT` index.
    pub has_fulltext_key: bool,
    /// Whether it has a column `FTS_DOC_ID`, from which InnoDB takes a row's number in a `FULLTEXT` index.
    pub has_document_id: bool,
    /// Whether it is a sequence, which has one row and no key.
    pub is_sequence: bool,
    /// How it keeps past rows, if it does.
    pub versioning: Option<Versioning>,
    /// Its `PARTITION BY` clause, as the server prints it, or nothing.
    pub partitioning: Vec<u8>,
    /// Each default that is not stored as a value: the column's index, and the expression as the server prints it.
    pub defaults: Vec<(usize, Vec<u8>)>,
    /// The same for each virtual column.
    pub virtual_columns: Vec<(usize, Vec<u8>)>,
}

/// What a system-versioned table marks its rows with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Versioning {
    /// The time.
    Timestamps,
    /// InnoDB's numbers for its transactions.
    TransactionIds,
}

impl Definition {
    /// Gives `None` unless `file` is a table's, in the format of MariaDB 10.2 and later.
    pub fn parse(file: &[u8]) -> Option<Self> {
        if !file.starts_with(&TABLE) {
            return None;
        }
        let extensions = part(file, HEADER_BYTES, number(file, 4, 2)?)?;
        let summary = file.get(number(file, HEADER_BYTES + extensions.len(), 4)?..)?;
        let columns = part(summary, SUMMARY_BYTES, number(summary, 258, 2)? * COLUMN_BYTES)?;
        // The columns' names, the values of their `ENUM`s, and their comments lie before the expressions.
        let names = part(summary, SUMMARY_BYTES + columns.len(), number(summary, 268, 2)?)?;
        let texts = names.len() + number(summary, 274, 2)? + number(summary, 284, 2)?;
        let expressions = part(summary, SUMMARY_BYTES + columns.len() + texts, number(summary, 286, 2)?)?;

        let versioning = match extension(extensions, SYSTEM_TIME) {
            None => None,
            Some(period) if number(columns, number(period, 0, 2)? * COLUMN_BYTES + 13, 1)? == BIGINT => {
                Some(Versioning::TransactionIds)
            }
            Some(_) => Some(Versioning::Timestamps),
        };
        let (kinds, key_names) = keys(part(file, number(file, 6, 2)?, number(file, 28, 2)?)?)?;
        Some(Self {
            has_primary_key: key_names.starts_with(b"\xffPRIMARY\xff"),
            has_hashed_key: kinds.iter().any(|&[_, algorithm]| algorithm == LONG_HASH),
            has_period_key: extension(extensions, WITHOUT_OVERLAPS)
                .is_some_and(|it| number(it, 0, 2) != Some(0)),
            has_fulltext_key: kinds.iter().any(|&[flags, _]| flags & FULLTEXT != 0),
            has_document_id: names.split(|&byte| byte == 255).any(|name| name == b"FTS_DOC_ID"),
            is_sequence: number(file, 39, 1)? >> 4 & 3 == 2,
            versioning,
            partitioning: partitioning(file)?.to_vec(),
            defaults: of_kind(expressions, DEFAULT)?,
            virtual_columns: of_kind(expressions, VIRTUAL)?,
        })
    }
}

pub(crate) fn part(bytes: &[u8], start: usize, length: usize) -> Option<&[u8]> {
    bytes.get(start..start + length)
}

/// A little-endian number.
pub(crate) fn number(bytes: &[u8], start: usize, length: usize) -> Option<usize> {
    Some(part(bytes, start, length)?.iter().rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte)))
}

pub(crate) fn extension(mut extensions: &[u8], wanted: usize) -> Option<&[u8]> {
    loop {
        let (start, length) = match number(extensions, 1, 1)? {
            0 => (4, number(extensions, 2, 2)?),
            length => (2, length),
        };
        if number(extensions, 0, 1)? == wanted {
            return part(extensions, start, length);
        }
        extensions = extensions.get(start + length..)?;
    }
}

/// The keys' flags and algorithms, and their names, each after a byte of 255. The primary key sorts first.
fn keys(keys: &[u8]) -> Option<(Vec<[usize; 2]>, &[u8])> {
    let first = number(keys, 0, 1)?;
    let count = if first < 128 { first } else { number(keys, 1, 1)? << 7 | (first - 128) };
    let mut rest = keys.get(6..)?;
    let mut kinds = Vec::new();
    for _ in 0..count {
        kinds.push([number(rest, 0, 2)?, number(rest, 5, 1)?]);
        let columns = number(rest, 4, 1)?;
        rest = rest.get(8 + 9 * columns..)?;
    }
    Some((kinds, rest))
}

fn partitioning(file: &[u8]) -> Option<&[u8]> {
    // It follows the room for the keys, the row of default values, the connection string and the engine's name.
    let mut at = number(file, 6, 2)? + number(file, 47, 4)? + number(file, 16, 2)?;
    at += 2 + number(file, at, 2)?;
    at += 2 + number(file, at, 2)?;
    part(file, at + 4, number(file, at, 4)?)
}

fn of_kind(expressions: &[u8], kind: usize) -> Option<Vec<(usize, Vec<u8>)>> {
    let mut expressions = expressions.get(EXPRESSIONS_GAP..).unwrap_or_default();
    let mut found = Vec::new();
    while !expressions.is_empty() {
        let start = 6 + number(expressions, 5, 1)?;
        let text = part(expressions, start, number(expressions, 3, 2)?)?;
        if number(expressions, 0, 1)? == kind {
            found.push((number(expressions, 1, 2)?, text.to_vec()));
        }
        expressions = &expressions[start + text.len()..];
    }
    Some(found)
}
