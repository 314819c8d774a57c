//! Refuses a schema change that would leave a table unfit to be replicated.
//!
//! A table without a primary key would stay the same on all members, but a replica scans all of it for each row
//! that changes, so one large `UPDATE` could hold up strong reads and a failover for hours.
//!
//! The server's own checks refuse too much. `REQUIRED_PRIMARY_KEY` refuses `CREATE TABLE ... LIKE`, and both that and
//! `innodb_force_primary_key` refuse temporary tables, which are never replicated. So this reads the statement
//! when it is about to be logged, which a temporary table's never is.
//!
//! The server does refuse other storage engines, except in a copy made with `LIKE`, so that is checked here too.

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::failure::{self, Failure};

/// Only these have permanent tables that are not InnoDB's.
const SYSTEM_DATABASES: [&[u8]; 4] = [b"information_schema", b"mysql", b"performance_schema", b"sys"];

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), Failure> {
    // For a copy of a temporary table, the server logs the definition of that table first.
    for (database, statement) in synod_mariadb_record::statements(events) {
        if thread.is_creating_table() {
            // That definition is in UTF-8, and replicas would read it in the session's character set.
            if statement.starts_with(b"CREATE TEMPORARY") && !statement.is_ascii() {
                let why =
                    "a temporary table's definition must be ASCII to be copied; spell the new table out";
                return Err(Failure::new(failure::NOT_SUPPORTED, why));
            }
            check_creation(&database, &words(&statement))?;
        } else if thread.is_altering_table() && only_drops_key(&words(&statement)) {
            return Err(no_primary_key());
        }
    }
    Ok(())
}

fn words(statement: &[u8]) -> Vec<Vec<u8>> {
    tokens(statement).map(<[u8]>::to_ascii_lowercase).collect()
}

/// `KEY` and `LIKE` are reserved words, so neither is the name of a table or a column.
fn check_creation(default_database: &[u8], words: &[Vec<u8>]) -> Result<(), Failure> {
    const OTHER_KEYS: [&[u8]; 7] = [b"(", b",", b"unique", b"foreign", b"fulltext", b"spatial", b"by"];
    let before_columns = words.iter().position(|word| word == b"(").map_or(words.len(), |at| at + 2);
    if let Some(like) = words.iter().take(before_columns).position(|word| word == b"like") {
        let database = match &words[like + 1..] {
            [database, dot, ..] if dot.starts_with(b".") => unquoted(database),
            _ => default_database,
        };
        let is_system = SYSTEM_DATABASES.iter().any(|name| name.eq_ignore_ascii_case(database));
        return if is_system { Err(other_engine()) } else { Ok(()) };
    }
    let is_temporary = words.get(1).is_some_and(|word| word == b"temporary");
    if is_temporary && !words.windows(3).any(|it| it[0] == b"engine" && it[1] == b"=" && it[2] == b"innodb") {
        return Err(other_engine());
    }
    // After a column's type, `KEY` alone means `PRIMARY KEY`.
    let has_key = words.windows(2).any(|pair| pair[1] == b"key" && !OTHER_KEYS.contains(&&pair[0][..]));
    if has_key { Ok(()) } else { Err(no_primary_key()) }
}

fn unquoted(name: &[u8]) -> &[u8] {
    match name {
        [b'`' | b'"', inner @ .., _] => inner,
        _ => name,
    }
}

fn only_drops_key(words: &[Vec<u8>]) -> bool {
    let mut mentions = words.windows(2).filter(|pair| pair[1] == b"primary").peekable();
    mentions.peek().is_some() && mentions.all(|pair| pair[0] == b"drop")
}

fn no_primary_key() -> Failure {
    Failure::new(failure::NO_PRIMARY_KEY, "a table needs a primary key to be replicated")
}

fn other_engine() -> Failure {
    Failure::new(failure::NOT_SUPPORTED, "only a copy of an application's InnoDB table can be replicated")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_key_is_found_however_it_is_written() {
        for statement in [
            "CREATE TABLE t (a INT, b INT, CONSTRAINT c primary\nkey (a, b))",
            "CREATE TABLE t (a INT(11) KEY AUTO_INCREMENT)",
            "CREATE TABLE t (-- it's the key\n a INT /*!50100 PRIMARY KEY */)",
            "CREATE TABLE d.t LIKE u",
            "CREATE TABLE IF NOT EXISTS `t(` (LIKE u)",
        ] {
            assert!(check_creation(b"d", &words(statement.as_bytes())).is_ok(), "{statement}");
        }
        for statement in [
            "CREATE TABLE t (a INT UNIQUE KEY, KEY (a), FOREIGN KEY (a) REFERENCES u (a)) PARTITION BY KEY (a)",
            "CREATE TABLE t (`primary key` INT COMMENT 'primary key') /* PRIMARY KEY */ # PRIMARY KEY",
            "CREATE TABLE d.key (a INT)",
            "CREATE TABLE d.like (a INT)",
            "CREATE TABLE t (primary_key TEXT CHECK (primary_key LIKE 'a%'))",
        ] {
            assert!(check_creation(b"d", &words(statement.as_bytes())).is_err(), "{statement}");
        }
    }

    #[test]
    fn a_primary_key_may_be_replaced_but_not_dropped() {
        assert!(only_drops_key(&words(b"ALTER TABLE t DROP PRIMARY KEY, ADD KEY (a)")));
        assert!(!only_drops_key(&words(b"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (a, b)")));
        assert!(!only_drops_key(&words(b"ALTER TABLE t DROP KEY k")));
    }
}
