//! Holds each attempt to write against the log: is it there if and only if it should be, and as it was meant?

use std::collections::HashSet;

use super::Verdicts;
use super::log::{Log, mark_of};
use super::timeline::Timeline;
use crate::history::{Answer, Effect, Entry, Fact, Finding, History, Key, Mark, Row, Transaction};
use crate::promise::Promise;

pub fn check(history: &History, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    for transaction in &history.transactions {
        let entry = log.with_mark(transaction.mark);
        check_answer(transaction, entry, verdicts);
        for finding in &transaction.findings {
            check_finding(finding, log, timeline, verdicts);
        }
        if let Some(entry) = entry {
            check_effects(transaction, entry, log, verdicts);
            let floor = timeline.floor(transaction.span.began);
            verdicts.require(Promise::Fresh, entry.position > floor, || {
                format!("{transaction:?} is at {}, before the already acknowledged {floor}", entry.position)
            });
        }
    }

    let sent: HashSet<Mark> = history.transactions.iter().map(|transaction| transaction.mark).collect();
    for entry in log.entries.values().filter(|entry| !entry.changes.is_empty()) {
        let known = mark_of(entry).is_some_and(|mark| sent.contains(&mark));
        verdicts.require(Promise::Atomic, known, || format!("no client sent {entry:?}"));
    }
}

fn check_answer(transaction: &Transaction, entry: Option<&Entry>, verdicts: &mut Verdicts) {
    let position = entry.map(|entry| entry.position);
    let (promise, held) = match transaction.answer {
        Answer::Committed(None) => (Promise::Durable, position.is_some()),
        Answer::Committed(reported) => (Promise::Durable, position == reported),
        Answer::Refused(_) | Answer::Abandoned | Answer::Doomed => (Promise::Refused, position.is_none()),
        Answer::Unknown => return,
    };
    verdicts.require(promise, held, || format!("the log has {transaction:?} at {position:?}"));
}

/// Rows, "no row matched" and a duplicate key must all be true of the agreed log, at a moment during the statement.
fn check_finding(finding: &Finding, log: &Log, timeline: &Timeline, verdicts: &mut Verdicts) {
    let (floor, ceiling) =
        (timeline.floor_of(finding.key, finding.span.began), timeline.ceiling(finding.span.ended));
    let true_since = |first| {
        log.versions_between(finding.key, first, ceiling).iter().any(|&(_, row)| finding.fact.holds_of(row))
    };
    let fresh = true_since(floor);
    if verdicts.require(Promise::Agreed, fresh || true_since(0), || format!("{finding:?} was never agreed")) {
        verdicts.require(Promise::Fresh, fresh, || {
            format!("{finding:?} was no longer true at the already acknowledged {floor}")
        });
    }
}

fn check_effects(transaction: &Transaction, entry: &Entry, log: &Log, verdicts: &mut Verdicts) {
    let meant: HashSet<Key> = transaction.writes.iter().map(|write| write.0).collect();
    let logged: HashSet<Key> = entry.changes.iter().map(|change| change.key).collect();
    if !verdicts
        .require(Promise::Atomic, meant == logged, || format!("{transaction:?} is logged as {entry:?}"))
    {
        return;
    }
    for &(key, effect) in &transaction.writes {
        let (before, after) = (log.row_at(key, entry.position - 1), log.row_at(key, entry.position));
        verdicts.require(Promise::Isolated, result(effect, before, transaction.mark) == Some(after), || {
            format!("at {}, {effect:?} turned {key:?} from {before:?} into {after:?}", entry.position)
        });
    }
    for finding in transaction.findings.iter().filter(|finding| meant.contains(&finding.key)) {
        if let Fact::Is(seen) = finding.fact {
            let before = log.row_at(finding.key, entry.position - 1);
            verdicts.require(Promise::Isolated, seen == before, || {
                format!("lost update at {}: it read {finding:?}, but overwrote {before:?}", entry.position)
            });
        }
    }
}

/// What `effect` makes of a row, or none if it should have failed.
pub fn result(effect: Effect, before: Option<Row>, writer: Mark) -> Option<Option<Row>> {
    let amount = match (effect, before) {
        (Effect::Add(sum), Some(row)) => row.amount + sum,
        (Effect::Debit(sum), Some(row)) if row.amount >= sum => row.amount - sum,
        (Effect::Set(amount), Some(_)) | (Effect::Insert(amount), None) => amount,
        (Effect::Delete, Some(_)) => return Some(None),
        _ => return None,
    };
    Some(Some(Row { amount, writer }))
}
