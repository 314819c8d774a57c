//! Loading the library, and the server's own hooks. Each hook also calls the one that it has replaced.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::{Inheritance, Lsn, STORE_ROLE, probe};

use super::server::or_raise;
use super::{effects, interposed, pg, reading, socket, wal, yielding};
use crate::refusal::{Refusal, SqlState};
use crate::session::statement::{self, Utility};
use crate::session::transaction::{self, End};
use crate::{gate, holdups, huge_pages, pulse, session, spinning, store, tap, turns};

static mut NEXT_STARTUP: pg::shmem_startup_hook_type = None;
static mut NEXT_TRANSACTION_REDO: Option<unsafe extern "C" fn(*mut pg::XLogReaderState)> = None;
static mut NEXT_LOGIN: pg::ClientAuthentication_hook_type = None;
static mut NEXT_ANALYSIS: pg::post_parse_analyze_hook_type = None;
static mut NEXT_UTILITY: pg::ProcessUtility_hook_type = None;
static mut NEXT_EXECUTOR_START: pg::ExecutorStart_hook_type = None;
static mut NEXT_EXECUTOR_END: pg::ExecutorEnd_hook_type = None;
static mut NEXT_LOG: pg::emit_log_hook_type = None;

/// The server refuses a library that was built for another major version, or with other limits.
#[unsafe(no_mangle)]
pub extern "C" fn Pg_magic_func() -> *const pg::Pg_magic_struct {
    // SAFETY: the structure is all integers and optional pointers.
    static mut MAGIC: pg::Pg_magic_struct = unsafe { zeroed() };
    let (length, version) = (size_of::<pg::Pg_magic_struct>() as u32, pg::PG_VERSION_NUM / 100);
    let numbers = [length, version, pg::FUNC_MAX_ARGS, pg::INDEX_MAX_KEYS, pg::NAMEDATALEN, 1];
    // SAFETY: the versions nest the fields differently, but all begin with these six and then the text.
    unsafe {
        let fields = (&raw mut MAGIC).cast::<[u32; 6]>();
        fields.write(numbers);
        fields.add(1).cast::<u8>().copy_from(pg::FMGR_ABI_EXTRA.as_ptr(), pg::FMGR_ABI_EXTRA.len());
    }
    &raw const MAGIC
}

#[unsafe(no_mangle)]
extern "C" fn _PG_init() {
    // SAFETY: it is a plain variable.
    if !unsafe { pg::process_shared_preload_libraries_in_progress } {
        // The SQL functions are being created, in a database that belongs to no cluster yet.
        return;
    }
    or_raise(store::attach());
    or_raise(interposed::prove().and_then(|()| reading::prove()));
    super::server::define_settings();
    super::server::define_strong_reads();
    super::sums::install();
    super::own_session::install();
    socket::install();
    yielding::install();
    effects::install();
    super::folded::install();
    super::utility::install();
    super::redo::install();
    super::roles::watch();
    or_raise(gate::prove());
    // SAFETY: this is how an extension installs its hooks.
    unsafe {
        // A program that the server runs lacks the server's symbols, and could not load this library.
        libc::unsetenv(c"LD_PRELOAD".as_ptr());
        NEXT_STARTUP = (&raw mut pg::shmem_startup_hook).replace(Some(on_startup));
        NEXT_LOGIN = (&raw mut pg::ClientAuthentication_hook).replace(Some(on_login));
        NEXT_ANALYSIS = (&raw mut pg::post_parse_analyze_hook).replace(Some(on_analysis));
        NEXT_UTILITY = (&raw mut pg::ProcessUtility_hook).replace(Some(on_utility));
        NEXT_EXECUTOR_START = (&raw mut pg::ExecutorStart_hook).replace(Some(on_executor_start));
        NEXT_EXECUTOR_END = (&raw mut pg::ExecutorEnd_hook).replace(Some(on_executor_end));
        NEXT_LOG = (&raw mut pg::emit_log_hook).replace(Some(on_log));
        let transactions = (&raw mut pg::RmgrTable).cast::<pg::RmgrData>().add(pg::RM_XACT_ID as usize);
        NEXT_TRANSACTION_REDO = (*transactions).rm_redo.replace(on_transaction_redo);
        pg::RegisterXactCallback(Some(on_transaction), null_mut());
    }
    super::page_hooks::install();
    or_raise(register_tap());
}

