//! What the open transaction has done, and so what its ID may say about it.
//!
//! `committed` needs proof that it has changed rows, and that nothing of its statement is left to do. `aborted` needs proof that
//! it has no effect. An xid proves neither: a lock on a row takes one, and a notification gets its own only as it commits.

use std::cell::Cell;

use super::{batch, former_ids, id};
use crate::ffi::effects::{self, Rows};
use crate::ffi::server;
use crate::refusal::Refusal;

thread_local! {
    /// Whether it spends the session's ID even if it changes nothing.
    static SPENDS_ID: Cell<bool> = const { Cell::new(false) };
    static CALLS_WRITER: Cell<bool> = const { Cell::new(false) };
    static HAS_OTHER_EFFECT: Cell<bool> = const { Cell::new(false) };
    static HAS_EARLY_EFFECT: Cell<bool> = const { Cell::new(false) };
    /// Whether it is no mere step before a payment.
    static IS_LAST_OF_ATTEMPT: Cell<bool> = const { Cell::new(false) };
    static USES_DBLINK: Cell<bool> = const { Cell::new(false) };
    static IS_RESET: Cell<bool> = const { Cell::new(false) };
    static IS_UNCOUNTED: Cell<bool> = const { Cell::new(false) };
    static HAS_SPECULATED: Cell<bool> = const { Cell::new(false) };
    /// How many rows it had changed after a `DISCARD`, if all of them until then were that statement's.
    static DISCARDED: Cell<i64> = const { Cell::new(0) };
}

/// What a statement is about to do, or has done.
#[derive(Clone, Copy)]
pub enum Deed {
    /// It is more than a read, though it may change no row.
    Writes,
    /// It is the client's own `COMMIT`, `ROLLBACK`, `PREPARE TRANSACTION` or `DISCARD ALL`.
    Ends,
    /// It is the client's own `DISCARD` of less. Without `RESET ALL` before it, that may be a step before a payment.
    Discards,
    /// It has an effect on something other than this server's rows, as a notification has.
    OtherEffect,
    /// The server may not count the rows that it changes.
    Uncounted,
    /// It has `ON CONFLICT`. If that loses a race, the server counts an insert and a delete.
    Speculates,
}

pub fn note(deed: Deed) {
    let flag = match deed {
        Deed::Writes => {
            id::note_work();
            &SPENDS_ID
        }
        Deed::Ends | Deed::Discards => {
            if matches!(deed, Deed::Ends) || IS_RESET.get() {
                former_ids::end_attempt_by_request();
            }
            id::let_go();
            batch::end();
            &SPENDS_ID
        }
        Deed::OtherEffect => &HAS_OTHER_EFFECT,
        Deed::Uncounted => &IS_UNCOUNTED,
        Deed::Speculates => &HAS_SPECULATED,
    };
    // A block that has failed has had its end already, so nothing would clear this before the next transaction.
    flag.set(server::is_in_transaction());
}

/// The client resets its session, which spends any ID that it holds.
pub fn note_reset() {
    IS_RESET.set(true);
    SPENDS_ID.set(SPENDS_ID.get() || id::is_held());
}

/// The client is told that its statement has succeeded, with this `tag`. A write spends the ID even if a rule has left nothing to run.
pub fn note_answer(tag: &[u8]) {
    let verbs: [&[u8]; 4] = [b"INSERT ", b"UPDATE ", b"DELETE ", b"MERGE "];
    let is_write = verbs.iter().any(|verb| tag.starts_with(verb));
    match (is_write, server::is_in_transaction()) {
        (true, true) => note(Deed::Writes),
        (true, false) => id::spend(),
        (false, _) => {}
    }
}

/// A statement will call a function that is neither built in nor Synod's, and so may be the retry of a payment.
/// If it `may_write`, it may also be a payment that is declined before its first write.
pub fn note_function(may_write: bool) {
    id::note_function();
    CALLS_WRITER.set(CALLS_WRITER.get() || may_write);
}

