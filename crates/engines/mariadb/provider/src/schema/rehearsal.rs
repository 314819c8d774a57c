//! Tries a `CREATE TABLE` or a `CREATE SEQUENCE` out under another name before it is logged, up to the point at which
//! InnoDB would make it.
//!
//! InnoDB never hears of a table that has another engine by way of `LIKE` or of its partitions, which the server lets pass. So
//! the real statement cannot be judged in time.
//!
//! Replicas get a temporary table as the server prints it, which can lose something. So its copy must equal the rehearsal's.
//!
//! The rehearsal has every privilege, and is not replicated. So it begins with words of our own, and can name no other table.

use std::cell::Cell;
use std::time::SystemTime;

use synod_mariadb_server::{Definition, REHEARSAL, meaning, tokens};
use wsrep::{NewTable, Sql, SqlError, Thread};

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;
use crate::rules::table_rules;
use crate::rules::variables::split_settings;
use crate::schema::home::Home;
use crate::state::ProviderState;

/// How many seconds it waits for a lock, as on the table that it copies. Under `LOCK TABLES` that may be the session's own.
const LOCK_WAIT_SECONDS: u32 = 60;
const LOCK_WAIT_SECONDS_UNDER_LOCKS: u32 = 1;

const NO_SUCH_TABLE: u32 = 1146;
/// The server's error for a system-versioned table in `mysql`.
const NO_VERSIONING_HERE: u32 = 4132;

thread_local! {
    /// The last statement that copies a temporary table, and the meaning of the definition that replicas would make of it.
    static COPY: Cell<Option<(u64, u64)>> = const { Cell::new(None) };
}

pub fn reserved_name() -> ClientError {
    ClientError::unrepeatable(&format!("tables named {REHEARSAL}... are each member's own; use another name"))
}

/// Refuses a schema change that would make or use a table with a rehearsal's name.
pub fn check_names(statement: &[u8]) -> Result<(), ClientError> {
    let text = String::from_utf8_lossy(statement).to_ascii_lowercase();
    if text.contains(REHEARSAL) { Err(reserved_name()) } else { Ok(()) }
}

/// Checks the statement that the thread is about to log as `events`, and says whether it has `OR REPLACE`.
pub fn check(provider: &ProviderState, thread: &Thread, events: &[u8]) -> Result<bool, ClientError> {
    // For a copy of a temporary table, the server logs the definition of that table first.
    let mut statements = synod_mariadb_record::statements(events);
    let (database, statement) = statements.pop().unwrap_or_default();
    let all = Vec::from_iter(tokens(&statement));
    let (settings, rest) = split_settings(&all)?;
    let Some(creation) = Creation::parse(&statement, rest) else {
        return Err(ClientError::unrepeatable("Synod cannot find the table's name in the statement"));
    };

    let (is_copy, replaces) = (!statements.is_empty(), creation.replaces);

    let mut preparation = vec![b"SET NAMES utf8mb4, sql_mode = ''".to_vec()];
    if !database.is_empty() {
        preparation.push(format!("USE `{}`", String::from_utf8_lossy(&database).replace('`', "``")).into());
    }
    preparation.push([b"SET time_zone = '", &thread.time_zone()[..], b"'"].concat());
    // Partitions by time start from the session's clock.
    preparation.push(format!("SET timestamp = {}", thread.seconds()).into());
    let overridden = thread.overridden_variables();
    let is_overridden = |variable: &str| overridden.iter().any(|name| name == variable);
    if is_overridden("explicit_defaults_for_timestamp") {
        preparation
            .push(b"SET explicit_defaults_for_timestamp = NOT @@explicit_defaults_for_timestamp".into());
    }
    for [name, value] in settings {
        preparation.push([b"SET SESSION ", name, b" = ", value].concat());
    }
    let patience = if thread.has_locked_tables() { LOCK_WAIT_SECONDS_UNDER_LOCKS } else { LOCK_WAIT_SECONDS };
    let [mode, character_set] = thread.dialect();
    let checks =
        if is_overridden("foreign_key_checks") { "NOT @@GLOBAL.foreign_key_checks" } else { "DEFAULT" };
    preparation.insert(1, format!("SET foreign_key_checks = {checks}").into());
    let settings = format!("lock_wait_timeout = {patience}, sql_mode = '{mode}'");
    preparation.push(format!("SET NAMES {character_set}, {settings}").into());
    preparation.extend(statements.into_iter().map(|(_, text)| text));

    // A crash can leave a rehearsal's table behind, so no name is used twice.
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    let name = format!("{REHEARSAL}{}_{time:x}", thread.connection());
    let (own_name, real_name) =
        (name.clone(), String::from_utf8_lossy(&creation.name.table).replace('`', ""));
    let rehearsing = Sql::spawn(&provider.server, "synod-rehearsal", move |sql| {
        run(sql, &preparation, &creation, &own_name)
    });
    let rehearsing =
        rehearsing.map_err(|error| ClientError::new(client_error::UNAVAILABLE, error.to_string()))?;
    match rehearsing.join().expect("a panic ends the process") {
        // The server gives it a cache, and its row only after the table, so that a crash could leave it without one.
        Ok(Some(table))
            if !thread.is_creating_sequence()
                && Definition::parse(&table.definition).is_some_and(|it| it.is_sequence) =>
        {
            Err(table_rules::disguised_sequence())
        }
        Ok(Some(table)) => {
            COPY.set(is_copy.then(|| (thread.statement(), meaning(table.definition.clone()))));
            table_rules::check(provider.catalog(), &table).map(|()| replaces)
        }
        Ok(None) => Err(ClientError::unrepeatable("the table would not be InnoDB's")),
        Err(error) if error.code == NO_SUCH_TABLE && thread.has_temporary_tables() => {
            Err(ClientError::temporary_tables())
        }
        // The real statement might not fail, and nothing is known of the table that it would make.
        Err(error) => Err(ClientError::new(error.code, error.message.replace(&name, &real_name))),
    }
}

