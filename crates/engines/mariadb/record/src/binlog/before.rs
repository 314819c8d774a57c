//! The before images of a write set, for an applier to compare with the rows that it finds.

use std::collections::HashMap;
use std::rc::Rc;

use super::changed_rows::{ChangedRow, ChangedRows, Malformed, PackedImage, read_image};
use super::cursor::Cursor;
use super::table::Table;
use super::{WRITE_ROWS, events, value};

/// A value in a message is cut to this many characters.
const SHOWN_CHARACTERS: usize = 64;

/// Reads the before images in the order in which the server looks their rows up.
pub struct BeforeImages<'a>(ChangedRows<'a>);

/// A row as the primary had it, before it changed or deleted it.
pub struct BeforeImage<'a> {
    table: Rc<Table<'a>>,
    present: &'a [u8],
    bytes: &'a [u8],
}

/// A column in which a stored row differs from its before image.
pub struct ColumnDifference<'a> {
    /// The column's name.
    pub column: &'a str,
    /// The value in the log, as text.
    pub logged: String,
    /// The stored value, as text.
    pub stored: String,
}

impl<'a> BeforeImages<'a> {
    /// Those of the write set with these events.
    pub fn of(write_set: &'a [u8]) -> Self {
        Self(ChangedRows::in_events(events(write_set).filter(|it| it.is_none_or(|it| it.kind != WRITE_ROWS))))
    }

    /// The next before image, if any is left.
    pub fn next_image(&mut self) -> Result<Option<BeforeImage<'a>>, Malformed> {
        while let Some(ChangedRow { table, images: [before, _] }) = self.0.next_row()? {
            // In a table without a key, the server itself finds each row by all of its columns.
            if let Some(PackedImage { present, bytes }) = before.filter(|_| !table.key.is_empty()) {
                return Ok(Some(BeforeImage { table, present, bytes }));
            }
        }
        Ok(None)
    }
}

impl BeforeImage<'_> {
    /// The names of its database and its table.
    pub fn table(&self) -> [&str; 2] {
        self.table.names()
    }

    /// Names the row by its key, as in `bank.accounts, row id = 7`.
    pub fn row(&self) -> String {
        let values = self.values(self.present, self.bytes).unwrap_or_default();
        let parts = self.table.key.iter().filter_map(|index| {
            let value = self.show(*index, (*values.get(index)?)?);
            Some(format!("{} = {value}", self.table.columns[*index].name))
        });
        format!("{}, row {}", self.table.name, parts.collect::<Vec<_>>().join(", "))
    }

    /// The columns in which `stored`, an image with all of the table's columns, differs from this one.
    pub fn differences(&self, stored: &[u8]) -> Result<Vec<ColumnDifference<'_>>, Malformed> {
        if stored == self.bytes {
            return Ok(Vec::new());
        }
        let all = vec![u8::MAX; self.table.columns.len().div_ceil(8)];
        let logged = self.values(self.present, self.bytes).ok_or(Malformed)?;
        let stored = self.values(&all, stored).ok_or(Malformed)?;
        let mut differences = Vec::new();
        for (index, column) in self.table.columns.iter().enumerate() {
            if let Some(&logged) = logged.get(&index)
                && logged != stored[&index]
            {
                differences.push(ColumnDifference {
                    column: &column.name,
                    logged: logged.map_or("NULL".into(), |value| self.show(index, value)),
                    stored: stored[&index].map_or("NULL".into(), |value| self.show(index, value)),
                });
            }
        }
        Ok(differences)
    }

    /// The values of a whole image, by the index of their column. `None` is NULL.
    fn values<'i>(&self, present: &[u8], image: &'i [u8]) -> Option<HashMap<usize, Option<&'i [u8]>>> {
        let mut values = HashMap::new();
        let read = read_image(&self.table, present, &mut Cursor(image), |index, value| {
            values.insert(index, value);
        })?;
        (read.len() == image.len()).then_some(values)
    }

    fn show(&self, index: usize, bytes: &[u8]) -> String {
        let value = value::decode(&self.table.columns[index], &mut Cursor(bytes));
        value.map_or("?".into(), |value| value.to_string().chars().take(SHOWN_CHARACTERS).collect())
    }
}
