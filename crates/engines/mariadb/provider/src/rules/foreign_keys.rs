//! Sees to it that no statement leaves a foreign key that does not fit its parent.
//!
//! InnoDB enforces a key as its cache has it, and what that says of an unfit key depends on the member's past. So keys are judged
//! by InnoDB's dictionary and the tables' definitions alone. A key whose parent does not exist is the same on all members, and
//! dumps make those. It is judged when a table gets that name.
//!
//! Earlier builds have allowed unfit keys. Their tables are not rebuilt or emptied until the key is dropped.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use synod_mariadb_record::without_foreign_key_checks;
use synod_mariadb_server::{Definition, Indexes, tokens};
use wsrep::{NewTable, Sql, Thread};

use crate::catalog::Catalog;
use crate::client_error::{self, ClientError};
use crate::commit::key_graph::LISTED_LENGTH;
use crate::legacy::children::Ways;
use crate::rules::definitions;
use crate::rules::expressions::is_listed;
use crate::rules::table_rules::innodb_name;
use crate::schema::outcome::Ending;

/// The errors with which a key's definition stops a change. A row without a parent gives 1452, which is a true difference.
const OBJECTIONS: [u32; 10] = [1005, 1025, 1215, 1217, 1451, 1553, 1701, 1832, 1833, 1834];
/// The server's error for dropping an index that a key needs.
const INDEX_IS_NEEDED: u32 = 1553;
/// Its error for giving a table a name whose children it does not fit.
const CANNOT_RENAME: u32 = 1025;

// The bits of a key's `TYPE` that stand for `CASCADE` or `SET NULL`, and for the latter.
pub const CASCADES: u8 = 15;
const SETS_NULL: u8 = 10;
/// That for `ON UPDATE CASCADE`.
const UPDATES: u8 = 4;
/// Those for any action `ON DELETE`, and that for `ON DELETE CASCADE`.
pub const ON_DELETE: u8 = 3;
pub const DELETES: u8 = 1;

/// A foreign key in InnoDB's dictionary.
pub struct Key {
    pub name: String,
    /// The child and the parent, as InnoDB names them.
    pub tables: [String; 2],
    /// The columns in each, in lower case.
    pub columns: [Vec<String>; 2],
    pub actions: u8,
    /// Whether the list cuts another key's name to the same. `columns` has those of both then.
    pub has_namesake: bool,
}

/// Why a key does not fit.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    Index,
    Columns,
}

/// A table as it is about to be.
struct Planned<'a> {
    /// InnoDB's name for it.
    name: &'a str,
    indexes: &'a Indexes,
    /// Each column's present name and its new one.
    renamed: Vec<(String, &'a str)>,
}

impl Key {
    fn is_of(&self, side: usize, table: &str) -> bool {
        is_listed_as(table, &self.tables[side])
    }

    /// Whether an update can cascade to a child that has no room for the value. InnoDB fails that with 1451, but crashes on the way
    /// if the child has an index on a virtual column.
    pub fn may_overflow_virtual_key(&self) -> bool {
        let child = (self.actions & UPDATES != 0).then(|| stored(&self.tables[0])).flatten();
        child.filter(Indexes::has_virtual_key).is_some_and(|child| {
            stored(&self.tables[1]).is_some_and(|it| !child.can_hold(&self.columns[0], &it, &self.columns[1]))
        })
    }

    /// Whether it changes a system-versioned child. InnoDB dates that change by the thread's clock, which no write set has.
    pub fn cascades_into_history(&self) -> bool {
        let is_versioned = |file: Vec<u8>| Definition::parse(&file).is_some_and(|it| it.versioning.is_some());
        self.actions & CASCADES != 0 && files_of(&self.tables[0]).any(is_versioned)
    }

    /// Whether it changes a child without a primary key, to which one of `all` keys refers in turn. Each member takes that child's rows
    /// in another order, and the order can decide whether a further key stops the cascade.
    pub fn cascades_out_of_order(&self, all: &[Key]) -> bool {
        self.actions & CASCADES != 0
            && all.iter().any(|next| next.tables[1] == self.tables[0])
            && all_stored(&self.tables[0]).iter().any(|child| !child.has_row_key())
    }

    /// Whether it can set a column of a `FULLTEXT` index to `NULL`. InnoDB then removes the row's document, and adds none.
    pub fn clears_text(&self) -> bool {
        self.actions & SETS_NULL != 0 && self.cascades_into_text()
    }

    /// Whether it has any action on such a column.
    pub fn cascades_into_text(&self) -> bool {
        self.actions & CASCADES != 0
            && all_stored(&self.tables[0]).iter().any(|child| {
                let places = child.places(&self.columns[0]);
                child.texts().any(|(place, _)| places.contains(&place))
            })
    }

