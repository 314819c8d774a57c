//! What the origin is asked and told.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use synod_config::Config;
use synod_postgres_shared::{Lsn, STORE_ROLE};
use synod_types::MemberId;

use super::Point;
use crate::folder::sealed;
use crate::server::{session_options, tools};
use crate::{Error, Programs};

/// It lies in the engine's folder until the origin has handed over.
pub const FILE: &str = "synod-origin";
/// A machine that has lost power closes no connection.
const ANSWER_WITHIN: Duration = Duration::from_secs(15);
/// Whether the origin would take a member's word that a commit is safe. No member can stand in for it in its own failover.
const COUNTS_MEMBERS: &str = r"current_setting('synchronous_standby_names') ~* '\*|\msynod_\d+\M'";
/// The values of `synchronous_commit` with which a closed origin holds a commit.
const WAITS: &str = "(on|true|yes|1|remote_write|remote_apply)";
/// Matches the [`closing_prefix`] of any cluster.
const ANY_CLOSING: &str = "synod_cluster_.*_took_over_at_";

/// How to log in to the origin as a superuser.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    /// It has no password, since every user of the machine can read a program's arguments.
    pub url: String,
    /// The password.
    pub password: String,
}

/// What the origin is doing, as one statement has seen it.
pub struct State {
    /// Where its WAL ends, if it is a standby of nobody.
    pub end: Option<Point>,
    /// Where its WAL ended as it was closed for this cluster.
    pub closed_at: Option<Lsn>,
    /// Whether members would be among its synchronous standbys.
    pub counts_members: bool,
}

/// Clusters that are laid out from one server share their slots.
pub fn slot_of(member: MemberId) -> String {
    format!("synod_{member}")
}

/// What follows the slot's name in the name under which a member streams.
pub fn stream_suffix(config: &Config) -> String {
    format!(" of {}", config.cluster)
}

/// What follows the slot's name in the name of a member's session, while that member could take over.
pub fn ready_suffix(config: &Config) -> String {
    format!(" is ready for {}", config.cluster)
}

/// A closed origin waits for a synchronous standby that does not exist. Its name is this and an LSN.
fn closing_prefix(config: &Config) -> String {
    format!("synod_cluster_{}_took_over_at_", config.cluster)
}

impl Origin {
    /// The one that the rows in `dir` still follow, if any.
    pub fn of(dir: &Path) -> Result<Option<Self>, Error> {
        fs::exists(dir.join(FILE))?.then(|| sealed::load(&dir.join(FILE))).transpose()
    }

