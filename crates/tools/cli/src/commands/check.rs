//! `synod check`.

use std::path::PathBuf;

use anyhow::Result;
use synod_config::EngineKind;

use crate::engines::{OutsideServer, driver};

#[derive(clap::Args)]
pub struct Args {
    /// What kind of server it is
    #[arg(long, default_value = "mariadb")]
    engine: EngineKind,
    #[command(flatten)]
    server: Server,
}

/// How a command is told to log in to a server that is not Synod's.
#[derive(clap::Args)]
pub struct Server {
    /// The server that holds the database now
    #[arg(long, value_name = "HOST:PORT")]
    server: String,
    /// An account there. A check sees only the tables that it may read, and a cut-over needs ALL PRIVILEGES
    #[arg(long, value_name = "U")]
    user: String,
    /// That user's password. For PostgreSQL it may be in PGPASSWORD
    #[arg(long, value_name = "P", env = "MYSQL_PWD", hide_env_values = true, default_value = "")]
    password: String,
    /// Insist on TLS, and trust the authority in this PEM file
    // It protects the login and what is read. It is off because it needs that server's authority. Use it if the network
    // is not trusted. The gain was not measured. See journal/defaults.md.
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl From<Server> for OutsideServer {
    fn from(Server { server, user, password, ca }: Server) -> Self {
        Self { address: server, user, password, ca }
    }
}

pub fn run(Args { engine, server }: Args) -> Result<()> {
    driver(engine).check(&server.into())
}
