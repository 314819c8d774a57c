//! Has a statement about accounts meet the configured users as the primary had them, whenever it is applied.
//!
//! Each member makes those users from its own file, outside the log. One that catches up may have a later file, and a
//! restore has the users of its backup. So the primary logs, with the result, the rows that they had before the statement.
//! An applier puts those in place, runs the statement, and then applies its own entries, as a start does. That is the
//! order in which it all happened on the other members.
//!
//! Each row is a line: its table, its user and its values. The last two are in hexadecimal, and a NULL is `-`.

use std::collections::{BTreeMap, BTreeSet};

use synod_config::Config;
use synod_mariadb_server::{reapply_entry, recorded_entries};
use synod_runtime::Fault;
use wsrep::{Sql, SqlError};

use crate::state::ProviderState;

/// It has the entry that was last applied for each user. Its columns are `is_listed`, `name` and `entry`.
pub const ENTRIES: &str = "synod_users";

/// The tables in `mysql` that have rows of an account.
const TABLES: [&str; 8] = [
    ENTRIES,
    "global_priv",
    "db",
    "tables_priv",
    "columns_priv",
    "procs_priv",
    "proxies_priv",
    "roles_mapping",
];

pub const SESSION: &str = "SET NAMES utf8mb4, sql_mode = '', time_zone = '+00:00', autocommit = 1, sql_safe_updates = 0, \
    sql_select_limit = 18446744073709551615";

/// The primary's rows of its configured users, and of any account in `statement` that may be configured one day.
/// Without a statement, the [names of its other accounts](crate::legacy::doubtful) and its [local grants](crate::legacy::local_grants) follow.
pub fn describe(provider: &ProviderState, statement: Option<Vec<u8>>) -> Option<Vec<u8>> {
    let read = move |sql: &mut Sql| {
        sql.query(SESSION)?;
        let mut users = BTreeSet::from_iter(entries(sql)?.into_keys());
        let others = sql.cells("SELECT User FROM mysql.global_priv WHERE Host = '%'")?;
        users.extend(
            others
                .iter()
                .filter(|name| statement.as_ref().is_some_and(|it| may_spell(it, name)))
                .map(|it| hex(it.as_bytes())),
        );
        let list = if statement.is_none() {
            crate::legacy::doubtful::list(sql)? + &crate::legacy::local_grants::describe(sql)?
        } else {
            String::new()
        };
        Ok((lines_of(sql, &Vec::from_iter(users))? + &list).into_bytes())
    };
    provider.catalog().look(read)
}

pub fn lines_of(sql: &mut Sql, users: &[String]) -> Result<String, SqlError> {
    let mut lines = String::new();
    for (user, table) in users.iter().flat_map(|user| TABLES.map(|table| (user, table))) {
        for values in values_of(sql, &rows_of(table, user))? {
            lines += &format!("{table} {user} {values}\n");
        }
    }
    Ok(lines)
}

/// The values of each of those `rows`, as a line has them.
pub fn values_of(sql: &mut Sql, rows: &str) -> Result<Vec<String>, SqlError> {
    let rows = sql.query(&format!("SELECT * FROM {rows}"))?;
    let encode = |value: &Option<Vec<u8>>| value.as_deref().map_or("-".into(), hex);
    Ok(rows.iter().map(|row| Vec::from_iter(row.iter().map(encode)).join(" ")).collect())
}

pub fn write_row(sql: &mut Sql, table: &str, values: &[&str]) -> Result<(), SqlError> {
    let values = Vec::from_iter(values.iter().map(|value| literal(value)));
    sql.query(&format!("REPLACE INTO mysql.{table} VALUES ({})", values.join(", "))).map(drop)
}

pub fn split(lines: &str) -> Vec<Vec<&str>> {
    lines.lines().map(|line| line.split(' ').collect()).collect()
}

