//! MariaDB, as Synod's documents describe it.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use synod_cluster::Setup;
use synod_cluster::command::finish;

use super::{Behaviour, Dialect, LongSchemaChange, logged_rows, mysql};
use crate::fuzz::accounts;
use crate::fuzz::contents::{Contents, lines, rows};
use crate::fuzz::grammar::Grammar;
use crate::history::{Change, Position};
use crate::workload::session::{Connection, Failure, Login, Session};

/// Its waits for the log always last this long.
const WAIT: Duration = Duration::from_secs(5);

const WAITS: &str = "SET wsrep_sync_wait = 0; SHOW FULL PROCESSLIST; SHOW ENGINE INNODB STATUS";
const WAITS_PATIENCE: Duration = Duration::from_secs(5);

/// Each catalog, with its columns that every member must agree on. The first names the database.
const CATALOGS: [(&str, &str); 4] = [
    ("schemata", "schema_name, default_collation_name, schema_comment"),
    ("views", "table_schema, table_name, view_definition, check_option, security_type, definer, algorithm"),
    (
        "triggers",
        "trigger_schema, trigger_name, event_object_table, event_manipulation, action_timing, action_order, \
         action_statement, sql_mode, definer, collation_connection",
    ),
    ("routines", "routine_schema, routine_name, routine_definition, sql_mode, definer, collation_connection"),
];

pub struct MariaDb;

