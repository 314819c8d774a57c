//! The engines that a store can be.

use std::str::FromStr;

/// What serves SQL on each member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Engine {
    /// Synod's own stand-in.
    #[default]
    Rowstore,
    /// An unpatched MariaDB server.
    MariaDb,
    /// An unpatched PostgreSQL server.
    Postgres,
}

impl Engine {
    /// Every engine.
    pub const ALL: [Engine; 3] = [Engine::Rowstore, Engine::MariaDb, Engine::Postgres];

    /// As `--engine` takes it.
    pub fn name(self) -> &'static str {
        match self {
            Engine::Rowstore => "rowstore",
            Engine::MariaDb => "mariadb",
            Engine::Postgres => "postgres",
        }
    }

    /// Whether the database server is a child of the store process.
    pub fn has_separate_server(self) -> bool {
        self == Engine::Postgres
    }

    /// Whether `synod up` gives the founders rows that their log could not make again.
    pub fn is_founded_with_rows(self) -> bool {
        self == Engine::Postgres
    }
}

impl FromStr for Engine {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Engine::ALL
            .into_iter()
            .find(|engine| engine.name() == name)
            .ok_or("the engines are rowstore, mariadb and postgres")
    }
}
