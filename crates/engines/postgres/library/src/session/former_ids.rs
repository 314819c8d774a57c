//! IDs that will read `unclear`, while their attempt may still go on.
//!
//! A client that hears `unclear` looks at its rows, and pays again if it finds nothing. So a lookup of such an ID must still abort
//! the session's work, or wait until that is chosen. This lasts until the client ends a transaction, or lasting rows are committed.

use std::cell::Cell;

use synod_types::TxnId;

use super::own_slot;
use crate::ffi::{effects, server, wal};
use crate::refusal::Refusal;
use crate::store;

thread_local! {
    static HAS_ANY: Cell<bool> = const { Cell::new(false) };
    /// Whether their attempt ends with the open transaction, or with the running statement if that has several.
    static ARE_ENDING: Cell<bool> = const { Cell::new(false) };
}

/// The session is writing the sequel of `id`.
pub fn add(id: TxnId) {
    own_slot().make_former(id.number, store::memory());
    HAS_ANY.set(true);
}

pub fn has_any() -> bool {
    HAS_ANY.get()
}

/// The transaction is about to take effect. A lookup must wait for its end from now on.
pub fn before_effect() -> Result<(), Refusal> {
    (!has_any() || own_slot().commit_under_formers()).then_some(()).ok_or_else(super::id::fenced)
}

/// The open transaction is the last of their attempt.
pub fn end_attempt() {
    ARE_ENDING.set(true);
}

/// The client's own statement ends it. A block that has failed has had its end already.
pub fn end_attempt_by_request() {
    if server::is_in_transaction() { end_attempt() } else { settle(false) }
}

pub fn after_transaction() {
    settle(!(server::is_exiting() || (!effects::runs_statement() && ARE_ENDING.take())));
}

/// Waits until the log has what the session has written for them. Then they `stay` open to lookups, or are given up.
pub fn settle(stay: bool) {
    if has_any() {
        if own_slot().has_unsettled_formers() {
            store::wait_chosen(wal::reserved());
        }
        own_slot().settle_formers(stay);
        HAS_ANY.set(stay);
    }
}

/// The session looks `id` up, which would close it if it still had that.
pub fn before_lookup(id: TxnId) {
    if store::memory().epoch() == Some(id.epoch) {
        own_slot().release_former(id.number, store::memory());
    }
}
