//! Finishes a `DROP TABLE` of several tables that a crash has cut short in the last copy of the rows.
//!
//! The server drops them one by one, in the statement's order, and its recovery leaves each whole or gone. So their names
//! are noted first. If the first is gone after a crash, the sender's rights have been checked, and dropping the rest leaves
//! what the statement would have left. That is done only once no peer has sent any rows.
//!
//! The same goes for a `DROP DATABASE` that has dropped any of its tables.

use std::path::Path;
use std::{fs, io};

use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64;

use crate::founding::replace_file;
use crate::{Founding, Marker, Stamp, tokens};

const FILE: &str = "synod-drop";
/// Its name once the rows have been set aside.
const DUE: &str = "synod-drop-due";
/// Comes before a database's name in the file. An earlier build cannot read that, and so finishes nothing.
const DATABASE_LABEL: &str = "database=";

/// A statement that drops several tables.
#[derive(Debug, PartialEq, Eq)]
pub struct HalfDrop {
    stamp: Stamp,
    checks_foreign_keys: bool,
    /// Those that exist, in order, each as `database/table`.
    tables: Vec<String>,
    /// The database that goes with them. Their order then means nothing.
    database: Option<String>,
}

impl HalfDrop {
    /// Durably notes `statement` in the data directory `dir` before it runs in `database`, if a recovery could finish it.
    pub fn note(
        dir: &Path,
        stamp: Stamp,
        (database, statement): (&[u8], &[u8]),
        checks_foreign_keys: bool,
    ) -> io::Result<()> {
        let (label, tables) = match database_to_drop(statement) {
            Some(database) => (format!("{DATABASE_LABEL}{database} "), tables_in(dir, database)),
            None => (String::new(), tables_to_drop(dir, database, statement)),
        };
        let Some(tables) = tables else { return forget(&dir.join(FILE)) };
        let body = format!("{stamp} {label}{checks_foreign_keys} {}", tables.join(" "));
        replace_file(dir, FILE, &format!("{} {body}", xxh3_64(body.as_bytes())))
    }

    /// If the rows in `dir`, which the server has recovered to `recovered`, hold the first part of such a statement, this has
    /// their next recovery finish it, and returns true. `holds` says whether a condition in SQL holds for them.
    pub(crate) fn mend(
        dir: &Path,
        recovered: Position,
        holds: impl Fn(&str) -> io::Result<bool>,
    ) -> io::Result<bool> {
        let Some(drop) = Self::cut_short(dir, FILE, recovered)? else { return Ok(false) };
        let (gone, may_go_on) = match &drop.database {
            Some(database) => {
                let gone = drop.tables.iter().find(|it| !has(dir, it, "frm"));
                (gone.map(std::slice::from_ref).unwrap_or_default(), has_no_child_elsewhere(database))
            }
            None => match drop.split(dir) {
                // A table that a foreign key has kept might go at a second try.
                (_, rest) if !rest.iter().all(|it| is_table(dir, it)) => return Ok(false),
                (gone, _) => (gone, are_kept_by_no_child(&drop.tables)),
            },
        };
        // Damage takes a file, but leaves InnoDB's table.
        if gone.is_empty() || !holds(&are_unknown(gone))? {
            return Ok(false);
        }
        // The server that drops the rest would not object.
        if drop.checks_foreign_keys && !holds(&may_go_on)? {
            return Ok(false);
        }
        fs::rename(dir.join(FILE), dir.join(DUE))?;
        fs::File::open(dir)?.sync_all().map(|()| true)
    }

    /// Drops the rest, if [`mend`](Self::mend) has asked for that, and says where the rows then stand. `succeeds` runs SQL on the rows, durably.
    pub(crate) fn finish(
        dir: &Path,
        recovered: Position,
        succeeds: impl Fn(&str) -> io::Result<bool>,
    ) -> io::Result<Option<Stamp>> {
        let mut finished = None;
        if let Some(drop) = Self::cut_short(dir, DUE, recovered)? {
            let has_finished = match &drop.database {
                Some(database) => {
                    // A file that InnoDB has left of a dropped table would keep the folder from going.
                    let mut gone = drop.tables.iter().filter(|it| !has(dir, it, "frm"));
                    gone.try_for_each(|it| forget(&dir.join(format!("{it}.ibd"))))?;
                    succeeds(&drop_database(database))? && !dir.join(database).exists()
                }
                None => drop.drop_tables(dir, succeeds)?,
            };
            if has_finished {
                // A crash between these two leaves rows that stand at the change, and the next start comes here again.
                Founding(drop.stamp).write(dir)?;
                Marker::Finished(drop.stamp.position, Vec::new(), None, Vec::new(), None).write(dir, None)?;
                finished = Some(drop.stamp);
            }
        }
        // Rows that fail once more are not tried again.
        forget(&dir.join(DUE)).map(|()| finished)
    }

