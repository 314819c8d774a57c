//! Refuses the changes of rows that could stop a replica, crash a member or make members differ, in a table that only an earlier build could make.
//!
//! All else goes on: reads, dumps, the other changes of the same table, and the `ALTER TABLE` that mends it.
//!
//! Two kinds of cascade would take a row out of a `FULLTEXT` index. They are found in the same way, and refused in any table.
//! So is a cascade through a table without a primary key. The changes that give such an index a new document [take turns](crate::commit::fulltext_turns).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use synod_mariadb_server::{Definition, Indexes};
use synod_types::Position;
use wsrep::{ChangingRow, Thread};

use crate::catalog::Catalog;
use crate::client_error::{self, ClientError};
use crate::commit::fulltext_turns;
use crate::commit::victims::Victims;
use crate::rules::definitions;
use crate::rules::foreign_keys::{self, Key, is_listed_as, stored};
use crate::rules::keyless::{SearchLimit, is_keyless};
use crate::rules::table_rules::may_vary_by_default;

// The server's errors for a row that has children, and for one that has no parent.
const HAS_CHILDREN: u32 = 1451;
const HAS_NO_PARENT: u32 = 1452;

// The bits of a key's `TYPE`.
const DELETES: u8 = 1;
const CLEARS_ON_DELETE: u8 = 2;
const CASCADES_UPDATE: u8 = 4;
const CLEARS_ON_UPDATE: u8 = 8;
const FOLLOWS_UPDATE: u8 = CASCADES_UPDATE | CLEARS_ON_UPDATE;

/// A row that would be refused waits this long for a schema change to end.
const SCHEMA_CHANGE_WAIT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);

/// A use of a table that meets a harmful foreign key. Whether InnoDB enforces an unfit one depends on the member's past.
#[derive(Clone, PartialEq)]
struct Danger {
    /// As InnoDB lists it.
    table: String,
    use_: Use,
    /// The place of that key among all.
    key: usize,
    when: When,
}

/// When such a use does its harm.
#[derive(Clone, Copy, PartialEq)]
enum When {
    Always,
    /// If it turns out to have removed a document other than its row's own.
    RemovingDocuments,
    /// If its transaction has added a document.
    AfterNewDocuments,
    /// If another transaction has a new document. It gives a child one, so it is not refused but waits.
    OutOfTurn,
}

#[derive(Clone, PartialEq)]
enum Use {
    Deleting,
    /// Changing one of these columns.
    Updating(Vec<String>),
    /// Giving a row a parent by these columns, or moving its entry in their index.
    Referring(Vec<String>),
}

/// The same for any flaw, with the places of the columns.
enum Rule {
    Inserting,
    Deleting,
    Writing,
    Updating(Vec<usize>),
    Referring { key: Vec<usize>, index: Vec<usize> },
}

impl Rule {
    fn covers(&self, row: &ChangingRow) -> bool {
        let changes = |columns: &[usize]| columns.iter().any(|&it| row.changes(it));
        match self {
            Self::Inserting => row.is_new(),
            Self::Deleting => !row.remains(),
            Self::Writing => row.remains(),
            Self::Updating(columns) => !row.is_new() && row.remains() && changes(columns),
            Self::Referring { key, index } => {
                key.iter().all(|&it| row.gets_value(it)) && (row.is_new() || changes(index))
            }
        }
    }
}

struct Ban {
    rule: Rule,
    when: When,
    /// Whether the table has a `FULLTEXT` index itself.
    has_documents: bool,
    /// Replicas skip the checks that the session has skipped.
    is_for_foreign_key: bool,
    refusal: ClientError,
}

impl Ban {
    fn forbids(&self, row: &ChangingRow) -> bool {
        let is_due = || match self.when {
            When::Always => true,
            When::RemovingDocuments => {
                row.removed_documents > Some(usize::from(self.has_documents && !row.remains()))
            }
            When::AfterNewDocuments => row.removed_documents.is_none() && row.follows_new_documents(),
            When::OutOfTurn => false,
        };
        (row.checks_foreign_keys || !self.is_for_foreign_key) && self.rule.covers(row) && is_due()
    }
}

