//! Laying out a new cluster, and taking a member from the layout.

use std::collections::BTreeMap;
use std::fmt;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use rand::distr::{Alphanumeric, SampleString};
use synod_config::{
    Access, AdminConfig, Config, ConfigFile, EngineKind, Login, Peer, Ports, RouterConfig, Setting, TlsFiles,
    User, VERSION,
};
use synod_net::{Authority, CertificateOptions, Identity};
use synod_types::{ClusterId, Epoch, MemberId, MemberKind, Position, Serial};

use super::adoption::FoundingRows;
use super::certificates::write_secret;
use super::{Folder, edit};
use crate::engines::driver;

/// Stands in for the operator in `admin.toml`, so that a chosen password is never written down.
const TOOLS_USER: &str = "synod_tools";

/// Each reader has a subscription, and a log node takes a limited number of connections from one certificate.
const BINLOG_READERS: usize = 64;

/// A machine's DNS name or IP address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(String);

impl Host {
    /// This machine, unreachable from others.
    pub fn loopback() -> Self {
        Self(Ipv4Addr::LOCALHOST.to_string())
    }

    /// The host in `host:port`.
    pub fn of(address: &str) -> Self {
        Self(synod_config::host_of(address).into())
    }

    /// Whether only this machine can reach it.
    pub fn is_loopback(&self) -> bool {
        self.listen_ip().is_loopback()
    }

    /// A member on this host, at its usual ports.
    pub fn peer(&self, id: MemberId, kind: MemberKind, ports: Ports) -> Peer {
        Peer {
            id,
            kind,
            log: self.at(ports.log(id)),
            store: self.at(ports.store(id)),
            sql: self.at(ports.sql(id)),
        }
    }

    /// The address on this host with the port of `local`.
    fn at(&self, local: SocketAddr) -> String {
        match self.0.parse() {
            Ok(ip) => SocketAddr::new(ip, local.port()).to_string(),
            Err(_) => format!("{self}:{}", local.port()),
        }
    }

    /// The names for the certificate of a server on this host.
    pub(super) fn names(&self, aliases: &[Host]) -> Vec<String> {
        let own = [self.clone(), Host::loopback(), Host("localhost".into())];
        own.iter().chain(aliases).map(Host::to_string).collect()
    }

    /// Every interface, since the address that others dial need not be one of the machine's own.
    fn listen_ip(&self) -> IpAddr {
        match self.0.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) if self.0 == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }
}

impl FromStr for Host {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let is_name =
            !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        let is_host = is_name || text.parse::<IpAddr>().is_ok();
        is_host.then(|| Self(text.into())).ok_or("give a DNS name or an IP address, without a port")
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// What a new cluster is to look like.
#[derive(Clone)]
pub struct Plan {
    /// The machine of each founding member, from member 1 on.
    pub hosts: Vec<Host>,
    /// The founders that are no full members.
    pub kinds: BTreeMap<MemberId, MemberKind>,
    /// The zone of each host, if there are zones.
    pub zones: BTreeMap<String, String>,
    /// More names for the members' certificates: those under which SQL clients reach a router.
    pub aliases: Vec<Host>,
    /// Where binlog readers connect to a MariaDB cluster; the first member's machine if none.
    pub binlog_host: Option<Host>,
    /// The ports, the same block on every machine.
    pub ports: Ports,
    /// Whether to make certificates and use them.
    pub tls: bool,
    /// The database engine.
    pub engine: EngineKind,
    /// The SQL user.
    pub user: String,
    /// That user's password; a random one if none.
    pub password: Option<String>,
    /// The default database.
    pub database: String,
    /// A `mariadb-backup` copy of the database, or a stopped store's folder, to start with instead of an empty one.
    pub adopt: Option<PathBuf>,
    /// Whether the cluster is to follow the server that this backup is from.
    pub follow: bool,
    /// The last epoch and position of a cluster that this one takes over from, without its rows.
    pub after: Option<(Epoch, Position)>,
    /// Changes to every member's configuration.
    pub settings: Vec<Setting>,
}

impl Plan {
    /// The SQL user, unless the operator names another.
    pub const DEFAULT_USER: &str = "synod";

    /// Members on this machine, with defaults for the rest.
    pub fn local(members: u8, ports: Ports) -> Self {
        Self {
            hosts: vec![Host::loopback(); members.into()],
            kinds: BTreeMap::new(),
            zones: BTreeMap::new(),
            aliases: Vec::new(),
            binlog_host: None,
            ports,
            tls: true,
            engine: EngineKind::default(),
            user: Self::DEFAULT_USER.into(),
            password: None,
            database: "synod".into(),
            adopt: None,
            follow: false,
            after: None,
            settings: Vec::new(),
        }
    }

    /// This plan with more founders, of one kind, which get the next numbers.
    pub fn with_members(mut self, kind: MemberKind, hosts: impl IntoIterator<Item = Host>) -> Result<Self> {
        for host in hosts {
            ensure!(
                self.hosts.len() < MemberId::MAX.into(),
                "a cluster has at most 9 members of all kinds together"
            );
            self.hosts.push(host);
            self.kinds.insert(MemberId::new(self.hosts.len() as u8), kind);
        }
        Ok(self)
    }