    fn drop_tables(&self, dir: &Path, succeeds: impl Fn(&str) -> io::Result<bool>) -> io::Result<bool> {
        let mut script = format!("SET foreign_key_checks = {};\n", self.checks_foreign_keys);
        for table in self.split(dir).1 {
            script += &format!("DROP TABLE IF EXISTS `{}`;\n", table.replace('/', "`.`"));
        }
        script += &format!("IF NOT ({}) THEN SIGNAL SQLSTATE '45000'; END IF;\n", are_unknown(&self.tables));
        let has_left_files = |table: &String| ["frm", "TRG"].iter().any(|it| has(dir, table, it));
        if !succeeds(&script)? || self.tables.iter().any(has_left_files) {
            return Ok(false);
        }
        // A kill between InnoDB's commit and its removal of the file leaves that, and it would block the name.
        for file in self.tables.iter().map(|it| dir.join(format!("{it}.ibd"))) {
            forget(&file)?;
            fs::File::open(file.parent().expect("it is in a database"))?.sync_all()?;
        }
        Ok(true)
    }

    /// The statement in the file `name`, if the rows stand inside it.
    fn cut_short(dir: &Path, name: &str, recovered: Position) -> io::Result<Option<Self>> {
        let Some(drop) = Self::read(&dir.join(name)) else { return Ok(None) };
        let change = drop.stamp.position;
        let is_open = match Marker::read(dir)? {
            Some(Marker::Started(position)) => position == change && recovered <= change,
            Some(Marker::Finished(position, errors, ..)) => {
                position == change && recovered < change && errors.is_empty()
            }
            None => false,
        };
        Ok((is_open && recovered >= change.previous()).then_some(drop))
    }

    fn read(file: &Path) -> Option<Self> {
        let text = fs::read_to_string(file).ok()?;
        let (checksum, body) = text.split_once(' ')?;
        let mut words = body.split(' ').peekable();
        let stamp = words.next()?.parse().ok()?;
        let database =
            words.next_if(|it| it.starts_with(DATABASE_LABEL)).map(|it| it[DATABASE_LABEL.len()..].into());
        let checks_foreign_keys = words.next()?.parse().ok()?;
        let is_whole = checksum.parse() == Ok(xxh3_64(body.as_bytes()));
        is_whole.then(|| Self {
            stamp,
            checks_foreign_keys,
            tables: words.map(String::from).collect(),
            database,
        })
    }

    /// The tables before the first that is left, and the others.
    fn split(&self, dir: &Path) -> (&[String], &[String]) {
        self.tables.split_at(self.tables.iter().take_while(|it| !has(dir, it, "frm")).count())
    }
}

fn forget(file: &Path) -> io::Result<()> {
    if file.exists() { fs::remove_file(file) } else { Ok(()) }
}

fn has(dir: &Path, table: &str, extension: &str) -> bool {
    dir.join(format!("{table}.{extension}")).exists()
}

/// Whether it is there, and is no view and has no partitions.
fn is_table(dir: &Path, table: &str) -> bool {
    let definition = fs::read(dir.join(format!("{table}.frm")));
    definition.is_ok_and(|it| it.starts_with(&crate::definitions::TABLE)) && !has(dir, table, "par")
}

/// A condition in SQL that holds if InnoDB has none of the tables.
pub(crate) fn are_unknown(tables: &[String]) -> String {
    let names = tables.join("', '");
    format!(
        "NOT EXISTS (SELECT 1 FROM information_schema.INNODB_SYS_TABLES WHERE BINARY name IN ('{names}'))"
    )
}

