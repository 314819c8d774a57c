//! A running cluster, as an operator's command sees it over the network.
//!
//! Nothing here waits without a limit, since the members in question may well be frozen.

mod advice;
mod archives;
mod differences;
mod disks;
mod disputes;
mod expiry;
mod margin;
mod memory;
mod monitor;
mod obstacle;
mod poll;
mod process;
mod quick_report;
mod report;
mod router;
mod versions;
mod writes;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use synod_client::{Client, Credentials, Error, Identity};
use synod_config::{AdminConfig, Config, ConfigFile, Login, Peer, RouterConfig, TlsFiles};
use synod_types::{Addresses, ClusterId, Epoch, Member, MemberId};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

pub use self::archives::ArchiveReport;
pub use self::differences::Difference;
pub use self::disks::Disks;
pub use self::margin::{Margin, list};
use self::memory::Memory;
pub use self::monitor::Monitor;
pub use self::obstacle::Obstacle;
pub use self::poll::{ClusterPoll, PolledMember};
pub use self::process::Process;
pub use self::report::{CatchUpProgress, ClusterReport, Health, MemberReport, Role};
pub use self::writes::in_seconds;

/// How long a healthy member may take to say how it is. It includes a TLS handshake under load.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// How to reach one cluster.
#[derive(Clone)]
pub struct Remote {
    /// Who the operator is.
    pub credentials: Credentials,
    /// How to log in over SQL, if the file says.
    pub login: Option<Login>,
    /// Where binlog readers connect, if the file says.
    pub binlog: Option<String>,
    /// The router's address for reads, if its file is beside this one.
    pub reader: Option<String>,
    /// The file's own addresses, which win over the membership's.
    peers: BTreeMap<MemberId, Addresses>,
    /// Each host's zone, as far as the file says.
    zones: BTreeMap<String, String>,
    memory: Arc<Mutex<Memory>>,
    /// The members that the last poll has found, and its epoch. They may outlast all that the file lists.
    last_found: Arc<Mutex<(Epoch, Vec<Member>)>>,
    /// The file of the router that has been started from the same folder, if one has.
    router: Option<PathBuf>,
    /// Set once the first lookup of each of the file's names has ended.
    looked_up: Arc<OnceCell<()>>,
}

impl Remote {
    /// The cluster that an `admin.toml` or a member's `synod.toml` describes.
    pub fn load(file: &Path) -> Result<Self> {
        if is_members_file(file) {
            let mut config = Config::load(file)?;
            if config.peer(config.member).is_none() {
                let (log, store, sql) = (&config.store.log, config.store.listen, config.store.sql);
                let own = Addresses { log: log.clone(), store: store.to_string(), sql: sql.to_string() };
                config.peers.push(Peer::new(config.member, own));
            }
            return Self::new(
                config.cluster,
                Identity::Member(config.member),
                config.tls,
                config.folder,
                None,
                &config.peers,
            );
        }
        if RouterConfig::load(file).is_ok() {
            bail!(
                "{} is a router's or a binlog server's file: give an admin.toml or a member's synod.toml",
                file.display()
            );
        }
        let config = AdminConfig::load(file)?;
        let remote = Self::new(
            config.cluster,
            Identity::Admin,
            config.tls,
            config.folder,
            config.login,
            &config.peers,
        )?;
        let first_host = config.peers.first().and_then(|peer| peer.sql.rsplit_once(':'));
        let reader = first_host.and_then(|(host, _)| router::reader_beside(file, host));
        Ok(Self {
            binlog: config.binlog,
            reader,
            zones: config.zones,
            router: router::beside(file),
            ..remote
        })
    }

    fn new(
        cluster: ClusterId,
        identity: Identity,
        tls: Option<TlsFiles>,
        folder: Option<PathBuf>,
        login: Option<Login>,
        peers: &[Peer],
    ) -> Result<Self> {
        let credentials =
            Credentials::load(cluster, identity, tls.as_ref().map(TlsFiles::paths), folder.as_deref())?;
        let peers = peers.iter().map(|peer| (peer.id, peer.addresses())).collect();
        Ok(Self {
            credentials,
            login,
            binlog: None,
            reader: None,
            peers,
            zones: BTreeMap::new(),
            memory: Arc::default(),
            last_found: Arc::default(),
            router: None,
            looked_up: Arc::default(),
        })
    }

    /// The zone of the member at these addresses, if the file says.
    pub fn zone(&self, addresses: &Addresses) -> Option<&str> {
        self.zones.get(synod_config::host_of(&addresses.log)).map(String::as_str)
    }

    /// A client of one member's log node.
    pub fn client(&self, member: MemberId, addresses: &Addresses) -> Client {
        Client::of_member(self.credentials.clone(), &addresses.log, member)
    }

    /// Puts a request to the best-informed log node, and to its successor if it dies meanwhile.
    ///
    /// The request must be harmless to repeat. A refusal is final.
    pub async fn insist<T>(
        &self,
        limit: Duration,
        request: impl AsyncFn(&Client) -> Result<T, Error>,
    ) -> Result<T> {
        let deadline = Instant::now() + limit;
        loop {
            let poll = self.poll(ANSWER_WITHIN).await;
            let (client, status) = poll.best_log_node()?;
            // Long enough for an election, short enough to get past a node that froze.
            let attempt = status.view.lease * 3 + ANSWER_WITHIN;
            let problem = match timeout(attempt, request(client)).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(Error::Disconnected(problem))) => problem,
                Ok(Err(refusal)) => return Err(anyhow!(refusal)),
                Err(_) => "it needs a majority of the voters, and had no answer from one".into(),
            };
            if Instant::now() > deadline {
                bail!("gave up after {limit:?}: {problem}; `synod status` says what is wrong");
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

/// Tells a `synod.toml` by its `member` key, so that one with a mistake gets the right complaint.
pub fn is_members_file(file: &Path) -> bool {
    let text = std::fs::read_to_string(file).unwrap_or_default();
    text.lines().any(|line| line.split('=').next().is_some_and(|key| key.trim() == "member"))
}
