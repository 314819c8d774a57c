//! The choice of a database engine, and the `[mariadb]` and `[postgres]` sections.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Config;

/// What holds the rows and serves SQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EngineKind {
    /// Synod's own stand-in.
    #[default]
    RowStore,
    /// An unpatched MariaDB server, which loads Synod as its wsrep provider.
    MariaDb,
    /// An unpatched PostgreSQL server, whose WAL the log carries.
    Postgres,
}

impl EngineKind {
    /// Every engine.
    pub const ALL: [Self; 3] = [Self::RowStore, Self::MariaDb, Self::Postgres];

    /// Whether its database holds the users and asks each client for a password, so that `[[users]]` does not apply.
    pub(crate) fn has_own_users(self) -> bool {
        match self {
            Self::RowStore | Self::MariaDb => false,
            Self::Postgres => true,
        }
    }
}

impl fmt::Display for EngineKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::RowStore => "rowstore",
            Self::MariaDb => "mariadb",
            Self::Postgres => "postgres",
        })
    }
}

impl FromStr for EngineKind {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL
            .into_iter()
            .find(|engine| engine.to_string() == name)
            .ok_or("choose rowstore, mariadb or postgres")
    }
}

/// The sections that belong to one engine each. They are left out of a file for as long as they have only defaults.
pub(crate) const ENGINE_SECTIONS: [&str; 2] = ["mariadb", "postgres"];

impl Config {
    /// The operator's own files that the engines' sections name, which must go wherever this configuration goes.
    pub fn named_files(&self) -> impl Iterator<Item = &Path> {
        self.mariadb.named_files().chain(self.postgres.named_files())
    }

    /// Whether the engines' sections are the same as in `other`.
    pub fn has_engine_settings_of(&self, other: &Self) -> bool {
        self.mariadb == other.mariadb && self.postgres == other.postgres
    }
}

/// The `[mariadb]` section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MariaDbConfig {
    /// The `mariadbd` to run, in place of the one that is installed.
    pub server: Option<PathBuf>,
    /// An option file of the operator's own, which is read after Synod's.
    pub options_file: Option<PathBuf>,
    /// How many polling threads run the transactions at all times. 0 means none. Unset, they are used only while they pay.
    /// A number spares the first moments of a burst, but burns cores under a light load and slows transactions that wait for a
    /// disk. It is for tests, and for a release of the server that has not been checked. See journal/mariadb-runners.md.
    pub runners: Option<u8>,
    /// Has no effect. Files of earlier releases may have it.
    pub commit_thread: Option<bool>,
}

impl MariaDbConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn named_files(&self) -> impl Iterator<Item = &Path> {
        // Every field is listed, so that a new one cannot be forgotten here.
        let Self { server, options_file, runners: _, commit_thread: _ } = self;
        [server, options_file].into_iter().filter_map(Option::as_deref)
    }

    pub(crate) fn rooted_at(self, folder: &Path) -> Self {
        let [server, options_file] = [self.server, self.options_file].map(|path| Some(folder.join(path?)));
        Self { server, options_file, ..self }
    }
}

/// The `[postgres]` section.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PostgresConfig {
    /// The folder with `postgres` and its tools, in place of the one that is installed.
    pub programs: Option<PathBuf>,
    /// Synod's library for that version, in place of the one beside the binary.
    pub library: Option<PathBuf>,
    /// A file of the operator's own in the format of `postgresql.conf`, which is read after Synod's.
    pub options_file: Option<PathBuf>,
    /// The system account that runs the server if the store runs as root, in place of `postgres`.
    pub account: Option<String>,
}

impl PostgresConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn named_files(&self) -> impl Iterator<Item = &Path> {
        // Every field is listed, so that a new one cannot be forgotten here.
        let Self { programs, library, options_file, account: _ } = self;
        [programs, library, options_file].into_iter().filter_map(Option::as_deref)
    }

    pub(crate) fn rooted_at(self, folder: &Path) -> Self {
        let paths = [self.programs, self.library, self.options_file];
        let [programs, library, options_file] = paths.map(|path| Some(folder.join(path?)));
        Self { programs, library, options_file, ..self }
    }
}
