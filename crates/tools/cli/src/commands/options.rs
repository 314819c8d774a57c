//! The options of every command that lays out clusters: `up`, `init` and `fleet`.

use std::time::Duration;

use synod_config::{EngineKind, Ports, Setting, check_lease, units};

use crate::layout::Plan;

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// What serves SQL: rowstore, which is Synod's own stand-in, or mariadb [default: rowstore]
    #[arg(long)]
    pub engine: Option<EngineKind>,
    /// The longest that a failover may keep writes waiting [default: 1s]
    #[arg(long, value_name = "PERIOD", value_parser = parse_lease)]
    lease: Option<Duration>,
    /// The SQL user [default: synod]
    #[arg(long, value_name = "U")]
    pub user: Option<String>,
    /// That user's password [default: a random one, saved in the folder]
    #[arg(long, value_name = "P")]
    pub password: Option<String>,
    /// The database to create; on MariaDB, sessions must name it [default: synod]
    #[arg(long, value_name = "NAME", value_parser = parse_database)]
    pub database: Option<String>,
    /// Change a key in every member's synod.toml, such as store.memory=4GiB; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
}

impl ClusterOptions {
    /// The changes asked for in the members' files.
    pub fn settings(&self) -> Vec<Setting> {
        let lease = self.lease.map(|lease| format!("lease={}ms", lease.as_millis()));
        let lease = lease.map(|setting| setting.parse().expect("it has a key and a value"));
        self.settings.iter().cloned().chain(lease).collect()
    }

    /// `plan`, with what the options say in place of its defaults.
    pub fn apply_to(&self, plan: Plan) -> Plan {
        Plan {
            engine: self.engine.unwrap_or(plan.engine),
            user: self.user.clone().unwrap_or(plan.user),
            password: self.password.clone(),
            database: self.database.clone().unwrap_or(plan.database),
            settings: [plan.settings, self.settings()].concat(),
            ..plan
        }
    }
}

pub fn parse_ports(text: &str) -> Result<Ports, String> {
    let highest = u16::MAX - (Ports::SPAN - 1);
    let port = text.parse().ok().filter(|port| (1..=highest).contains(port));
    port.map(Ports).ok_or(format!("choose from 1 to {highest}: a cluster takes {} ports", Ports::SPAN))
}

fn parse_lease(text: &str) -> Result<Duration, String> {
    let lease = units::parse_duration(text)?;
    check_lease(lease).map(|()| lease)
}

fn parse_database(name: &str) -> Result<String, &'static str> {
    let is_plain =
        (1..=64).contains(&name.len()) && name.chars().all(|c| c.is_alphanumeric() || "_-$".contains(c));
    is_plain.then(|| name.into()).ok_or("use up to 64 letters, digits, `_`, `-` and `$`")
}
