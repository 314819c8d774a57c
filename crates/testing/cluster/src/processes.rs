//! Starting, signalling and killing the processes of one folder, whether we started them or `synod up` did.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::command::end_with_thread;
use crate::{Folder, MEMBER_NUMBERS, Process};

const POLL: Duration = Duration::from_millis(1);

/// A cluster's processes. Nothing here restarts one. Dropping this kills them all.
pub struct Processes {
    /// Their files.
    pub folder: Folder,
    synod: PathBuf,
    output_dir: Option<PathBuf>,
    children: Mutex<BTreeMap<Process, Child>>,
}

impl Processes {
    /// Takes charge of the cluster that is, or will be, laid out in `dir`.
    pub fn adopt(synod: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Processes {
        Processes {
            folder: Folder(dir.into()),
            synod: synod.into(),
            output_dir: None,
            children: Mutex::default(),
        }
    }

    /// Sends the processes' messages to `dir`, where they are never rotated and can outlive the cluster's folder.
    pub fn with_output_in(mut self, dir: impl Into<PathBuf>) -> Processes {
        self.output_dir = Some(dir.into());
        self
    }

    /// Everything that a process has said, over all its runs.
    pub fn output(&self, process: Process) -> String {
        String::from_utf8_lossy(&fs::read(self.output_file(process)).unwrap_or_default()).into_owned()
    }

    /// The command that runs a process.
    pub fn command(&self, process: Process) -> Result<Command> {
        let path = self.output_file(process);
        let output = File::options().create(true).append(true).open(&path)?;
        let mut command = Command::new(&self.synod);
        command.args([process.kind(), "--config"]).arg(self.folder.config_file(process));
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        command.envs(self.output_dir.is_none().then_some(("SYNOD_LOG_ROTATE", path)));
        Ok(command)
    }

    /// Starts a process that is not running, and does not wait for it. It ends with the calling thread.
    pub fn spawn(&self, process: Process, mut command: Command) -> Result<()> {
        ensure!(self.pid(process).is_none(), "{process:?} is running already");
        end_with_thread(&mut command);
        self.children.lock().insert(process, command.spawn()?);
        Ok(())
    }

    /// The ID of a process, if it is running.
    pub fn pid(&self, process: Process) -> Option<libc::pid_t> {
        let running = |child: &mut Child| matches!(child.try_wait(), Ok(None)).then(|| child.id() as _);
        let child = self.children.lock().get_mut(&process).and_then(running);
        child.or_else(|| self.folder.pid(process))
    }

    /// How a process ended, if it has. It must have been [spawned](Self::spawn), and not [killed](Self::kill) since.
    pub fn exit_status(&self, process: Process) -> Option<ExitStatus> {
        let mut children = self.children.lock();
        let child = children.get_mut(&process).unwrap_or_else(|| panic!("{process:?} was not spawned here"));
        child.try_wait().expect("a child can be waited for")
    }

    /// Sends a signal, and says whether the process was there to get it.
    pub fn signal(&self, process: Process, signal: i32) -> bool {
        // SAFETY: a plain system call.
        self.pid(process).is_some_and(|pid| unsafe { libc::kill(pid, signal) } == 0)
    }

    /// Sends SIGKILL if the process is running, and returns once it is gone.
    pub fn kill(&self, process: Process) {
        self.signal(process, libc::SIGKILL);
        self.children.lock().remove(&process).map(|mut child| child.wait());
        while self.signal(process, libc::SIGKILL) {
            std::thread::sleep(POLL);
        }
    }

    /// Sends SIGSTOP, waits until every thread has stopped, and says whether the process was there. On a busy machine
    /// the other threads run on until the one that was handed the signal gets a core, which is long enough to accept
    /// a batch.
    pub fn freeze(&self, process: Process) -> bool {
        let was_running = self.signal(process, libc::SIGSTOP);
        while was_running && self.pid(process).is_some_and(has_running_thread) {
            std::thread::sleep(POLL);
        }
        was_running
    }

    /// Kills every process, and removes what they keep outside the folder. Returns the processes that there were.
    pub fn kill_all(&self) -> Vec<Process> {
        let mut processes = self.folder.processes();
        processes.extend(self.children.lock().keys());
        processes.iter().for_each(|&process| self.kill(process));
        MEMBER_NUMBERS.for_each(|member| self.folder.clear_memory(member));
        processes
    }

    fn output_file(&self, process: Process) -> PathBuf {
        match &self.output_dir {
            Some(dir) => dir.join(format!("{process:?}.out")),
            None => self.folder.output_file(process),
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.kill_all();
    }
}

fn has_running_thread(pid: libc::pid_t) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    states.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 't', 'Z', 'X'])))
}
