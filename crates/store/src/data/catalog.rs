//! The databases and tables that exist at one position.
//!
//! A catalog never changes: a schema change makes the next one, the same way on every store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64;

use super::table::validate_name;
use super::{Schema, Table, TableId};
use crate::{Error, Result};

/// Databases and tables together. Each schema change copies the catalog and stores it whole.
const MAX_ENTRIES: usize = 10_000;

/// A transaction that changes the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaChange {
    /// Adds an empty database.
    CreateDatabase(String),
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
    databases: BTreeMap<String, BTreeMap<String, Arc<Table>>>,
    ids: BTreeSet<TableId>,
}

/// The stored form: the position, the databases, and the tables.
type Stored = (Position, Vec<String>, Vec<(TableId, Schema)>);

impl Catalog {
    /// The position of the last schema change.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether there is a database of this name.
    pub fn has_database(&self, name: &str) -> bool {
        self.databases.contains_key(name)
    }

    /// The databases' names, in order.
    pub fn databases(&self) -> impl Iterator<Item = &str> {
        self.databases.keys().map(String::as_str)
    }

    /// One database's tables, in order of name.
    pub fn tables(&self, database: &str) -> impl Iterator<Item = &Arc<Table>> + use<'_> {
        self.databases.get(database).into_iter().flat_map(BTreeMap::values)
    }

    /// Every table, in order of database and name.
    pub fn all_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.databases.values().flat_map(BTreeMap::values)
    }

    /// The table of this name.
    pub fn table(&self, database: &str, name: &str) -> Option<&Arc<Table>> {
        self.databases.get(database)?.get(name)
    }

    /// A hash of everything in it, to compare stores by.
    pub fn digest(&self) -> u64 {
        xxh3_64(&self.encode())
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

    /// The tables that are in `earlier` and not here.
    pub(crate) fn dropped_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = TableId> {
        earlier.ids.difference(&self.ids).copied()
    }

    /// The catalog after the transaction at `position` has made `change`.
    pub(crate) fn with(&self, change: &SchemaChange, position: Position) -> Result<Self> {
        let mut databases = self.databases.clone();
        match change {
            SchemaChange::CreateDatabase(name) => {
                validate_name(name)?;
                if databases.insert(name.clone(), BTreeMap::new()).is_some() {
                    return Err(Error::DatabaseExists(name.clone()));
                }
            }
            SchemaChange::DropDatabase(name) => {
                databases.remove(name).ok_or_else(|| Error::NoSuchDatabase(name.clone()))?;
            }
            SchemaChange::CreateTable(schema) => {
                schema.validate()?;
                let missing = || Error::NoSuchDatabase(schema.database.clone());
                let tables = databases.get_mut(&schema.database).ok_or_else(missing)?;
                let table = Arc::new(Table::new(TableId(position.0), schema.clone()));
                if tables.insert(schema.name.clone(), table).is_some() {
                    return Err(Error::TableExists(schema.name.clone()));
                }
            }
            SchemaChange::DropTables(names) => {
                for (database, name) in names {
                    let dropped = databases.get_mut(database).and_then(|tables| tables.remove(name));
                    dropped.ok_or_else(|| Error::NoSuchTable(format!("{database}.{name}")))?;
                }
            }
        }
        let next = Self::new(position, databases);
        if next.databases.len() + next.ids.len() > MAX_ENTRIES {
            return Err(Error::BadSchema(format!(
                "a store holds at most {MAX_ENTRIES} databases and tables"
            )));
        }
        Ok(next)
    }

    fn new(position: Position, databases: BTreeMap<String, BTreeMap<String, Arc<Table>>>) -> Self {
        let ids = databases.values().flat_map(BTreeMap::values).map(|table| table.id()).collect();
        Self { position, databases, ids }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let tables = self.all_tables().map(|table| (table.id(), Schema::clone(table))).collect();
        let stored: Stored = (self.position, self.databases.keys().cloned().collect(), tables);
        postcard::to_stdvec(&stored).expect("plain data encodes")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (position, names, tables): Stored = postcard::from_bytes(bytes).ok()?;
        let mut databases: BTreeMap<_, _> = names.into_iter().map(|name| (name, BTreeMap::new())).collect();
        for (id, schema) in tables {
            databases
                .get_mut(&schema.database)?
                .insert(schema.name.clone(), Arc::new(Table::new(id, schema)));
        }
        Some(Self::new(position, databases))
    }
}
