//! The server's table of functions for talking to a client. The gate takes its place, and calls the original.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;

use super::pg;
use crate::gate;

/// Whether the client could be written to.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Status(c_int);

impl Status {
    pub const OK: Self = Self(0);
    pub const FAILED: Self = Self(libc::EOF);

    /// The worse of the two.
    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

static ORIGINAL: OnceLock<pg::PQcommMethods> = OnceLock::new();

static GATED: pg::PQcommMethods = pg::PQcommMethods {
    comm_reset: Some(on_reset),
    flush: Some(on_flush),
    flush_if_writable: Some(on_flush_if_writable),
    is_send_pending: Some(on_is_send_pending),
    putmessage: Some(on_put),
    putmessage_noblock: Some(on_put_without_blocking),
};

pub(super) fn install() {
    // SAFETY: the server's table is static, and so is ours.
    unsafe {
        ORIGINAL.get_or_init(|| *pg::PqCommMethods);
        pg::PqCommMethods = &GATED;
    }
}

/// Calls a function of the original table.
macro_rules! original {
    ($name:ident($($argument:expr),*)) => {{
        let function = ORIGINAL.get().and_then(|table| table.$name).expect("the server's table is complete");
        // SAFETY: it is called as the server would call it, and any pointer comes with its length.
        unsafe { function($($argument),*) }
    }};
}

/// Adds a message to the socket's buffer, from where it can leave at any moment.
pub fn put(kind: u8, body: &[u8]) -> Status {
    let (start, length) = (body.as_ptr().cast(), body.len());
    Status(original!(putmessage(kind as c_char, start, length)))
}

/// Makes every read and write of the client's socket fail from now on, also one that waits.
pub fn shut() {
    // SAFETY: a process has a port only with a client, and the descriptor stays open.
    unsafe { pg::MyProcPort.as_ref().map(|port| libc::shutdown(port.sock, libc::SHUT_RDWR)) };
}

/// Has the server send an empty message in the way that it sends all others.
pub fn send_through_server(kind: u8) {
    // SAFETY: it only calls the current table.
    unsafe { pg::pq_putemptymessage(kind as c_char) }
}

unsafe extern "C" fn on_put(kind: c_char, body: *const c_char, length: usize) -> c_int {
    // SAFETY: the server passes that many bytes. An empty body may be a null pointer.
    let body = if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(body.cast(), length) } };
    gate::put(kind as u8, body).0
}

/// Only WAL senders use this. They read from `pg_wal`, which holds only what is chosen.
unsafe extern "C" fn on_put_without_blocking(kind: c_char, body: *const c_char, length: usize) {
    gate::pass(|| original!(putmessage_noblock(kind, body, length)));
}

extern "C" fn on_flush() -> c_int {
    gate::release(|| Status(original!(flush()))).0
}

extern "C" fn on_flush_if_writable() -> c_int {
    gate::release(|| Status(original!(flush_if_writable()))).0
}

extern "C" fn on_is_send_pending() -> bool {
    gate::holds_messages() || original!(is_send_pending())
}

extern "C" fn on_reset() {
    gate::recover_from_error();
    original!(comm_reset());
}
