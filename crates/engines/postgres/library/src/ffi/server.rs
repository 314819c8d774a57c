//! Calls about the server's process, its transaction and its errors.

use std::ffi::{CStr, c_int};
use std::ptr::null;

use super::{hooks, pg};
use crate::refusal::Refusal;

static mut TURNS: c_int = 14;
static mut STRONG_READS: bool = false;
const STRONG_READS_NAME: &CStr = c"synod.strong_reads";

/// Adds `synod.turns` to the server's settings. journal/postgres-speed.md says how its default was chosen.
pub(super) fn define_settings() {
    let (name, about) =
        (c"synod.turns".as_ptr(), c"How many writers run at once. 0 means any number.".as_ptr());
    // SAFETY: the texts and the variable are static, and the library is being preloaded.
    unsafe {
        pg::DefineCustomIntVariable(
            name,
            about,
            null(),
            &raw mut TURNS,
            TURNS,
            0,
            1024,
            pg::PGC_POSTMASTER,
            0,
            None,
            None,
            None,
        );
    }
}

/// Adds `synod.strong_reads`, which can be chosen only as a session begins. With it a replica shows every acknowledged commit. It is off
/// because each request then waits for a majority, and the router's port for readers turns it on. See journal/postgres-strong-reads.md.
pub(super) fn define_strong_reads() {
    let (name, about) =
        (STRONG_READS_NAME.as_ptr(), c"Whether a replica shows every acknowledged commit.".as_ptr());
    let (value, context) = (&raw mut STRONG_READS, pg::PGC_BACKEND);
    // SAFETY: as above.
    unsafe { pg::DefineCustomBoolVariable(name, about, null(), value, false, context, 0, None, None, None) }
}

/// Turns that on for the client that is logging in, unless its own options say otherwise.
pub fn ask_for_strong_reads() {
    // SAFETY: the server sets the client's options with the same call, a moment later.
    unsafe {
        pg::SetConfigOption(STRONG_READS_NAME.as_ptr(), c"on".as_ptr(), pg::PGC_BACKEND, pg::PGC_S_CLIENT)
    }
}

/// The value of `synod.strong_reads`.
pub fn wants_strong_reads() -> bool {
    // SAFETY: it is a plain variable.
    unsafe { STRONG_READS }
}

/// The value of `synod.turns`.
pub fn turn_count() -> u64 {
    // SAFETY: it does not change once the server has started.
    unsafe { TURNS as u64 }
}

/// Whether no transaction is open, not even one that has failed.
pub fn is_between_transactions() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { !pg::IsTransactionOrTransactionBlock() }
}

/// Whether the server is a standby, or has not finished its promotion.
pub fn is_in_recovery() -> bool {
    // SAFETY: it only reads shared memory, which exists before any hook can run.
    unsafe { pg::RecoveryInProgress() }
}

/// Whether the postmaster has been told to let clients in.
pub fn takes_logins() -> bool {
    // SAFETY: it only reads shared memory.
    !is_in_recovery() || unsafe { pg::HotStandbyActive() }
}

/// Ends any pause of replay.
pub fn resume_replay() {
    // SAFETY: these only use a field of shared memory, as `pg_wal_replay_resume` does.
    unsafe {
        if pg::GetRecoveryPauseState() != pg::RECOVERY_NOT_PAUSED {
            pg::SetRecoveryPause(false);
        }
    }
}

/// Whether this process may hold one of the locks without which no WAL can be inserted or written.
pub fn is_in_critical_section() -> bool {
    // SAFETY: it is a plain counter, which the server declares as volatile.
    unsafe { (&raw const pg::CritSectionCount).read_volatile() > 0 }
}

/// Whether this process serves a connection for replication, as it does for a base backup.
pub fn is_wal_sender() -> bool {
    // SAFETY: it is a plain variable.
    unsafe { pg::MyBackendType == pg::B_WAL_SENDER }
}

/// Whether this process is cleaning up before it exits.
pub fn is_exiting() -> bool {
    // SAFETY: it is a plain variable.
    unsafe { pg::proc_exit_inprogress }
}

/// Whether a transaction is open, and has not failed.
pub fn is_in_transaction() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { pg::IsTransactionState() }
}

/// Whether the session is inside `BEGIN`, or in a request with several statements.
pub fn is_in_block() -> bool {
    // SAFETY: it only reads a variable.
    unsafe { pg::IsTransactionBlock() }
}

/// The xid of the open transaction, or 0.
pub fn xid() -> u32 {
    // SAFETY: it only reads a variable.
    unsafe { pg::GetTopTransactionIdIfAny() }
}

/// Whether the open transaction will write a commit record.
pub fn has_xid() -> bool {
    xid() != 0
}

/// A count that starts at 0, and grows whenever the open transaction has changed or locked rows. Can raise an error.
pub fn count_writes() -> u32 {
    // SAFETY: the server makes the same calls between any two commands. The counter moves only if the last one wrote.
    unsafe {
        pg::CommandCounterIncrement();
        pg::GetCurrentCommandId(false)
    }
}