    /// The outer error says that it has not answered, and the inner one why it cannot be adopted.
    pub(super) fn check(&self, programs: &Programs, config: &Config) -> Result<Result<(), Error>, Error> {
        let (major, database) = (programs.major, config.database.as_deref().unwrap_or("template1"));
        let closing = closing_prefix(config);
        // Each unlogged relation has an `_init` file, which shows without a login to its database.
        let obstacles = format!(
            "SELECT why FROM (VALUES
                (current_setting('server_version_num')::int / 10000 <> {major}, 'it is not PostgreSQL {major}: set `postgres.programs`'),
                (current_setting('is_superuser') = 'off', 'this user is no superuser'),
                (current_setting('wal_segment_size') <> '16MB', 'its WAL segments are not of 16 MB'),
                (current_setting('full_page_writes') = 'off', '`full_page_writes` is off'),
                (current_setting('hot_standby') = 'off', '`hot_standby` is off'),
                (current_setting('primary_conninfo', true) || current_setting('restore_command', true) <> '',
                    '`primary_conninfo` or `restore_command` is set'),
                ({COUNTS_MEMBERS}, 'its `synchronous_standby_names` would count the members: list its own standbys by name'),
                (substring(current_setting('synchronous_standby_names') FROM '{ANY_CLOSING}') <> '{closing}',
                    'it has been closed for another cluster, which has taken over from it'),
                (current_setting('allow_alter_system', true) = 'off', '`allow_alter_system` is off'),
                ((SELECT count(*) > 2 FROM pg_tablespace), 'it has tablespaces: move their tables, and drop them'),
                ('{STORE_ROLE}' IN (SELECT rolname FROM pg_roles WHERE NOT rolsuper),
                    'it has an ordinary role named {STORE_ROLE}, which would become a superuser: rename that'),
                ({} NOT IN (SELECT datname FROM pg_database), 'it has no such database as --database names')
             ) AS obstacles (applies, why) WHERE applies
             UNION ALL SELECT format('`%s` is on its command line: move that to a file', name) FROM pg_settings
                WHERE source = 'command line'
                    AND (name IN ('synchronous_standby_names', 'local_preload_libraries')
                        OR name = 'synchronous_commit' AND setting !~ '^{WAITS}$')
             UNION ALL SELECT format('a setting would let commits through once it is closed: run ALTER ROLE %s%s RESET \
                %s', coalesce(nullif(setrole, 0)::regrole::text, 'ALL'), ' IN DATABASE ' || quote_ident(datname), split_part(setting, '=', 1))
                FROM pg_db_role_setting LEFT JOIN pg_database ON pg_database.oid = setdatabase, unnest(setconfig) AS setting
                WHERE setting ~* '^synchronous_commit=(?!{WAITS}$)|^local_preload_libraries='
             UNION ALL SELECT format('the database %I has unlogged tables or sequences, such as the one in base/%s/%s, whose \
                contents would be lost: drop them, or alter them with SET LOGGED', datname, oid, min(split_part(file, '_', 1)))
                FROM pg_database, pg_ls_dir('base/' || oid, true, false) AS file WHERE file ~ '_init$' GROUP BY datname, oid",
            tools::quote(database, '\'')
        );
        Ok(match self.ask(programs, &obstacles)?.replace('\n', "; ") {
            none if none.is_empty() => Ok(()),
            obstacles => Err(Error::Refused(format!("that server cannot be adopted: {obstacles}"))),
        })
    }

    /// Its state after the statements in `first`.
    pub(super) fn state(&self, programs: &Programs, config: &Config, first: &str) -> Result<State, Error> {
        let sql = format!(
            "{first} SELECT greatest(timeline_id, min_recovery_end_timeline),
                CASE WHEN pg_is_in_recovery() AND current_setting('primary_conninfo') || current_setting('restore_command') = ''
                    THEN pg_last_wal_replay_lsn() END,
                substring(current_setting('synchronous_standby_names') FROM '^\"{}(.*)\"$'), {COUNTS_MEMBERS}
             FROM pg_control_checkpoint(), pg_control_recovery()",
            closing_prefix(config)
        );
        let answer = self.ask(programs, &sql)?;
        let [timeline, end, closed_at, counts_members] = Vec::from_iter(answer.split('|'))[..] else {
            return Err(Error::Refused(format!("the old server gives the strange answer {answer:?}")));
        };
        Ok(State {
            end: timeline.parse().ok().zip(end.parse().ok()).map(|(timeline, lsn)| Point { timeline, lsn }),
            closed_at: closed_at.parse().ok(),
            counts_members: counts_members == "t",
        })
    }

    /// Lets the members take over. From then on each login fails, for want of a library. Whoever overrides that after a promotion
    /// finds the server read-only, and commits held. Those two alone would not do: a cancel or a trigger can end the wait.
    pub(super) fn close(&self, programs: &Programs, config: &Config, end: Lsn) -> Result<(), Error> {
        let sql = format!(
            "SELECT pg_advisory_lock(hashtextextended('synod cut-over', 0));
             DO $$BEGIN IF EXISTS (SELECT FROM pg_file_settings WHERE substring(setting FROM '{ANY_CLOSING}') <> '{0}')
                THEN RAISE 'the old server has just been closed for another cluster'; END IF; END$$;
             ALTER SYSTEM SET default_transaction_read_only = on;
             ALTER SYSTEM SET synchronous_commit = on;
             ALTER SYSTEM SET synchronous_standby_names = '\"{0}{end}\"';
             ALTER SYSTEM SET local_preload_libraries = 'closed by synod cut-over';
             SELECT pg_reload_conf()",
            closing_prefix(config)
        );
        self.ask(programs, &sql)?;
        let began = Instant::now();
        while self.state(programs, config, "")?.closed_at.is_none() {
            if began.elapsed() > ANSWER_WITHIN {
                return Err(Error::Refused(
                    "the old server does not reload its settings: see its log, and try again".into(),
                ));
            }
        }
        self.end_sessions(programs)
    }

    /// Waits for the logins that may have begun before the closing, and ends the sessions that they have become. Such a login has
    /// the settings of its start, and shows only as a child process. If those cannot be listed, this outlasts the server's limit.
    pub(super) fn outwait_logins(&self, programs: &Programs, tell: &dyn Fn(&str)) -> Result<(), Error> {
        const LOGINS: &str = r"SELECT child FROM split_part(pg_read_file('postmaster.pid'), E'\n', 1) AS parent,
                regexp_split_to_table(pg_read_file(format('/proc/%1$s/task/%1$s/children', parent)), ' ') AS child
            WHERE child <> '' AND child NOT IN (SELECT pid::text FROM pg_stat_activity)
                AND encode(pg_read_binary_file(format('/proc/%s/cmdline', child), 0, 200, true), 'escape') !~ ': logger \\000'";
        // It applies once to the first packet, and once to the rest.
        let limit = "SELECT 2 * setting::int + 1 FROM pg_settings WHERE name = 'authentication_timeout'";
        let limit = Duration::from_secs(self.ask(programs, limit)?.parse().unwrap_or(1201));
        let (began, mut awaited, mut has_told) = (Instant::now(), None::<Vec<String>>, false);
        while began.elapsed() < limit {
            if let Ok(logins) = self.ask(programs, LOGINS) {
                let is_early = |it: &String| awaited.as_ref().is_none_or(|awaited| awaited.contains(it));
                awaited = Some(logins.lines().map(String::from).filter(is_early).collect());
            }
            if awaited.as_ref().is_some_and(Vec::is_empty) {
                break;
            }
            self.end_sessions(programs)?;
            if began.elapsed() > Duration::from_secs(2) && !std::mem::replace(&mut has_told, true) {
                tell(
                    "The cluster is open. Waiting for logins that the old server may have begun before its closing.",
                );
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        self.end_sessions(programs)
    }

    /// A session outlives a promotion.
    fn end_sessions(&self, programs: &Programs) -> Result<(), Error> {
        let end_sessions = r"SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND application_name !~ '^synod_\d+\M'";
        self.ask(programs, end_sessions).map(drop)
    }

    /// Gives the rows of `sql` as lines.
    pub(crate) fn ask(&self, programs: &Programs, sql: &str) -> Result<String, Error> {
        self.ask_within(ANSWER_WITHIN, programs, sql)
    }

    pub(super) fn ask_within(
        &self,
        limit: Duration,
        programs: &Programs,
        sql: &str,
    ) -> Result<String, Error> {
        let mut psql = self.client(programs, "psql");
        psql.args(["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]);
        let newer = if programs.major >= 17 { " -c event_triggers=off -c transaction_timeout=0" } else { "" };
        psql.env("PGOPTIONS", session_options() + newer);
        // The URL may have options of its own, which replace those.
        let sql = format!(
            "SET search_path = pg_catalog; SET default_transaction_isolation = 'read committed';
             SET standard_conforming_strings = on;\n{sql}"
        );
        let (rows, complaint, began) = (tempfile::tempfile()?, tempfile::tempfile()?, Instant::now());
        let mut psql =
            psql.stdin(Stdio::piped()).stdout(rows.try_clone()?).stderr(complaint.try_clone()?).spawn()?;
        // It fits in the pipe. A program that has not read it has failed, and says why.
        let _ = psql.stdin.take().expect("it is piped").write_all(sql.as_bytes());
        while began.elapsed() < limit {
            match psql.try_wait()? {
                Some(status) if status.success() => return Ok(text_of(rows)?),
                Some(_) => return Err(Error::Refused(text_of(complaint)?)),
                None => std::thread::sleep(Duration::from_millis(5)),
            }
        }
        psql.kill().and_then(|()| psql.wait())?;
        Err(Error::Refused(format!("it has not answered in {limit:?}")))
    }

    pub(super) fn client(&self, programs: &Programs, program: &str) -> Command {
        let mut command = programs.command(program);
        // Options in the URL replace ours, and this one must pass the closing.
        let url = self.url.replace("options=", "options=-c%20local_preload_libraries%3D%20");
        command.args(["--no-password", "--dbname", &url]);
        command.env("PGPASSWORD", &self.password).env("PGCONNECT_TIMEOUT", "10");
        command
    }
}

fn text_of(mut file: File) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
    Ok(String::from_utf8_lossy(&bytes).trim().into())
}
