//! What to run, and against what.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{ValueEnum, value_parser};
use serde::Serialize;

/// Where the payments go.
#[derive(Clone)]
pub struct Target {
    /// One `host:port`, or several, of which the one that takes writes is used. More may be added
    /// at the end during a run, as members join the cluster.
    pub addresses: tokio::sync::watch::Receiver<Vec<String>>,
    /// Who logs in.
    pub user: String,
    /// That user's password.
    pub password: String,
    /// Where the tables are made; `synod_load` by default. It is created if it is missing, except on
    /// PostgreSQL, where the default is `postgres`.
    pub database: Option<String>,
}

/// The options of `synod load`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "load")]
pub struct Args {
    /// Payments due each second, or `max` for each connection to pay again as soon as it is answered
    #[arg(long, default_value = "1000")]
    pub rate: Rate,

    /// How long to measure
    #[arg(long, default_value = "10s", value_parser = span)]
    pub duration: Duration,

    /// Pay for this long first, and leave it out of the figures
    #[arg(long, default_value = "0s", value_parser = span)]
    pub warmup: Duration,

    /// End early, once so many payments have been slower than this that the whole run's p99 would be too
    // It saves the rest of a run that has already failed; how much was not measured. It is off because the figures are
    // then of a part. Use it in a search for the highest rate. See journal/benchmark-method.md.
    #[arg(long, value_name = "LATENCY", value_parser = span)]
    pub stop_above_p99: Option<Duration>,

    /// Connections, each with one payment in flight at most
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(1..=100_000))]
    pub connections: u32,

    /// How many accounts to make
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(3..=1 << 32))]
    pub accounts: u64,

    /// Random letters in each account's row, to make the data larger than memory
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(..=1000))]
    pub account_bytes: u16,

    /// Keep the accounts in this table from run to run, adding any that are missing. Every payment
    /// is still checked, but only the first 200,000 balances are
    // It saves loading the accounts for each run. It is off because less is checked. Use it for data that takes long to
    // load. The gain was not measured. See journal/defaults.md.
    #[arg(long, value_name = "TABLE", conflicts_with_all = ["drop", "scans"])]
    pub keep_accounts: Option<String>,

    /// How accounts are chosen
    #[arg(long, value_enum, default_value_t = Skew::Zipf)]
    pub skew: Skew,

    /// What a payment writes
    #[arg(long, value_enum, default_value_t = PaymentKind::Transfer)]
    pub payment: PaymentKind,

    /// How a payment is sent
    #[arg(long, value_enum, default_value_t = Style::Oneshot)]
    pub style: Style,

    /// Read each balance with `SELECT ... FOR UPDATE` before writing it. A payment of several
    /// round trips then writes a balance that it has worked out from the one it read
    #[arg(long)]
    pub for_update: bool,

    /// Send a payment's inserts before its updates, so that it holds the accounts for a shorter time
    // It is off so that the default payment stays the one that earlier figures were measured with. Use it to see what
    // an application gains by that order. See journal/mariadb-hot-rows.md.
    #[arg(long)]
    pub inserts_first: bool,

    /// Give the payments and the entries foreign keys. The row store has none.
    /// With --inserts-first, MariaDB then deadlocks on busy accounts
    // This, `--for-update`, `--read-percent`, `--large-transactions` and `--scans` show what other applications would
    // get. They are off so that the default stays the main number's payment. Use them to match your own. See
    // journal/mariadb-hot-rows.md and journal/mariadb-shapes.md.
    #[arg(long)]
    pub foreign_keys: bool,

    /// In place of this many payments in a hundred, read one balance outside any transaction. The
    /// rate and the latencies count reads and payments alike
    #[arg(long, default_value_t = 0, value_name = "N", value_parser = value_parser!(u8).range(..=100))]
    pub read_percent: u8,

    /// Random letters in each payment's row; raise it to fill the log quickly
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..=1 << 23))]
    pub memo_bytes: u32,

    /// Alongside, once a second, change this many rows of another table in one transaction
    #[arg(long, value_name = "ROWS", value_parser = value_parser!(u64).range(1..=100_000))]
    pub large_transactions: Option<u64>,

    /// Make those rows this long in all, and change every byte; at most 67108864
    #[arg(long, value_name = "BYTES", requires = "large_transactions", value_parser = value_parser!(u64).range(1..=64 << 20))]
    pub large_transaction_bytes: Option<u64>,

    /// Alongside, once a second, add up all accounts in one statement and check the total
    #[arg(long)]
    pub scans: bool,

    /// Give up on a connection that has not answered for this long
    #[arg(long, default_value = "10s", value_parser = span)]
    pub timeout: Duration,

    /// What the servers speak [default: what the cluster in --dir speaks, or else mysql]
    #[arg(long, value_enum)]
    pub protocol: Option<Protocol>,

    /// Use TLS, and trust the authority in this PEM file
    // It is off because it needs the servers' authority. Use it if they require TLS, or to measure as clients that use
    // it. It gains no speed: at 30,000 payments a second, p50 was 1.40 to 1.55 ms with it and 1.40 to 1.47 without. See
    // journal/log-node.md.
    #[arg(long, value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,

    /// Threads that send [default: by the rate and the connections]
    #[arg(long, value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,

    /// Repeat the payments of an earlier run, in new tables [default: random]
    #[arg(long)]
    pub seed: Option<u64>,

    /// Drop the run's tables once they have passed the check
    #[arg(long)]
    pub drop: bool,

    /// Print the report as JSON, with figures for each second
    #[arg(long)]
    pub json: bool,

    /// Show no progress
    #[arg(long)]
    pub quiet: bool,
}

