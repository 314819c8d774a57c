//! What a run leaves behind: everything that clients sent and got back, and what each member calls its log.
//!
//! Every transaction has a [`Mark`] of its own and writes it into each row that it touches. So a row, wherever it
//! is seen, names its writer, and the checker never has to search for an order that explains a read.

use serde::{Deserialize, Serialize};
pub use synod_cluster::{Member, Position};

use crate::promise::Promise;

/// Microseconds since the recording began, on the one clock that all clients share.
pub type Micros = u64;
/// The harness's own name for a transaction.
pub type Mark = u64;

/// From before a request was sent until after its answer came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// Taken before sending.
    pub began: Micros,
    /// Taken after the answer, or after giving up on one.
    pub ended: Micros,
}

/// The workload's tables. Each has the columns `id`, `amount` and `writer`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    /// A few rows that everybody fights over.
    Accounts,
    /// A row for each payment, which its maker may delete later.
    Payments,
    /// Rows that several clients race to insert.
    Claims,
}

impl Table {
    /// Every table.
    pub const ALL: [Table; 3] = [Table::Accounts, Table::Payments, Table::Claims];

    /// The name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Table::Accounts => "accounts",
            Table::Payments => "payments",
            Table::Claims => "claims",
        }
    }
}

/// A table and a primary key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub Table, pub i64);

/// One version of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// A balance, or the sum paid.
    pub amount: i64,
    /// The transaction that wrote this version.
    pub writer: Mark,
}

/// What a statement was meant to do to a row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Add to the amount, whatever it is.
    Add(i64),
    /// Subtract, only if the amount covers it.
    Debit(i64),
    /// Store an amount that the client worked out from what it read.
    Set(i64),
    /// Create the row.
    Insert(i64),
    /// Remove the row.
    Delete,
}

/// What an answer inside a writing transaction revealed about a row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fact {
    /// A read returned this.
    Is(Option<Row>),
    /// A guarded update matched no row, so the amount is below this.
    Below(i64),
    /// An insert met a duplicate key.
    Exists,
}

impl Fact {
    /// Whether it is true of a row, or of its absence.
    pub fn holds_of(self, row: Option<Row>) -> bool {
        match self {
            Fact::Is(seen) => row == seen,
            Fact::Below(amount) => row.is_some_and(|row| row.amount < amount),
            Fact::Exists => row.is_some(),
        }
    }
}

/// A [`Fact`], and when it was learned.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    /// The statement's span.
    pub span: Span,
    /// The row.
    pub key: Key,
    /// What was learned.
    pub fact: Fact,
}

/// How a transaction ended, as far as its client can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Acknowledged, with the position if the session lived long enough to tell it.
    Committed(Option<Position>),
    /// The commit got an error that is documented to mean "not committed".
    Refused(u16),
    /// The client never asked to commit anything.
    Abandoned,
    /// A timeout, a lost connection or error 1180. Never taken for a failure.
    Unknown,
    /// The connection closed without an answer, but the harness knows that it cannot rightly have committed.
    Doomed,
}

/// One attempt to write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its name in the rows.
    pub mark: Mark,
    /// The member it was sent to, or none for the router.
    pub member: Option<Member>,
    /// From its first statement to the answer to its last.
    pub span: Span,
    /// What `synod_txn_id()` said beforehand, if asked.
    pub id: Option<String>,
    /// What it learned on the way.
    pub findings: Vec<Finding>,
    /// What it set out to do; each key at most once.
    pub writes: Vec<(Key, Effect)>,
    /// How it ended.
    pub answer: Answer,
}

/// Rows read from one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// The member that answered, or none through the router.
    pub member: Option<Member>,
    /// When.
    pub span: Span,
    /// Whether it is promised to see every acknowledged commit.
    pub strong: bool,
    /// The minimum position asked for, or 0.
    pub minimum: Position,
    /// The position that it reported.
    pub position: Position,
    /// Whether that was reported beforehand, as on MariaDB, so that the rows may be from a later one.
    pub is_lower_bound: bool,
    /// A position beyond which it claims to have seen nothing, if it was asked for one.
    #[serde(default)]
    pub upper_bound: Option<Position>,
    /// Each row asked for, with what came back.
    pub rows: Vec<(Key, Option<Row>)>,
}

