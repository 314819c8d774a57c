//! `synod fleet`: many clusters at once.
//!
//! Clusters share nothing, so a fleet is only a folder of cluster folders, `c001` onward, on
//! consecutive blocks of ports. Every other command works on one of them with `--dir F/c001`.

mod placement;
mod primaries;
mod spread;
mod status;

use std::fs::DirEntry;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use synod_config::Ports;
use synod_types::{Identity, MemberId};

use self::placement::Machine;
use super::options::{ClusterOptions, parse_ports};
use super::{Usage, up, vouch};
use crate::layout::{Folder, Host, Plan, Process};
use crate::remote::Remote;

/// Clusters started or stopped together. More would only queue at the disk, and miss their leases.
const AT_ONCE: usize = 8;
const DEFAULT_CLUSTERS: u16 = 200;
/// The defaults suit a member with a machine to itself. `--set` overrides these in turn.
const SHARING: [&str; 4] =
    ["store.memory=128MiB", "store.threads=2", "log.segment_size=1MiB", "log.retention_minimum=16MiB"];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or restart a fleet on this machine, or start this machine's part of one
    Up {
        #[command(flatten)]
        shape: Shape,
        /// Make no certificates, and encrypt nothing
        // It saves payments about 0.1 ms and 2%. It is off because any user of the machine can then pose as a member.
        // Use it only to measure or debug on loopback. See journal/log-node.md.
        #[arg(long)]
        no_tls: bool,
        /// Start only the members that `fleet init` placed on this host
        #[arg(long)]
        host: Option<Host>,
        /// With --host: first write their founding state. Only for a fleet that has never run
        // It gives a new fleet its first votes. It is off because a member that had lost its disk would vote as if it
        // had promised nothing. Use it once on each host. The gain was not measured. See journal/running-a-cluster.md.
        #[arg(long, requires = "host")]
        create: bool,
        /// Start only a router for each cluster; in the fleet's own folder, also create the databases
        #[arg(long, conflicts_with = "host")]
        routers: bool,
    },
    /// Show every cluster in a line, the unhealthy ones first
    Status {
        /// The fleet's folder
        #[arg(long, value_name = "F")]
        dir: PathBuf,
        /// Print a JSON array: for each cluster, its name and what `synod status --json` gives
        #[arg(long)]
        json: bool,
    },
    /// Move every primary off some machines or a zone, and keep it off, without losing a transaction
    Drain(primaries::DrainArgs),
    /// End all draining, and spread the primaries evenly over the machines
    ///
    /// Preferred members get their primaries, and barred, sick or lagging ones get none.
    Balance(primaries::BalanceArgs),
    /// Say that no disk was restored, so that each cluster with a majority up goes on after a power cut
    ///
    /// This is `synod member vouch` for every cluster. Those that take writes are left alone.
    Vouch {
        /// The fleet's folder
        #[arg(long, value_name = "F")]
        dir: PathBuf,
    },
    /// Stop the fleet's processes on this machine, and keep the data
    Down {
        /// The fleet's folder
        #[arg(long, value_name = "F")]
        dir: PathBuf,
    },
    /// Write configuration and certificates for a fleet spread over machines and zones
    Init {
        #[command(flatten)]
        shape: Shape,
        /// The machines, such as db1@east,db2@east,db3@west
        #[arg(long, value_name = "HOST[@ZONE],...", value_delimiter = ',', required = true)]
        hosts: Vec<Machine>,
    },
    /// Write the part of a fleet that one machine needs, without anybody else's keys
    Export {
        /// The fleet's folder
        #[arg(long, value_name = "F")]
        dir: PathBuf,
        /// The members that `fleet init` placed on this host
        #[arg(long, required_unless_present = "routers")]
        host: Option<Host>,
        /// A router for each cluster
        #[arg(long)]
        routers: bool,
        /// The folder to write, which is then copied to that machine
        #[arg(long, value_name = "FOLDER")]
        to: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Shape {
    /// The fleet's folder
    #[arg(long, value_name = "F")]
    dir: PathBuf,
    /// How many clusters a new fleet has [default: 200]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=999))]
    clusters: Option<u16>,
    /// Their sizes, taken in turn
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "3,5")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=9))]
    members: Vec<u8>,
    /// The first cluster's port; each next cluster's is 50 higher
    #[arg(long, default_value = "10000", value_parser = parse_ports)]
    port: Ports,
    #[command(flatten)]
    options: ClusterOptions,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { shape, host: Some(host), create, .. } => up_on_host(&shape.dir, &host, create).await,
        Command::Up { shape, routers: true, .. } => {
            // An exported folder has no login with which to create a database.
            let start = async |folder: &Folder| match folder.exists() {
                true => up::start(folder, &[Process::Router]).await,
                false => folder.start(&[Process::Router]).await,
            };
            each("have a router running", folders(&shape.dir, |it| it.router_file().exists())?, start).await
        }
        Command::Up { shape, no_tls, .. } => up_locally(&shape, !no_tls).await,
        Command::Status { dir, json } => status::run(&dir, json).await,
        Command::Drain(args) => primaries::drain(args).await,
        Command::Balance(args) => primaries::balance(args).await,
        Command::Vouch { dir } => {
            let vouch = async |folder: &Folder| vouch::vouch(&Remote::load(&folder.admin_file())?, &[]).await;
            each("need no more vouching", clusters(&dir)?, vouch).await
        }
        Command::Down { dir } => {
            let running_here = folders(&dir, |folder| !folder.processes().is_empty())?;
            each("are stopped", running_here, async |folder| folder.stop(&folder.processes()).await).await
        }
        Command::Init { shape, hosts } => init(&shape, &hosts),
        Command::Export { dir, host, routers, to } => export(&dir, host.as_ref(), routers, &to),
    }
}

