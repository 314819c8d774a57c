//! Sums up the rows that a transaction changes, so that InnoDB's account and the write set can be compared.

use std::fmt;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cursor::{Cursor, bit};
use super::table::{Kind, NAMES};
use super::{
    ANNOTATION, DELETE_ROWS, ENDS_STATEMENT, Event, HEADER_BYTES, SKIPS_FOREIGN_KEYS, TABLE_ID_BYTES,
    TABLE_MAP, UPDATE_ROWS, WRITE_ROWS, events, value,
};

/// The hash of one version of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(u64);

impl Version {
    /// `table` is the database's name and the table's, each followed by a zero. `image` is as in a rows event.
    /// Whether foreign keys are checked is part of the hash, because it decides whether the change cascades.
    pub fn new(table: &[u8], image: &[u8], checks_foreign_keys: bool) -> Self {
        let seed = xxh3_64_with_seed(table, checks_foreign_keys.into());
        Self(xxh3_64_with_seed(image, seed))
    }
}

/// The versions of rows that vanish and appear, in any order. An update is one of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    vanished: Sum,
    appeared: Sum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sum {
    count: u64,
    hashes: u64,
}

impl Sum {
    fn add(&mut self, version: Version) {
        self.count += 1;
        self.hashes = self.hashes.wrapping_add(version.0);
    }
}

impl Digest {
    /// Counts a version that is deleted, or replaced by an update.
    pub fn vanish(&mut self, version: Version) {
        self.vanished.add(version);
    }

    /// Counts a version that is inserted, or made by an update.
    pub fn appear(&mut self, version: Version) {
        self.appeared.add(version);
    }

    /// Whether it has counted nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { vanished: old, appeared: new } = self;
        write!(
            f,
            "{} old rows ({:016x}) and {} new ones ({:016x})",
            old.count, old.hashes, new.count, new.hashes
        )
    }
}

/// What a well-formed write set does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The rows that it changes.
    pub digest: Digest,
    /// Whether any statement runs with `foreign_key_checks` off.
    pub skips_foreign_keys: bool,
    /// Whether a table map lacks the names of its columns, and so its primary key too.
    pub lacks_names: bool,
    /// Where its last statement ends. Only table maps follow, which the server writes for a sequence that it has locked.
    pub(crate) bytes: usize,
}

struct Layout<'a> {
    id: &'a [u8],
    /// As [`Version::new`] takes it.
    name: Vec<u8>,
    columns: Vec<Kind>,
    has_names: bool,
}

/// Gives `None` unless `write_set` is a series of statements as an applier needs them: each has table maps, and then
/// whole rows of those tables, and its last event is marked as that.
pub(crate) fn summarize(write_set: &[u8]) -> Option<Summary> {
    let mut summary = Summary::default();
    let mut tables = Vec::new();
    // An applier takes this from a statement's first rows event, and ignores the flag of the others.
    let mut checks_foreign_keys = None;
    let mut end = 0;
    for event in events(write_set) {
        let Event { kind, body, .. } = event?;
        end += HEADER_BYTES + body.len();
        let mut body = Cursor(body);
        match kind {
            ANNOTATION => {}
            TABLE_MAP if checks_foreign_keys.is_none() => tables.push(Layout::decode(body)?),
            WRITE_ROWS | UPDATE_ROWS | DELETE_ROWS => {
                let id = body.take(TABLE_ID_BYTES)?;
                let flags = body.little(2)?;
                let table = tables.iter().find(|table| table.id == id)?;
                let is_checked = *checks_foreign_keys.get_or_insert(flags & SKIPS_FOREIGN_KEYS == 0);
                summary.skips_foreign_keys |= !is_checked;
                summary.lacks_names |= !table.has_names;
                table.add_rows(kind, body, is_checked, &mut summary.digest)?;
                if flags & ENDS_STATEMENT != 0 {
                    tables.clear();
                    checks_foreign_keys = None;
                    summary.bytes = end;
                }
            }
            _ => return None,
        }
    }
    // The lengths differ if `events` has passed over a description of the format.
    let is_complete = checks_foreign_keys.is_none() && end == write_set.len();
    is_complete.then_some(summary)
}

