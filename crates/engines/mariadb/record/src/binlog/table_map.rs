//! What a write set says of the columns for which its rows were written.

use super::cursor::Cursor;
use super::table::{Kind, Table};
use super::text::BINARY;
use super::{TABLE_ID_BYTES, TABLE_MAP, events};

/// The event that describes a table to the rows that follow it.
#[derive(Clone, Copy)]
pub struct TableMap<'a>(&'a [u8]);

/// A column as the primary had it.
pub struct LoggedColumn<'a> {
    /// Is `None` if the map has only the types. The other fields then say nothing.
    pub name: Option<String>,
    /// Whether it holds numbers without a sign.
    pub is_unsigned: bool,
    /// The server's number for it. Is `None` unless it surely holds strings.
    pub collation: Option<usize>,
    /// The values of an `ENUM` or a `SET`.
    pub labels: Vec<&'a [u8]>,
}

impl<'a> TableMap<'a> {
    /// Those in a write set, up to the first event that cannot be read.
    pub fn all_in(write_set: &'a [u8]) -> impl Iterator<Item = Self> {
        events(write_set).flatten().filter(|event| event.kind == TABLE_MAP).map(|event| Self(event.body))
    }

    /// Its bytes, less the ID and the flags, which vary.
    pub fn content(self) -> &'a [u8] {
        content_of(self.0)
    }

    /// The table's database and name, and its columns. Gives `None` if a column's type is unknown.
    pub fn columns(self) -> Option<([String; 2], Vec<LoggedColumn<'a>>)> {
        let table = Table::decode(Cursor(self.0))?;
        let (names, has_names) = (table.names().map(String::from), table.has_names);
        let columns = table.columns.into_iter().map(|column| {
            let is_string = match column.kind {
                // `INET4`, `INET6` and `UUID` look like this.
                Kind::Fixed(4 | 16) => column.collation != BINARY,
                kind => kind.is_string(),
            };
            LoggedColumn {
                name: has_names.then_some(column.name),
                is_unsigned: column.is_unsigned,
                collation: is_string.then_some(column.collation),
                labels: column.labels,
            }
        });
        Some((names, columns.collect()))
    }
}

pub(super) fn content_of(body: &[u8]) -> &[u8] {
    body.get(TABLE_ID_BYTES + 2..).unwrap_or_default()
}
