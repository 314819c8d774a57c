//! `synod load`: finds the servers and the login, and leaves the rest to the benchmark's own crate.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use synod_client::Status;
use synod_config::{AdminConfig, Config, ConfigFile, Login, Peer, SqlProtocol};
use synod_load::Protocol;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Usage;
use crate::layout::Folder;
use crate::remote::{ANSWER_WITHIN, Remote};
use crate::system;

const POLL_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("servers").args(["dir", "config", "address"]).required(true).multiple(true))]
pub struct Args {
    /// The folder that `synod up` or `synod init` wrote; payments go straight to the primary
    #[arg(long, value_name = "D", conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// An admin.toml, or a member's synod.toml
    #[arg(long, value_name = "F")]
    config: Option<PathBuf>,
    /// With --dir: go through the router on this machine
    #[arg(long, requires = "dir", conflicts_with = "address")]
    router: bool,
    /// Any SQL servers; of several, the one that takes writes is used
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    address: Vec<String>,
    /// The SQL user [default: the one in admin.toml]
    #[arg(long, value_name = "U")]
    user: Option<String>,
    /// That user's password
    #[arg(long, value_name = "P", env = "MYSQL_PWD", hide_env_values = true)]
    password: Option<String>,
    /// Where to make the tables [default: the one in admin.toml, or else synod_load]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    #[command(flatten)]
    load: synod_load::Args,
}

pub fn run(mut args: Args) -> Result<()> {
    let folder = args.dir.map(Folder::open).transpose()?;
    if let Some(folder) = folder.as_ref().filter(|_| args.load.tls_ca.is_none() && args.address.is_empty()) {
        args.load.tls_ca = folder.required_authority()?;
    }
    if let Some(folder) = folder.as_ref().filter(|_| args.load.protocol.is_none()) {
        args.load.protocol = Some(match SqlProtocol::of(folder.engine()?) {
            SqlProtocol::MySql => Protocol::Mysql,
            SqlProtocol::Postgres => Protocol::Postgres,
        });
    }
    let file = folder.as_ref().map(Folder::admin_file).or(args.config);
    let (peers, login) = match file.clone() {
        Some(file) => read(file)?,
        None => (Vec::new(), None),
    };
    let addresses = match (folder, file) {
        (Some(folder), _) if args.router => watch::channel(vec![folder.ports()?.router().to_string()]).1,
        (_, Some(file)) if args.address.is_empty() => follow_members(Remote::load(&file)?, peers),
        _ => watch::channel(args.address).1,
    };
    let database = args.database.or(login.as_ref().map(|login| login.database.clone()));
    let (user, password) = match (args.user, login) {
        (Some(user), Some(login)) if user == login.user => (user, args.password.unwrap_or(login.password)),
        (Some(user), _) => (user, args.password.unwrap_or_default()),
        (None, Some(login)) => (login.user, login.password),
        (None, None) => anyhow::bail!(Usage("say who logs in, with --user and --password".into())),
    };
    synod_load::run(&args.load, &synod_load::Target { addresses, user, password, database })
}

/// The SQL addresses of `peers`, and of every other member that the cluster has or gets.
fn follow_members(remote: Remote, peers: Vec<Peer>) -> watch::Receiver<Vec<String>> {
    let (publish, addresses) = watch::channel(peers.into_iter().map(|peer| peer.sql).collect::<Vec<_>>());
    let follow = async move {
        loop {
            let poll = remote.poll(ANSWER_WITHIN).await;
            for (_, seen) in poll.members() {
                if !publish.borrow().contains(&seen.addresses.sql) {
                    publish.send_modify(|known| known.push(seen.addresses.sql.clone()));
                }
            }
            // A poll costs every member two handshakes, so the next waits until something changes.
            if let Ok((leader, Status { view: known, .. })) = poll.best_log_node()
                && known.primary.is_some()
            {
                let mut views = leader.watch();
                if timeout(ANSWER_WITHIN, views.changed()).await.is_ok() {
                    views.wait_for(|view| view.as_ref() != Some(known)).await.ok();
                }
            }
            sleep(POLL_PAUSE).await;
        }
    };
    std::thread::spawn(|| system::run(1, follow));
    addresses
}

fn read(file: PathBuf) -> Result<(Vec<Peer>, Option<Login>)> {
    if crate::remote::is_members_file(&file) {
        return Ok((Config::load(file)?.peers, None));
    }
    Ok(AdminConfig::load(file).map(|admin| (admin.peers, admin.login))?)
}
