//! Judges a [`History`]. It is a pure function of the record, so saved evidence can be judged again.
//!
//! The system claims a serial order: its log. The checker first requires the members to agree on that log, then
//! replays it, and holds every acknowledgement, refusal, read and lookup against the replay and against real time.
//! A transaction whose answer never came may be in the log or not, but must be so for everybody.

mod binlog;
mod commits;
mod inferred;
mod inserts;
mod log;
mod outcomes;
mod reads;
mod status;
mod timeline;
mod visibility;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::History;
use crate::promise::Promise;

/// One bug breaks a promise thousands of times, and the first few tell the story.
const EXAMPLES_KEPT: usize = 5;

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// How often it was put to the test.
    pub checked: u64,
    /// How often it failed.
    pub broken: u64,
    /// The first failures.
    pub examples: Vec<String>,
}

/// The verdicts on the promises that a history put to the test.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdicts(pub BTreeMap<Promise, Verdict>);

/// Checks a history against every promise.
pub fn check(history: &History) -> Verdicts {
    let mut verdicts = Verdicts::default();
    if history.without_logs {
        inserts::check(history, &mut verdicts);
    } else {
        let filled = history.logs_lack_rows.then(|| inferred::fill_in(history, &mut verdicts));
        let history = filled.as_ref().unwrap_or(history);
        let log = log::Log::replay(history, &mut verdicts);
        let timeline = timeline::Timeline::new(history, &log);
        commits::check(history, &log, &timeline, &mut verdicts);
        reads::check(history, &log, &timeline, &mut verdicts);
        if history.commits_overtake {
            visibility::check(history, &log, &timeline, &mut verdicts);
        }
        outcomes::check(history, &log, &mut verdicts);
        binlog::check(history, &log, &mut verdicts);
    }
    status::check(history, &mut verdicts);
    for observation in &history.observations {
        verdicts.require(observation.promise, observation.failure.is_none(), || {
            format!("at {} µs: {}", observation.at, observation.failure.as_deref().unwrap_or_default())
        });
    }
    verdicts
}

impl Verdicts {
    /// The promises that did not hold.
    pub fn broken(&self) -> Vec<Promise> {
        self.0.iter().filter(|(_, verdict)| verdict.broken > 0).map(|(promise, _)| *promise).collect()
    }

    /// Adds another run's verdicts to these.
    pub fn absorb(&mut self, other: &Verdicts) {
        for (promise, theirs) in &other.0 {
            let ours = self.0.entry(*promise).or_default();
            ours.checked += theirs.checked;
            ours.broken += theirs.broken;
            ours.examples.extend(theirs.examples.iter().take(EXAMPLES_KEPT - ours.examples.len()).cloned());
        }
    }

    fn require(&mut self, promise: Promise, held: bool, failure: impl FnOnce() -> String) -> bool {
        let verdict = self.0.entry(promise).or_default();
        verdict.checked += 1;
        if !held {
            verdict.broken += 1;
            if verdict.examples.len() < EXAMPLES_KEPT {
                verdict.examples.push(failure());
            }
        }
        held
    }
}

impl fmt::Display for Verdicts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, verdict) in &self.0 {
            let word =
                if verdict.broken == 0 { "held".into() } else { format!("BROKEN x{}", verdict.broken) };
            let name = format!("{promise:?}");
            writeln!(f, "{word:<12} {name:<10} {:>10} checks  {}", verdict.checked, promise.statement())?;
            for example in &verdict.examples {
                writeln!(f, "    {example}")?;
            }
        }
        Ok(())
    }
}
