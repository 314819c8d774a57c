//! Everything that members must agree on besides rows: definitions, stored programs, accounts and grants.
//!
//! Each is one entry, with a name and a text. Whatever rightly differs between members is left out of the
//! text, and secrets are hashed, because a difference is printed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use synod_runtime::{Object, Objects, RangeDigest, RowRange, Sample};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::session::{NOT_THE_SERVERS, QueryError, Session, quote, text, texts};

/// For each kind of entry: what it is called, an expression for its name, and the rest of the query.
const SOURCES: [(&str, &str, &str); 14] = [
    (
        "database",
        "schema_name",
        "default_collation_name, schema_comment FROM information_schema.schemata WHERE schema_name {theirs}",
    ),
    (
        "trigger",
        "CONCAT(trigger_schema, '.', trigger_name)",
        "action_timing, event_manipulation, event_object_table, action_order, action_statement, definer, sql_mode
         FROM information_schema.triggers WHERE trigger_schema {theirs}",
    ),
    (
        "routine",
        "CONCAT(db, '.', name, ' (', type, ')')",
        "param_list, returns, body, is_deterministic, sql_data_access, security_type, definer, sql_mode, comment
         FROM mysql.proc WHERE db <> 'sys'",
    ),
    (
        "event",
        "CONCAT(db, '.', name)",
        "interval_value, interval_field, execute_at, ends, body, definer, sql_mode FROM mysql.event",
    ),
    (
        "account",
        "CONCAT(user, '@', host)",
        "JSON_REMOVE(priv, '$.password_last_changed', '$.version_id', '$.authentication_string', '$.auth_or'),
         LEFT(SHA2(CONCAT_WS(',', JSON_VALUE(priv, '$.authentication_string'), JSON_QUERY(priv, '$.auth_or')), 256), 8)
         FROM mysql.global_priv",
    ),
    ("grant to", "CONCAT(user, '@', host, ' on ', db, '.*')", "mysql.db.* FROM mysql.db"),
    (
        "grant to",
        "CONCAT(user, '@', host, ' on ', db, '.', table_name)",
        "table_priv, column_priv FROM mysql.tables_priv",
    ),
    (
        "grant to",
        "CONCAT(user, '@', host, ' on ', db, '.', table_name, '.', column_name)",
        "column_priv FROM mysql.columns_priv",
    ),
    (
        "grant to",
        "CONCAT(user, '@', host, ' on ', routine_type, ' ', db, '.', routine_name)",
        "proc_priv FROM mysql.procs_priv",
    ),
    ("grant to", "CONCAT(user, '@', host, ' of role ', role)", "admin_option FROM mysql.roles_mapping"),
    // Installing a server lets root stand in for anybody, under the machine's own name.
    (
        "grant to",
        "CONCAT(user, '@', host, ' of proxy ', proxied_user, '@', proxied_host)",
        "with_grant FROM mysql.proxies_priv WHERE user <> 'root'",
    ),
    // Stores of earlier builds lack this function, and would take it for a difference.
    ("function", "name", "ret, dl, type FROM mysql.func WHERE name <> 'synod_sum'"),
    ("plugin", "name", "dl FROM mysql.plugin"),
    ("server", "server_name", "host, port, db, username, LEFT(SHA2(password, 256), 8) FROM mysql.servers"),
];

/// The server takes these columns from a view's file. For `SHOW CREATE`, it opens the view. That fails for many reasons once
/// its tables have changed, and evaluates parts of it.
const VIEWS: (&str, &str, &str) = (
    "the definition of",
    "CONCAT(table_schema, '.', table_name)",
    "view_definition, algorithm, check_option, definer, security_type
     FROM information_schema.views WHERE table_schema {theirs}",
);

const NO_SUCH_TABLE: u32 = 1146;

/// Errors that say that a table's rows are missing. They are shown as its definition.
const UNUSABLE: [u32; 2] = [NO_SUCH_TABLE, 1932];

/// Errors that say nothing of a definition: the session or the server has run out of something, or was stopped.
const PASSING: [u32; 12] = [0, 5, 23, 1037, 1041, 1047, 1053, 1205, 1213, 1317, 1927, 1969];

/// The names of what each start of a member makes from its own configuration and build: the configured users, the account
/// of whoever runs the server, the grants to those, and Synod's functions. A name that ends in a space is a prefix.
const LOCAL: &str = "WITH local AS (SELECT CONCAT(user, '@', host) AS name FROM mysql.global_priv
        WHERE JSON_EXISTS(priv, '$.synod_configured') OR host = 'localhost' AND JSON_VALUE(priv, '$.plugin') = 'unix_socket')
    SELECT CONCAT('account ', name) FROM local UNION ALL SELECT CONCAT('grant to ', name, ' ') FROM local
    UNION ALL SELECT CONCAT('function ', name) FROM mysql.func WHERE LEFT(name, 6) = 'synod_'";