/// Checks the table that the thread's statement is about to make, if that copies a temporary one.
pub fn check_copy(thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    match COPY.get() {
        Some((statement, rehearsed))
            if statement == thread.statement() && rehearsed != meaning(table.definition.clone()) =>
        {
            Err(ClientError::unrepeatable(
                "replicas would copy this temporary table otherwise; spell out the definition",
            ))
        }
        _ => Ok(()),
    }
}

fn run(
    sql: &mut Sql,
    preparation: &[Vec<u8>],
    creation: &Creation,
    name: &str,
) -> Result<Option<NewTable>, SqlError> {
    for step in preparation {
        // The default database may have been dropped, which matters only if the statement needs it.
        let _ = sql.query_bytes(step);
    }
    let home = Home::of(sql, &creation.name)?;
    let plain =
        home.as_ref().map(|home| Creation { definition: home.unqualified(creation), ..creation.clone() });
    let creation = plain.as_ref().unwrap_or(creation);
    let mut rehearse_in = |prefix: &[u8], creation: &Creation| -> Result<_, SqlError> {
        let whole_name = [prefix, name.as_bytes()].concat();
        let table = sql.rehearse(&creation.under(&whole_name))?;
        if table.is_none() {
            sql.query_bytes(&[b"DROP TABLE IF EXISTS ", &whole_name[..]].concat())?;
        }
        Ok(table)
    };
    // In the table's own database, another session's `SHOW TABLES` may catch sight of it.
    let carried = home.as_ref().and_then(|home| home.carry(&creation.definition));
    carried
        .map(|definition| rehearse_in(b"mysql.", &Creation { definition, ..creation.clone() }))
        .filter(|result| !result.as_ref().is_err_and(|error| error.code == NO_VERSIONING_HERE))
        .unwrap_or_else(|| rehearse_in(&creation.name.database, creation))
}

/// A statement of the form `CREATE [OR REPLACE] {TABLE | SEQUENCE} [IF NOT EXISTS] name definition`.
#[derive(Clone)]
pub struct Creation {
    pub replaces: bool,
    pub kind: Vec<u8>,
    pub name: Name,
    pub definition: Vec<u8>,
}

