//! What a run found, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::args::spelled;
use crate::tally::{Tally, milliseconds};
use crate::workload::Workload;
use crate::{Args, CheckResult, PaymentKind, Skew, Style};

/// The version of the JSON. Raise it when a field changes its meaning or is removed.
const VERSION: u32 = 1;

/// One run. Apart from `series` and `check`, it leaves out the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    /// The version of this layout.
    pub version: u32,
    /// What each payment wrote.
    pub payment: PaymentKind,
    /// How accounts were chosen.
    pub skew: Skew,
    /// How payments were sent.
    pub style: Style,
    /// Whether each balance was read `FOR UPDATE` before it was written.
    pub for_update: bool,
    /// Whether the inserts came before the updates.
    pub inserts_first: bool,
    /// How many payments in a hundred were replaced by a read. The figures count those reads as payments.
    pub read_percent: u8,
    /// How many connections sent them.
    pub connections: u32,
    /// The seed, which gives the same payments again.
    pub seed: u64,
    /// What the names of the run's tables start with.
    pub tables: String,
    /// When the first payment was due, in seconds since 1970. Other times count from here.
    pub started_at: f64,
    /// How long the measured part lasted.
    pub measured_s: f64,
    /// Payments due each second; none in a closed loop.
    pub offered: Option<u64>,
    /// Payments committed each second.
    pub rate: f64,
    /// Payments committed, including those still in flight at the end.
    pub committed: u64,
    /// Of those, how many had lost their answer and were found committed by a retry.
    pub recovered: u64,
    /// Payments that were due but never sent. The latencies count each with its wait until the end.
    pub unsent: u64,
    /// From when a payment was due until it was acknowledged, retries included.
    #[serde(flatten)]
    pub latency: Latency,
    /// The longest time in which no payment at all was acknowledged.
    pub longest_gap_ms: f64,
    /// Every such time of 50 ms or more.
    pub gaps: Vec<Gap>,
    /// Attempts that failed, by error number, or under `connection` if there was no answer.
    pub errors: BTreeMap<String, u64>,
    /// Large transactions committed alongside.
    pub large_transactions: u64,
    /// Scans finished alongside.
    pub scans: u64,
    /// What reading everything back showed.
    pub check: CheckResult,
    /// The figures for each second.
    pub series: Vec<Second>,
}

/// Percentiles of latency.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// A time in which no payment was acknowledged.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Gap {
    /// When it began.
    pub at_s: f64,
    /// How long it lasted.
    pub ms: f64,
}

/// The payments that were acknowledged in one second.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    /// When it ended.
    pub at_s: f64,
    /// How many there were, scaled up if the second was cut short.
    pub rate: f64,
    /// Their latency.
    #[serde(flatten)]
    pub latency: Latency,
    /// The longest gap that ended in this second.
    pub longest_gap_ms: f64,
    /// Attempts that failed.
    pub errors: u64,
}

impl Second {
    pub(crate) fn new(span: Range<Duration>, tally: &Tally) -> Self {
        Self {
            at_s: span.end.as_secs_f64(),
            rate: tally.committed as f64 / span.end.saturating_sub(span.start).as_secs_f64().max(1e-3),
            latency: tally.latency(),
            longest_gap_ms: milliseconds(tally.longest_gap),
            errors: tally.errors.values().sum(),
        }
    }
}

impl LoadReport {
    pub(crate) fn new(args: &Args, workload: &Workload, unix_time: Duration) -> Self {
        Self {
            version: VERSION,
            payment: args.payment,
            skew: args.skew,
            style: args.style,
            for_update: args.for_update,
            inserts_first: args.inserts_first,
            read_percent: args.read_percent,
            connections: args.connections,
            seed: workload.seed,
            tables: workload.tables.prefix.clone(),
            started_at: unix_time.as_secs_f64(),
            measured_s: 0.0,
            offered: args.rate.per_second(),
            rate: 0.0,
            committed: 0,
            recovered: 0,
            unsent: 0,
            latency: Latency::default(),
            longest_gap_ms: 0.0,
            gaps: Vec::new(),
            errors: BTreeMap::new(),
            large_transactions: 0,
            scans: 0,
            check: CheckResult::default(),
            series: Vec::new(),
        }
    }

    pub(crate) fn conclude(&mut self, measured: &Tally) {
        let name = |code: Option<u16>| code.map_or("connection".into(), |code| code.to_string());
        (self.committed, self.recovered) = (measured.committed, measured.recovered);
        self.latency = measured.latency();
        self.longest_gap_ms = milliseconds(measured.longest_gap);
        self.gaps.clone_from(&measured.gaps);
        self.gaps.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        self.errors = measured.errors.iter().map(|(&code, &count)| (name(code), count)).collect();
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { at_s, rate, latency: Latency { p50_ms, p99_ms, .. }, longest_gap_ms, errors } = self;
        write!(
            f,
            "{at_s:5.0} s {rate:8.0}/s   p50 {p50_ms:7.2} ms   p99 {p99_ms:7.2} ms   gap {longest_gap_ms:6.1} ms"
        )?;
        if *errors > 0 { write!(f, "   {errors} retried") } else { Ok(()) }
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (payment, skew, style) = (spelled(self.payment), spelled(self.skew), spelled(self.style));
        let offered = self.offered.map_or("closed loop".into(), |rate| format!("{rate}/s offered"));
        let Latency { p50_ms, p99_ms, p999_ms, max_ms } = self.latency;
        let (locking, connections) = (if self.for_update { ", for update" } else { "" }, self.connections);
        let order = if self.inserts_first { ", inserts first" } else { "" };
        let (reads, unit) = match self.read_percent {
            0 => (String::new(), "payments"),
            percent => (format!(", {percent}% reads"), "requests"),
        };
        writeln!(
            f,
            "work         {payment}, {skew}, {style}{locking}{order}{reads}, {connections} connections, {offered}"
        )?;
        writeln!(f, "rate         {:.0} {unit}/s over {:.1} s", self.rate, self.measured_s)?;
        writeln!(
            f,
            "latency      p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms, max {max_ms:.2} ms"
        )?;
        writeln!(f, "longest gap  {:.1} ms", self.longest_gap_ms)?;
        if self.unsent > 0 {
            writeln!(f, "overloaded   {} payments were due but never sent", self.unsent)?;
        }
        if !self.errors.is_empty() {
            let errors: Vec<_> = self.errors.iter().map(|(why, count)| format!("{count} x {why}")).collect();
            writeln!(f, "retried      {}; {} had committed unanswered", errors.join(", "), self.recovered)?;
        }
        if self.large_transactions + self.scans > 0 {
            writeln!(f, "alongside    {} large transactions, {} scans", self.large_transactions, self.scans)?;
        }
        if self.check.unknown > 0 {
            writeln!(f, "unsettled    {} payments had no answer by the end", self.check.unknown)?;
        }
        match self.check.ok {
            true => write!(
                f,
                "check        ok: all {} payments are there, and the money adds up",
                self.check.payments
            ),
            false => write!(f, "check        FAILED: {}", self.check.faults.join("\n             ")),
        }
    }
}