/// A condition in SQL that holds if each of the tables has only children that come before it, or itself.
fn are_kept_by_no_child(tables: &[String]) -> String {
    let [child, parent] =
        ["for_name", "ref_name"].map(|it| format!("FIELD(BINARY {it}, '{}')", tables.join("', '")));
    format!(
        "NOT EXISTS (SELECT 1 FROM information_schema.INNODB_SYS_FOREIGN WHERE {parent} > 0 AND {child} NOT BETWEEN 1 AND {parent})"
    )
}

/// A condition in SQL that holds if no table of another database refers to one of `database`.
fn has_no_child_elsewhere(database: &str) -> String {
    let [child, parent] = ["for_name", "ref_name"].map(|it| is_in(it, database));
    format!("NOT EXISTS (SELECT 1 FROM information_schema.INNODB_SYS_FOREIGN WHERE {parent} AND NOT {child})")
}

fn is_in(column: &str, database: &str) -> String {
    format!("(LOCATE(BINARY '{database}/', {column}) = 1)")
}

/// SQL that drops `database`, and fails if anything is left of it.
fn drop_database(database: &str) -> String {
    let rests = [
        format!("information_schema.INNODB_SYS_TABLES WHERE {}", is_in("name", database)),
        format!("mysql.proc WHERE db = '{database}'"),
        format!("mysql.event WHERE db = '{database}'"),
    ];
    let is_left = rests.map(|it| format!("EXISTS (SELECT 1 FROM {it})")).join(" OR ");
    format!(
        "SET foreign_key_checks = 0;\nDROP DATABASE IF EXISTS `{database}`;\nIF {is_left} THEN SIGNAL SQLSTATE '45000'; END IF;\n"
    )
}

/// The database of a plain `DROP DATABASE`.
fn database_to_drop(statement: &[u8]) -> Option<&str> {
    let words = Vec::from_iter(tokens(statement).filter(|it| *it != b";"));
    let (name, start) = words.split_last()?;
    let start = String::from_utf8(start.join(&b' ')).ok()?.to_ascii_lowercase();
    let is_drop = ["drop database", "drop schema"].contains(&start.trim_end_matches(" if exists"));
    plain(name).filter(|it| is_drop && statement.is_ascii() && *it != "mysql")
}

/// Those without partitions, if it has any.
fn tables_in(dir: &Path, database: &str) -> Option<Vec<String>> {
    let files =
        fs::read_dir(dir.join(database)).ok()?.filter_map(|it| it.ok()?.file_name().into_string().ok());
    // Another session's rehearsal makes and drops tables at any time.
    let files = files.filter(|it| !it.starts_with(crate::REHEARSAL));
    let tables =
        files.filter_map(|it| Some(format!("{database}/{}", plain(it.strip_suffix(".frm")?.as_bytes())?)));
    Some(Vec::from_iter(tables.filter(|it| is_table(dir, it)))).filter(|it| !it.is_empty())
}

/// Gives `None` unless `statement` is a plain `DROP TABLE` that nothing but a foreign key could fail.
fn tables_to_drop(dir: &Path, database: &[u8], statement: &[u8]) -> Option<Vec<String>> {
    let words = Vec::from_iter(tokens(statement).filter(|it| *it != b";"));
    let starts_with = |words: &[&[u8]], start: [&str; 2]| {
        words.len() > 2 && words.iter().zip(start).all(|(word, it)| word.eq_ignore_ascii_case(it.as_bytes()))
    };
    if !statement.is_ascii() || !["table", "tables"].iter().any(|it| starts_with(&words, ["drop", it])) {
        return None;
    }
    let may_be_missing = starts_with(&words[2..], ["if", "exists"]);
    let mut tables = Vec::new();
    for name in words[if may_be_missing { 4 } else { 2 }..].split(|it| *it == b",") {
        let (database, table) = match name {
            [table] => (database, *table),
            [database, b".", table] => (*database, *table),
            [database, [b'.', table @ ..]] => (*database, table),
            _ => return None,
        };
        let (database, table) = (plain(database).filter(|it| *it != "mysql")?, plain(table)?);
        let path = format!("{database}/{table}");
        // The server may keep a table under its name in lower case, and marks the names of devices.
        let is_missing = dir.join(database).is_dir()
            && [path.clone(), path.to_ascii_lowercase()]
                .iter()
                .all(|it| !has(dir, it, "frm") && !has(dir, &format!("{it}@@@"), "frm"));
        if is_table(dir, &path) {
            tables.push(path);
        } else if !(may_be_missing && is_missing) {
            return None;
        }
    }
    (!tables.is_empty()).then_some(tables)
}