    /// What a founder is for.
    pub fn kind(&self, id: MemberId) -> MemberKind {
        self.kinds.get(&id).copied().unwrap_or_default()
    }

    /// A cluster like this, with a new identity.
    pub fn draft(&self) -> Result<Draft> {
        let login = Login {
            user: if self.password.is_some() { TOOLS_USER.into() } else { self.user.clone() },
            password: Alphanumeric.sample_string(&mut rand::rng(), 20),
            database: self.database.clone(),
        };
        Ok(Draft { template: self.template(&login)?, login })
    }

    /// What the members' files have in common, as member 1 would have it on loopback.
    fn template(&self, login: &Login) -> Result<Config> {
        let ids = (1..=MemberId::MAX).map(MemberId::new);
        let founders: Vec<Peer> =
            ids.zip(&self.hosts).map(|(id, host)| host.peer(id, self.kind(id), self.ports)).collect();
        let mut config = Config::local(ClusterId(rand::random()), MemberId::new(1), 0, self.ports);
        config.engine = self.engine;
        config.database = Some(self.database.clone());
        config.users.extend(self.password.iter().map(|password| User::new(&self.user, password)));
        config.users.push(User { access: Access::Admin, ..User::new(&login.user, &login.password) });
        config.users.iter_mut().for_each(|user| user.binlog = driver(self.engine).has_binlog_server());
        config.tls = self.tls.then(|| TlsFiles::in_folder("tls"));
        config.log.pid_file = Some("log.pid".into());
        config.store.pid_file = Some("store.pid".into());
        (config.peers, config.founders) = (founders.clone(), founders);
        driver(self.engine).adjust_defaults(&mut config);
        config.with(&self.settings).map_err(|problem| anyhow!(problem))
    }
}

/// A cluster that has an identity, and no files yet.
pub struct Draft {
    /// What the members' files have in common.
    pub template: Config,
    login: Login,
}

impl Folder {
    /// Writes a new cluster's configuration and certificates. Starts nothing, and creates no data unless it
    /// adopts some.
    pub fn lay_out(&self, plan: &Plan) -> Result<()> {
        if plan.adopt.is_some() || driver(plan.engine).founder().is_some() {
            self.remove_unfinished()?;
        }
        let mut draft = self.draft(plan)?;
        // This comes first, so that a backup which is refused leaves no part of a cluster behind.
        let rows = match (&plan.adopt, plan.after) {
            (Some(store), _) if synod_runtime::is_store_folder(store) => {
                ensure!(
                    !plan.follow,
                    "--follow needs the backup of a running server, and not a store's folder"
                );
                Some(self.salvage(&mut draft.template, store)?)
            }
            (Some(backup), _) => Some(self.adopt(&mut draft.template, backup, plan.follow)?),
            (None, Some((epoch, position))) => {
                Some(self.empty_after(&mut draft.template, epoch, position)?)
            }
            (None, None) => self.first_rows(&mut draft.template)?,
        };
        self.write_cluster(plan, draft, rows)
    }

    /// The first half of [`lay_out`](Self::lay_out), which writes nothing.
    pub fn draft(&self, plan: &Plan) -> Result<Draft> {
        ensure!(
            !self.exists() && !self.path().join("tls").exists() && self.members().is_empty(),
            "{self} already holds a cluster, or part of one: choose another --dir, or remove it"
        );
        plan.draft()
    }

    /// The second half, for a cluster that may be founded with `rows`.
    pub fn write_cluster(&self, plan: &Plan, draft: Draft, rows: Option<FoundingRows>) -> Result<()> {
        let Draft { template, login } = draft;
        if let Some((found, rows)) = driver(template.engine).founder().zip(rows.as_ref()) {
            let user = plan.password.as_deref().map(|password| (plan.user.as_str(), password));
            found(&rows.dir, &template, &login, user)?;
        }
        let begun = if rows.is_some() { self.begin_layout()? } else { None };
        let authority = plan.tls.then(|| self.create_authority(template.cluster)).transpose()?;
        for (peer, host) in template.peers.iter().zip(&plan.hosts) {
            self.write_member(template.clone(), peer.id, host, plan, authority.as_ref(), Serial::default())?;
        }
        rows.map(|rows| self.give_to_founders(rows)).transpose()?;
        if plan.password.is_none() {
            write_secret(&self.password_file(), &format!("{}\n", login.password))?;
        }

        let certificate = |identity, folder| {
            let issue = |authority| self.issue(authority, identity, &CertificateOptions::default());
            authority
                .as_ref()
                .map(issue)
                .transpose()
                .map(|issued| issued.map(|()| TlsFiles::in_folder(folder)))
        };
        let mut router = RouterConfig::local(&template, plan.ports);
        router.tls = certificate(Identity::Router, "tls/router")?;
        router.pid_file = Some("router.pid".into());
        listen_on(
            &plan.hosts[0],
            [Some(&mut router.listen), router.reader.as_mut(), router.metrics.as_mut()],
        );
        router.save(self.router_file())?;
        let has_binlog = driver(template.engine).has_binlog_server();
        let binlog =
            has_binlog.then(|| self.write_binlog(&template, plan, authority.as_ref())).transpose()?;

        let (cluster, peers, tls) =
            (template.cluster, template.peers, certificate(Identity::Admin, "tls/admin")?);

        // This file is written last, because its presence says that the layout is complete.
        let admin = AdminConfig {
            version: VERSION,
            cluster,
            binlog,
            tls,
            login: Some(login),
            peers,
            zones: plan.zones.clone(),
            folder: None,
        };
        self.end_layout(begun, &admin)
    }

