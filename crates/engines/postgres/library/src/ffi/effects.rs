//! Tells [`work`] what statements do, and reads the server's own counts of changed rows.

use std::ffi::{CStr, c_int, c_void};

use super::{pg, server, wal};
use crate::session::batch;
use crate::session::work::{self, Deed};

/// The OIDs of `pg_notify`, and of each form of `setval` and `pg_logical_emit_message`. Their names in the headers vary by version.
const FUNCTIONS_WITH_EFFECTS: [pg::Oid; 5] = [3036, 1576, 1765, 3577, 3578];
/// Those that go by how far the WAL is on disk: `pg_current_wal_lsn`, `pg_current_wal_flush_lsn`, the four that read a logical
/// slot, and `pg_replication_slot_advance`.
const FUNCTIONS_OF_FLUSHED_WAL: [pg::Oid; 7] = [2849, 3330, 3782, 3783, 3784, 3785, 3878];
/// In `pg_proc.provolatile`, a function that may write.
const VOLATILE: u8 = b'v';

static mut NEXT_ACCESS: pg::object_access_hook_type = None;

pub(super) fn install() {
    // SAFETY: this is how an extension installs its hooks.
    unsafe { NEXT_ACCESS = (&raw mut pg::object_access_hook).replace(Some(on_access)) }
}

/// The server tells of a function as it sets an expression up, which it does anew in each transaction.
unsafe extern "C" fn on_access(
    access: pg::ObjectAccessType,
    class: pg::Oid,
    object: pg::Oid,
    part: c_int,
    details: *mut c_void,
) {
    // SAFETY: the arguments are passed on as they came. The catalogs may be read here.
    unsafe {
        { NEXT_ACCESS }.inspect(|next| next(access, class, object, part, details));
        if access != pg::OAT_FUNCTION_EXECUTE {
            return;
        }
        if FUNCTIONS_WITH_EFFECTS.contains(&object) {
            work::note(Deed::OtherEffect);
        } else if FUNCTIONS_OF_FLUSHED_WAL.contains(&object) && !server::is_in_recovery() {
            // A commit is acknowledged once it is chosen, which is before this server writes it.
            wal::flush(wal::reserved());
        } else if let Some(function) = users_function(object) {
            work::note_function(function.may_write);
            if function.is_dblink {
                // The other server commits by itself.
                server::or_raise(work::before_dblink());
            }
        }
    }
}

pub(super) struct Function {
    pub may_write: bool,
    is_dblink: bool,
}

/// Gives `None` for one that is built in or Synod's. The catalogs must be readable.
pub(super) unsafe fn users_function(oid: pg::Oid) -> Option<Function> {
    if oid < pg::FirstNormalObjectId {
        return None;
    }
    // SAFETY: the name is a copy, or a null pointer.
    unsafe {
        let name = std::ptr::NonNull::new(pg::get_func_name(oid))?.as_ptr();
        let starts_with = |start: &str| CStr::from_ptr(name).to_bytes().starts_with(start.as_bytes());
        let (is_synods, is_dblink) = (starts_with("synod_"), starts_with("dblink"));
        pg::pfree(name.cast());
        (!is_synods).then(|| Function { may_write: pg::func_volatile(oid) as u8 == VOLATILE, is_dblink })
    }
}

/// A statement other than a query or a change of rows is about to run. Can raise an error.
pub(super) unsafe fn before_utility(node: *mut pg::Node, is_clients_own: bool) {
    note_if_uncounted();
    server::or_raise(work::before_statement());
    // SAFETY: the node's tag says which structure it is.
    unsafe {
        let acts_early = || {
            // There the server refuses the statement.
            if !pg::IsInTransactionBlock(is_clients_own) {
                server::or_raise(work::before_early_effect());
            }
        };
        if (*node).type_ == pg::T_CopyStmt && may_write_abroad(&*node.cast()) {
            server::or_raise(work::before_early_effect());
        }
        match (*node).type_ {
            pg::T_TransactionStmt => match (*node.cast::<pg::TransactionStmt>()).kind {
                pg::TRANS_STMT_COMMIT => {
                    server::or_raise(work::before_own_commit());
                    work::note(Deed::Ends)
                }
                pg::TRANS_STMT_ROLLBACK | pg::TRANS_STMT_PREPARE => work::note(Deed::Ends),
                pg::TRANS_STMT_COMMIT_PREPARED | pg::TRANS_STMT_ROLLBACK_PREPARED => acts_early(),
                _ => {}
            },
            pg::T_DropdbStmt => acts_early(),
            pg::T_DiscardStmt if is_clients_own => match (*node.cast::<pg::DiscardStmt>()).target {
                pg::DISCARD_ALL => work::note(Deed::Ends),
                _ => work::note(Deed::Discards),
            },
            // Some pools pass a session on with this, and no `DISCARD`.
            pg::T_VariableSetStmt
                if is_clients_own && (*node.cast::<pg::VariableSetStmt>()).kind == pg::VAR_RESET_ALL =>
            {
                work::note_reset()
            }
            pg::T_CallStmt | pg::T_DoStmt if is_clients_own => work::note(Deed::Writes),
            pg::T_NotifyStmt => work::note(Deed::OtherEffect),
            // The server would class these by the statement inside. If that is run, the executor tells of it.
            pg::T_PrepareStmt | pg::T_ExecuteStmt | pg::T_ExplainStmt => {}
            _ if pg::GetCommandLogLevel(node) != pg::LOGSTMT_ALL => {
                work::note(Deed::Writes);
                work::note(Deed::Uncounted);
            }
            _ => {}
        }
    }
}

