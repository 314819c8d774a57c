//! Keeps rows in `FULLTEXT` indexes, and mends what a crash has done to those before anything is applied.
//!
//! InnoDB numbers a table's documents, and hides those whose numbers are in a list of deleted ones. A crash spoils that in three ways:
//!
//! - It commits the list before the rows. When such a transaction is applied again, InnoDB stops at the first number that is in
//!   the list already, and never adds the new documents. So those numbers are [left out](wsrep::skip_deleted_documents).
//! - It goes on from the highest number that it has saved or that a row has. A new row then gets the number of a deleted one, and
//!   is hidden. So the counter is [raised](wsrep::number_documents_above). Should it not be found in some build of the server, the
//!   list is emptied instead, which takes long.
//! - It keeps the newest documents only in memory, and reads them again at the table's first search or write. If another such
//!   index is added before that, it takes them for saved. So each table is searched once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use synod_mariadb_server::{Definition, Indexes};
use synod_types::Position;
use wsrep::{ChangingRow, Server, Sql, SqlError, Thread};

use crate::catalog::Catalog;
use crate::client_error::{self, ClientError};
use crate::process::Process;
use crate::rules::definitions;

/// Each table's number in InnoDB, its name there and in SQL, and which partition it is if any. InnoDB's name for a partition ends
/// in `#P#name`, and for a subpartition in `#SP#name`. A name like that of a device, such as `con`, has `@@@` after it.
const TABLES: &str = "SELECT TABLE_ID, NAME,
        CONCAT_WS('.', $(SUBSTRING_INDEX(NAME, '/', 1)$), $(SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '/', -1), '#', 1)$)),
        IF(LOCATE('#', NAME), CONCAT('PARTITION (', $(SUBSTRING_INDEX(NAME, '#', -1)$), ')'), '')
    FROM (SELECT DISTINCT TABLE_ID FROM information_schema.INNODB_SYS_INDEXES WHERE TYPE & 32) i
    JOIN information_schema.INNODB_SYS_TABLES USING (TABLE_ID) WHERE NAME NOT LIKE '%/#sql%'";

/// Each column of such an index, after the numbers of its table and of that index.
const COLUMNS: &str = "SELECT TABLE_ID, INDEX_ID, CONCAT('`', REPLACE(f.NAME, '`', '``'), '`')
    FROM information_schema.INNODB_SYS_INDEXES JOIN information_schema.INNODB_SYS_FIELDS f USING (INDEX_ID) WHERE TYPE & 32";

/// The server's `ER_FT_MATCHING_KEY_NOT_FOUND`.
const NO_SUCH_INDEX: u32 = 1191;

/// Whether a write set names a table that has such an index, or one whose definition cannot be read. No schema change may
/// lie between the rows and the write set.
pub fn are_changed_by(catalog: Catalog, events: &[u8]) -> bool {
    /// The answers by database and table, and the last schema change before they were read.
    type Known = (BTreeMap<Vec<u8>, BTreeMap<Vec<u8>, bool>>, Position);
    thread_local!(static KNOWN: RefCell<Known> = RefCell::default());
    KNOWN.with_borrow_mut(|(known, last_change)| {
        if std::mem::replace(last_change, catalog.last_change()) != *last_change {
            known.clear();
        }
        synod_mariadb_record::tables(events).any(|names @ [database, table]| {
            known.get(database).and_then(|tables| tables.get(table)).copied().unwrap_or_else(|| {
                let file = std::fs::read(wsrep::file_name(names) + ".frm").unwrap_or_default();
                let has_index = Definition::parse(&file).is_none_or(|it| it.has_fulltext_key);
                known.entry(database.into()).or_default().insert(table.into(), has_index);
                has_index
            })
        })
    })
}

/// The bytes of an updated row's old record that InnoDB is to see as zeros.
///
/// A commit looks each new document up by its number, and misses it if the row had a higher primary key under the same number.
/// InnoDB gives a row a new number only if it sees its text change. So a row whose key changes is shown to have had no text.
pub fn to_hide(
    catalog: Catalog,
    process: &Process,
    thread: &Thread,
    row: &ChangingRow,
) -> Result<Vec<Range<usize>>, ClientError> {
    type Known = (BTreeMap<Vec<u8>, Option<Indexes>>, (Position, bool));
    thread_local!(static KNOWN: RefCell<Known> = RefCell::default());
    KNOWN.with_borrow_mut(|(known, known_version)| {
        let version @ (_, has_ended) = catalog.version();
        if std::mem::replace(known_version, version) != version || !has_ended {
            known.clear();
        }
        if !known.contains_key(row.table) {
            let indexes = definitions::if_all_are_read(|| numbered_by_innodb(row.table));
            if indexes.is_err() && !thread.is_replicated() {
                // A refusal would say that this member's rows differ from the log's.
                process
                    .restart("it cannot read the definition of a table that it must change; check its disk");
            }
            known.insert(row.table.into(), indexes?);
        }
        let Some(indexes) = &known[row.table] else { return Ok(Vec::new()) };
        let changes = |key: &Vec<usize>| key.iter().any(|&place| row.changes(place));
        if !indexes.ordered_keys().next().is_some_and(|primary| changes(&primary))
            || indexes.texts().any(|(place, _)| row.changes(place))
        {
            return Ok(Vec::new());
        }
        // InnoDB takes a write set's keys from both records. Those of the new one stand for the old one's that do not change.
        let is_in_changed_key =
            |place| indexes.ordered_keys().any(|key| key.contains(&place) && changes(&key));
        if thread.is_replicated() && indexes.texts().any(|(place, _)| is_in_changed_key(place)) {
            return Err(ClientError::new(
                client_error::NOT_SUPPORTED,
                "the FULLTEXT index could lose this row, since its text is also in a key that changes; \
                 change the primary key before the transaction writes any indexed text, or in one of its own",
            ));
        }
        Ok(indexes.texts().map(|(_, bytes)| bytes).collect())
    })
}

