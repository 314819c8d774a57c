//! A file that names a process, and that the process keeps locked for as long as it lives.
//!
//! Only the lock is believed. The number in the file may be left from before a reboot or a copy,
//! and belong by now to some other program that must not be sent our signals.

use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::mem::ManuallyDrop;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk};

/// How long a predecessor gets to finish dying. After that, whatever it still holds is reported.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The kernel's `PF_EXITING`, among a thread's flags.
const EXITING: u64 = 4;

/// This process's claim on a pid file.
pub struct PidFile {
    /// Only the end of the process closes it, since other threads may hold its ports until then.
    locked: ManuallyDrop<File>,
}

impl PidFile {
    /// Locks the file and writes this process's ID to it.
    pub fn claim(path: &Path) -> Result<Self> {
        let cannot = || format!("cannot write {}; fix `pid_file` in the configuration", path.display());
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)
            .with_context(cannot)?;
        if fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).is_err() {
            let holder = holder(path).map_or("another process".into(), |pid| format!("process {pid}"));
            bail!("this folder is already in use: {holder} holds {}; stop it first", path.display());
        }
        outlive(io::read_to_string(&file).unwrap_or_default().trim());
        // Written over the old number, so that a script never reads an empty file. A full disk is no
        // reason to stop here: the server that meets it next explains it better.
        let line = format!("{}\n", std::process::id());
        file.write_all_at(line.as_bytes(), 0).and_then(|()| file.set_len(line.len() as u64)).ok();
        Ok(Self { locked: ManuallyDrop::new(file) })
    }

    /// Leaves the claim to the program that this process is about to become.
    pub fn keep_across_exec(&self) -> io::Result<()> {
        Ok(fcntl_setfd(&*self.locked, FdFlags::empty())?)
    }
}

/// Waits while the process `pid` is on its way out. The kernel drops a dying process's lock before
/// it closes its sockets, so a successor that went by the lock alone could find its ports taken.
pub(super) fn outlive(pid: impl Display) {
    let is_exiting = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let mut fields = stat.rsplit_once(") ")?.1.split(' ');
        let (state, flags) = (fields.next()?, fields.nth(5)?.parse::<u64>().ok()?);
        (state != "Z" && flags & EXITING != 0).then_some(())
    };
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let began = Instant::now();
    while threads().find_map(is_exiting).is_some() && began.elapsed() < EXIT_TIMEOUT {
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// The process that holds the file, if any does.
pub(super) fn holder(path: &Path) -> Option<Pid> {
    fcntl_getlk(File::open(path).ok()?, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// Whether a process has been killed, though it may take a moment yet to let go of its files.
pub(super) fn is_dying(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_none_or(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}
