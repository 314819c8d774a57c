//! `router.toml`: a router's own file. A binlog server's `binlog.toml` has the same keys.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_types::ClusterId;

use crate::member::{check_lease, check_peers, default};
use crate::security::check_exposure;
use crate::{Config, ConfigFile, EngineKind, Peer, Ports, TlsFiles, VERSION, units};

/// The configuration of a router, or of a binlog server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterConfig {
    /// The version of the file's format.
    pub version: u32,
    /// The cluster whose primary it leads to.
    #[serde(with = "units::cluster")]
    pub cluster: ClusterId,
    /// The cluster's lease period, which paces the search for the primary.
    #[serde(default = "default::lease", with = "units::duration")]
    pub lease: Duration,
    /// A file that holds the process ID, and is locked while the process runs.
    // Off unless given, since a service manager needs none; `synod up` sets it. Set it for `up` and `down` to find a
    // process that was started by hand. The gain was not measured. See journal/running-a-cluster.md.
    pub pid_file: Option<PathBuf>,
    /// For SQL clients.
    pub listen: SocketAddr,
    /// For SQL clients that only read. Their sessions are spread over the healthy replicas.
    // Off unless given, so that an upgraded router takes no new port; `synod up` and `init` set it. Set it to take reads off
    // the primary. The gain was not measured. See journal/reader-port.md.
    pub reader: Option<SocketAddr>,
    /// What those speak.
    #[serde(default, skip_serializing_if = "SqlProtocol::is_default")]
    pub protocol: SqlProtocol,
    /// For metrics and health, over HTTP.
    // Off unless given, since the port has no login; `synod up` and `init` set it. Set it for Prometheus or a load
    // balancer's health checks. The gain was not measured. See journal/defaults.md.
    pub metrics: Option<SocketAddr>,
    /// Connections beyond this are refused.
    #[serde(default = "default::max_connections")]
    pub max_connections: usize,
    /// For asking the members who is primary. A router passes a client's own TLS through untouched, and a binlog
    /// server shows this certificate to its readers.
    // Off unless given, since it needs certificates. It lets this process reach members that have `[tls]`, and listen
    // beyond loopback, so give it whenever they have. That was not measured by itself. journal/log-node.md has what TLS
    // costs the members.
    pub tls: Option<TlsFiles>,
    /// The members to ask, and the addresses that this router dials for them.
    pub peers: Vec<Peer>,
    /// The folder that the file was loaded from. It may also have a file that names the cluster's generation.
    #[serde(skip)]
    pub folder: Option<PathBuf>,
}

/// A database's wire protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SqlProtocol {
    /// That of the row store and of MariaDB.
    #[default]
    MySql,
    /// That of PostgreSQL.
    Postgres,
}

impl SqlProtocol {
    /// What the clients of `engine` speak.
    pub fn of(engine: EngineKind) -> Self {
        match engine {
            EngineKind::RowStore | EngineKind::MariaDb => Self::MySql,
            EngineKind::Postgres => Self::Postgres,
        }
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl RouterConfig {
    /// A router on loopback for the cluster of `member`, with its peers and TLS files.
    pub fn local(member: &Config, ports: Ports) -> Self {
        Self {
            version: VERSION,
            cluster: member.cluster,
            lease: member.lease,
            pid_file: None,
            listen: ports.router(),
            reader: Some(ports.reader()),
            protocol: SqlProtocol::of(member.engine),
            metrics: Some(ports.router_metrics()),
            max_connections: member.store.max_connections,
            tls: member.tls.clone(),
            peers: member.peers.clone(),
            folder: None,
        }
    }
}

impl ConfigFile for RouterConfig {
    fn check(&self) -> Result<(), String> {
        check_lease(self.lease)?;
        check_peers("peers", &self.peers)?;
        if self.peers.is_empty() {
            return Err("there are no [[peers]]: copy them from a member's synod.toml".into());
        }
        if self.max_connections == 0 {
            return Err("`max_connections` is 0: allow at least 1".into());
        }
        self.reader.map_or(Ok(()), |it| check_exposure("reader", it, self.tls.is_some(), "[tls] section"))?;
        check_exposure("listen", self.listen, self.tls.is_some(), "[tls] section")
    }

    fn rooted_at(mut self, folder: &Path) -> Self {
        self.folder = Some(folder.into());
        self.pid_file = self.pid_file.map(|file| folder.join(file));
        self.tls = self.tls.map(|files| files.rooted_at(folder));
        self
    }
}
