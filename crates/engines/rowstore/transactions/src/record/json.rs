//! Change records as JSON, for people and for other systems.

use serde_json::{Value as Json, json};

use super::Change;
use crate::data::TableMap;
use crate::{Column, Row, SchemaChange, Value};

pub(super) fn row_change(table: &TableMap, change: &Change<'_>) -> Option<Json> {
    let image = |row: &Row| -> Json {
        table.columns.iter().zip(row.values()).map(|(name, value)| (name, value.to_json())).collect()
    };
    let (before, after) = (change.before(), change.after().map(Row::from_bytes));
    let (op, either) = match (&before, &after) {
        (None, after) => ("insert", after.as_ref()?),
        (Some(before), Some(_)) => ("update", before),
        (Some(before), None) => ("delete", before),
    };
    let key_column = |&index: &usize| Some((table.columns.get(index)?, either.get(index).to_json()));
    Some(json!({
        "op": op,
        "table": format!("{}.{}", table.database, table.name),
        "key": table.key.iter().map(key_column).collect::<Option<Json>>()?,
        "before": before.as_ref().map(image),
        "after": after.as_ref().map(image),
    }))
}

pub(super) fn schema_change(change: &SchemaChange) -> Json {
    match change {
        SchemaChange::CreateDatabase(name, _) => json!({ "op": "create database", "database": name }),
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
