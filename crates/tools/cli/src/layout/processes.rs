//! Starting and stopping a folder's processes on this machine.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, setsid};
use synod_config::{ConfigFile, RouterConfig};
use synod_types::{Identity, MemberId};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{Folder, Process, pid_file};

const POLL: Duration = Duration::from_millis(10);
/// Enough for a store to open, or to hand over and flush, on a busy disk.
const TIMEOUT: Duration = Duration::from_secs(60);

impl Folder {
    /// The ID of the process, if it is running.
    pub fn pid(&self, process: Process) -> Option<Pid> {
        pid_file::holder(&self.pid_file(process))
    }

    /// The command that runs a process from `binary`, with its messages appended to its output file.
    pub fn command(&self, binary: &Path, process: Process) -> Result<Command> {
        let path = self.output_file(process);
        let output = OpenOptions::new().append(true).create(true).open(&path);
        let output = output.with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = Command::new(binary);
        command.args([process.command(), "--config"]).arg(std::path::absolute(self.config_file(process))?);
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        command.env(synod_telemetry::logging::ROTATE_VARIABLE, std::path::absolute(path)?);
        Ok(command)
    }

    /// Has those of a holder's processes that run on this machine read their certificates again.
    pub fn reload(&self, holder: Identity) -> Result<()> {
        let processes = match holder {
            Identity::Member(member) => Process::of(member).into(),
            Identity::Router => vec![Process::Router],
            Identity::Binlog => vec![Process::Binlog],
            Identity::Admin => Vec::new(),
        };
        for (process, pid) in processes.into_iter().filter_map(|process| Some((process, self.pid(process)?)))
        {
            kill_process(pid, Signal::HUP).with_context(|| format!("cannot send SIGHUP to {process}"))?;
        }
        Ok(())
    }

    /// The address at which a process is called once it has started.
    pub fn address(&self, process: Process) -> Result<SocketAddr> {
        Ok(match process {
            Process::Log(member) => self.member(member)?.log.listen,
            Process::Store(member) => self.member(member)?.store.sql,
            Process::Router | Process::Binlog => RouterConfig::load(self.config_file(process))?.listen,
        })
    }

    /// Writes a founding member's first state. Only a cluster that has never run may be given it.
    pub fn found(&self, binary: &Path, member: MemberId) -> Result<()> {
        let status = self.command(binary, Process::Log(member))?.arg("--create").status()?;
        ensure!(
            status.success(),
            "cannot create member {member}:\n{}",
            self.last_words(Process::Log(member))
        );
        Ok(())
    }

    /// Starts in the background those that are not running, and returns them once they listen. If one of them fails, so does
    /// this. The others are then stopped again, unless only a minority of the members has failed.
    pub async fn start(&self, processes: &[Process]) -> Result<Vec<Process>> {
        let deadline = Instant::now() + TIMEOUT;
        let mut children = Vec::new();
        for &process in processes {
            while self.pid(process).is_some_and(pid_file::is_dying) && Instant::now() < deadline {
                sleep(POLL).await;
            }
            if self.pid(process).is_none() {
                children.push((process, self.spawn(process)?));
            }
        }
        let started = Vec::from_iter(children.iter().map(|(process, _)| *process));
        let mut failed = BTreeMap::new();
        for &process in &started {
            while children.iter().any(|(it, _)| *it == process) {
                // Another program may hold the port, so this counts only if the process has not failed since.
                let is_listening =
                    self.pid(process).is_some() && TcpStream::connect(self.address(process)?).await.is_ok();
                if let Some((ended, failure)) = self.take_failure(&mut children)? {
                    if let Process::Log(member) | Process::Store(member) = ended {
                        failed.entry(member).or_insert_with(|| failure.clone());
                        if 2 * failed.len()
                            < processes.iter().filter(|it| matches!(it, Process::Log(_))).count()
                        {
                            continue;
                        }
                    }
                    // One that has only just begun may have no pid file yet, or miss a SIGTERM.
                    for (_, child) in &mut children {
                        child.kill()?;
                        child.wait()?;
                    }
                    bail!(failure);
                }
                if is_listening {
                    break;
                }
                let output = self.output_file(process);
                ensure!(
                    Instant::now() < deadline,
                    "{process} is not listening yet: see {}",
                    output.display()
                );
                sleep(POLL).await;
            }
        }
        ensure!(
            failed.is_empty(),
            "{}\nThe other members are running.",
            Vec::from_iter(failed.into_values()).join("\n")
        );
        Ok(started)
    }

    /// Stops those that are running, and returns how many were.
    ///
    /// Log nodes go last, because a store needs its own in order to finish the commits in flight.
    pub async fn stop(&self, processes: &[Process]) -> Result<usize> {
        let (logs, others): (Vec<_>, Vec<_>) = processes.iter().partition(|it| matches!(it, Process::Log(_)));
        Ok(self.stop_together(&others).await? + self.stop_together(&logs).await?)
    }

    /// The end of a process's messages.
    pub fn last_words(&self, process: Process) -> String {
        let mut end = Vec::new();
        if let Ok(mut file) = File::open(self.output_file(process)) {
            file.seek(SeekFrom::End(-4096)).ok();
            file.read_to_end(&mut end).ok();
        }
        let end = String::from_utf8_lossy(&end);
        let lines: Vec<_> = end.lines().map(|line| format!("    {line}")).collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }

    fn spawn(&self, process: Process) -> Result<Child> {
        let mut command = self.command(&std::env::current_exe()?, process)?;
        // SAFETY: `setsid` is one system call, which may be made between fork and exec.
        unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
        command.spawn().with_context(|| format!("cannot start {process}"))
    }

    /// Takes out one of them that has ended, if any has, and says why it has.
    fn take_failure(&self, children: &mut Vec<(Process, Child)>) -> Result<Option<(Process, String)>> {
        for at in 0..children.len() {
            if children[at].1.try_wait()?.is_some() {
                let (process, _) = children.remove(at);
                let (output, words) = (self.output_file(process), self.last_words(process));
                return Ok(Some((
                    process,
                    format!("{process} stopped at once; {} ends:\n{words}", output.display()),
                )));
            }
        }
        Ok(None)
    }

    async fn stop_together(&self, processes: &[Process]) -> Result<usize> {
        let running = || processes.iter().filter_map(|&process| Some((process, self.pid(process)?)));
        let pids = Vec::from_iter(running().map(|(_, pid)| pid));
        for &pid in &pids {
            // A frozen process would not notice until it is woken.
            for signal in [Signal::TERM, Signal::CONT] {
                kill_process(pid, signal).ok();
            }
        }
        let deadline = Instant::now() + TIMEOUT;
        while let Some((process, pid)) = running().next() {
            if Instant::now() > deadline {
                kill_process(pid, Signal::KILL).ok();
                bail!(
                    "{process} did not stop within {TIMEOUT:?}, and was killed; run this again for the rest"
                );
            }
            sleep(POLL).await;
        }
        // Without the file, a successor could not tell whom to wait for.
        pids.iter().for_each(pid_file::outlive);
        for &process in processes {
            fs::remove_file(self.pid_file(process)).ok();
        }
        Ok(pids.len())
    }
}
