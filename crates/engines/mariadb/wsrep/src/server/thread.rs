//! The server's state for one connection.

use std::ffi::{CStr, CString, c_char};
use std::sync::atomic::Ordering::Relaxed;

use crate::sys::abi::Opaque;
use crate::sys::symbols::symbols;

pub(crate) const SELECT: i32 = 0;
const CREATE_TABLE: i32 = 1;
const CREATE_INDEX: i32 = 2;
const ALTER_TABLE: i32 = 3;
const DELETE: i32 = 7;
const UPDATE_JOIN: i32 = 72;
const TRUNCATE: i32 = 8;
const DROP_TABLE: i32 = 9;
const DROP_INDEX: i32 = 10;
const SHOW_VARIABLES: i32 = 15;
const SHOW_STATUS: i32 = 16;
const SET: i32 = 31;
const CREATE_DATABASE: i32 = 36;
const DROP_DATABASE: i32 = 37;
const ALTER_DATABASE: i32 = 38;
const FLUSH: i32 = 49;
const KILL: i32 = 50;
const ROLLBACK: i32 = 52;
const ROLLBACK_TO_SAVEPOINT: i32 = 53;
const COMMIT: i32 = 54;
const BEGIN: i32 = 59;
const LOCK_TABLES: i32 = 32;
const RENAME_TABLE: i32 = 61;
const OPEN_HANDLER: i32 = 67;
const DO: i32 = 74;
const CALL: i32 = 88;
/// `ALTER PROCEDURE` and `ALTER FUNCTION`.
const ROUTINE_CHANGES: [i32; 2] = [90, 91];
const CREATE_VIEW: i32 = 99;
const DROP_VIEW: i32 = 100;
const DROP_TRIGGER: i32 = 102;
const CREATE_EVENT: i32 = 120;
const ALTER_EVENT: i32 = 121;
const DROP_EVENT: i32 = 122;
const BLOCK: i32 = 142;
const CREATE_SEQUENCE: i32 = 147;
const DROP_SEQUENCE: i32 = 148;
const BACKUP_LOCK: i32 = 160;
const UNPARSED: i32 = 161;
const NO_REQUEST: i32 = 0;
const TEXT_REQUEST: i32 = 3;
const DATABASE_REQUEST: i32 = 2;
const USER_REQUEST: i32 = 17;
/// `COM_INIT_DB`, `COM_CONNECT` and `COM_CHANGE_USER`.
const DATABASE_CHOICES: [i32; 3] = [DATABASE_REQUEST, 11, USER_REQUEST];
const FIELD_LIST_REQUEST: i32 = 4;
const REFRESH_REQUEST: i32 = 7;
const KILL_REQUEST: i32 = 12;
const PREPARATION: i32 = 22;
pub(crate) const EXECUTION: i32 = 23;
const VALUE_AHEAD: i32 = 24;
const CLOSING: i32 = 25;
const FETCH: i32 = 28;
const BATCH: i32 = 250;
const READ_HANDLER: i32 = 69;
/// `REPAIR TABLE` and `OPTIMIZE TABLE`.
const REBUILDS: [i32; 2] = [39, 45];
/// `ANALYZE TABLE` and `CHECKSUM TABLE`.
const INSPECTIONS: [i32; 2] = [51, 85];
/// `CREATE TABLE`, `UPDATE`, `INSERT ... SELECT` and `REPLACE ... SELECT`.
const COPIES: [i32; 4] = [CREATE_TABLE, 4, 6, 41];
/// `INSERT` and `REPLACE`, without a `SELECT`.
const INSERTS: [i32; 2] = [5, 40];
/// Each form of `UPDATE`, `INSERT`, `DELETE`, `LOAD` and `REPLACE`.
const WRITES: [i32; 9] = [4, 5, 6, DELETE, 30, 40, 41, 71, UPDATE_JOIN];
/// The server's `CF_IMPLICIT_COMMIT_BEGIN`.
const COMMITS_FIRST: u32 = 1 << 6;
pub(crate) const AUTOCOMMIT_OFF: i64 = 1 << 19;
pub(crate) const BEGUN: i64 = 1 << 20;
const TABLES_LOCKED: i64 = 1 << 21;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Isolation {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// A connection or an applier, lent for the length of one call from the server.
pub struct Thread(pub(crate) Opaque);

/// Calls one of the server's functions whose first argument is a thread.
macro_rules! ask {
    ($thread:expr, $function:ident $(, $argument:expr)*) => {
        // SAFETY: a `Thread` is alive for as long as it is lent.
        unsafe { (symbols().$function)($thread.0 $(, $argument)*) }
    };
}

impl Thread {
    /// # Safety
    /// `thread` must be a thread of the server that outlives the result.
    pub(crate) unsafe fn new(thread: Opaque) -> Self {
        Self(thread)
    }

    /// The one on whose behalf the server has made the current call.
    pub(crate) fn current() -> Self {
        Self::current_if_any().expect("the server called from a thread with a connection")
    }

    pub(crate) fn current_if_any() -> Option<Self> {
        // SAFETY: it only reads a thread-local variable.
        let thread = unsafe { (symbols()._current_thd)() };
        (!thread.is_null()).then_some(Self(thread))
    }

    /// What `CONNECTION_ID()` gives. It is 0 for a [`Sql`](crate::Sql) connection.
    pub fn connection(&self) -> u64 {
        ask!(self, thd_get_thread_id)
    }

    /// A number that changes with each statement.
    pub fn statement(&self) -> u64 {
        ask!(self, thd_query_id)
    }

    /// Gives the text of the current statement to `read`.
    pub fn with_query<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        let query = ask!(self, thd_query_string);
        // SAFETY: only this thread changes its query, and it is here.
        read(unsafe { (*query).bytes() })
    }

    /// The default database of the current statement.
    pub fn database(&self) -> Vec<u8> {
        let name = ask!(self, thd_current_db);
        // SAFETY: only this thread changes that, and it is here.
        unsafe { (*name).bytes() }.to_vec()
    }

    /// The command of its current request.
    pub(crate) fn request(&self) -> i32 {
        ask!(self, thd_current_command)
    }

    /// Whether the current request came as text, and not through the protocol for prepared statements.
    pub fn is_in_text_request(&self) -> bool {
        ask!(self, thd_current_command) == TEXT_REQUEST
    }

    /// Whether it is logging in, or its request is the protocol's own for a default database.
    pub(crate) fn is_choosing_database(&self) -> bool {
        DATABASE_CHOICES.contains(&ask!(self, thd_current_command))
    }

    /// Whether its request is `COM_INIT_DB`.
    pub fn is_changing_database(&self) -> bool {
        ask!(self, thd_current_command) == DATABASE_REQUEST
    }

    /// Whether its request is `COM_CHANGE_USER`.
    pub fn is_changing_user(&self) -> bool {
        ask!(self, thd_current_command) == USER_REQUEST
    }

    /// Whether its request executes a prepared statement, once or as a batch.
    pub fn is_in_execute_request(&self) -> bool {
        [EXECUTION, BATCH].contains(&ask!(self, thd_current_command))
    }

    /// Whether its request is the protocol's own for the columns of a table.
    pub fn is_listing_fields(&self) -> bool {
        ask!(self, thd_current_command) == FIELD_LIST_REQUEST
    }

    /// Whether it waits for its client's next request.
    pub fn is_idle(&self) -> bool {
        ask!(self, thd_current_command) == NO_REQUEST
    }

    /// Whether the current request sends a value ahead of a prepared statement's execution.
    pub fn is_taking_value(&self) -> bool {
        ask!(self, thd_current_command) == VALUE_AHEAD
    }

    /// Whether it does that, or closes a prepared statement.
    pub fn gives_no_answer(&self) -> bool {
        [VALUE_AHEAD, CLOSING].contains(&ask!(self, thd_current_command))
    }

    /// Whether it fetches a cursor's rows in a transaction that was aborted. The server keeps that error for the next
    /// request, but its answer says that no transaction is open.
    pub fn is_fetching_after_abort(&self) -> bool {
        ask!(self, thd_current_command) == FETCH
            && self.transaction().is_some()
            && self.text(ask!(self, wsrep_thd_transaction_state_str)) == Some(c"aborted")
    }

    /// Whether the current request executes a prepared statement for many rows of values.
    pub fn is_in_batch(&self) -> bool {
        ask!(self, thd_current_command) == BATCH
    }

    /// Whether the current request only prepares a statement.
    pub fn is_in_prepare_request(&self) -> bool {
        ask!(self, thd_current_command) == PREPARATION
    }

    /// Whether the server has marked its statement as not parsed yet.
    pub(crate) fn is_unparsed(&self) -> bool {
        ask!(self, thd_sql_command) == UNPARSED
    }

    /// Whether the current statement is a `SELECT`.
    pub fn is_selecting(&self) -> bool {
        ask!(self, thd_sql_command) == SELECT
    }

    /// Whether the current statement is a `DELETE` from one table.
    pub fn is_deleting(&self) -> bool {
        ask!(self, thd_sql_command) == DELETE
    }

    /// Whether the current statement is a `DO`.
    pub(crate) fn is_doing(&self) -> bool {
        ask!(self, thd_sql_command) == DO
    }

    /// Whether the current statement is an `INSERT` or a `REPLACE` of values that it lists.
    pub fn is_inserting_values(&self) -> bool {
        INSERTS.contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is an `INSERT` of any form, and no `REPLACE`.
    pub(crate) fn is_inserting(&self) -> bool {
        [5, 6].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is an `UPDATE` or a `DELETE` of any form.
    pub(crate) fn is_updating_or_deleting(&self) -> bool {
        [4, DELETE, 71, UPDATE_JOIN].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is an `UPDATE` of a join.
    pub(crate) fn is_updating_join(&self) -> bool {
        ask!(self, thd_sql_command) == UPDATE_JOIN
    }

    /// Whether the current statement is a `SHOW VARIABLES` or a `SHOW STATUS`.
    pub fn is_showing_server_state(&self) -> bool {
        [SHOW_VARIABLES, SHOW_STATUS].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `CREATE TABLE`.
    pub fn is_creating_table(&self) -> bool {
        ask!(self, thd_sql_command) == CREATE_TABLE
    }

    /// Whether the current statement is a `CREATE DATABASE`.
    pub fn is_creating_database(&self) -> bool {
        ask!(self, thd_sql_command) == CREATE_DATABASE
    }

    /// Whether the current statement is an `ALTER DATABASE`.
    pub fn is_altering_database(&self) -> bool {
        ask!(self, thd_sql_command) == ALTER_DATABASE
    }

    /// Whether the current statement is a `CREATE SEQUENCE`.
    pub fn is_creating_sequence(&self) -> bool {
        ask!(self, thd_sql_command) == CREATE_SEQUENCE
    }

    /// Whether the current statement is an `ALTER TABLE` or a `CREATE INDEX`. Those take effect wholly or not at all.
    pub fn is_altering_table(&self) -> bool {
        [CREATE_INDEX, ALTER_TABLE].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `REPAIR` or an `OPTIMIZE`.
    pub fn is_rebuilding_tables(&self) -> bool {
        REBUILDS.contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `DROP INDEX`.
    pub fn is_dropping_index(&self) -> bool {
        ask!(self, thd_sql_command) == DROP_INDEX
    }

    /// Whether the current statement is a `SET`, which `SET PASSWORD` is too.
    pub fn is_setting(&self) -> bool {
        ask!(self, thd_sql_command) == SET
    }

    /// Whether the current statement is a `CREATE VIEW` or an `ALTER VIEW`.
    pub fn is_creating_view(&self) -> bool {
        ask!(self, thd_sql_command) == CREATE_VIEW
    }

    /// Whether the current statement is a `DROP VIEW`.
    pub fn is_dropping_view(&self) -> bool {
        ask!(self, thd_sql_command) == DROP_VIEW
    }

    /// Whether the current statement creates, alters or drops an event.
    pub fn is_about_event(&self) -> bool {
        self.is_defining_event() || self.is_dropping_event()
    }

    /// Whether the current statement is a `DROP EVENT`.
    pub fn is_dropping_event(&self) -> bool {
        ask!(self, thd_sql_command) == DROP_EVENT
    }

    /// Whether it has `INSERT` and `UPDATE` on `mysql`, with which a `GRANT` may create and alter any account.
    pub fn may_write_accounts(&self) -> bool {
        const INSERT_AND_UPDATE: u64 = 2 | 4;
        let none = std::ptr::null_mut();
        !ask!(self, lacks_rights, INSERT_AND_UPDATE, c"mysql".as_ptr(), none, none, true, true)
    }

    /// Whether the current statement is a `DROP TRIGGER`.
    pub fn is_dropping_trigger(&self) -> bool {
        ask!(self, thd_sql_command) == DROP_TRIGGER
    }

    /// Whether the current statement is a `TRUNCATE`.
    pub fn is_truncating_table(&self) -> bool {
        ask!(self, thd_sql_command) == TRUNCATE
    }

    /// Whether the current statement is a `DROP TABLE` or a `DROP DATABASE`.
    pub fn is_dropping_tables(&self) -> bool {
        [DROP_TABLE, DROP_DATABASE].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `DROP SEQUENCE`.
    pub fn is_dropping_sequences(&self) -> bool {
        ask!(self, thd_sql_command) == DROP_SEQUENCE
    }

    /// Whether the current statement is a `CREATE EVENT` or an `ALTER EVENT`.
    pub fn is_defining_event(&self) -> bool {
        [CREATE_EVENT, ALTER_EVENT].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is an `ALTER PROCEDURE` or an `ALTER FUNCTION`.
    pub fn is_altering_routine(&self) -> bool {
        ROUTINE_CHANGES.contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `RENAME TABLE`.
    pub fn is_renaming_tables(&self) -> bool {
        ask!(self, thd_sql_command) == RENAME_TABLE
    }

    /// Whether the current statement is a `HANDLER ... OPEN` or a `BACKUP LOCK`, whose lock outlasts it.
    pub fn is_pinning_table(&self) -> bool {
        [OPEN_HANDLER, BACKUP_LOCK].contains(&ask!(self, thd_sql_command))
    }

    /// Whether a `LOCK TABLES` is in force.
    pub fn has_locked_tables(&self) -> bool {
        ask!(self, thd_test_options, TABLES_LOCKED) != 0
    }

    /// Whether the server asks the kernel for the thread's CPU time, as it does for `userstat`.
    pub fn is_cpu_timed(&self) -> bool {
        symbols().opt_userstat_running.load(Relaxed) != 0
    }

    /// Whether the session has any temporary table.
    pub fn has_temporary_tables(&self) -> bool {
        ask!(self, has_temporary_tables)
    }

    /// The server's number for the open transaction, if there is one.
    pub fn transaction(&self) -> Option<u64> {
        Some(ask!(self, wsrep_thd_transaction_id)).filter(|&number| number != u64::MAX)
    }

    /// The whole seconds of the current statement's `UNIX_TIMESTAMP()`.
    pub fn seconds(&self) -> u64 {
        ask!(self, thd_start_utime) / 1_000_000
    }

    /// The fraction of a second in the current statement's `NOW(6)`.
    pub fn microseconds(&self) -> u32 {
        (ask!(self, thd_start_utime) % 1_000_000) as u32
    }

    /// Whether it runs a statement that every member runs, as a session or as an applier.
    pub fn is_changing_schema(&self) -> bool {
        ask!(self, wsrep_thd_is_toi) != 0
    }

    /// Stops the current request as `max_statement_time` would, before it opens a table.
    pub fn interrupt(&self) {
        ask!(self, thd_kill_timeout)
    }

    /// Has the server roll the whole transaction back as the current statement fails, as after a deadlock.
    pub fn request_rollback(&self) {
        ask!(self, request_rollback, true)
    }

    /// Has InnoDB take the snapshot of the open transaction now, unless it has one.
    pub fn begin_snapshot(&self) {
        ask!(self, begin_snapshot);
    }

    /// Whether the rows that it changes go into write sets of its own.
    pub fn is_replicated(&self) -> bool {
        ask!(self, wsrep_on) != 0 && ask!(self, wsrep_thd_is_local) != 0
    }

    /// Whether it applies the rows of a write set.
    pub(crate) fn is_applying(&self) -> bool {
        ask!(self, wsrep_thd_is_applying) != 0
    }

    /// Whether it applies a record of the log, be that rows or a schema change.
    pub(crate) fn is_applier(&self) -> bool {
        self.is_applying() || (self.is_changing_schema() && ask!(self, wsrep_thd_is_local_toi) == 0)
    }

    /// Whether the server is writing a table that it keeps out of write sets, such as its own `gtid_slave_pos`.
    pub(crate) fn ignores_table(&self) -> bool {
        ask!(self, ignores_table) != 0
    }

    /// A bit for each of its settings that is on or off.
    pub(crate) fn options(&self) -> i64 {
        ask!(self, thd_test_options, -1)
    }

    /// Whether a transaction that `BEGIN` opened is still open.
    pub fn has_begun(&self) -> bool {
        ask!(self, thd_test_options, BEGUN) != 0
    }

    /// Whether each statement is a transaction of its own.
    pub fn is_autocommitting(&self) -> bool {
        ask!(self, thd_test_options, BEGUN | AUTOCOMMIT_OFF) == 0
    }

    /// Whether its writes lock all that they read, as they do from `REPEATABLE READ` up.
    pub fn locks_what_writes_read(&self) -> bool {
        self.isolation() >= Isolation::RepeatableRead
    }

    /// Whether they also take no snapshot. At `SERIALIZABLE`, `innodb_snapshot_isolation` has every statement take one.
    pub fn writes_without_snapshot(&self) -> bool {
        self.isolation() == Isolation::RepeatableRead
    }

    /// Whether all of a transaction's plain reads come from one snapshot.
    pub fn keeps_snapshot(&self) -> bool {
        self.isolation() == Isolation::RepeatableRead
    }

    pub(crate) fn isolation(&self) -> Isolation {
        match ask!(self, thd_tx_isolation) {
            0 => Isolation::ReadUncommitted,
            1 => Isolation::ReadCommitted,
            2 => Isolation::RepeatableRead,
            _ => Isolation::Serializable,
        }
    }

    /// Whether the current statement, although it is no `SELECT`, takes no locks in the tables that it only reads.
    pub(crate) fn reads_sources_without_locks(&self) -> bool {
        let command = ask!(self, thd_sql_command);
        INSPECTIONS.contains(&command) || (COPIES.contains(&command) && !self.locks_what_writes_read())
    }

    /// Whether the current statement is a `BEGIN` or a `START TRANSACTION`.
    pub fn is_beginning(&self) -> bool {
        ask!(self, thd_sql_command) == BEGIN
    }

    /// Whether the current statement is a `COMMIT`, or a `ROLLBACK` of the whole transaction.
    pub fn is_ending_transaction(&self) -> bool {
        [COMMIT, ROLLBACK].contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `ROLLBACK` of the whole transaction.
    pub fn is_rolling_back(&self) -> bool {
        ask!(self, thd_sql_command) == ROLLBACK
    }

    /// Whether the current statement is of a kind that first commits what is open.
    pub fn commits_first(&self) -> bool {
        [BEGIN, LOCK_TABLES].contains(&ask!(self, thd_sql_command))
            || ask!(self, commits_first, COMMITS_FIRST)
    }

    /// Whether the current statement is of a kind that changes rows.
    pub fn is_writing(&self) -> bool {
        WRITES.contains(&ask!(self, thd_sql_command))
    }

    /// Whether the current statement is a `ROLLBACK TO`.
    pub fn is_returning_to_savepoint(&self) -> bool {
        ask!(self, thd_sql_command) == ROLLBACK_TO_SAVEPOINT
    }

    /// Whether the current statement is a `KILL`, or the request is the protocol's own for that.
    pub fn is_killing(&self) -> bool {
        ask!(self, thd_sql_command) == KILL || ask!(self, thd_current_command) == KILL_REQUEST
    }

    /// Whether the statement is a `BINLOG`, which repeats rows just as another server has logged them.
    pub(crate) fn is_replaying_rows(&self) -> bool {
        // The server forgets the kind of statement as it opens the tables of an event.
        self.is_unparsed() && self.with_query(|query| query.starts_with(b"BINLOG '"))
    }

    /// Whether it is killing, or its request is the protocol's own for `FLUSH`. The server commits first for those, and
    /// does not end the transaction as wsrep needs.
    pub fn commits_on_the_side(&self) -> bool {
        self.is_killing() || ask!(self, thd_current_command) == REFRESH_REQUEST
    }

    /// Whether the current statement is a `FLUSH`.
    pub(crate) fn is_flushing(&self) -> bool {
        ask!(self, thd_sql_command) == FLUSH
    }

    /// Whether the current statement is a `HANDLER ... READ`.
    pub(crate) fn is_reading_handler(&self) -> bool {
        ask!(self, thd_sql_command) == READ_HANDLER
    }

    /// Whether the server is running a `LOCK TABLES` at this moment.
    pub fn is_locking_tables(&self) -> bool {
        ask!(self, thd_in_lock_tables) != 0
    }

    /// Whether the statement should stop, because of `KILL`, a timeout, an abort or a shutdown.
    pub fn is_interrupted(&self) -> bool {
        ask!(self, thd_kill_level) != 0
    }

    /// The error that the server would give for that.
    pub fn interruption(&self) -> u32 {
        ask!(self, killed_errno) as u32
    }

    /// Whether the transaction has begun, and neither a commit nor a rollback has.
    pub fn is_transaction_running(&self) -> bool {
        self.transaction().is_some()
            && self.text(ask!(self, wsrep_thd_transaction_state_str)) == Some(c"executing")
    }

    /// Whether the transaction is on its way to a commit, and not to a rollback.
    pub fn is_committing(&self) -> bool {
        self.text(ask!(self, wsrep_thd_transaction_state_str)) == Some(c"committing")
    }

    /// Whether the transaction has committed, and wsrep has yet to hear that its statement is over.
    pub(crate) fn has_committed(&self) -> bool {
        self.text(ask!(self, wsrep_thd_transaction_state_str)) == Some(c"committed")
    }

    /// Whether the current statement is a `CALL`, and not one of its procedure's.
    pub fn is_calling(&self) -> bool {
        ask!(self, thd_sql_command) == CALL
    }

    /// Whether the current statement is a `BEGIN NOT ATOMIC`, an `IF` or the like, and not one of those inside it.
    pub fn is_running_block(&self) -> bool {
        ask!(self, thd_sql_command) == BLOCK
    }

    /// Whether the server has finished running the request.
    pub(crate) fn has_answered(&self) -> bool {
        self.text(ask!(self, wsrep_thd_client_state_str)) != Some(c"exec")
    }

    /// The error with which the current statement has failed, or 0.
    pub fn error(&self) -> u32 {
        ask!(self, thd_current_status) as u32
    }

    /// The text of that error.
    pub fn message(&self) -> String {
        self.text(ask!(self, thd_get_error_message).cast()).unwrap_or_default().to_string_lossy().into()
    }

    /// The name with which the client logged in.
    pub fn user(&self) -> String {
        self.text(ask!(self, thd_user_name)).unwrap_or_default().to_string_lossy().into()
    }

    /// Whether the client came over TCP, and not through the server's socket file.
    pub fn is_remote(&self) -> bool {
        !ask!(self, thd_client_ip).is_null()
    }

    /// Fails the current statement, unless it has failed already. That also stops the rest of its request.
    pub fn raise(&self, code: u32, message: &str) {
        let message = CString::new(message.replace('\0', " ")).expect("it has no NUL");
        // SAFETY: the format takes one C string.
        unsafe { (symbols().my_printf_error)(code, c"%s".as_ptr(), 0, message.as_ptr()) }
    }

    fn text(&self, text: *const c_char) -> Option<&CStr> {
        // SAFETY: each caller passes a C string that is static or belongs to this thread, or else null.
        (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) })
    }
}
