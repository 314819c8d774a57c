//! What voiding a record would lose: the record, and the later transactions that rest on it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value as Json;
use synod_config::EngineKind;
use synod_types::{Epoch, Position, Rulings, Timestamp, TxnId, Voids};

use super::undone::Undone;
use crate::commands::tail::Describer;
use crate::engines::{self, Effect, RecordKind, driver};
use crate::remote::ClusterPoll;

const SILENCE: Duration = Duration::from_secs(10);

/// More row changes or dependents than this are only counted.
const MAX_SHOWN: usize = 20;

/// In the reason of a store on which a schema change has ended with the primary's code, but on a table that differs.
const ENDED_ALIKE: &str = "left other definitions here than on the primary";

pub struct Stakes {
    pub position: Position,
    pub id: TxnId,
    /// Whether it is the result of a schema change that is void.
    pub is_void_result: bool,
    pub engine: EngineKind,
    time: Timestamp,
    /// As `synod tail` prints it, or null if it cannot be read.
    record: Json,
    /// The schema change whose result it is, or null.
    change: Json,
    /// Whether every store that has stopped at it has ended that change with the primary's code.
    has_ended_alike: bool,
    /// Whether the statements were read as a server does that ignores the case of tables' names.
    folds_case: bool,
    /// Whether a row's table has had a capital. Such a server logs none.
    has_seen_a_capital: bool,
    /// Whether the dependents turn on that setting, and it is not known.
    pub is_ambiguous: bool,
    /// How many transactions were chosen after it.
    later: u64,
    /// Those of them that rest on a row or a table which it, or an earlier one of these, has changed. The search ends once
    /// they are too many to be voided.
    pub dependents: Vec<(Position, TxnId)>,
    pub undone: Undone,
    /// The epoch of the last record that was read.
    pub epoch: Epoch,
    /// The records that were void before.
    voids: Voids,
}

impl Stakes {
    /// Reads the log from `position` to its end. Unless it is told whether the server `folds_case`, it tries both.
    pub async fn read(poll: &ClusterPoll, position: Position, folds_case: Option<bool>) -> Result<Self> {
        let voids = poll.best_log_node()?.1.view.membership.rulings().voids.clone();
        let mismatches = poll.stores().filter_map(|(_, seen)| seen.store.as_ref().ok()?.mismatch.as_ref());
        let here = Vec::from_iter(mismatches.filter(|it| it.position == position));
        let has_ended_alike = !here.is_empty() && here.iter().all(|it| it.why.ends_with(ENDED_ALIKE));
        let read =
            |folds_case| Self::read_without(poll, position, voids.clone(), has_ended_alike, folds_case);
        let mut stakes = read(folds_case == Some(true)).await?;
        if folds_case.is_none() && driver(stakes.engine).may_fold_case() && !stakes.has_seen_a_capital {
            let mut others = read(true).await?.dependents;
            others.retain(|(at, _)| at.since(position) <= stakes.later);
            let most = Rulings::MAX_RECORDS;
            stakes.is_ambiguous = others.iter().take(most).ne(stakes.dependents.iter().take(most));
        }
        Ok(stakes)
    }

    /// The dependents that have been chosen since it was read.
    pub async fn latecomers(&self, poll: &ClusterPoll) -> Result<Vec<(Position, TxnId)>> {
        let mut dependents = Self::read_without(
            poll,
            self.position,
            self.voids.clone(),
            self.has_ended_alike,
            self.folds_case,
        )
        .await?
        .dependents;
        dependents.retain(|(position, _)| position.since(self.position) > self.later);
        Ok(dependents)
    }

