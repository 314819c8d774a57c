//! `synod init` and `synod hash-password`.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use synod_config::{PasswordHash, Ports};
use synod_types::{Epoch, MemberId, MemberKind, Position};

use super::Usage;
use super::options::{ClusterOptions, parse_ports};
use crate::engines::driver;
use crate::layout::{Folder, Host, Plan};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  synod init --dir ledger --hosts db1.example,db2.example,db3.example")]
pub struct Args {
    /// The folder to write. Keep it: it has the certificate authority, which adding a member needs
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// The machine of member 1, of member 2, and so on: names or IP addresses that the others can dial
    #[arg(long, alias = "host", value_name = "HOST,...", value_delimiter = ',', required = true)]
    hosts: Vec<Host>,
    /// The machines of more members, which vote and hold the log, but have no store; fewer than --hosts
    // Such a member saves a server and a copy of the rows. It is off because fewer members can then be primary or
    // donate rows. Use it for a small machine that breaks ties. See journal/log-only-members.md.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    log_only: Vec<Host>,
    /// The machines of more members, which follow the log and serve reads, but never vote
    // A standby keeps a copy far away, and no commit waits for it. It is off because it adds nothing to a majority. Use
    // it to outlast the loss of a region. See journal/standbys.md.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    standbys: Vec<Host>,
    /// Names under which SQL clients reach a router, to be put in the members' certificates
    #[arg(long = "alias", value_name = "HOST,...", value_delimiter = ',')]
    aliases: Vec<Host>,
    /// The name under which binlog readers reach a MariaDB cluster's binlog server [default: the first host]
    #[arg(long, value_name = "HOST")]
    binlog_host: Option<Host>,
    /// The first of the 50 ports to use on each machine
    #[arg(long, default_value = "4400", value_parser = parse_ports)]
    port: Ports,
    /// Start with the database in this `mariadb-backup` copy; `synod check` says beforehand whether it is fit
    ///
    /// For PostgreSQL, give the URL of the running primary instead.
    /// It may also be the folder of a stopped store, of any engine, whose cluster has lost its logs.
    #[arg(long, value_name = "BACKUP", requires = "engine")]
    adopt: Option<PathBuf>,
    /// Take no writes until `synod cut-over`, so that `synod follow` can apply what the MariaDB server commits after that backup
    // It cuts the stop of writes from hours to under a second. It is off because it needs the old server's binlog, and two
    // more commands. Use it whenever that server still takes writes. See journal/adopting-a-running-mariadb.md.
    #[arg(long, requires = "adopt")]
    follow: bool,
    /// Number the transactions after those of a cluster whose rows are to be copied in, as its `synod status` shows them
    // It keeps an old cluster's committed ID from reading `aborted` in the new one, which one run showed; there is
    // nothing else to measure. It is off because a new cluster has no predecessor. Use it whenever rows are copied in
    // from another. See journal/upgrades.md.
    #[arg(long, value_name = "EPOCH:POSITION", conflicts_with = "adopt", value_parser = parse_after)]
    after: Option<(Epoch, Position)>,
    #[command(flatten)]
    options: ClusterOptions,
}

fn parse_after(text: &str) -> Result<(Epoch, Position), &'static str> {
    // No cluster comes near this, and larger numbers would leave the new one no room.
    let number = |text: &str| text.parse().ok().filter(|&number: &u64| number < 1 << 50);
    let parsed = text.split_once(':').and_then(|(epoch, position)| Some((number(epoch)?, number(position)?)));
    parsed
        .map(|(epoch, position)| (Epoch(epoch), Position(position)))
        .ok_or("write two numbers, such as 121:196451")
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.hosts.len() <= MemberId::MAX.into(), Usage("give at most 9 --hosts".into()));
    let folder = Folder::new(args.dir);
    let plan = Plan {
        hosts: args.hosts,
        aliases: args.aliases,
        binlog_host: args.binlog_host,
        adopt: args.adopt,
        follow: args.follow,
        after: args.after,
        ..Plan::local(0, args.port)
    };
    let plan = plan.with_members(MemberKind::LogOnly, args.log_only)?;
    let plan = plan.with_members(MemberKind::Standby, args.standbys)?;
    let plan = args.options.apply_to(plan);
    folder.lay_out(&plan)?;
    explain(&folder, &plan)
}

/// Says how to deploy a cluster that has been laid out for separate machines.
pub fn explain(folder: &Folder, plan: &Plan) -> Result<()> {
    let voters =
        (1..=MemberId::MAX).map(MemberId::new).zip(&plan.hosts).filter(|&(id, _)| plan.kind(id).may_vote());
    warn_of_shared_hosts(&Vec::from_iter(voters.map(|(_, host)| host.clone())));

    say!("Wrote the configuration and certificates. Copy each member's folder to its machine:");
    for (member, host) in folder.members().into_iter().zip(&plan.hosts) {
        say!("  {} to {host}", folder.member_folder(member).display());
    }
    say!("Keep the rest of {folder} off the members: it has the authority's and the administrator's keys.");
    let engine = driver(plan.engine);
    if let Some(requirements) = engine.requirements() {
        say!("Each machine needs {requirements}.");
    }
    say!("In each copy, run:");
    say!("  synod log --config synod.toml --create    # once, and never again");
    say!("  synod log --config synod.toml");
    let has_log_only = plan.kinds.values().any(|kind| !kind.has_store());
    say!(
        "  synod store --config synod.toml{}",
        if has_log_only { "           # but not on a log-only member" } else { "" }
    );
    say!("A router needs router.toml and tls/router:");
    say!("  synod router --config router.toml");
    if let Some(address) = folder.admin()?.binlog {
        say!("Binlog readers connect to {address}. That machine needs binlog.toml and tls/binlog:");
        say!("  synod binlog --config binlog.toml");
    }
    if engine.founder().is_some() {
        say!(
            "Then check with `synod status --dir {folder}`, and log in to {} as {}.",
            plan.database,
            plan.user
        );
    } else {
        say!("Then check with `synod status --dir {folder}`, log in as {}, and run:", plan.user);
        say!("  {};", engine.client().create_database(&plan.database));
    }
    if plan.password.is_none() {
        say!("The password is in {}.", folder.password_file().display());
    }
    Ok(())
}

/// Sharing a machine is allowed, since it suits a trial, but it is never what a deployment wants.
fn warn_of_shared_hosts(hosts: &[Host]) {
    let mut members_on = BTreeMap::<String, usize>::new();
    for host in hosts {
        *members_on.entry(host.to_string().to_ascii_lowercase()).or_default() += 1;
    }
    for (host, members) in members_on.into_iter().filter(|&(_, members)| members > 1) {
        let consequence = match members > hosts.len() / 2 {
            true => "losing it can lose acknowledged commits",
            false => "they fail together",
        };
        eprintln!(
            "warning: {members} members share {host}, so {consequence}; give each a machine of its own"
        );
    }
}

pub fn hash_password() -> Result<()> {
    if io::stdin().is_terminal() {
        eprint!("Password (it will show): ");
    }
    let password = io::stdin().lines().next().transpose()?.unwrap_or_default();
    ensure!(!password.is_empty(), Usage("give the password on standard input".into()));
    say!("{}", String::from(PasswordHash::of(&password)));
    Ok(())
}