    /// Whether it can change the primary key of a child that has such an index. InnoDB would lose a document that is new.
    pub fn moves_text(&self) -> bool {
        self.actions & UPDATES != 0
            && all_stored(&self.tables[0]).iter().any(|child| {
                let places = child.places(&self.columns[0]);
                child.texts().next().is_some()
                    && child
                        .ordered_keys()
                        .next()
                        .is_some_and(|primary| primary.iter().any(|it| places.contains(it)))
            })
    }

    /// Whether it is unfit, whichever tables its cut names stand for.
    pub fn is_unfit(&self) -> bool {
        let [children, parents] = self.tables.each_ref().map(|it| all_stored(it));
        let is_unfit = |child| {
            let has_flaw = |parent| self.flaw_between(child, parent, &self.columns).is_some();
            has_flaw(parents.first()) && parents.iter().skip(1).map(Some).all(has_flaw)
        };
        !self.has_namesake && !children.is_empty() && children.iter().all(is_unfit)
    }

    fn flaw(&self, planned: Option<&Planned>) -> Option<Flaw> {
        let planned = [0, 1].map(|side| planned.filter(|it| self.is_of(side, it.name)));
        let stored = [0, 1].map(|side| planned[side].is_none().then(|| stored(&self.tables[side])).flatten());
        let [child, parent] = [0, 1].map(|side| planned[side].map(|it| it.indexes).or(stored[side].as_ref()));
        let columns = [0, 1].map(|side| {
            let renamed = planned[side].map_or(&[][..], |it| &it.renamed);
            let new_name = |name: &String| renamed.iter().find(|(old, _)| old == name).map(|it| it.1.into());
            Vec::from_iter(self.columns[side].iter().map(|it| new_name(it).unwrap_or_else(|| it.clone())))
        });
        self.flaw_between(child?, parent, &columns)
    }

    fn flaw_between(
        &self,
        child: &Indexes,
        parent: Option<&Indexes>,
        [own, theirs]: &[Vec<String>; 2],
    ) -> Option<Flaw> {
        if !child.has_index_on(own) || parent.is_some_and(|it| !it.has_index_on(theirs)) {
            return Some(Flaw::Index);
        }
        let are_alike = parent.is_none_or(|it| child.are_like(own, it, theirs));
        (!are_alike || (self.actions & SETS_NULL != 0 && !child.are_nullable(own))).then_some(Flaw::Columns)
    }

    fn refusal(&self, flaw: Flaw) -> ClientError {
        let (name, [child, parent]) = (&self.name, &self.tables);
        let what = if flaw == Flaw::Index { "lack an index" } else { "not fit its columns" };
        ClientError::unrepeatable(&format!(
            "the foreign key {name} from {child} to {parent} would {what}; drop that key first"
        ))
    }
}

/// Whether InnoDB's list may have `table` under the name `listed`.
pub fn is_listed_as(table: &str, listed: &str) -> bool {
    listed == table || (listed.len() >= LISTED_LENGTH && table.starts_with(listed))
}

/// The definition of the table that InnoDB lists under `name`, if there is one.
pub fn stored(name: &str) -> Option<Indexes> {
    all_stored(name).into_iter().next()
}

/// Those of all tables that InnoDB lists under `name`.
fn all_stored(name: &str) -> Vec<Indexes> {
    files_of(name).filter_map(|file| Indexes::parse(&file)).collect()
}

fn files_of(name: &str) -> impl Iterator<Item = Vec<u8>> {
    let paths: Vec<PathBuf> = if name.len() < LISTED_LENGTH {
        vec![format!("{name}.frm").into()]
    } else {
        listed_as(name).collect()
    };
    paths.into_iter().filter_map(definitions::read)
}

/// The definitions' files of the tables whose names InnoDB's list cuts to `name`.
fn listed_as(name: &str) -> impl Iterator<Item = PathBuf> {
    let files = Path::new(name)
        .parent()
        .and_then(|folder| definitions::noted(std::fs::read_dir(folder)))
        .into_iter()
        .flatten();
    files
        .filter_map(|it| Some(definitions::noted(it)?.path()))
        .filter(move |it| innodb_name(it).starts_with(name) && it.extension() == Some("frm".as_ref()))
}

