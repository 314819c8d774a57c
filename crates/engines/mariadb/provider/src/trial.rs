//! Has InnoDB really make the table of a `CREATE OR REPLACE`, under another name, and drops it again.
//!
//! The real statement drops the old table first, so whatever InnoDB has against the new one must be known by then. The
//! trial's foreign keys refer to empty copies of their parents, so that it touches nothing which the log knows of.

use synod_mariadb_server::tokens;
use wsrep::{NewTable, Sql, SqlError, Thread};

use crate::expressions::is_listed;
use crate::failure;
use crate::rehearsal::{Creation, NO_VERSIONING_HERE, Name};

/// The server's error for a table that its engine rejects.
const CANNOT_CREATE: u32 = 1005;

/// Where a definition has the length of the server's record, and what InnoDB may need beyond that for a column.
const RECORD_LENGTH_AT: usize = 16;
const BYTES_PER_COLUMN: usize = 40;
/// About half of the longest row that InnoDB takes in its usual format.
const SHORT_ROW_BYTES: usize = 4000;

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

    fn is_same(&self, a: &[u8], b: &[u8]) -> bool {
        a == b || (self.ignores_case && a.eq_ignore_ascii_case(b))
    }

    /// The names of foreign keys are unique within a database. Those of the old `table` go with it.
    fn check_key_name(&self, sql: &mut Sql, table: &[u8], key: &[u8]) -> Result<(), SqlError> {
        let [database, table, name] = [&self.name, table, key].map(|it| literal(&self.character_set, it));
        let part = |at: i8| {
            format!(
                "BINARY CONVERT(CONVERT(BINARY SUBSTRING_INDEX(FOR_NAME, '/', {at}) USING filename) USING utf8mb3)"
            )
        };
        let table = if self.ignores_case { format!("LOWER({table})") } else { table };
        let query = format!(
            "SELECT 1 FROM information_schema.INNODB_SYS_FOREIGN
             WHERE SUBSTRING(ID, LOCATE('/', ID) + 1) = {name} AND {} = {database} AND {} <> {table}",
            part(1),
            part(-1)
        );
        if sql.query(&query)?.is_empty() {
            return Ok(());
        }
        let message = format!("another table has a foreign key named {}", String::from_utf8_lossy(key));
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

/// Whether the thread's statement has had a trial that a change of another table could overturn.
pub fn rests_on_other_tables(thread: &Thread) -> bool {
    let has = |word| thread.with_query(|text| tokens(text).any(|token| is_listed(word, token)));
    thread.is_creating_table() && has("replace") && has("references")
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
    let result = make(sql, home, creation, prefix, name, &mut made);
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
                home.check_key_name(sql, &own, &[&own[..], format!("_ibfk_{unnamed}").as_bytes()].concat())?;
            }
            let is_here =
                found.database.strip_suffix(b".").is_none_or(|it| home.is_same(&unquoted(it), &home.name));
            if is_here && home.is_same(&unquoted(&found.table), &own) {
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
            let key = unquoted(&found.table).to_ascii_lowercase();
            home.check_key_name(sql, &own, &key)?;
            is_named = true;
            keys.push(key.clone());
            format!("{name}_{}", keys.iter().take_while(|it| **it != key).count()).into()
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
    Ok(())
}

/// `token` must be a part of `text`.
fn end_of(text: &[u8], token: &[u8]) -> usize {
    token.as_ptr_range().end.addr() - text.as_ptr().addr()
}

fn unquoted(name: &[u8]) -> Vec<u8> {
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
