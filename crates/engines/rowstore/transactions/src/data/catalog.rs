//! The databases and tables that exist at one position.
//!
//! A catalog never changes: a schema change makes the next one, the same way on every store. That
//! happens under the sequencer's lock and on the thread that renews the lease, so it must cost the
//! same however many tables there are. The maps are persistent: the next catalog shares them.

use std::sync::Arc;

use rpds::{RedBlackTreeMapSync as Map, RedBlackTreeSetSync as Set};
use serde::{Deserialize, Serialize};
use synod_types::codec::Added;
use synod_types::{Position, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::table::validate_name;
use super::{Collation, Schema, Table, TableId};
use crate::{Error, Result};

/// The most databases and tables, counted together. The engine stores the whole catalog as one value.
const MAX_ENTRIES: usize = 10_000;

/// The most memory that the catalog may take. A count is not enough, since a table may have thousands of
/// columns, and large defaults.
const MAX_BYTES: usize = 64 << 20;

/// A transaction that changes the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    /// Adds an empty database, with the collation for its tables that name none.
    CreateDatabase(String, #[serde(default, with = "Added::<541, 3>")] Collation),
    /// Removes a database with its tables.
    DropDatabase(String),
    /// Adds an empty table.
    CreateTable(Schema),
    /// Removes all of these tables, each given as (database, name), or none.
    DropTables(Vec<(String, String)>),
}

/// The databases and their tables. Names are compared as bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    position: Position,
    databases: Map<String, Map<String, Arc<Table>>>,
    /// Each database's.
    collations: Map<String, Collation>,
    ids: Set<TableId>,
    /// The memory that the tables take.
    bytes: usize,
}

/// The stored form: the position, the databases, and the tables.
type Stored = (Position, Vec<StoredDatabase>, Vec<(TableId, Schema)>);

