//! A client's session: its login, its statements and its transactions.

pub mod batch;
mod former_ids;
pub mod functions;
mod id;
pub mod late_errors;
pub mod statement;
pub mod strong_reads;
pub mod transaction;
pub mod visibility;
pub mod work;

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use synod_postgres_shared::{Door, Lsn, Slot, probe};

use crate::ffi::{process, roles, server};
use crate::refusal::{Refusal, SqlState};
use crate::{gate, spinning, store, turns};

const PROMOTION_POLL: Duration = Duration::from_millis(2);

thread_local! {
    /// The door by which the session came in. A process that serves no client has none.
    static DOOR: Cell<Option<Door>> = const { Cell::new(None) };
    static HAS_RECEIVED: Cell<bool> = const { Cell::new(false) };
    static IS_FROM_READER_PORT: Cell<bool> = const { Cell::new(false) };
    static SLOT: Cell<Option<&'static Slot>> = const { Cell::new(None) };
}

/// Lets in a client who has proved to be the role with the OID `role`, unless the member is recovering.
///
/// A standby that has restarted shows older rows than it did before. So the door stays closed until it has caught up.
pub fn admit(role: u32) -> Result<(), Refusal> {
    gate::prove()?;
    if !HAS_RECEIVED.get() {
        return Err(Refusal::unfit("it reads from its clients in an unknown way"));
    }
    let door = store::memory().door();
    if door == Door::Closed {
        let why = "this member is still recovering; try again, or use another member";
        return Err(Refusal::fatal(SqlState::CANNOT_CONNECT_NOW, why));
    }
    // The router sends writers here from the moment that the lease is granted.
    while door == Door::Primary && server::is_in_recovery() {
        store::vanish_if_over();
        server::handle_interrupts();
        std::thread::sleep(PROMOTION_POLL);
    }
    if IS_FROM_READER_PORT.get() {
        server::ask_for_strong_reads();
    } else {
        roles::note_own(role);
    }
    DOOR.set(Some(door));
    own_slot().enter_by(door);
    own_slot().occupy(std::process::id(), role);
    Ok(())
}

/// Counts a wrong name or password. A delay would keep the process's connection from those who know theirs.
pub fn deny() {
    store::memory().denied_logins.fetch_add(1, SeqCst);
}

/// Whether the bytes that have come begin with the router's request for strong reads, which the server must not see.
pub fn take_mark(first: u8) -> bool {
    let is_mark = !HAS_RECEIVED.get() && first == probe::STRONG_READS && !IS_FROM_READER_PORT.replace(true);
    if is_mark {
        strong_reads::before_login();
    }
    is_mark
}

/// Bytes have come from the client, and the server has not seen them yet.
pub fn after_receiving() {
    HAS_RECEIVED.set(true);
    begin_work();
    gate::note_receiving();
    visibility::wait_for_commits(store::memory().proposed());
    turns::take();
}

/// A primary that is about to hand over ends a session rather than let it begin a transaction. The server looks for that
/// signal before it runs what it has read.
fn begin_work() {
    let Some(slot) = SLOT.get() else { return };
    if slot.is_at_work.swap(1, SeqCst) == 0
        && store::memory().is_last_call()
        && server::is_between_transactions()
    {
        process::terminate(std::process::id());
    }
}

/// A statement is about to run. In a pipeline it may have been received before the last answer left. Can raise an error.
pub fn before_executing() {
    SLOT.get().inspect(|slot| slot.is_at_work.store(1, SeqCst));
    strong_reads::heed_cancel();
}

/// A message goes to the client.
pub fn note_message(kind: u8, body: &[u8]) {
    batch::note_message(kind);
    if kind == b'C' {
        work::note_answer(body);
    }
}

/// The server is ready for the client's next request.
pub fn end_request() {
    id::end_request();
    // Nothing takes effect while the client is silent, so a lookup may abort what is open.
    former_ids::settle(true);
    late_errors::end_request();
}

/// All that the session had to say has left.
pub fn after_answering() {
    spinning::note_answer(server::is_in_transaction() && server::has_xid());
    let Some(slot) = SLOT.get() else { return };
    slot.answering.set(Lsn(0));
    slot.is_at_work.store((!server::is_between_transactions()).into(), SeqCst);
}

/// The end of a router's [`probe`].
pub fn answer_probe() -> Refusal {
    match store::memory().door() {
        Door::Primary if !store::memory().is_last_call() => {
            Refusal::fatal(SqlState(probe::IS_PRIMARY), "this member is the primary")
        }
        Door::Replica(_) => Refusal::fatal(SqlState(probe::IS_REPLICA), "this member is a replica"),
        _ => Refusal::fatal(SqlState(probe::IS_NEITHER), "this member takes no new sessions"),
    }
}

/// Whether the session was opened on a replica that has since been promoted, or has stopped serving. It is then closed, so
/// that it never turns silently into one on a primary, and never shows rows that the member no longer vouches for.
pub fn has_outlived_its_role() -> bool {
    DOOR.get().is_some_and(|door| door != store::memory().door())
}

/// This process's slot, if it has needed one.
pub fn slot() -> Option<&'static Slot> {
    SLOT.get()
}

fn own_slot() -> &'static Slot {
    SLOT.get().unwrap_or_else(|| {
        let slot = store::memory().take_slot(server::process_index());
        SLOT.set(Some(slot));
        server::call_at_exit();
        slot
    })
}

/// The process is exiting, and will commit nothing more under an ID.
pub fn leave() {
    turns::give_back();
    if let Some(slot) = SLOT.get() {
        slot.pid.store(0, SeqCst);
        slot.is_at_work.store(0, SeqCst);
        slot.answering.set(Lsn(0));
    }
    id::release();
    former_ids::settle(false);
}
