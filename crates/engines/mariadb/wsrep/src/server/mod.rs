//! Calls to the server as a whole, and to its appliers.

pub(crate) mod cache;
pub(crate) mod command;
pub(crate) mod fields;
pub(crate) mod halves;
pub(crate) mod network;
pub(crate) mod overrides;
pub(crate) mod provider;
pub(crate) mod search;
mod signals;
pub(crate) mod sql;
pub(crate) mod step;
pub(crate) mod thread;
pub(crate) mod variable;
pub(crate) mod waits;

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::{null, null_mut};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};

use crate::sys::abi::{self, Buffer, Handle, Opaque, Placement, View, ViewMember};
use crate::sys::process::exit;
use crate::sys::symbols::symbols;
use crate::{Flags, Gtid};

/// Whether the server has shown that the function which we take for InnoDB's way to a snapshot is that. Until then we
/// never call it.
pub(crate) static ARE_SNAPSHOTS_PROVEN: AtomicBool = AtomicBool::new(false);

/// The server that has loaded this library.
#[derive(Clone)]
pub struct Server(abi::Setup);

// SAFETY: of the setup, only the callbacks and their context are used after `init`. Those are made to be called
// from any thread.
unsafe impl Send for Server {}
// SAFETY: as above.
unsafe impl Sync for Server {}

impl Server {
    /// The server's name in its views, and the name of its group. It must never change: when the group's does,
    /// the server erases its stored position before it writes it again.
    pub(crate) const ID: [u8; 16] = *b"Synod commit log";
    /// The origin of all that is applied.
    const PEER: [u8; 16] = *b"Synod's primary ";

    /// Call it on the server's first thread.
    pub(crate) fn new(setup: abi::Setup) -> Self {
        // SAFETY: the kernel writes one integer there.
        unsafe { libc::prctl(libc::PR_GET_PDEATHSIG, PARENT_DEATH_SIGNAL.as_ptr()) };
        Self(setup)
    }

    pub(crate) fn gtid_at(seqno: u64) -> abi::Gtid {
        Gtid { uuid: Self::ID, seqno }.into()
    }

    /// Its release, such as `10.11.19`.
    pub fn release(&self) -> String {
        // SAFETY: the variable is a C string that lives as long as the process.
        let version = unsafe { std::ffi::CStr::from_ptr(symbols().server_version.as_ptr().cast()) };
        version.to_string_lossy().split('-').next().unwrap_or_default().into()
    }

    /// Whether it has opened its tables and run its `init_file`.
    pub fn has_started(&self) -> bool {
        symbols().mysqld_server_started.load(SeqCst) != 0
    }

    /// Whether it has been told to shut down.
    pub fn is_shutting_down(&self) -> bool {
        symbols().abort_loop.load(SeqCst) != 0
    }

    /// No [statement](crate::Thread::statement) that has begun has so high a number, and no later one has a lower.
    pub fn next_statement(&self) -> u64 {
        symbols().global_query_id.load(SeqCst)
    }

    /// The same for [connections](crate::Thread::connection), until their numbers start over at 2^32.
    pub fn next_connection(&self) -> u64 {
        symbols().global_thread_id.load(SeqCst) + 1
    }

    /// Has connections and statements numbered from there on. Call it while the library loads, when no other thread takes numbers.
    pub fn number_from(&self, connection: u32, statement: u64) {
        symbols().global_thread_id.store(connection.into(), SeqCst);
        symbols().global_query_id.store(statement, SeqCst);
    }

    /// Has each `UUID_SHORT()` begin with `series` in place of the `server_id`. Call it before any client is served.
    pub fn set_short_uuid_series(&self, series: u8) {
        let next = symbols().uuid_value;
        next.store(u64::from(series) << 56 | next.load(SeqCst) & u64::MAX >> 8, SeqCst);
    }

    /// Whether it has a database of this name.
    pub fn has_database(&self, name: &[u8]) -> bool {
        // SAFETY: the name is a C string.
        std::ffi::CString::new(name).is_ok_and(|name| !unsafe { (symbols().lacks_database)(name.as_ptr()) })
    }

    /// Sets `@@read_only`. Unlike `SET GLOBAL`, this waits for no statement and no lock.
    pub fn set_read_only(&self, is_read_only: bool) {
        symbols().read_only.store(is_read_only.into(), SeqCst);
        symbols().opt_readonly.store(is_read_only.into(), SeqCst);
    }

    /// Sets `wsrep_cluster_status`, by which Galera's proxies know a good node. The server only shows it.
    pub fn show_majority(&self, has_majority: bool) {
        let status = if has_majority { c"Primary" } else { c"non-Primary" };
        symbols().wsrep_cluster_status.store(status.as_ptr().cast_mut(), SeqCst);
    }

