//! `synod.toml`: one file for a member's log node and its store.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::{Addresses, ClusterId, Epoch, MemberId, MemberKind, Membership, Position, Tip};

use crate::security::check_exposure;
use crate::units::{self, GIB, KIB, MIB, format_size};
use crate::{
    ConfigFile, EngineKind, MariaDbConfig, PasswordHash, Ports, PostgresConfig, TlsFiles, User, VERSION,
};

/// A member's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The version of the file's format.
    pub version: u32,
    /// The cluster that this member belongs to.
    #[serde(with = "units::cluster")]
    pub cluster: ClusterId,
    /// This member's number.
    pub member: MemberId,
    /// The database engine, the same on every member.
    #[serde(default)]
    pub engine: EngineKind,
    /// The lease period: the longest that a failover may keep writes waiting.
    #[serde(default = "default::lease", with = "units::duration")]
    pub lease: Duration,
    /// The database of a session that names none.
    pub database: Option<String>,
    /// The position that the cluster was founded at, if its stores were created with rows.
    pub founded_at: Option<Position>,
    /// The epoch that those rows count under, if they were restored from another cluster.
    pub founding_epoch: Option<Epoch>,
    /// The log node.
    pub log: LogConfig,
    /// The store.
    pub store: StoreConfig,
    /// What only MariaDB needs.
    #[serde(default, skip_serializing_if = "MariaDbConfig::is_default")]
    pub mariadb: MariaDbConfig,
    /// What only PostgreSQL needs.
    #[serde(default, skip_serializing_if = "PostgresConfig::is_default")]
    pub postgres: PostgresConfig,
    /// The member's certificate. Without it nothing is encrypted, and everything must listen on loopback.
    // Off unless given, since it needs certificates; `synod up` and `init` make those and turn it on. It encrypts the
    // links and keeps strangers off them. Only its cost was measured: about 0.1 ms and 2% for payments, and a tenth for
    // the log alone. Turn it on unless all who can reach loopback are trusted. See journal/log-node.md.
    pub tls: Option<TlsFiles>,
    /// Who may log in over SQL. With none, anyone may, and SQL must listen on loopback.
    // Logins are not checked unless there is a user, since only the operator can choose one; `synod up` and `init`
    // write one. Give one unless all who can reach loopback are trusted. The gain was not measured. See
    // journal/defaults.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<User>,
    /// The addresses that this member dials, in place of those in the log's membership record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<Peer>,
    /// The first membership record, the same in every founder's file. Empty for a later member.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<Peer>,
    /// The folder that the file was loaded from. It may also have a file that names the cluster's generation.
    #[serde(skip)]
    pub folder: Option<PathBuf>,
}

/// Where a member can be reached, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// The member's number.
    pub id: MemberId,
    /// Its log node.
    pub log: String,
    /// Its store's port for checkpoints and administration.
    pub store: String,
    /// Its store's MySQL port.
    pub sql: String,
    /// What it is for. Only a founder's entry, and a member's own, have any effect.
    #[serde(default, skip_serializing_if = "MemberKind::is_full")]
    pub kind: MemberKind,
}

/// The `[log]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogConfig {
    /// The log node's folder.
    pub dir: PathBuf,
    /// A file that holds the process ID, and is locked while the process runs.
    // Off unless given, since a service manager needs none; `synod up` sets it. Set it for `up` and `down` to find a
    // process that was started by hand. The gain was not measured. See journal/running-a-cluster.md.
    pub pid_file: Option<PathBuf>,
    /// For peers, this member's store and administration.
    pub listen: SocketAddr,
    /// For metrics and health, over HTTP.
    // Off unless given, since the port has no login; `synod up` and `init` set it. Set it for Prometheus or a load
    // balancer's health checks. The gain was not measured. See journal/defaults.md.
    pub metrics: Option<SocketAddr>,
    /// The most bytes of log kept for the sake of members and archives that lag.
    #[serde(default = "default::retention_budget", with = "units::size")]
    pub retention_budget: u64,
    /// Bytes of log kept even when nobody needs them.
    #[serde(default = "default::retention_minimum", with = "units::size")]
    pub retention_minimum: u64,
    /// Bytes of the disk that transactions may not use, up to an eighth of it.
    #[serde(default = "default::disk_reserve", with = "units::size")]
    pub disk_reserve: u64,
    /// Bytes in one file of the log, which is the unit of trimming.
    #[serde(default = "default::segment_size", with = "units::size")]
    pub segment_size: u64,
    /// How long the outcome of a transaction can be looked up.
    #[serde(default = "default::day", with = "units::duration")]
    pub outcome_retention: Duration,
    /// How often the files at rest are read and checked.
    #[serde(default = "default::day", with = "units::duration")]
    pub scrub_interval: Duration,
}