/// Whether the next statement will read from a snapshot that has been taken already.
pub fn keeps_snapshot() -> bool {
    is_in_block() && is_above_read_committed()
}

/// Whether all statements of the open transaction share one snapshot.
pub fn is_above_read_committed() -> bool {
    // SAFETY: it is a plain variable.
    unsafe { pg::XactIsoLevel >= pg::XACT_REPEATABLE_READ as c_int }
}

/// Whether the open transaction has taken a snapshot that all its statements use.
pub fn has_lasting_snapshot() -> bool {
    // SAFETY: it is a plain variable.
    keeps_snapshot() && unsafe { pg::FirstSnapshotSet }
}

/// Whether the commit of the open transaction will remove the files of a table or an index.
pub fn drops_files() -> bool {
    // SAFETY: the server makes the same call as it commits. The list is freed with the transaction.
    unsafe { pg::smgrGetPendingDeletes(true, &mut std::ptr::null_mut()) > 0 }
}

/// Drops and empties the tables that ask for that `ON COMMIT`, as the server is about to. Can raise an error.
pub fn clear_temporary_tables() {
    const HAS_USED_ANY: c_int = pg::XACT_FLAGS_ACCESSEDTEMPNAMESPACE as c_int;
    // SAFETY: the transaction's triggers have fired, and its portals are closed. The server's own call then passes over a table
    // that has been dropped, and empties none without the flag, which a commit needs for nothing else.
    unsafe {
        if pg::MyXactFlags & HAS_USED_ANY != 0 {
            pg::PreCommit_on_commit_actions();
            pg::MyXactFlags &= !HAS_USED_ANY;
        }
    }
}

/// A value of `synchronous_commit`.
#[derive(Clone, Copy)]
pub struct CommitMode(c_int);

impl CommitMode {
    pub const ASYNCHRONOUS: Self = Self(pg::SYNCHRONOUS_COMMIT_OFF as c_int);
}

/// Changes the variable behind `synchronous_commit`. It must be changed back before the transaction's settings are undone.
pub fn replace_commit_mode(mode: CommitMode) -> CommitMode {
    // SAFETY: it is a plain integer, and both values are valid for it.
    CommitMode(unsafe { (&raw mut pg::synchronous_commit).replace(mode.0) })
}

/// The OID of the role that has logged in, unless that is a superuser. Can raise an error.
pub fn ordinary_user() -> Option<u32> {
    // SAFETY: SQL functions run in a transaction, where catalogs may be read.
    unsafe { Some(pg::GetSessionUserId()).filter(|&role| !pg::superuser_arg(role)) }
}

/// A small number that no other live process of the server has.
pub fn process_index() -> usize {
    // SAFETY: a process that logs in or runs a transaction has an entry in that array.
    unsafe { pg::MyProc.offset_from_unsigned((*pg::ProcGlobal).allProcs) }
}

/// Whether the process with this [index](process_index) waits for a lock on a row, a table or another object.
pub fn waits_for_lock(index: usize) -> bool {
    // SAFETY: the entry exists for as long as the server does. The pointer is only compared, so it may change meanwhile.
    unsafe { !(&raw const (*(*pg::ProcGlobal).allProcs.add(index)).waitLock).read_volatile().is_null() }
}

/// Whether any client waits for a row, or for a table that it would not only read or vacuum.
pub fn has_waiting_writer() -> bool {
    // SAFETY: the clients' entries come first, and exist for as long as the server does. The fields are plain numbers,
    // which may change meanwhile.
    (0..unsafe { pg::MaxConnections } as usize).any(|index| unsafe {
        let other = (*pg::ProcGlobal).allProcs.add(index);
        let mode = (&raw const (*other).waitLockMode).read_volatile() as u32;
        match (&raw const (*other).wait_event_info).read_volatile() ^ pg::PG_WAIT_LOCK {
            _ if !waits_for_lock(index) => false,
            pg::LOCKTAG_RELATION => !matches!(mode, pg::AccessShareLock | pg::ShareUpdateExclusiveLock),
            kind => matches!(kind, pg::LOCKTAG_TUPLE | pg::LOCKTAG_TRANSACTION),
        }
    })
}

/// What this process says that it waits for, or 0.
pub(super) fn wait_event() -> u32 {
    // SAFETY: only this process writes the field.
    unsafe { pg::MyProc.as_ref().map_or(0, |own| own.wait_event_info) }
}

/// Whether a process that is about to sleep waits for a client that has not proved who it is.
pub fn waits_for_credentials() -> bool {
    // SAFETY: these are plain variables. Until it has an entry, such a process waits for nothing but its client.
    unsafe {
        pg::ClientAuthInProgress
            && (pg::MyProc.is_null() || wait_event() == pg::WAIT_EVENT_CLIENT_READ || waits_to_write())
    }
}

