//! Recognises the statements that [`basis`] calls keyed, and tells it which rows they find.
//!
//! The plan must be one scan of a unique index for a whole key. A `FOR UPDATE` or an `UPDATE` may lie on top of it.

use std::cell::Cell;

use synod_postgres_shared::Lsn;

use super::{pg, server, wal};
use crate::gate::{self, basis};
use crate::store;

static WATCHER: unsafe extern "C" fn(*mut pg::PlanState) -> *mut pg::TupleTableSlot = on_next_row;

/// The executor has set `query` up.
pub(super) unsafe fn after_start(query: &pg::QueryDesc) {
    // SAFETY: the nodes are alive, and have not run. Each gets a function that calls the one it had.
    unsafe {
        match source_of_row(query) {
            // Only instrumentation sets this too, and a plan with that is not keyed.
            Some(node) => (*node).ExecProcNode = Some(WATCHER),
            None => basis::see_all(),
        }
    }
}

/// It has run.
pub(super) unsafe fn before_end(query: &pg::QueryDesc) {
    // SAFETY: the nodes are still alive, and a node's tag says which structure it is.
    let has_seen_only_its_row = unsafe {
        let top = query.planstate;
        let is_watched = |node: *mut pg::PlanState| {
            (*node).ExecProcNode.is_some_and(|it| std::ptr::fn_addr_eq(it, WATCHER))
        };
        match (*top).type_ {
            // An `UPDATE` that has met a newer version of its row has read that by another way.
            pg::T_ModifyTableState => {
                is_watched((*top).lefttree)
                    && (*top.cast::<pg::ModifyTableState>()).mt_epqstate.recheckestate.is_null()
            }
            _ => is_watched(top),
        }
    };
    if !has_seen_only_its_row {
        basis::see_all();
    }
}

/// The node that gives the statement its row, if the statement is keyed.
unsafe fn source_of_row(query: &pg::QueryDesc) -> Option<*mut pg::PlanState> {
    // SAFETY: each node's tag says which structure it is, and both kinds of upper node have a child.
    unsafe {
        let (statement, top) = (&*query.plannedstmt, query.planstate);
        pg::only_item::<()>(statement.rtable)?;
        // A function's or a trigger's statement can get values from anywhere.
        let is_clients_own = pg::ActivePortal.as_ref()?.sourceText == query.sourceText;
        if !is_clients_own
            || !basis::may_be_keyed()
            || !statement.subplans.is_null()
            || !(*top).instrument.is_null()
            || server::is_in_recovery()
        {
            return None;
        }
        let (source, scan) = match ((*top).type_, query.operation) {
            (pg::T_IndexScanState, _) => (top, top),
            (pg::T_LockRowsState, _) => (top, (*top).lefttree),
            (pg::T_ModifyTableState, pg::CMD_UPDATE) => {
                let triggers = (*(*top.cast::<pg::ModifyTableState>()).resultRelInfo).ri_TrigDesc.as_ref();
                let results = (*(*top).plan.cast::<pg::ModifyTable>()).returningLists;
                (triggers.is_none_or(|it| !it.trig_update_before_row)
                    && !pg::contain_mutable_functions(results.cast()))
                .then_some(((*top).lefttree, (*top).lefttree))?
            }
            _ => return None,
        };
        ((*scan).type_ == pg::T_IndexScanState && finds_one_row(&*scan.cast())).then_some(source)
    }
}

/// Whether `scan` looks for a whole unique key, and makes its result of that row alone.
unsafe fn finds_one_row(scan: &pg::IndexScanState) -> bool {
    // SAFETY: the table is open, and so is the index unless the plan is only explained. There are that many keys.
    unsafe {
        let Some(index) = scan.iss_RelationDesc.as_ref().map(|index| &*index.rd_index) else { return false };
        let plan = &*scan.ss.ps.plan.cast::<pg::IndexScan>();
        let is_equality = |at: i16| {
            let key = &*scan.iss_ScanKeys.add(at as usize);
            (key.sk_attno, u32::from(key.sk_strategy), key.sk_flags) == (at + 1, pg::BTEqualStrategyNumber, 0)
        };
        let expressions = [plan.scan.plan.targetlist, plan.scan.plan.qual, plan.indexqualorig];
        let table = &*scan.ss.ss_currentRelation;
        // Some rows of the catalogs are changed in place, without a commit.
        table.rd_id >= pg::FirstNormalObjectId
            && (*table.rd_rel).relpersistence as u8 == pg::RELPERSISTENCE_PERMANENT
            && index.indisunique
            && index.indimmediate
            && scan.iss_NumScanKeys == i32::from(index.indnkeyatts)
            && (0..index.indnkeyatts).all(is_equality)
            && !expressions.into_iter().any(|list| pg::contain_mutable_functions(list.cast()))
    }
}

