//! `synod up`.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use synod_config::{Config, ConfigFile, Login, Ports, RouterConfig, Setting};
use synod_types::{MemberId, MemberKind};
use tokio::time::{sleep, timeout};

use super::options::{ClusterOptions, parse_ports};
use crate::engines::{LoginFailure, SqlClient, driver};
use crate::layout::{Folder, Host, Plan, Process, edit};
use crate::remote::{ANSWER_WITHIN, ClusterReport, MemberReport, Remote};

const DEFAULT_MEMBERS: u8 = 3;
const DEFAULT_PORTS: Ports = Ports(4400);
/// Covers an election, and a store's replay of the log since its last flush.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A store that takes longer than this to answer is probably frozen; the router will find another.
const ATTEMPT: Duration = Duration::from_secs(3);
const SETTLING: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the cluster's configuration and data
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// How many members a new cluster has [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=9))]
    members: Option<u8>,
    /// How many more members vote and hold the log, but have no store; fewer than --members
    // Such a member saves a server and a copy of the rows. It is off because fewer members can then be primary or
    // donate rows. Use it for a small machine that breaks ties. See journal/log-only-members.md.
    #[arg(long, value_name = "N")]
    log_only: Option<u8>,
    /// How many more members follow the log and serve reads, but never vote
    // A standby keeps a copy far away, and no commit waits for it. It is off because it adds nothing to a majority. Use
    // it to outlast the loss of a region. See journal/standbys.md.
    #[arg(long, value_name = "N")]
    standbys: Option<u8>,
    /// The router's port, and the first of 50; member N's SQL port is PORT + N [default: 4400]
    #[arg(long, value_parser = parse_ports)]
    port: Option<Ports>,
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
    #[command(flatten)]
    options: ClusterOptions,
    /// Make no certificates, and encrypt nothing
    // It saves payments about 0.1 ms and 2%. It is off because any user of the machine can then pose as a member. Use
    // it only to measure or debug on loopback. See journal/log-node.md.
    #[arg(long)]
    no_tls: bool,
    /// Create the cluster but start nothing, so that its files can be edited first
    #[arg(long)]
    no_start: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir);
    if folder.exists() {
        check_created(&folder)?;
        if args.adopt.is_some() {
            bail!(
                "{folder} holds a cluster already, so it cannot adopt: leave out --adopt, or choose another --dir"
            );
        }
        note_ignored(&args, &folder)?;
        change_settings(&folder, &args.options.settings())?;
    } else {
        let here = |count: Option<u8>| vec![Host::loopback(); count.unwrap_or(0).into()];
        let plan = Plan::local(args.members.unwrap_or(DEFAULT_MEMBERS), args.port.unwrap_or(DEFAULT_PORTS))
            .with_members(MemberKind::LogOnly, here(args.log_only))?
            .with_members(MemberKind::Standby, here(args.standbys))?;
        create(
            &folder,
            &args.options.apply_to(Plan {
                tls: !args.no_tls,
                adopt: args.adopt.clone(),
                follow: args.follow,
                ..plan
            }),
        )?;
    }
    if args.no_start {
        say!("The cluster is in {folder}; `synod up --dir {folder}` starts it.");
        return Ok(());
    }
    let started = start(&folder, &folder.processes()).await?;
    let_replicas_settle(&folder, &started).await?;
    describe(&folder, started.len(), &args.options)
}

/// Lays out a local cluster and writes its members' founding state.
pub fn create(folder: &Folder, plan: &Plan) -> Result<()> {
    check_free(plan)?;
    folder.lay_out(plan)?;
    found(folder)
}

/// Writes the founding state of a local cluster that has just been laid out.
pub fn found(folder: &Folder) -> Result<()> {
    let binary = std::env::current_exe()?;
    folder.members().into_iter().try_for_each(|member| folder.found(&binary, member))
}

/// Starts what is not running, waits until the cluster takes writes, and returns what it started.
pub async fn start(folder: &Folder, processes: &[Process]) -> Result<Vec<Process>> {
    let started = folder.start(processes).await?;
    let (router, login) = (folder.address(Process::Router)?.to_string(), login(folder)?);
    let remote = Remote::load(&folder.admin_file())?;
    let authority = folder
        .required_authority()?
        .map(std::fs::read)
        .transpose()
        .context("cannot use the cluster's ca.pem")?;
    let client = driver(folder.engine()?).client();
    tokio::select! {
        outcome = ensure_database(client, &router, &login, authority.as_deref()) => outcome.with_context(|| {
            format!("the cluster takes no writes yet; `synod status --dir {folder}` says what it waits for")
        })?,
        store = until_no_store_runs(folder, &started) => bail!(
            "{store} has stopped; {} ends:\n{}", folder.output_file(store).display(), folder.last_words(store)
        ),
        log = until_one_has_been_forced(&remote) => bail!(
            "{log} belongs to a forced recovery of which {folder} has no generation-* file; {} ends:\n{}",
            folder.output_file(log).display(), folder.last_words(log)
        ),
        () = until_a_sole_voter_waits(&remote), if folder.members().len() == 1 => bail!(
            "after a reboot, a cluster of one cannot tell whether its disk is old. If it was not restored from a \
             snapshot or a backup, run `synod member vouch --dir {folder}`"
        ),
    }
    Ok(started)
}