/// The configured users are the primary's until this is [ended](Self::end).
pub struct UserOverlay {
    /// The users whose entries are not this member's.
    others: Vec<String>,
    /// What applies this member's entries to those that the primary had configured.
    statements: Vec<String>,
    /// The rest, and their rows. The statement has met another account of that name, if any, so they stay as they were.
    own: Vec<String>,
    own_lines: String,
}

impl UserOverlay {
    /// If the statement `is_old`, users with the same entry are taken too, which mends whatever came before it in the log.
    pub fn begin(
        provider: &ProviderState,
        logged: &[u8],
        statement: Option<Vec<u8>>,
        is_old: bool,
    ) -> Option<Self> {
        if logged.is_empty() {
            return None;
        }
        let logged = String::from_utf8_lossy(logged).into_owned();
        let config = provider.config.clone();
        run(provider, move |sql| {
            let rows = split(&logged);
            let theirs = BTreeMap::from_iter(rows.iter().filter_map(|row| match row[..] {
                [ENTRIES, user, _, _, entry] => Some((user.to_owned(), entry.to_owned())),
                _ => None,
            }));
            let ours = entries(sql)?;
            let differs = |user: &&String| ours.get(*user) != theirs.get(*user);
            let is_needed = |user: &&String| {
                let is_meant = statement.as_ref().is_some_and(|text| {
                    may_spell(text, &unhex(user)) || (theirs.contains_key(*user) && may_mean_its_sender(text))
                });
                (differs(user) && is_meant)
                    || (is_old && ours.contains_key(*user) && theirs.contains_key(*user))
            };
            let users = BTreeSet::from_iter(ours.keys().chain(theirs.keys()).filter(is_needed));
            if users.is_empty() {
                return Ok(None);
            }
            let others = Vec::from_iter(users.iter().copied().filter(differs).cloned());
            let (shared, own): (Vec<_>, Vec<_>) =
                others.iter().cloned().partition(|it| theirs.contains_key(it));
            let statements = shared.iter().flat_map(|user| reapply_entry(&config, &unhex(user))).collect();
            let own_lines = lines_of(sql, &own)?;
            ProviderState::get().logins.bar(others.iter().map(|it| unhex(it)));
            for user in users {
                put_in_place(sql, user, &rows)?;
            }
            sql.query("FLUSH PRIVILEGES")?;
            Ok(Some(Self { others, statements, own, own_lines }))
        })
    }

    /// A restore has no entries of its own. The new cluster's first start applies those.
    pub fn end(self, provider: &ProviderState) {
        if provider.is_replaying || self.others.is_empty() {
            return;
        }
        run(provider, move |sql| {
            self.statements.iter().try_for_each(|statement| sql.query(statement).map(drop))?;
            self.own.iter().try_for_each(|user| put_in_place(sql, user, &split(&self.own_lines)))?;
            sql.query("FLUSH PRIVILEGES")?;
            Ok(())
        });
        end_bars(provider);
    }
}

/// Makes the configured users anew from their entries, and gives the `others` their `logged` rows. Those users cannot log in
/// until [`end_bars`]. A restore has no entries of its own, and takes the users from the primary's next record.
pub fn reset(provider: &ProviderState, logged: &[u8], others: BTreeSet<String>) {
    let (logged, config) = (String::from_utf8_lossy(logged).into_owned(), provider.config.clone());
    let is_replaying = provider.is_replaying;
    run(provider, move |sql| {
        let configured = BTreeSet::from_iter(entries(sql)?.into_keys());
        ProviderState::get().logins.bar(configured.union(&others).map(|it| unhex(it)));
        others.difference(&configured).try_for_each(|user| put_in_place(sql, user, &split(&logged)))?;
        for user in configured.iter().filter(|_| !is_replaying) {
            put_in_place(sql, user, &[])?;
            sql.query("FLUSH PRIVILEGES")?;
            reapply_entry(&config, &unhex(user)).iter().try_for_each(|it| sql.query(it).map(drop))?;
        }
        sql.query("FLUSH PRIVILEGES").map(drop)
    });
}

