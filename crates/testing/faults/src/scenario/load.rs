//! Runs `synod load` beside a scenario, and takes in its verdict.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use serde::Deserialize;
use synod_cluster::command::finish_or_interrupt;

use super::payers;
use crate::promise::Promise;
use crate::workload::Context;

/// Making this many takes a moment, which a scenario that runs sixty times can afford.
const ACCOUNTS: &str = "100000";
/// The default of 256 falls short of the rate on eight cores, where a commit then takes 10 ms.
const CONNECTIONS: &str = "1000";
/// The load is interrupted when the scenario is over, long before this.
const LONGEST: &str = "24h";
/// How many seconds the cluster gets to reach the rate.
const WARM_UP_LIMIT: u32 = 30;
/// How long payments go on after the scenario.
const AFTERMATH: Duration = Duration::from_secs(2);

/// The part of the load's JSON report that scenarios use.
#[derive(Deserialize)]
pub struct Report {
    /// Acknowledged payments a second.
    pub(super) rate: f64,
    /// Their 99th percentile of latency, counted from when each was due.
    pub(super) p99_ms: f64,
    /// The longest time without an acknowledgement.
    pub longest_gap_ms: f64,
}

/// Offers `rate` payments a second, and calls `play` once the cluster is taking them all.
pub fn beside_load<T>(context: &Context, rate: u64, play: impl FnOnce() -> Result<T>) -> Result<(Report, T)> {
    let has_own_load = context.behaviour().runs_synod_load;
    if !has_own_load {
        payers::prepare(context)?;
    }
    let (over, pay) = (AtomicBool::new(false), if has_own_load { run_synod_load } else { payers::pay });
    let (played, report) = std::thread::scope(|scope| {
        let load = scope.spawn(|| pay(context, rate, &over));
        let played = await_rate(context, rate).and_then(|()| play());
        sleep(AFTERMATH);
        over.store(true, Relaxed);
        (played, load.join().expect("the load does not panic"))
    });
    let played = played.with_context(|| match &report {
        Ok(report) => format!("beside a load of {:.0} a second", report.rate),
        Err(error) => format!("beside a load that failed ({error:#})"),
    })?;
    let report = report?;
    context.recorder.say(&format!("the load: {:.0} a second overall, p99 {} ms", report.rate, report.p99_ms));
    Ok((report, played))
}

fn run_synod_load(context: &Context, rate: u64, over: &AtomicBool) -> Result<Report> {
    let Context { target, recorder, .. } = context;
    let offered = rate.to_string();
    let work =
        ["--connections", CONNECTIONS, "--accounts", ACCOUNTS, "--rate", &offered, "--duration", LONGEST];
    let args =
        [&["load", "--json", "--quiet", "--router", "--database", &target.database], &work[..]].concat();
    let output = finish_or_interrupt(&mut target.command(&args), Duration::MAX, || over.load(Relaxed))?;
    recorder.require(Promise::Durable, output.success, || format!("synod load's own check: {output:?}"));
    serde_json::from_str(&output.stdout).with_context(|| format!("synod load said {output:?}"))
}

/// A scenario that passes at a fraction of the rate has not passed. So the log must first grow at the full rate for two
/// seconds in a row.
fn await_rate(context: &Context, rate: u64) -> Result<()> {
    let mut seconds = Vec::new();
    for _ in 0..WARM_UP_LIMIT {
        let before = context.recorder.highest_acknowledged();
        sleep(Duration::from_secs(1));
        seconds.push(context.recorder.highest_acknowledged() - before);
        if seconds.last_chunk::<2>().is_some_and(|last| last.iter().all(|&grown| grown >= rate * 97 / 100)) {
            context.recorder.say(&format!("the log grew by {seconds:?} transactions a second"));
            return Ok(());
        }
    }
    bail!("the log grew by only {seconds:?} transactions a second; is the machine busy?")
}
