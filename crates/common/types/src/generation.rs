//! Generations: what keeps a forced recovery apart from the members that it gave up.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Level, MemberId};

/// One line of a cluster's history. A cluster is created in generation 0, and each forced recovery founds a later one.
/// Processes of different generations refuse each other's connections.
///
/// Its number is an epoch, just below the first that the recovery tries. So it is later than any generation that was
/// founded before, even one that the survivors know nothing of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Generation(pub u64);

impl Generation {
    /// The format level of a cluster that has been forced. An older build would talk to any generation.
    pub const LEVEL: Level = Level(4);

    /// The generation that `source` founds, where `highest` is the highest epoch that any survivor knows of.
    pub fn after(highest: Epoch, source: MemberId, since_1970: Duration) -> Self {
        Self(highest.forced_for(source, since_1970).0)
    }

    /// Every epoch that is opened in this generation is higher.
    pub fn floor(self) -> Epoch {
        Epoch(self.0)
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
