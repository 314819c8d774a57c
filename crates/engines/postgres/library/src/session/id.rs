//! The transaction ID that a client has asked for.
//!
//! An ID belongs to the open transaction, or else to the next one that is more than a read. If that ends without a commit of
//! changed rows, the ID is spent. But the attempt may go on: a procedure can try again, and so can a driver that hides the error.
//! So the session keeps a spent ID until the client itself lets it go, and names any commit until then as the ID's
//! [sequel](TxnId::sequel). The ID then reads `unclear`, and no client takes the attempt for undone.

use std::cell::Cell;

use synod_postgres_shared::{IdNote, Lsn};
use synod_types::TxnId;

use super::{former_ids, own_slot};
use crate::ffi::{effects, server, wal};
use crate::refusal::{Refusal, SqlState};
use crate::store;

#[derive(Clone, Copy)]
struct Held {
    id: TxnId,
    /// Its own transaction has ended, and has changed nothing.
    is_spent: bool,
    /// A function that may write has run under it, and nothing else has spent it. That may have been only a step before its payment.
    is_doubtful: bool,
    is_committing: bool,
}

thread_local! {
    static HELD: Cell<Option<Held>> = const { Cell::new(None) };
    /// Whether the client has ended a transaction in the running request, and the ID has not been asked for since.
    static IS_LET_GO: Cell<bool> = const { Cell::new(false) };
    /// Whether that request has begun a write or a stored program since any such end.
    static MAY_BE_PAYING: Cell<bool> = const { Cell::new(false) };
    /// Whether that includes a function.
    static CALLS_FUNCTION: Cell<bool> = const { Cell::new(false) };
}

/// The ID of the open or next transaction.
pub fn get() -> Result<TxnId, Refusal> {
    IS_LET_GO.set(false);
    // A default, a trigger or a procedure that asks is part of the old attempt. Only the client's own query begins a new one.
    let begins_attempt = !MAY_BE_PAYING.get() && effects::runs_query();
    // A block that writes and then asks may be a retry, or the payment of a pool's next user, who needs an ID of its own.
    // But a write that only stores the ID keeps the old one, by which its client will look for the row.
    let may_be_its_payment = match begins_attempt {
        true => HELD.get().is_some_and(|held| held.is_doubtful),
        false => {
            effects::returns_call()
                || (server::is_in_block() && !CALLS_FUNCTION.get() && effects::runs_query())
        }
    };
    if is_spent() && may_be_its_payment {
        make_unclear()?;
    }
    if let Some(held) = HELD.get().filter(|held| !(held.is_spent && begins_attempt)) {
        // Whoever gets a spent ID beside a function may take it for that of the next payment.
        let is_doubtful = held.is_doubtful || (held.is_spent && CALLS_FUNCTION.get());
        HELD.set(Some(Held { is_doubtful, ..held }));
        return Ok(held.id);
    }
    let epoch = store::memory().epoch().expect("the session is on a primary");
    store::wait_chosen(own_slot().last_commit());
    let id = TxnId { epoch, number: own_slot().draw(store::memory()).ok_or_else(fenced)? };
    HELD.set(Some(Held { id, is_spent: false, is_doubtful: false, is_committing: false }));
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

/// Whether a commit would be named as a sequel.
fn is_spent() -> bool {
    HELD.get().is_some_and(|held| held.is_spent)
}

/// Names the commit record that the transaction is about to write. Unless that `is_proof` of its work, the ID will read `unclear`.
pub fn name_commit(is_proof: bool) -> Result<(), Refusal> {
    let held = HELD.get().expect("an ID is held");
    if !own_slot().begin_commit(held.id.number) {
        return Err(fenced());
    }
    if is_proof && !held.is_spent {
        HELD.set(Some(Held { is_committing: true, ..held }));
        wal::insert_noop(&IdNote { number: held.id.number }.encode());
    } else {
        former_ids::add(held.id);
        HELD.set(None);
        // It may have taken the place of none, if the session is fenced.
        check_not_fenced()?;
        wal::insert_noop(&IdNote { number: held.id.sequel().number }.encode());
    }
    Ok(())
}

/// Returns once any ID that is held can only read `unclear`.
pub fn make_unclear() -> Result<(), Refusal> {
    if is_held() {
        name_commit(false)?;
        former_ids::settle(true);
    }
    Ok(())
}

/// The transaction has committed or been prepared, and all its records end by `lsn`.
pub fn after_commit(lsn: Lsn, is_spent: bool) {
    match HELD.get() {
        Some(Held { is_committing: true, .. }) => {
            own_slot().finish_commit(lsn);
            HELD.set(None);
        }
        Some(_) if is_spent => spend(),
        Some(held) if held.is_doubtful => HELD.set(Some(Held { is_spent: true, ..held })),
        _ => {}
    }
}

/// A transaction that was more than a read has ended, and has changed nothing.
pub fn spend() {
    HELD.set(HELD.get().map(|held| Held { is_spent: true, is_doubtful: false, ..held }));
}

/// The transaction has failed or been rolled back.
pub fn after_abort() {
    if let Some(held) = HELD.get() {
        if held.is_committing {
            own_slot().cancel_commit(held.id.number);
        }
        HELD.set(Some(Held { is_spent: true, is_doubtful: false, is_committing: false, ..held }));
    }
}

/// A write or a stored program begins.
pub fn note_work() {
    MAY_BE_PAYING.set(true);
}

/// A function that is neither built in nor Synod's will be called.
pub fn note_function() {
    note_work();
    CALLS_FUNCTION.set(true);
}

/// The transaction that is ending has called such a function, which may write.
pub fn cast_doubt() {
    if let Some(held) = HELD.get().filter(|held| !held.is_spent) {
        HELD.set(Some(Held { is_doubtful: true, ..held }));
    }
}

fn forget_work() {
    MAY_BE_PAYING.set(false);
    CALLS_FUNCTION.set(false);
}

/// The client's own statement ends a transaction, or passes the session on.
pub fn let_go() {
    IS_LET_GO.set(true);
    forget_work();
}

/// The server is ready for the client's next request.
pub fn end_request() {
    forget_work();
    if IS_LET_GO.take() && is_spent() {
        release();
    }
}

/// The session looks `id` up, which would close it if it still held that.
pub fn before_lookup(id: TxnId) {
    former_ids::before_lookup(id);
    if HELD.get().is_some_and(|held| held.is_spent && held.id == id) {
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

pub fn fenced() -> Refusal {
    let why = "this session's transaction was aborted, because somebody has asked for its outcome";
    Refusal::fatal(SqlState::TERMINATED, why)
}
