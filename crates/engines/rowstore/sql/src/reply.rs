//! What a session says back, and the [`Sink`] that it says it into.
//!
//! Each statement answers with one of
//!
//! - `ok`;
//! - `columns`, any number of `row`, then `end` or `error`;
//! - `error`.
//!
//! An error is the last answer to a query. A sink sends nothing until it is flushed or the query has
//! ended. By then the session has waited until the data behind each answer was chosen, or has retracted it.

use synod_types::Position;

use crate::{Error, Value};

/// Where a session's answers go. Only [`flush`](Self::flush) may wait; the rest just buffer.
pub trait Sink: Send {
    /// A statement that returns no rows has succeeded.
    fn ok(&mut self, done: &Done<'_>);

    /// A result set begins.
    fn columns(&mut self, columns: &[Column], status: Status);

    /// One row. Each value is `Null` or of the variant that its [`ColumnType`] names.
    fn row(&mut self, values: &[Value<'_>]);

    /// The result set is complete.
    fn end(&mut self, done: &Done<'_>);

    /// The statement failed, and the rest of the query will not run.
    fn error(&mut self, error: &Error);

    /// Notes where the next answer will begin.
    fn mark(&mut self);

    /// Takes back every answer since the last [`mark`](Self::mark). No flush has come in between, and an
    /// error follows.
    fn retract(&mut self);

    /// Whether enough is buffered that the session should flush before it adds more.
    fn is_full(&self) -> bool;

    /// Sends what is buffered, waiting for the client to take it. Sessions call this only when the
    /// sink is full: the flush at the end of a query is the caller's.
    fn flush(&mut self) -> impl Future<Output = Result<(), Disconnected>> + Send;
}

/// The client has gone. The session stops the query and asks to be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the client has disconnected")]
pub struct Disconnected;

/// The facts that MySQL's status flags carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Each statement outside `BEGIN` commits by itself.
    pub autocommit: bool,
    /// A transaction is open.
    pub in_transaction: bool,
    /// The session holds a transaction ID.
    pub holds_id: bool,
    /// The open transaction is `READ ONLY`.
    pub read_only_transaction: bool,
    /// Another statement of the same query will answer after this one.
    pub more_results: bool,
}

/// The end of a successful statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Done<'a> {
    /// Rows inserted, deleted or really changed.
    pub affected: u64,
    /// What a client that set `CLIENT_FOUND_ROWS` gets instead: rows matched, changed or not.
    pub matched: u64,
    /// A line for people, such as `Rows matched: 1  Changed: 1  Warnings: 0`. Often empty.
    pub info: &'a str,
    /// The session's state after the statement.
    pub status: Status,
    /// What the statement read or committed at, to be tracked as the variable `synod_position`.
    pub position: Option<Position>,
    /// The session's new database, if the statement changed it; empty if it now has none.
    pub database: Option<&'a str>,
}

/// One column of a result set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// Its heading: an alias, a column's name or an expression's text.
    pub name: String,
    /// Where it comes from, if it is a table's column as it stands.
    pub origin: Option<Origin>,
    /// What it holds.
    pub kind: ColumnType,
    /// Whether it may hold `NULL`.
    pub nullable: bool,
}

impl Column {
    /// The memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        let origin = |origin: &Origin| origin.database.len() + origin.table.len() + origin.column.len();
        size_of::<Self>() + self.name.len() + self.origin.as_ref().map_or(0, origin)
    }
}

/// The stored column behind a result's column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The table's database.
    pub database: String,
    /// The table.
    pub table: String,
    /// The column's own name.
    pub column: String,
    /// Whether it is part of the primary key.
    pub primary_key: bool,
}

/// The type of a result's column. Text is UTF-8 and compares as bytes (`utf8mb4_bin`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// Always `NULL`.
    Null,
    /// [`Value::Int`] within 32 bits.
    Int,
    /// [`Value::Int`].
    BigInt,
    /// [`Value::Decimal`], which prints as MySQL sends it.
    Decimal {
        /// Digits in all.
        precision: u8,
        /// Digits after the point.
        scale: u8,
    },
    /// [`Value::Double`]. Only expressions have this type.
    Double,
    /// [`Value::Bytes`]: text of at most this many characters.
    Char(u32),
    /// [`Value::Bytes`]: text of at most this many characters.
    VarChar(u32),
    /// [`Value::Bytes`]: at most this many bytes.
    VarBinary(u32),
    /// [`Value::Bytes`]: text of at most this many bytes.
    Text(u32),
    /// [`Value::Bytes`]: at most this many bytes.
    Blob(u32),
}