/// The `[store]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// The store's folder.
    pub dir: PathBuf,
    /// A file that holds the process ID, and is locked while the process runs.
    // Off unless given, for the same reasons as `log.pid_file`. See journal/defaults.md.
    pub pid_file: Option<PathBuf>,
    /// The address that the store dials for its own log node.
    pub log: String,
    /// For checkpoints and administration.
    pub listen: SocketAddr,
    /// For MySQL clients.
    pub sql: SocketAddr,
    /// For metrics and health, over HTTP.
    // Off unless given, for the same reasons as `log.metrics`. See journal/defaults.md.
    pub metrics: Option<SocketAddr>,
    /// Bytes of memory for rows: caches and write buffers together.
    #[serde(default = "default::memory", with = "units::size")]
    pub memory: u64,
    /// Bytes of the disk that transactions may not use, up to an eighth of it.
    #[serde(default = "default::disk_reserve", with = "units::size")]
    pub disk_reserve: u64,
    /// Threads that serve SQL; 0 leaves it to [`StoreConfig::thread_count`].
    #[serde(default)]
    pub threads: usize,
    /// SQL connections beyond this are refused.
    #[serde(default = "default::max_connections")]
    pub max_connections: usize,
    /// Bytes of memory that all SQL sessions share, for requests, plans, results and prepared statements.
    #[serde(default = "default::memory", with = "units::size")]
    pub session_memory: u64,
    /// A statement that takes longer is interrupted.
    #[serde(default = "default::statement_timeout", with = "units::duration")]
    pub statement_timeout: Duration,
    /// A client that stays silent for longer in an open transaction is disconnected.
    #[serde(default = "default::idle_transaction_timeout", with = "units::duration")]
    pub idle_transaction_timeout: Duration,
    /// Whether SQL clients are refused unless they use TLS.
    // It keeps rows and statements from crossing the network in the clear. It is off because it locks out every client
    // that is not set up for TLS. Turn it on once all are, if the network is not trusted. The gain was not measured,
    // only the cost of the clients' TLS: at 30,000 payments a second on the row store, a p50 of 1.40 to 1.55 ms against
    // 1.40 to 1.47. See journal/defaults.md.
    #[serde(default)]
    pub require_tls: bool,
    /// How often applied rows are flushed to the engine's files, so that logs can be trimmed.
    #[serde(default = "default::flush_interval", with = "units::duration")]
    pub flush_interval: Duration,
    /// How often the files at rest are read and checked.
    #[serde(default = "default::day", with = "units::duration")]
    pub scrub_interval: Duration,
    /// The longest time from one comparison of all rows with the other members' to the next. Zero turns them off.
    #[serde(default = "default::day", with = "units::duration", skip_serializing_if = "default::is_day")]
    pub compare_interval: Duration,
}

pub(crate) mod default {
    use super::{Duration, GIB, MIB};

    pub fn lease() -> Duration {
        Duration::from_secs(1)
    }
    /// The default covers the rebuild of a 2 TB store at peak load: see docs/reference/benchmarks.md.
    pub fn retention_budget() -> u64 {
        512 * GIB
    }
    pub fn retention_minimum() -> u64 {
        256 * MIB
    }
    /// The default has room for the write buffers of a store with default settings, and a small compaction
    /// beside them.
    pub fn disk_reserve() -> u64 {
        GIB
    }
    pub fn segment_size() -> u64 {
        64 * MIB
    }
    pub fn memory() -> u64 {
        GIB
    }
    pub fn max_connections() -> usize {
        10_000
    }
    pub fn statement_timeout() -> Duration {
        Duration::from_secs(300)
    }
    pub fn idle_transaction_timeout() -> Duration {
        Duration::from_secs(60)
    }
    pub fn flush_interval() -> Duration {
        Duration::from_secs(10)
    }
    pub fn day() -> Duration {
        Duration::from_secs(24 * 60 * 60)
    }
    pub fn is_day(duration: &Duration) -> bool {
        *duration == day()
    }
}