/// The indexes of a table that has documents. An earlier build's is left alone if it has history, or numbers them itself.
fn numbered_by_innodb(table: &[u8]) -> Option<Indexes> {
    let mut names = table.split(|&byte| byte == 0);
    let file = definitions::read(wsrep::file_name([names.next()?, names.next()?]) + ".frm")?;
    Definition::parse(&file)
        .filter(|it| it.has_fulltext_key && !it.has_document_id && it.versioning.is_none())?;
    Indexes::parse(&file)
}

/// A table that has lost its last index keeps its list, which no start can read. So its next index comes with a new table,
/// as its first did.
pub fn before_change(original: &Path, definition: &[u8]) {
    let has_index = |file: &[u8]| Definition::parse(file).is_some_and(|it| it.has_fulltext_key);
    if has_index(definition) && !std::fs::read(original.with_extension("frm")).is_ok_and(|it| has_index(&it))
    {
        wsrep::rebuild_in_place();
    }
}

pub fn mend(server: &Server, sql: &mut Sql) -> Result<(), SqlError> {
    sql.query("SET NAMES utf8mb4, sql_mode = ''")?;
    let quoted = TABLES
        .replace("$(", "CONCAT('`', REPLACE(CONVERT(CONVERT(BINARY REPLACE(")
        .replace("$)", ", '@@@', '') USING filename) USING utf8mb4), '`', '``'), '`')");
    let mut indexes = BTreeMap::<String, BTreeMap<String, Vec<String>>>::new();
    for [table, index, column] in sql.cells(COLUMNS)?.as_chunks().0 {
        indexes.entry(table.clone()).or_default().entry(index.clone()).or_default().push(column.clone());
    }
    let mut deleted = BTreeMap::new();
    for [number, path, name, partition] in sql.cells(&quoted)?.as_chunks().0 {
        let indexes = indexes.remove(number).unwrap_or_default();
        let Ok(number) = number.parse() else { continue };
        // A table that cannot be read is the scrub's to find.
        let listed = deleted.entry(number).or_default();
        if let Err(error) = mend_table(server, sql, number, [path, name, partition], listed) {
            tracing::warn!("cannot check the FULLTEXT indexes of {name}: {error}");
        }
        sql.query("SET GLOBAL innodb_ft_aux_table = NULL")?;
        let search = |columns: &Vec<String>| {
            let columns = columns.join(", ");
            sql.query(&format!(
                "SELECT 1 FROM {name} {partition} WHERE MATCH ({columns}) AGAINST ('synodsynod') LIMIT 1"
            ))
        };
        // One search does for all of the table's indexes, but one that is `IGNORED` cannot be searched.
        let is_ignored =
            |found: &Result<_, SqlError>| found.as_ref().is_err_and(|it| it.code == NO_SUCH_INDEX);
        if let Some(Err(error)) = indexes.values().map(search).find(|it| !is_ignored(it)) {
            tracing::warn!("cannot search the FULLTEXT indexes of {name}: {error}");
        }
    }
    wsrep::skip_deleted_documents(deleted);
    Ok(())
}

/// Leaves the numbers that are in the table's list in `deleted`, sorted.
fn mend_table(
    server: &Server,
    sql: &mut Sql,
    number: u64,
    [path, name, partition]: [&String; 3],
    deleted: &mut Vec<u64>,
) -> Result<(), SqlError> {
    sql.query(&format!("SET GLOBAL innodb_ft_aux_table = '{path}'"))?;
    let list = sql.cells("SELECT DOC_ID FROM information_schema.INNODB_FT_DELETED")?;
    deleted.extend(list.iter().filter_map(|it| it.parse::<u64>().ok()));
    deleted.sort_unstable();
    let Some(&highest) = deleted.last() else { return Ok(()) };
    // This holds even if the server cannot open the table now.
    wsrep::number_documents_above(number, highest);
    sql.query(&format!("SELECT 1 FROM {name} {partition} LIMIT 1"))?;
    if wsrep::can_number_documents() {
        return Ok(());
    }
    tracing::info!("purging the FULLTEXT indexes of {name}, which may take long");
    let settings = "SELECT @@innodb_optimize_fulltext_only, @@innodb_ft_num_word_optimize";
    let set = |[only, words]: [&str; 2]| {
        format!(
            "SET GLOBAL innodb_optimize_fulltext_only = {only}, GLOBAL innodb_ft_num_word_optimize = {words}"
        )
    };
    let before = sql.cells(settings)?;
    sql.query(&set(["1", "10000"]))?;
    let purged = purge(server, sql, name);
    sql.query(&set([&before[0], &before[1]]))?;
    purged.map(|()| deleted.clear())
}

/// Each round goes through some of the words, and the last empties the list.
fn purge(server: &Server, sql: &mut Sql, name: &str) -> Result<(), SqlError> {
    while !sql.query("SELECT 1 FROM information_schema.INNODB_FT_DELETED LIMIT 1")?.is_empty() {
        if server.is_shutting_down() {
            // Nothing may be applied yet, and the next start goes on from here.
            wsrep::exit(0);
        }
        let answer = sql.cells(&format!("OPTIMIZE LOCAL TABLE {name}"))?;
        if answer.last().is_none_or(|it| it != "OK") {
            return Err(SqlError { code: 0, message: answer.join(" ") });
        }
    }
    Ok(())
}
