//! Format levels: how a cluster agrees to use what an older build must not meet.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of formats. A build reads every level up to its [newest](Self::NEWEST), and writes what a level brings
/// only once the cluster's [membership](crate::Membership::level) has reached it. Until then, any member can go
/// back to the release before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Level(pub u16);

impl Level {
    /// The level of the first release. A cluster is founded at the newest level that its founders read.
    pub const FIRST: Self = Self(1);

    /// The lowest level at which a store serves. A leader raises an older cluster to it before it grants a lease.
    pub const SERVED: Self = Self(3);

    /// The highest level that this build reads.
    pub const NEWEST: Self = Self(4);
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a process runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Its release, as `synod --version` prints it.
    pub version: String,
    /// The highest level that it reads.
    pub level: Level,
}

impl Build {
    /// What this process runs.
    pub fn this() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), level: Level::NEWEST }
    }
}

/// Encodes a cluster's level as a field that needs that very level. So a member that is too old for a cluster
/// can read none of its memberships, whether in a state file, an entry or a message.
pub(crate) mod in_use {
    use serde::{Deserializer, Serializer};

    use super::Level;
    use crate::codec::Added;

    type Field = Added<1>;

    pub fn serialize<S: Serializer>(level: &Level, serializer: S) -> Result<S::Ok, S::Error> {
        Field::serialize_at(*level, level, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Level, D::Error> {
        Field::deserialize(deserializer)
    }
}
