//! Supplies the rows to a log whose entries show none, so that the other checks can go on as usual.
//!
//! An entry belongs to the transaction that was given its ID, or else to the one that reported its position. Its changes are
//! what that client asked for, done to the rows as the earlier entries left them. Whether the server really did that shows
//! when the reads and the final rows are held against the result.

use std::collections::{BTreeMap, HashMap};

use super::Verdicts;
use super::commits::result;
use crate::history::{Answer, Change, Effect, History, Key, Position, Row, Transaction};
use crate::promise::Promise;

/// The history with changes in its entries, and without the transactions that cannot be placed. Those are judged here.
pub fn fill_in(history: &History, verdicts: &mut Verdicts) -> History {
    let changes = replay(&place(history, verdicts));
    let mut history = history.clone();
    for entry in history.tails.iter_mut().flat_map(|tail| &mut tail.entries) {
        entry.changes = changes.get(&entry.position).cloned().unwrap_or_default();
    }
    let unplaced: Vec<_> = history.transactions.extract_if(.., |it| is_unplaced(it)).collect();
    take_out(&mut history, &unplaced, verdicts);
    history
}

/// The transaction at each position. A second one that claims the same position is left out, and so counts as lost.
fn place<'a>(history: &'a History, verdicts: &mut Verdicts) -> BTreeMap<Position, &'a Transaction> {
    let entries = history.tails.iter().flat_map(|tail| &tail.entries);
    let positions: HashMap<&str, Position> = entries.map(|entry| (&*entry.id, entry.position)).collect();
    let (mut placed, mut holders) = (BTreeMap::new(), HashMap::new());
    for transaction in &history.transactions {
        let Some(id) = transaction.id.as_deref() else { continue };
        let other = holders.insert(id, transaction);
        verdicts.require(Promise::Outcomes, other.is_none(), || {
            format!("{transaction:?} has the ID of {other:?}")
        });
        placed.extend(positions.get(id).map(|&position| (position, transaction)));
    }
    for transaction in history.transactions.iter().filter(|it| it.id.is_none()) {
        if let Answer::Committed(Some(position)) = transaction.answer {
            placed.entry(position).or_insert(transaction);
        }
    }
    placed
}

fn replay(placed: &BTreeMap<Position, &Transaction>) -> HashMap<Position, Vec<Change>> {
    let mut rows: HashMap<Key, Option<Row>> = HashMap::new();
    let mut change = |(key, effect), writer| {
        let row = rows.entry(key).or_default();
        let before = *row;
        // The check of commits objects to an effect that should have failed, whatever stands in for its result.
        *row = result(effect, before, writer).unwrap_or(Some(Row { amount: 0, writer }));
        Change { key, before, after: *row }
    };
    let mut changes = |it: &Transaction| it.writes.iter().map(|&write| change(write, it.mark)).collect();
    placed.iter().map(|(&position, transaction)| (position, changes(transaction))).collect()
}

/// A client that asks for no ID only inserts rows of its own, which nobody else changes.
fn is_unplaced(transaction: &Transaction) -> bool {
    transaction.id.is_none()
        && !transaction.writes.is_empty()
        && !matches!(transaction.answer, Answer::Committed(Some(_)))
        && transaction.writes.iter().all(|write| matches!(write.1, Effect::Insert(_)))
}

/// The final rows tell which of the `unplaced` have committed. Their answers and all reads must agree with that.
fn take_out(history: &mut History, unplaced: &[Transaction], verdicts: &mut Verdicts) {
    let owners: HashMap<Key, (&Transaction, Option<Row>)> = unplaced
        .iter()
        .flat_map(|it| {
            it.writes.iter().map(move |&(key, effect)| (key, (it, result(effect, None, it.mark).flatten())))
        })
        .collect();
    let mut outcomes: HashMap<Key, Option<Row>> = HashMap::new();
    for dump in &mut history.dumps {
        let held: HashMap<Key, Row> = dump.rows.extract_if(.., |row| owners.contains_key(&row.0)).collect();
        for (key, &(transaction, meant)) in &owners {
            let row = held.get(key).copied();
            let first = *outcomes.entry(*key).or_insert(row);
            let (promise, is_right) = match transaction.answer {
                Answer::Committed(_) => (Promise::Durable, row == meant),
                Answer::Refused(_) | Answer::Abandoned | Answer::Doomed => (Promise::Refused, row.is_none()),
                Answer::Unknown => (Promise::SameRows, row == first && (row.is_none() || row == meant)),
            };
            verdicts.require(promise, is_right, || {
                format!("member {} has {row:?} of {transaction:?}", dump.member)
            });
        }
    }
    for read in &mut history.reads {
        for (key, row) in read.rows.extract_if(.., |row| owners.contains_key(&row.0)) {
            let (transaction, meant) = owners[&key];
            let describe = || format!("a read during {:?} showed {row:?} of {transaction:?}", read.span);
            if row.is_some() {
                verdicts.require(Promise::Agreed, row == *outcomes.get(&key).unwrap_or(&meant), describe);
            } else if read.strong && matches!(transaction.answer, Answer::Committed(_)) {
                verdicts.require(Promise::Fresh, read.span.began <= transaction.span.ended, describe);
            }
        }
    }
}
