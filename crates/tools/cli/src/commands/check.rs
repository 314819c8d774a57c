//! `synod check`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use synod_mariadb_audit::{Client, Session, check_tables};
use synod_mysql_protocol::client::{Options, Tls};

#[derive(clap::Args)]
pub struct Args {
    /// The MariaDB server that holds the database now
    #[arg(long, value_name = "HOST:PORT")]
    server: String,
    /// A user who may read every table: the server does not show the others
    #[arg(long, value_name = "U")]
    user: String,
    /// That user's password
    #[arg(long, value_name = "P", env = "MYSQL_PWD", hide_env_values = true, default_value = "")]
    password: String,
    /// Insist on TLS, and trust the authority in this PEM file
    // It protects the login and what is read. It is off because it needs that server's authority. Use it if the network
    // is not trusted. The gain was not measured, and no journal entry covers it.
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
}

/// Gives the server's time zone, unless it is UTC all year.
const OTHER_ZONE: &str = "SELECT IF(@@GLOBAL.time_zone = 'SYSTEM', @@system_time_zone, @@GLOBAL.time_zone) FROM \
    (SELECT UTC_TIMESTAMP() AS moment UNION SELECT UTC_TIMESTAMP() + INTERVAL 6 MONTH) AS seasons \
    WHERE CONVERT_TZ(moment, '+00:00', @@GLOBAL.time_zone) <> moment LIMIT 1";

pub fn run(args: Args) -> Result<()> {
    let mut options = Options::new(&args.server, &args.user, &args.password);
    if let Some(ca) = &args.ca {
        let tls = std::fs::read(ca).and_then(|pem| Tls::trusting(&pem));
        options = options.tls(tls.with_context(|| format!("cannot use {}", ca.display()))?);
    }
    let mut client = Client::open(&options).with_context(|| format!("cannot log in to {}", args.server))?;
    let found = check_tables(&mut client)?;
    for finding in &found.findings {
        say!("{finding}");
    }
    for zone in client.query(OTHER_ZONE)?.into_iter().flatten().flatten() {
        eprintln!(
            "warning: the server's time zone is {}, and a member's is UTC. Unless `mariadb.options_file` sets `default_time_zone`, \
             NOW() and every TIMESTAMP will read otherwise, and adoption refuses an index that was computed from one.",
            String::from_utf8_lossy(&zone)
        );
    }
    ensure!(found.findings.is_empty(), "the database cannot be adopted until these are mended");
    say!("All {} tables that {} can see can be replicated.", found.tables, args.user);
    Ok(())
}
