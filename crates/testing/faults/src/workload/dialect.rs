//! How a client asks each engine for the same thing.

use std::time::Duration;

use synod_cluster::Engine;

use crate::history::Position;

/// MariaDB's waits for the log always last this long.
const MARIADB_WAIT: Duration = Duration::from_secs(5);

/// The SQL that differs between the engines.
pub trait Dialect {
    /// Makes the session's reads see every acknowledged commit.
    fn read_latest(self) -> &'static str;
    /// Lets the session read whatever its member has.
    fn read_local(self) -> &'static str;
    /// Begins a transaction that fails with 1020 if it writes a row which has changed since its snapshot.
    fn begin_snapshot(self) -> &'static str;
    /// Makes the reads that follow see `position`, or else fails one of them, or itself, after `wait`.
    fn read_from(self, position: Position, wait: Duration) -> String;
    /// Asks that the session's waits for the log end after `wait`.
    fn limit_waits(self, wait: Duration) -> String;
    /// How long they last once that was asked.
    fn limited_wait(self, wait: Duration) -> Duration;
    /// Gives each statement a deadline, or none if `limit` is zero.
    fn limit_statements(self, limit: Duration) -> String;
}

impl Dialect for Engine {
    fn read_latest(self) -> &'static str {
        match self {
            Engine::Rowstore => "SET synod_read = 'latest'",
            Engine::MariaDb => "SET wsrep_sync_wait = DEFAULT",
        }
    }

    fn read_local(self) -> &'static str {
        match self {
            Engine::Rowstore => "SET synod_read = 'local'",
            Engine::MariaDb => "SET wsrep_sync_wait = 0",
        }
    }

    fn begin_snapshot(self) -> &'static str {
        match self {
            Engine::Rowstore => "BEGIN",
            Engine::MariaDb => "SET innodb_snapshot_isolation = ON; BEGIN",
        }
    }

    fn read_from(self, position: Position, wait: Duration) -> String {
        match self {
            Engine::Rowstore => format!("SET synod_min_position = {position}"),
            Engine::MariaDb => format!("SELECT synod_wait({position}, {})", wait.as_millis()),
        }
    }

    fn limit_waits(self, wait: Duration) -> String {
        match self {
            Engine::Rowstore => format!("SET synod_wait_ms = {}", wait.as_millis()),
            Engine::MariaDb => "DO 0".into(),
        }
    }

    fn limited_wait(self, wait: Duration) -> Duration {
        match self {
            Engine::Rowstore => wait,
            Engine::MariaDb => MARIADB_WAIT,
        }
    }

    fn limit_statements(self, limit: Duration) -> String {
        match self {
            Engine::Rowstore => format!("SET max_execution_time = {}", limit.as_millis()),
            Engine::MariaDb => format!("SET max_statement_time = {}", limit.as_secs_f64()),
        }
    }
}
