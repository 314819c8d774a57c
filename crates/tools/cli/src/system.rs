//! What a process asks of the operating system before it does its job.

use std::fs::Permissions;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::Mode;
use rustix::process::{Resource, Signal, getrlimit, set_parent_process_death_signal, setrlimit, umask};
use synod_telemetry::logging;
use tokio::runtime::Builder;

pub use crate::termination::termination;

/// A panic is a broken invariant. A process that lived on without the thread might hold the lease
/// while doing nothing, or vouch for state that it can no longer trust; a dead one is replaced.
/// The exception is a part of a SQL statement that touches nothing shared: that costs only its session.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        // The message goes through the log queue, since a blocked pipe must not keep the process alive.
        logging::init();
        let thread = std::thread::current();
        let trace = std::backtrace::Backtrace::force_capture();
        tracing::error!("this is a bug in Synod: thread {} {panic}\n{trace}", thread.name().unwrap_or("?"));
        if !synod_sql::is_panic_contained() {
            logging::flush();
            std::process::abort();
        }
    }));
}

/// The usual soft limit of 1,024 is less than one busy store's connections.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).ok();
}

/// Every file and folder that the process creates, RocksDB's included, is then for its owner alone.
pub fn create_private_files() {
    umask(Mode::RWXG | Mode::RWXO);
}

/// Closes a data folder to other users, if it exists. That covers the files in it too, whatever modes
/// they were created or restored with.
pub fn make_private(folder: &Path) {
    let is_open = std::fs::metadata(folder).is_ok_and(|folder| folder.permissions().mode() & 0o077 != 0);
    if is_open && let Err(error) = std::fs::set_permissions(folder, Permissions::from_mode(0o700)) {
        tracing::warn!("other users may be able to read {} ({error}); chmod it to 700", folder.display());
    }
}

/// A write beyond a file size limit then fails with a message, as on a full disk, where the signal
/// would end the process without a word.
pub fn report_file_size_limit() {
    // SAFETY: ignoring a signal installs no handler, so there is no code to run at a bad moment.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Covers the time until a server listens for SIGHUP itself, to reload its certificates.
pub fn survive_hangups() {
    // SAFETY: ignoring a signal installs no handler, so there is no code to run at a bad moment.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
}

/// Asks for short turns on a core, for this thread and all that it starts. They get no more CPU by it.
///
/// Linux often wakes a thread on a busy core though others are idle, and by default lets whoever runs there
/// go on for milliseconds. If the woken thread was to poll the sockets, every client waits that long.
/// Kernels before 6.12 ignore the request.
fn shorten_time_slice() {
    const SLICE_NANOSECONDS: u64 = 300_000;
    // SAFETY: the structure is all integers, and both calls get its address and its true size.
    unsafe {
        let (mut settings, size) = (std::mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, size, 0) == 0;
        if is_known && settings.sched_policy == libc::SCHED_OTHER as u32 {
            settings.sched_runtime = SLICE_NANOSECONDS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}

/// Does a process's `job` on a runtime with that many worker threads, or one a core if that is fewer.
pub fn run(workers: usize, job: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    shorten_time_slice();
    let workers = workers.min(std::thread::available_parallelism().map_or(1, usize::from));
    let runtime =
        Builder::new_multi_thread().worker_threads(workers).thread_name("worker").enable_all().build()?;
    let outcome = runtime.block_on(job);
    // The process is about to end, and must not wait for a name lookup or a disk that hangs.
    runtime.shutdown_background();
    outcome
}

/// Has the C library ask the next name server after one second, where it would wait for five. The operator's own
/// `RES_OPTIONS` prevail.
///
/// # Safety
///
/// No other thread may be reading the environment.
pub unsafe fn hurry_name_lookups() {
    let options = format!("timeout:1 {}", std::env::var("RES_OPTIONS").unwrap_or_default());
    // SAFETY: the caller has promised it.
    unsafe { std::env::set_var("RES_OPTIONS", options) };
}

/// Has the child that `command` starts killed when the calling thread ends.
pub fn die_with_parent(command: &mut Command) {
    // SAFETY: it is one system call, which may be made between fork and exec.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}

/// Replaces this process with a new run of the same command, unless it has been told to stop. It returns only if that fails.
pub fn restart() -> io::Error {
    if crate::termination::stop_listening() {
        exit(0);
    }
    logging::flush();
    match std::env::current_exe() {
        Ok(program) => Command::new(program).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    }
}

/// Ends the process without running C++ destructors, which would pull RocksDB's locks from under its
/// threads. Nothing is lost by that: whatever must survive has to survive `kill -9` too.
pub fn exit(status: i32) -> ! {
    io::stdout().flush().ok();
    logging::flush();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}
