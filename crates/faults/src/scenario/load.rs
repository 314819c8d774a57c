//! Runs `synod load` beside a scenario, and takes in its verdict.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use serde::Deserialize;

use crate::promise::Promise;
use crate::recorder::wait_until;
use crate::target::finish;
use crate::workload::Context;

/// For making the accounts before, and checking the payments after.
const MARGIN: Duration = Duration::from_secs(600);
/// Making this many takes a moment, which a scenario that runs sixty times can afford.
const ACCOUNTS: &str = "100000";
/// Between the start of the payments and the scenario's first move.
const WARM_UP: Duration = Duration::from_secs(3);

/// The part of the load's JSON report that scenarios use.
#[derive(Debug, Deserialize)]
pub struct Report {
    /// Acknowledged payments a second.
    pub rate: f64,
    /// The longest time without an acknowledgement.
    pub longest_gap_ms: f64,
}

/// Offers `rate` payments a second for `duration`, and calls `play` once the cluster is taking them.
pub fn beside_load<T>(
    context: &Context,
    rate: u64,
    duration: Duration,
    play: impl FnOnce() -> Result<T>,
) -> Result<(Report, T)> {
    let Context { target, recorder, .. } = context;
    let (offered, seconds) = (rate.to_string(), format!("{}s", (WARM_UP + duration).as_secs()));
    let args = [
        "load",
        "--json",
        "--router",
        "--skew",
        "zipf",
        "--accounts",
        ACCOUNTS,
        "--rate",
        &offered,
        "--duration",
        &seconds,
    ];
    std::thread::scope(|scope| {
        let before = recorder.highest_acknowledged();
        let load = scope.spawn(|| finish(&mut target.command(&args), duration + MARGIN));
        // The recorded clients alone would take many seconds to move the log this far.
        let flowing = || load.is_finished() || recorder.highest_acknowledged() > before + rate / 2;
        wait_until(MARGIN, Duration::from_millis(10), flowing);
        let before = recorder.highest_acknowledged();
        sleep(WARM_UP);
        let reached = (recorder.highest_acknowledged() - before) / WARM_UP.as_secs();
        recorder.say(&format!("the log grows by {reached} transactions a second"));
        ensure!(!load.is_finished(), "synod load ended early: {:?}", load.join());
        let played = play()?;

        let output = load.join().ok().context("the load's thread panicked")??;
        recorder.require(Promise::Durable, output.success, || format!("synod load's own check: {output:?}"));
        recorder.say(&format!("synod load: {}", output.stdout.split_whitespace().collect::<String>()));
        let report =
            serde_json::from_str(&output.stdout).with_context(|| format!("synod load said {output:?}"))?;
        Ok((report, played))
    })
}