fn register_tap() -> Result<(), Refusal> {
    // SAFETY: it is a plain setting.
    if unsafe { pg::max_worker_processes } == 0 {
        return Err(Refusal::unfit("`max_worker_processes` must leave room for one worker"));
    }
    let fill = |field: &mut [c_char], text: &str| {
        field.iter_mut().zip(text.bytes()).for_each(|(to, from)| *to = from as c_char);
    };
    // SAFETY: the structure is all integers and arrays of them.
    let mut worker: pg::BackgroundWorker = unsafe { zeroed() };
    fill(&mut worker.bgw_name, "synod tap");
    fill(&mut worker.bgw_library_name, Inheritance::LIBRARY);
    fill(&mut worker.bgw_function_name, "synod_tap");
    worker.bgw_flags = pg::BGWORKER_SHMEM_ACCESS as c_int;
    worker.bgw_start_time = pg::BgWorkerStart_PostmasterStart;
    worker.bgw_restart_time = pg::BGW_NEVER_RESTART;
    // SAFETY: the server copies it.
    unsafe { pg::RegisterBackgroundWorker(&mut worker) };
    Ok(())
}

#[unsafe(no_mangle)]
extern "C" fn synod_tap(_: pg::Datum) {
    pulse::start();
    turns::start_keeper();
    huge_pages::start();
    // SAFETY: every background worker begins so.
    unsafe { pg::BackgroundWorkerUnblockSignals() };
    tap::run()
}

extern "C" fn on_startup() {
    // SAFETY: the next hook is called as the server would call it.
    unsafe { { NEXT_STARTUP }.inspect(|next| next()) };
    or_raise(wal::find_buffers());
    super::redo::forget_promotion();
    super::process::never_linger();
    spinning::allow();
}

unsafe extern "C" fn on_login(port: *mut pg::Port, status: c_int) {
    // SAFETY: as above. The port is the session's own, and the server reads catalogs during a login too.
    unsafe {
        { NEXT_LOGIN }.inspect(|next| next(port, status));
        match CStr::from_ptr((*port).user_name).to_str() {
            Ok(probe::USER) => or_raise(Err(session::answer_probe())),
            Ok(STORE_ROLE) => yielding::mark_session(),
            _ => {}
        }
        if status == pg::STATUS_OK as c_int {
            or_raise(session::admit(pg::get_role_oid((*port).user_name, true)));
            super::own_session::after_authentication(&*port);
        } else if status != pg::STATUS_EOF {
            session::deny();
        }
    }
}

pub(super) extern "C" fn on_exit(_: c_int, _: pg::Datum) {
    session::leave();
}

extern "C" fn on_transaction(event: pg::XactEvent, _: *mut c_void) {
    if matches!(event, pg::XACT_EVENT_COMMIT | pg::XACT_EVENT_PREPARE)
        && session::slot().is_some()
        && super::server::has_xid()
    {
        holdups::note_commit();
    }
    match event {
        pg::XACT_EVENT_PRE_COMMIT => or_raise(transaction::before(End::Committed)),
        pg::XACT_EVENT_PRE_PREPARE => or_raise(transaction::before(End::Prepared)),
        pg::XACT_EVENT_COMMIT => transaction::after(End::Committed),
        pg::XACT_EVENT_PREPARE => transaction::after(End::Prepared),
        pg::XACT_EVENT_ABORT => transaction::after(End::Aborted),
        // The others are those of parallel workers, which write no commit record and talk to no client.
        _ => {}
    }
}