#[derive(Default)]
struct TableRules {
    bans: Vec<Ban>,
    /// The changes for which InnoDB may number a new document, in this table or at the end of a cascade.
    new_documents: Vec<Rule>,
    /// Is set if the table has no primary key.
    search_limit: Option<SearchLimit>,
}

impl TableRules {
    /// Returns whether the row needs the [turn](crate::commit::fulltext_turns).
    fn judge(&self, catalog: Catalog, thread: &Thread, row: &ChangingRow) -> Result<bool, ClientError> {
        if let Some(limit) = &self.search_limit {
            limit.check(catalog, thread, row)?;
        }
        match self.bans.iter().find(|it| it.forbids(row)) {
            Some(ban) => Err(ban.refusal.clone()),
            None => Ok(self.new_documents.iter().any(|it| it.covers(row))),
        }
    }
}

/// What holds until the schema changes.
struct Known {
    version: (Position, bool),
    keys: Vec<Key>,
    dangers: Vec<Danger>,
    /// For each table that has been written.
    tables: BTreeMap<Vec<u8>, TableRules>,
}

static KNOWN: RwLock<Option<Known>> = RwLock::new(None);

/// A session is about to have InnoDB change `row`.
///
/// A schema change alters InnoDB's list and the definitions one after the other, and a sound key can look unfit in between.
/// So a refusal counts only if no change was under way.
pub fn check(
    catalog: Catalog,
    victims: &Victims,
    thread: &Thread,
    row: &ChangingRow,
) -> Result<(), ClientError> {
    let mut deadline = None;
    loop {
        let version @ (_, has_ended) = catalog.version();
        let verdict = check_as_known(catalog, thread, row, !has_ended && is_new_use(thread, row));
        if verdict.is_ok() || (has_ended && version == catalog.version()) {
            return if verdict? { fulltext_turns::take(catalog, victims, thread) } else { Ok(()) };
        }
        if thread.is_interrupted()
            || Instant::now() > *deadline.get_or_insert_with(|| Instant::now() + SCHEMA_CHANGE_WAIT)
        {
            return Err(ClientError::new(
                client_error::TIMED_OUT,
                "this row cannot be judged during a schema change; try again",
            ));
        }
        crate::runners::alight();
        std::thread::sleep(POLL);
    }
}

/// Whether the thread's last call was for another statement or another table. A running schema change may have altered this one
/// since, but not while a statement uses it.
fn is_new_use(thread: &Thread, row: &ChangingRow) -> bool {
    thread_local!(static LAST: RefCell<(u64, Vec<u8>)> = RefCell::default());
    let this = (thread.statement(), row.table.to_vec());
    LAST.replace(this.clone()) != this
}

/// Nothing is kept that rests on a failed read, and no row passes meanwhile.
fn check_as_known(
    catalog: Catalog,
    thread: &Thread,
    row: &ChangingRow,
    reads_table_again: bool,
) -> Result<bool, ClientError> {
    let is_current = |it: &Known| it.version == catalog.version();
    if !reads_table_again
        && let Some(rules) =
            KNOWN.read().as_ref().filter(|it| is_current(it)).and_then(|it| it.tables.get(row.table))
    {
        return rules.judge(catalog, thread, row);
    }
    let mut kept = KNOWN.write();
    let known = kept.take().filter(is_current).map_or_else(|| Known::read(catalog), Ok)?;
    let known = kept.insert(known);
    let rules = definitions::if_all_are_read(|| known.rules_for(row.table))?;
    known.tables.entry(row.table.into()).insert_entry(rules).get().judge(catalog, thread, row)
}

impl Known {
    fn read(catalog: Catalog) -> Result<Self, ClientError> {
        let version = catalog.version();
        let keys = foreign_keys::read(catalog, "TRUE".into())?;
        let dangers = definitions::if_all_are_read(|| dangers(&keys))?;
        Ok(Self { version, dangers, keys, tables: BTreeMap::new() })
    }

