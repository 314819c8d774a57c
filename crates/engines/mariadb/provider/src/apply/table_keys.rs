//! Reads what [regrouping](synod_mariadb_record::Regrouped) and reading ahead need to know of each table. This opens no table.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use synod_mariadb_record::{KeyColumns, KeyEnd, TableKeys};
use synod_mariadb_server::{Definition, Indexes};
use synod_types::Position;
use wsrep::NewTable;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::apply::read_ahead::targets::{Target, Targets};
use crate::catalog::Catalog;
use crate::commit::key_graph::LISTED_LENGTH;
use crate::rules::foreign_keys::{self, CASCADES, Key};

// The two sides of a foreign key.
pub const CHILD: usize = 0;
pub const PARENT: usize = 1;

/// The keys of one version of the catalog.
pub struct KeyCatalog {
    version: (Position, bool),
    /// Is `None` if InnoDB's list has cut a name short, and so does not say which tables a key joins.
    foreign_keys: Option<Vec<Key>>,
    built: Option<NewTable>,
    /// The tables that have been asked for.
    tables: Mutex<HashMap<[String; 2], Option<Arc<TableKeys>>>>,
    targets: Mutex<HashMap<[String; 2], Targets>>,
    children: Mutex<HashMap<[String; 2], Targets>>,
    pub has_cascades: bool,
}

impl KeyCatalog {
    /// No schema change may lie between the rows and the job for which this is used.
    pub fn current(catalog: Catalog) -> Option<Arc<Self>> {
        static KNOWN: Mutex<Option<Arc<KeyCatalog>>> = Mutex::new(None);
        let (mut known, version) = (KNOWN.lock(), catalog.version());
        if known.as_ref().is_none_or(|it| it.version != version) {
            *known = foreign_keys::read(catalog, "TRUE".into()).ok().map(|keys| {
                let is_cut =
                    |key: &Key| key.has_namesake || key.tables.iter().any(|it| it.len() >= LISTED_LENGTH);
                let foreign_keys = Some(keys).filter(|keys| !keys.iter().any(is_cut));
                Arc::new(Self {
                    version,
                    has_cascades: foreign_keys.iter().flatten().any(|key| key.actions & CASCADES != 0),
                    foreign_keys,
                    built: catalog.built_table(),
                    tables: Mutex::default(),
                    targets: Mutex::default(),
                    children: Mutex::default(),
                })
            });
        }
        known.clone()
    }

    /// Gives `None` if no job that names the table may be regrouped.
    pub fn keys_of(&self, names: [&str; 2]) -> Option<Arc<TableKeys>> {
        let read = || self.read(&wsrep::file_name(names.map(str::as_bytes))).map(Arc::new);
        self.tables.lock().entry(names.map(String::from)).or_insert_with(read).clone()
    }

    /// The indexes in which InnoDB looks when it changes a row of the table.
    pub fn targets_of(&self, names: [&str; 2]) -> Targets {
        let read = || Target::all_of(names, self.foreign_keys.as_deref().unwrap_or_default());
        self.targets.lock().entry(names.map(String::from)).or_insert_with(read).clone()
    }

    /// The indexes in which it looks for the rows that such a change cascades to.
    pub fn children_of(&self, names: [&str; 2]) -> Targets {
        let read = || Target::children_of(names, self.foreign_keys.as_deref().unwrap_or_default());
        self.children.lock().entry(names.map(String::from)).or_insert_with(read).clone()
    }

