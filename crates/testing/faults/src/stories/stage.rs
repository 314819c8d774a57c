//! The cluster on which stories are played, as its operator and its clients reach it.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use synod_cluster::command::{Output, TOOL_PATIENCE, finish};
use synod_cluster::target::Target;
use synod_cluster::{Member, PortBlock, Process, Processes, Setup, Undo};

use super::client::{ANSWER_PATIENCE, Answer, Client};
use super::record::Record;
use crate::dialect::{self, Dialect};
use crate::workload::HEALTH_PATIENCE;
use crate::workload::session::{Extras, Failure, Session};

/// The default lease period, which the stories keep.
pub const LEASE: Duration = Duration::from_secs(1);
const PASSWORD: &str = "only-on-loopback";
/// A signal takes a moment to reach every thread.
const SETTLING: Duration = Duration::from_millis(100);
const HTTP_PATIENCE: Duration = Duration::from_secs(5);

/// A cluster that `synod up` runs. Dropping it stops the cluster.
pub struct Stage {
    pub target: Target,
    pub record: Record,
    /// In the control, every fault is left out.
    pub harmless: bool,
    pub processes: Processes,
    block: PortBlock,
    faults: AtomicU64,
    janitor: Child,
}

impl Stage {
    /// Lays a cluster out in `run_dir/cluster`, and starts nothing.
    pub fn create(setup: Setup, run_dir: &Path, harmless: bool) -> Result<Stage> {
        let (dir, block) = (run_dir.join("cluster"), PortBlock::claim(1));
        let setup = setup.options(&["--password", PASSWORD]);
        let processes = setup.create(&dir, block.ports)?;
        let members = (1..=setup.members).map(|member| (member, block.ports.sql(member))).collect();
        // What `synod up` starts would outlive a harness that is killed. This shell sees its input end, and stops it.
        let mut janitor = Command::new("sh");
        janitor.args(["-c", r#"read -r _; "$0" down --dir "$1""#]).arg(&setup.synod).arg(&dir);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0).spawn()?;
        let target = Target {
            synod: setup.synod,
            selector: ["--dir".into(), dir.into()],
            engine: setup.engine,
            user: "synod".into(),
            password: PASSWORD.into(),
            database: "synod".into(),
            router: Some(block.ports.router()),
            members: parking_lot::RwLock::new(members),
        };
        let record = Record::create(&run_dir.join("record.jsonl"))?;
        Ok(Stage { target, record, harmless, processes, block, faults: AtomicU64::default(), janitor })
    }

    pub fn members(&self) -> Vec<Member> {
        self.target.member_list()
    }

    /// How many faults have been injected.
    pub fn faults(&self) -> u64 {
        self.faults.load(Relaxed)
    }

    /// Runs `synod ARGS`, which may fail but must end.
    pub fn run(&self, args: &[&str]) -> Result<Output> {
        let output = finish(&mut self.target.command(args), TOOL_PATIENCE)?;
        let said = format!("{}{}", output.stdout, output.stderr);
        self.record.note(json!({ "command": args, "status": output.code, "said": said }));
        ensure!(output.code.is_some(), "synod {args:?} hangs, or was killed: {said}");
        Ok(output)
    }

    /// Runs `synod ARGS`, which must succeed.
    pub fn must(&self, args: &[&str]) -> Result<String> {
        self.run(args)?.into_result().with_context(|| format!("synod {args:?}"))
    }

    /// Starts what is down, waits until all are well, and returns the primary and the replicas.
    pub fn heal(&self) -> Result<(Member, Vec<Member>)> {
        self.must(&["up"])?;
        let began = std::time::Instant::now();
        loop {
            let status = self.target.status()?;
            match status.primary {
                Some(primary) if status.health == "healthy" => {
                    return Ok((primary, self.all_but(&[primary])));
                }
                _ if began.elapsed() > HEALTH_PATIENCE => bail!("the cluster did not recover: {status:?}"),
                _ => sleep(Duration::from_millis(100)),
            }
        }
    }

    pub fn all_but(&self, members: &[Member]) -> Vec<Member> {
        self.members().into_iter().filter(|member| !members.contains(member)).collect()
    }

    /// Signals both processes of each member, and does not wait for the signal to take effect.
    pub fn signal(&self, members: &[Member], signal: i32) -> Result<()> {
        if !self.harmless {
            self.record.note(json!({ "signal": signal, "members": members }));
            self.faults.fetch_add((signal != libc::SIGCONT).into(), Relaxed);
            for process in Process::of(members) {
                ensure!(self.processes.signal(process, signal), "{process:?} is not running");
            }
        }
        Ok(())
    }

    /// Freezes members until the result is dropped.
    pub fn freeze(&self, members: &[Member]) -> Result<Undo<'_>> {
        let frozen = members.to_vec();
        let wake = Undo::new(move || {
            let woken = self.signal_and_settle(&frozen, libc::SIGCONT);
            if let Err(error) = woken {
                self.record.require("a frozen process is still there to be woken", false, error);
            }
        });
        self.signal_and_settle(members, libc::SIGSTOP)?;
        Ok(wake)
    }

    pub fn kill(&self, members: &[Member]) -> Result<()> {
        self.signal_and_settle(members, libc::SIGKILL)
    }

    /// Kills members, and removes their data.
    pub fn erase(&self, members: &[Member]) -> Result<()> {
        if !self.harmless {
            self.kill(members)?;
            sleep(Duration::from_secs(1));
            for process in Process::of(members) {
                let config = self.processes.folder.config_file(process);
                std::fs::remove_dir_all(config.with_file_name(process.kind()))?;
            }
        }
        Ok(())
    }

    /// Asks for a switchover, which may be refused.
    pub fn switch_over(&self, to: Member) -> Result<()> {
        if !self.harmless {
            self.faults.fetch_add(1, Relaxed);
            self.run(&["switchover", "--to", &to.to_string()])?;
        }
        Ok(())
    }

    /// How to talk to the cluster's engine.
    pub fn dialect(&self) -> &'static dyn Dialect {
        dialect::of(self.target.engine)
    }