unsafe extern "C" fn on_next_row(node: *mut pg::PlanState) -> *mut pg::TupleTableSlot {
    // SAFETY: the node is of one of the two kinds that `source_of_row` gives, in a plan with one table.
    unsafe {
        let result = (*node).ExecProcNodeReal.expect("every node has a function")(node);
        if result.as_ref().is_some_and(|slot| u32::from(slot.tts_flags) & pg::TTS_FLAG_EMPTY == 0) {
            note_version(match (*node).type_ {
                pg::T_LockRowsState => *(*node.cast::<pg::LockRowsState>()).lr_epqstate.relsubs_slot,
                _ => (*node.cast::<pg::ScanState>()).ss_ScanTupleSlot,
            });
            let query = pg::ActivePortal.as_ref().and_then(|portal| portal.queryDesc.as_ref());
            if query.is_some_and(|query| query.planstate == node && pg::goes_to_client(query)) {
                gate::note_keyed_row();
            }
        } else if (*(*node).state).es_processed == 0 {
            // Any commit can have removed the row. A function's cursor sends no message that would say so.
            basis::see_all();
        }
        result
    }
}

unsafe fn note_version(slot: *mut pg::TupleTableSlot) {
    // SAFETY: a slot with these methods holds a row of a table. The server knows the outcome of any xid that is not frozen.
    unsafe {
        if (*slot).tts_ops != &raw const pg::TTSOpsBufferHeapTuple {
            return basis::see_all();
        }
        let row = &*(*(*slot.cast::<pg::HeapTupleTableSlot>()).tuple).t_data;
        let writer = row.t_choice.t_heap.t_xmin;
        if is_long_chosen(writer) {
            return;
        }
        // No bit of the row proves that its commit is chosen. The server sets the hint on any page that is newer than the
        // commit, and a vacuum freezes any row that all sessions can see.
        if u32::from(row.t_infomask) & pg::HEAP_XMIN_FROZEN == pg::HEAP_XMIN_FROZEN {
            basis::see_all();
        } else if !pg::TransactionIdIsCurrentTransactionId(writer) {
            // The server keeps only the latest of 32 transactions. It leaves out a commit that was flushed, and so chosen, before it showed.
            let bound = Lsn(pg::TransactionIdGetCommitLSN(writer));
            let memory = store::memory();
            basis::see(if bound > memory.chosen() {
                memory.recent_commits.end_of(writer, bound)
            } else {
                bound
            });
        }
    }
}

/// Whether the commit of `xid` is too old to need looking up, which could take a read of `pg_xact`.
fn is_long_chosen(xid: u32) -> bool {
    /// Far too few xids fit in so much WAL for their numbers to wrap around.
    const RENEW_AFTER_BYTES: u64 = 64 << 20;
    thread_local! {
        /// All xids before this one had ended by this LSN.
        static HORIZON: Cell<Option<(u32, Lsn)>> = const { Cell::new(None) };
    }
    let chosen = store::memory().chosen();
    let horizon = HORIZON.get().filter(|&(_, lsn)| chosen < lsn + RENEW_AFTER_BYTES);
    // SAFETY: it is a plain variable, which the statement's snapshot has set.
    let (oldest_open, lsn) = horizon.unwrap_or_else(|| (unsafe { pg::RecentXmin }, wal::reserved()));
    HORIZON.set(Some((oldest_open, lsn)));
    lsn <= chosen && xid.wrapping_sub(oldest_open).cast_signed() < 0
}
