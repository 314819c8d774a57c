//! Checks a `CREATE` statement and turns it into the store's terms.

use synod_transactions::{Collation, Column, ColumnType, Decimal, Schema, Value as Stored};

use super::rows::MAX_COLUMNS;
use super::{NAME_COMPARISON, same_column};
use crate::error::{Error, Result};
use crate::limits::work;
use crate::syntax::ast::{ColumnDefinition, CreateTable, Name, TypeName};
use crate::value::cast;

// These limits are those of MySQL's InnoDB with utf8mb4.
const MAX_KEY_PARTS: usize = 32;
const MAX_KEY_BYTES: u64 = 3072;
const MAX_CHAR: u64 = 255;
const MAX_VARCHAR: u64 = 16_383;
const MAX_VARBINARY: u64 = 65_532;

fn is_usable(name: &str) -> bool {
    !name.is_empty() && !name.ends_with(' ') && !name.contains('\0')
}

pub fn check_database_name(name: &str) -> Result<()> {
    if is_usable(name) { Ok(()) } else { Err(Error::bad_database_name(name)) }
}

pub fn schema(database: &str, create: &CreateTable<'_>) -> Result<Schema> {
    if !is_usable(&create.name.table) {
        return Err(Error::bad_table_name(&create.name.table));
    }
    if create.columns.len() > MAX_COLUMNS {
        return Err(Error::too_many_columns());
    }
    let mut columns: Vec<Column> = Vec::new();
    for definition in &create.columns {
        work::spend(columns.len() * NAME_COMPARISON)?;
        work::allocate(definition.default.as_ref().map_or(0, |default| default.string_bytes()))?;
        if columns.iter().any(|earlier| same_column(&earlier.name, &definition.name)) {
            return Err(Error::duplicate_column(&definition.name));
        }
        columns.push(column(definition)?);
    }
    let key = match &create.keys[..] {
        [] => return Err(Error::no_key()),
        [names] => key(names, &columns)?,
        _ => return Err(Error::many_keys()),
    };
    for &index in &key {
        columns[index].nullable = false;
        columns[index].default.take_if(|default| *default == Stored::Null);
    }
    Ok(Schema { database: database.to_owned(), name: create.name.table.to_string(), columns, key })
}

/// Gives each column of text the collation that it names, or its table's, or else `inherited`. Refuses a key whose
/// collation would have MariaDB take two values for one, which the store keeps apart.
pub fn collate(create: &CreateTable<'_>, inherited: Collation, schema: &mut Schema) -> Result<()> {
    for (column, definition) in schema.columns.iter_mut().zip(&create.columns) {
        if let ColumnType::Char(_) | ColumnType::VarChar(_) | ColumnType::Text(_) = column.kind {
            column.collation = definition.collation.or(create.collation).unwrap_or(inherited);
        }
    }
    for column in schema.key.iter().map(|&index| &schema.columns[index]) {
        // A `CHAR` has no trailing blanks.
        if let (ColumnType::VarChar(_), Collation::Usual | Collation::Padded)
        | (ColumnType::Char(_), Collation::Usual) = (column.kind, column.collation)
        {
            return Err(Error::unsupported(
                "a key of text that is not compared as bytes; say COLLATE utf8mb4_nopad_bin",
            ));
        }
    }
    Ok(())
}

fn column(definition: &ColumnDefinition<'_>) -> Result<Column> {
    let name = &definition.name;
    if !is_usable(name) {
        return Err(Error::bad_column_name(name));
    }
    let kind = column_type(name, definition.kind)?;
    let column = Column {
        name: name.to_string(),
        kind,
        nullable: !definition.not_null,
        default: None,
        collation: Collation::Bytes,
    };
    let Some(given) = &definition.default else { return Ok(column) };
    // A row's value may lose its surplus blanks, but a default may not.
    let is_whole = |stored: &Stored| match (kind, stored) {
        (ColumnType::VarChar(_), Stored::Bytes(kept)) => kept.len() == given.text().len(),
        _ => true,
    };
    let default =
        cast(given, &column, 1).ok().filter(is_whole).ok_or_else(|| Error::invalid_default(name))?;
    Ok(Column { default: Some(default), ..column })
}

fn column_type(name: &str, kind: TypeName) -> Result<ColumnType> {
    const DIGITS: u8 = Decimal::MAX_PRECISION;
    let within = |length, most| {
        if length <= most { Ok(length as u32) } else { Err(Error::column_too_long(name, most)) }
    };
    Ok(match kind {
        TypeName::Int => ColumnType::Int,
        TypeName::BigInt => ColumnType::BigInt,
        TypeName::Decimal { precision, .. } if precision > DIGITS.into() => {
            return Err(Error::precision_too_big(name, DIGITS));
        }
        TypeName::Decimal { scale, .. } if scale > DIGITS.into() => {
            return Err(Error::scale_too_big(name, DIGITS));
        }
        TypeName::Decimal { precision, scale } if scale > precision => {
            return Err(Error::scale_over_precision(name));
        }
        TypeName::Decimal { precision, scale } => {
            ColumnType::Decimal { precision: precision as u8, scale: scale as u8 }
        }
        TypeName::Char(length) => ColumnType::Char(within(length, MAX_CHAR)?),
        TypeName::VarChar(length) => ColumnType::VarChar(within(length, MAX_VARCHAR)?),
        TypeName::VarBinary(length) => ColumnType::VarBinary(within(length, MAX_VARBINARY)?),
        TypeName::Text(bytes) => ColumnType::Text(bytes),
        TypeName::Blob(bytes) => ColumnType::Blob(bytes),
    })
}

fn key(names: &[Name<'_>], columns: &[Column]) -> Result<Vec<usize>> {
    if names.len() > MAX_KEY_PARTS {
        return Err(Error::too_many_key_parts(MAX_KEY_PARTS));
    }
    let (mut key, mut bytes) = (Vec::new(), 0);
    for name in names {
        let index = columns.iter().position(|column| same_column(&column.name, name));
        let index = index.ok_or_else(|| Error::unknown_key_column(name))?;
        if key.contains(&index) {
            return Err(Error::duplicate_column(name));
        }
        bytes += match columns[index].kind {
            ColumnType::Int => 4,
            ColumnType::BigInt => 8,
            ColumnType::Decimal { precision, .. } => u64::from(precision).div_ceil(2),
            ColumnType::Char(length) | ColumnType::VarChar(length) => 4 * u64::from(length),
            ColumnType::VarBinary(length) => length.into(),
            ColumnType::Text(_) | ColumnType::Blob(_) => return Err(Error::blob_in_key(name)),
        };
        key.push(index);
    }
    if bytes > MAX_KEY_BYTES { Err(Error::key_too_long()) } else { Ok(key) }
}