    /// Logs in to a member or to the router, and records nothing.
    pub fn session(&self, member: Option<Member>, extras: Extras) -> Result<Session, Failure> {
        Session::open_with(&self.target, member, ANSWER_PATIENCE, Extras { is_in_database: true, ..extras })
    }

    /// Logs in to a member or to the router.
    pub fn client(&self, member: impl Into<Option<Member>>) -> Result<Client<'_>, Failure> {
        Ok(Client::new(&self.record, self.session(member.into(), Extras::default())?))
    }

    /// Each member's answer, as of every acknowledged commit.
    pub fn on_each(&self, sql: &str) -> Result<Vec<Answer>> {
        let catch_up = match self.dialect().behaviour().sessions_choose_freshness {
            true => self.dialect().read_latest().into(),
            false => {
                let latest = self.client(None)?.value("SELECT synod_position()")?;
                self.dialect().read_from(latest.parse()?, ANSWER_PATIENCE)
            }
        };
        let sql = format!("{catch_up}; {sql}");
        self.members().into_iter().map(|member| Ok(self.client(member)?.ask(&sql))).collect()
    }

    /// Whether a member passes the health check for a role.
    pub fn is_healthy_as(&self, member: Member, role: &str) -> Result<bool> {
        let address = self.block.ports.store_metrics(member);
        let mut socket = TcpStream::connect_timeout(&address, HTTP_PATIENCE)?;
        socket.set_read_timeout(Some(HTTP_PATIENCE))?;
        socket.write_all(format!("GET /health/{role} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes())?;
        let mut line = String::new();
        BufReader::new(socket).read_line(&mut line)?;
        Ok(line.split(' ').nth(1).with_context(|| format!("not HTTP: {line}"))? == "200")
    }

    fn signal_and_settle(&self, members: &[Member], signal: i32) -> Result<()> {
        self.signal(members, signal)?;
        sleep(SETTLING);
        Ok(())
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.janitor.wait();
    }
}
