//! The server as a child of the store.

use std::io::{self, BufRead, BufReader, PipeReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use synod_config::Config;
use synod_postgres_shared::Memory;
use synod_runtime::Fault;

use super::link::Link;
use super::{Lock, Programs, RunFolder, exit, tools};
use crate::Error;
use crate::folder::open_folder::OpenFolder;

/// The server's last words can still be in the pipe when it has exited.
const WAIT_FOR_LAST_WORDS: Duration = Duration::from_millis(200);

/// The replication slots and WAL senders that rebuilds and backups may need at once.
const FOR_BASE_BACKUPS: u32 = 4;

/// One run of a server, from its start as a standby until it is gone.
pub struct Server {
    pub run: RunFolder,
    pub data: OpenFolder,
    pub port: u16,
    /// The one that the configuration names.
    pub database: Option<String>,
    /// Its values of the [`tools::LIMITS`].
    pub limits: Vec<u32>,
    link: Arc<Link>,
    lock_file: PathBuf,
    /// It is cleared before the child is reaped, so no signal can go to a stranger that has got the same number.
    pid: Arc<Mutex<Option<Pid>>>,
}

impl Server {
    /// The file whose [`Lock`] is needed to run a server on the engine's folder `dir`.
    pub fn lock_file(dir: &Path) -> PathBuf {
        dir.with_extension("lock")
    }

    /// Starts the server as a standby, and calls `on_exit` when it has ended, for whatever reason.
    pub fn start(
        programs: &Programs,
        config: &Config,
        (dir, data, run, lock): (&Path, OpenFolder, RunFolder, Lock),
        adjust: &dyn Fn(&mut Command),
        on_exit: impl FnOnce(Fault) + Send + 'static,
    ) -> Result<Self, Error> {
        run.write_settings(config)?;
        let server = |first_arguments: &[&str]| {
            let mut command = programs.command("postgres");
            run.point_at(command.args(first_arguments), programs, &data);
            run.configure(&mut command, config);
            adjust(&mut command);
            command
        };
        // This also refuses a mistake in the settings.
        let other_libraries = tools::run(server(&["-C", "shared_preload_libraries"]), "")?;
        // The lock shows that no server runs here, though another process may have got the number in this file.
        data.remove("postmaster.pid")?;
        data.remove("promote")?;
        data.write("standby.signal", "", programs.account)?;

        let mut command = server(&[]);
        let configured =
            |name| tools::run(server(&["-C", name]), "").map(|it| it.trim().parse().unwrap_or(0));
        command.arg(format!(
            "--max_replication_slots={}",
            configured("max_replication_slots")? + FOR_BASE_BACKUPS
        ));
        let mut limits = tools::control_data(programs, &data)?.limits;
        for ((name, _), limit) in tools::LIMITS.iter().zip(&mut limits) {
            let configured: u32 = configured(name)?;
            if *name == "max_wal_senders" {
                *limit = FOR_BASE_BACKUPS.max(*limit);
            }
            if configured < *limit {
                tracing::warn!(
                    "`{name}` cannot be lowered to {configured}, and is {limit}: a server needs at least the value with which its WAL was written, and what base backups take"
                );
                command.arg(format!("--{name}={limit}"));
            }
            *limit = configured.max(*limit);
        }
        let (link, ends) = Link::attach(&mut command, programs, &run, lock, other_libraries.trim())?;
        let (link, pid) = (Arc::new(link), Arc::new(Mutex::new(None)));
        let (started, has_started) = mpsc::channel();
        let (for_parent, pid_for_parent) = (link.clone(), pid.clone());
        // The server is told to quit when the thread that has started it ends, so that thread stays to wait for it.
        thread::Builder::new().name("postgres".into()).spawn(move || {
            match be_parent(command, &for_parent.memory, &pid_for_parent, || drop(started.send(Ok(())))) {
                Ok(fault) => on_exit(fault),
                Err(error) => drop(started.send(Err(error))),
            }
        })?;
        has_started
            .recv()
            .expect("the thread reports")
            .map_err(|error| Error::Refused(format!("cannot start PostgreSQL: {error}")))?;
        drop(ends);
        Ok(Self {
            run,
            data,
            port: config.store.sql.port(),
            database: config.database.clone(),
            limits,
            link,
            lock_file: Self::lock_file(dir),
            pid,
        })
    }

    pub fn memory(&self) -> &Memory {
        &self.link.memory
    }

    /// Sends the postmaster a signal, if it still runs.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = *self.pid.lock() {
            let _ = kill_process(pid, signal);
        }
    }

    /// Stops it as a power cut would, and returns once all its processes are gone.
    pub fn stop(&self) -> Result<(), Error> {
        self.memory().end();
        self.signal(Signal::QUIT);
        Lock::take(&self.lock_file).map(drop)
    }
}

/// Runs the server to its end. It fails only before it has called `on_start`.
fn be_parent(
    mut command: Command,
    memory: &Memory,
    pid: &Mutex<Option<Pid>>,
    on_start: impl FnOnce(),
) -> io::Result<Fault> {
    let (messages, writer) = io::pipe()?;
    let (errors, heard_errors) = mpsc::sync_channel(1);
    thread::Builder::new().name("postgres log".into()).spawn(move || relay(messages, errors))?;
    let mut child = command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer).spawn()?;
    drop(command);
    let own = Pid::from_child(&child);
    *pid.lock() = Some(own);
    on_start();
    let wait = || waitid(WaitId::Pid(own), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
    rustix::io::retry_on_intr(wait).expect("it is our child");
    *pid.lock() = None;
    let status = child.wait().expect("it is our child");
    memory.end();
    Ok(exit::fault_of(status, memory, &heard_errors.recv_timeout(WAIT_FOR_LAST_WORDS).unwrap_or_default()))
}

/// Copies the server's messages to the store's own log. At their end it sends the last that told of a fatal error.
fn relay(messages: PipeReader, last_error: mpsc::SyncSender<String>) {
    let mut error = String::new();
    for line in BufReader::new(messages).split(b'\n').map_while(Result::ok) {
        let line = String::from_utf8_lossy(&line);
        tracing::info!("postgres: {line}");
        // Clients are turned away with such a message for as long as the server starts or stops.
        if ["FATAL: ", "PANIC: "].iter().any(|level| line.contains(level))
            && !line.contains("the database system is")
        {
            error = line.into_owned();
        }
    }
    let _ = last_error.send(error);
}
