//! What can still be checked without the log, for benchmarks in which copying it would cost more than the work itself.
//! Their clients only insert rows of their own, so each store's final rows show which transactions it applied.

use std::collections::HashMap;

use super::Verdicts;
use crate::history::{Answer, History};
use crate::promise::Promise;

pub fn check(history: &History, verdicts: &mut Verdicts) {
    for dump in &history.dumps {
        let writers: HashMap<_, _> = dump.rows.iter().map(|(key, row)| (*key, row.writer)).collect();
        for transaction in &history.transactions {
            let mut applied =
                transaction.writes.iter().map(|(key, _)| writers.get(key) == Some(&transaction.mark));
            let (promise, held) = match transaction.answer {
                Answer::Committed(_) => (Promise::Durable, applied.all(|applied| applied)),
                Answer::Refused(_) | Answer::Abandoned | Answer::Doomed => {
                    (Promise::Refused, !applied.any(|applied| applied))
                }
                Answer::Unknown => continue,
            };
            verdicts.require(promise, held, || {
                format!("member {}'s rows contradict {transaction:?}", dump.member)
            });
        }
    }
}
