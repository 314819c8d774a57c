//! A supervisor that keeps each process running unless a fault holds it down, and judges every exit.

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

use crate::command::{TOOL_PATIENCE, finish};
use crate::shim::Shim;
use crate::{Process, Processes, wait_until};

/// The wait before restarting a process that ended by itself, as a service manager would.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// How long a process gets to act on SIGTERM.
const STOP_PATIENCE: Duration = Duration::from_secs(30);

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
    is_running: bool,
    /// How many faults hold it down.
    holds: u32,
    /// How many faults give it a good reason to exit.
    excuses: u32,
    not_before: Option<Instant>,
    exits: u64,
}

/// Owns the processes, and kills them when dropped.
pub struct Supervisor {
    processes: Processes,
    shim: Shim,
    verdicts: Verdicts,
    slots: Mutex<BTreeMap<Process, Slot>>,
}

impl Supervisor {
    /// Starts supervising nothing yet.
    pub(crate) fn start(processes: Processes, shim: Shim, verdicts: Verdicts) -> Arc<Supervisor> {
        let supervisor = Arc::new(Supervisor { processes, shim, verdicts, slots: Mutex::default() });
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
        let gone = || self.slots.lock().iter().all(|(p, slot)| !processes.contains(p) || !slot.is_running);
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
        self.slots.lock().clear();
        self.processes.kill_all();
    }

    /// Signals those of the processes that run.
    pub fn signal(&self, processes: &[Process], signal: i32) {
        for &process in self.slots.lock().keys().filter(|process| processes.contains(process)) {
            self.processes.signal(process, signal);
        }
    }

    /// The IDs of those of the processes that run.
    pub(crate) fn pids(&self, processes: &[Process]) -> Vec<libc::pid_t> {
        processes.iter().filter_map(|&process| self.processes.pid(process)).collect()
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
        self.processes.output(process)
    }

    /// The stacks of all threads of a process, or why `gdb` could not get them. The process stands still meanwhile.
    pub fn stacks(&self, process: Process) -> String {
        let Some(pid) = self.processes.pid(process) else { return "It is not running.".into() };
        let mut gdb = Command::new("gdb");
        gdb.args(["--batch", "--nx", "--pid", &pid.to_string(), "--ex", "thread apply all backtrace"]);
        match finish(&mut gdb, TOOL_PATIENCE) {
            Ok(output) => output.stdout + &output.stderr,
            Err(error) => format!("{error:#}"),
        }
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

    pub(crate) fn require(&self, check: Check, held: bool, failure: impl FnOnce() -> String) -> bool {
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
            if slot.is_running
                && let Some(status) = self.processes.exit_status(process)
            {
                slot.is_running = false;
                slot.exits += 1;
                slot.not_before = (slot.holds == 0).then(|| Instant::now() + RESTART_DELAY);
                self.judge_exit(process, slot, status);
            }
            if !slot.is_running && slot.holds == 0 && slot.not_before.is_none_or(|time| time < Instant::now())
            {
                slot.not_before = Some(Instant::now() + RESTART_DELAY);
                slot.is_running = self.spawn(process).inspect_err(|e| println!("{process:?}: {e:#}")).is_ok();
            }
        }
    }

    fn judge_exit(&self, process: Process, slot: &Slot, status: ExitStatus) {
        let asked = slot.holds > 0
            && (status.success() || matches!(status.signal(), Some(libc::SIGKILL | libc::SIGTERM)));
        let innodb_gave_up =
            || status.signal() == Some(libc::SIGABRT) && ends_in_failed_io(&self.output(process));
        let excused = slot.excuses > 0
            && (status.code() == Some(1) || status.signal() == Some(libc::SIGKILL) || innodb_gave_up());
        self.require(Check::NoCrash, asked || excused, || {
            format!(
                "{process:?} ended with {status}: {}",
                self.output(process).lines().last().unwrap_or_default()
            )
        });
    }

    fn spawn(&self, process: Process) -> Result<()> {
        let mut command = self.processes.command(process)?;
        self.shim.preload(process, &mut command)?;
        self.processes.spawn(process, command)
    }
}

/// InnoDB has no way to exit with an error. When a write or an fsync fails, it says so and aborts.
fn ends_in_failed_io(output: &str) -> bool {
    let Some((before, _)) = output.rsplit_once("got signal 6") else { return false };
    let last_life = before.rsplit("got signal").next().unwrap_or_default();
    last_life
        .lines()
        .rev()
        .take(5)
        .any(|line| line.contains("[FATAL] InnoDB: ") && line.contains(" returned "))
}