impl Dialect for MariaDb {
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
        "SET wsrep_sync_wait = DEFAULT"
    }

    fn read_local(&self) -> &'static str {
        "SET wsrep_sync_wait = 0"
    }

    fn begin_snapshot(&self) -> &'static str {
        "SET innodb_snapshot_isolation = ON; BEGIN"
    }

    fn begin_at_position(&self, _: &str) -> String {
        "SELECT synod_position(); START TRANSACTION WITH CONSISTENT SNAPSHOT".into()
    }

    fn read_from(&self, position: Position, wait: Duration) -> String {
        format!("SELECT synod_wait({position}, {})", wait.as_millis())
    }

    fn limit_waits(&self, _: Duration) -> String {
        "DO 0".into()
    }

    fn limited_wait(&self, _: Duration) -> Duration {
        WAIT
    }

    fn limit_statements(&self, limit: Duration) -> String {
        format!("SET max_statement_time = {}", limit.as_secs_f64())
    }

    fn long_schema_change(&self) -> Option<LongSchemaChange> {
        Some(LongSchemaChange {
            prepare: |database| {
                [
                    format!("USE {database}; SET max_statement_time = 600"),
                    "CREATE TABLE big (id BIGINT PRIMARY KEY, memo VARCHAR(64), KEY (memo))".into(),
                ]
            },
            fill: |first, last| format!("INSERT INTO big SELECT seq, MD5(seq) FROM seq_{first}_to_{last}"),
            change: "ALTER TABLE big FORCE, ALGORITHM = COPY, LOCK = EXCLUSIVE",
        })
    }

    fn behaviour(&self) -> Behaviour {
        Behaviour {
            logs_rows: true,
            shows_commits_in_order: true,
            can_verify: true,
            runs_synod_load: true,
            has_exact_positions: false,
            tells_upper_bounds: false,
            tracks_positions: false,
            replicas_read_latest: true,
            sessions_choose_freshness: true,
            confirms_at_begin: true,
            fails_rest_of_transaction: false,
            // It reads a session's next request only when it has answered the last.
            explains_refusals: true,
            leaves_requests_unread: true,
            // It aborts the victim's transaction, which mostly reaches a lock wait before the kill itself does.
            kill_may_roll_back: true,
            deadline_error: 1969,
        }
    }

    fn discarded_counts(&self, _: &str) -> Option<Vec<u64>> {
        None
    }

    fn grammar(&self, seed: u64) -> Option<String> {
        // The seed's remainder by three adds none, one or both of the wider grammars.
        let rules = [
            include_str!("../fuzz/grammars/sessions.txt"),
            include_str!("../fuzz/grammars/rows.txt"),
            include_str!("../fuzz/grammars/schema.txt"),
            include_str!("../fuzz/grammars/wider.txt"),
            include_str!("../fuzz/grammars/denser.txt"),
        ][..3 + (seed % 3) as usize]
            .concat();
        if (3_000_000..4_000_000).contains(&seed) {
            return Some(
                rules
                    + include_str!("../fuzz/grammars/online.txt")
                    + include_str!("../fuzz/grammars/batches.txt"),
            );
        }
        let is_keyless = (1_000_000..2_000_000).contains(&seed);
        if accounts::SEEDS.contains(&seed) {
            return Some(
                rules
                    + include_str!("../fuzz/grammars/accounts.txt")
                    + include_str!("../fuzz/grammars/events.txt"),
            );
        }
        Some(rules + if is_keyless { include_str!("../fuzz/grammars/keyless.txt") } else { "" })
    }

    fn draw_options(&self, setup: Setup, dir: &Path, grammar: &Grammar, rng: &mut StdRng) -> Result<Setup> {
        let file = dir.join("options.cnf");
        std::fs::write(&file, format!("[mariadbd] {} ", grammar.draw("options", rng)).replace(' ', "\n"))?;
        Ok(setup.set(&format!("mariadb.options_file={}", file.display())))
    }

    fn fixed_tables(&self) -> Option<&'static str> {
        Some("CREATE TABLE shelf (id INT PRIMARY KEY); INSERT INTO shelf VALUES (1)")
    }

    fn ask_if_in_transaction(&self) -> Option<&'static str> {
        Some("SELECT @@in_transaction")
    }

    /// Reads every database whose name starts with `prefix`.
    fn read_contents(
        &self,
        session: &mut Session,
        prefix: &str,
        contents: &mut Contents,
    ) -> Result<(), Failure> {
        let catalog = |name: &str, columns: &str| {
            let database = columns.split(',').next().unwrap_or_default();
            format!("SELECT {columns} FROM information_schema.{name} WHERE {database} LIKE '{prefix}%'")
        };
        for (name, columns) in CATALOGS {
            contents.define(name.into(), lines(rows(session, &catalog(name, columns))?));
        }
        accounts::read(session, contents)?;
        let tables = catalog("tables", "table_schema, table_name, table_type") + " AND table_type <> 'VIEW'";
        for row in rows(session, &tables)? {
            let table = format!("{}.{}", row[0], row[1]);
            let definition = rows(session, &format!("SHOW CREATE TABLE {table}"))?.concat().concat();
            // Counters rightly differ, since an insert that is rolled back moves only the primary's.
            let words = definition.split(' ').filter(|word| !word.starts_with("AUTO_INCREMENT="));
            let definition = words.collect::<Vec<_>>().join(" ");
            contents
                .define(format!("definition of {table}"), definition.split("\\n").map(Into::into).collect());

            // `*` would leave invisible columns out.
            let columns = rows(session, &format!("SHOW COLUMNS FROM {table}"))?;
            let columns = columns.iter().map(|column| column[0].as_str()).collect::<Vec<_>>().join(", ");
            let select = match row[2].as_str() {
                "SEQUENCE" => continue,
                "SYSTEM VERSIONED" => {
                    format!("SELECT {columns}, row_start, row_end FROM {table} FOR SYSTEM_TIME ALL")
                }
                _ => format!("SELECT {columns} FROM {table}"),
            };
            contents.parts.insert(format!("rows of {table}"), lines(rows(session, &select)?));

            // Without `EXTENDED`, InnoDB only counts the entries of each index.
            let messages = rows(session, &format!("CHECK TABLE {table} EXTENDED"))?;
            contents
                .checks
                .insert(table, messages.iter().map(|row| [row[2].clone(), row[3].clone()]).collect());
        }
        Ok(())
    }

    /// It asks as the machine's owner, since the clients' user sees neither the appliers nor InnoDB's locks.
    fn describe_waits(&self, store: &Path) -> Option<String> {
        let mut client = Command::new("mariadb");
        client.current_dir(store).args([
            "--no-defaults",
            "--socket=mariadb.sock",
            "--raw",
            "--execute",
            WAITS,
        ]);
        Some(
            finish(&mut client, WAITS_PATIENCE)
                .map_or_else(|error| format!("{error:#}"), |it| it.stdout + &it.stderr),
        )
    }
}