    fn rules_for(&self, table: &[u8]) -> TableRules {
        let mut names = table.split(|&byte| byte == 0);
        let names = [(); 2].map(|()| names.next().unwrap_or_default());
        let path = wsrep::file_name(names);
        let file = definitions::read(format!("{path}.frm")).unwrap_or_default();
        let Some((definition, indexes)) = Definition::parse(&file).zip(Indexes::parse(&file)) else {
            return TableRules::default();
        };
        let (mut bans, mut new_documents) = (Vec::new(), Vec::new());
        let mut ban = |rule, when, code, why: &str| {
            let is_for_foreign_key = code != client_error::NOT_SUPPORTED;
            let refusal = match when {
                When::Always => ClientError { code, ..ClientError::unrepeatable(why) },
                _ => ClientError::new(client_error::NOT_SUPPORTED, why),
            };
            bans.push(Ban {
                rule,
                when,
                has_documents: definition.has_fulltext_key,
                is_for_foreign_key,
                refusal,
            });
        };
        if definition.has_period_key && !definition.partitioning.is_empty() {
            let why = "replicas would misjudge this table's key WITHOUT OVERLAPS; use ALTER TABLE ... REMOVE PARTITIONING";
            ban(Rule::Writing, When::Always, client_error::NOT_SUPPORTED, why);
        }
        if may_vary_by_default(&definition)
            && indexes.keys_on_virtual_columns().any(|(_, is_unique)| is_unique)
        {
            let why = "DEFAULT() in a virtual column may not be constant, so replicas could find other duplicates; drop its UNIQUE key first";
            ban(Rule::Writing, When::Always, client_error::NOT_SUPPORTED, why);
        }
        // An ordinary deletion is an update here.
        let is_versioned = definition.versioning.is_some();
        if is_versioned && definition.has_fulltext_key {
            let why = "deleting history can crash the replicas while the table has a FULLTEXT index; drop that index first";
            ban(Rule::Deleting, When::Always, client_error::NOT_SUPPORTED, why);
        }
        if definition.has_fulltext_key {
            // A row whose primary key changes may get a new document too. An earlier build's table may get one at any change.
            let columns =
                indexes.texts().map(|(place, _)| place).chain(indexes.ordered_keys().take(1).flatten());
            let is_plain = !is_versioned && !definition.has_document_id;
            new_documents.extend([
                Rule::Inserting,
                if is_plain { Rule::Updating(columns.collect()) } else { Rule::Writing },
            ]);
        }
        for danger in self.dangers.iter().filter(|it| is_listed_as(&path, &it.table)) {
            if danger.when == When::OutOfTurn {
                new_documents.push(match &danger.use_ {
                    Use::Updating(columns) => Rule::Updating(indexes.places(columns)),
                    _ if is_versioned => Rule::Writing,
                    _ => Rule::Deleting,
                });
                continue;
            }
            let key @ Key { name, tables: [child, _], .. } = &self.keys[danger.key];
            let why = if danger.when == When::RemovingDocuments {
                format!(
                    "SET NULL would take a row of {child} out of its FULLTEXT indexes; first clear the columns of {name} with an UPDATE"
                )
            } else if danger.when == When::AfterNewDocuments {
                format!(
                    "the FULLTEXT index of {child} could lose a row whose primary key {name} changes; do this before the transaction writes any indexed text, or in one of its own"
                )
            } else if key.is_unfit() {
                format!("the foreign key {name} of {child} does not fit its parent; drop that key first")
            } else if key.clears_text() {
                format!(
                    "two foreign keys that change the indexed text of {child} can crash the server; drop {name} first"
                )
            } else if key.cascades_out_of_order(&self.keys) {
                format!(
                    "each member would follow {name} through {child} in another order; give that table a primary key"
                )
            } else if key.cascades_into_history() {
                format!(
                    "a cascade would give {child} another history on each member; drop {name} and its other cascading keys in one ALTER TABLE"
                )
            } else {
                format!(
                    "a cascade into an index on a virtual column of {child} can crash the server; drop that index first"
                )
            };
            match &danger.use_ {
                Use::Deleting if is_versioned => {
                    ban(
                        Rule::Updating((0..indexes.names().count()).collect()),
                        danger.when,
                        HAS_CHILDREN,
                        &why,
                    );
                }
                Use::Deleting => ban(Rule::Deleting, danger.when, HAS_CHILDREN, &why),
                Use::Updating(columns) => {
                    ban(Rule::Updating(indexes.places(columns)), danger.when, HAS_CHILDREN, &why)
                }
                Use::Referring(columns) => {
                    let (key, index) =
                        (indexes.places(columns), indexes.places(&indexes.indexed_with(columns)));
                    ban(Rule::Referring { key, index }, danger.when, HAS_NO_PARENT, &why);
                }
            }
        }
        let search_limit = is_keyless(&definition, &indexes).then(|| SearchLimit::new(names));
        TableRules { bans, new_documents, search_limit }
    }
}