impl Creation {
    /// `rest` must be the tokens of `statement` from its `CREATE` on.
    fn parse(statement: &[u8], mut rest: &[&[u8]]) -> Option<Self> {
        if !skip(&mut rest, "create") {
            return None;
        }
        let replaces = skip(&mut rest, "or replace");
        let kind = rest.split_off_first().filter(|kind| is_listed("table sequence", kind))?;
        skip(&mut rest, "if not exists");

        let start_of = |token: &[u8]| token.as_ptr().addr() - statement.as_ptr().addr();
        let (name, length) = Name::parse(rest)?;
        let last = rest[length - 1];
        let (head, tail) = statement.split_at(start_of(last) + last.len());
        let find_last = |mark: &[u8]| head.windows(mark.len()).rposition(|window| window == mark);
        let is_in_executable_comment = find_last(b"/*!").max(find_last(b"/*M!")) > find_last(b"*/");
        let opening: &[u8] = if is_in_executable_comment { b"/*! " } else { b"" };
        Some(Self { replaces, kind: kind.to_vec(), name, definition: [opening, tail].concat() })
    }

    pub fn under(&self, name: &[u8]) -> Vec<u8> {
        [b"CREATE ", &self.kind[..], b" ", name, b" ", &self.definition].concat()
    }
}

/// A table's name, as a statement spells it.
#[derive(Clone)]
pub struct Name {
    /// With its dot, or nothing.
    pub database: Vec<u8>,
    pub table: Vec<u8>,
}

impl Name {
    /// The name with which `rest` starts, and its number of tokens.
    pub fn parse(mut rest: &[&[u8]]) -> Option<(Self, usize)> {
        let mut last: &[u8] = rest.split_off_first()?;
        let mut name = last.to_vec();
        let (mut database, mut length) = (Vec::new(), 1);
        for &token in rest {
            // A doubled quote within a name splits it into two tokens.
            let is_same_quote = b"`\"".contains(&token[0]) && token[0] == last[0];
            if token[0] != b'.' && last != b"." && !is_same_quote {
                break;
            }
            if token[0] == b'.' {
                database = [&name[..], b"."].concat();
            }
            name.extend(token);
            (last, length) = (token, length + 1);
        }
        if last[0].is_ascii_punctuation() && !b"`\"._$".contains(&last[0]) {
            return None;
        }
        Some((Self { table: name.split_off(database.len()), database }, length))
    }
}

/// Takes the words of `phrase` off the start of `rest`, if they are there.
fn skip(rest: &mut &[&[u8]], phrase: &str) -> bool {
    let words = Vec::from_iter(phrase.split(' '));
    let Some((start, after)) = rest.split_at_checked(words.len()) else { return false };
    let is_there = words.iter().zip(start).all(|(word, token)| is_listed(word, token));
    if is_there {
        *rest = after;
    }
    is_there
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(statement: &str) -> Option<Creation> {
        Creation::parse(statement.as_bytes(), &Vec::from_iter(tokens(statement.as_bytes())))
    }

    #[test]
    fn only_what_follows_the_name_is_kept() {
        for (statement, expected, replaces) in [
            ("CREATE TABLE d.like(a INT)", "CREATE TABLE n (a INT)", false),
            ("create or replace table `t(``` like u", "CREATE table n  like u", true),
            ("CREATE TABLE /*!32312 IF NOT EXISTS*/ `d` . `t`(a INT)", "CREATE TABLE n (a INT)", false),
            ("/*M! CREATE TABLE t(a INT) */", "CREATE TABLE n /*! (a INT) */", false),
            ("CREATE OR REPLACE SEQUENCE d.s NOCACHE", "CREATE SEQUENCE n  NOCACHE", true),
        ] {
            let creation = parse(statement).unwrap();
            assert_eq!(String::from_utf8_lossy(&creation.under(b"n")), expected);
            assert_eq!(creation.replaces, replaces);
        }
        assert_eq!(parse("CREATE TABLE `d``` . t (a INT)").unwrap().name.database, b"`d```.");
        assert!(parse("CREATE --\u{7f} TABLE x (a INT) SELECT f()\n TABLE t (a INT)").is_none());
        assert!(parse("CREATE TABLE [t(a INT) SELECT f() #] (a INT)").is_none());
    }
}