unsafe extern "C" fn on_analysis(
    state: *mut pg::ParseState,
    query: *mut pg::Query,
    jumble: *mut pg::JumbleState,
) {
    // SAFETY: the query is alive, and the arguments are passed on as they came.
    unsafe {
        heed_cancel_before((*query).utilityStmt);
        { NEXT_ANALYSIS }.inspect(|next| next(state, query, jumble));
    }
}

/// A `ROLLBACK` and its kin must not fail for a cancel. Can raise an error.
unsafe fn heed_cancel_before(utility: *const pg::Node) {
    // SAFETY: the caller passes a node, or a null pointer for a query.
    if unsafe { utility.as_ref() }.is_none_or(|it| it.type_ != pg::T_TransactionStmt) {
        session::strong_reads::heed_cancel();
    }
}

unsafe extern "C" fn on_utility(
    plan: *mut pg::PlannedStmt,
    text: *const c_char,
    is_read_only: bool,
    context: pg::ProcessUtilityContext,
    parameters: pg::ParamListInfo,
    environment: *mut pg::QueryEnvironment,
    receiver: *mut pg::DestReceiver,
    completion: *mut pg::QueryCompletion,
) {
    // SAFETY: the plan has a statement, whose tag says which structure it is. The arguments are passed on as they came.
    unsafe {
        let plan = super::utility::made_lasting(plan);
        let node = (*plan).utilityStmt;
        heed_cancel_before(node);
        or_raise(super::store_role::check(node));
        // It reads a table without the executor.
        if (*node).type_ == pg::T_CopyStmt {
            or_raise(session::functions::check_not_behind(true));
            super::replaced::before_copy(&*node.cast());
        }
        effects::before_utility(node, context == pg::PROCESS_UTILITY_TOPLEVEL);
        let utility = match (*node).type_ {
            pg::T_TransactionStmt => match (*node.cast::<pg::TransactionStmt>()).kind {
                pg::TRANS_STMT_COMMIT_PREPARED => Utility::CommitPrepared(super::prepared::xid_of(
                    (*node.cast::<pg::TransactionStmt>()).gid,
                )),
                _ => Utility::Other,
            },
            pg::T_DiscardStmt => Utility::Discard,
            pg::T_CreatedbStmt if has_option((*node.cast::<pg::CreatedbStmt>()).options, c"oid") => {
                Utility::CreateDatabaseWithOid
            }
            pg::T_CreateTableSpaceStmt => Utility::CreateTablespace,
            pg::T_VacuumStmt => Utility::Vacuum,
            _ => Utility::Other,
        };
        let next = { NEXT_UTILITY }.unwrap_or(pg::standard_ProcessUtility);
        or_raise(statement::run_utility(utility, || {
            next(plan, text, is_read_only, context, parameters, environment, receiver, completion)
        }));
    }
}

unsafe fn has_option(options: *const pg::List, name: &CStr) -> bool {
    // SAFETY: the caller passes a list of options, each of which has a name. An empty list is a null pointer.
    unsafe {
        let cells = options
            .as_ref()
            .map_or(&[][..], |list| std::slice::from_raw_parts(list.elements, list.length as usize));
        cells.iter().any(|cell| CStr::from_ptr((*cell.ptr_value.cast::<pg::DefElem>()).defname) == name)
    }
}

