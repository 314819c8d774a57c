//! Reads the commits of an engine whose log has each changed row as it was before and after.

use anyhow::{Context, Result};
use serde_json::Value;

use crate::history::{Change, Key, Row, Table};

/// See [`Dialect::changes_in`](super::Dialect::changes_in).
pub fn changes_in(line: &Value, database: &str) -> Result<Vec<Change>> {
    let Some(changes) = line.get("changes") else { return Ok(Vec::new()) };
    let changes = changes.as_array().context("its changes are no list")?;
    changes.iter().filter_map(|change| parse_change(change, database).transpose()).collect()
}

/// None for a schema change, or a table that is not the workload's.
fn parse_change(change: &Value, database: &str) -> Result<Option<Change>> {
    let name = change["table"].as_str().and_then(|name| name.strip_prefix(database)?.strip_prefix('.'));
    let Some(table) = Table::ALL.into_iter().find(|table| Some(table.name()) == name) else {
        return Ok(None);
    };
    let (before, after) = (parse_image(&change["before"])?, parse_image(&change["after"])?);
    let Some((id, _)) = before.or(after) else { return Ok(None) };
    Ok(Some(Change {
        key: Key(table, id),
        before: before.map(|image| image.1),
        after: after.map(|image| image.1),
    }))
}

fn parse_image(image: &Value) -> Result<Option<(i64, Row)>> {
    if image.is_null() {
        return Ok(None);
    }
    let column =
        |name: &str| image.get(name).and_then(Value::as_i64).with_context(|| format!("no column {name}"));
    Ok(Some((column("id")?, Row { amount: column("amount")?, writer: column("writer")? as u64 })))
}
