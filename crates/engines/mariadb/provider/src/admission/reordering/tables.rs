//! What must be known of a table before a statement on it may move.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use parking_lot::RwLock;
use synod_mariadb_server::{ColumnTraits, Definition, Indexes};
use synod_types::Position;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::apply::table_keys::KeyCatalog;
use crate::catalog::Catalog;

/// Clients can name any number of tables that do not exist.
const MAX_KNOWN: usize = 1 << 16;

/// An InnoDB table in which a statement does nothing but write the rows that it names: there are no triggers, no generated columns,
/// no history, and no defaults but values and the time.
pub struct Table {
    pub id: u64,
    /// The tables to which its foreign keys refer.
    pub parents: Vec<u64>,
    pub columns: Vec<Column>,
}

pub struct Column {
    pub name: String,
    pub traits: ColumnTraits,
    pub is_in_primary_key: bool,
    /// Whether its value matters to other rows, as in a unique key or a foreign key.
    pub is_guarded: bool,
}

impl Table {
    pub fn place_of(&self, column: &[u8]) -> Option<usize> {
        self.columns.iter().position(|it| it.name.as_bytes().eq_ignore_ascii_case(column))
    }
}

#[derive(Default)]
struct Known {
    version: (Position, bool),
    tables: HashMap<u128, Option<Arc<Table>>>,
}

/// The answer is right only if the catalog still has that `version` afterwards.
pub fn find(catalog: Catalog, version: (Position, bool), names: [&[u8]; 2]) -> Option<Arc<Table>> {
    static KNOWN: LazyLock<RwLock<Known>> = LazyLock::new(RwLock::default);
    let (key, known) = (xxh3_128_with_seed(names[1], xxh3_64(names[0])), KNOWN.read());
    if let Some(table) = known.tables.get(&key).filter(|_| known.version == version) {
        return table.clone();
    }
    drop(known);
    let table = read(catalog, names).map(Arc::new);
    let mut known = KNOWN.write();
    if known.version != version || known.tables.len() == MAX_KNOWN {
        *known = Known { version, tables: HashMap::new() };
    }
    known.tables.insert(key, table.clone());
    table
}

fn read(catalog: Catalog, names: [&[u8]; 2]) -> Option<Table> {
    let path = wsrep::file_name(names);
    let file = std::fs::read(format!("{path}.frm")).ok()?;
    let (definition, indexes) = (Definition::parse(&file)?, Indexes::parse(&file)?);
    let is_time = |default: &[u8]| {
        matches!(default.strip_prefix(b"current_timestamp("), Some([b')'] | [b'0'..=b'6', b')']))
    };
    let is_plain = indexes.is_in_innodb()
        && !std::fs::exists(format!("{path}.TRG")).ok()?
        && definition.defaults.iter().all(|(_, default)| is_time(default))
        && indexes.traits().all(|it| !it.is_generated);
    let names = [str::from_utf8(names[0]).ok()?, str::from_utf8(names[1]).ok()?];
    let keys = is_plain.then(|| KeyCatalog::current(catalog))??.keys_of(names)?;
    let key_columns = keys.columns.as_ref()?;
    let columns = indexes.names().zip(indexes.traits()).enumerate().map(|(place, (name, traits))| Column {
        name: name.into(),
        traits,
        is_in_primary_key: key_columns.primary.contains(&place),
        is_guarded: key_columns.guarded.contains(&place),
    });
    Some(Table { id: keys.id, parents: keys.parents.clone(), columns: columns.collect() })
}
