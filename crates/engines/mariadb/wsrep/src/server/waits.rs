//! Asks the server's own detector of deadlocks whom the appliers, and a session that changes the schema, are waiting for.
//!
//! That covers every metadata lock, and every table that must be closed first. No SQL shows it, and the state that a thread
//! shows need not say that it waits.

use std::ffi::{CStr, c_int};
use std::sync::{Mutex, MutexGuard, OnceLock};

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{CONTEXT_BYTES, KEY_NAMES, TICKET_CONTEXT_WORD};
use crate::sys::structures::{Visitor, VisitorMethods};
use crate::sys::symbols::symbols;

/// `MDL_wait::TIMEOUT`, for which the waiter raises 1205.
const TIMED_OUT: c_int = 3;

/// Where a session has its `MDL_context`, in bytes.
static CONTEXT: OnceLock<usize> = OnceLock::new();
/// Each thread stays here only for as long as it lives.
static WATCHED: Mutex<Vec<Watched>> = Mutex::new(Vec::new());

struct Watched {
    thread: usize,
    connection: u64,
    socket: Option<c_int>,
}

fn watched() -> MutexGuard<'static, Vec<Watched>> {
    WATCHED.lock().expect("a panic ends the process")
}

/// The current thread is an applier, or has logged a schema change. It must call [`unwatch`] before its session ends.
pub(crate) fn watch(thread: &Thread, is_session: bool) {
    let socket = is_session.then(|| thread.network()).flatten().map(|it| it.socket);
    watched().push(Watched { thread: thread.0 as usize, connection: thread.connection(), socket });
}

pub(crate) fn unwatch(thread: &Thread) {
    watched().retain(|it| it.thread != thread.0 as usize);
}

/// Finds the context of the current thread, which has a table open.
pub(crate) fn find_context(thread: &Thread) {
    unsafe extern "C" fn visit(ticket: Opaque, thread: Opaque, _is_granted: bool) -> c_int {
        // SAFETY: the server keeps the ticket alive, which has more words than this. The word is not followed.
        let offset =
            unsafe { ticket.cast::<usize>().add(TICKET_CONTEXT_WORD).read() }.wrapping_sub(thread as usize);
        if offset < CONTEXT_BYTES {
            let _ = CONTEXT.set(offset);
        }
        0
    }
    // SAFETY: the server only passes the second argument on.
    unsafe { (symbols().each_metadata_lock)(visit, thread.0) };
}

/// The thread's `MDL_context`.
pub(crate) fn context_of(thread: &Thread) -> Opaque {
    thread.0.wrapping_byte_add(*CONTEXT.get().expect("each start finds it"))
}

/// Checks that waits can be seen. Call it after [`prove_progress`](crate::prove_progress).
pub fn prove_waits() -> Result<(), String> {
    CONTEXT.get().map(drop).ok_or_else(|| "a session's metadata locks are not where they are expected".into())
}

/// The server has shown all edges of a node before it enters another, so the search can stop there.
unsafe extern "C" fn enter_node(visitor: &mut Visitor, context: Opaque) -> bool {
    if context == visitor.waiter && visitor.ends_wait {
        // SAFETY: a context begins with its `MDL_wait`. The server holds the lock that keeps it in this same wait, as it does
        // when it picks the victim of a deadlock. A wait that has just been granted is left alone.
        unsafe { (symbols().end_wait)(context, TIMED_OUT) };
    }
    context != visitor.waiter || !visitor.blockers.is_empty()
}

unsafe extern "C" fn leave_node(_: &mut Visitor, _: Opaque) {}

unsafe extern "C" fn inspect_edge(visitor: &mut Visitor, context: Opaque) -> bool {
    // SAFETY: every context is a session's, and that lives while the server shows its lock.
    let blocker = CONTEXT.get().map(|&offset| unsafe { Thread::new(context.byte_sub(offset)) }.connection());
    visitor.blockers.extend(blocker);
    false
}

impl Watched {
    fn visit(&self, ends_wait: bool) -> Vec<u64> {
        let Some(offset) = CONTEXT.get() else { return Vec::new() };
        let (methods, waiter) =
            (&VisitorMethods { enter_node, leave_node, inspect_edge }, (self.thread + offset) as Opaque);
        let mut visitor = Visitor { methods, _count: 0, waiter, ends_wait, blockers: Vec::new() };
        // SAFETY: the thread lives while it is listed, and any thread may search from any context.
        unsafe { (symbols().visit_waits)(waiter, (&raw mut visitor).cast()) };
        visitor.blockers
    }
}

/// The connections of the appliers, and of a session that changes the schema. With each come those whose metadata locks or
/// open tables it is waiting for.
pub fn waits() -> Vec<(u64, Vec<u64>)> {
    watched().iter().map(|it| (it.connection, it.visit(false))).collect()
}

/// Whether the table of this database and name holds accounts, stored programs or plugins.
pub(crate) fn is_system_table((database, name): (&[u8], &[u8])) -> bool {
    database == b"mysql"
        && (name.ends_with(b"_priv")
            || matches!(
                name,
                b"db" | b"event" | b"func" | b"plugin" | b"proc" | b"roles_mapping" | b"servers"
            ))
}

/// The connections that have a metadata lock on a table of accounts, stored programs or plugins.
pub fn holders_of_system_tables() -> Vec<u64> {
    unsafe extern "C" fn visit(ticket: Opaque, holders: Opaque, is_granted: bool) -> c_int {
        // SAFETY: the ticket, its key and its session live while the server shows it. `holders` is the list below.
        unsafe {
            let names = (symbols().lock_key)(ticket).add(KEY_NAMES);
            let database = CStr::from_ptr(names).to_bytes();
            let name = CStr::from_ptr(names.add(database.len() + 1)).to_bytes();
            if is_granted
                && is_system_table((database, name))
                && let Some(&offset) = CONTEXT.get()
            {
                let context = ticket.cast::<Opaque>().add(TICKET_CONTEXT_WORD).read();
                (*holders.cast::<Vec<u64>>()).push(Thread::new(context.byte_sub(offset)).connection());
            }
        }
        0
    }
    let mut holders = Vec::new();
    // SAFETY: the server only passes the second argument on.
    unsafe { (symbols().each_metadata_lock)(visit, (&raw mut holders).cast()) };
    holders
}

/// Fails such a wait of that connection's schema change, as `lock_wait_timeout` would.
pub fn time_out_wait(connection: u64) {
    watched().iter().filter(|it| it.connection == connection).for_each(|it| drop(it.visit(true)));
}

/// Makes it seem to that connection's schema change that its client has hung up.
pub fn hang_up(connection: u64) {
    for socket in watched().iter().filter(|it| it.connection == connection).filter_map(|it| it.socket) {
        // SAFETY: the socket is open while its session is listed.
        unsafe { libc::shutdown(socket, libc::SHUT_RDWR) };
    }
}
