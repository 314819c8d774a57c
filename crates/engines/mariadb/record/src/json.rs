//! Records as JSON, for people and for other systems, in the shape that the stand-in's records have.

use std::collections::HashMap;

use serde_json::{Value as Json, json};
use synod_types::Txn;

use crate::binlog::{self, Change, Image, Table};
use crate::{Error, Record};

const SAVEPOINT: &[u8] = b"SAVEPOINT ";
const ROLLBACK_TO: &[u8] = b"ROLLBACK TO ";

/// Describes one transaction of the log: its `position`, its `id`, and either its row `changes` (each with
/// `op`, `table`, `key`, `before` and `after`) or its `schema` change.
///
/// The images hold only what the server logged: `before` has the primary key, and `after` the columns that
/// were given a value.
pub fn to_json(txn: Txn<'_>) -> Result<Json, Error> {
    let mut json = json!({ "position": txn.position, "id": txn.id.to_string(), "time": txn.time.to_string(), "changes": [] });
    let record = Record::decode(txn.payload)?;
    let events = match record {
        Record::WriteSet { events, .. } | Record::SchemaChange { events, .. } => events,
        Record::SchemaResult { change, error, message, is_void, dropped, .. } => {
            let message =
                String::from_utf8_lossy(if record.sequence_row().is_some() { b"" } else { message });
            json["schema"] = json!({ "op": "result", "of": change, "error": error, "message": message });
            if is_void {
                json["schema"]["void"] = true.into();
            }
            let views = record.dropped_views().unwrap_or_default();
            for (field, names) in [("dropped_tables", dropped), ("dropped_views", views)] {
                if !names.is_empty() {
                    json["schema"][field] = String::from_utf8_lossy(names).into();
                }
            }
            return Ok(json);
        }
    };
    let (mut changes, mut savepoints) = (Vec::new(), HashMap::new());
    binlog::for_each_change(events, |change| match change {
        Change::Row { table, before, after } => changes.push(row_change(table, before, after)),
        Change::Statement { text: b"BEGIN" | b"COMMIT", .. } => {}
        Change::Statement { text, .. } if text.starts_with(SAVEPOINT) => {
            savepoints.insert(text[SAVEPOINT.len()..].to_ascii_lowercase(), changes.len());
        }
        // The server mostly cuts such rows out itself, but not once the session has made a temporary table.
        Change::Statement { text, .. } if text.starts_with(ROLLBACK_TO) => {
            let kept = savepoints.get(&text[ROLLBACK_TO.len()..].to_ascii_lowercase());
            changes.truncate(kept.copied().unwrap_or(0));
        }
        // If there are several statements, the earlier ones only prepare for the last.
        Change::Statement { database, text } => {
            let database = String::from_utf8_lossy(database);
            let text =
                binlog::text::decode_statement(text, binlog::collations(events).map(|[client, ..]| client));
            json["schema"] = json!({ "op": "statement", "database": database, "sql": text });
        }
    })
    .ok_or(Error::Events(txn.position))?;
    json["changes"] = changes.into();
    Ok(json)
}

fn row_change(table: &Table<'_>, before: Option<Image>, after: Option<Image>) -> Json {
    let op = match (&before, &after) {
        (None, _) => "insert",
        (Some(_), Some(_)) => "update",
        (Some(_), None) => "delete",
    };
    let either = before.as_ref().or(after.as_ref());
    let key: Image =
        table.key().filter_map(|name| Some((name.clone(), either?.get(name)?.clone()))).collect();
    json!({ "op": op, "table": table.name, "key": key, "before": before, "after": after })
}