/// Gives a store that was `started`, once none runs any more. A server can refuse a setting after it has begun to listen.
async fn until_no_store_runs(folder: &Folder, started: &[Process]) -> Process {
    let is_store = |process: &Process| matches!(process, Process::Store(_));
    let Some(store) = started.iter().copied().find(is_store) else { return std::future::pending().await };
    while folder.processes().into_iter().filter(is_store).any(|it| folder.pid(it).is_some()) {
        sleep(LOOK_EVERY).await;
    }
    store
}

/// Gives a log node that is in a later generation than the folder's router.
async fn until_one_has_been_forced(remote: &Remote) -> Process {
    loop {
        sleep(SETTLING).await;
        let poll = remote.poll(ANSWER_WITHIN).await;
        if let Some((member, _)) = poll.members().find(|(_, it)| it.client.later_generation().is_some()) {
            return Process::Log(member);
        }
    }
}

/// Returns once a member waits for nothing but an operator's word.
async fn until_a_sole_voter_waits(remote: &Remote) {
    while !remote.report().await.members.iter().any(|member| member.awaited == Some(vec![member.id])) {
        sleep(LOOK_EVERY).await;
    }
}

/// A script's next line may well read from a replica. One that needs longer is left to catch up.
async fn let_replicas_settle(folder: &Folder, started: &[Process]) -> Result<()> {
    let (remote, deadline) = (Remote::load(&folder.admin_file())?, Instant::now() + SETTLING);
    let is_started = |member: &&MemberReport| Process::of(member.id).iter().any(|it| started.contains(it));
    let mut goal = None;
    while !started.is_empty() && Instant::now() < deadline {
        let members = ClusterReport::of(&remote.poll(ANSWER_WITHIN).await).members;
        goal = goal.or(members.iter().filter_map(|member| member.chosen).max());
        let has_applied = |member: &MemberReport| member.applied >= goal || !member.kind.has_store();
        if members.iter().filter(is_started).all(|member| member.is_healthy() && has_applied(member)) {
            break;
        }
        sleep(RETRY_AFTER).await;
    }
    Ok(())
}

/// Waits until a primary answers at `address`, and has it create the database if that is missing.
async fn ensure_database(
    client: &dyn SqlClient,
    address: &str,
    login: &Login,
    authority: Option<&[u8]>,
) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match timeout(ATTEMPT, client.ensure_database(address, login, authority)).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(LoginFailure::Lasting(error))) => return Err(error),
            Ok(Err(LoginFailure::Passing(error))) if Instant::now() > deadline => return Err(error),
            Err(_) if Instant::now() > deadline => bail!("{address} does not answer"),
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

fn login(folder: &Folder) -> Result<Login> {
    let missing =
        || format!("{} has no [login]: see docs/reference/configuration.md", folder.admin_file().display());
    folder.admin()?.login.with_context(missing)
}

/// Finding out now spares the user a half-made folder with the wrong ports in every file.
pub fn check_free(plan: &Plan) -> Result<()> {
    let ports = plan.ports;
    let of_member = |id| {
        [Ports::sql, Ports::log, Ports::store, Ports::log_metrics, Ports::store_metrics]
            .map(|at| at(ports, id))
    };
    let members = (1..=plan.hosts.len() as u8).map(MemberId::new);
    let binlog = driver(plan.engine).has_binlog_server().then(|| [ports.binlog(), ports.binlog_metrics()]);
    let front_ends = [ports.router(), ports.reader(), ports.router_metrics()]
        .into_iter()
        .chain(binlog.into_iter().flatten());
    for address in front_ends.chain(members.flat_map(of_member)) {
        TcpListener::bind(address)
            .map_err(|error| anyhow!("cannot use {address} ({error}): choose another --port"))?;
    }
    Ok(())
}

