//! The indexes that a change of a row touches, and the statement that brings a key's page of one into memory.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use synod_mariadb_audit::quote;
use synod_mariadb_record::{ChangedRow, RowValues};
use synod_mariadb_server::{Definition, Indexes};

use crate::apply::table_keys::{CHILD, PARENT};
use crate::catalog::quoted;
use crate::rules::foreign_keys::{CASCADES, DELETES, Key, ON_DELETE};

/// An index is taken to be in memory once this many keys in a row were, as all are if it only grows at its end.
const HITS_UNTIL_CACHED: usize = 512;
/// Only one row in this many is looked up in such an index.
const SAMPLE_EVERY: usize = 251;

pub type Targets = Arc<[Arc<Target>]>;

/// An index of a table, or one in which InnoDB looks for its parents or its children.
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
    /// Is there if the index is that of a foreign key which cascades.
    children: Option<Children>,
}

/// What happens to a parent.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Deletion,
    Update,
}

/// The table that a foreign key cascades into.
pub struct Children {
    table: [String; 2],
    actions: u8,
    /// The primary key, and then each index but the foreign key's. All of these are looked up by the primary key.
    indexes: Vec<Arc<Target>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Primary,
    Secondary,
    Parent,
    Child,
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
        let (names, _) = readable_table(&key.tables[PARENT])?;
        let columns = columns_across(key, PARENT, child_columns)?;
        Some(Self::new(Kind::Parent, quoted(&names), columns))
    }

    /// The index of each foreign key by which a change of the table can cascade.
    pub fn children_of(names: [&str; 2], foreign_keys: &[Key]) -> Targets {
        let name = wsrep::file_name(names.map(str::as_bytes));
        let keys =
            foreign_keys.iter().filter(|key| key.tables[PARENT] == name && key.actions & CASCADES != 0);
        keys.filter_map(|key| Self::of_child(key, &Vec::from_iter(readable_indexes(&name)?.names())))
            .collect()
    }

    fn of_child(key: &Key, parent_columns: &[&str]) -> Option<Arc<Self>> {
        // A listing has all of each column of the primary key, and behind a prefix that may be a `BLOB` of any size.
        let (names, child) = readable_table(&key.tables[CHILD]).filter(|(_, it)| it.has_whole_row_key())?;
        let (table, column_names) = (quoted(&names), Vec::from_iter(child.names()));
        let source = |alias, index| format!("{table} AS {alias} FORCE INDEX ({})", quote(index));
        let orders = Vec::from_iter(child.sort_orders());
        let fits = |places: &[usize]| {
            places.iter().map(|&it| column_names[it]).take(key.columns[CHILD].len()).eq(&key.columns[CHILD])
        };
        let (own_index, _) = orders.iter().find(|(_, places)| fits(places))?;
        let ((primary, row_key), others) = orders.split_first()?;
        let joins = others.iter().filter(|(index, _)| index != own_index).map(|(index, places)| {
            let same = places.iter().map(|&it| format!("b.{0} <=> a.{0}", quote(column_names[it])));
            let same = Vec::from_iter(same).join(" AND ");
            format!("{} STRAIGHT_JOIN {} ON {same}", source("a", primary), source("b", index))
        });
        let row_key =
            Vec::from_iter(row_key.iter().map(|&it| (format!("a.{}", quote(column_names[it])), it)));
        let sources = [source("a", primary)].into_iter().chain(joins);
        let indexes = sources.map(|source| Self::new(Kind::Primary, source, row_key.clone())).collect();
        let children = Some(Children { table: names, actions: key.actions, indexes });
        let columns = columns_across(key, CHILD, parent_columns)?;
        Some(Arc::new(Self { children, ..Self::plain(Kind::Child, source("a", own_index), columns) }))
    }

    fn new(kind: Kind, source: String, columns: Vec<(String, usize)>) -> Arc<Self> {
        Arc::new(Self::plain(kind, source, columns))
    }

    fn plain(kind: Kind, source: String, columns: Vec<(String, usize)>) -> Self {
        Self { kind, source, columns, hits: 0.into(), cached_rows: 0.into(), children: None }
    }

    pub fn children(&self) -> &Children {
        self.children.as_ref().expect("it is the index of a foreign key that cascades")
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
            (Kind::Child, false) => &[before],
            (_, false) => &[before, after],
        };
        sought.iter().filter_map(|image| self.condition(row, image.as_ref()?)).collect()
    }

    fn condition(&self, row: &ChangedRow, image: &RowValues) -> Option<String> {
        let parts = self.columns.iter().map(|(name, place)| match image.get(*place)? {
            Some(value) => Some(format!("{name}={}", row.literal(*place, value)?)),
            None => matches!(self.kind, Kind::Primary | Kind::Secondary).then(|| format!("{name} IS NULL")),
        });
        Some(parts.collect::<Option<Vec<_>>>()?.join(" AND "))
    }

    /// It ends in `LIMIT`, to which the session adds how many rows the server may examine.
    pub fn statement(&self, conditions: &[String]) -> String {
        format!("SELECT 1 FROM {} WHERE {} LIMIT", self.source, conditions.join(" OR "))
    }

    /// Likewise. It gives the primary keys of the first children, with each value as the bytes of its text, in hexadecimal.
    pub fn listing(&self, condition: &str, most: usize) -> String {
        let key =
            self.children().primary().columns.iter().map(|(name, _)| format!("HEX(CAST({name} AS BINARY))"));
        format!(
            "SELECT {} FROM {} WHERE {condition} LIMIT {most}",
            Vec::from_iter(key).join(", "),
            self.source
        )
    }
}