#[derive(Serialize, Deserialize)]
struct StoredDatabase(String, #[serde(default, with = "Added::<542, 3>")] Collation);

impl Catalog {
    /// The position of the last schema change.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether there is a database of this name.
    pub fn has_database(&self, name: &str) -> bool {
        self.databases.contains_key(name)
    }

    /// The collation of a database, if it exists.
    pub fn collation(&self, database: &str) -> Option<Collation> {
        self.collations.get(database).copied()
    }

    /// The databases' names, in order.
    pub fn databases(&self) -> impl Iterator<Item = &str> {
        self.databases.keys().map(String::as_str)
    }

    /// One database's tables, in order of name.
    pub fn tables(&self, database: &str) -> impl Iterator<Item = &Arc<Table>> + use<'_> {
        self.databases.get(database).into_iter().flat_map(Map::values)
    }

    /// Every table, in order of database and name.
    pub fn all_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.databases.values().flat_map(Map::values)
    }

    /// The table of this name.
    pub fn table(&self, database: &str, name: &str) -> Option<&Arc<Table>> {
        self.databases.get(database)?.get(name)
    }

    /// A hash of everything in it, to compare stores by.
    pub fn digest(&self) -> u64 {
        xxh3_64(&self.encode())
    }

    pub(crate) fn has_table(&self, id: TableId) -> bool {
        self.ids.contains(&id)
    }

    /// Checks a table that was looked up in another catalog, older or newer.
    pub(crate) fn require(&self, table: &Table) -> Result<()> {
        if self.ids.contains(&table.id()) {
            Ok(())
        } else if table.id().0 > self.position.0 {
            Err(Error::TableChanged)
        } else {
            Err(Error::NoSuchTable(table.full_name()))
        }
    }

    /// The tables of this catalog that `change` drops.
    pub(crate) fn dropped_by(&self, change: &SchemaChange) -> Vec<&Arc<Table>> {
        match change {
            SchemaChange::DropDatabase(name) => self.tables(name).collect(),
            SchemaChange::DropTables(names) => {
                names.iter().filter_map(|(database, name)| self.table(database, name)).collect()
            }
            SchemaChange::CreateDatabase(..) | SchemaChange::CreateTable(_) => Vec::new(),
        }
    }

    /// The catalog after the transaction at `position` has made `change`.
    pub(crate) fn with(&self, change: &SchemaChange, position: Position) -> Result<Self> {
        let mut next = Self { position, ..self.clone() };
        match change {
            SchemaChange::CreateDatabase(name, collation) => {
                validate_name(name)?;
                if self.has_database(name) {
                    return Err(Error::DatabaseExists(name.clone()));
                }
                next.add_database(name.clone(), *collation);
            }
            SchemaChange::DropDatabase(name) => {
                next.collations.remove_mut(name);
                if !next.databases.remove_mut(name) {
                    return Err(Error::NoSuchDatabase(name.clone()));
                }
            }
            SchemaChange::CreateTable(schema) => {
                schema.validate()?;
                next.add(Table::new(TableId(position.0), schema.clone()))?;
            }
            SchemaChange::DropTables(names) => {
                for (database, name) in names {
                    if !next.databases.get_mut(database).is_some_and(|tables| tables.remove_mut(name)) {
                        return Err(Error::NoSuchTable(format!("{database}.{name}")));
                    }
                }
            }
        }
        for table in self.dropped_by(change) {
            next.ids.remove_mut(&table.id());
            next.bytes -= table.bytes();
        }
        if next.databases.size() + next.ids.size() > MAX_ENTRIES {
            return Err(Error::BadSchema(format!(
                "a store holds at most {MAX_ENTRIES} databases and tables"
            )));
        }
        Ok(next)
    }

    /// Refuses a new table whose collations were worked out in `earlier`, if they might be others here. The error was true
    /// at some moment between the two catalogs.
    pub(crate) fn check_inheritance(&self, change: &SchemaChange, earlier: &Self) -> Result<()> {
        let SchemaChange::CreateTable(Schema { database, name, .. }) = change else { return Ok(()) };
        if earlier.table(database, name).is_some() {
            return Err(Error::TableExists(name.clone()));
        }
        if earlier.collation(database) != self.collation(database) {
            return Err(Error::NoSuchDatabase(database.clone()));
        }
        Ok(())
    }

    /// Refuses a catalog that has grown too large since `earlier`. Only a primary checks this, so that
    /// whatever is in the log can always be applied.
    pub(crate) fn check_growth(&self, earlier: &Self) -> Result<()> {
        if self.bytes > MAX_BYTES.max(earlier.bytes) {
            return Err(Error::BadSchema(format!(
                "table definitions of over {} MiB in all",
                MAX_BYTES >> 20
            )));
        }
        Ok(())
    }

    fn add_database(&mut self, name: String, collation: Collation) {
        self.collations.insert_mut(name.clone(), collation);
        self.databases.insert_mut(name, Map::default());
    }

    fn add(&mut self, table: Table) -> Result<()> {
        let missing = || Error::NoSuchDatabase(table.database.clone());
        let tables = self.databases.get_mut(&table.database).ok_or_else(missing)?;
        if tables.contains_key(&table.name) {
            return Err(Error::TableExists(table.name.clone()));
        }
        self.ids.insert_mut(table.id());
        self.bytes += table.bytes();
        tables.insert_mut(table.name.clone(), Arc::new(table));
        Ok(())
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let tables = self.all_tables().map(|table| (table.id(), Schema::clone(table))).collect();
        let databases =
            self.collations.iter().map(|(name, collation)| StoredDatabase(name.clone(), *collation));
        let stored: Stored = (self.position, databases.collect(), tables);
        codec::encode(&stored)
    }

    /// Damage gives `None`, and a catalog that is too new an error.
    pub(crate) fn decode(bytes: &[u8]) -> std::io::Result<Option<Self>> {
        Ok(codec::decode_stored(bytes)?.and_then(Self::from_stored))
    }

    fn from_stored((position, databases, tables): Stored) -> Option<Self> {
        let mut catalog = Self { position, ..Self::default() };
        for StoredDatabase(name, collation) in databases {
            catalog.add_database(name, collation);
        }
        for (id, schema) in tables {
            catalog.add(Table::new(id, schema)).ok()?;
        }
        Some(catalog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, ColumnType};

    #[test]
    fn a_schema_change_does_not_copy_the_tables_that_it_leaves_alone() {
        let id = Column {
            name: "id".into(),
            kind: ColumnType::Int,
            nullable: false,
            default: None,
            collation: Default::default(),
        };
        let table = |n| Schema {
            database: "d".into(),
            name: format!("t{n}"),
            columns: vec![id.clone()],
            key: vec![0],
        };
        let mut changes = vec![SchemaChange::CreateDatabase("d".into(), Default::default())];
        changes.extend((0..1000).map(table).map(SchemaChange::CreateTable));
        let mut catalogs = vec![Catalog::default()];
        for (change, position) in changes.iter().zip(1..) {
            catalogs.push(catalogs.last().unwrap().with(change, Position(position)).unwrap());
        }
        let copies: usize = catalogs.last().unwrap().all_tables().map(Arc::strong_count).sum();
        assert!(copies < 20 * 1000, "{copies} copies of 1,000 tables");
    }
}
