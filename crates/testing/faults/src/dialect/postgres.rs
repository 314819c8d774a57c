//! PostgreSQL, as Synod's documents describe it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use synod_cluster::Setup;

use super::{Behaviour, Dialect, LongSchemaChange, pgwire};
use crate::fuzz::contents::{Contents, lines, rows};
use crate::fuzz::grammar::Grammar;
use crate::history::{Change, Position};
use crate::workload::session::{Connection, Failure, Login, Session};

/// Its lookups always wait this long.
const WAIT: Duration = Duration::from_secs(5);
/// A request that does nothing.
const NOTHING: &str = "SELECT";

/// The payers deadlock many times a second, and would do little else if each deadlock lasted the usual second. The rest
/// makes a short run meet checkpoints, recycled segments and vacuums.
const OPTIONS: &str = "deadlock_timeout = 10ms
min_wal_size = 32MB
max_wal_size = 48MB
checkpoint_timeout = 30s
autovacuum_naptime = 2s
log_min_error_statement = panic
log_error_verbosity = terse
";

pub struct Postgres;

impl Dialect for Postgres {
    fn connect(&self, login: &Login<'_>) -> Result<Box<dyn Connection>, Failure> {
        pgwire::connect(login)
    }

    fn changes_in(&self, _: &serde_json::Value, _: &str) -> Result<Vec<Change>> {
        Ok(Vec::new())
    }

    fn suit_to_workload(&self, setup: Setup, dir: &Path) -> Result<Setup> {
        let file = dir.join("options.conf");
        std::fs::write(&file, OPTIONS)?;
        Ok(setup.set(&format!("postgres.options_file={}", file.display())))
    }

    fn allow_sessions(&self, count: usize) -> Vec<String> {
        // Each login starts a process, so the first session can be idle for minutes before the last is ready.
        vec![format!("store.max_connections={}", count + 300), "store.idle_transaction_timeout=30m".into()]
    }

    fn create_database(&self, name: &str) -> String {
        format!("CREATE SCHEMA {name}")
    }

    fn long_text(&self) -> &'static str {
        "TEXT"
    }

    fn read_latest(&self) -> &'static str {
        NOTHING
    }

    fn read_local(&self) -> &'static str {
        NOTHING
    }

    fn position_reached(&self) -> &'static str {
        "SELECT synod_wait(0, 0)"
    }

    fn begin_reading(&self) -> &'static str {
        self.begin_snapshot()
    }

    fn begin_snapshot(&self) -> &'static str {
        "BEGIN ISOLATION LEVEL REPEATABLE READ"
    }

    fn begin_at_position(&self, _: &str) -> String {
        // Without the `COMMIT`, the `BEGIN` would take over the transaction that the query has begun.
        format!("{}; COMMIT; {}; {NOTHING}", self.position_reached(), self.begin_snapshot())
    }

    fn read_from(&self, position: Position, wait: Duration) -> String {
        format!("SELECT synod_wait({position}, {})", wait.as_millis())
    }

    fn limit_waits(&self, _: Duration) -> String {
        NOTHING.into()
    }

    fn limited_wait(&self, _: Duration) -> Duration {
        WAIT
    }

    fn limit_statements(&self, limit: Duration) -> String {
        format!("SET statement_timeout = {}", limit.as_millis())
    }

    fn long_schema_change(&self) -> Option<LongSchemaChange> {
        None
    }

    fn behaviour(&self) -> Behaviour {
        Behaviour {
            logs_rows: false,
            shows_commits_in_order: false,
            can_verify: false,
            runs_synod_load: false,
            has_exact_positions: false,
            tells_upper_bounds: true,
            tracks_positions: false,
            replicas_read_latest: false,
            sessions_choose_freshness: false,
            confirms_at_begin: false,
            // They do fail, but the `COMMIT` that follows them is answered with the tag `ROLLBACK`, and with no error.
            fails_rest_of_transaction: false,
            explains_refusals: false,
            leaves_requests_unread: true,
            kill_may_roll_back: false,
            deadline_error: pgwire::CANCELLED,
        }
    }

    fn discarded_counts(&self, _: &str) -> Option<Vec<u64>> {
        None
    }

    fn grammar(&self, _: u64) -> Option<String> {
        None
    }

    fn draw_options(&self, setup: Setup, _: &Path, _: &Grammar, _: &mut StdRng) -> Result<Setup> {
        Ok(setup)
    }

    fn fixed_tables(&self) -> Option<&'static str> {
        None
    }

    fn ask_if_in_transaction(&self) -> Option<&'static str> {
        None
    }

    /// The members share their pages, so even the place of each row must be the same. Each table is read by itself and
    /// through its primary key, which must be `id`.
    fn read_contents(
        &self,
        session: &mut Session,
        schema: &str,
        contents: &mut Contents,
    ) -> Result<(), Failure> {
        let tables =
            format!("SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname = '{schema}'");
        for table in rows(session, &tables)?.concat() {
            let select = format!("SELECT ctid, id, md5(whole::text) FROM {table} whole");
            let by_key =
                format!("SET LOCAL enable_seqscan = off; SET LOCAL enable_sort = off; {select} ORDER BY id");
            contents.parts.insert(format!("rows of {table}"), lines(rows(session, &select)?));
            contents.parts.insert(format!("index of {table}"), lines(rows(session, &by_key)?));
        }
        Ok(())
    }

    fn describe_waits(&self, _: &Path) -> Option<String> {
        None
    }
}
