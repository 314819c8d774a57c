//! The foreign keys in InnoDB's dictionary, and those that a schema change has had a hand in.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use wsrep::{Sql, Subject, Thread};

use crate::conflicts::table_hash;
use crate::member::Member;
use crate::sequencer::Sequencer;
use crate::table_rules::look;

/// The hashes of a table's name, and of that name as its file spells it. The keys of a cascade may have the latter.
pub type Name = [u64; 2];

/// One column of a foreign key.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Link {
    pub child: Name,
    pub parent: Name,
    /// The parent's, in lower case.
    pub column: String,
}

/// Opens no table, and so waits for no schema change.
pub fn read(member: &Member) -> Option<HashSet<Link>> {
    let names = ["FOR_NAME", "REF_NAME"].map(|path| {
        let parts = [1, -1].map(|part| format!("SUBSTRING_INDEX({path}, '/', {part})"));
        let plain =
            parts.each_ref().map(|it| format!("CONVERT(CONVERT(BINARY {it} USING filename) USING utf8mb3)"));
        [plain, parts].concat().join(", ")
    });
    let keys = format!("SELECT ID, {} FROM information_schema.INNODB_SYS_FOREIGN", names.join(", "));
    let columns = "SELECT ID, REF_COL_NAME FROM information_schema.INNODB_SYS_FOREIGN_COLS";
    let (keys, columns) = look(member, move |sql: &mut Sql| Ok((sql.cells(&keys)?, sql.cells(columns)?)))?;
    let name = |cells: &[String]| [0, 2].map(|at| table_hash([&cells[at], &cells[at + 1]]));
    let keys: HashMap<_, _> =
        keys.chunks(9).map(|key| (&key[0], (name(&key[1..]), name(&key[5..])))).collect();
    let link = |[key, column]: &[String; 2]| {
        keys.get(key).map(|&(child, parent)| Link { child, parent, column: column.to_lowercase() })
    };
    Some(columns.as_chunks().0.iter().filter_map(link).collect())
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
    before: Option<HashSet<Link>>,
}

thread_local! {
    static CHANGE: RefCell<Option<Change>> = const { RefCell::new(None) };
}

/// The thread is about to run a schema change, for which the server has named `tables`.
pub fn begin_change(member: &Member, thread: &Thread, sequencer: Arc<Sequencer>, tables: &[[&[u8]; 2]]) {
    if matches!(thread.subject(), Some(Subject::Tables | Subject::Database)) || thread.is_rebuilding_tables()
    {
        // After such a statement's own table, the server names that table's parents.
        let has_one =
            thread.is_altering_table() || thread.is_creating_table() || thread.is_truncating_table();
        let tables =
            tables.iter().take(if has_one { 1 } else { usize::MAX }).map(|&it| table_hash(it)).collect();
        CHANGE.set(Some(Change { sequencer, tables, before: read(member) }));
    }
}

/// The thread's schema change is over, whether or not it has failed. No commit may have followed it yet.
pub fn end_change(member: &Member) {
    let Some(Change { sequencer, tables, before }) = CHANGE.take() else { return };
    sequencer.relink(before.zip(read(member)).map(|(before, links)| {
        let is_named = |name: Name| name.iter().any(|it| tables.contains(it));
        let of_children = before.union(&links).filter(|it| is_named(it.child));
        Relinking {
            of_children: of_children.chain(before.symmetric_difference(&links)).cloned().collect(),
            of_parents: before.union(&links).filter(|it| is_named(it.parent)).cloned().collect(),
            links,
        }
    }));
}
