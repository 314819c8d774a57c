//! Has InnoDB really make the table of a `CREATE OR REPLACE`, under another name, and drops it again.
//!
//! The real statement drops the old table first, so whatever InnoDB has against the new one must be known by then. The
//! trial's foreign keys refer to empty copies of their parents, so that it touches nothing which the log knows of.

use std::cell::Cell;

use synod_mariadb_server::{REHEARSAL, tokens};
use wsrep::{NewTable, Sql, SqlError};

use crate::expressions::is_listed;
use crate::failure::{self, Failure};
use crate::rehearsal::{Creation, NO_VERSIONING_HERE, Name};

/// The server's error for a table that its engine rejects.
const CANNOT_CREATE: u32 = 1005;
const NAME_TOO_LONG: u32 = 1059;
const WRONG_INDEX_NAME: u32 = 1280;
/// InnoDB makes up no name for a foreign key that has more characters.
const LONGEST_KEY_NAME: usize = 63;

/// Where a definition has the length of the server's record, and what InnoDB may need beyond that for a column.
const RECORD_LENGTH_AT: usize = 16;
const BYTES_PER_COLUMN: usize = 40;
/// About half of the longest row that InnoDB takes in its usual format.
const SHORT_ROW_BYTES: usize = 4000;

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
}

pub fn reserved_name() -> Failure {
    Failure::unrepeatable(&format!("tables named {REHEARSAL}... are each member's own; use another name"))
}

/// Refuses a schema change that would make or use a table with a trial's name. No member can have a parent of such a name
/// unless that is of the form which a trial gives it.
pub fn check_names(statement: &[u8]) -> Result<(), Failure> {
    let text = String::from_utf8_lossy(statement).to_ascii_lowercase();
    let is_missing_parent = |at: usize| {
        let rest = text[at + REHEARSAL.len()..].trim_start_matches(|it: char| it.is_ascii_digit());
        text[..at].ends_with(" references ") && rest.starts_with(" (")
    };
    if text.match_indices(REHEARSAL).all(|(at, _)| is_missing_parent(at)) {
        Ok(())
    } else {
        Err(reserved_name())
    }
}

/// The thread is about to make `table`, or a partition of it. A rehearsal has seen only the first partition.
pub fn check(table: &NewTable) -> Result<(), Failure> {
    if IS_RUNNING.get() && table.has_data_directory {
        return Err(Failure::unrepeatable("DATA DIRECTORY names a folder of one member"));
    }
    Ok(())
}

/// The database in which a statement makes its table. Names are in the client's character set, without quotes.
pub struct Home {
    name: Vec<u8>,
    collation: String,
    is_like_mysql: bool,
    character_set: String,
    ignores_case: bool,
}

impl Home {
    /// Gives `None` if there is no such database.
    pub fn of(sql: &mut Sql, table: &Name) -> Result<Option<Self>, SqlError> {
        let character_set = sql.cells("SELECT @@character_set_client")?.concat();
        let named = table.database.strip_suffix(b".").map(|it| literal(&character_set, &unquoted(it)));
        let collation = "default_collation_name FROM information_schema.schemata WHERE schema_name";
        let query = format!(
            "SELECT schema_name, @@lower_case_table_names, (SELECT {collation} = 'mysql'), {collation} = {}",
            named.as_deref().unwrap_or("DATABASE()")
        );
        let row = sql.query(&query)?.pop().and_then(|row| <[_; 4]>::try_from(row).ok());
        Ok(row.map(|row| row.map(Option::unwrap_or_default)).map(|[name, case, theirs, own]| Self {
            name,
            is_like_mysql: own == theirs,
            collation: String::from_utf8_lossy(&own).into(),
            character_set,
            ignores_case: case != b"0",
        }))
    }