    async fn read_without(
        poll: &ClusterPoll,
        position: Position,
        voids: Voids,
        has_ended_alike: bool,
        folds_case: bool,
    ) -> Result<Self> {
        let (log, status) = poll.best_log_node()?;
        let head = status.chosen;
        ensure!(position <= head, "the log ends at position {head}");
        // It may be the result of the record before it.
        let start = position.previous().previous().max(status.history.trimmed).min(position.previous());
        let mut subscription = log.subscribe(start).await?;
        let (mut describer, mut before) = (Describer::default(), Json::Null);
        // A record is judged once the next has been read, which may say how it has ended.
        let (mut stakes, mut unjudged) = (None::<Self>, None);
        while subscription.position() < head
            && stakes.as_ref().is_none_or(|it| it.dependents.len() < Rulings::MAX_RECORDS)
        {
            let batch =
                subscription.next_unless_silent(SILENCE).await.context("the log node is silent")??;
            let Some(batch) = batch else { continue };
            for txn in batch.txns() {
                let is_void = voids.contains_key(&txn.position);
                if let Some((stakes, last)) = stakes.as_mut().zip(unjudged.take()) {
                    stakes.judge(last, Some(txn.payload).filter(|_| !is_void));
                }
                if is_void {
                    continue;
                }
                // A record that no store can apply may well be one that nobody can read.
                let record = describer.describe(log, txn, head).await.ok().flatten().unwrap_or_default();
                if txn.position < position {
                    before = record;
                    continue;
                }
                stakes.get_or_insert_with(|| Self {
                    position,
                    id: txn.id,
                    is_void_result: engines::kind_of(txn.payload) == RecordKind::VoidResult,
                    engine: engines::of_record(txn.payload),
                    time: txn.time,
                    record: record.clone(),
                    change: if record["schema"]["of"] == position.previous().0 {
                        before["schema"].clone()
                    } else {
                        Json::Null
                    },
                    has_ended_alike,
                    folds_case,
                    has_seen_a_capital: false,
                    is_ambiguous: false,
                    later: 0,
                    dependents: Vec::new(),
                    undone: Undone::default(),
                    epoch: txn.id.epoch,
                    voids: voids.clone(),
                });
                unjudged = Some((txn.position, txn.id, record));
            }
        }
        let mut stakes = stakes.context("the log node has not sent the record")?;
        unjudged.into_iter().for_each(|last| stakes.judge(last, None));
        Ok(Self { later: subscription.position().since(position), ..stakes })
    }

    fn judge(&mut self, (position, id, record): (Position, TxnId, Json), next: Option<&[u8]>) {
        let (changes, engine) = (changes_of(&record), driver(self.engine));
        let effects_of = |schema, next| {
            let mut effects = engine.effects(schema, next);
            if self.folds_case && engine.may_fold_case() {
                effects.iter_mut().for_each(Effect::fold_case);
            }
            effects
        };
        let effects = effects_of(&record["schema"], next);
        let mut tables = changes.iter().filter_map(|it| it["table"].as_str());
        self.has_seen_a_capital |= tables.any(|it| it.bytes().any(|it| it.is_ascii_uppercase()));
        self.epoch = id.epoch;
        if position == self.position {
            self.undone.add(changes, effects);
            // The members that go on keep their own outcome, so a change that has succeeded everywhere stays.
            if !(self.has_ended_alike && record["schema"]["error"] == 0) {
                self.undone.add(&[], effects_of(&self.change, None));
            }
        } else if self.undone.is_under(changes, &effects) {
            self.dependents.push((position, id));
            self.undone.add(changes, effects);
        } else {
            self.undone.follow(effects);
        }
    }

    /// Whether its dependents could be applied to the wrong table or columns. Members cannot be relied on to stop: a logged row
    /// does not tell two like tables apart, nor `UUID` from `INET6`, nor a generated column from a plain one.
    pub fn needs_dependents(&self) -> bool {
        self.undone.has_tables() && !self.dependents.is_empty()
    }

    pub fn explain_record(&self) {
        say!("Position {} is transaction {}, committed at {}:", self.position, self.id, self.time);
        if self.record.is_null() {
            return say!("    its changes cannot be read\n");
        }
        let changes = changes_of(&self.record);
        let schema = [&self.change, &self.record["schema"]].into_iter().filter(|it| !it.is_null());
        for change in schema.chain(changes.iter().take(MAX_SHOWN)) {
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
            let what = if self.undone.has_tables() { "tables or rows" } else { "rows" };
            say!(
                "{label} {count} acknowledged after it that change the same {what}: {}{more}",
                ids.join(" ")
            );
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