/// Whether `copy` fills a foreign table, or one with a foreign partition. Can raise an error.
unsafe fn may_write_abroad(copy: &pg::CopyStmt) -> bool {
    if !copy.is_from || server::is_in_recovery() {
        return false;
    }
    // SAFETY: `COPY FROM` names a table, and is about to take the same lock. The list has OIDs, the table's own among them.
    unsafe {
        let (lock, none) = (pg::RowExclusiveLock as c_int, std::ptr::null_mut());
        let table = pg::RangeVarGetRelidExtended(copy.relation, lock, pg::RVR_MISSING_OK, None, none);
        let is_foreign = |table| pg::get_rel_relkind(table) as u8 == pg::RELKIND_FOREIGN_TABLE;
        if pg::get_rel_relkind(table) as u8 != pg::RELKIND_PARTITIONED_TABLE {
            return is_foreign(table);
        }
        let parts = &*pg::find_all_inheritors(table, pg::NoLock as c_int, none.cast());
        (0..parts.length as usize).any(|at| is_foreign((*parts.elements.add(at)).oid_value))
    }
}

/// The executor is about to set `query` up.
pub(super) unsafe fn before_query(query: &pg::QueryDesc, flags: c_int) {
    note_if_uncounted();
    server::or_raise(work::before_statement());
    // SAFETY: the plan is alive, and a node's tag says which structure it is. A subplan that is not used is a null pointer.
    unsafe {
        let plan = &*query.plannedstmt;
        let is_read = query.operation == pg::CMD_SELECT && !plan.hasModifyingCTE && plan.rowMarks.is_null();
        let is_run = flags & pg::EXEC_FLAG_EXPLAIN_ONLY as c_int == 0;
        if is_run && super::folded::names_writer(plan) {
            work::note_function(true);
        }
        if is_read || !is_run {
            return;
        }
        work::note(Deed::Writes);
        batch::note_write();
        let speculates = |node: *mut pg::Plan| {
            node.as_ref().is_some_and(|it| it.type_ == pg::T_ModifyTable)
                && (*node.cast::<pg::ModifyTable>()).onConflictAction != pg::ONCONFLICT_NONE
        };
        if speculates(plan.planTree) || pg::items(plan.subplans).any(speculates) {
            work::note(Deed::Speculates);
        }
    }
}

/// It has run.
pub(super) unsafe fn after_query(query: &pg::QueryDesc) {
    // SAFETY: the executor's state is alive, and the tables that it has written to are still open.
    unsafe {
        let state = &*query.estate;
        let lists = [state.es_opened_result_relations, state.es_tuple_routing_result_relations];
        for target in lists.into_iter().flat_map(|list| pg::items::<pg::ResultRelInfo>(list)) {
            let method = (*(*target).ri_RelationDesc).rd_tableam;
            if !(*target).ri_FdwRoutine.is_null() {
                // The other server commits first.
                server::or_raise(work::before_early_effect());
            } else if !method.is_null() && method != pg::GetHeapamTableAmRoutine() {
                work::note(Deed::OtherEffect);
            }
        }
    }
}

/// A superuser can turn `track_counts` off for a part of a transaction.
fn note_if_uncounted() {
    // SAFETY: it is a plain setting.
    if !unsafe { pg::pgstat_track_counts } {
        work::note(Deed::Uncounted);
    }
}