    fn read(&self, name: &str) -> Option<TableKeys> {
        let (all, file) = (self.foreign_keys.as_ref()?, std::fs::read(format!("{name}.frm")).ok()?);
        // The write sets that change such an index are not even committed together.
        let definition = Definition::parse(&file).filter(|it| !it.has_fulltext_key)?;
        let [own, children] = [CHILD, PARENT]
            .map(|side| Vec::from_iter(all.iter().filter(|key| id_of(&key.tables[side]) == id_of(name))));
        let are_names_exact = own.iter().all(|key| key.tables[CHILD] == name)
            && children.iter().all(|key| key.tables[PARENT] == name);
        let indexes = Indexes::parse(&file).filter(|it| are_names_exact && is_ordinary(&definition, it));
        Some(TableKeys {
            id: id_of(name),
            parents: own.iter().map(|key| id_of(&key.tables[PARENT])).collect(),
            children: children.iter().map(|key| id_of(&key.tables[CHILD])).collect(),
            columns: indexes
                .and_then(|it| key_columns(&it, &own, &children, self.unique_in_build(name, &it)?)),
        })
    }

    /// The places of the columns that will be in a unique key, if the table is being built. The build sees each change in the
    /// order in which it is applied, and fails at a duplicate that lasts only until the next one.
    ///
    /// Gives `None` if those values cannot be told from the table's stored columns.
    fn unique_in_build(&self, name: &str, present: &Indexes) -> Option<Vec<usize>> {
        let is_built = |it: &&NewTable| wsrep::file_name(it.name.each_ref().map(String::as_bytes)) == name;
        let Some(table) = self.built.as_ref().filter(is_built) else { return Some(Vec::new()) };
        let planned = Indexes::parse(&table.definition).filter(|it| !it.has_virtual_key())?;
        let present_place = |place: usize| {
            let former_name = table.former_names.get(place)?.to_lowercase();
            Some(present.places(&[former_name])).filter(|it| !it.is_empty())
        };
        Some(planned.unique_keys().flatten().map(present_place).collect::<Option<Vec<_>>>()?.concat())
    }
}

/// InnoDB's dictionary may ignore the case of a name. Taking two tables for one only holds more rows back.
fn id_of(table: &str) -> u64 {
    xxh3_64(table.to_ascii_lowercase().as_bytes())
}

/// Whether a row of the table is written by its image alone, and without a look at other rows outside InnoDB.
fn is_ordinary(definition: &Definition, indexes: &Indexes) -> bool {
    definition.has_primary_key
        && definition.versioning.is_none()
        && !definition.has_period_key
        && !definition.has_document_id
        && !indexes.has_virtual_key()
        && indexes.are_all_ordered()
}

fn key_columns(
    indexes: &Indexes,
    own: &[&Key],
    children: &[&Key],
    mut guarded: Vec<usize>,
) -> Option<KeyColumns> {
    guarded.extend(indexes.unique_keys().flatten().chain(indexes.auto_increment()));
    let mut ends = |keys: &[&Key], side: usize| {
        let mut ends = Vec::new();
        for key in keys {
            let names = &key.columns[side];
            guarded.extend(indexes.places(&indexes.indexed_with(names)));
            let only_place = |name| <[usize; 1]>::try_from(indexes.places(std::slice::from_ref(name))).ok();
            let columns = names.iter().map(only_place).collect::<Option<Vec<_>>>()?.concat();
            let parent = xxh3_64(key.tables[PARENT].as_bytes());
            let id =
                key.columns[PARENT].iter().fold(parent, |seed, it| xxh3_64_with_seed(it.as_bytes(), seed));
            let end = KeyEnd { id, columns };
            if !ends.contains(&end) {
                ends.push(end);
            }
        }
        Some(ends)
    };
    let (references, referenced) = (ends(own, CHILD)?, ends(children, PARENT)?);
    // A child that has many parents locks whichever it meets first, and that could be one which has gone early.
    let is_unique =
        |end: &KeyEnd| indexes.unique_keys().any(|key| key.iter().all(|it| end.columns.contains(it)));
    guarded.sort_unstable();
    guarded.dedup();
    referenced.iter().all(is_unique).then_some(KeyColumns {
        count: indexes.names().count(),
        primary: indexes.ordered_keys().next()?,
        guarded,
        references,
        referenced,
    })
}