pub fn change_settings(folder: &Folder, settings: &[Setting]) -> Result<()> {
    for member in folder.members() {
        let old = Config::load_as_written(folder.member_file(member))?;
        let new = old.with(settings).map_err(|problem| anyhow!(problem))?;
        if new != old {
            new.save(folder.member_file(member))?;
            for process in folder.front_ends() {
                edit(&folder.config_file(process), |config: &mut RouterConfig| config.lease = new.lease)?;
            }
            if Process::of(member).into_iter().any(|process| folder.pid(process).is_some()) {
                eprintln!("note: member {member} keeps its old settings until it is restarted");
            }
        }
    }
    Ok(())
}

/// `up` never creates twice: a cluster whose disks are all gone must not pass for a new one.
fn check_created(folder: &Folder) -> Result<()> {
    for member in folder.members() {
        if folder.member(member)?.log.dir.exists() {
            return Ok(());
        }
    }
    bail!(
        "no member in {folder} has a log. If `synod init` wrote it, start each member on its own machine, as \
         docs/operating/upgrade.md shows; to begin anew here, remove {folder}"
    )
}

/// Repeating the command that made a cluster is fine; asking for a different one deserves a word.
fn note_ignored(args: &Args, folder: &Folder) -> Result<()> {
    let (config, options) = (folder.member(folder.members()[0])?, &args.options);
    let user = config.users.first();
    let hash = options.password.as_deref().map(synod_config::PasswordHash::of);
    let differs = |kind, asked: Option<u8>| {
        asked.is_some_and(|count| {
            config.peers.iter().filter(|peer| peer.kind == kind).count() != usize::from(count)
        })
    };
    let differences = [
        ("--members", differs(MemberKind::Full, args.members)),
        ("--log-only", differs(MemberKind::LogOnly, args.log_only)),
        ("--standbys", differs(MemberKind::Standby, args.standbys)),
        ("--port", args.port.is_some() && args.port != Some(folder.ports()?)),
        ("--user", options.user.is_some() && options.user.as_ref() != user.map(|user| &user.name)),
        ("--password", hash.is_some() && hash != user.map(|user| user.password_hash)),
        ("--database", options.database.is_some() && options.database != config.database),
        ("--engine", options.engine.is_some_and(|engine| engine != config.engine)),
        ("--no-tls", args.no_tls && config.tls.is_some()),
    ];
    for (option, _) in differences.iter().filter(|(_, differs)| *differs) {
        eprintln!("note: {option} is ignored, because {folder} already holds a cluster");
    }
    Ok(())
}

fn describe(folder: &Folder, started: usize, options: &ClusterOptions) -> Result<()> {
    let (members, login) = (folder.members(), login(folder)?);
    let router = folder.address(Process::Router)?;
    let chosen_password = options.password.as_deref();
    // An engine that keeps its users in the database has none in its configuration.
    let chosen_user = chosen_password.map(|_| options.user.clone().unwrap_or(Plan::DEFAULT_USER.into()));
    let configured_user = folder.member(members[0])?.users.first().map(|user| user.name.clone());
    let user = configured_user.or(chosen_user).unwrap_or(login.user.clone());
    // Without a password, the client asks.
    let password = if user == login.user { &login.password } else { chosen_password.unwrap_or_default() };
    let stores = folder.processes().into_iter().filter(|process| matches!(process, Process::Store(_)));
    let sql_ports = stores.map(|store| Ok(folder.address(store)?.port().to_string()));

    let is_following = folder.follower_password_file().exists();
    let state = if is_following { "serves only reads until `synod cut-over`" } else { "takes writes" };
    say!(
        "Synod {state}: {} members in {folder}, {started} process{} started. Connect with:\n",
        members.len(),
        if started == 1 { "" } else { "es" }
    );
    say!(
        "  {}\n",
        driver(folder.engine()?).client().command(router, &user, &quote(password), &login.database)
    );
    say!(
        "That port always leads to the primary. The members' own are {}.",
        sql_ports.collect::<Result<Vec<_>>>()?.join(", ")
    );
    if let Some(reader) = RouterConfig::load(folder.router_file())?.reader {
        say!("Port {} is for strong reads, which it takes off the primary where it can.", reader.port());
    }
    if let Some(address) = folder.admin()?.binlog {
        say!("Binlog readers connect to {address}, with the same login.");
    }
    let binary = std::env::args().next().unwrap_or("synod".into());
    say!("Look with `{binary} status --dir {folder}`; stop with `{binary} down --dir {folder}`.");
    Ok(())
}

/// `word` as a shell has to be given it.
fn quote(word: &str) -> String {
    let is_plain = word.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    if is_plain { word.into() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}