    /// The definition that gives the same table in `mysql` as `definition` does here, if there is one.
    pub fn carry(&self, definition: &[u8]) -> Option<Vec<u8>> {
        let all = Vec::from_iter(tokens(definition));
        if self.is_like_mysql || !matches!(all[..], [b"(", second, ..] if !is_listed("like", second)) {
            return Some(definition.into());
        }
        let mut depth = 0;
        let end = all.iter().position(|token| {
            depth += i32::from(*token == b"(") - i32::from(*token == b")");
            depth == 0
        })?;
        if all[end..].iter().any(|token| is_listed("char character charset collate", token)) {
            // These leave a part of the choice to the database.
            let is_open = |pair: &[&[u8]]| {
                let is_default = is_listed("set charset collate =", pair[0]) && is_listed("default", pair[1]);
                is_default || pair[1].to_ascii_lowercase().windows(7).any(|it| it == b"uca1400")
            };
            return (!all[end..].windows(2).any(is_open)).then(|| definition.into());
        }
        let (columns, options) = definition.split_at(end_of(definition, all[end]));
        Some([columns, format!(" COLLATE `{}` ", self.collation).as_bytes(), options].concat())
    }

    /// The definition without the table's own name before its columns, where no other name would do.
    pub fn unqualified(&self, creation: &Creation) -> Vec<u8> {
        let (text, own) = (&creation.definition[..], unquoted(&creation.name.table));
        let is_own = |qualifier: &[u8]| {
            Name::parse(&Vec::from_iter(tokens(qualifier)))
                .is_some_and(|(name, _)| self.has(&name) && self.is_same(&unquoted(&name.table), &own))
        };
        let all = Vec::from_iter(tokens(text));
        let (mut definition, mut copied, mut at) = (Vec::new(), 0, 0);
        while at < all.len() {
            let Some((name, length)) = Name::parse(&all[at..]) else {
                at += 1;
                continue;
            };
            let is_table =
                at > 0 && is_listed(if at <= 2 { "like references" } else { "references" }, all[at - 1]);
            let is_number = all[at].iter().all(u8::is_ascii_digit);
            if !is_table && !is_number && name.database.strip_suffix(b".").is_some_and(is_own) {
                let quote: &[u8] = if unquoted(&name.table) == name.table { b"`" } else { b"" };
                let start = end_of(text, all[at]) - all[at].len();
                definition.extend([&text[copied..start], b" ", quote, &name.table, quote].concat());
                copied = end_of(text, all[at + length - 1]);
            }
            at += length;
        }
        [&definition, &text[copied..]].concat()
    }

    /// Where the files of `table` will be.
    pub fn path_of(&self, sql: &mut Sql, table: &Name) -> Result<std::path::PathBuf, SqlError> {
        let [database, name] = [self.name.clone(), unquoted(&table.table)].map(|it| {
            let name = literal(&self.character_set, &it);
            format!("BINARY {}", if self.ignores_case { format!("LOWER({name})") } else { name })
        });
        let names = sql.cells(&format!("SELECT {database}, {name}"))?;
        Ok(wsrep::file_name([0, 1].map(|at| names[at].as_bytes())).into())
    }

    /// Whether `table` names no other database.
    fn has(&self, table: &Name) -> bool {
        table.database.strip_suffix(b".").is_none_or(|it| self.is_same(&unquoted(it), &self.name))
    }

    fn is_same(&self, a: &[u8], b: &[u8]) -> bool {
        a == b || (self.ignores_case && a.eq_ignore_ascii_case(b))
    }