/// The accounts are this member's own again. A new session has a higher ID than any connection that has seen them otherwise.
pub fn end_bars(provider: &ProviderState) {
    provider.logins.admit_from(provider.server.next_connection());
}

/// The user's entry is written last, and is blank until then. So after a crash, the next start applies its own or drops it.
fn put_in_place(sql: &mut Sql, user: &str, rows: &[Vec<&str>]) -> Result<(), SqlError> {
    sql.query(&format!("REPLACE INTO mysql.{ENTRIES} VALUES (TRUE, {}, '')", literal(user)))?;
    for table in TABLES.into_iter().rev() {
        let mut rows = rows.iter().filter(|row| row.starts_with(&[table, user])).peekable();
        if table != ENTRIES || rows.peek().is_none() {
            sql.query(&format!("DELETE FROM {}", rows_of(table, user)))?;
        }
        rows.try_for_each(|row| write_row(sql, table, &row[2..]))?;
    }
    Ok(())
}

pub fn entries(sql: &mut Sql) -> Result<BTreeMap<String, String>, SqlError> {
    let cells = sql.cells(&format!("SELECT name, entry FROM mysql.{ENTRIES}"))?;
    Ok(cells
        .as_chunks()
        .0
        .iter()
        .map(|[name, entry]| (hex(name.as_bytes()), hex(entry.as_bytes())))
        .collect())
}

/// Checks that the start has applied every entry. The server only prints an error in that script, and goes on to serve.
pub fn check_applied(sql: &mut Sql, config: &Config) -> Result<(), String> {
    let applied = sql.query(SESSION).and_then(|_| entries(sql)).map_err(|error| error.to_string())?;
    let wanted = recorded_entries(config).into_iter();
    let wanted =
        BTreeMap::from_iter(wanted.map(|(name, entry)| (hex(name.as_bytes()), hex(entry.as_bytes()))));
    let differing = wanted.keys().chain(applied.keys()).filter(|&name| applied.get(name) != wanted.get(name));
    let names = BTreeSet::from_iter(differing.map(|name| unhex(name)));
    if names.is_empty() {
        return Ok(());
    }
    Err(format!("{names:?} are not as configured; see the server's `ERROR` above, or else check those names"))
}

/// A configured user's host is always `%`.
fn rows_of(table: &str, user: &str) -> String {
    let condition = if table == ENTRIES { "name" } else { "Host = '%' AND User" };
    format!("mysql.{table} WHERE {condition} = {}", literal(user))
}

/// Is false only if `statement` surely lacks the name. Quotes, escapes and character sets can hide any but a plain one.
fn may_spell(statement: &[u8], name: &str) -> bool {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    !is_plain || statement.contains(&b'\\') || String::from_utf8_lossy(statement).contains(name)
}

/// The maker of a role gets to grant it.
fn may_mean_its_sender(statement: &[u8]) -> bool {
    let statement = String::from_utf8_lossy(statement).to_lowercase();
    statement.contains("current_user") || statement.contains("role")
}

pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn unhex(digits: &str) -> String {
    let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
    String::from_utf8_lossy(&Vec::from_iter((0..digits.len()).step_by(2).filter_map(byte))).into()
}

fn literal(digits: &str) -> String {
    let is_hex = digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    if is_hex { format!("_utf8mb4 x'{digits}'") } else { "NULL".into() }
}

pub fn run<T: Send + 'static>(
    provider: &ProviderState,
    work: impl FnOnce(&mut Sql) -> Result<T, SqlError> + Send + 'static,
) -> T {
    let work = move |sql: &mut Sql| sql.query(SESSION).and_then(|_| work(sql)).map_err(std::io::Error::other);
    let done = Sql::spawn(&provider.server, "synod-accounts", work)
        .and_then(|session| session.join().expect("a panic ends the process"));
    done.unwrap_or_else(|error| {
        provider.process.fail(Fault::Disk(format!("cannot set the configured users: {error}")))
    })
}
