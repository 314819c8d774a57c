//! The row store, as its documents describe it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use synod_cluster::Setup;

use super::{Behaviour, Dialect, LongSchemaChange, logged_rows, mysql};
use crate::fuzz::contents::{Contents, lines, rows};
use crate::fuzz::grammar::Grammar;
use crate::history::{Change, Position};
use crate::workload::session::{Connection, Failure, Login, Session};

pub struct RowStore;

impl Dialect for RowStore {
    fn connect(&self, login: &Login<'_>) -> Result<Box<dyn Connection>, Failure> {
        mysql::connect(login)
    }

    fn changes_in(&self, line: &serde_json::Value, database: &str) -> Result<Vec<Change>> {
        logged_rows::changes_in(line, database)
    }

    fn suit_to_workload(&self, setup: Setup, _: &Path) -> Result<Setup> {
        Ok(setup)
    }

    fn allow_sessions(&self, _: usize) -> Vec<String> {
        Vec::new()
    }

    fn create_database(&self, name: &str) -> String {
        format!("CREATE DATABASE {name}")
    }

    fn long_text(&self) -> &'static str {
        "LONGTEXT"
    }

    fn position_reached(&self) -> &'static str {
        "SELECT synod_position()"
    }

    fn begin_reading(&self) -> &'static str {
        "BEGIN"
    }

    fn read_latest(&self) -> &'static str {
        "SET synod_read = 'latest'"
    }

    fn read_local(&self) -> &'static str {
        "SET synod_read = 'local'"
    }

    fn begin_snapshot(&self) -> &'static str {
        "BEGIN"
    }

    fn begin_at_position(&self, database: &str) -> String {
        format!("BEGIN; SELECT synod_position() FROM {database}.accounts WHERE id = 1")
    }

    fn read_from(&self, position: Position, _: Duration) -> String {
        format!("SET synod_min_position = {position}")
    }

    fn limit_waits(&self, wait: Duration) -> String {
        format!("SET synod_wait_ms = {}", wait.as_millis())
    }

    fn limited_wait(&self, wait: Duration) -> Duration {
        wait
    }

    fn limit_statements(&self, limit: Duration) -> String {
        format!("SET max_execution_time = {}", limit.as_millis())
    }

    fn long_schema_change(&self) -> Option<LongSchemaChange> {
        None
    }

    fn behaviour(&self) -> Behaviour {
        Behaviour {
            logs_rows: true,
            shows_commits_in_order: true,
            can_verify: true,
            runs_synod_load: true,
            has_exact_positions: true,
            tells_upper_bounds: false,
            tracks_positions: true,
            replicas_read_latest: false,
            sessions_choose_freshness: true,
            confirms_at_begin: false,
            fails_rest_of_transaction: true,
            explains_refusals: true,
            leaves_requests_unread: false,
            kill_may_roll_back: false,
            deadline_error: 3024,
        }
    }

    fn discarded_counts(&self, output: &str) -> Option<Vec<u64>> {
        // The number comes after the word.
        let count = |line: &str| {
            let (_, rest) = line.split_once("discard")?;
            rest.split(|c: char| !c.is_ascii_digit()).find_map(|word| word.parse().ok())
        };
        Some(output.lines().filter_map(count).collect())
    }

    fn grammar(&self, _: u64) -> Option<String> {
        Some(include_str!("../fuzz/grammars/rowstore.txt").into())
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

    fn read_contents(
        &self,
        session: &mut Session,
        database: &str,
        contents: &mut Contents,
    ) -> Result<(), Failure> {
        session.query(&format!("USE {database}"))?;
        for table in rows(session, "SHOW TABLES")?.concat() {
            let columns = lines(rows(session, &format!("DESCRIBE {table}"))?);
            contents.define(format!("definition of {database}.{table}"), columns);
            let rows = lines(rows(session, &format!("SELECT * FROM {table}"))?);
            contents.parts.insert(format!("rows of {database}.{table}"), rows);
        }
        Ok(())
    }

    fn describe_waits(&self, _: &Path) -> Option<String> {
        None
    }
}