/// The name without its backticks, if its files are spelled the same.
fn plain(name: &[u8]) -> Option<&str> {
    let name = name.strip_prefix(b"`").and_then(|it| it.strip_suffix(b"`")).unwrap_or(name);
    let is_plain = !name.is_empty() && name.iter().all(|it| it.is_ascii_alphanumeric() || *it == b'_');
    str::from_utf8(name).ok().filter(|_| is_plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bank() -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("bank")).unwrap();
        for file in ["a.frm", "b.frm", "c.frm", "con@@@.frm", "parts.frm", "parts.par"] {
            fs::write(dir.path().join("bank").join(file), crate::definitions::TABLE).unwrap();
        }
        fs::write(dir.path().join("bank/v.frm"), "TYPE=VIEW").unwrap();
        dir
    }

    #[test]
    fn only_a_statement_whose_tables_are_all_known_is_noted() {
        let dir = bank();
        let list = |sql: &str| tables_to_drop(dir.path(), b"bank", sql.as_bytes()).map(|it| it.join(" "));
        for sql in ["DROP TABLE b, a", "drop tables if exists `bank`.`b`, /* c, */ none, bank.a;"] {
            assert_eq!(list(sql).as_deref(), Some("bank/b bank/a"), "{sql}");
        }
        for rest in ["v", "parts", "con", "B", "`b``c`", "\"b\"", "b NOWAIT", "other.b", "`b c`"] {
            assert_eq!(list(&format!("DROP TABLE IF EXISTS a, {rest}")), None, "{rest}");
        }
        assert_eq!([list("DROP TABLE a, none"), list("DROP VIEW a, b")], [None, None]);
    }

    #[test]
    fn a_drop_of_a_database_is_finished_only_if_it_has_dropped_a_table() {
        for (sql, gone, holds, is_due) in [
            ("DROP DATABASE bank", "b", true, true),
            ("drop schema if exists `bank`;", "b", true, true),
            ("DROP DATABASE bank", "b", false, false),
            ("DROP DATABASE bank", "v", true, false),
            ("CREATE OR REPLACE DATABASE bank", "b", true, false),
        ] {
            let (dir, stamp) = (bank(), Stamp { position: Position(7), ..Stamp::default() });
            HalfDrop::note(dir.path(), stamp, (b"", sql.as_bytes()), true).unwrap();
            Marker::Started(stamp.position).write(dir.path(), None).unwrap();
            fs::remove_file(dir.path().join(format!("bank/{gone}.frm"))).unwrap();
            assert_eq!(HalfDrop::mend(dir.path(), Position(6), |_| Ok(holds)).unwrap(), is_due, "{sql}");
        }
    }

    #[test]
    fn it_is_finished_only_if_its_first_tables_are_gone_from_innodb_too() {
        for (gone, is_unknown, is_due) in [
            ("a", true, true),
            ("abc", true, true),
            ("a", false, false),
            ("", true, false),
            ("ac", true, false),
        ] {
            let (dir, stamp) = (bank(), Stamp { position: Position(7), ..Stamp::default() });
            HalfDrop::note(dir.path(), stamp, (b"bank", b"DROP TABLE a, b, c"), true).unwrap();
            Marker::Started(stamp.position).write(dir.path(), None).unwrap();
            gone.chars().for_each(|it| fs::remove_file(dir.path().join(format!("bank/{it}.frm"))).unwrap());
            HalfDrop::finish(dir.path(), Position(6), |_| panic!("a peer may have rows")).unwrap();
            assert!(!HalfDrop::mend(dir.path(), Position(5), |_| Ok(true)).unwrap());
            assert_eq!(
                HalfDrop::mend(dir.path(), Position(6), |_| Ok(is_unknown)).unwrap(),
                is_due,
                "{gone}"
            );
        }
    }
}