/// The starts of the names of what may reach every member outside the log: a mounted folder, what an owner installs, and
/// what an upgrade of the server writes anew.
const UNLOGGED: [&str; 7] = [
    "database ",
    "function ",
    "plugin ",
    "server ",
    "routine mysql.",
    "account mariadb.sys@",
    "grant to mariadb.sys@",
];

/// The names of the grants on each routine to its definer. The primary of an earlier build has made those outside the log.
const TO_DEFINERS: &str =
    "SELECT CONCAT('grant to ', definer, ' on ', type, ' ', db, '.', name) FROM mysql.proc";

/// The accounts that are missing, and that a start has dropped for want of an entry. Rows of an earlier build lack this table.
const FORMER: &str = "SELECT CONCAT('account ', name, '@%') FROM mysql.synod_former_users
    WHERE name NOT IN (SELECT User FROM mysql.global_priv WHERE Host = '%')";

pub(super) struct Catalog {
    entries: BTreeMap<Vec<u8>, String>,
    local: Vec<String>,
}

impl Catalog {
    /// `tables` has the database, the name and the type of every table and view.
    pub fn read(sql: &mut dyn Session, tables: &[[String; 3]]) -> io::Result<Self> {
        // A slow reader may have put into the cache what a database's file held before its last change.
        drop(sql.bypass_caches());
        let mut entries = BTreeMap::new();
        for (kind, name, rest) in SOURCES.into_iter().chain([VIEWS]) {
            for row in sql.query(&format!("SELECT {name}, {}", rest.replace("{theirs}", NOT_THE_SERVERS)))? {
                let values: Vec<_> = row.iter().map(|value| text(value.as_deref())).collect();
                entries.insert(format!("{kind} {}", values[0]).into(), values[1..].join(" | "));
            }
        }
        let tables = Vec::from_iter(tables.iter().filter(|[.., kind]| kind != "VIEW"));
        for ([database, name, _], definition) in tables.iter().zip(definitions(sql, &tables)?) {
            let definition = match definition {
                Ok(definition) => without_counter(&definition),
                // It was listed while a statement had it that has been refused since. The server has waited for that.
                Err(error) if error.code == NO_SUCH_TABLE => continue,
                Err(error) if UNUSABLE.contains(&error.code) => error.message,
                Err(error) => return Err(error.into()),
            };
            entries.insert(format!("the definition of {database}.{name}").into(), definition);
        }
        let local = texts(sql, LOCAL)?.into_iter().map(|[name]| name).collect();
        Ok(Self { entries, local })
    }

    pub fn digest(&self, range: &RowRange) -> RangeDigest {
        let (mut digest, mut hash) = (RangeDigest::default(), Xxh3::new());
        for (name, value) in self.entries(range) {
            for part in [name, value.as_bytes()] {
                hash.update(&part.len().to_le_bytes());
                hash.update(part);
            }
            (digest.rows, digest.last) = (digest.rows + 1, Some(name.clone()));
        }
        RangeDigest { hash: hash.digest(), ..digest }
    }

    pub fn first_row(&self, range: &RowRange) -> Option<Sample> {
        let (key, value) = self.entries(range).next()?;
        let name = text(Some(key));
        let is_local = self.is_local(&name);
        Some(Sample { key: key.clone(), name, row: value.replace('\n', " "), is_local })
    }

    pub fn objects(sql: &mut dyn Session) -> io::Result<Objects> {
        let mut catalog = Self::read(sql, &[])?;
        for [name] in texts(sql, TO_DEFINERS)? {
            catalog.entries.remove(name.as_bytes());
        }
        let former = match sql.query(FORMER) {
            Err(error) if error.code == NO_SUCH_TABLE => None,
            rows => Some(rows?),
        };
        let entries = catalog.entries.iter().map(|(key, value)| (text(Some(key)), value));
        let logged = entries.filter(|(name, _)| !UNLOGGED.iter().any(|start| name.starts_with(start)));
        let describe = |(name, value): (String, &String)| {
            let owner = grantee(&name).map_or_else(|| name.clone(), |account| format!("account {account}"));
            // A configured user's host is always `%`.
            let may_go_unlogged = former.is_none() && owner.starts_with("account ") && owner.ends_with("@%");
            let (hash, is_local) = (xxh3_64(value.as_bytes()), catalog.is_local(&name));
            (name, Object { hash, owner, is_local, may_go_unlogged })
        };
        let dropped = former.iter().flatten().map(|row| {
            let owner = text(row[0].as_deref());
            (owner.clone(), Object { hash: Object::GONE, owner, is_local: false, may_go_unlogged: true })
        });
        Ok(logged.map(describe).chain(dropped).collect())
    }