    /// The names of foreign keys are unique within a database. Those of the old `table` go with it, and the new one's are `taken`.
    fn take_key_name(
        &self,
        sql: &mut Sql,
        table: &[u8],
        key: &[u8],
        taken: &mut Vec<Vec<u8>>,
    ) -> Result<(), SqlError> {
        // InnoDB compares the bytes of these names, and of their databases' folders, as if they were `latin1`.
        let as_latin = |text: &str| format!("CONVERT(BINARY {text} USING latin1)");
        let own = String::from_iter(
            taken.iter().map(|it| format!(", {}", as_latin(&literal(&self.character_set, it)))),
        );
        taken.push(key.into());
        let [database, table, name] = [&self.name, table, key].map(|it| literal(&self.character_set, it));
        let part = |at: i8| {
            format!(
                "BINARY CONVERT(CONVERT(BINARY SUBSTRING_INDEX(FOR_NAME, '/', {at}) USING filename) USING utf8mb3)"
            )
        };
        let table = if self.ignores_case { format!("LOWER({table})") } else { table };
        let id = format!("CONCAT(BINARY CONVERT({database} USING filename), BINARY '/', BINARY {name})");
        let [listed, id, name] = ["ID", &id, &name].map(as_latin);
        let query = format!(
            "SELECT 1 FROM information_schema.INNODB_SYS_FOREIGN
             WHERE {listed} = {id} AND ({} <> {database} OR {} <> {table})
             UNION SELECT 1 FROM DUAL WHERE {name} IN (NULL{own})",
            part(1),
            part(-1)
        );
        if sql.query(&query)?.is_empty() {
            return Ok(());
        }
        let message = format!("there is another foreign key named {}", String::from_utf8_lossy(key));
        Err(SqlError { code: CANNOT_CREATE, message })
    }
}

/// Whether InnoDB surely takes rows of this length. It does not check that in `mysql`.
pub fn has_short_rows(creation: &Creation, table: &NewTable) -> bool {
    let length = table
        .definition
        .get(RECORD_LENGTH_AT..)
        .and_then(<[u8]>::first_chunk)
        .copied()
        .map(u16::from_le_bytes);
    length
        .is_some_and(|length| usize::from(length) + BYTES_PER_COLUMN * table.columns.len() < SHORT_ROW_BYTES)
        && !tokens(&creation.definition).any(|token| is_listed("row_format key_block_size", token))
}

/// Whether the names of a table and of its partitions surely fit in that of a file. A trial's own name is shorter.
fn fits_in_file_names(table: &[u8], all: &[&[u8]]) -> bool {
    let starts = (0..all.len()).filter(|&at| is_listed("partition subpartition", all[at]));
    let names =
        starts.filter_map(|at| Name::parse(&all[at + 1..])).map(|(name, _)| length(&unquoted(&name.table)));
    // A subpartition's file has its partition's name too. The rest is for marks, numbers and the extension.
    names.max().is_none_or(|longest| length(table) + 2 * longest + 20 <= 255)
}

/// The most bytes that `name` may take in a file's name.
fn length(name: &[u8]) -> usize {
    let text = String::from_utf8_lossy(name);
    text.chars().map(|it| if it.is_ascii_alphanumeric() || it == '_' { 1 } else { 5 }).sum()
}

/// The same for the partitions that a `LIKE` has given the trial's table, which is called `name`.
fn has_room_for_copied_names(sql: &mut Sql, table: &[u8], name: &str) -> Result<bool, SqlError> {
    let query = format!(
        "SELECT 1 FROM information_schema.INNODB_SYS_TABLES
         WHERE name LIKE '%/{name}#%' AND LENGTH(SUBSTRING_INDEX(name, '{name}', -1)) + {} > 255",
        length(table) + ".ibd".len()
    );
    Ok(length(table) <= name.len() || sql.query(&query)?.is_empty())
}

fn names_too_long() -> SqlError {
    let message = "these names may be too long for a partition's file; DROP the old table first".into();
    SqlError { code: failure::NOT_SUPPORTED, message }
}

/// Makes `creation`'s table as `prefix` and `name` say. Its rehearsal must have passed.
pub fn run(
    sql: &mut Sql,
    home: &Home,
    creation: &Creation,
    prefix: &[u8],
    name: &str,
) -> Result<(), SqlError> {
    let mut made = Vec::new();
    IS_RUNNING.set(true);
    let result = make(sql, home, creation, prefix, name, &mut made);
    IS_RUNNING.set(false);
    for table in made.iter().rev() {
        sql.query_bytes(&[b"DROP TABLE ", &table[..]].concat())?;
    }
    result
}