impl Children {
    pub fn table(&self) -> [&str; 2] {
        self.table.each_ref().map(String::as_str)
    }

    pub fn is_changed_by(&self, cause: Cause) -> bool {
        self.actions & if cause == Cause::Deletion { ON_DELETE } else { CASCADES & !ON_DELETE } != 0
    }

    pub fn is_deleted_by(&self, cause: Cause) -> bool {
        cause == Cause::Deletion && self.actions & DELETES != 0
    }

    pub fn primary(&self) -> &Target {
        &self.indexes[0]
    }

    /// The indexes to fetch for a child. One that is only updated keeps most of its entries.
    pub fn indexes(&self, is_deleted: bool) -> &[Arc<Target>] {
        if is_deleted { &self.indexes } else { &self.indexes[..1] }
    }

    /// Looks in `target` for the child whose primary key has these `literals`, unless that takes other columns too.
    pub fn condition(&self, target: &Target, literals: &[String]) -> Option<String> {
        let parts = target.columns.iter().map(|(name, place)| {
            let part = self.primary().columns.iter().position(|(_, it)| it == place)?;
            Some(format!("{name}={}", literals.get(part)?))
        });
        Some(parts.collect::<Option<Vec<_>>>()?.join(" AND "))
    }
}

/// The quoted name of each of the key's columns on one `side`, and the place of its counterpart among the `other_columns`.
fn columns_across(key: &Key, side: usize, other_columns: &[&str]) -> Option<Vec<(String, usize)>> {
    let pairs = key.columns[side].iter().zip(&key.columns[CHILD + PARENT - side]);
    pairs.map(|(its, own)| Some((quote(its), other_columns.iter().position(|it| it == own)?))).collect()
}

/// The names and the indexes of a table, given InnoDB's name for it.
fn readable_table(name: &str) -> Option<([String; 2], Indexes)> {
    // That name has `@` and four digits in place of a mark such as `-`. The shorter codes of some letters are not understood.
    let plain = |part: &str| {
        let mut pieces = part.split('@');
        let start = pieces.next()?.to_owned();
        pieces.try_fold(start, |text, piece| {
            let (code, rest) = piece.split_at_checked(4)?;
            Some(format!("{text}{}{rest}", char::from_u32(u32::from_str_radix(code, 16).ok()?)?))
        })
    };
    let (database, table) = name.split_once('/')?;
    Some(([plain(database)?, plain(table)?], readable_indexes(name)?))
}

/// Gives `None` for a table without a primary key, or with a hidden or a computed column in an index.
fn readable_indexes(name: &str) -> Option<Indexes> {
    let file = std::fs::read(format!("{name}.frm")).ok()?;
    Definition::parse(&file).filter(|it| it.versioning.is_none())?;
    Indexes::parse(&file).filter(|it| it.has_row_key() && !it.has_virtual_key())
}
