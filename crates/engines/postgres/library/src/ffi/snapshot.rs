//! Calls about the snapshot of the running statement.

use std::ffi::CStr;
use std::mem::zeroed;

use super::{pg, server, sql};

/// Tells whether it shows the commit of an xid. It always shows 0, and can raise an error. Just after a procedure's `COMMIT`,
/// a function can be called with no snapshot.
pub fn shows() -> Option<impl Fn(u32) -> bool> {
    // SAFETY: there is a snapshot, and it outlasts the SQL function that asks.
    unsafe { pg::ActiveSnapshotSet().then_some(|xid| !pg::XidInMVCCSnapshot(xid, pg::GetActiveSnapshot())) }
}

/// Enough to compare two snapshots of one session.
#[derive(Clone, Copy, PartialEq)]
pub struct Age {
    /// It never falls. While it stays, the transactions before it can only end.
    first_unended: u32,
    running: (u32, i32),
}

impl Age {
    /// That of the statement's snapshot, if it has one.
    pub fn now() -> Option<Self> {
        // SAFETY: the snapshot is alive.
        let snapshot = unsafe { pg::ActiveSnapshotSet().then(|| &*pg::GetActiveSnapshot()) }?;
        Some(Self { first_unended: snapshot.xmax, running: (snapshot.xcnt, snapshot.subxcnt) })
    }

    /// True only if this snapshot shows all that the `other` does.
    pub fn covers(self, other: Self) -> bool {
        self == other || self.first_unended.wrapping_sub(other.first_unended).cast_signed() > 0
    }
}

/// Has the session forget the definitions that have changed. Can raise an error.
pub fn refresh_definitions() {
    // SAFETY: the server makes the same call whenever a statement locks a table.
    unsafe { pg::AcceptInvalidationMessages() }
}

/// Gives a client's `SELECT` that is about to start at `READ COMMITTED` newer snapshots, until one `is_fit`. That gets the query's
/// text, and what [`shows`] would give. Can raise an error.
///
/// # Safety
/// The executor must be about to start `query`.
pub unsafe fn retake_until(query: &mut pg::QueryDesc, is_fit: impl Fn(&[u8], &dyn Fn(u32) -> bool) -> bool) {
    const TRIES: usize = 100;
    // SAFETY: such a portal runs from the snapshot that its query has registered, and has read nothing yet.
    unsafe {
        // A function's portal has another text than the client's, and may have to keep its caller's snapshot.
        let is_clients = pg::ActivePortal.as_ref().is_some_and(|it| {
            it.strategy == pg::PORTAL_ONE_SELECT
                && it.status == pg::PORTAL_DEFINED
                && it.sourceText == query.sourceText
                && !pg::debug_query_string.is_null()
                && CStr::from_ptr(it.sourceText) == CStr::from_ptr(pg::debug_query_string)
        });
        if !is_clients || server::is_above_read_committed() || query.snapshot.is_null() {
            return;
        }
        for _ in 0..TRIES {
            let former = query.snapshot;
            if is_fit(CStr::from_ptr(query.sourceText).to_bytes(), &|xid| !pg::XidInMVCCSnapshot(xid, former))
            {
                return;
            }
            query.snapshot = pg::RegisterSnapshot(pg::GetTransactionSnapshot());
            pg::UnregisterSnapshot(former);
        }
    }
}

/// Runs a short `wait`. On a standby, replay does not wait for the session meanwhile, provided that nothing will read from its snapshot.
pub fn release_during<T>(wait: impl FnOnce() -> T) -> T {
    if !server::is_in_recovery() || !is_unused() {
        return wait();
    }
    released(wait)
}

/// Runs a short `wait` between two statements on a standby. Replay that has met the snapshot of the first would go on waiting until the
/// transaction ends. It does not meanwhile, provided that the transaction has no snapshot left.
pub fn let_replay_pass<T>(wait: impl FnOnce() -> T) -> T {
    // SAFETY: it is the process's own variable.
    if server::is_in_transaction() && unsafe { (*pg::MyProc).xmin } == 0 { released(wait) } else { wait() }
}

/// Closes the unnamed portal if it has sent its last row. The server would keep its snapshot and its pages until the next
/// statement. Can raise an error.
pub fn close_finished_query() {
    // SAFETY: a portal that is found is alive. The server drops it with the same call when a client asks for that.
    unsafe {
        let portal = pg::GetPortalByName(c"".as_ptr());
        if server::is_in_transaction()
            && portal.as_ref().is_some_and(|it| it.atEnd && !it.queryDesc.is_null())
        {
            pg::PortalDrop(portal, false);
            pg::InvalidateCatalogSnapshot();
        }
    }
}

fn released<T>(wait: impl FnOnce() -> T) -> T {
    // SAFETY: a process may clear its own `xmin` at any time. The lock is taken again as it was.
    unsafe {
        (*pg::MyProc).xmin = 0;
        // If replay waits for a table, it has to see this transaction in order to end it. Its process comes after all sessions.
        if (pg::MaxBackends as usize..(*pg::ProcGlobal).allProcCount as usize).any(server::waits_for_lock) {
            return wait();
        }
        // Replay may have found the snapshot already. It then waits for the lock on the transaction's virtual ID.
        let id =
            pg::VirtualTransactionId { localTransactionId: (*pg::MyProc).fpLocalTransactionId, ..zeroed() };
        pg::VirtualXactLockTableCleanup();
        let result = wait();
        pg::VirtualXactLockTableInsert(id);
        result
    }
}

/// Whether the statement is a [lone call](is_lone_call), and its snapshot is the session's only one.
fn is_unused() -> bool {
    // SAFETY: these only look at the session's own snapshots, and drop one that is taken again when it is needed.
    is_lone_call()
        && !server::is_above_read_committed()
        && unsafe {
            pg::InvalidateCatalogSnapshot();
            pg::ThereAreNoPriorRegisteredSnapshots()
        }
}

/// Whether the client's whole statement is the running call of a Synod function.
pub fn is_lone_call() -> bool {
    // SAFETY: the active portal's query and plan are alive while it runs. A target list holds target entries.
    unsafe {
        let Some(query) = pg::ActivePortal.as_ref().and_then(|portal| portal.queryDesc.as_ref()) else {
            return false;
        };
        let (statement, plan) = (&*query.plannedstmt, &*(*query.plannedstmt).planTree);
        let Some(column) = pg::only_item::<pg::TargetEntry>(plan.targetlist) else { return false };
        (*column).expr.cast() == sql::running_call()
            && statement.relationOids.is_null()
            && statement.subplans.is_null()
            && plan.type_ == pg::T_Result
            && plan.lefttree.is_null()
            && pg::goes_to_client(query)
    }
}
