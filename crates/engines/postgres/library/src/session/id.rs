//! The transaction ID that a client has asked for.
//!
//! An ID belongs to the open transaction, or else to the next one that is more than a read. When that transaction ends, the
//! ID is spent. If it ends without a commit, and the same request goes on to commit something else, that commit is named
//! as the ID's [sequel](TxnId::sequel). The ID then reads `unclear`, so that no client takes the request for undone.

use std::cell::Cell;

use synod_postgres_shared::{IdNote, Lsn};
use synod_types::TxnId;

use super::own_slot;
use crate::ffi::wal;
use crate::refusal::{Refusal, SqlState};
use crate::store;

#[derive(Clone, Copy)]
struct Held {
    id: TxnId,
    /// Its own transaction has ended without a commit, during the request that is still running.
    has_failed: bool,
    is_committing: bool,
}

thread_local! {
    static HELD: Cell<Option<Held>> = const { Cell::new(None) };
}

/// The ID of the open or next transaction.
pub fn get() -> Result<TxnId, Refusal> {
    if let Some(Held { id, has_failed: false, .. }) = HELD.get() {
        return Ok(id);
    }
    let epoch = store::memory().epoch().expect("the session is on a primary");
    store::wait_chosen(own_slot().last_commit());
    let id = TxnId { epoch, number: own_slot().draw(store::memory()).ok_or_else(fenced)? };
    HELD.set(Some(Held { id, has_failed: false, is_committing: false }));
    Ok(id)
}

/// Fails if somebody has been promised that this session will not commit.
pub fn check_not_fenced() -> Result<(), Refusal> {
    if super::slot().is_some_and(|slot| slot.is_fenced()) && super::DOOR.get().is_some() {
        Err(fenced())
    } else {
        Ok(())
    }
}

/// Whether a commit would be named.
pub fn is_held() -> bool {
    HELD.get().is_some()
}

/// Names the commit record that the transaction is about to write.
pub fn name_commit() -> Result<(), Refusal> {
    let held = HELD.get().expect("an ID is held");
    if !own_slot().begin_commit(held.id.number) {
        return Err(fenced());
    }
    HELD.set(Some(Held { is_committing: true, ..held }));
    let id = if held.has_failed { held.id.sequel() } else { held.id };
    wal::insert_noop(&IdNote { number: id.number }.encode());
    Ok(())
}

/// The transaction has committed or been prepared, and all its records end by `lsn`.
pub fn after_commit(lsn: Lsn, is_spent: bool) {
    match HELD.get() {
        Some(Held { is_committing: true, .. }) => {
            own_slot().finish_commit(lsn);
            HELD.set(None);
        }
        Some(held) if is_spent => HELD.set(Some(Held { has_failed: true, ..held })),
        _ => {}
    }
}

/// The transaction has failed or been rolled back.
pub fn after_abort() {
    if let Some(held) = HELD.get() {
        if held.is_committing {
            own_slot().cancel_commit(held.id.number);
        }
        HELD.set(Some(Held { has_failed: true, is_committing: false, ..held }));
    }
}

/// The server is ready for the client's next request.
pub fn end_request() {
    if HELD.get().is_some_and(|held| held.has_failed) {
        release();
    }
}

/// Gives the ID up.
pub fn release() {
    if let Some(held) = HELD.take() {
        if held.is_committing {
            own_slot().cancel_commit(held.id.number);
        }
        own_slot().release();
    }
}

fn fenced() -> Refusal {
    let why = "this session's transaction was aborted, because somebody has asked for its outcome";
    Refusal::fatal(SqlState::TERMINATED, why)
}
