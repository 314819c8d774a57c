//! What voiding a record would lose: the record, and the later transactions that rest on it.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;
use synod_types::{Position, Rulings, Timestamp, TxnId};

use crate::commands::tail::Describer;
use crate::engines::{self, RecordKind};
use crate::remote::ClusterPoll;

const SILENCE: Duration = Duration::from_secs(10);

/// More row changes or dependents than this are only counted.
const MAX_SHOWN: usize = 20;

pub struct Stakes {
    pub position: Position,
    pub id: TxnId,
    /// Whether it is the result of a schema change that is void.
    pub is_void_result: bool,
    time: Timestamp,
    /// As `synod tail` prints it, if it can be read.
    record: Option<Json>,
    /// How many transactions were chosen after it.
    later: u64,
    /// Those of them that change a row which it, or an earlier one of these, has changed. The search ends once they
    /// are too many to be voided.
    pub dependents: Vec<(Position, TxnId)>,
}

impl Stakes {
    /// Reads the log from `position` to its end.
    pub async fn read(poll: &ClusterPoll, position: Position) -> Result<Self> {
        let (log, status) = poll.best_log_node()?;
        let head = status.chosen;
        ensure!(position <= head, "the log ends at position {head}");
        let mut subscription = log.subscribe(position.previous()).await?;
        let (mut describer, mut rows) = (Describer::default(), HashSet::new());
        let (mut first, mut dependents) = (None, Vec::new());
        while subscription.position() < head && dependents.len() < Rulings::MAX_RECORDS {
            let batch =
                subscription.next_unless_silent(SILENCE).await.context("the log node is silent")??;
            let Some(batch) = batch else { continue };
            for txn in batch.txns().filter(|txn| !subscription.voids().contains_key(&txn.position)) {
                // A record that no store can apply may well be one that nobody can read.
                let record = describer.describe(log, txn, head).await.ok().flatten();
                let changed = record.as_ref().map(rows_of).unwrap_or_default();
                if txn.position == position {
                    let is_void_result = engines::kind_of(txn.payload) == RecordKind::VoidResult;
                    first = Some((txn.id, is_void_result, txn.time, record));
                } else if changed.iter().any(|row| rows.contains(row)) {
                    dependents.push((txn.position, txn.id));
                } else {
                    continue;
                }
                rows.extend(changed);
            }
        }
        let (id, is_void_result, time, record) = first.context("the record has been voided meanwhile")?;
        Ok(Self { position, id, is_void_result, time, record, later: head.since(position), dependents })
    }

    pub fn explain_record(&self) {
        say!("Position {} is transaction {}, committed at {}:", self.position, self.id, self.time);
        let Some(record) = &self.record else { return say!("    its changes cannot be read\n") };
        let changes = changes_of(record);
        for change in record.get("schema").into_iter().chain(changes.iter().take(MAX_SHOWN)) {
            say!("    {change}");
        }
        if changes.len() > MAX_SHOWN {
            say!(
                "    and {} more, which `synod tail --from {}` prints",
                changes.len() - MAX_SHOWN,
                self.position
            );
        }
        say!("");
    }

    pub fn explain_loss(&self, with_dependents: bool) {
        say!("Lost:      transaction {}, although its client may have been told that it committed.", self.id);
        if !self.dependents.is_empty() {
            let ids = Vec::from_iter(self.dependents.iter().take(MAX_SHOWN).map(|(_, id)| id.to_string()));
            let (count, more) =
                (self.dependents.len(), if self.dependents.len() > MAX_SHOWN { " ..." } else { "" });
            let label = if with_dependents { "Lost too: " } else { "At risk:  " };
            say!("{label} {count} acknowledged after it that change the same rows: {}{more}", ids.join(" "));
            if !with_dependents {
                say!("           Each may stop the members again. `--with-dependents` voids them too.");
            }
        }
        if self.later > 0 {
            say!("In doubt:  any of the {} transactions after it may have read what it wrote.", self.later);
        }
    }
}

fn changes_of(record: &Json) -> &[Json] {
    record["changes"].as_array().map_or(&[], Vec::as_slice)
}

/// Names each row that a record changes. An update of a key changes two.
fn rows_of(record: &Json) -> Vec<String> {
    let mut rows = Vec::new();
    for change in changes_of(record) {
        let Some(key) = change["key"].as_object() else { continue };
        for image in [&change["before"], &change["after"]].into_iter().filter(|image| image.is_object()) {
            let values = Json::from_iter(key.keys().map(|column| image[column].clone()));
            rows.push(format!("{} {values}", change["table"]));
        }
    }
    rows
}