/// The uses that meet such a key, at once or at the end of a cascade.
fn dangers(keys: &[Key]) -> Vec<Danger> {
    let mut found = Vec::new();
    for (key, Key { tables: [child, parent], columns: [own, theirs], .. }) in
        keys.iter().enumerate().filter(|(_, it)| it.is_unfit())
    {
        let uses = [
            (child, Use::Referring(own.clone())),
            (parent, Use::Deleting),
            (parent, Use::Updating(theirs.clone())),
        ];
        found.extend(uses.map(|(table, use_)| Danger {
            table: table.clone(),
            use_,
            key,
            when: When::Always,
        }));
    }
    for (key, overflowing) in keys.iter().enumerate().filter(|(_, it)| it.may_overflow_virtual_key()) {
        let use_ = Use::Updating(overflowing.columns[1].clone());
        found.push(Danger { table: overflowing.tables[1].clone(), use_, key, when: When::Always });
    }
    let varies = |key: &Key| key.cascades_into_history() || key.cascades_out_of_order(keys);
    for (key, varying) in keys.iter().enumerate().filter(|(_, it)| varies(it)) {
        let uses = [
            (DELETES | CLEARS_ON_DELETE, Use::Deleting),
            (FOLLOWS_UPDATE, Use::Updating(varying.columns[1].clone())),
        ];
        let uses = uses.into_iter().filter(|(actions, _)| varying.actions & actions != 0);
        found.extend(uses.map(|(_, use_)| Danger {
            table: varying.tables[1].clone(),
            use_,
            key,
            when: When::Always,
        }));
    }
    for (key, it) in keys.iter().enumerate() {
        let (updating, clears) = (Use::Updating(it.columns[1].clone()), it.clears_text());
        // If a second key can remove the same document, the server would crash before the change could be undone.
        let is_alike = |other: &&Key| other.tables[0] == it.tables[0] && other.cascades_into_text();
        let clearing = if clears && keys.iter().filter(is_alike).count() > 1 {
            When::Always
        } else {
            When::RemovingDocuments
        };
        let uses = [
            (clears, CLEARS_ON_DELETE, Use::Deleting, clearing),
            (clears, CLEARS_ON_UPDATE, updating.clone(), clearing),
            (it.moves_text(), CASCADES_UPDATE, updating.clone(), When::AfterNewDocuments),
            (it.cascades_into_text(), CASCADES_UPDATE, updating, When::OutOfTurn),
        ];
        let uses = uses.into_iter().filter(|&(harms, action, ..)| harms && it.actions & action != 0);
        found.extend(uses.map(|(_, _, use_, when)| Danger { table: it.tables[1].clone(), use_, key, when }));
    }
    let mut next = 0;
    while let Some(danger) = found.get(next).cloned() {
        next += 1;
        let columns = match &danger.use_ {
            Use::Deleting => Vec::new(),
            Use::Updating(columns) => columns.clone(),
            Use::Referring(columns) => {
                stored(&danger.table).map_or(Vec::new(), |it| it.indexed_with(columns))
            }
        };
        for key in keys.iter().filter(|it| it.tables[0] == danger.table) {
            let does = |action: u8| key.actions & action != 0;
            let meets = key.columns[0].iter().any(|it| columns.contains(it));
            let on_delete =
                (does(DELETES) && danger.use_ == Use::Deleting) || (does(CLEARS_ON_DELETE) && meets);
            let on_update = (does(FOLLOWS_UPDATE) && meets).then(|| Use::Updating(key.columns[1].clone()));
            for use_ in on_delete.then_some(Use::Deleting).into_iter().chain(on_update) {
                let earlier =
                    Danger { table: key.tables[1].clone(), use_, key: danger.key, when: danger.when };
                if !found.contains(&earlier) {
                    found.push(earlier);
                }
            }
        }
    }
    found
}
