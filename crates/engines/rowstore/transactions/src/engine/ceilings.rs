//! An upper bound on the keys of each table, which answers most inserts without asking RocksDB.
//!
//! An insert must first learn that its key has no row. Keys often rise, and the engine is some
//! milliseconds behind the commits, so a new key is usually above all that the engine holds, even when
//! clients send theirs somewhat out of order.

use hashbrown::HashMap;
use rocksdb::{DB, ErrorKind, ReadOptions};

use super::Update;
use crate::read_mostly::ReadMostly;
use crate::{Key, KeyRange, TableId};

/// The search for a table's last row gives up after this many deleted ones.
const MAX_DELETED_ROWS: u64 = 10_000;

/// No row of a table lies above its ceiling, now or in any snapshot. A table gets one at the first write
/// to it since the engine was opened, and it never falls.
#[derive(Default)]
pub(super) struct Ceilings(ReadMostly<HashMap<TableId, Key>>);

impl Ceilings {
    /// Whether `key` is sure to have no row.
    pub fn rules_out(&self, key: &Key) -> bool {
        key.table().is_some_and(|table| self.0.read().get(&table).is_some_and(|ceiling| key > ceiling))
    }

    /// Makes room for an update that is about to be written.
    pub fn raise(&self, db: &DB, update: &Update<'_>) -> Result<(), rocksdb::Error> {
        for puts in update.puts.chunk_by(|a, b| a.key.table() == b.key.table()) {
            let highest = puts.iter().map(|put| &put.key).max().expect("a chunk is not empty");
            let Some(table) = highest.table() else { continue };
            let known = self.0.read().get(&table).cloned();
            if known.as_ref().is_none_or(|ceiling| ceiling < highest) {
                let ceiling = known.map_or_else(|| find(db, table), Ok)?;
                self.0.write().insert(table, ceiling.max(highest.clone()));
            }
        }
        update.dropped.iter().for_each(|table| _ = self.0.write().remove(table));
        Ok(())
    }
}

fn find(db: &DB, table: TableId) -> Result<Key, rocksdb::Error> {
    let KeyRange { start, end } = KeyRange::table(table);
    let mut options = ReadOptions::default();
    options.set_iterate_range(start.as_bytes()..end.as_bytes());
    options.set_max_skippable_internal_keys(MAX_DELETED_ROWS);
    let mut cursor = db.raw_iterator_opt(options);
    cursor.seek_to_last();
    match cursor.status() {
        Ok(()) => Ok(cursor.key().map_or(start, Key::from_bytes)),
        Err(error) if error.kind() == ErrorKind::Incomplete => Ok(end),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use crate::engine::{FirstFault, Put, Rocks, StorageEngine, Update, fetch};
    use crate::{Key, Options, TableId};

    fn key(id: u16) -> Key {
        Key::from_bytes(&[Key::prefix(TableId(300)).as_bytes(), &id.to_be_bytes()].concat())
    }

    fn write(engine: &Rocks, ids: impl IntoIterator<Item = u16>, row: Option<&[u8]>) {
        let puts =
            ids.into_iter().map(|id| Put { key: key(id), position: Default::default(), row }).collect();
        engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
    }

    #[tokio::test]
    async fn rows_from_before_a_restart_are_found_however_many_deleted_ones_follow_them() {
        for last_deleted in [10, 30_000] {
            let dir = tempfile::tempdir().unwrap();
            let open = || Rocks::open(dir.path(), &Options::default(), FirstFault::default()).unwrap();
            let engine = open();
            write(&engine, 9..=last_deleted, Some(b"row"));
            engine.flush().unwrap();
            write(&engine, 10..=last_deleted, None);
            engine.flush().unwrap();
            engine.close();

            let engine = open();
            let snapshot = engine.freeze().unwrap();
            write(&engine, [1], Some(b"row"));
            assert!(fetch(&engine.newest(), &key(9)).await.unwrap().row.is_some());
            write(&engine, [9], None);
            assert!(fetch(&snapshot, &key(9)).await.unwrap().row.is_some());
        }
    }
}