/// Inserts, updates, deletes and truncations, also in the catalogs. Locks do not count, nor does what a savepoint has undone.
#[derive(Clone, Copy, Default)]
pub struct Rows {
    pub all: i64,
    /// Those in tables that have had only inserts, and as many deletes.
    pub in_pairs: i64,
}

/// What the open transaction has changed. Gives `None` after a savepoint.
pub fn changed_rows() -> Option<Rows> {
    note_if_uncounted();
    // SAFETY: the server gives the counts of the innermost level, which is the first. They last as long as the transaction.
    unsafe {
        if pg::IsSubTransaction() {
            return None;
        }
        let (mut rows, mut next) = (Rows::default(), (*pg::pgstat_get_xact_stack_level(1)).first);
        while let Some(table) = next.as_ref() {
            let (inserted, deleted) = (table.tuples_inserted, table.tuples_deleted);
            let others = table.tuples_updated + i64::from(table.truncdropped);
            rows.all += inserted + deleted + others;
            rows.in_pairs += if inserted == deleted && others == 0 { inserted + deleted } else { 0 };
            next = table.next;
        }
        Some(rows)
    }
}

/// Whether the open transaction, whose savepoints have ended, has used a temporary object and changed no lasting table of a user's.
pub fn may_be_only_scratch() -> bool {
    // SAFETY: the counts last as long as the transaction, and each one's parent begins with its table's OID. The catalogs may
    // be read before a commit, and a table that has been dropped has no kind.
    unsafe {
        let first = (*pg::pgstat_get_xact_stack_level(1)).first.as_ref();
        pg::MyXactFlags & pg::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as c_int != 0
            && !std::iter::successors(first, |it| it.next.as_ref()).any(|counts| {
                let table = *counts.parent.cast::<pg::Oid>();
                (counts.tuples_inserted + counts.tuples_updated + counts.tuples_deleted > 0
                    || counts.truncdropped)
                    && table >= pg::FirstNormalObjectId
                    && pg::get_rel_relkind(table) != 0
                    && pg::get_rel_persistence(table) as u8 != pg::RELPERSISTENCE_TEMP
            })
    }
}

/// Makes the open transaction write a commit record. Can raise an error.
pub fn take_xid() {
    // SAFETY: `pg_current_xact_id()` makes the same call.
    unsafe { pg::GetTopTransactionId() };
}

/// Whether the commit that is under way leaves a statement unfinished, as those of `CREATE INDEX CONCURRENTLY` do.
/// A procedure's `COMMIT` ends a transaction that its author has made.
pub fn is_between_steps() -> bool {
    // SAFETY: the active portal is alive.
    unsafe {
        pg::ActivePortal.as_ref().is_some_and(|it| !matches!(it.commandTag, pg::CMDTAG_CALL | pg::CMDTAG_DO))
    }
}

/// Whether a statement is running. None is when the client's own transaction commits.
pub fn runs_statement() -> bool {
    // SAFETY: it is a plain variable.
    unsafe { !pg::ActivePortal.is_null() }
}

/// Whether the running call of a Synod function is a column of what the client's own write returns.
pub fn returns_call() -> bool {
    // SAFETY: the active portal and its plans are alive, and a node's tag says which structure it is.
    unsafe {
        pg::ActivePortal
            .as_ref()
            .into_iter()
            .flat_map(|portal| pg::items::<pg::PlannedStmt>(portal.stmts))
            .map(|plan| (*plan).planTree)
            .filter(|node| node.as_ref().is_some_and(|it| it.type_ == pg::T_ModifyTable))
            .flat_map(|write| pg::items::<pg::List>((*write.cast::<pg::ModifyTable>()).returningLists))
            .flat_map(|columns| pg::items::<pg::TargetEntry>(columns))
            .any(|column| (*column).expr.cast() == super::sql::running_call())
    }
}

/// Whether the running statement is a plain query.
pub fn runs_query() -> bool {
    // SAFETY: the active portal is alive.
    unsafe { pg::ActivePortal.as_ref().is_some_and(|it| it.strategy == pg::PORTAL_ONE_SELECT) }
}

/// Gives `read` the name of the statement that the client has bound to the unnamed portal, if there is one.
pub fn with_bound_name<T>(read: impl FnOnce(&[u8]) -> T) -> Option<T> {
    // SAFETY: a portal that is found is alive, and so is its copy of the name. An unnamed statement has a null pointer.
    unsafe {
        let name = pg::GetPortalByName(c"".as_ptr()).as_ref()?.prepStmtName;
        Some(read(if name.is_null() { b"" } else { CStr::from_ptr(name).to_bytes() }))
    }
}
