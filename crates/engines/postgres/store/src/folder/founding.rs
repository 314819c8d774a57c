//! Making the rows that a new cluster starts with.
//!
//! Physical WAL fits only copies of one database. So one is made as the cluster is laid out, and each founder gets a copy.

use std::fs;
use std::path::Path;

use synod_config::Config;
use synod_postgres_shared::{Inheritance, STORE_ROLE};
use synod_types::Tip;

use super::open_folder::OpenFolder;
use super::pg_wal::PgWal;
use super::saved::Saved;
use super::{DATA, holds_rows, major_version};
use crate::progress::Mark;
use crate::server::tools::{self, ControlData, quote};
use crate::server::trial;
use crate::wal::Timelines;
use crate::{Error, Origin, Programs};

/// Each is the function of the same name in the library.
const FUNCTIONS: [&str; 6] = [
    "synod_role() RETURNS text",
    "synod_txn_id() RETURNS text",
    "synod_txn_status(id text) RETURNS text",
    "synod_last_commit() RETURNS bigint",
    "synod_position() RETURNS bigint",
    "synod_wait(wanted bigint, milliseconds bigint) RETURNS bigint",
];

/// The databases that `initdb` makes. Every later one is a copy of one of them, and so has the functions too.
const FIRST_DATABASES: [&str; 3] = ["template0", "template1", "postgres"];

/// The OID of the role that `initdb` makes.
const BOOTSTRAP_SUPERUSER: u32 = 10;

/// A role that a new cluster has.
pub struct Role<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its password, of which only a SCRAM verifier is stored.
    pub password: &'a str,
    /// Whether it is a superuser. Otherwise it may create databases, and no more.
    pub is_superuser: bool,
}

impl Role<'_> {
    /// One line of SQL that gives the role `name` these `attributes`, whether or not it exists.
    pub(crate) fn ensure(name: &str, attributes: &str) -> String {
        let (text, name) = (quote(name, '\''), quote(name, '"'));
        format!(
            "DO $$BEGIN IF {text} NOT IN (SELECT rolname FROM pg_roles) THEN CREATE ROLE {name}; END IF; \
             ALTER ROLE {name} {attributes}; END$$;\n"
        )
    }

    fn attributes(&self) -> String {
        let rights = if self.is_superuser { "SUPERUSER" } else { "NOSUPERUSER CREATEDB" };
        // A server that is being adopted may log the statement.
        let verifier = postgres_protocol::password::scram_sha_256(self.password.as_bytes());
        format!("LOGIN {rights} PASSWORD {} VALID UNTIL 'infinity'", quote(&verifier, '\''))
    }

    /// One line of SQL that fails if this role owns the catalogs or is the store's, and so could never be an ordinary one.
    fn refuse_built_in(&self) -> String {
        let text = quote(self.name, '\'');
        format!(
            "DO $$BEGIN IF {text} IN ('{STORE_ROLE}', pg_get_userbyid({BOOTSTRAP_SUPERUSER})) THEN \
             RAISE 'the role % must stay a superuser: name another with --user', {text}; END IF; END$$;\n"
        )
    }

    /// One line of SQL that renames an ordinary role of this name. Its members and its functions would get a superuser's rights.
    fn displace_ordinary(&self) -> String {
        let text = quote(self.name, '\'');
        format!(
            "DO $$DECLARE other oid := (SELECT oid FROM pg_roles WHERE rolname = {text} AND NOT rolsuper); \
             BEGIN IF other IS NOT NULL THEN \
             EXECUTE format('ALTER ROLE %I RENAME TO %I', {text}, concat({text}, '_', other)); END IF; END$$;\n"
        )
    }
}

/// Leaves rows at `tip` in the folder `dir`, with `roles`. If none were restored or adopted there, it makes new ones, in which
/// the first role owns the configured database.
pub fn found(dir: &Path, config: &Config, roles: &[Role<'_>], tip: Tip) -> Result<(), Error> {
    let programs = Programs::find(config, holds_rows(dir).then(|| major_version(dir)).transpose()?)?;
    if let Some(origin) = Origin::of(dir)? {
        // The origin's clients may depend on the password of a role that exists.
        let refuse = format!(
            "DO $$DECLARE taken text := (SELECT string_agg(quote_ident(rolname), ', ') FROM pg_roles WHERE rolname IN ({})); \
             BEGIN IF taken IS NOT NULL THEN RAISE 'that server has a role that the adoption would create. Name another with \
             --user, or if an earlier try has left it, run DROP ROLE %', taken; END IF; END$$;",
            Vec::from_iter(roles.iter().map(|role| quote(role.name, '\''))).join(", ")
        );
        let create =
            |role: &Role<'_>| format!("CREATE ROLE {} {};", quote(role.name, '"'), role.attributes());
        return origin
            .ask(
                &programs,
                &format!("BEGIN; {refuse} {} COMMIT", String::from_iter(roles.iter().map(create))),
            )
            .map(drop);
    }
    // The operator has named the first role, and the others are Synod's.
    let mut sql =
        String::from_iter(roles.iter().filter(|role| !role.is_superuser).map(Role::refuse_built_in));
    sql.extend(roles.iter().skip(1).map(Role::displace_ordinary));
    sql.extend(roles.iter().map(|role| Role::ensure(role.name, &role.attributes())));
    let is_restored = holds_rows(dir);
    let (timelines, tried) = if is_restored {
        // The cluster that the rows come from may still subscribe, and each change is sent only once.
        sql += "UPDATE pg_subscription SET subenabled = false WHERE subenabled;\n";
        Saved::load(dir).map(|saved| (saved.timelines, saved.tried))?
    } else {
        fs::create_dir_all(dir)?;
        trial::run(&programs, &dir.join("trial"))?;
        tools::initdb(&programs, &dir.join(DATA))?;
        for database in FIRST_DATABASES {
            tools::run_alone_in(&programs, dir, None, database, &functions_sql())?;
        }
        sql.extend(
            config.database.as_ref().zip(roles.first()).map(|(name, owner)| database_sql(name, owner)),
        );
        (Timelines::first(tip.id.epoch), programs.fingerprint()?)
    };
    tools::run_alone_in(&programs, dir, is_restored.then_some(config), "template0", &sql).map_err(
        |error| match error {
            Error::Refused(why) if why.contains("lock timeout") => Error::Refused(format!(
                "a prepared transaction is in the way, so name another --user or restore another point: {why}"
            )),
            error => error,
        },
    )?;

    let data = OpenFolder::open(&dir.join(DATA))?;
    let ControlData { checkpoint, timeline, .. } = tools::control_data(&programs, &data)?;
    let lsn = PgWal::of(&data)?.end_of_records(timeline, checkpoint)?;
    assert!(lsn > checkpoint, "a server that has stopped in good order ends its WAL with a checkpoint");
    Ok(Saved { mark: Mark { tip, lsn, timeline }, timelines, tried }.save(dir)?)
}

/// Declares Synod's functions in one database.
pub fn functions_sql() -> String {
    let functions = FUNCTIONS.map(|function| {
        format!("CREATE FUNCTION pg_catalog.{function} AS '{}' LANGUAGE c STRICT;\n", Inheritance::LIBRARY)
    });
    functions.concat()
}

fn database_sql(database: &str, owner: &Role<'_>) -> String {
    let (name, owner) = (quote(database, '"'), quote(owner.name, '"'));
    match FIRST_DATABASES.contains(&database) {
        true => format!("ALTER DATABASE {name} OWNER TO {owner};\n"),
        false => format!("CREATE DATABASE {name} OWNER {owner} STRATEGY file_copy;\n"),
    }
}