    /// The block of ports that the cluster was laid out on.
    pub fn ports(&self) -> Result<Ports> {
        Ok(Ports(RouterConfig::load(self.router_file())?.listen.port()))
    }

    /// Takes a stopped member out of the layout. Its data is kept, in the folder that is returned.
    pub fn retire_member(&self, id: MemberId) -> Result<Option<PathBuf>> {
        self.set_peer(id, None)?;
        set_aside(&self.member_folder(id), "removed")
    }

    pub(super) fn write_member(
        &self,
        mut config: Config,
        id: MemberId,
        host: &Host,
        plan: &Plan,
        authority: Option<&Authority>,
        serial: Serial,
    ) -> Result<()> {
        let folder = self.member_folder(id);
        fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
        config.member = id;
        place(&mut config, host, plan.ports);
        if let Some(authority) = authority {
            let hosts = host.names(&plan.aliases);
            self.issue(
                authority,
                Identity::Member(id),
                &CertificateOptions { hosts, serial, ..CertificateOptions::default() },
            )?;
            config.tls = Some(TlsFiles::in_folder("tls"));
        }
        Ok(config.save(self.member_file(id))?)
    }

    /// Writes the binlog server's files, and returns the address that readers dial.
    fn write_binlog(&self, template: &Config, plan: &Plan, authority: Option<&Authority>) -> Result<String> {
        let host = plan.binlog_host.as_ref().unwrap_or(&plan.hosts[0]);
        if let Some(authority) = authority {
            let options =
                CertificateOptions { hosts: host.names(&plan.aliases), ..CertificateOptions::default() };
            self.issue(authority, Identity::Binlog, &options)?;
        }
        let mut config = RouterConfig {
            pid_file: Some("binlog.pid".into()),
            listen: plan.ports.binlog(),
            reader: None,
            metrics: Some(plan.ports.binlog_metrics()),
            max_connections: BINLOG_READERS,
            tls: authority.map(|_| TlsFiles::in_folder("tls/binlog")),
            ..RouterConfig::local(template, plan.ports)
        };
        listen_on(host, [Some(&mut config.listen), config.metrics.as_mut()]);
        config.save(self.binlog_file())?;
        Ok(host.at(config.listen))
    }

    /// Sets or removes a member's entry in every file's `[[peers]]`.
    pub(super) fn set_peer(&self, id: MemberId, entry: Option<Peer>) -> Result<()> {
        let change = |peers: &mut Vec<Peer>| {
            peers.retain(|peer| peer.id != id);
            peers.extend(entry.clone());
            peers.sort_by_key(|peer| peer.id);
        };
        for member in self.members() {
            edit(&self.member_file(member), |config: &mut Config| change(&mut config.peers))?;
        }
        for process in self.front_ends() {
            edit(&self.config_file(process), |config: &mut RouterConfig| change(&mut config.peers))?;
        }
        edit(&self.admin_file(), |config: &mut AdminConfig| change(&mut config.peers))
    }
}

/// Gives a member the addresses that it listens on.
fn place(config: &mut Config, host: &Host, ports: Ports) {
    let Config { member, log, store, .. } = config;
    (log.listen, log.metrics) = (ports.log(*member), Some(ports.log_metrics(*member)));
    (store.listen, store.sql) = (ports.store(*member), ports.sql(*member));
    store.metrics = Some(ports.store_metrics(*member));
    listen_on(host, [Some(&mut log.listen), log.metrics.as_mut()]);
    listen_on(host, [Some(&mut store.listen), Some(&mut store.sql), store.metrics.as_mut()]);
    store.log = if host.is_loopback() { log.listen } else { ports.log(*member) }.to_string();
}

fn listen_on<const N: usize>(host: &Host, addresses: [Option<&mut SocketAddr>; N]) {
    addresses.into_iter().flatten().for_each(|address| address.set_ip(host.listen_ip()));
}

fn set_aside(folder: &Path, why: &str) -> Result<Option<PathBuf>> {
    if !folder.exists() {
        return Ok(None);
    }
    let mut names = (1..).map(|count| folder.with_extension(format!("{why}-{count}")));
    let name = names.find(|name| !name.exists()).expect("the names do not run out");
    fs::rename(folder, &name).with_context(|| format!("cannot rename {}", folder.display()))?;
    Ok(Some(name))
}