    /// The name of each entry that differs and is local to neither, with its text here and in `other`.
    pub fn differences<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (String, [Option<&'a str>; 2])> {
        let keys = self.entries.keys().chain(other.entries.keys());
        let both = keys.map(move |key| {
            (text(Some(key)), [self, other].map(|it| it.entries.get(key).map(String::as_str)))
        });
        both.filter(|(name, [ours, theirs])| ours != theirs && !self.is_local(name) && !other.is_local(name))
    }

    fn is_local(&self, name: &str) -> bool {
        self.local.iter().any(|local| name == local || (local.ends_with(' ') && name.starts_with(local)))
    }

    fn entries(&self, range: &RowRange) -> impl Iterator<Item = (&Vec<u8>, &String)> {
        let after = range.after.clone().map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((after, Bound::Unbounded)).take(range.rows)
    }
}

/// The account, if this is the name of a grant.
fn grantee(name: &str) -> Option<&str> {
    let rest = name.strip_prefix("grant to ")?;
    let host = rest.find('@')?;
    let end = [" on ", " of "].iter().filter_map(|word| rest[host..].find(word)).min()?;
    Some(&rest[..host + end])
}

/// This needs nothing else of the catalog, and does not fail for a table that cannot be opened. So whatever cannot be read,
/// the other tables are still compared.
pub(super) fn hashes_of_definitions(sql: &mut dyn Session, tables: &[&[String; 3]]) -> io::Result<Vec<u64>> {
    let texts = definitions(sql, tables)?
        .into_iter()
        .map(|it| it.map_or_else(|error| error.message, |text| without_counter(&text)));
    Ok(texts.map(|text| xxh3_64(text.as_bytes())).collect())
}

/// The server prints expressions from an open table, in which earlier sessions may have changed them. So the tables that
/// have any are read once more, past its cache.
fn definitions(
    sql: &mut dyn Session,
    tables: &[&[String; 3]],
) -> io::Result<Vec<Result<String, QueryError>>> {
    let read =
        |sql: &mut dyn Session, [database, name, _]: &[String; 3]| match definition(sql, database, name) {
            Err(error) if PASSING.contains(&error.code) => Err(error),
            lasting => Ok(lasting),
        };
    let mut all = tables.iter().map(|table| read(sql, table)).collect::<Result<Vec<_>, _>>()?;
    let mut bypass = None;
    for (table, definition) in tables.iter().zip(&mut all) {
        if definition.as_deref().is_ok_and(may_have_expression) {
            bypass.get_or_insert_with(|| sql.bypass_caches());
            *definition = read(sql, table)?;
        }
    }
    Ok(all)
}

fn may_have_expression(definition: &str) -> bool {
    // The server prints a default's operators within parentheses, and its functions with them.
    let is_computed = |default: &str| {
        let word = default.split([' ', '\n']).next().unwrap_or_default();
        word.contains('(') && !word.starts_with("current_timestamp(")
    };
    [" AS (", "CHECK (", "PARTITION BY"].iter().any(|sign| definition.contains(sign))
        || definition.split(" DEFAULT ").skip(1).any(is_computed)
}

fn definition(sql: &mut dyn Session, database: &str, name: &str) -> Result<String, QueryError> {
    let shown = sql.query(&format!("SHOW CREATE TABLE {}.{}", quote(database), quote(name)))?;
    Ok(shown.iter().map(|row| text(row[1].as_deref())).collect())
}

/// Removes the next `AUTO_INCREMENT` value, which a rolled back insert advances on the primary alone.
/// The server prints it right after the engine, and any name or text may hold the same words.
fn without_counter(definition: &str) -> String {
    const OPTIONS: &str = "\n) ENGINE=";
    let (mut quote, mut characters) = (None, definition.char_indices());
    while let Some((at, character)) = characters.next() {
        match (quote, character) {
            (Some('\''), '\\') => drop(characters.next()),
            (Some(open), _) if open == character => quote = None,
            (None, '\'' | '`') => quote = Some(character),
            (None, '\n') if definition[at..].starts_with(OPTIONS) => {
                let rest =
                    definition[at + OPTIONS.len()..].trim_start_matches(|c: char| c.is_ascii_alphanumeric());
                let Some(counter) = rest.strip_prefix(" AUTO_INCREMENT=") else { break };
                let start = &definition[..definition.len() - rest.len()];
                return [start, counter.trim_start_matches(|c: char| c.is_ascii_digit())].concat();
            }
            _ => {}
        }
    }
    definition.into()
}