impl<'a> Layout<'a> {
    /// Reads no more of a table map than it takes to tell rows apart, since this runs for every commit.
    fn decode(mut body: Cursor<'a>) -> Option<Self> {
        let id = body.take(TABLE_ID_BYTES)?;
        let _flags = body.take(2)?;
        let name = [body.counted(1)?, body.take(1)?, body.counted(1)?, body.take(1)?].concat();
        let codes = body.string()?;
        let mut parameters = Cursor(body.string()?);
        let columns = codes.iter().map(|&code| match code {
            // `TIMESTAMP`, `TIME` and `DATETIME` in a table from before MariaDB 10.1, if they have no fraction.
            7 => Some(Kind::Integer(4)),
            11 => Some(Kind::Integer(3)),
            12 => Some(Kind::Integer(8)),
            _ => Kind::decode(code, &mut parameters),
        });
        let _nullable = body.take(codes.len().div_ceil(8));
        let has_names =
            std::iter::from_fn(|| body.byte().zip(body.string())).any(|(field, _)| field == NAMES);
        Some(Self { id, name, columns: columns.collect::<Option<_>>()?, has_names })
    }

    fn add_rows(&self, kind: u8, mut body: Cursor<'_>, is_checked: bool, digest: &mut Digest) -> Option<()> {
        let count = self.columns.len();
        if count == 0 || body.packed()? != count {
            return None;
        }
        let images_in_a_row = if kind == UPDATE_ROWS { 2 } else { 1 };
        for _ in 0..images_in_a_row {
            let present = body.take(count.div_ceil(8))?;
            if !(0..count).all(|column| bit(present, column)) {
                return None;
            }
        }
        loop {
            if kind != WRITE_ROWS {
                digest.vanish(Version::new(&self.name, self.take_image(&mut body)?, is_checked));
            }
            if kind != DELETE_ROWS {
                digest.appear(Version::new(&self.name, self.take_image(&mut body)?, is_checked));
            }
            if body.is_empty() {
                return Some(());
            }
        }
    }

    fn take_image<'b>(&self, body: &mut Cursor<'b>) -> Option<&'b [u8]> {
        let start = body.0;
        let nulls = body.take(self.columns.len().div_ceil(8))?;
        for (column, &kind) in self.columns.iter().enumerate() {
            if !bit(nulls, column) {
                value::skip(kind, body)?;
            }
        }
        Some(&start[..start.len() - body.0.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::binlog::sequence_step;

    const IMAGE: [u8; 58] = [0; 58];

    #[test]
    fn a_changed_byte_is_malformed_or_changes_the_digest_wherever_it_matters() {
        let whole = sequence_step(b"bank\0invoices\0", &IMAGE, 0).unwrap();
        let mut digest = Digest::default();
        digest.appear(Version::new(b"bank\0invoices\0", &IMAGE, true));
        assert_eq!(
            summarize(&whole),
            Some(Summary { digest, skips_foreign_keys: false, bytes: whole.len() })
        );
        let name = HEADER_BYTES + TABLE_ID_BYTES + 3;
        let rows = whole.len() - IMAGE.len() - TABLE_ID_BYTES - 4;
        for place in [name, rows, rows + TABLE_ID_BYTES].into_iter().chain(rows + 8..whole.len()) {
            for flipped in [1, 2] {
                let mut changed = whole.clone();
                changed[place] ^= flipped;
                assert_ne!(summarize(&changed).map(|it| it.digest), Some(digest), "byte {place}");
            }
        }
        for length in 0..whole.len() {
            assert!(summarize(&whole[..length]).is_none_or(|it| it.digest.is_empty()), "{length} bytes");
        }
        assert_eq!(summarize(&[&[0; 40], &whole[..]].concat()), None);
    }
}
