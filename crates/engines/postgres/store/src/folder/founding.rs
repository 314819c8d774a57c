//! Making the rows that a new cluster starts with.
//!
//! Physical WAL fits only copies of one database. So one is made as the cluster is laid out, and each founder gets a copy.

use std::fs;
use std::path::Path;

use synod_config::Config;
use synod_postgres_shared::Inheritance;
use synod_types::Tip;

use super::DATA;
use super::open_folder::OpenFolder;
use super::pg_wal::PgWal;
use super::saved::Saved;
use crate::progress::Mark;
use crate::server::{RunFolder, tools, trial};
use crate::wal::Timelines;
use crate::{Error, Programs};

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

/// A role that a new cluster has.
pub struct Role<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its password, of which only a SCRAM verifier is stored.
    pub password: &'a str,
    /// Whether it is a superuser. Otherwise it may create databases, and no more.
    pub is_superuser: bool,
}

/// Makes rows at `tip` in the new folder `dir`, with `roles`, of which the first owns the configured database.
pub fn found(dir: &Path, config: &Config, roles: &[Role<'_>], tip: Tip) -> Result<(), Error> {
    let programs = Programs::find(config, None)?;
    fs::create_dir_all(dir)?;
    trial::run(&programs, &dir.join("trial"))?;
    let data = tools::initdb(&programs, &dir.join(DATA))?;
    let run = RunFolder::create(&dir.join("run"), &programs)?;
    let functions = FUNCTIONS.map(|function| {
        format!("CREATE FUNCTION pg_catalog.{function} AS '{}' LANGUAGE c STRICT;\n", Inheritance::LIBRARY)
    });
    for database in FIRST_DATABASES {
        tools::run_alone(tools::alone(&programs, &data, &run), database, &functions.concat())?;
    }
    tools::run_alone(tools::alone(&programs, &data, &run), "postgres", &setup_sql(config, roles))?;
    fs::remove_dir_all(dir.join("run"))?;
    // Each start writes its own. Without these, nobody can start the server by hand and so write outside the log.
    ["postgresql.conf", "pg_hba.conf", "pg_ident.conf"].into_iter().try_for_each(|file| data.remove(file))?;

    let lsn = end_of_wal(&programs, &data)?;
    let (mark, timelines) = (Mark { tip, lsn, timeline: 1 }, Timelines::first(tip.id.epoch));
    Ok(Saved { mark, timelines, tried: programs.fingerprint()? }.save(dir)?)
}

fn end_of_wal(programs: &Programs, data: &OpenFolder) -> Result<synod_postgres_shared::Lsn, Error> {
    let checkpoint = tools::control_data(programs, data)?.checkpoint;
    let end = PgWal::of(data)?.end_of_records(1, checkpoint)?;
    assert!(end > checkpoint, "a server that has stopped in good order ends its WAL with a checkpoint");
    Ok(end)
}

fn setup_sql(config: &Config, roles: &[Role<'_>]) -> String {
    let mut sql = String::new();
    for Role { name, password, is_superuser } in roles {
        let rights = if *is_superuser { "SUPERUSER" } else { "CREATEDB" };
        sql +=
            &format!("CREATE ROLE {} LOGIN {rights} PASSWORD {};\n", quote(name, '"'), quote(password, '\''));
    }
    if let (Some(database), Some(owner)) = (&config.database, roles.first()) {
        let (name, owner) = (quote(database, '"'), quote(owner.name, '"'));
        if !FIRST_DATABASES.contains(&database.as_str()) {
            sql += &format!("CREATE DATABASE {name} STRATEGY file_copy;\n");
        }
        sql += &format!("ALTER DATABASE {name} OWNER TO {owner};\n");
    }
    sql
}

/// Every character is written as its number, so that none can end the quotation or the line.
fn quote(text: &str, mark: char) -> String {
    let escaped: String = text.chars().map(|character| format!("\\+{:06X}", u32::from(character))).collect();
    format!("U&{mark}{escaped}{mark}")
}
