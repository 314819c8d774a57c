//! The processes of a local cluster, and a supervisor that keeps each running unless a fault holds it down.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

use crate::command::end_with_thread;
use crate::shim::Shim;
use crate::{Member, wait_until};

/// The wait before restarting a process that ended by itself, as a service manager would.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// How long a process gets to act on SIGTERM.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

/// One process of a cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    /// The router.
    Router,
    /// A member's log node.
    Log(Member),
    /// A member's store.
    Store(Member),
}

impl Process {
    /// Both processes of each of these members.
    pub fn of(members: &[Member]) -> Vec<Process> {
        members.iter().flat_map(|&member| [Process::Log(member), Process::Store(member)]).collect()
    }

    /// The offsets from the cluster's first port at which it listens, metrics aside.
    pub fn port_offsets(self) -> Vec<u8> {
        match self {
            Process::Router => vec![0],
            Process::Log(member) => vec![10 + member],
            Process::Store(member) => vec![member, 20 + member],
        }
    }

    /// A number that is the process's own: the offset of its first port.
    pub fn number(self) -> u8 {
        self.port_offsets()[0]
    }

    /// Who listens at an offset.
    pub fn at_offset(offset: u8) -> Process {
        match (offset / 10, offset % 10) {
            (_, 0) => Process::Router,
            (1 | 3, member) => Process::Log(member),
            (_, member) => Process::Store(member),
        }
    }

    /// Its `synod` subcommand, which also names its folder and its output file.
    pub fn kind(self) -> &'static str {
        match self {
            Process::Router => "router",
            Process::Log(_) => "log",
            Process::Store(_) => "store",
        }
    }

    /// Its member.
    pub fn member(self) -> Option<Member> {
        match self {
            Process::Router => None,
            Process::Log(member) | Process::Store(member) => Some(member),
        }
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.kind(), self.member().map(|member| member.to_string()).unwrap_or_default())
    }
}

/// What a supervisor expects of its processes.
#[derive(Clone, Copy, Debug)]
pub enum Check {
    /// A process ends when it is told to.
    Stops,
    /// A process never panics, and ends only when it is told to or has an excuse.
    NoCrash,
}

/// Hears of every check that a supervisor makes, and of what was wrong if it failed.
pub type Verdicts = Box<dyn Fn(Check, Result<(), String>) + Send + Sync>;

#[derive(Default)]
struct Slot {
    child: Option<Child>,
    /// How many faults hold it down.
    holds: u32,
    /// How many faults give it a good reason to exit.
    excuses: u32,
    not_before: Option<Instant>,
    exits: u64,
}

/// Owns the processes, and kills them when dropped.
pub struct Supervisor {
    synod: PathBuf,
    dir: PathBuf,
    shim: Shim,
    verdicts: Verdicts,
    slots: Mutex<BTreeMap<Process, Slot>>,
}

impl Supervisor {
    /// Starts supervising nothing yet.
    pub(crate) fn start(synod: PathBuf, dir: PathBuf, shim: Shim, verdicts: Verdicts) -> Arc<Supervisor> {
        let supervisor = Arc::new(Supervisor { synod, dir, shim, verdicts, slots: Mutex::default() });
        let weak: Weak<Supervisor> = Arc::downgrade(&supervisor);
        // One thread starts every process, because a process ends with the thread that started it.
        std::thread::spawn(move || {
            while weak.upgrade().inspect(|supervisor| supervisor.tend()).is_some() {
                std::thread::sleep(Duration::from_millis(3));
            }
        });
        supervisor
    }

    /// Keeps these processes running from now on.
    pub fn adopt(&self, processes: &[Process]) {
        self.slots.lock().extend(processes.iter().map(|&process| (process, Slot::default())));
    }

    /// Signals the processes, waits for them to end, and holds them down until [`Supervisor::release`].
    pub fn stop(&self, processes: &[Process], signal: i32) {
        self.update(processes, |slot| slot.holds += 1);
        self.signal(processes, signal);
        let gone =
            || self.slots.lock().iter().all(|(p, slot)| !processes.contains(p) || slot.child.is_none());
        let stopped = wait_until(STOP_PATIENCE, Duration::from_millis(1), gone);
        if !self.require(Check::Stops, stopped, || format!("{processes:?} ignore signal {signal}")) {
            self.signal(processes, libc::SIGKILL);
        }
    }

