//! Mends what a crash has done to `FULLTEXT` indexes, before anything is applied.
//!
//! InnoDB numbers a table's documents, and hides those whose numbers are in a list of deleted ones. A crash spoils that in two ways:
//!
//! - It commits the list before the rows. When such a transaction is applied again, InnoDB stops at the first number that is in
//!   the list already, and never adds the new documents. So those numbers are [left out](wsrep::skip_deleted_documents).
//! - It goes on from the highest number that it has saved or that a row has. A new row then gets the number of a deleted one, and
//!   is hidden. So the counter is [raised](wsrep::number_documents_above). Should it not be found in some build of the server, the
//!   list is emptied instead, which takes long.

use std::collections::BTreeMap;

use wsrep::{Server, Sql, SqlError};

/// Each table's number in InnoDB, its name there and in SQL, which partition it is if any, and the columns of one of its
/// `FULLTEXT` indexes. InnoDB's name for a partition ends in `#P#name`, and for a subpartition in `#SP#name`.
const TABLES: &str = "SELECT t.TABLE_ID, t.NAME,
        CONCAT_WS('.', $(CONVERT(BINARY SUBSTRING_INDEX(t.NAME, '/', 1) USING filename)$),
            $(CONVERT(BINARY SUBSTRING_INDEX(SUBSTRING_INDEX(t.NAME, '/', -1), '#', 1) USING filename)$)),
        IF(LOCATE('#', t.NAME), CONCAT('PARTITION (', $(CONVERT(BINARY SUBSTRING_INDEX(t.NAME, '#', -1) USING filename)$), ')'), ''),
        (SELECT GROUP_CONCAT($(f.NAME$)) FROM information_schema.INNODB_SYS_FIELDS f WHERE f.INDEX_ID = i.INDEX_ID)
    FROM (SELECT TABLE_ID, MIN(INDEX_ID) AS INDEX_ID FROM information_schema.INNODB_SYS_INDEXES WHERE TYPE & 32 GROUP BY 1) i
    JOIN information_schema.INNODB_SYS_TABLES t USING (TABLE_ID) WHERE t.NAME NOT LIKE '%/#sql%'";

/// The number that InnoDB has saved, and the one after its unsaved documents. It will give the higher next, or one above that.
const NEXT_NUMBERS: &str = "SELECT
    (SELECT CAST(VALUE AS UNSIGNED) FROM information_schema.INNODB_FT_CONFIG WHERE `KEY` = 'synced_doc_id'),
    (SELECT IFNULL(MAX(DOC_ID), 0) + 1 FROM information_schema.INNODB_FT_INDEX_CACHE)";

pub fn mend(server: &Server, sql: &mut Sql) -> Result<(), SqlError> {
    sql.query("SET NAMES utf8mb4, sql_mode = '', group_concat_max_len = 65536")?;
    let quoted = TABLES
        .replace("$(", "CONCAT('`', REPLACE(CONVERT(")
        .replace("$)", " USING utf8mb4), '`', '``'), '`')");
    let mut deleted = BTreeMap::new();
    for [number, path, name, partition, columns] in sql.cells(&quoted)?.as_chunks().0 {
        let Ok(number) = number.parse() else { continue };
        // A table that cannot be read is the scrub's to find.
        match mend_table(server, sql, number, path, name, partition, columns) {
            Ok(documents) => drop(deleted.insert(number, documents)),
            Err(error) => tracing::warn!("cannot check the FULLTEXT indexes of {name}: {error}"),
        }
        sql.query("SET GLOBAL innodb_ft_aux_table = NULL")?;
    }
    wsrep::skip_deleted_documents(deleted);
    Ok(())
}

/// Returns the numbers that are left in the table's list, sorted.
fn mend_table(
    server: &Server,
    sql: &mut Sql,
    number: u64,
    path: &str,
    name: &str,
    partition: &str,
    columns: &str,
) -> Result<Vec<u64>, SqlError> {
    let numbers = |sql: &mut Sql, query: &str| {
        sql.cells(query).map(|cells| Vec::from_iter(cells.iter().filter_map(|it| it.parse::<u64>().ok())))
    };
    sql.query(&format!("SET GLOBAL innodb_ft_aux_table = '{path}'"))?;
    let mut deleted = numbers(sql, "SELECT DOC_ID FROM information_schema.INNODB_FT_DELETED")?;
    deleted.sort_unstable();
    let Some(&highest) = deleted.last() else { return Ok(deleted) };
    let part = format!("{name} {partition}");
    // At its first search, InnoDB reads the documents that it had not saved.
    sql.query(&format!(
        "SELECT 1 FROM {part} WHERE MATCH ({columns}) AGAINST ('synod_no_such_word') LIMIT 1"
    ))?;
    if let [saved, unsaved] = numbers(sql, NEXT_NUMBERS)?[..]
        && (saved.max(unsaved) > highest
            || wsrep::number_documents_above(sql, &part, number, saved, highest)?)
    {
        return Ok(deleted);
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
    purged.map(|()| Vec::new())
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
