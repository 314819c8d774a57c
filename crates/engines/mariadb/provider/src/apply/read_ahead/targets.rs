//! The indexes that a change of a row touches, and the statement that brings a key's page of one into memory.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use synod_mariadb_audit::quote;
use synod_mariadb_record::{ChangedRow, RowValues};
use synod_mariadb_server::{Definition, Indexes};

use crate::apply::table_keys::{CHILD, PARENT};
use crate::rules::foreign_keys::Key;

/// An index is taken to be in memory once this many keys in a row were, as all are if it only grows at its end.
const HITS_UNTIL_CACHED: usize = 512;
/// Only one row in this many is looked up in such an index.
const SAMPLE_EVERY: usize = 251;

pub type Targets = Arc<[Arc<Target>]>;

/// An index of a table, or the one of its parent that a foreign key is checked in.
pub struct Target {
    kind: Kind,
    /// What follows `FROM`.
    source: String,
    /// The quoted name of each of its columns, and the place of that value in the changed row.
    columns: Vec<(String, usize)>,
    /// The keys that have been found in memory since one was not.
    hits: AtomicUsize,
    /// The rows that have come while it was taken to be in memory.
    cached_rows: AtomicUsize,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Primary,
    Secondary,
    Parent,
}

impl Target {
    /// Those of a table. `foreign_keys` are all that the server has.
    pub fn all_of(names: [&str; 2], foreign_keys: &[Key]) -> Targets {
        let name = wsrep::file_name(names.map(str::as_bytes));
        let Some(indexes) = readable_indexes(&name) else { return Targets::default() };
        let column_names = Vec::from_iter(indexes.names());
        let own = indexes.sort_orders().enumerate().map(|(number, (index, places))| {
            let source = format!("{} FORCE INDEX ({})", names.map(quote).join("."), quote(index));
            let kind = if number == 0 { Kind::Primary } else { Kind::Secondary };
            Self::new(
                kind,
                source,
                places.into_iter().map(|place| (quote(column_names[place]), place)).collect(),
            )
        });
        let parents = foreign_keys.iter().filter(|key| key.tables[CHILD] == name);
        own.chain(parents.filter_map(|key| Self::of_parent(key, &column_names))).collect()
    }

    fn of_parent(key: &Key, child_columns: &[&str]) -> Option<Arc<Self>> {
        // InnoDB's name for a table has a code that begins with `@` in place of each unusual character.
        let parent =
            Some(&key.tables[PARENT]).filter(|it| !it.contains('@') && readable_indexes(it).is_some())?;
        let (database, table) = parent.split_once('/')?;
        let pairs = key.columns[PARENT].iter().zip(&key.columns[CHILD]);
        let columns =
            pairs.map(|(its, own)| Some((quote(its), child_columns.iter().position(|it| it == own)?)));
        Some(Self::new(Kind::Parent, [database, table].map(quote).join("."), columns.collect::<Option<_>>()?))
    }

    fn new(kind: Kind, source: String, columns: Vec<(String, usize)>) -> Arc<Self> {
        Arc::new(Self { kind, source, columns, hits: 0.into(), cached_rows: 0.into() })
    }

    /// Whether the next changed row is worth looking up.
    pub fn wants_row(&self) -> bool {
        self.hits.load(Relaxed) < HITS_UNTIL_CACHED
            || self.cached_rows.fetch_add(1, Relaxed).is_multiple_of(SAMPLE_EVERY)
    }

    pub fn note_lookup(&self, keys: usize, has_missed: bool) {
        if has_missed {
            self.hits.store(0, Relaxed);
        } else {
            self.hits.fetch_add(keys, Relaxed);
        }
    }

    /// A condition for each key that InnoDB seeks in the index as it changes `row`, which has these images.
    pub fn conditions(&self, row: &ChangedRow, [before, after]: &[Option<RowValues>; 2]) -> Vec<String> {
        let is_kept = before.as_ref().zip(after.as_ref()).is_some_and(|(before, after)| {
            self.columns.iter().all(|&(_, place)| before.get(place) == after.get(place))
        });
        let sought: &[_] = match (self.kind, is_kept) {
            (Kind::Primary, true) => &[before],
            (_, true) => &[],
            (Kind::Parent, false) => &[after],
            (_, false) => &[before, after],
        };
        sought.iter().filter_map(|image| self.condition(row, image.as_ref()?)).collect()
    }

    fn condition(&self, row: &ChangedRow, image: &RowValues) -> Option<String> {
        let parts = self.columns.iter().map(|(name, place)| match image.get(*place)? {
            Some(value) => Some(format!("{name}={}", row.literal(*place, value)?)),
            None => (self.kind != Kind::Parent).then(|| format!("{name} IS NULL")),
        });
        Some(parts.collect::<Option<Vec<_>>>()?.join(" AND "))
    }

    /// It ends once the server has examined the `most` rows.
    pub fn statement(&self, conditions: &[String], most: usize) -> String {
        format!("SELECT 1 FROM {} WHERE {} LIMIT ROWS EXAMINED {most}", self.source, conditions.join(" OR "))
    }
}

/// Gives `None` for a table without a primary key, or with a hidden or a computed column in an index.
fn readable_indexes(name: &str) -> Option<Indexes> {
    let file = std::fs::read(format!("{name}.frm")).ok()?;
    Definition::parse(&file).filter(|it| it.versioning.is_none())?;
    Indexes::parse(&file).filter(|it| it.has_row_key() && !it.has_virtual_key())
}
