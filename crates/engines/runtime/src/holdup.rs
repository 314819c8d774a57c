//! A primary that keeps its lease, and yet completes no commit.

use std::fmt;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use synod_types::Position;

/// Commits have been waiting on a primary, and none has completed, for a second or more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdup {
    /// For how long.
    pub ms: u64,
    /// What they wait for.
    pub cause: HoldupCause,
}

/// What commits wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldupCause {
    /// A schema change, which nothing may overtake.
    SchemaChange,
    /// A replica, because none keeps up.
    Replicas,
    /// A majority of the log nodes.
    Log,
    /// The primary's own engine or its disk.
    Store,
    /// A lock that another session holds.
    Lock,
    /// A free connection.
    Connections,
    /// A setting with which the machine's owner has made the primary refuse them.
    Setting,
}

impl Holdup {
    /// Nothing, unless commits have waited for long enough to tell an operator.
    pub fn after(waited: Duration, cause: HoldupCause) -> Option<Self> {
        (waited >= Duration::from_secs(1)).then_some(Self { ms: waited.as_millis() as u64, cause })
    }
}

/// Logins that are refused for lack of a connection, one soon after another and with no commit between them.
#[derive(Default)]
pub(crate) struct Refusals(Option<(Position, Instant, Instant)>);

impl Refusals {
    /// The longest pause within such a run.
    const PAUSE: Duration = Duration::from_secs(3);

    /// Another, with the last commit at `position`.
    pub fn note(&mut self, position: Position) {
        let now = Instant::now();
        self.0 = Some((position, self.run_at(position).map_or(now, |(first, _)| first), now));
    }

    pub fn holdup(&self, position: Position) -> Option<Holdup> {
        let (first, last) = self.run_at(position)?;
        Holdup::after(last - first, HoldupCause::Connections)
    }

    fn run_at(&self, position: Position) -> Option<(Instant, Instant)> {
        let (at, first, last) = self.0?;
        (at == position && last.elapsed() < Self::PAUSE).then_some((first, last))
    }
}

impl fmt::Display for Holdup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "writes have been held up for {} s, because {}", self.ms / 1000, self.cause)
    }
}

impl fmt::Display for HoldupCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::SchemaChange => "a schema change is running on the primary",
            Self::Replicas => "the primary is waiting for a replica to catch up",
            Self::Log => "no majority of the log nodes has saved the latest commits",
            Self::Store => "the primary's store is stuck",
            Self::Lock => "they wait for another session's lock",
            Self::Connections => "all of the primary's connections are taken",
            Self::Setting => "`read_only` or `wsrep_reject_queries` is set on the primary",
        })
    }
}
