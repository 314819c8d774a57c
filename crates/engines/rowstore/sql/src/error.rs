//! Every error that a client can get, with MySQL's number and SQLSTATE.

use std::borrow::Cow;
use std::fmt::Display;

use synod_types::TxnId;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// The most of a value that an error quotes. Clients keep 512 bytes of a message, and a value may be 64 MiB
/// long.
const QUOTED_BYTES: usize = 128;

/// A failed statement, as the MySQL protocol reports it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ERROR {code} ({state}): {message}")]
pub struct Error {
    /// MySQL's error number.
    pub code: u16,
    /// The five characters of the SQLSTATE.
    pub state: &'static str,
    /// The message for a person to read.
    pub message: String,
}

/// The numbers that the session itself acts on.
impl Error {
    pub(crate) const CONFLICT: u16 = 1020;
    pub(crate) const OVERLOADED: u16 = 1040;
    pub(crate) const OUT_OF_MEMORY: u16 = 1041;
    pub(crate) const DISCONNECTED: u16 = 1158;
    pub(crate) const OUTCOME_UNKNOWN: u16 = 1180;
    pub(crate) const TIMEOUT: u16 = 1205;
    pub(crate) const DEADLOCK: u16 = 1213;
    pub(crate) const NOT_PRIMARY: u16 = 1290;
    pub(crate) const INTERRUPTED: u16 = 1317;
    pub(crate) const TABLE_CHANGED: u16 = 1412;
    pub(crate) const INTERNAL: u16 = 1815;
    pub(crate) const FENCED: u16 = 1927;
    pub(crate) const STATEMENT_TIMEOUT: u16 = 3024;
}

/// Enough of `bytes` to recognise them in a message.
pub(crate) fn quote(bytes: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&bytes[..bytes.len().min(QUOTED_BYTES)])
}

macro_rules! errors {
    ($($name:ident($($argument:ident: $type:ty),*) = $code:literal $state:literal $message:literal;)*) => {
        impl Error {
            $(
                #[cold]
                pub(crate) fn $name($($argument: $type),*) -> Self {
                    Self { code: $code, state: $state, message: format!($message) }
                }
            )*
        }
    };
}

// What a client must act on.
errors! {
    not_primary(primary: &str) = 1290 "HY000" "This member is not the primary, so the transaction was not committed; {primary}";
    outcome_unknown(id: TxnId) = 1180 "HY000"
        "The outcome of transaction {id} is unknown; ask any member: SELECT synod_txn_status('{id}')";
    failed_after_commit(id: TxnId, statement: usize, cause: &Error) = 1180 "HY000"
        "Do not repeat this request: it committed transaction {id} before its statement {statement} failed with {cause}";
    deadlock() = 1213 "40001" "Deadlock found when trying to get lock; try restarting transaction";
    conflict() = 1020 "HY000" "Record has changed since last read; try restarting transaction";
    lock_timeout() = 1205 "HY000" "Lock wait timeout exceeded; try restarting transaction";
    wait_timeout(what: impl Display) = 1205 "HY000" "Wait timeout exceeded: {what}";
    overloaded() = 1040 "08004" "The primary is overloaded, so nothing was done; try again shortly";
    disk_full() = 1040 "08004" "A disk is full, or nearly, so nothing was done; `synod status` says which";
    disputed() = 1040 "08004" "Too many members cannot apply an earlier transaction, so nothing was done; see `synod status`";
    recovering() = 1040 "08004" "This member is still recovering; try again shortly, or try another";
    fenced() = 1927 "70100" "Connection was killed: a lookup of its transaction ID has aborted the transaction";
    disconnected() = 1158 "08S01" "The client has disconnected";
    store_failed(fault: impl Display) = 1040 "08004"
        "This member's store has failed, so nothing was done; try another member: {fault}";
    internal(what: impl Display) = 1815 "HY000" "Internal error; nothing was committed: {what}";
}

// Limits and interrupts.
errors! {
    interrupted() = 1317 "70100" "Query execution was interrupted";
    statement_timeout() = 3024 "HY000" "Query execution was interrupted, maximum statement execution time exceeded";
    killed() = 1927 "70100" "Connection was killed";
    killed_in_commit() = 1180 "HY000" "Connection was killed during a commit, whose outcome is unknown";
    out_of_memory() = 1041 "HY000"
        "Out of session memory; send less at once, close prepared statements, or raise store.session_memory";
    unknown_session(id: u64) = 1094 "HY000" "Unknown thread id: {id}";
    not_owner(id: u64) = 1095 "HY000" "You are not owner of thread {id}";
}

