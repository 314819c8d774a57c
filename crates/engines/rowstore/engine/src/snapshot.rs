//! The row store's part in comparing members.

use std::io;
use std::sync::Arc;

use synod_runtime::{Definitions, RangeDigest, RowRange, Sample, Snapshot, TableList};
use synod_transactions::{Digest, Error, Key, KeyRange, Table};

/// A row is shown up to this many characters.
const SHOWN_CHARACTERS: usize = 1000;

/// The row store at one position.
#[derive(Clone)]
pub struct RowSnapshot(pub(crate) synod_transactions::Snapshot);

impl RowSnapshot {
    fn locate(&self, range: &RowRange) -> io::Result<(Arc<Table>, KeyRange)> {
        let (database, name) = &range.table;
        let table = self.0.catalog().table(database, name).cloned();
        let table =
            table.ok_or_else(|| io::Error::other(Error::NoSuchTable(format!("{database}.{name}"))))?;
        let keys = match &range.after {
            Some(key) => table.all().after(&Key::from_bytes(key)),
            None => table.all(),
        };
        Ok((table, keys))
    }
}

impl Snapshot for RowSnapshot {
    fn tables(&self) -> io::Result<TableList> {
        let catalog = self.0.catalog();
        let mut tables: Vec<_> =
            catalog.all_tables().map(|table| (table.database.clone(), table.name.clone())).collect();
        tables.sort();
        Ok(TableList { digest: catalog.digest(), tables, ..TableList::default() })
    }

    /// A table is never altered, and one that is created again has a new ID.
    fn definitions(&self) -> io::Result<Definitions> {
        let tables = self.0.catalog().all_tables();
        Ok(tables.map(|table| ((table.database.clone(), table.name.clone()), table.id().0)).collect())
    }

    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest> {
        let (_, keys) = self.locate(range)?;
        let Digest { rows, hash, last } = self.0.digest(&keys, range.rows).map_err(io::Error::other)?;
        Ok(RangeDigest {
            rows,
            hash,
            last: last.map(|key| key.as_bytes().into()),
            bytes: 0,
            parts: None,
            has_parts_as_stored: false,
        })
    }

    fn sum(&self, range: &RowRange) -> io::Result<RangeDigest> {
        let Ok((_, keys)) = self.locate(range) else { return Ok(RangeDigest::default()) };
        let sum = self.0.digest_within(&keys, range.rows, RangeDigest::ENOUGH_BYTES);
        let (Digest { rows, hash, last }, bytes) = sum.map_err(io::Error::other)?;
        Ok(RangeDigest {
            rows,
            hash,
            last: last.map(|key| key.as_bytes().into()),
            bytes,
            parts: None,
            has_parts_as_stored: false,
        })
    }

    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>> {
        let (table, keys) = self.locate(range)?;
        Ok(self.0.rows(&keys, 1).map_err(io::Error::other)?.pop().map(|(key, row)| {
            let row = table.to_json(&row);
            let columns = table.key.iter().map(|&column| &table.columns[column].name);
            let name: Vec<_> = columns.map(|column| format!("{column} = {}", row[column])).collect();
            let row = row.to_string().chars().take(SHOWN_CHARACTERS).collect();
            Sample { key: key.as_bytes().into(), name: name.join(", "), row, is_local: false }
        }))
    }
}