impl Shape {
    /// A folder and a plan, on loopback, for each cluster.
    fn plans(&self) -> Result<Vec<(Folder, Plan)>> {
        let count = self.clusters.unwrap_or(DEFAULT_CLUSTERS);
        let fits = (count * Ports::SPAN - 1).checked_add(self.port.0).is_some();
        ensure!(fits, Usage(format!("{count} clusters need {} ports: lower --port", count * Ports::SPAN)));
        let settings = SHARING.map(|setting| setting.parse().expect("it has a key and a value"));
        let plan = |(index, &members): (u16, &u8)| {
            let plan = Plan::local(members, Ports(self.port.0 + index * Ports::SPAN));
            let folder = Folder::new(self.dir.join(format!("c{:03}", index + 1)));
            (folder, self.options.apply_to(Plan { settings: settings.to_vec(), ..plan }))
        };
        Ok((0..count).zip(self.members.iter().cycle()).map(plan).collect())
    }
}

/// The clusters whose whole folder is here.
pub fn clusters(fleet: &Path) -> Result<Vec<Folder>> {
    folders(fleet, Folder::exists)
}

fn folders(fleet: &Path, is_wanted: impl Fn(&Folder) -> bool) -> Result<Vec<Folder>> {
    let entries = std::fs::read_dir(fleet).into_iter().flatten().flatten();
    let mut paths: Vec<PathBuf> = entries.map(|entry| entry.path()).collect();
    paths.sort();
    let folders: Vec<Folder> = paths.into_iter().map(Folder::new).filter(is_wanted).collect();
    ensure!(!folders.is_empty(), "{} holds no fleet: check --dir, or run `synod fleet up`", fleet.display());
    Ok(folders)
}

/// Creates the clusters that are missing, so an interrupted run is finished by repeating it.
async fn up_locally(shape: &Shape, tls: bool) -> Result<()> {
    if shape.clusters.is_some() || clusters(&shape.dir).is_err() {
        let missing = shape.plans()?.into_iter().filter(|(folder, _)| !folder.exists());
        let create =
            |(folder, plan)| tokio::task::spawn_blocking(move || up::create(&folder, &Plan { tls, ..plan }));
        let mut creations = stream::iter(missing).map(create).buffer_unordered(AT_ONCE);
        while let Some(created) = creations.next().await {
            created??;
        }
    }
    let start = async |folder: &Folder| {
        up::change_settings(folder, &shape.options.settings())?;
        up::start(folder, &folder.processes()).await
    };
    each("take writes", clusters(&shape.dir)?, start).await
}

/// The clusters with a member on `host`.
fn clusters_on(fleet: &Path, host: &Host) -> Result<Vec<Folder>> {
    let mut found = folders(fleet, |folder| !folder.members().is_empty())?;
    found.retain(|folder| !members_on(folder, host).is_ok_and(|members| members.is_empty()));
    ensure!(!found.is_empty(), "no member is placed on {host}: spell it as `fleet init` was given it");
    Ok(found)
}

fn members_on(folder: &Folder, host: &Host) -> Result<Vec<MemberId>> {
    let mut found = Vec::new();
    for member in folder.members() {
        found.extend(
            folder.member(member)?.peer(member).filter(|it| Host::of(&it.log) == *host).map(|it| it.id),
        );
    }
    Ok(found)
}

