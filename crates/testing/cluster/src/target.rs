//! The cluster as an outsider reaches it: SQL addresses, a login, and the `synod` command.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use serde::Deserialize;

use crate::command::{end_with_thread, finish};
use crate::{Engine, Member, Position, wait_until};

/// `synod status` promises an answer in 2 s; the rest is for a busy machine.
const STATUS_PATIENCE: Duration = Duration::from_secs(20);

/// Where the cluster is, and how to get in.
pub struct Target {
    /// The `synod` binary.
    pub synod: PathBuf,
    /// `--dir D` or `--config F`.
    pub selector: [OsString; 2],
    /// What serves SQL.
    pub engine: Engine,
    /// The SQL user.
    pub user: String,
    /// Its password.
    pub password: String,
    /// The database that the workload makes for itself.
    pub database: String,
    /// The router, if there is one.
    pub router: Option<SocketAddr>,
    /// The current members and their SQL addresses.
    pub members: RwLock<BTreeMap<Member, SocketAddr>>,
}

/// The documented part of `synod status --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The newest epoch.
    pub epoch: u64,
    /// `healthy` if every member is well.
    pub health: String,
    /// Who takes writes.
    pub primary: Option<Member>,
    /// Where binlog readers connect, on an engine that has a binlog.
    pub binlog: Option<String>,
    /// Everybody.
    pub members: Vec<MemberStatus>,
}

/// One member in a [`Status`].
#[derive(Clone, Debug, Deserialize)]
pub struct MemberStatus {
    /// Its number.
    pub id: Member,
    /// `primary`, `replica`, `recovering` or `down`.
    pub role: String,
    /// Whether it has a vote.
    pub voter: bool,
    /// Its SQL address.
    pub sql: String,
    /// How far its store is.
    pub applied: Option<Position>,
    /// What makes it much slower than the others, if anything does.
    pub sick: Option<String>,
}

impl Target {
    /// The current members.
    pub fn member_list(&self) -> Vec<Member> {
        self.members.read().keys().copied().collect()
    }

    /// `synod ARGS` for this cluster. The process ends with the thread that starts it.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.synod);
        command.args(args).args(&self.selector);
        end_with_thread(&mut command);
        command
    }

    /// Runs `synod ARGS`, and returns its output if it succeeds.
    pub fn run(&self, args: &[&str], patience: Duration) -> Result<String> {
        finish(&mut self.command(args), patience)?.into_result()
    }

    /// What `synod status` says. It may exit with 1 about an unhealthy cluster, and is believed all the same.
    pub fn status(&self) -> Result<Status> {
        let output = finish(&mut self.command(&["status", "--json"]), STATUS_PATIENCE)?;
        serde_json::from_str(&output.stdout).with_context(|| format!("synod status said {output:?}"))
    }

    /// The primary, waiting up to `patience` for there to be one.
    pub fn primary(&self, patience: Duration) -> Option<Member> {
        let mut primary = None;
        wait_until(patience, Duration::from_millis(100), || {
            primary = self.status().ok().and_then(|status| status.primary);
            primary.is_some()
        });
        primary
    }

    /// Waits until there is a primary, and every member votes, serves, and has applied `position`.
    pub fn await_health(&self, position: Position, patience: Duration) -> Result<(), String> {
        let mut last = String::new();
        let healthy = wait_until(patience, Duration::from_millis(200), || {
            let status = self.status();
            last = format!("not healthy at position {position} after {patience:?}: {status:?}");
            status.is_ok_and(|status| {
                let serves = |member: &MemberStatus| matches!(member.role.as_str(), "primary" | "replica");
                let well = |m: &MemberStatus| serves(m) && m.voter && m.applied >= Some(position);
                let mut listed: Vec<Member> = status.members.iter().map(|member| member.id).collect();
                listed.sort_unstable();
                status.primary.is_some() && listed == self.member_list() && status.members.iter().all(well)
            })
        });
        if healthy { Ok(()) } else { Err(last) }
    }
}
