//! Change records as JSON, for people and for other systems.

use serde_json::{Value as Json, json};
use synod_types::Txn;

use super::{Change, ChangeRecord, malformed};
use crate::data::{TableMap, varint};
use crate::{Column, Key, Result, Row, SchemaChange, Value};

/// Describes one transaction of the log: its `position`, its `id`, its `time`, and either its row `changes`
/// (each with `op`, `table`, `key`, `before` and `after`) or its `schema` change.
pub fn to_json(txn: Txn<'_>) -> Result<Json> {
    let mut json = json!({ "position": txn.position, "id": txn.id.to_string(), "time": txn.time.to_string(), "changes": [] });
    match ChangeRecord::decode(txn.payload)? {
        ChangeRecord::Schema(change) => json["schema"] = schema_change(&change),
        ChangeRecord::Rows { table_maps, changes } => {
            let table_maps =
                decode_table_maps(table_maps).filter(|_| changes.is_whole()).ok_or_else(malformed)?;
            let changes: Option<Json> = changes.map(|change| row_change(&table_maps, &change)).collect();
            json["changes"] = changes.ok_or_else(malformed)?;
        }
    }
    Ok(json)
}

fn decode_table_maps(mut bytes: &[u8]) -> Option<Vec<TableMap<'_>>> {
    let mut table_maps = Vec::new();
    while !bytes.is_empty() {
        table_maps.push(postcard::from_bytes(varint::take_bytes(&mut bytes)?).ok()?);
    }
    Some(table_maps)
}

fn row_change(table_maps: &[TableMap<'_>], change: &Change<'_>) -> Option<Json> {
    let table = table_maps.iter().find(|table| change.key.starts_with(Key::prefix(table.id).as_bytes()))?;
    let image = |bytes| -> Json {
        let row = Row::from_bytes(bytes);
        table.columns.iter().zip(row.values()).map(|(name, value)| (*name, value.to_json())).collect()
    };
    let (op, either) = match (change.before, change.after) {
        (None, after) => ("insert", Row::from_bytes(after?)),
        (Some(before), Some(_)) => ("update", Row::from_bytes(before)),
        (Some(before), None) => ("delete", Row::from_bytes(before)),
    };
    let key_column = |&index: &usize| Some((*table.columns.get(index)?, either.get(index).to_json()));
    Some(json!({
        "op": op,
        "table": format!("{}.{}", table.database, table.name),
        "key": table.key.iter().map(key_column).collect::<Option<Json>>()?,
        "before": change.before.map(image),
        "after": change.after.map(image),
    }))
}

fn schema_change(change: &SchemaChange) -> Json {
    match change {
        SchemaChange::CreateDatabase(name) => json!({ "op": "create database", "database": name }),
        SchemaChange::DropDatabase(name) => json!({ "op": "drop database", "database": name }),
        SchemaChange::CreateTable(schema) => {
            let key = schema.key.iter().filter_map(|&index| schema.columns.get(index));
            json!({
                "op": "create table",
                "table": schema.full_name(),
                "columns": schema.columns.iter().map(column).collect::<Json>(),
                "key": key.map(|column| column.name.as_str()).collect::<Json>(),
            })
        }
        SchemaChange::DropTables(names) => {
            let tables: Json = names.iter().map(|(database, name)| format!("{database}.{name}")).collect();
            json!({ "op": "drop tables", "tables": tables })
        }
    }
}

fn column(column: &Column) -> Json {
    let default = column.default.as_ref().map(Value::to_json);
    json!({ "name": column.name, "type": column.kind, "nullable": column.nullable, "default": default })
}
