//! Holds a session's messages until all that they could reveal is chosen.
//!
//! Every message to a client passes here, so no setting, cancel or kind of statement gets around it. Commits themselves wait
//! for nothing, and so their locks are gone before the wait for the log begins.

mod debt;
mod freshness;

use std::cell::Cell;
use std::mem::ManuallyDrop;

use synod_postgres_shared::Lsn;

use self::debt::Debt;
use crate::ffi::socket::{self, Status};
use crate::ffi::{process, server};
use crate::refusal::Refusal;
use crate::session::visibility;
use crate::{planted, session, store, turns};

/// A long result waits for the log each time that this much has gathered.
const MOST_HELD_BYTES: usize = 1 << 20;

/// No message of the protocol has this kind.
const PROBE: u8 = b'?';

thread_local! {
    /// Each message is its kind, its length and its body. The buffer is taken out while it is worked on. So the signal
    /// handler that reports a crash finds none, and its message is dropped, as in a stock server that is busy sending.
    /// It has no destructor, since that handler can still run after `exit` has called those.
    static HELD: ManuallyDrop<Cell<Option<Vec<u8>>>> = const { ManuallyDrop::new(Cell::new(Some(Vec::new()))) };
    static DEBT: Cell<Debt> = const { Cell::new(Debt::NONE) };
    static IS_PASSING: Cell<bool> = const { Cell::new(false) };
    static HAS_SEEN_PROBE: Cell<bool> = const { Cell::new(false) };
}

fn take_held() -> Option<Vec<u8>> {
    HELD.with(|it| it.take())
}

fn set_held(held: Option<Vec<u8>>) {
    HELD.with(|it| it.set(held));
}

/// Has the server send a message, and fails unless that arrives here. Another extension could have taken the gate's place.
pub fn prove() -> Result<(), Refusal> {
    socket::send_through_server(PROBE);
    HAS_SEEN_PROBE.take().then_some(()).ok_or_else(|| Refusal::unfit("its messages bypass the gate"))
}

/// Bytes have come from the client.
pub fn note_receiving() {
    DEBT.set(DEBT.get().after_receiving());
}

/// The session's transaction has ended, with a commit record that ends at `commit`, or with other effects, or with none.
pub fn note_transaction(commit: Option<Lsn>, has_effects: bool) {
    let debt = DEBT.get();
    DEBT.set(commit.map_or(debt.after_transaction(has_effects), |lsn| debt.after_commit(lsn)));
}

/// The running statement has only waited, and is about to fail for lack of time. That must be told even without a majority.
pub fn excuse_error() {
    DEBT.set(DEBT.get().before_timeout());
}

/// Takes a message for the client.
pub fn put(kind: u8, body: &[u8]) -> Status {
    if kind == PROBE {
        HAS_SEEN_PROBE.set(true);
        return Status::OK;
    }
    if IS_PASSING.take() {
        return socket::put(kind, body);
    }
    session::note_message(kind, body);
    match kind {
        b'Z' => {
            session::end_request();
            session::strong_reads::before_request();
        }
        b'C' => session::strong_reads::before_statement(),
        b'D' => session::strong_reads::heed_cancel(),
        b'E' => visibility::end_commit(),
        _ => {}
    }
    let corrected = if kind == b'E' { session::late_errors::corrected(body) } else { None };
    let body = corrected.as_deref().unwrap_or(body);
    let Some(mut held) = take_held() else { return Status::OK };
    DEBT.set(DEBT.get().after_message(kind, body));
    if held.len() + body.len() > MOST_HELD_BYTES && may_wait() {
        set_held(Some(held));
        return release(|| socket::put(kind, body));
    }
    held.push(kind);
    held.extend(body.len().to_ne_bytes());
    held.extend_from_slice(body);
    set_held(Some(held));
    Status::OK
}

/// Waits until the held messages may leave, hands them to the socket's buffer, and has the socket do `next`.
pub fn release(next: impl FnOnce() -> Status) -> Status {
    if !may_wait() {
        return Status::OK;
    }
    turns::give_back();
    let Some(held) = take_held() else { return Status::OK };
    // A client that goes away can end the process from inside the socket's functions.
    let mut held = ManuallyDrop::new(held);
    if !may_answer() {
        held.clear();
        set_held(Some(std::mem::take(&mut held)));
        process::terminate(std::process::id());
        return Status::FAILED;
    }
    let (mut rest, mut status) = (&held[..], Status::OK);
    while let Some((&kind, after)) = rest.split_first() {
        let (length, after) = after.split_first_chunk().expect("a length follows the kind");
        let (body, after) = after.split_at(usize::from_ne_bytes(*length));
        status = status.and(socket::put(kind, body));
        rest = after;
    }
    status = status.and(next());
    session::after_answering();
    held.clear();
    set_held(Some(std::mem::take(&mut held)));
    status
}

/// The server flushes a debugging message even from inside a write of WAL or a commit. To wait there, for the log or for a
/// client that does not read, would stop all other sessions. The next flush sends the message.
fn may_wait() -> bool {
    !server::is_in_critical_section() && !visibility::is_committing()
}

/// Lets one message through behind those that are held. The socket makes room for it in `send`, and then puts it by way of the gate.
pub fn pass(send: impl FnOnce()) {
    release(|| {
        IS_PASSING.set(true);
        send();
        assert!(!IS_PASSING.get(), "the socket has put the message");
        Status::OK
    });
}

/// Waits for as long as it takes to tell.
fn may_answer() -> bool {
    // A standby shows only what is chosen. It is asked first, since the door changes before a promotion begins.
    let is_standby = server::is_in_recovery();
    if session::has_outlived_its_role() {
        return false;
    }
    if is_standby {
        // A store that has died cannot close the door, and a frozen postmaster does not stop its sessions.
        store::vanish_if_over();
    } else if !planted::is_on("no-gate") {
        DEBT.set(DEBT.get().pay(session::slot()));
    }
    true
}

/// Whether any message is held.
pub fn holds_messages() -> bool {
    let held = take_held();
    let holds_any = held.as_ref().is_some_and(|held| !held.is_empty());
    set_held(held);
    holds_any
}

/// The server has jumped out of whatever it was doing, which may have been a release.
pub fn recover_from_error() {
    IS_PASSING.set(false);
    set_held(Some(take_held().unwrap_or_default()));
}