impl Args {
    pub(crate) fn protocol(&self) -> Protocol {
        self.protocol.unwrap_or(Protocol::Mysql)
    }

    /// A thread is kept well under what it can send, so that its own queue does not show as latency.
    pub(crate) fn thread_count(&self) -> u32 {
        let round_trips = match self.style.has_round_trips() {
            false => 1,
            true if self.for_update => 7,
            true => 5,
        };
        let wanted = match self.rate {
            // A thread also waits for its core behind the sessions that it wakes. See `journal/bad-seconds.md`.
            Rate::PerSecond(rate) => (rate * round_trips).div_ceil(500) as u32,
            // Short requests are answered so soon that a few connections keep a thread busy.
            Rate::Max if round_trips > 1 || self.read_percent > 0 => self.connections.div_ceil(8),
            Rate::Max => self.connections.div_ceil(64),
        };
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        self.threads.unwrap_or(wanted.min(cores.div_ceil(2)).min(8)).min(self.connections)
    }
}

fn span(text: &str) -> Result<Duration, &'static str> {
    let span = humantime::parse_duration(text).ok().or_else(|| text.parse().ok().map(Duration::from_secs));
    span.filter(|span| span.as_secs() <= 7 * 24 * 3600)
        .ok_or("write a time of up to a week, such as 30s or 5m")
}

/// When payments are due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rate {
    /// Evenly spaced, whatever the server does: an open loop.
    PerSecond(u64),
    /// Whenever a connection is free: a closed loop.
    Max,
}

impl Rate {
    pub(crate) fn per_second(self) -> Option<u64> {
        match self {
            Self::PerSecond(rate) => Some(rate),
            Self::Max => None,
        }
    }
}

impl FromStr for Rate {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(rate @ 1..=100_000_000) => Ok(Self::PerSecond(rate)),
            _ if text == "max" => Ok(Self::Max),
            _ => Err("give payments a second, such as 30000, or `max`"),
        }
    }
}

/// How accounts are chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Skew {
    /// All alike
    Uniform,
    /// By Zipf's law with exponent 0.99
    Zipf,
    /// Every payment credits account 1
    Hot,
}

/// What a payment writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum PaymentKind {
    /// Two balances and a payment row
    Transfer,
    /// Three balances (payer, payee, and an agent who takes a fee), a payment row and three entries
    DoubleEntry,
}

/// How a payment is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Style {
    /// All its statements in one round trip
    Oneshot,
    /// One round trip for each statement: five for a transfer (BEGIN, two UPDATEs, INSERT, COMMIT)
    Interactive,
    /// The same round trips, with statements that each connection has prepared once
    Prepared,
    /// One call of a stored procedure, or on PostgreSQL of a function. The row store has neither
    Call,
}

impl Style {
    pub(crate) fn has_round_trips(self) -> bool {
        matches!(self, Self::Interactive | Self::Prepared)
    }
}

/// What the servers speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Protocol {
    /// MySQL's protocol, as MariaDB and the row store do
    Mysql,
    /// PostgreSQL's protocol
    Postgres,
}

/// An option's value as it is typed.
pub(crate) fn spelled(value: impl ValueEnum) -> impl fmt::Display {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