// The statement's text and names.
errors! {
    syntax(near: &str, line: usize) = 1064 "42000" "You have an error in your SQL syntax near '{near}' at line {line}";
    unsupported(what: impl Display) = 1235 "42000" "Synod doesn't support '{what}'; see docs/using/row-store.md";
    empty_query() = 1065 "42000" "Query was empty";
    invalid_name(name: &str) = 1300 "HY000" "Invalid utf8mb4 character string: '{name}'";
    name_too_long(name: &str) = 1059 "42000" "Identifier name '{name:.100}' is too long";
    too_many_parameters() = 1390 "HY000" "Prepared statement contains too many placeholders";
    bad_arguments(to: &str) = 1210 "HY000" "Incorrect arguments to {to}";
    argument_count(function: &str) = 1582 "42000" "Incorrect parameter count in the call to function '{function}'";
    no_database() = 1046 "3D000" "No database selected";
    unknown_database(name: &str) = 1049 "42000" "Unknown database '{name}'";
    no_such_table(name: impl Display) = 1146 "42S02" "Table '{name}' doesn't exist";
    unknown_table(name: impl Display) = 1051 "42S02" "Unknown table '{name}'";
    table_twice(name: &str) = 1066 "42000" "Not unique table/alias: '{name}'";
    no_tables() = 1096 "HY000" "No tables used";
    unknown_column(name: impl Display, clause: &str) = 1054 "42S22" "Unknown column '{name}' in '{clause}'";
    column_twice(name: &str) = 1110 "42000" "Column '{name}' specified twice";
    value_count(row: usize) = 1136 "21S01" "Column count doesn't match value count at row {row}";
    misplaced_aggregate() = 1111 "HY000" "Invalid use of group function";
    mixed_aggregate() = 1140 "42000" "Mixing of aggregates with plain columns is illegal without GROUP BY";
    too_many_columns() = 1117 "HY000" "Too many columns";
    table_changed() = 1412 "HY000" "Table definition has changed, please retry transaction";
}

// Values.
errors! {
    duplicate_key(key: &str) = 1062 "23000" "Duplicate entry '{key}' for key 'PRIMARY'";
    null_in(column: &str) = 1048 "23000" "Column '{column}' cannot be null";
    no_default(column: &str) = 1364 "HY000" "Field '{column}' doesn't have a default value";
    out_of_range(column: &str, row: usize) = 1264 "22003" "Out of range value for column '{column}' at row {row}";
    too_long(column: &str, row: usize) = 1406 "22001" "Data too long for column '{column}' at row {row}";
    truncated(column: &str, row: usize) = 1265 "01000" "Data truncated for column '{column}' at row {row}";
    incorrect_value(kind: &str, value: &str, column: &str, row: usize) = 1366 "22007"
        "Incorrect {kind} value: '{value}' for column '{column}' at row {row}";
    not_a_number(value: &str) = 1292 "22007" "Truncated incorrect number: '{value}'";
    overflow(kind: &str, expression: &str) = 1690 "22003" "{kind} value is out of range in '{expression}'";
    illegal_double(text: &str) = 1367 "22007" "Illegal double '{text}' value found during parsing";
    division_by_zero() = 1365 "22012" "Division by 0";
    result_too_large() = 1301 "HY000" "The result is larger than max_allowed_packet";
    sort_too_large() = 1038 "HY001" "Too many rows to sort; order by the key as it is declared, or add a LIMIT";
    key_too_long() = 1071 "42000" "Specified key was too long; max key length is 3072 bytes";
    transaction_too_large() = 1197 "HY000" "The transaction changes or locks too many rows or bytes; split it";
}

// Schema changes.
errors! {
    database_exists(name: &str) = 1007 "HY000" "Can't create database '{name}'; database exists";
    no_database_to_drop(name: &str) = 1008 "HY000" "Can't drop database '{name}'; database doesn't exist";
    table_exists(name: &str) = 1050 "42S01" "Table '{name}' already exists";
    bad_database_name(name: &str) = 1102 "42000" "Incorrect database name '{name}'";
    bad_table_name(name: &str) = 1103 "42000" "Incorrect table name '{name}'";
    bad_column_name(name: &str) = 1166 "42000" "Incorrect column name '{name}'";
    duplicate_column(name: &str) = 1060 "42S21" "Duplicate column name '{name}'";
    invalid_default(column: &str) = 1067 "42000" "Invalid default value for '{column}'";
    many_keys() = 1068 "42000" "Multiple primary key defined";
    no_key() = 1173 "42000" "Every table needs a primary key";
    too_many_key_parts(most: usize) = 1070 "42000" "Too many key parts specified; max {most} parts allowed";
    unknown_key_column(name: &str) = 1072 "42000" "Key column '{name}' doesn't exist in table";
    blob_in_key(column: &str) = 1170 "42000" "BLOB/TEXT column '{column}' cannot be part of a key";
    column_too_long(column: &str, most: u64) = 1074 "42000"
        "Column length too big for column '{column}' (max = {most}); use BLOB or TEXT instead";
    scale_too_big(column: &str, most: u8) = 1425 "42000" "Too big scale specified for '{column}'. Maximum is {most}";
    precision_too_big(column: &str, most: u8) = 1426 "42000"
        "Too big precision specified for '{column}'. Maximum is {most}";
    scale_over_precision(column: &str) = 1427 "42000" "For decimal(M,D), M must be >= D (column '{column}')";
}

// The session.
errors! {
    unknown_variable(name: &str) = 1193 "HY000" "Unknown system variable '{name}'";
    bad_setting(name: &str, value: &str) = 1231 "42000" "Variable '{name}' can't be set to the value of '{value}'";
    read_only_variable(name: &str) = 1238 "HY000" "Variable '{name}' is a read only variable";
    read_only_user(user: &str) = 1142 "42000" "Command denied to user '{user}', who may only read";
    read_only_transaction() = 1792 "25006" "Cannot execute statement in a READ ONLY transaction";
    in_transaction() = 1568 "25001" "Transaction characteristics can't be changed while a transaction is in progress";
}