/// An answer of `synod_txn_status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Final.
    Committed,
    /// Final.
    Aborted,
    /// Not settled within the wait.
    Pending,
    /// Past retention, which no run is long enough to reach.
    Forgotten,
}

/// One outcome lookup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookup {
    /// Who answered.
    pub member: Member,
    /// When.
    pub span: Span,
    /// The transaction ID asked about.
    pub id: String,
    /// The answer.
    pub outcome: Outcome,
}

/// One row change in the log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// The row.
    pub key: Key,
    /// None for an insert.
    pub before: Option<Row>,
    /// None for a delete.
    pub after: Option<Row>,
}

/// One line of `synod tail`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Its place.
    pub position: Position,
    /// Its transaction ID.
    pub id: String,
    /// A hash of the whole line, which also covers tables that are not the workload's.
    pub digest: u64,
    /// Its changes to the workload's tables.
    pub changes: Vec<Change>,
}

/// The output of one `synod tail` process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// Whose log.
    pub member: Member,
    /// The position asked for.
    pub from: Position,
    /// The lines, as they came.
    pub entries: Vec<Entry>,
}

/// One transaction as a binlog reader got it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// The sequence number of its GTID.
    pub position: Position,
    /// Its changes to the workload's tables.
    pub changes: Vec<Change>,
}

/// What a binlog reader got, over any number of connections, until it was told that the log had been trimmed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    /// The position that it started after.
    pub after: Position,
    /// The transactions, as they came.
    pub groups: Vec<Group>,
}

/// All rows of one store at the end of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dump {
    /// Whose store.
    pub member: Member,
    /// The snapshot's position.
    pub position: Position,
    /// Every row.
    pub rows: Vec<(Key, Row)>,
}

/// Something that the harness saw for itself, such as a crash or an exit code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// What it bears on.
    pub promise: Promise,
    /// When.
    pub at: Micros,
    /// What was wrong, if anything.
    pub failure: Option<String>,
}

/// One answer of `synod status`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opinion {
    /// When.
    pub span: Span,
    /// Whether it called the cluster healthy.
    pub is_healthy: bool,
}

/// One injected fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Injection {
    /// From injection to healing.
    pub span: Span,
    /// The kind, for counting.
    pub kind: String,
    /// Whom it hit.
    pub detail: String,
}

/// The record of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The log's end before the workload's tables were made. The checks cover what follows.
    pub start: Position,
    /// Whether this is a benchmark's record, in which the logs were not copied and the clients only inserted.
    pub without_logs: bool,
    /// Whether the entries have no changes, because the engine's log shows no rows.
    #[serde(default)]
    pub logs_lack_rows: bool,
    /// Whether a strong read may show a commit without an earlier one that is not acknowledged yet.
    #[serde(default)]
    pub commits_overtake: bool,
    /// Attempts to write.
    pub transactions: Vec<Transaction>,
    /// Reads that were answered.
    pub reads: Vec<Read>,
    /// Lookups that were answered.
    pub lookups: Vec<Lookup>,
    /// The members' logs, in pieces.
    pub tails: Vec<Tail>,
    /// What the binlog reader got.
    #[serde(default)]
    pub streams: Vec<Stream>,
    /// The members' final rows.
    pub dumps: Vec<Dump>,
    /// What the harness saw for itself.
    pub observations: Vec<Observation>,
    /// What `synod status` said, about once a second.
    #[serde(default)]
    pub opinions: Vec<Opinion>,
    /// What was done to the cluster.
    pub injections: Vec<Injection>,
}

impl History {
    /// The spans of acknowledged transactions, in order of acknowledgement.
    pub fn acknowledged(&self) -> Vec<Span> {
        let committed = self.transactions.iter().filter(|t| matches!(t.answer, Answer::Committed(_)));
        let mut spans: Vec<Span> = committed.map(|t| t.span).collect();
        spans.sort_by_key(|span| span.ended);
        spans
    }
}

/// The longest time between two acknowledgements that overlaps `window`. `acknowledged` is sorted by end.
pub fn longest_gap(acknowledged: &[Span], window: Span) -> Micros {
    let first = acknowledged.partition_point(|span| span.ended < window.began).saturating_sub(1);
    acknowledged[first..]
        .windows(2)
        .take_while(|pair| pair[0].ended <= window.ended)
        .map(|pair| pair[1].ended - pair[0].ended)
        .max()
        .unwrap_or(0)
}
