//! All that the harness must know about an engine: how to connect, what to send, what the engine promises beyond the
//! common promises, and how to read its commits from the log.
//!
//! Each engine has a file here that implements [`Dialect`], and a line in [`of`]. No other module names an engine.

mod logged_rows;
mod mariadb;
pub mod mysql;
mod pgwire;
mod postgres;
mod rowstore;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use synod_cluster::{Engine, Setup};

use crate::fuzz::contents::Contents;
use crate::fuzz::grammar::Grammar;
use crate::history::{Change, Position};
use crate::workload::session::{Connection, Failure, Login, Session};

/// The dialect of `engine`.
pub fn of(engine: Engine) -> &'static dyn Dialect {
    match engine {
        Engine::Rowstore => &rowstore::RowStore,
        Engine::MariaDb => &mariadb::MariaDb,
        Engine::Postgres => &postgres::Postgres,
    }
}

/// What differs between the engines. No method has a default, so that a new engine has to answer each question.
pub trait Dialect: Sync {
    // The ways in.

    /// Logs in, through a client library that shares no code with Synod.
    fn connect(&self, login: &Login<'_>) -> Result<Box<dyn Connection>, Failure>;
    /// The changes to the workload's tables in `database` that one `line` of `synod tail` shows.
    fn changes_in(&self, line: &serde_json::Value, database: &str) -> Result<Vec<Change>>;
    /// Changes the server's own settings where the workload needs that, and writes any file for them in `dir`.
    fn suit_to_workload(&self, setup: Setup, dir: &Path) -> Result<Setup>;

    // The SQL that differs.

    /// The settings that let a server hold so many open transactions beside the workload's.
    fn allow_sessions(&self, count: usize) -> Vec<String>;
    /// Makes what a table's name is qualified with.
    fn create_database(&self, name: &str) -> String;
    /// The type of a column that holds megabytes of text.
    fn long_text(&self) -> &'static str;
    /// Selects a position whose commits the session's next read sees.
    fn position_reached(&self) -> &'static str;
    /// Begins a transaction whose reads share one snapshot.
    fn begin_reading(&self) -> &'static str;
    /// Makes the session's reads see every acknowledged commit.
    fn read_latest(&self) -> &'static str;
    /// Lets the session read whatever its member has.
    fn read_local(&self) -> &'static str;
    /// Begins a transaction that fails with 1020 if it writes a row which has changed since its snapshot.
    fn begin_snapshot(&self) -> &'static str;
    /// Begins a transaction that takes its snapshot at once, and selects that snapshot's position.
    fn begin_at_position(&self, database: &str) -> String;
    /// Makes the reads that follow see `position`, or else fails one of them, or itself, after `wait`.
    fn read_from(&self, position: Position, wait: Duration) -> String;
    /// Asks that the session's waits for the log end after `wait`.
    fn limit_waits(&self, wait: Duration) -> String;
    /// How long they last once that was asked.
    fn limited_wait(&self, wait: Duration) -> Duration;
    /// Gives each statement a deadline, or none if `limit` is zero.
    fn limit_statements(&self, limit: Duration) -> String;
    /// A schema change that holds up all writes for as long as its table is large, if the engine has one.
    fn long_schema_change(&self) -> Option<LongSchemaChange>;

    // What its documents promise.

    /// How it behaves where the engines may differ.
    fn behaviour(&self) -> Behaviour;
    /// The numbers of unagreed transactions that a store's `output` says it has discarded. `None` for an engine that
    /// stores nothing before it is chosen.
    fn discarded_counts(&self, output: &str) -> Option<Vec<u64>>;

    // For the SQL fuzzer.

    /// The text of the grammar for `seed`, if the engine has one.
    fn grammar(&self, seed: u64) -> Option<String>;
    /// Draws the server's own options, and writes any file for them in `dir`.
    fn draw_options(&self, setup: Setup, dir: &Path, grammar: &Grammar, rng: &mut StdRng) -> Result<Setup>;
    /// Makes the tables that its grammar counts on, beyond those that all do.
    fn fixed_tables(&self) -> Option<&'static str>;
    /// A query that gives 1 if a transaction is open, on an engine whose errors do not tell whether they have ended it.
    fn ask_if_in_transaction(&self) -> Option<&'static str>;
    /// Adds the rows and definitions of `database` to `contents`.
    fn read_contents(
        &self,
        session: &mut Session,
        database: &str,
        contents: &mut Contents,
    ) -> Result<(), Failure>;
    /// What the sessions of the store in the folder `store` wait for, if the engine can tell. This disturbs nothing.
    fn describe_waits(&self, store: &Path) -> Option<String>;
}

/// The points on which the engines' documents differ.
#[derive(Clone, Copy, Debug)]
pub struct Behaviour {
    /// Whether `synod tail` shows the rows that each commit has changed. Otherwise a commit is known by its ID.
    pub logs_rows: bool,
    /// Whether the primary shows a commit only with all those before it in the log.
    pub shows_commits_in_order: bool,
    /// Whether `synod verify` works on it.
    pub can_verify: bool,
    /// Whether `synod load` does.
    pub runs_synod_load: bool,
    /// Whether `synod_position()` in a read of rows is exactly that read's position. Otherwise a client must ask before
    /// the read, and gets a lower bound.
    pub has_exact_positions: bool,
    /// Whether `synod_position()` in a read of rows is one beyond which that read has seen nothing.
    pub tells_upper_bounds: bool,
    /// Whether each answer also carries its position, in MySQL's session tracking.
    pub tracks_positions: bool,
    /// Whether a replica's reads see every acknowledged commit unless the session asks for less.
    pub replicas_read_latest: bool,
    /// Whether a session can choose between such reads and local ones. Otherwise a primary has the one kind, and a
    /// replica the other.
    pub sessions_choose_freshness: bool,
    /// Whether it confirms that it has every commit only once for each transaction, when that begins.
    pub confirms_at_begin: bool,
    /// Whether the statements that follow a rollback by the server fail too, instead of each committing alone.
    pub fails_rest_of_transaction: bool,
    /// Whether a commit that cannot be decided gets an error with its ID, and a replica's refusal of a write names the primary.
    /// Otherwise the first loses its connection, and the second has the server's own words.
    pub explains_refusals: bool,
    /// Whether a deposed primary may close a session with requests unread. It has then committed none of them.
    pub leaves_requests_unread: bool,
    /// Whether a request that `KILL QUERY` stops in a lock wait may end as a deadlock's victim does.
    pub kill_may_roll_back: bool,
    /// The error of a statement whose deadline has passed. It has committed nothing.
    pub deadline_error: u16,
}

/// The statements of [`Dialect::long_schema_change`].
pub struct LongSchemaChange {
    /// Readies a session in the given database, and makes the table.
    pub prepare: fn(&str) -> [String; 2],
    /// Inserts the rows from the first ID through the last.
    pub fill: fn(u64, u64) -> String,
    /// The change itself, which can be repeated.
    pub change: &'static str,
}
