//! Rewords a table's definition, so that its [rehearsal](crate::schema::rehearsal) under another name and in another database gives
//! the same table.

use synod_mariadb_server::tokens;
use wsrep::{Sql, SqlError};

use crate::rules::expressions::is_listed;
use crate::schema::rehearsal::{Creation, Name};

/// The database in which a statement makes its table. Names are in the client's character set, without quotes.
pub struct Home {
    name: Vec<u8>,
    collation: String,
    is_like_mysql: bool,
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

    /// Whether `table` names no other database.
    fn has(&self, table: &Name) -> bool {
        table.database.strip_suffix(b".").is_none_or(|it| self.is_same(&unquoted(it), &self.name))
    }

    fn is_same(&self, a: &[u8], b: &[u8]) -> bool {
        a == b || (self.ignores_case && a.eq_ignore_ascii_case(b))
    }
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
