//! Every request with its answer, one JSON line each, and a tally for each claim.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use serde_json::{Value, json};

/// What was asked, what was answered, and how each claim fared.
pub struct Record {
    file: Mutex<File>,
    claims: Mutex<BTreeMap<&'static str, Tally>>,
}

#[derive(Default)]
struct Tally {
    checked: u64,
    broken: u64,
    needs_fault: bool,
}

impl Record {
    pub fn create(path: &Path) -> Result<Record> {
        Ok(Record { file: Mutex::new(File::create(path)?), claims: Mutex::default() })
    }

    /// Writes an object down, with the time of day.
    pub fn note(&self, mut event: Value) {
        event["at"] = humantime::format_rfc3339_millis(SystemTime::now()).to_string().into();
        // The verdicts do not depend on the file, so a full disk does not stop the run.
        let _ = self.file.lock().write_all(format!("{event}\n").as_bytes());
    }

    /// Checks a claim that must always hold.
    pub fn require(&self, claim: &'static str, held: bool, evidence: impl Debug) {
        let mut claims = self.claims.lock();
        let tally = claims.entry(claim).or_default();
        tally.checked += 1;
        if !held {
            tally.broken += 1;
            let evidence = format!("{evidence:?}");
            println!("BROKEN {claim}: {evidence:.400}");
            self.note(json!({ "broken": claim, "evidence": evidence }));
        }
    }

    /// Checks a claim that holds only because of a fault, and so must fail in the control.
    pub fn require_effect(&self, claim: &'static str, held: bool, evidence: impl Debug) {
        self.claims.lock().entry(claim).or_default().needs_fault = true;
        self.require(claim, held, evidence);
    }

    /// Prints the tallies, and says whether the run passed.
    pub fn conclude(&self, is_control: bool) -> bool {
        let mut passed = true;
        for (claim, tally) in self.claims.lock().iter() {
            let should_break = is_control && tally.needs_fault;
            let verdict = match (tally.broken, should_break) {
                (0, false) => "held".into(),
                (0, true) => "CANNOT FAIL".into(),
                (broken, false) => format!("BROKEN x{broken}"),
                (_, true) => "fails, as due".into(),
            };
            println!("{verdict:<14} {:>6} checks  {claim}", tally.checked);
            passed &= (tally.broken > 0) == should_break;
        }
        passed
    }
}