fn export(fleet: &Path, host: Option<&Host>, routers: bool, to: &Path) -> Result<()> {
    let mut wanted = Vec::new();
    if let Some(host) = host {
        for folder in clusters_on(fleet, host)? {
            wanted.extend(
                members_on(&folder, host)?.into_iter().map(|id| (folder.clone(), Identity::Member(id))),
            );
            if folder.admin()?.binlog.is_some_and(|address| Host::of(&address) == *host) {
                wanted.push((folder, Identity::Binlog));
            }
        }
    }
    if routers {
        wanted.extend(clusters(fleet)?.into_iter().map(|folder| (folder, Identity::Router)));
    }
    let copy_of = |folder: &Folder| to.join(folder.path().file_name().expect("it was found in a folder"));
    let mut unseen = vec![Folder::new(to)];
    while let Some(there) = unseen.pop() {
        let entries = std::fs::read_dir(there.path()).into_iter().flatten().flatten();
        // A link is followed only where a cluster's folder would lie, so that no circle of them matters.
        let is_folder = |it: &DirEntry| there.path() == to || it.file_type().is_ok_and(|it| it.is_dir());
        unseen.extend(entries.filter(is_folder).map(|it| Folder::new(it.path())));
        for holder in there.key_holders() {
            let is_of = |folder: &Folder| {
                copy_of(folder) == there.path()
                    && there.cluster_of(holder).is_none_or(|it| folder.cluster_of(holder) == Some(it))
            };
            ensure!(
                wanted.iter().any(|(folder, it)| *it == holder && is_of(folder)),
                "{there} has the key of {holder}, which is not in this share: export to a folder of its own, \
                 and give --host and --routers together for a machine that has both"
            );
        }
    }
    for (folder, holder) in &wanted {
        let copy = Folder::new(copy_of(folder));
        folder.export(*holder, &copy)?;
        if let Identity::Member(member) = *holder {
            folder.export_founding_rows(member, &copy)?;
        }
    }
    say!("Wrote the files of {} members and routers to {}.", wanted.len(), to.display());
    Ok(())
}

async fn up_on_host(fleet: &Path, host: &Host, create: bool) -> Result<()> {
    let folders = clusters_on(fleet, host)?;
    ensure!(
        host.is_loopback() || !folders.iter().any(Folder::has_authority),
        "{} has the keys of the clusters' authorities, which belong on no member: \
         copy here only what `synod fleet export --host {host}` writes",
        fleet.display()
    );
    // Once it has succeeded, `--create` must fail. A command line that kept it would found a lost disk anew.
    let unfinished = fleet.join(format!("creating-{host}"));
    let is_new =
        |folder: &Folder| members_on(folder, host).is_ok_and(|all| !all.iter().any(|&it| folder.has_log(it)));
    if create && folders.iter().all(is_new) {
        std::fs::write(&unfinished, "").with_context(|| format!("cannot write {}", unfinished.display()))?;
    }
    let is_retry = unfinished.exists();
    let start = async |folder: &Folder| {
        let members = members_on(folder, host)?;
        for &member in members.iter().filter(|&&it| create && !(is_retry && folder.has_log(it))) {
            folder.take_founding_rows(member)?;
            folder.found(&std::env::current_exe()?, member)?;
        }
        let binlog = folder.front_ends().filter(|process| *process == Process::Binlog);
        let own = members.into_iter().flat_map(|member| folder.processes_of(member));
        folder.start(&own.chain(binlog).collect::<Vec<_>>()).await
    };
    each(&format!("have their member on {host} running"), folders, start).await?;
    let _ = std::fs::remove_file(unfinished);
    Ok(())
}

fn init(shape: &Shape, machines: &[Machine]) -> Result<()> {
    let plans = shape.plans()?;
    let sizes: Vec<u8> = plans.iter().map(|(_, plan)| plan.hosts.len() as u8).collect();
    let placed = placement::place(machines, &sizes).map_err(Usage)?;
    let fragile = placed.iter().filter(|cluster| !cluster.survives_a_zone).count();
    for ((folder, plan), placed) in plans.into_iter().zip(placed) {
        folder.lay_out(&Plan { hosts: placed.hosts, zones: placement::zones(machines), ..plan })?;
    }
    if fragile > 0 {
        eprintln!(
            "note: {fragile} clusters would lose their majority with one zone; use 3 or 5 members in 3 zones"
        );
    }
    let dir = shape.dir.display();
    say!("Laid out {} clusters on {} machines.", sizes.len(), machines.len());
    say!("Keep {dir} off those machines: it has every authority's key. For each machine, run here:");
    say!("  synod fleet export --dir {dir} --host HOST --to SHARE    # another SHARE each time");
    say!("Copy SHARE to that machine, and run there:");
    say!("  synod fleet up --dir SHARE --host HOST --create    # later starts go without --create");
    say!("Then, here, to create the databases and route to them:");
    say!("  synod fleet up --dir {dir} --routers");
    say!("For routers on other machines, export with --routers, and run that command on the copy.");
    Ok(())
}

/// Does `job` to every cluster, whatever becomes of the others, and says how many now `are` so.
async fn each<T>(are: &str, folders: Vec<Folder>, job: impl AsyncFn(&Folder) -> Result<T>) -> Result<()> {
    let named = async |folder: &Folder| job(folder).await.with_context(|| folder.to_string());
    let mut outcomes = stream::iter(&folders).map(named).buffer_unordered(AT_ONCE);
    let (mut done, total) = (0, folders.len());
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok(_) => done += 1,
            Err(error) => eprintln!("{error:#}"),
        }
        if io::stderr().is_terminal() {
            eprint!("{done} of {total}\r");
        }
    }
    say!("{done} of {total} clusters {are}.");
    ensure!(done == total, "{} failed, as shown above; running this again retries them", total - done);
    Ok(())
}