/// Runs `DISCARD`, with which a pool passes the session on. It may drop temporary tables, and the ID must not speak for that.
pub fn discard(run: impl FnOnce()) {
    let has_changed_none = effects::changed_rows().is_some_and(|rows| rows.all == DISCARDED.get());
    run();
    if let Some(rows) = effects::changed_rows().filter(|_| has_changed_none) {
        DISCARDED.set(rows.all);
    }
}

/// The transaction will take effect before its commit record is written, so any ID is made `unclear` first.
/// A lookup then waits until the transaction or the request has ended.
pub fn before_early_effect() -> Result<(), Refusal> {
    HAS_EARLY_EFFECT.set(true);
    id::make_unclear()?;
    former_ids::before_effect()
}

/// A function of `dblink` will be called.
pub fn before_dblink() -> Result<(), Refusal> {
    USES_DBLINK.set(true);
    before_early_effect()
}

/// A statement begins. It may call `dblink` by an expression that an earlier one has set up.
pub fn before_statement() -> Result<(), Refusal> {
    if USES_DBLINK.get() { former_ids::before_effect() } else { Ok(()) }
}

/// The client's `COMMIT` begins. Another server may commit before this one is asked.
pub fn before_own_commit() -> Result<(), Refusal> {
    if HAS_EARLY_EFFECT.get() { former_ids::before_effect() } else { Ok(()) }
}

pub fn has_early_effect() -> bool {
    HAS_EARLY_EFFECT.get()
}

/// Such a transaction also makes `unclear` an ID that it is given later.
pub fn after_asking() -> Result<(), Refusal> {
    if HAS_EARLY_EFFECT.get() { before_early_effect() } else { Ok(()) }
}

/// Whether the transaction, which is about to end well, writes a record of that. It is made to if an ID must tell of its effect.
pub fn needs_record() -> bool {
    if HAS_OTHER_EFFECT.get() && (id::is_held() || former_ids::has_any()) {
        effects::take_xid();
    }
    server::has_xid()
}

/// Names the record with which the transaction is about to commit, or else to be prepared, unless it has no effect.
pub fn name(commits: bool) -> Result<(), Refusal> {
    if !id::is_held() && !former_ids::has_any() {
        return Ok(());
    }
    former_ids::before_effect()?;
    // A read that only steps a sequence commits too, and leaves the ID to the next transaction.
    SPENDS_ID.set(SPENDS_ID.get() || server::count_writes() > 0);
    let Rows { all, in_pairs } = effects::changed_rows().expect("its savepoints have ended");
    let changed = all - DISCARDED.get();
    if changed == 0 && !HAS_OTHER_EFFECT.get() && !(IS_UNCOUNTED.get() && SPENDS_ID.get()) {
        return Ok(());
    }
    let doubtful = if HAS_SPECULATED.get() { in_pairs } else { 0 };
    let is_whole = commits && !effects::is_between_steps() && batch::is_whole();
    let is_scratch = effects::may_be_only_scratch();
    // Anything else may be only a check before the payment, or a part of it.
    if changed > doubtful && !is_scratch && !batch::may_go_on() {
        IS_LAST_OF_ATTEMPT.set(true);
    }
    if id::is_held() { id::name_commit(changed > doubtful && is_whole && !is_scratch) } else { Ok(()) }
}

/// The transaction has ended. Returns whether that spends the ID.
pub fn end(has_failed: bool) -> bool {
    if (IS_LAST_OF_ATTEMPT.take() || (HAS_EARLY_EFFECT.get() && !CALLS_WRITER.get())) && !has_failed {
        former_ids::end_attempt();
    }
    if CALLS_WRITER.take() {
        id::cast_doubt();
    }
    for flag in
        [&HAS_OTHER_EFFECT, &HAS_EARLY_EFFECT, &USES_DBLINK, &IS_RESET, &IS_UNCOUNTED, &HAS_SPECULATED]
    {
        flag.set(false);
    }
    DISCARDED.set(0);
    batch::end();
    SPENDS_ID.take()
}
