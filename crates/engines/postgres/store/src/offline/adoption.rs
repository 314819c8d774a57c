//! Taking over from an ordinary server, the *origin*, while it runs.
//!
//! The founders get a base backup of it, and follow it as its standbys. The operator then restarts the origin as a standby of
//! nobody. That ends its writes for good, and gives every founder the same last LSN, however late it asks. The cluster is
//! founded there.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde::{Deserialize, Serialize};
use synod_config::Config;
use synod_postgres_shared::{Door, Lsn, STORE_ROLE};
use synod_types::{MemberId, Tip};

use super::standby::{LOOK_EVERY, STUCK_AFTER, Standby};
use crate::folder::founding::{Role, functions_sql};
use crate::folder::open_folder::OpenFolder;
use crate::folder::pg_wal::PgWal;
use crate::folder::saved::Saved;
use crate::folder::{DATA, checkpoint, major_version, sealed};
use crate::instance::Instance;
use crate::progress::Mark;
use crate::server::{session_options, tools, trial};
use crate::wal::Timelines;
use crate::{Error, Programs};

/// It lies in the engine's folder until the origin has handed over.
const FILE: &str = "synod-origin";
/// It lies in the data directory, and so in copies of it, until this member has seen to Synod's functions.
const LACKS_FUNCTIONS: &str = "synod_lacks_functions";

/// The sleep ends at once if the origin stops.
const LAST_LSN: &str = "SELECT pg_sleep(1) WHERE NOT pg_is_in_recovery();
    SELECT timeline_id, pg_last_wal_replay_lsn() FROM pg_control_checkpoint()
    WHERE pg_is_in_recovery() AND current_setting('primary_conninfo') || current_setting('restore_command') = ''";

/// How to log in to the origin as a superuser.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    /// It has no password, since every user of the machine can read a program's arguments.
    pub url: String,
    /// The password.
    pub password: String,
}

impl Origin {
    /// The one that the rows in `dir` still follow, if any.
    pub(crate) fn of(dir: &Path) -> Result<Option<Self>, Error> {
        fs::exists(dir.join(FILE))?.then(|| sealed::load(&dir.join(FILE))).transpose()
    }

    /// Copies it into the new folder `dir`, for a cluster that is founded at `tip`. Blocks.
    pub fn copy(&self, dir: &Path, config: &Config, tip: Tip) -> Result<(), Error> {
        let programs = &Programs::find(config, None)?;
        self.check(programs, config)?;
        fs::create_dir_all(dir)?;
        trial::run(programs, &dir.join("trial"))?;
        for slot in config.founders.iter().map(|founder| slot_of(founder.id)) {
            let create = format!(
                "SELECT pg_create_physical_replication_slot('{slot}', true)
                 WHERE '{slot}' NOT IN (SELECT slot_name FROM pg_replication_slots)"
            );
            self.ask(programs, &create)?;
        }
        let data = OpenFolder::create(&dir.join(DATA), programs.account)?;
        tools::base_backup(self.client(programs, "pg_basebackup"), &data)?;
        for file in ["postgresql.conf", "postgresql.auto.conf", "pg_hba.conf", "pg_ident.conf"] {
            data.remove(file)?;
        }
        // Checksums can be turned on only in files that a server has closed in good order.
        let standby = Standby::start(programs, dir, &without_tls(config), &|_| {})?;
        standby.wait_for_replay(checkpoint::end_of(&data)?)?;
        standby.shut_down();
        if self.ask(programs, "SHOW data_checksums")? == "off" {
            tools::checksums(programs, &data, "--enable")?;
        }
        data.write(LACKS_FUNCTIONS, "", programs.account)?;

        let control = tools::control_data(programs, &data)?;
        let forks = PgWal::of(&data)?.forks_before(control.timeline)?;
        let timelines = Timelines::inherited(tip.id.epoch, &forks, control.timeline);
        let mark = Mark { tip, lsn: control.checkpoint, timeline: control.timeline };
        sealed::save(&dir.join(FILE), self)?;
        Ok(Saved { mark, timelines, tried: programs.fingerprint()? }.save(dir)?)
    }