/// The keys that meet `condition`. This opens no table.
pub fn read(catalog: Catalog, condition: String) -> Result<Vec<Key>, ClientError> {
    let list = move |sql: &mut Sql| {
        let source = format!("FROM information_schema.INNODB_SYS_FOREIGN WHERE {condition}");
        let keys = sql.cells(&format!("SELECT ID, FOR_NAME, REF_NAME, TYPE {source}"))?;
        let columns = "SELECT ID, FOR_COL_NAME, REF_COL_NAME FROM information_schema.INNODB_SYS_FOREIGN_COLS";
        let columns =
            if keys.is_empty() { Vec::new() } else { sql.cells(&format!("{columns} ORDER BY POS"))? };
        Ok((keys, columns))
    };
    let unreadable =
        || ClientError::new(client_error::UNAVAILABLE, "Synod cannot read the foreign keys; try again");
    let (keys, columns) = catalog.look(list).ok_or_else(unreadable)?;
    // All writes wait for this after a schema change, so no key may search the whole list.
    let (mut columns_of, mut counts) = (HashMap::<_, [Vec<_>; 2]>::new(), HashMap::<_, usize>::new());
    for [id, own, theirs] in columns.as_chunks().0 {
        let both = columns_of.entry(id).or_default();
        both[0].push(own.to_lowercase());
        both[1].push(theirs.to_lowercase());
    }
    keys.iter().step_by(4).for_each(|id| *counts.entry(id).or_default() += 1);
    let key = |[id, child, parent, actions]: &[String; 4]| Key {
        name: id.split_once('/').map_or(&**id, |(_, name)| name).into(),
        tables: [child.clone(), parent.clone()],
        columns: columns_of.get(id).cloned().unwrap_or_default(),
        actions: actions.parse().unwrap_or_default(),
        has_namesake: id.len() >= LISTED_LENGTH && counts[id] > 1,
    };
    Ok(keys.as_chunks().0.iter().map(key).collect())
}

/// The keys from and to a table. The server has spelled out any quote in its name.
fn keys_of(catalog: Catalog, table: &str) -> Result<Vec<Key>, ClientError> {
    read(catalog, format!("BINARY LEFT('{table}', {LISTED_LENGTH}) IN (FOR_NAME, REF_NAME)"))
}

/// Judges the keys that refer to `name`, which a table with this definition is about to get. A table that it replaces takes its
/// own keys along, and InnoDB judges those that the statement adds.
pub fn check_new_parent(catalog: Catalog, name: &str, definition: &[u8]) -> Result<(), ClientError> {
    let Some(indexes) = Indexes::parse(definition) else { return Ok(()) };
    let planned = Planned { name, indexes: &indexes, renamed: Vec::new() };
    let keys = keys_of(catalog, name)?;
    // The list does not say whether such a key is this table's own, or that of a child whose name begins alike.
    let own_file = PathBuf::from(format!("{name}.frm"));
    let is_in_doubt = |key: &Key| {
        let [child, parent] = &key.tables;
        child == parent && child.len() >= LISTED_LENGTH && listed_as(child).any(|it| it != own_file)
    };
    if keys.iter().any(is_in_doubt) {
        return Err(ClientError::unrepeatable(
            "the name is too long to be told from that of a table with a foreign key; use a shorter one",
        ));
    }
    let mut children = keys.iter().filter(|key| !key.is_of(0, name));
    children.try_for_each(|key| key.flaw(Some(&planned)).map_or(Ok(()), |flaw| Err(key.refusal(flaw))))
}

/// InnoDB is about to give a table another name. Its own keys and those of its children go along.
///
/// An `ALTER TABLE` has done the rest of its work by then, so replicas run it too. Those of an earlier build must get the same error.
pub fn check_renaming(catalog: Catalog, [from, to]: [&Path; 2]) -> Result<(), ClientError> {
    // A partition that becomes a table has its former table's definition.
    let from = innodb_name(from);
    let check = || {
        let file =
            definitions::read(format!("{}.frm", from.split_once("#P#").map_or(&*from, |(table, _)| table)));
        file.map_or(Ok(()), |definition| check_new_parent(catalog, &innodb_name(to), &definition))
    };
    definitions::if_all_are_read(check)
        .flatten()
        .map_err(|refusal| ClientError { code: CANNOT_RENAME, ..refusal })
}

