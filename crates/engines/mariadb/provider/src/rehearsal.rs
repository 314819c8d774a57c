//! Tries a `CREATE TABLE` out under another name before it is logged, up to the point at which InnoDB would make it.
//!
//! Judging the real statement comes too late in two cases. With `OR REPLACE` the old table is gone by then. And InnoDB
//! never hears of a table that has another engine by way of `LIKE` or of its partitions, which the server lets pass.

use synod_mariadb_server::{REHEARSAL, tokens};
use wsrep::{NewTable, Sql, SqlError, Thread};

use crate::expressions::is_listed;
use crate::failure::{self, Failure};
use crate::member::Member;
use crate::table_rules;

/// How many seconds it waits for a lock, as on the table that it copies. Under `LOCK TABLES` that may be the session's own.
const PATIENCE: u32 = 60;
const PATIENCE_UNDER_LOCKS: u32 = 1;

const NO_SUCH_TABLE: u32 = 1146;

/// Checks the `CREATE TABLE` that the thread is about to log as `events`.
pub fn check(member: &Member, thread: &Thread, events: &[u8]) -> Result<(), Failure> {
    // For a copy of a temporary table, the server logs the definition of that table first.
    let mut statements = synod_mariadb_record::statements(events);
    let (database, statement) = statements.pop().unwrap_or_default();
    let name = format!("mysql.{REHEARSAL}{}", thread.connection());
    let Some(Renamed { statement, replaces }) = rename(&statement, &name) else {
        return Err(Failure::unrepeatable("Synod cannot find the table's name in the statement"));
    };
    if replaces && thread.has_time_limit() {
        return Err(Failure::time_limit());
    }
    let patience = if thread.has_locked_tables() { PATIENCE_UNDER_LOCKS } else { PATIENCE };
    let mut preparation = vec![b"SET NAMES utf8mb4".to_vec()];
    if !database.is_empty() {
        preparation.push(format!("USE `{}`", String::from_utf8_lossy(&database).replace('`', "``")).into());
    }
    let [mode, character_set] = thread.dialect();
    let settings = format!("lock_wait_timeout = {patience}, foreign_key_checks = 0, sql_mode = '{mode}'");
    preparation.push(format!("SET NAMES {character_set}, {settings}").into());
    preparation.extend(statements.into_iter().map(|(_, text)| text));

    let rehearsing =
        Sql::spawn(&member.server, "synod-rehearsal", move |sql| run(sql, &preparation, &statement, &name));
    let rehearsing = rehearsing.map_err(|error| Failure::new(failure::UNAVAILABLE, error.to_string()))?;
    match rehearsing.join().expect("a panic ends the process") {
        Ok(Some(table)) => table_rules::check(member, thread, &table),
        Ok(None) => Err(Failure::unrepeatable("the table would not be InnoDB's")),
        Err(error) if error.code == failure::TIMED_OUT => Err(Failure::new(error.code, error.message)),
        // It may name a temporary sequence. The real statement would drop the old table, and then fail otherwise on replicas.
        Err(error) if error.code == NO_SUCH_TABLE && replaces && thread.has_temporary_tables() => {
            Err(Failure::temporary_tables())
        }
        // The real statement will say what is wrong, and under the right name.
        Err(_) => Ok(()),
    }
}

fn run(
    sql: &mut Sql,
    preparation: &[Vec<u8>],
    statement: &[u8],
    name: &str,
) -> Result<Option<NewTable>, SqlError> {
    for step in preparation {
        // The default database may have been dropped, which matters only if the statement needs it.
        let _ = sql.query_bytes(step);
    }
    let table = sql.rehearse(statement)?;
    if table.is_none() {
        sql.query(&format!("DROP TABLE IF EXISTS {name}"))?;
    }
    Ok(table)
}

#[derive(Debug, PartialEq)]
struct Renamed {
    statement: Vec<u8>,
    replaces: bool,
}

/// Puts `name` in place of the tokens between `TABLE` and the definition, and keeps the comments among them.
fn rename(statement: &[u8], name: &str) -> Option<Renamed> {
    let all: Vec<&[u8]> = tokens(statement).collect();
    let table = all.iter().position(|token| is_listed("table", token))?;
    let length = all[table + 1..].iter().position(|token| is_listed("( like", token))?;
    let end_of = |token: &[u8]| token.as_ptr_range().end.addr() - statement.as_ptr().addr();
    let mut renamed = statement.to_vec();
    for token in &all[table + 1..][..length] {
        renamed[end_of(token) - token.len()..end_of(token)].fill(b' ');
    }
    let at = end_of(all[table]);
    renamed.splice(at..at, format!(" {name} ").into_bytes());
    Some(Renamed { statement: renamed, replaces: is_listed("replace", all[table.checked_sub(1)?]) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_name_is_replaced() {
        for (statement, expected, replaces) in [
            ("CREATE TABLE d.like(a INT)", "CREATE TABLE n (a INT)", false),
            ("create or replace table `t(``` like u", "create or replace table n like u", true),
            ("CREATE TABLE /*!32312 IF NOT EXISTS*/ t (a INT)", "CREATE TABLE n /*!32312 */ (a INT)", false),
        ] {
            let renamed = rename(statement.as_bytes(), "n").unwrap();
            let text = String::from_utf8(renamed.statement).unwrap();
            assert_eq!(Vec::from_iter(text.split_whitespace()).join(" "), expected);
            assert_eq!(renamed.replaces, replaces);
        }
    }
}