fn make(
    sql: &mut Sql,
    home: &Home,
    creation: &Creation,
    prefix: &[u8],
    name: &str,
    made: &mut Vec<Vec<u8>>,
) -> Result<(), SqlError> {
    let (text, own) = (&creation.definition[..], unquoted(&creation.name.table));
    let trial = [prefix, name.as_bytes()].concat();
    let all = Vec::from_iter(tokens(text));
    if !fits_in_file_names(&own, &all) {
        return Err(names_too_long());
    }
    let (mut definition, mut copied) = (Vec::new(), 0);
    let (mut keys, mut unnamed, mut is_named) = (Vec::new(), 0, false);
    for (at, word) in all.iter().enumerate() {
        let is_index = at > 0 && is_listed("foreign", all[at - 1]) && is_listed("key", word) && !is_named;
        if !is_index && !is_listed("constraint references", word) {
            continue;
        }
        let Some((found, length)) = Name::parse(&all[at + 1..]) else { continue };
        let stand_in = if is_listed("references", word) {
            if !std::mem::take(&mut is_named) {
                unnamed += 1;
                let key = [&own[..], format!("_ibfk_{unnamed}").as_bytes()].concat();
                let length = format!("CHAR_LENGTH({})", literal(&home.character_set, &key));
                if sql.cells(&format!("SELECT {length} > {LONGEST_KEY_NAME}"))?.concat() == "1" {
                    let message =
                        format!("{} is too long; name the foreign key", String::from_utf8_lossy(&key));
                    return Err(SqlError { code: NAME_TOO_LONG, message });
                }
                home.take_key_name(sql, &own, &key, &mut keys)?;
            }
            if home.has(&found) && home.is_same(&unquoted(&found.table), &own) {
                trial.clone()
            } else {
                let database =
                    if found.database.is_empty() { &creation.name.database } else { &found.database };
                let copy = [&trial[..], format!("_{at}").as_bytes()].concat();
                match sql
                    .query_bytes(&[b"CREATE TABLE ", &copy[..], b" LIKE ", database, &found.table].concat())
                {
                    Ok(_) => made.push(copy.clone()),
                    Err(error) if [NO_VERSIONING_HERE, failure::TIMED_OUT].contains(&error.code) => {
                        return Err(error);
                    }
                    // InnoDB will miss the copy, as it would the parent.
                    Err(_) => {}
                }
                copy
            }
        } else if is_index || all.get(at + 1 + length).is_some_and(|it| is_listed("foreign references", it)) {
            let key = unquoted(&found.table);
            // The key's index may get its name.
            if is_listed("gen_clust_index fts_doc_id_index", &key) {
                let message = "InnoDB keeps that name for an index; give the foreign key another".into();
                return Err(SqlError { code: WRONG_INDEX_NAME, message });
            }
            home.take_key_name(sql, &own, &key, &mut keys)?;
            is_named = true;
            format!("{name}_{}", keys.len()).into()
        } else {
            continue;
        };
        let start = end_of(text, all[at + 1]) - all[at + 1].len();
        definition.extend([text.get(copied..start).unwrap_or_default(), b" ", &stand_in, b" "].concat());
        copied = end_of(text, all[at + length]);
    }
    definition.extend(&text[copied..]);
    sql.query_bytes(&Creation { definition, ..creation.clone() }.under(&trial))?;
    made.push(trial);
    let is_copy = all.iter().take(2).any(|word| is_listed("like", word));
    if is_copy && !has_room_for_copied_names(sql, &own, name)? {
        return Err(names_too_long());
    }
    Ok(())
}

/// `token` must be a part of `text`.
fn end_of(text: &[u8], token: &[u8]) -> usize {
    token.as_ptr_range().end.addr() - text.as_ptr().addr()
}

pub fn unquoted(name: &[u8]) -> Vec<u8> {
    let [quote @ (b'`' | b'"'), inside @ .., _] = name else { return name.into() };
    let mut bytes = inside.iter();
    std::iter::from_fn(|| {
        bytes.next().and_then(|byte| if byte == quote { bytes.next() } else { Some(byte) }).copied()
    })
    .collect()
}

fn literal(character_set: &str, text: &[u8]) -> String {
    let hex = String::from_iter(text.iter().map(|byte| format!("{byte:02x}")));
    format!("CONVERT(_{character_set} x'{hex}' USING utf8mb3)")
}