/// Judges the keys from and to the table that a statement is about to make or alter.
pub fn check_table(catalog: Catalog, table: &NewTable) -> Result<(), ClientError> {
    let Some(indexes) = Indexes::parse(&table.definition) else { return Ok(()) };
    // InnoDB crashes if it cascades into such an index of a table that the server has not opened.
    let virtual_key = ClientError::new(
        client_error::NOT_SUPPORTED,
        "a cascade into an index on a virtual column, or a hashed UNIQUE key, can crash the server; \
         make the column STORED, use an ordinary key, or do without the cascade",
    );
    let name = innodb_name(table.original.as_ref().unwrap_or(&table.path));
    let keys = if table.original.is_some() { keys_of(catalog, &name)? } else { Vec::new() };
    let cascades = |key: &Key| key.is_of(0, &name) && key.actions & CASCADES != 0;
    let is_kept =
        |key: &&Key| !table.dropped_keys.iter().any(|it| it.to_lowercase() == key.name.to_lowercase());
    // A statement that has run once would not open the tables of a new way to one that an earlier build has left.
    if table.cascades > keys.iter().filter(is_kept).filter(|key| cascades(key)).count()
        && (indexes.has_virtual_key() || Ways::read(catalog)?.lead_from(&name))
    {
        return Err(virtual_key);
    }
    if table.original.is_none() {
        return check_new_parent(catalog, &name, &table.definition);
    }
    // A table that has both from an earlier build may still be altered.
    let had_both = keys.iter().any(cascades) && stored(&name).is_some_and(|it| it.has_virtual_key());
    let gains_virtual_key = indexes.has_virtual_key() && !had_both;
    if table.gains_cascade && gains_virtual_key {
        return Err(virtual_key);
    }
    let former = table.former_names.iter().map(|it| it.to_lowercase());
    let planned = Planned { name: &name, indexes: &indexes, renamed: former.zip(indexes.names()).collect() };
    let drops_keys = !table.dropped_keys.is_empty() && (!table.is_made_anew || names_dropped_keys(table));
    for key in &keys {
        // InnoDB loads the keys again after a copy, or after a failed one, and forgets the rest after one that does not fit.
        match key.flaw(None) {
            Some(_) if drops_keys && !table.is_made_anew && table.is_instant => continue,
            Some(flaw) => return Err(key.refusal(flaw)),
            None => {}
        }
        let is_named = |it: &String| it.to_lowercase() == key.name.to_lowercase();
        if drops_keys && key.is_of(0, &name) && table.dropped_keys.iter().any(is_named) {
            continue;
        }
        if let Some(flaw) = key.flaw(Some(&planned)) {
            let refusal = key.refusal(flaw);
            return Err(if flaw == Flaw::Index {
                ClientError { code: INDEX_IS_NEEDED, ..refusal }
            } else {
                refusal
            });
        }
        if gains_virtual_key && cascades(key) {
            return Err(virtual_key);
        }
    }
    Ok(())
}

/// For a copy, InnoDB looks in the statement's text for the keys to drop. It does not know `DROP CONSTRAINT`, and takes out each
/// comment, even one that the server runs.
fn names_dropped_keys(table: &NewTable) -> bool {
    let text = &table.statement;
    let has = |text: &[u8], marks: &[u8]| text.windows(marks.len()).any(|it| it == marks);
    let place = |word: &[u8]| word.as_ptr().addr() - text.as_ptr().addr();
    let words = Vec::from_iter(tokens(text).filter(|it| !is_listed("if exists", it)));
    let is_plain_drop = |it: &&[&[u8]]| {
        let mut clause = text[place(it[0])..place(it[3])].split(u8::is_ascii_whitespace);
        is_listed("drop", it[0])
            && is_listed("foreign", it[1])
            && clause.all(|word| word.iter().all(u8::is_ascii_alphabetic))
    };
    let names =
        Vec::from_iter(words.windows(4).filter(is_plain_drop).map(|it| crate::schema::home::unquoted(it[3])));
    let is_named = |key: &String| names.iter().any(|it| it.eq_ignore_ascii_case(key.as_bytes()));
    !has(text, b"/*!") && !has(text, b"/*M!") && table.dropped_keys.iter().all(is_named)
}

/// Refuses a `TRUNCATE`, an `OPTIMIZE` or a `REPAIR` of a table that has an unfit key already. No statement that comes before its
/// turn can make one.
pub fn check_rebuild(catalog: Catalog, thread: &Thread, tables: &[[&[u8]; 2]]) -> Result<(), ClientError> {
    // After a truncated table, the server names its parents.
    let count = if thread.is_rebuilding_tables() { usize::MAX } else { thread.is_truncating_table().into() };
    for &table in tables.iter().take(count) {
        for key in keys_of(catalog, &wsrep::file_name(table))? {
            if let Some(flaw) = definitions::if_all_are_read(|| key.flaw(None))? {
                return Err(key.refusal(flaw));
            }
        }
    }
    Ok(())
}

/// Has `run` run a change's `events`, and returns the errors. If a key stops what the primary has done, as an unfit one in an
/// earlier build's log can, it runs them again without those checks. The digest then shows whether the definitions are the same.
pub fn run_as_primary_did(
    events: &[u8],
    ending: Option<Ending>,
    run: impl Fn(&[u8]) -> Vec<u32>,
) -> Vec<u32> {
    let errors = run(events);
    let has_primary_succeeded = ending.is_some_and(|it| it.error == 0 && it.digest.is_some());
    if !has_primary_succeeded || !errors.iter().any(|error| OBJECTIONS.contains(error)) {
        return errors;
    }
    tracing::info!(
        "a schema change has met errors {errors:?} here, and is run again without foreign_key_checks"
    );
    without_foreign_key_checks(events).map_or(errors, |events| run(&events))
}