/// Whether this process waits for its client to read.
pub fn waits_to_write() -> bool {
    wait_event() == pg::WAIT_EVENT_CLIENT_WRITE
}

/// Whether replay waits for this session's transaction, or for its hold on a page.
pub fn holds_up_replay() -> bool {
    // SAFETY: a session has that entry, whose flag replay may change meanwhile. The call only reads.
    unsafe {
        (&raw const (*pg::MyProc).recoveryConflictPending).read_volatile()
            || pg::HoldingBufferPinThatDelaysRecovery()
    }
}

/// Whether the signal to end waits to be handled.
pub fn is_told_to_end() -> bool {
    // SAFETY: signal handlers write it, so it is read as volatile.
    unsafe { (&raw const pg::ProcDiePending).read_volatile() != 0 }
}

/// Asks the postmaster to look at its own state, which changes nothing. Returns whether it has taken the last such request.
pub fn ask_postmaster() -> bool {
    // SAFETY: these only use a flag in shared memory and send a signal, so any thread may call them. Clearing the flag loses
    // no other process's request, since it is set again.
    unsafe {
        let is_pending = pg::CheckPostmasterSignal(pg::PMSIGNAL_ADVANCE_STATE_MACHINE);
        pg::SendPostmasterSignal(pg::PMSIGNAL_ADVANCE_STATE_MACHINE);
        !is_pending
    }
}

/// Whether it sleeps for a lightweight lock, as on a page or on the table of locks.
pub fn waits_for_lightweight_lock(index: usize) -> bool {
    // SAFETY: the entry exists for as long as the server does, and the field is one byte in every version.
    unsafe {
        (&raw const (*(*pg::ProcGlobal).allProcs.add(index)).lwWaiting).cast::<u8>().read_volatile() != 0
    }
}

/// Has [`crate::session::leave`] called when this process exits.
///
/// A worker may first commit inside `PG_ENSURE_ERROR_CLEANUP`, which fails if the earlier list has grown meanwhile.
pub fn call_at_exit() {
    // SAFETY: the callback takes no argument, and shared memory outlasts both lists.
    unsafe {
        let register =
            if pg::MyBackendType == pg::B_BG_WORKER { pg::on_shmem_exit } else { pg::before_shmem_exit };
        register(Some(hooks::on_exit), 0);
    }
}

/// Whether a cancel or another signal waits to be handled.
pub fn has_interrupt() -> bool {
    // SAFETY: signal handlers write it, so it is read as volatile.
    unsafe { (&raw const pg::InterruptPending).read_volatile() != 0 }
}

/// Whether a cancel does.
pub fn has_cancel() -> bool {
    // SAFETY: as above.
    unsafe { (&raw const pg::QueryCancelPending).read_volatile() != 0 }
}

/// Cancels the running statement, which raises an error.
pub fn cancel() {
    // SAFETY: the server's own handler of that signal sets the same flags.
    unsafe {
        (&raw mut pg::QueryCancelPending).write_volatile(1);
        (&raw mut pg::InterruptPending).write_volatile(1);
    }
    handle_interrupts();
}

/// Drops any cancel that waits, and the statement's time limit.
pub fn forget_cancel() {
    // SAFETY: the server does the same after an error. Signal handlers write the flag, so it is written as volatile.
    unsafe {
        pg::disable_timeout(pg::STATEMENT_TIMEOUT, false);
        (&raw mut pg::QueryCancelPending).write_volatile(0);
    }
}

/// Handles any signal that waits. Can raise an error.
pub fn handle_interrupts() {
    if has_interrupt() {
        // SAFETY: callers hold no lock, and nothing with a destructor.
        unsafe { pg::ProcessInterrupts() }
    }
}

/// Sends the client a notice. Can raise an error.
pub(super) fn notice(message: &CStr) {
    // SAFETY: this is what `ereport` expands to.
    unsafe {
        if pg::errstart(pg::NOTICE as c_int, null()) {
            pg::errmsg_internal(c"%s".as_ptr(), message.as_ptr());
            pg::errfinish(c"synod".as_ptr(), 0, c"synod".as_ptr());
        }
    }
}

/// Gives the value, or else has the server raise the error.
pub(super) fn or_raise<T>(result: Result<T, Refusal>) -> T {
    let Refusal { state, message, is_fatal } = match result {
        Ok(value) => return value,
        Err(refusal) => refusal,
    };
    // SAFETY: this is what `ereport` expands to. The message is copied, and dropped before the jump.
    unsafe {
        pg::errstart(if is_fatal { pg::FATAL } else { pg::ERROR } as c_int, null());
        pg::errcode(state.packed());
        pg::errmsg_internal(c"%.*s".as_ptr(), message.len() as c_int, message.as_ptr());
        drop(message);
        pg::errfinish(c"synod".as_ptr(), 0, c"synod".as_ptr());
    }
    unreachable!("the server does not return from an error")
}
