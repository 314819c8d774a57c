//! Why a member that is alive is much slower than its peers.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a sick member keeps waiting for. An earlier one also causes waits for the later ones, and not the
/// other way round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Symptom {
    /// Its log node or its store does not get to run.
    Cpu,
    /// Its log node's syncs are slow or stuck.
    LogDisk,
    /// Its store's are.
    StoreDisk,
    /// Messages between it and its peers take long.
    Network,
}

impl Symptom {
    /// All of them, in order.
    pub const ALL: [Self; 4] = [Self::Cpu, Self::LogDisk, Self::StoreDisk, Self::Network];
}

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cpu => "it is starved of CPU",
            Self::LogDisk => "its log's disk is slow",
            Self::StoreDisk => "its store's disk is slow",
            Self::Network => "its messages are slow",
        })
    }
}