    /// Lets clients read tables, which until now they could not. Call it after [`Applier::join`].
    pub fn set_ready(&self) {
        assert!(ARE_SNAPSHOTS_PROVEN.load(SeqCst), "snapshots must be guarded before anybody reads");
        // SAFETY: the callback gets the context that came with it.
        assert_eq!(unsafe { (self.0.synced)(self.0.context) }, 0, "the server refused to become ready");
    }

    fn view(&self, seqno: u64, is_member: bool) -> View {
        View {
            state: Self::gtid_at(seqno),
            number: if is_member { 1 } else { -1 },
            status: (!is_member).into(),
            capabilities: abi::CAPABILITIES,
            own_index: if is_member { 0 } else { -1 },
            members: is_member.into(),
            protocol: self.0.protocol,
            first_member: ViewMember { id: Self::ID, name: [0; 32], address: [0; 256] },
        }
    }
}

/// One of the server's applier threads, lent to [`Provider::run_applier`](crate::Provider::run_applier).
pub struct Applier {
    server: Server,
    context: Opaque,
}

impl Applier {
    pub(crate) fn new(server: Server, context: Opaque) -> Self {
        Self { server, context }
    }

    /// Tells the server that it has joined its group at `seqno`, and returns once it has opened InnoDB. The first
    /// applier must do so before anything is applied. The first time that a data directory hears of this group,
    /// the server stores `seqno` under the group's name, in place of the [`Gtid`] that it had.
    pub fn join(&self, seqno: u64) {
        let (setup, view) = (&self.server.0, self.server.view(seqno, true));
        // SAFETY: the callback gets the context that came with it, and a view with one member.
        assert_eq!(unsafe { (setup.connected)(setup.context, &view) }, 0, "the server refused to connect");
        self.show(&view);
    }

    /// Its session.
    pub fn thread(&self) -> thread::Thread {
        thread::Thread::current()
    }

    /// Tells the server that it has left its group, which it waits for when it shuts down.
    pub fn leave(&self, seqno: u64) {
        self.show(&self.server.view(seqno, false));
    }

    /// Applies and commits `events`, and returns whether that worked. The server enters and leaves the commit
    /// order from within this call.
    #[must_use]
    pub fn apply(&self, gtid: Gtid, flags: Flags, events: &[u8]) -> bool {
        let transaction = gtid.seqno;
        let placement =
            Placement { gtid: gtid.into(), origin: Server::PEER, transaction, connection: 1, depends_on: -1 };
        let handle = Handle { transaction, state: null_mut() };
        let events = Buffer { start: events.as_ptr(), length: events.len() };
        // The server sets this when it wants fewer appliers. All of them stay until it is restarted.
        let mut should_exit = false;
        // SAFETY: this is the thread that the context belongs to, and all arguments outlive the call.
        unsafe {
            (self.server.0.apply)(self.context, &handle, flags.0, &events, &placement, &mut should_exit) == 0
        }
    }

    fn show(&self, view: &View) {
        let setup = &self.server.0;
        // SAFETY: the callback gets its own context and this thread's.
        let status = unsafe { (setup.view)(setup.context, self.context, view, null(), 0) };
        if status != 0 {
            // Its start has failed meanwhile, for a wrong setting perhaps, and it has said why.
            exit(1);
        }
    }
}

/// Has `last` called when the server exits by itself, after it has closed its files. [`exit`] does not call it.
pub fn at_exit(last: extern "C" fn()) {
    // SAFETY: the library is preloaded, so the function lasts as long as the process.
    assert_eq!(unsafe { libc::atexit(last) }, 0, "there is room for one more handler");
}

/// Has the current thread, whenever it wakes, wait for a core instead of taking one from a running thread. Its share of
/// the processor stays the same. If the kernel refuses, that only costs time.
pub fn never_preempt() {
    // SAFETY: the parameters are plain data, which the kernel only reads.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

/// How often the kernel's current thread has gone to sleep. To lose its core does not count.
pub fn count_sleeps() -> i64 {
    // SAFETY: the structure is plain data, which the kernel fills in.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nvcsw
    }
}

/// The signal that the process is to get when its parent ends, or 0. Only the first thread has it.
static PARENT_DEATH_SIGNAL: AtomicI32 = AtomicI32::new(0);

/// Runs `command` in place of the server, under the same process ID. To the server's files and clients that is
/// a crash. It returns only if it fails.
pub fn replace_process(command: &mut Command) -> io::Error {
    // SAFETY: these calls only change flags of the process, and the set is initialised before it is read.
    unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, PARENT_DEATH_SIGNAL.load(SeqCst) as libc::c_ulong);
        // The new program would otherwise inherit the server's sockets and file locks, and the signals that it
        // blocks, SIGTERM among them.
        libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC as i32);
        let mut none = std::mem::zeroed();
        libc::sigemptyset(&mut none);
        libc::pthread_sigmask(libc::SIG_SETMASK, &none, null_mut());
    }
    command.exec()
}