    fn check(&self, programs: &Programs, config: &Config) -> Result<(), Error> {
        let (major, database) = (programs.major, config.database.as_deref().unwrap_or("template1"));
        let obstacles = format!(
            "SELECT why FROM (VALUES
                (current_setting('server_version_num')::int / 10000 <> {major}, 'it is not PostgreSQL {major}: set `postgres.programs`'),
                (current_setting('is_superuser') = 'off', 'this user is no superuser'),
                (pg_is_in_recovery(), 'it is a standby: name the primary'),
                (current_setting('wal_segment_size') <> '16MB', 'its WAL segments are not of 16 MB'),
                (current_setting('full_page_writes') = 'off', '`full_page_writes` is off'),
                (current_setting('hot_standby') = 'off', '`hot_standby` is off'),
                (current_setting('primary_conninfo', true) || current_setting('restore_command', true) <> '',
                    '`primary_conninfo` or `restore_command` is set'),
                ((SELECT count(*) > 2 FROM pg_tablespace), 'it has tablespaces: move their tables, and drop them'),
                ('{STORE_ROLE}' IN (SELECT rolname FROM pg_roles WHERE NOT rolsuper),
                    'it has an ordinary role named {STORE_ROLE}, which would become a superuser: rename that'),
                ({} NOT IN (SELECT datname FROM pg_database), 'it has no such database as --database names')
             ) AS obstacles (applies, why) WHERE applies",
            tools::quote(database, '\'')
        );
        let unanswered = |error| {
            Error::Refused(format!("an adoption needs a superuser's login to PostgreSQL {major}: {error}"))
        };
        match self.ask(programs, &obstacles).map_err(unanswered)?.replace('\n', "; ") {
            none if none.is_empty() => {
                self.ask(programs, &Role::ensure(STORE_ROLE, "LOGIN SUPERUSER")).map(drop)
            }
            obstacles => Err(Error::Refused(format!("that server cannot be adopted: {obstacles}"))),
        }
    }

    /// Gives the rows of `sql` as lines.
    pub(crate) fn ask(&self, programs: &Programs, sql: &str) -> Result<String, Error> {
        let mut psql = self.client(programs, "psql");
        psql.args(["--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]);
        let newer = if programs.major >= 17 { " -c event_triggers=off -c transaction_timeout=0" } else { "" };
        psql.env("PGOPTIONS", session_options() + newer);
        // The URL may have options of its own, which replace those.
        Ok(tools::run(psql, &format!("SET search_path = pg_catalog; {sql}"))?.trim().into())
    }

    fn client(&self, programs: &Programs, program: &str) -> Command {
        let mut command = programs.command(program);
        command.args(["--no-password", "--dbname", &self.url]);
        command.env("PGPASSWORD", &self.password).env("PGCONNECT_TIMEOUT", "10");
        command
    }
}

fn without_tls(config: &Config) -> Config {
    let mut config = config.clone();
    (config.tls, config.store.require_tls) = (None, false);
    config
}

fn slot_of(member: MemberId) -> String {
    format!("synod_{member}")
}

/// If the rows in `dir` have an origin, follows that until it has handed over. Blocks.
pub fn follow_origin(dir: &Path, config: &Config) -> Result<(), Error> {
    let Some(origin) = Origin::of(dir)? else { return Ok(()) };
    let (programs, mut saved) = (&Programs::find(config, Some(major_version(dir)?))?, Saved::load(dir)?);
    let standby = Standby::start(programs, dir, config, &|server| {
        server.arg(format!("--primary_conninfo={}", origin.url)).env("PGPASSWORD", &origin.password);
        server.arg(format!("--primary_slot_name={}", slot_of(config.member)));
        server.arg("--wal_retrieve_retry_interval=500ms");
    })?;
    tracing::info!("following {} until it is restarted with a standby.signal file", origin.url);
    let on_our_timeline = format!("{}|", saved.mark.timeline);
    saved.mark.lsn = loop {
        standby.wait_for_sessions(STUCK_AFTER)?;
        let answer = origin.ask(programs, LAST_LSN).unwrap_or_default();
        let last = answer.strip_prefix(&on_our_timeline).and_then(|lsn| lsn.parse().ok());
        standby.wait_for_replay(last.unwrap_or(Lsn(0)))?;
        // The next start replays from here, while writes wait.
        standby.server.checkpoint()?;
        match last {
            Some(lsn) => break lsn,
            None if answer.is_empty() => std::thread::sleep(LOOK_EVERY),
            None => return Err(Error::Refused(format!("{} has had a failover: adopt it anew", origin.url))),
        }
    };
    drop(standby);
    saved.save(dir)?;
    fs::remove_file(dir.join(FILE))?;
    tracing::info!("{} has handed over at {}", origin.url, saved.mark.lsn);
    Ok(fs::File::open(dir)?.sync_all()?)
}

/// Gives each database Synod's functions, once this member is the primary. The origin could not, for lack of the library.
pub(crate) fn add_functions(instance: &Instance) -> Result<(), Error> {
    let server = &instance.server;
    while server.data.join(LACKS_FUNCTIONS).exists() && !server.memory().is_over() {
        if server.memory().door() != Door::Primary {
            std::thread::sleep(LOOK_EVERY);
            continue;
        }
        let databases = "SELECT oid FROM pg_database WHERE datconnlimit <> -2 ORDER BY oid DESC";
        for database in server.any_session()?.query(databases, &[])? {
            declare_functions(&mut server.session_in(database.get(0))?)?;
        }
        server.data.remove(LACKS_FUNCTIONS)?;
    }
    Ok(())
}

/// No setting keeps every event trigger from firing before version 17. So they are disabled, as only this transaction sees.
fn declare_functions(session: &mut postgres::Client) -> Result<(), postgres::Error> {
    let mut transaction = session.transaction()?;
    if transaction.query_one("SELECT to_regproc('synod_role') IS NULL", &[])?.get(0) {
        let triggers = transaction.query("SELECT oid, evtenabled FROM pg_event_trigger FOR UPDATE", &[])?;
        let switch = "UPDATE pg_event_trigger SET evtenabled = $2 WHERE oid = $1";
        for trigger in &triggers {
            transaction.execute(switch, &[&trigger.get::<_, u32>(0), &b'D'.cast_signed()])?;
        }
        transaction.batch_execute(&functions_sql())?;
        for trigger in &triggers {
            transaction.execute(switch, &[&trigger.get::<_, u32>(0), &trigger.get::<_, i8>(1)])?;
        }
    }
    transaction.commit()
}
