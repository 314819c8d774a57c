//! The cluster as an outsider reaches it: SQL addresses, a login, and the `synod` command.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Read;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use serde::Deserialize;

use crate::history::{Member, Position};
use crate::recorder::wait_until;

/// `synod status` promises an answer in 2 s; the rest is for a busy machine.
const STATUS_PATIENCE: Duration = Duration::from_secs(20);
/// How long a system tool may take.
pub const TOOL_PATIENCE: Duration = Duration::from_secs(120);

/// Where the cluster is, and how to get in.
pub struct Target {
    /// The `synod` binary.
    pub synod: PathBuf,
    /// `--dir D` or `--config F`.
    pub selector: [OsString; 2],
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
    /// Who takes writes.
    pub primary: Option<Member>,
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

/// What a finished command left.
#[derive(Debug)]
pub struct Output {
    /// Whether it exited with 0 in time.
    pub success: bool,
    /// Its standard output.
    pub stdout: String,
    /// Its standard error.
    pub stderr: String,
}

impl Output {
    /// The standard output, or an error with all that the command said.
    pub fn into_result(self) -> Result<String> {
        ensure!(self.success, "failed or timed out: {} {}", self.stderr.trim(), self.stdout.trim());
        Ok(self.stdout)
    }
}

/// Runs a command to its end, killing it after `patience`.
pub fn finish(command: &mut Command, patience: Duration) -> Result<Output> {
    finish_or_interrupt(command, patience, || false)
}

/// Like [`finish`], but sends the command one SIGINT as soon as `interrupt` says so.
pub fn finish_or_interrupt(
    command: &mut Command,
    patience: Duration,
    interrupt: impl Fn() -> bool,
) -> Result<Output> {
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
    let (stdout, stderr) = (child.stdout.take(), child.stderr.take());
    std::thread::scope(|scope| {
        let (stdout, stderr) = (scope.spawn(|| drain(stdout)), scope.spawn(|| drain(stderr)));
        let mut interrupted = false;
        let ended = wait_until(patience, Duration::from_millis(2), || {
            if !interrupted && interrupt() {
                interrupted = true;
                // SAFETY: a plain system call. The child is not reaped, so the ID is still its own.
                unsafe { libc::kill(child.id() as i32, libc::SIGINT) };
            }
            !matches!(child.try_wait(), Ok(None))
        });
        if !ended {
            child.kill()?;
        }
        let success = child.wait()?.success();
        Ok(Output {
            success,
            stdout: stdout.join().unwrap_or_default(),
            stderr: stderr.join().unwrap_or_default(),
        })
    })
}

/// Runs a system tool, such as `mount`, that must succeed.
pub fn tool(command: &mut Command) -> Result<()> {
    let output = finish(command, TOOL_PATIENCE)?;
    output.into_result().map(drop).with_context(|| format!("{command:?}"))
}

/// Reads a pipe to its end.
pub fn drain(pipe: Option<impl Read>) -> String {
    let mut bytes = Vec::new();
    if let Some(mut pipe) = pipe {
        let _ = pipe.read_to_end(&mut bytes);
    }
    String::from_utf8_lossy(&bytes).into_owned()
}

/// Has the kernel kill the process when the thread that starts it ends, so that even a killed harness leaves
/// nothing behind.
pub fn end_with_thread(command: &mut Command) {
    // SAFETY: the closure makes one system call, which is safe between fork and exec.
    unsafe {
        command.pre_exec(|| {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            Ok(())
        });
    }
}
