//! A cluster's folder: its configuration, its certificates and, for a local cluster, its processes.
//!
//! ```text
//! admin.toml  router.toml  password  tls/{authority,admin,router}/  router.pid  router.out
//! binlog.toml  tls/binlog/  binlog.pid  binlog.out                     (only on MariaDB)
//! mN/  synod.toml  tls/  log/  store/  log.pid  store.pid  log.out  store.out
//! generation-ID  mN/generation-ID                                     (only after a forced recovery)
//! ```
//!
//! Each `mN` stands alone, so it can be copied to the machine that member N runs on.

mod adoption;
mod certificates;
mod newcomer;
mod pid_file;
mod plan;
mod processes;
mod salvage;
mod scratch;
mod unfinished;

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use synod_config::{AdminConfig, Config, ConfigFile, EngineKind};
use synod_net::generation;
pub use synod_remote::Process;
use synod_types::MemberId;

pub use self::adoption::FoundingRows;
pub use self::certificates::record_revocations_beside;
pub use self::pid_file::PidFile;
pub use self::plan::{Draft, Host, Plan};
pub use self::scratch::Scratch;

/// The folder of one cluster.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// The folder at `path`, which need not exist yet.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The folder at `path`, which must hold a cluster.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let folder = Self::new(path);
        ensure!(folder.exists(), "{folder} holds no cluster: check --dir, or run `synod up --dir {folder}`");
        Ok(folder)
    }

    /// Whether a cluster has been laid out here.
    pub fn exists(&self) -> bool {
        self.admin_file().exists()
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The members that have a configuration here, in order.
    pub fn members(&self) -> Vec<MemberId> {
        (1..=MemberId::MAX).map(MemberId::new).filter(|&member| self.member_file(member).exists()).collect()
    }

    /// Every process that has a configuration here.
    pub fn processes(&self) -> Vec<Process> {
        self.members()
            .into_iter()
            .flat_map(|member| self.processes_of(member))
            .chain(self.front_ends())
            .collect()
    }

    /// A member's log node, and its store unless its configuration says that it has none.
    pub fn processes_of(&self, member: MemberId) -> Vec<Process> {
        match self.member(member) {
            Ok(config) if !config.has_store() => vec![Process::Log(member)],
            _ => Process::of(member).into(),
        }
    }

    /// Those of the router and the binlog server that have a configuration here.
    pub fn front_ends(&self) -> impl Iterator<Item = Process> {
        [Process::Router, Process::Binlog].into_iter().filter(|&process| self.config_file(process).exists())
    }

    /// A member's own folder.
    pub fn member_folder(&self, member: MemberId) -> PathBuf {
        self.0.join(format!("m{member}"))
    }

    /// A member's configuration file.
    pub fn member_file(&self, member: MemberId) -> PathBuf {
        self.member_folder(member).join("synod.toml")
    }

    /// The router's configuration file.
    pub fn router_file(&self) -> PathBuf {
        self.0.join("router.toml")
    }

    /// The binlog server's configuration file, which only a MariaDB cluster has.
    pub fn binlog_file(&self) -> PathBuf {
        self.0.join("binlog.toml")
    }

    /// The operator's configuration file.
    pub fn admin_file(&self) -> PathBuf {
        self.0.join("admin.toml")
    }

    /// Holds the SQL password, unless the operator chose it.
    pub fn password_file(&self) -> PathBuf {
        self.0.join("password")
    }

    /// Holds the password of `synod follow`, until the cut-over.
    pub fn follower_password_file(&self) -> PathBuf {
        self.0.join("follower-password")
    }

    /// A member's configuration.
    pub fn member(&self, member: MemberId) -> Result<Config> {
        Ok(Config::load(self.member_file(member))?)
    }

    /// Whether a member has been created or has run here.
    pub fn has_log(&self, member: MemberId) -> bool {
        let files = self.member(member).ok().and_then(|config| std::fs::read_dir(config.log.dir).ok());
        files.is_some_and(|mut files| files.next().is_some())
    }

    /// The cluster's engine, as the first member whose configuration can be read has it.
    pub fn engine(&self) -> Result<EngineKind> {
        let mut configs = self.members().into_iter().filter_map(|member| self.member(member).ok());
        Ok(configs
            .next()
            .with_context(|| format!("{self} has no member's configuration that can be read"))?
            .engine)
    }

    /// The operator's configuration.
    pub fn admin(&self) -> Result<AdminConfig> {
        Ok(AdminConfig::load(self.admin_file())?)
    }

    /// Records the generation that the operator's files name in `folder` too, which holds another configuration file.
    pub fn pass_on_generation(&self, folder: &Path) -> Result<()> {
        let cluster = self.admin()?.cluster;
        let named = generation::read(&generation::file_in(&self.0, cluster))?;
        Ok(generation::record(&generation::file_in(folder, cluster), named)?)
    }

    /// The authority to trust in an SQL login, if a member here insists on TLS.
    pub fn required_authority(&self) -> Result<Option<PathBuf>> {
        let insists = |member| self.member(member).is_ok_and(|config| config.store.require_tls);
        Ok(self.admin()?.tls.filter(|_| self.members().into_iter().any(insists)).map(|tls| tls.ca))
    }

    /// Where a process's messages go.
    pub fn output_file(&self, process: Process) -> PathBuf {
        self.config_file(process).with_file_name(format!("{}.out", process.command()))
    }

    fn pid_file(&self, process: Process) -> PathBuf {
        self.config_file(process).with_file_name(format!("{}.pid", process.command()))
    }

    /// A process's configuration file.
    pub fn config_file(&self, process: Process) -> PathBuf {
        match process {
            Process::Log(member) | Process::Store(member) => self.member_file(member),
            Process::Router => self.router_file(),
            Process::Binlog => self.binlog_file(),
        }
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.display().fmt(f)
    }
}

/// Changes a configuration file in place, keeping its relative paths relative.
pub fn edit<C: ConfigFile>(file: &Path, change: impl FnOnce(&mut C)) -> Result<()> {
    let mut config = C::load_as_written(file)?;
    change(&mut config);
    Ok(config.save(file)?)
}
