//! Holds transaction IDs and their lookups against the log, and against each other.

use std::collections::HashMap;

use super::Verdicts;
use super::log::{Log, mark_of};
use crate::history::{History, Lookup, Outcome, Transaction};
use crate::promise::Promise;

pub fn check(history: &History, log: &Log, verdicts: &mut Verdicts) {
    let mut first_answers: HashMap<&str, &Lookup> = HashMap::new();
    for lookup in history.lookups.iter().filter(|lookup| lookup.outcome != Outcome::Pending) {
        let first = *first_answers.entry(&lookup.id).or_insert(lookup);
        verdicts.require(Promise::Outcomes, first.outcome == lookup.outcome, || {
            format!("the outcome changed from {first:?} to {lookup:?}")
        });
        let position = log.with_id(&lookup.id).map(|entry| entry.position);
        let truth = if position.is_some() { Outcome::Committed } else { Outcome::Aborted };
        verdicts.require(Promise::Outcomes, lookup.outcome == truth, || {
            format!("the log has that ID at {position:?}, but the answer was {lookup:?}")
        });
    }
    for transaction in &history.transactions {
        if let Some(id) = &transaction.id {
            check_id(transaction, id, log, verdicts);
        }
    }
}

/// A lookup only helps if the ID that the client holds stands for its transaction, and for no other.
fn check_id(transaction: &Transaction, id: &str, log: &Log, verdicts: &mut Verdicts) {
    if let Some(entry) = log.with_mark(transaction.mark) {
        verdicts.require(Promise::Outcomes, entry.id == id, || {
            format!("{transaction:?} committed under another ID, {}", entry.id)
        });
    } else {
        let usurper = log.with_id(id).map(mark_of);
        verdicts.require(Promise::Outcomes, usurper.is_none(), || {
            format!("the ID of {transaction:?} went to the transaction marked {usurper:?}")
        });
    }
}
