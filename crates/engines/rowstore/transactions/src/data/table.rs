//! Tables: the only way to make a row or a key, so that each one fits its definition.

use std::collections::HashSet;
use std::ops::{Bound, Deref};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use synod_types::codec;

use super::{BadValue, Column, ColumnType, Decimal, Key, KeyRange, Row, Value};
use crate::{Error, Result};

/// The most columns in a table, as in MySQL. Change records repeat the column names, so they have to be
/// bounded.
const MAX_COLUMNS: usize = 4096;
const MAX_NAME_BYTES: usize = 256;

/// Names a table for ever: it is the position of the transaction that created it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// A table's definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The database it is in.
    pub database: String,
    /// Its name there.
    pub name: String,
    /// Its columns.
    pub columns: Vec<Column>,
    /// The primary key, as indexes into `columns`.
    pub key: Vec<usize>,
}

impl Schema {
    /// `database.name`.
    pub fn full_name(&self) -> String {
        format!("{}.{}", self.database, self.name)
    }

    pub(super) fn validate(&self) -> Result<()> {
        validate_name(&self.name)?;
        require(self.columns.len() <= MAX_COLUMNS, || format!("a table has at most {MAX_COLUMNS} columns"))?;
        require(!self.key.is_empty(), || "a table needs a primary key".into())?;
        for (at, index) in self.key.iter().enumerate() {
            let usable = self.columns.get(*index).is_some_and(|column| !column.nullable);
            require(usable && !self.key[..at].contains(index), || {
                "a primary key is made of distinct NOT NULL columns".into()
            })?;
        }
        let mut names = HashSet::with_capacity(self.columns.len());
        for column in &self.columns {
            let name = &column.name;
            validate_name(name)?;
            require(names.insert(name), || format!("there are two columns named '{name}'"))?;
            if let ColumnType::Decimal { precision, scale } = column.kind {
                require((1..=Decimal::MAX_PRECISION).contains(&precision) && scale <= precision, || {
                    format!("column '{name}' needs a precision from 1 to 38, and a scale within it")
                })?;
            }
            if let Some(default) = &column.default {
                column.check(default).map_err(|why| misfit(column, why))?;
            }
        }
        Ok(())
    }
}

pub(super) fn validate_name(name: &str) -> Result<()> {
    require((1..=MAX_NAME_BYTES).contains(&name.len()), || format!("a name has 1 to {MAX_NAME_BYTES} bytes"))
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::BadSchema(complaint())) }
}

fn misfit(column: &Column, why: BadValue) -> Error {
    Error::BadValue { column: column.name.clone(), why }
}

/// What a reader of the log needs to know of a table to make sense of its rows, like MySQL's table map event.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TableMap {
    pub id: TableId,
    pub database: String,
    pub name: String,
    pub columns: Vec<String>,
    pub key: Vec<usize>,
}

/// A table of the catalog.
///
/// Every transaction changes the count of its [`Arc`](std::sync::Arc). The alignment keeps that count out of
/// the cache lines that they all read.
#[derive(Debug, PartialEq, Eq)]
#[repr(align(64))]
pub struct Table {
    id: TableId,
    schema: Schema,
    /// Its [`TableMap`], which is encoded once because change records carry it.
    table_map: Bytes,
}

impl Deref for Table {
    type Target = Schema;

    fn deref(&self) -> &Schema {
        &self.schema
    }
}

impl Table {
    /// About how much memory its definition takes.
    pub(super) fn bytes(&self) -> usize {
        let column = |column: &Column| {
            let default = if let Some(Value::Bytes(default)) = &column.default { default.len() } else { 0 };
            size_of::<Column>() + column.name.len() + default
        };
        self.table_map.len() + self.columns.iter().map(column).sum::<usize>()
    }

    pub(super) fn new(id: TableId, schema: Schema) -> Self {
        let Schema { database, name, columns, key } = schema.clone();
        let columns = columns.into_iter().map(|column| column.name).collect();
        let table_map = TableMap { id, database, name, columns, key };
        let table_map = codec::encode(&table_map).into();
        Self { id, schema, table_map }
    }

    /// Its ID, which no other table has had or will have.
    pub fn id(&self) -> TableId {
        self.id
    }

    pub(crate) fn table_map(&self) -> &Bytes {
        &self.table_map
    }

    /// Encodes one value for each column, if they all fit.
    pub fn row(&self, values: &[Value]) -> Result<Row> {
        assert_eq!(values.len(), self.columns.len(), "one value for each column");
        for (column, value) in self.columns.iter().zip(values) {
            column.check(value).map_err(|why| misfit(column, why))?;
        }
        Ok(Row::encode(values))
    }

    /// The key with these values, one for each key column.
    pub fn key(&self, values: &[Value]) -> Result<Key> {
        assert_eq!(values.len(), self.schema.key.len(), "one value for each key column");
        self.leading(values)
    }

    /// The key of the row with these values, one for each column.
    pub fn key_of(&self, values: &[Value]) -> Result<Key> {
        self.leading(self.schema.key.iter().map(|&column| &values[column]))
    }

    /// All its keys.
    pub fn all(&self) -> KeyRange {
        KeyRange::table(self.id)
    }

    /// The keys that start with `prefix` and whose next column lies between the bounds. Values
    /// must be of their column's type, but may be larger than it can hold.
    pub fn range(&self, prefix: &[Value], lower: Bound<&Value>, upper: Bound<&Value>) -> Result<KeyRange> {
        let at = |bound| self.leading(prefix.iter().chain([bound]));
        let start = match lower {
            Bound::Included(value) => at(value)?,
            Bound::Excluded(value) => at(value)?.beyond(),
            Bound::Unbounded => self.leading(prefix)?,
        };
        let end = match upper {
            Bound::Included(value) => at(value)?.beyond(),
            Bound::Excluded(value) => at(value)?,
            Bound::Unbounded => self.leading(prefix)?.beyond(),
        };
        Ok(KeyRange { start, end })
    }

    /// One of its rows, as an object from column name to value.
    pub fn to_json(&self, row: &Row) -> serde_json::Value {
        self.columns.iter().zip(row.values()).map(|(column, value)| (&column.name, value.to_json())).collect()
    }

    fn leading<'a>(&self, values: impl IntoIterator<Item = &'a Value>) -> Result<Key> {
        let mut key = Key::prefix(self.id);
        for (at, value) in values.into_iter().enumerate() {
            let column = &self.columns[self.schema.key[at]];
            if !column.kind.is_type_of(value) {
                return Err(misfit(
                    column,
                    if *value == Value::Null { BadValue::Null } else { BadValue::WrongType },
                ));
            }
            key.push(value);
        }
        Ok(key)
    }
}
