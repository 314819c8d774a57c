//! What a run leaves: a verdict for each promise, a summary that can be added to others, and a plot.

mod plot;

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::check::{Verdicts, check};
use crate::history::{Answer, History};

/// The name of the saved [`Summary`] in a run's folder.
pub const SUMMARY_FILE: &str = "summary.json";

/// The result of one run, or of many.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// How many faults of each kind were injected.
    pub faults: BTreeMap<String, u64>,
    /// How many requests of each kind were recorded.
    pub requests: BTreeMap<String, u64>,
    /// How the promises fared.
    pub verdicts: Verdicts,
}

impl Summary {
    /// Judges a history.
    pub fn of(history: &History) -> Summary {
        let mut summary = Summary { verdicts: check(history), ..Summary::default() };
        for injection in &history.injections {
            *summary.faults.entry(injection.kind.clone()).or_default() += 1;
        }
        for transaction in &history.transactions {
            let answer = match transaction.answer {
                Answer::Committed(_) => "commits",
                Answer::Refused(_) => "refusals",
                Answer::Abandoned => "declined or rolled back",
                Answer::Unknown | Answer::Doomed => "lost answers",
            };
            *summary.requests.entry(answer.into()).or_default() += 1;
        }
        summary.requests.insert("reads".into(), history.reads.len() as u64);
        summary.requests.insert("lookups".into(), history.lookups.len() as u64);
        summary
    }

    /// Adds another run to this.
    pub fn absorb(&mut self, other: &Summary) {
        for (ours, theirs) in [(&mut self.faults, &other.faults), (&mut self.requests, &other.requests)] {
            theirs.iter().for_each(|(name, count)| *ours.entry(name.clone()).or_default() += count);
        }
        self.verdicts.absorb(&other.verdicts);
    }

    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.verdicts.broken().is_empty()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |counts: &BTreeMap<String, u64>| {
            counts.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", ")
        };
        writeln!(f, "{} faults: {}", self.faults.values().sum::<u64>(), list(&self.faults))?;
        write!(f, "recorded: {}\n{}", list(&self.requests), self.verdicts)
    }
}

/// Judges a history, and writes the verdicts, the summary and the plot into `dir`.
pub fn publish(history: &History, title: &str, dir: &Path) -> Result<Summary> {
    let summary = Summary::of(history);
    fs::write(dir.join("verdicts.txt"), summary.to_string())?;
    fs::write(dir.join(SUMMARY_FILE), serde_json::to_string_pretty(&summary)?)?;
    plot::draw(history, title, &dir.join("plot.svg"))?;
    Ok(summary)
}

/// Saves a history for `synod-faults check`.
pub fn save(history: &History, dir: &Path) -> Result<()> {
    Ok(serde_json::to_writer(BufWriter::new(File::create(dir.join("history.json"))?), history)?)
}