impl Config {
    /// A member of a cluster on loopback that members 1 to `founders` create, with default settings,
    /// no TLS, no users, and its data in the relative folders `log` and `store`.
    pub fn local(cluster: ClusterId, member: MemberId, founders: u8, ports: Ports) -> Self {
        let founders: Vec<Peer> = (1..=founders).map(|id| Peer::local(MemberId::new(id), ports)).collect();
        Self {
            version: VERSION,
            folder: None,
            cluster,
            member,
            engine: EngineKind::default(),
            lease: default::lease(),
            database: None,
            founded_at: None,
            founding_epoch: None,
            log: LogConfig {
                dir: "log".into(),
                pid_file: None,
                listen: ports.log(member),
                metrics: Some(ports.log_metrics(member)),
                retention_budget: default::retention_budget(),
                retention_minimum: default::retention_minimum(),
                disk_reserve: default::disk_reserve(),
                segment_size: default::segment_size(),
                outcome_retention: default::day(),
                scrub_interval: default::day(),
            },
            store: StoreConfig {
                dir: "store".into(),
                pid_file: None,
                log: ports.log(member).to_string(),
                listen: ports.store(member),
                sql: ports.sql(member),
                metrics: Some(ports.store_metrics(member)),
                memory: default::memory(),
                disk_reserve: default::disk_reserve(),
                threads: 0,
                max_connections: default::max_connections(),
                session_memory: default::memory(),
                statement_timeout: default::statement_timeout(),
                idle_transaction_timeout: default::idle_transaction_timeout(),
                require_tls: false,
                flush_interval: default::flush_interval(),
                scrub_interval: default::day(),
                compare_interval: default::day(),
            },
            mariadb: MariaDbConfig::default(),
            postgres: PostgresConfig::default(),
            tls: None,
            users: Vec::new(),
            peers: founders.clone(),
            founders,
        }
    }

    /// The membership that the cluster is created with, if this member is one of its founders.
    pub fn founding_membership(&self) -> Option<Membership> {
        let founders = self.founders.iter().map(|peer| (peer.id, peer.addresses()));
        let with_kind = |membership: Membership, peer: &Peer| membership.with_kind(peer.id, peer.kind);
        let membership = self.founders.iter().fold(Membership::founding(founders), with_kind);
        Some(membership).filter(|membership| membership.get(self.member).is_some())
    }

    /// Whether this member has a store, as its own entry among the peers says.
    pub fn has_store(&self) -> bool {
        self.peer(self.member).is_none_or(|own| own.kind.has_store())
    }

    /// The tip that the cluster is created with, which its founders' stores must start from.
    pub fn founding_tip(&self) -> Tip {
        let epoch = self.founding_epoch.unwrap_or(Epoch::INHERITED);
        Tip::inherited(self.cluster, epoch, self.founded_at.unwrap_or_default())
    }

    /// This file's entry for a member.
    pub fn peer(&self, id: MemberId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.id == id)
    }

    /// Where this member finds another: as its own file says, or else as the membership does.
    pub fn addresses_of(&self, id: MemberId, membership: &Membership) -> Option<Addresses> {
        self.peer(id).map(Peer::addresses).or_else(|| Some(membership.get(id)?.addresses.clone()))
    }

    fn check_users(&self) -> Result<(), String> {
        if self.engine.has_own_users() && !self.users.is_empty() {
            return Err(format!(
                "engine `{}` keeps its users in the database: remove [[users]], and use CREATE ROLE",
                self.engine
            ));
        }
        let mut names = BTreeSet::new();
        for user in &self.users {
            if user.name.is_empty() || !names.insert(&user.name) {
                return Err(format!("[[users]] `{}`: give each user a name of its own", user.name));
            }
            if user.password_hash == PasswordHash::of("") {
                return Err(format!("[[users]] `{}` has an empty password: choose one", user.name));
            }
        }
        Ok(())
    }
}

impl ConfigFile for Config {
    fn check(&self) -> Result<(), String> {
        check_lease(self.lease)?;
        check_peers("peers", &self.peers)?;
        check_peers("founders", &self.founders)?;
        if self.founding_membership().is_some_and(|founders| !founders.has_enough_stores()) {
            return Err(
                "full members must outnumber log-only ones, or a majority could be left without any rows"
                    .into(),
            );
        }
        self.check_users()?;
        if self.founding_epoch.is_some_and(|epoch| !epoch.can_be_inherited()) {
            return Err("`founding_epoch` is not one that `synod restore` writes: put it back".into());
        }
        self.log.check()?;
        self.store.check()?;
        if self.log.dir.starts_with(&self.store.dir) || self.store.dir.starts_with(&self.log.dir) {
            return Err("`log.dir` and `store.dir` overlap: give each a folder of its own".into());
        }
        if self.store.require_tls && self.tls.is_none() {
            return Err("`store.require_tls` needs a [tls] section: `synod init` makes one".into());
        }
        check_exposure("log.listen", self.log.listen, self.tls.is_some(), "[tls] section")?;
        check_exposure("store.listen", self.store.listen, self.tls.is_some(), "[tls] section")?;
        check_exposure("store.sql", self.store.sql, self.tls.is_some(), "[tls] section")?;
        let checks_logins = self.engine.has_own_users() || !self.users.is_empty();
        check_exposure("store.sql", self.store.sql, checks_logins, "[[users]] entry")
    }