    /// Lets stopped processes start again.
    pub fn release(&self, processes: &[Process]) {
        self.update(processes, |slot| slot.holds -= 1);
    }

    /// Kills every process for good.
    pub fn kill_all(&self) {
        for mut child in std::mem::take(&mut *self.slots.lock()).into_values().filter_map(|slot| slot.child) {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Signals those of the processes that run.
    pub fn signal(&self, processes: &[Process], signal: i32) {
        self.update(processes, |slot| {
            if let Some(child) = &slot.child {
                // SAFETY: a plain system call. The child is not reaped, so the ID is still its own.
                unsafe { libc::kill(child.id() as i32, signal) };
            }
        });
    }

    /// Gives the processes a reason to exit with an error, or takes one back.
    pub fn excuse(&self, processes: &[Process], excused: bool) {
        self.update(processes, |slot| {
            slot.excuses = if excused { slot.excuses + 1 } else { slot.excuses - 1 }
        });
    }

    /// How often a process has ended.
    pub fn exits(&self, process: Process) -> u64 {
        self.slots.lock().get(&process).map_or(0, |slot| slot.exits)
    }

    /// All that a process has said, in all its lives.
    pub fn output(&self, process: Process) -> String {
        String::from_utf8_lossy(&std::fs::read(self.output_path(process)).unwrap_or_default()).into_owned()
    }

    /// Requires that no process has panicked, even in a thread that it could do without.
    pub fn check_outputs(&self) {
        let processes: Vec<Process> = self.slots.lock().keys().copied().collect();
        for process in processes {
            let output = self.output(process);
            let panic =
                output.find("panicked").map(|at| output[at..].lines().take(2).collect::<Vec<_>>().join(" "));
            self.require(Check::NoCrash, panic.is_none(), || format!("{process:?} {panic:?}"));
        }
    }

    fn require(&self, check: Check, held: bool, failure: impl FnOnce() -> String) -> bool {
        (self.verdicts)(check, if held { Ok(()) } else { Err(failure()) });
        held
    }

    fn update(&self, processes: &[Process], mut change: impl FnMut(&mut Slot)) {
        self.slots
            .lock()
            .iter_mut()
            .filter(|(process, _)| processes.contains(process))
            .for_each(|(_, slot)| change(slot));
    }

    fn tend(&self) {
        for (&process, slot) in self.slots.lock().iter_mut() {
            if let Some(Ok(Some(status))) = slot.child.as_mut().map(Child::try_wait) {
                slot.child = None;
                slot.exits += 1;
                slot.not_before = (slot.holds == 0).then(|| Instant::now() + RESTART_DELAY);
                self.judge_exit(process, slot, status);
            }
            if slot.child.is_none()
                && slot.holds == 0
                && slot.not_before.is_none_or(|time| time < Instant::now())
            {
                slot.not_before = Some(Instant::now() + RESTART_DELAY);
                slot.child = self.spawn(process).inspect_err(|e| println!("{process:?}: {e:#}")).ok();
            }
        }
    }

    fn judge_exit(&self, process: Process, slot: &Slot, status: ExitStatus) {
        let asked = slot.holds > 0
            && (status.success() || matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM)));
        let excused =
            slot.excuses > 0 && (status.code() == Some(1) || status.signal() == Some(libc::SIGKILL));
        self.require(Check::NoCrash, asked || excused, || {
            format!(
                "{process:?} ended with {status}: {}",
                self.output(process).lines().last().unwrap_or_default()
            )
        });
    }

    fn spawn(&self, process: Process) -> Result<Child> {
        let config = process.member().map_or("router.toml".into(), |member| format!("m{member}/synod.toml"));
        let output = File::options().create(true).append(true).open(self.output_path(process))?;
        let mut command = Command::new(&self.synod);
        command.args([process.kind(), "--config"]).arg(self.dir.join(config));
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        self.shim.preload(process, &mut command)?;
        end_with_thread(&mut command);
        Ok(command.spawn()?)
    }

    fn output_path(&self, process: Process) -> PathBuf {
        self.dir.with_file_name(format!("{process:?}.out"))
    }
}
