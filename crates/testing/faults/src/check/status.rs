//! `synod status` must not say "healthy" while clients get no commit through.

use super::Verdicts;
use crate::history::{History, Micros};
use crate::promise::Promise;

/// Status has this long to notice that writes have stopped. It names a holdup after a second.
const GRACE: Micros = 3_000_000;

/// Some client is always trying to write, so a time without acknowledgements is an outage. Only an answer that was
/// asked for and given within one is judged.
pub fn check(history: &History, verdicts: &mut Verdicts) {
    let acknowledged = history.acknowledged();
    for opinion in &history.opinions {
        let next = acknowledged.partition_point(|span| span.ended < opinion.span.began);
        let (Some(before), Some(after)) = (acknowledged[..next].last(), acknowledged.get(next)) else {
            continue;
        };
        let (from, to) = (before.ended, after.ended);
        if from + GRACE < opinion.span.began && opinion.span.ended < to {
            verdicts.require(Promise::Status, !opinion.is_healthy, || {
                format!(
                    "at {} µs status said healthy, and nothing was acknowledged from {from} to {to}",
                    opinion.span.began
                )
            });
        }
    }
}
