//! The end of a transaction. This runs in every process that has transactions, not only in sessions.

use std::cell::Cell;

use synod_postgres_shared::Lsn;

use super::{former_ids, functions, id, late_errors, visibility, work};
use crate::ffi::server::{self, CommitMode};
use crate::ffi::wal;
use crate::refusal::{Refusal, SqlState};
use crate::{gate, store, turns};

thread_local! {
    /// The session's own `synchronous_commit`, while a commit that will write a record is under way.
    static OWN_MODE: Cell<Option<CommitMode>> = const { Cell::new(None) };
    /// The xid of the prepared transaction for which the open one writes a commit record.
    static FINISHES_PREPARED: Cell<Option<u32>> = const { Cell::new(None) };
    static LAST_COMMIT: Cell<Lsn> = const { Cell::new(Lsn(0)) };
}

/// Where the session's last commit record ends, or 0.
pub fn last_commit() -> Lsn {
    LAST_COMMIT.get()
}

/// The last moment at which a commit or a `PREPARE TRANSACTION` can be refused.
pub fn before(end: End) -> Result<(), Refusal> {
    // A session drops its temporary tables as it exits. That is not the client's transaction, and nobody hears of it.
    if server::is_exiting() || !work::needs_record() {
        return Ok(());
    }
    check_may_commit()?;
    work::name(end == End::Committed)?;
    if end == End::Committed {
        // That can take any time, and all other sessions wait for a commit that has begun.
        server::clear_temporary_tables();
    }
    visibility::begin_commit();
    // The gate waits for the log instead, after the locks are gone.
    OWN_MODE.set(Some(server::replace_commit_mode(CommitMode::ASYNCHRONOUS)));
    Ok(())
}

/// The same for `COMMIT PREPARED`.
pub fn before_commit_prepared(xid: u32) -> Result<(), Refusal> {
    check_may_commit()?;
    // In a block the statement fails, and after a savepoint that would not end the transaction.
    if !server::is_in_block() && !server::is_in_recovery() {
        visibility::begin_commit();
        FINISHES_PREPARED.set(Some(xid));
    }
    Ok(())
}

fn check_may_commit() -> Result<(), Refusal> {
    id::check_not_fenced()?;
    if super::has_outlived_its_role() {
        return Err(Refusal::fatal(SqlState::TERMINATED, "this member's role has changed; connect again"));
    }
    // Dropping a table is how room is made.
    if store::memory().is_disk_full() && !server::drops_files() {
        return Err(Refusal::error(SqlState::DISK_FULL, "a member's disk is full, so nothing was committed"));
    }
    Ok(())
}

/// How a transaction has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Committed,
    Prepared,
    Aborted,
}

/// Other sessions can see the result by now.
pub fn after(end: End) {
    let own_mode = OWN_MODE.take();
    if let Some(mode) = own_mode {
        server::replace_commit_mode(mode);
    }
    let has_early_effect = work::has_early_effect();
    let (spends_id, prepared) = (work::end(end == End::Aborted), FINISHES_PREPARED.take());
    let finishes_prepared = prepared.is_some();
    let commit = (own_mode.is_some() && end == End::Committed).then(wal::last_commit_end);
    functions::after_transaction();
    let has_effects = end != End::Aborted && (server::has_xid() || finishes_prepared);
    gate::note_transaction(commit, has_effects);
    if end == End::Aborted {
        visibility::end_commit();
        id::after_abort();
        return former_ids::after_transaction();
    }
    // The server does not say where the records of a prepared transaction end, so a later LSN stands in.
    let written = commit.or_else(|| (own_mode.is_some() || finishes_prepared).then(wal::reserved));
    let committed = written.filter(|_| end == End::Committed);
    if let Some(lsn) = committed {
        // A position needs the true end. The transaction around a `COMMIT PREPARED` takes that record for its own last one.
        let end = if finishes_prepared { wal::last_commit_end() } else { lsn };
        store::memory().recent_commits.push(prepared.unwrap_or_else(server::xid), end);
        turns::note_commit();
    }
    visibility::end_commit();
    // Where transactions take many requests, the next holder of these rows will wait for this commit, so its round begins before
    // the locks are released. Otherwise the gate begins it, since the tap that is woken here may take the core.
    if let Some(lsn) = committed.filter(|_| !turns::has_one()) {
        store::memory().want(lsn);
    }
    LAST_COMMIT.set(written.unwrap_or(LAST_COMMIT.get()));
    id::after_commit(LAST_COMMIT.get(), spends_id);
    former_ids::after_transaction();
    if (has_effects || has_early_effect) && super::DOOR.get().is_some() {
        late_errors::after_commit();
    }
}
