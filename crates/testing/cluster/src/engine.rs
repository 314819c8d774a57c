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
}

impl Engine {
    /// Every engine.
    pub const ALL: [Engine; 2] = [Engine::Rowstore, Engine::MariaDb];

    /// As `--engine` takes it.
    pub fn name(self) -> &'static str {
        match self {
            Engine::Rowstore => "rowstore",
            Engine::MariaDb => "mariadb",
        }
    }
}

impl FromStr for Engine {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Engine::ALL
            .into_iter()
            .find(|engine| engine.name() == name)
            .ok_or("the engines are rowstore and mariadb")
    }
}
