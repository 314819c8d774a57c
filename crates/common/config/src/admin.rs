//! `admin.toml`: what an operator's commands need in order to reach a cluster.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use synod_types::ClusterId;

use crate::member::check_peers;
use crate::{ConfigFile, Peer, TlsFiles, units};

/// An operator's configuration.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// The version of the file's format.
    pub version: u32,
    /// The cluster to address.
    #[serde(with = "units::cluster")]
    pub cluster: ClusterId,
    /// Where binlog readers connect, as `host:port`. `synod status` passes it on.
    pub binlog: Option<String>,
    /// The operator's certificate.
    // Off unless given, since it needs certificates. It lets the commands reach members that have `[tls]`, so give it
    // whenever they have. The gain was not measured. journal/connections.md says how callers are authorised.
    pub tls: Option<TlsFiles>,
    /// For the commands that speak SQL.
    pub login: Option<Login>,
    /// The members to ask first, and the addresses to dial for them.
    pub peers: Vec<Peer>,
    /// The zone of each host, spelt as in the peers' addresses.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub zones: BTreeMap<String, String>,
    /// The folder that the file was loaded from. It may also have a file that names the cluster's generation.
    #[serde(skip)]
    pub folder: Option<PathBuf>,
}

/// The `[login]` section.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Login {
    /// One of the members' `[[users]]`.
    pub user: String,
    /// That user's password.
    pub password: String,
    /// The database to work in.
    pub database: String,
}

impl ConfigFile for AdminConfig {
    fn check(&self) -> Result<(), String> {
        if self.peers.is_empty() {
            return Err("there are no [[peers]]: copy them from a member's synod.toml".into());
        }
        check_peers("peers", &self.peers)
    }

    fn rooted_at(mut self, folder: &Path) -> Self {
        self.folder = Some(folder.into());
        self.tls = self.tls.map(|files| files.rooted_at(folder));
        self
    }
}