/// Replays a record about a transaction. A commit is noted before any snapshot can show it.
unsafe extern "C" fn on_transaction_redo(reader: *mut pg::XLogReaderState) {
    // SAFETY: the reader holds a decoded record, which is parsed as the server's own function parses it.
    unsafe {
        let record = &*(*reader).record;
        let operation = u32::from(record.header.xl_info) & pg::XLOG_XACT_OPMASK;
        if matches!(operation, pg::XLOG_XACT_COMMIT | pg::XLOG_XACT_COMMIT_PREPARED) {
            let mut commit = zeroed();
            pg::ParseCommitRecord(record.header.xl_info, record.main_data.cast(), &mut commit);
            let xid =
                if operation == pg::XLOG_XACT_COMMIT { record.header.xl_xid } else { commit.twophase_xid };
            store::memory().recent_commits.push(xid, Lsn((*reader).EndRecPtr));
            super::page_hooks::expect_drops(commit.xlocators, commit.nrels);
        } else if matches!(operation, pg::XLOG_XACT_ABORT | pg::XLOG_XACT_ABORT_PREPARED) {
            let mut abort = zeroed();
            pg::ParseAbortRecord(record.header.xl_info, record.main_data.cast(), &mut abort);
            super::page_hooks::expect_drops(abort.xlocators, abort.nrels);
        }
        { NEXT_TRANSACTION_REDO }.inspect(|next| next(reader));
    }
}

unsafe extern "C" fn on_executor_start(query: *mut pg::QueryDesc, flags: c_int) {
    session::before_executing();
    // SAFETY: the query has a plan, and the arguments are passed on as they came.
    unsafe {
        or_raise(session::functions::check_not_behind(!(*(*query).plannedstmt).relationOids.is_null()));
        super::snapshot::retake_until(&mut *query, session::functions::can_tell_position);
        super::replaced::before_query(&*query, flags);
        effects::before_query(&*query, flags);
        { NEXT_EXECUTOR_START }.unwrap_or(pg::standard_ExecutorStart)(query, flags);
    }
}

unsafe extern "C" fn on_executor_end(query: *mut pg::QueryDesc) {
    // SAFETY: the query and its plan are alive until the standard function has run.
    unsafe {
        effects::after_query(&*query);
        { NEXT_EXECUTOR_END }.unwrap_or(pg::standard_ExecutorEnd)(query);
    }
}

/// Tells the store why the server is going down, so that it can tell damage from a full disk or a wrong setting.
unsafe extern "C" fn on_log(error: *mut pg::ErrorData) {
    // SAFETY: the error is alive during the call, and the rest are plain variables.
    unsafe {
        let (level, is_redo) = ((*error).elevel as u32, pg::MyBackendType == pg::B_STARTUP);
        let is_vital = is_redo || !pg::IsUnderPostmaster;
        if is_redo {
            super::redo::note_message(&*error);
        }
        // Any user can raise an error with this code, but not from this file.
        let is_damaged_page = level >= pg::ERROR
            && (*error).sqlerrcode == SqlState::DATA_CORRUPTED.packed()
            && !(*error).filename.is_null()
            && CStr::from_ptr((*error).filename) == c"bufmgr.c";
        if is_damaged_page {
            store::stop_for_damage(&CStr::from_ptr((*error).message).to_string_lossy());
        }
        if level == pg::PANIC || (level == pg::FATAL && is_vital) {
            let (memory, code) = (store::memory(), super::redo::code_of(&*error));
            if memory.fatal_error.compare_exchange(0, code as u32, SeqCst, SeqCst).is_ok() {
                memory.has_failed_in_redo.store(is_redo.into(), SeqCst);
            }
        }
        // The limits of a role and of a database have the same code.
        if level == pg::FATAL
            && (*error).sqlerrcode == SqlState::TOO_MANY_CONNECTIONS.packed()
            && pg::MyBackendType != pg::B_WAL_SENDER
            && !(*error).message_id.is_null()
            && !CStr::from_ptr((*error).message_id).to_bytes().starts_with(b"too many connections for")
        {
            store::memory().refused_logins.fetch_add(1, SeqCst);
        }
        // A router sends a probe for each of its clients.
        if [probe::IS_PRIMARY, probe::IS_REPLICA, probe::IS_NEITHER]
            .map(|code| SqlState(code).packed())
            .contains(&(*error).sqlerrcode)
        {
            (*error).output_to_server = false;
        }
        { NEXT_LOG }.inspect(|next| next(error));
    }
}
