//! What ties a server to the store that has started it.

use std::fs::{self, File, TryLockError};
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use synod_postgres_shared::{Inheritance, Mapping};

use super::account::pass_on;
use super::{Programs, RunFolder};
use crate::Error;

const POLL: Duration = Duration::from_millis(5);
/// A server that was told to quit gets this long to do so, and to remove its shared memory. Then it is killed.
const GRACE: Duration = Duration::from_secs(1);
/// A process that outlasts SIGKILL by this much is stuck in the kernel.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// Proof that no server runs in a member's folder. The next server inherits it, and holds it until its last process is gone.
pub struct Lock(File);

impl Lock {
    /// Waits until nothing is left of the last server, and kills what does not go by itself.
    pub fn take(path: &Path) -> Result<Self, Error> {
        let (file, began) = (File::create(path)?, Instant::now());
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self(file)),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(TryLockError::WouldBlock) if began.elapsed() > GIVE_UP_AFTER => {
                    return Err(Error::Refused(format!(
                        "a process that holds {} does not end",
                        path.display()
                    )));
                }
                Err(TryLockError::WouldBlock) if began.elapsed() > GRACE => kill_holders(&file)?,
                Err(TryLockError::WouldBlock) => {}
            }
            std::thread::sleep(POLL);
        }
    }
}

/// Kills the server processes that have `lock` open. Only those that a store of this member has started can have.
fn kill_holders(lock: &File) -> io::Result<()> {
    let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    let wanted = identity(lock.metadata()?);
    for process in fs::read_dir("/proc")?.flatten() {
        let Some(pid) = process.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?))
        else {
            continue;
        };
        let mut files = fs::read_dir(process.path().join("fd")).into_iter().flatten().flatten();
        if fs::read(process.path().join("comm")).is_ok_and(|name| name == b"postgres\n")
            && files.any(|file| fs::metadata(file.path()).is_ok_and(|it| identity(it) == wanted))
        {
            let _ = kill_process(pid, Signal::KILL);
        }
    }
    Ok(())
}

/// The store's ends of what a server inherits.
pub struct Link {
    pub memory: Mapping,
    /// The server's waiting processes exit once this is closed.
    _lifeline: PipeWriter,
}

/// The server's ends. The store must close them once the server has started.
pub struct ServerEnds {
    _held: (OwnedFd, PipeReader, Lock),
}

impl Link {
    /// Has the server that `command` starts load the library, and after it `other_libraries`.
    pub fn attach(
        command: &mut Command,
        programs: &Programs,
        run: &RunFolder,
        lock: Lock,
        other_libraries: &str,
    ) -> io::Result<(Self, ServerEnds)> {
        let ((memory, file), (reader, writer)) = (Mapping::create()?, io::pipe()?);
        let inheritance = Inheritance {
            memory: file.as_raw_fd(),
            lifeline: reader.as_raw_fd(),
            lock: lock.0.as_raw_fd(),
            folder: run.folder().descriptor(),
        };
        pass_on(command, [inheritance.memory, inheritance.lifeline, inheritance.lock]);
        let mut preload = Inheritance::path_of(programs.library.as_raw_fd()).into_os_string();
        preload.extend(
            std::env::var_os("LD_PRELOAD").iter().flat_map(|others| [":".as_ref(), others.as_os_str()]),
        );
        command.env(Inheritance::VARIABLE, inheritance.encode()).env("LD_PRELOAD", preload);
        let libraries = format!("{},{other_libraries}", Inheritance::LIBRARY);
        command.arg(format!("--shared_preload_libraries={}", libraries.trim_end_matches(',')));
        Ok((Self { memory, _lifeline: writer }, ServerEnds { _held: (file, reader, lock) }))
    }
}