    fn rooted_at(mut self, folder: &Path) -> Self {
        self.folder = Some(folder.into());
        self.log.dir = folder.join(self.log.dir);
        self.store.dir = folder.join(self.store.dir);
        self.log.pid_file = self.log.pid_file.map(|file| folder.join(file));
        self.store.pid_file = self.store.pid_file.map(|file| folder.join(file));
        self.mariadb = self.mariadb.rooted_at(folder);
        self.postgres = self.postgres.rooted_at(folder);
        self.tls = self.tls.map(|files| files.rooted_at(folder));
        self
    }
}

/// The host in `host:port`.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

impl Peer {
    /// A member at the given addresses.
    pub fn new(id: MemberId, Addresses { log, store, sql }: Addresses) -> Self {
        Self { id, log, store, sql, kind: MemberKind::Full }
    }

    /// A member on loopback.
    pub fn local(id: MemberId, ports: Ports) -> Self {
        let [log, store, sql] = [ports.log(id), ports.store(id), ports.sql(id)].map(|at| at.to_string());
        Self::new(id, Addresses { log, store, sql })
    }

    /// Its addresses, as a membership record holds them.
    pub fn addresses(&self) -> Addresses {
        Addresses { log: self.log.clone(), store: self.store.clone(), sql: self.sql.clone() }
    }
}

impl LogConfig {
    fn check(&self) -> Result<(), String> {
        check_size("log.segment_size", self.segment_size, 64 * KIB, GIB)?;
        if self.retention_minimum > self.retention_budget {
            return Err(format!(
                "`log.retention_minimum` ({}) is above `log.retention_budget` ({}): lower the minimum",
                format_size(self.retention_minimum),
                format_size(self.retention_budget)
            ));
        }
        check_interval("log.outcome_retention", self.outcome_retention)?;
        check_interval("log.scrub_interval", self.scrub_interval)
    }
}

impl StoreConfig {
    /// `threads`, or if that is 0, one for each core up to 14. More than that made the slowest answers slower.
    pub fn thread_count(&self) -> usize {
        match self.threads {
            0 => std::thread::available_parallelism().map_or(1, |cores| cores.get().min(14)),
            threads => threads,
        }
    }

    fn check(&self) -> Result<(), String> {
        check_address("store.log", &self.log)?;
        check_size("store.memory", self.memory, 8 * MIB, 16 << 40)?;
        if self.threads > 1024 {
            return Err("`store.threads` is above 1024: set it to 0 to match the machine's cores".into());
        }
        if self.max_connections == 0 {
            return Err("`store.max_connections` is 0: allow at least 1".into());
        }
        check_size("store.session_memory", self.session_memory, MIB, 16 << 40)?;
        check_interval("store.statement_timeout", self.statement_timeout)?;
        check_interval("store.idle_transaction_timeout", self.idle_transaction_timeout)?;
        check_interval("store.flush_interval", self.flush_interval)?;
        if !self.compare_interval.is_zero() {
            check_interval("store.compare_interval", self.compare_interval)?;
        }
        check_interval("store.scrub_interval", self.scrub_interval)
    }
}

/// Checks that a cluster can work with this lease period. Below 100 ms, renewals (twenty a period) would
/// be due about as often as timers tick.
pub fn check_lease(lease: Duration) -> Result<(), String> {
    if (Duration::from_millis(100)..=Duration::from_secs(60)).contains(&lease) {
        return Ok(());
    }
    Err(format!("`lease` is {lease:?}: choose from 100ms to 60s (1s suits most networks)"))
}

pub(crate) fn check_peers(section: &str, peers: &[Peer]) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    for peer in peers {
        if !seen.insert(peer.id) {
            return Err(format!("[[{section}]] lists member {} twice: remove one entry", peer.id));
        }
        for (key, address) in [("log", &peer.log), ("store", &peer.store), ("sql", &peer.sql)] {
            check_address(&format!("{section}.{key}"), address)?;
        }
    }
    Ok(())
}

fn check_address(key: &str, address: &str) -> Result<(), String> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(format!("`{key}` is not an address: write it as host:port")),
    }
}

fn check_size(key: &str, bytes: u64, least: u64, most: u64) -> Result<(), String> {
    if (least..=most).contains(&bytes) {
        return Ok(());
    }
    let [given, least, most] = [bytes, least, most].map(format_size);
    Err(format!("`{key}` is {given}: choose from {least} to {most}"))
}

/// The upper bound keeps `Instant + interval` from overflowing.
fn check_interval(key: &str, interval: Duration) -> Result<(), String> {
    if (Duration::from_millis(10)..=default::day() * 3650).contains(&interval) {
        return Ok(());
    }
    Err(format!("`{key}` is {interval:?}: choose from 10ms to 3650days"))
}
