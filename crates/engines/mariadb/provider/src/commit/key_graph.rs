//! The foreign keys in InnoDB's dictionary, and those that a schema change has had a hand in.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use wsrep::{Sql, Subject, Thread};

use crate::catalog::Catalog;
use crate::commit::conflicts::table_hash;
use crate::commit::sequencer::Sequencer;
use crate::schema::Schema;

/// The hashes of a table's name, and of that name as its file spells it. The keys of a cascade may have the latter.
pub type Name = [u64; 2];

/// One column of a foreign key.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Link {
    pub child: Name,
    pub parent: Name,
    /// The parent's, in lower case.
    pub column: String,
    /// The child's, likewise.
    pub child_column: String,
}

/// InnoDB's list of foreign keys cuts a table's path, or a key's, to this many characters.
pub const LISTED_LENGTH: usize = 193;

/// Opens no table, and so waits for no schema change. A path that was cut stands for all that begin so.
pub fn read(catalog: Catalog) -> Option<HashSet<Link>> {
    let [child, parent, table] = ["FOR_NAME", "REF_NAME", "NAME"].map(|path| {
        let parts = [1, -1].map(|part| format!("SUBSTRING_INDEX({path}, '/', {part})"));
        let plain =
            parts.each_ref().map(|it| format!("CONVERT(CONVERT(BINARY {it} USING filename) USING utf8mb3)"));
        format!("{path}, {}", [plain, parts].concat().join(", "))
    });
    let keys = format!("SELECT ID, {child}, {parent} FROM information_schema.INNODB_SYS_FOREIGN");
    let columns = "SELECT ID, REF_COL_NAME, FOR_COL_NAME FROM information_schema.INNODB_SYS_FOREIGN_COLS";
    let long = format!(
        "SELECT {table} FROM information_schema.INNODB_SYS_TABLES WHERE LENGTH(NAME) >= {LISTED_LENGTH}"
    );
    let (keys, columns, long) = catalog.look(move |sql: &mut Sql| {
        let keys = sql.cells(&keys)?;
        let is_cut = keys.iter().any(|it| it.len() >= LISTED_LENGTH);
        Ok((keys, sql.cells(columns)?, if is_cut { sql.cells(&long)? } else { Vec::new() }))
    })?;
    let name = |cells: &[String]| [1, 3].map(|at| table_hash([&cells[at], &cells[at + 1]]));
    let names = |cells: &[String]| {
        let whole =
            long.chunks(5).filter(|it| cells[0].len() >= LISTED_LENGTH && it[0].starts_with(&cells[0]));
        Vec::from_iter(whole.map(name).chain([name(cells)]))
    };
    let mut columns_of = HashMap::<_, Vec<_>>::new();
    for [key, column, child_column] in columns.as_chunks().0 {
        columns_of.entry(key).or_default().push([column, child_column].map(|it| it.to_lowercase()));
    }
    let mut links = HashSet::new();
    for key in keys.chunks(11) {
        for [column, child_column] in columns_of.get(&key[0]).into_iter().flatten() {
            for child in names(&key[1..]) {
                links.extend(names(&key[6..]).into_iter().map(|parent| Link {
                    child,
                    parent,
                    column: column.clone(),
                    child_column: child_column.clone(),
                }));
            }
        }
    }
    Some(links)
}

/// What a schema change has done to the foreign keys.
pub struct Relinking {
    /// All that there are now.
    pub links: HashSet<Link>,
    /// Those that have come or gone, or whose child it has worked on.
    pub of_children: Vec<Link>,
    /// Those whose parent it has worked on.
    pub of_parents: Vec<Link>,
}

struct Change {
    sequencer: Arc<Sequencer>,
    tables: Vec<u64>,
    /// The server has then named their parents too, among the rest.
    drops_tables: bool,
    before: Option<HashSet<Link>>,
}

thread_local! {
    static CHANGE: RefCell<Option<Change>> = const { RefCell::new(None) };
}

/// The thread is about to run a schema change, for which the server has named `tables`.
pub fn begin_change(catalog: Catalog, thread: &Thread, sequencer: Arc<Sequencer>, tables: &[[&[u8]; 2]]) {
    if matches!(thread.subject(), Some(Subject::Tables | Subject::Database)) || thread.is_rebuilding_tables()
    {
        // After such a statement's own table, the server names that table's parents.
        let has_one =
            thread.is_altering_table() || thread.is_creating_table() || thread.is_truncating_table();
        let tables =
            tables.iter().take(if has_one { 1 } else { usize::MAX }).map(|&it| table_hash(it)).collect();
        let drops_tables = thread.is_dropping_tables();
        CHANGE.set(Some(Change { sequencer, tables, drops_tables, before: read(catalog) }));
    }
}

/// The thread's schema change is over, whether or not it has failed. No commit may have followed it yet.
pub fn end_change(catalog: Catalog, schema: &Schema) {
    let Some(Change { sequencer, mut tables, drops_tables, before }) = CHANGE.take() else { return };
    tables.retain(|&table| !drops_tables || schema.has_dropped(table));
    sequencer.relink(before.zip(read(catalog)).map(|(before, links)| {
        let is_named = |name: Name| name.iter().any(|it| tables.contains(it));
        let of_children = before.union(&links).filter(|it| is_named(it.child));
        Relinking {
            of_children: of_children.chain(before.symmetric_difference(&links)).cloned().collect(),
            of_parents: before.union(&links).filter(|it| is_named(it.parent)).cloned().collect(),
            links,
        }
    }));
}
