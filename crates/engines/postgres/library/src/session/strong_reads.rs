//! Strong reads on a replica.
//!
//! The server gets a client's bytes only once a majority has confirmed a position since they arrived, and replay has reached it.
//! Until then they stay in the socket. So the server can handle signals meanwhile, and end a session that holds replay up.

use std::cell::Cell;
use std::time::{Duration, Instant};

use synod_postgres_shared::Door;

use super::DOOR;
use crate::ffi::{process, roles, server, snapshot};
use crate::store::{self, Confirmation};

/// A session is ended if it has waited for this long. Its client can then try another member.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// Bytes that were in the socket before a confirmation began.
#[derive(Clone, Copy)]
struct Arrival {
    bytes: usize,
    confirmation: Confirmation,
    at: Instant,
    /// Whether a cancel was waiting then, which cannot have been meant for them.
    had_cancel: bool,
}

thread_local! {
    static UNREAD: Cell<Option<Arrival>> = const { Cell::new(None) };
    /// The first request may come together with the password. And more may follow a `COMMIT` that ends a lasting snapshot.
    static HAS_UNCONFIRMED_BYTES: Cell<bool> = const { Cell::new(true) };
    /// Whether the replica had caught up as it began to check the login.
    static HAS_FRESH_LOGIN: Cell<bool> = const { Cell::new(false) };
    /// Whether the request was cancelled while it waited. The server drops a cancel that comes before it has read a request.
    static IS_CANCELLED: Cell<bool> = const { Cell::new(false) };
}

impl Arrival {
    fn of(bytes: usize) -> Self {
        let confirmation = Confirmation::next();
        confirmation.request();
        Self { bytes, confirmation, at: Instant::now(), had_cancel: server::has_cancel() }
    }

    /// Waits for a moment at most. Gives `None` if it has waited in vain, and has told the session to end.
    fn is_confirmed(self) -> Option<bool> {
        if self.confirmation.comes_soon() {
            return Some(true);
        }
        store::vanish_if_over();
        if self.at.elapsed() > LONGEST_WAIT || super::has_outlived_its_role() {
            process::terminate(std::process::id());
            return None;
        }
        Some(false)
    }
}

/// Whether this is a session on a replica that has asked for them.
pub fn are_on() -> bool {
    matches!(DOOR.get(), Some(Door::Replica(_))) && server::wants_strong_reads()
}

/// These `bytes` of a login have come, and the server has not parsed its options yet.
pub fn before_options(bytes: &[u8]) {
    if asks_for_them(bytes) {
        before_login();
    }
}

/// Whether a login has the option in a usual spelling. If it has another, it is checked [afterwards](roles::refuse_stale_login).
fn asks_for_them(login: &[u8]) -> bool {
    let text = String::from_utf8_lossy(login).to_ascii_lowercase().replace('-', "_").replace('\0', "=");
    let value = text.rsplit_once("synod.strong_reads=").map(|(_, rest)| rest);
    value.is_some_and(|it| ["on", "t", "y", "1"].iter().any(|start| it.starts_with(start)))
}

/// They are asked for, and the server has not looked up the client's role, password or database yet.
pub fn before_login() {
    if matches!(store::memory().door(), Door::Replica(_)) && !HAS_FRESH_LOGIN.replace(true) {
        // Replay does not know of this process yet, and so cannot be waiting for it.
        catch_up(|| {});
    }
}

/// The server is ready for a request. Can raise an error.
pub fn before_request() {
    IS_CANCELLED.set(false);
    if are_on() {
        snapshot::close_finished_query();
    }
    before_statement();
}

/// The server may go on to a statement that it has read already. Can raise an error.
pub fn before_statement() {
    if HAS_UNCONFIRMED_BYTES.get() && are_on() && !server::has_lasting_snapshot() {
        // Replay drops a database only once every session has handled a signal.
        catch_up(server::handle_interrupts);
        server::handle_interrupts();
        roles::refuse_stale_login(HAS_FRESH_LOGIN.get());
        HAS_UNCONFIRMED_BYTES.set(false);
    }
}

/// The server has taken the request up: it has parsed a statement, begins one, or has a further row of one. Can raise an error.
pub fn heed_cancel() {
    if IS_CANCELLED.take() {
        server::cancel();
    }
}

/// Returns once the replica shows every commit so far, or the session has been told to end.
fn catch_up(meanwhile: impl Fn()) {
    let now = Arrival::of(0);
    while now.is_confirmed() == Some(false) {
        meanwhile();
    }
}

/// Has the server `read` at most so many of the bytes that are `in_socket`. Gives `None` if it must ask again.
pub fn receive(in_socket: impl FnOnce() -> usize, read: impl FnOnce(usize) -> isize) -> Option<isize> {
    // The transaction shows no later commit anyway, and replay may be waiting for its end.
    if server::has_lasting_snapshot() {
        UNREAD.set(None);
        HAS_UNCONFIRMED_BYTES.set(true);
        return Some(read(usize::MAX));
    }
    let mut unread = UNREAD.get().filter(|it| it.bytes > 0).unwrap_or_else(|| Arrival::of(in_socket()));
    let is_confirmed = snapshot::let_replay_pass(|| unread.is_confirmed());
    IS_CANCELLED.set(IS_CANCELLED.get() || (server::has_cancel() && !unread.had_cancel));
    let read = (is_confirmed == Some(true)).then(|| read(unread.bytes));
    unread.bytes -= read.unwrap_or(0).max(0) as usize;
    UNREAD.set(Some(unread));
    read
}
