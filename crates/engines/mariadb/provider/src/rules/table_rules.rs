//! Judges the table that a schema change is about to leave, as the server has parsed it.
//!
//! The statement is in the log by then. A refusal fails it before it has changed anything, so its result is void. A
//! replica that runs it without a result applies the same rules, and so comes to the same end.

use std::path::Path;
use std::time::Duration;

use synod_mariadb_server::{Definition, Indexes, Versioning, tokens};
use wsrep::{HarmOfDefaults, NewTable, Thread};

use crate::catalog::{Catalog, quoted};
use crate::client_error::{self, ClientError};
use crate::rules::expressions::{is_listed, is_repeatable};
use crate::rules::{definitions, keyless};

/// The bits of a foreign key's `TYPE` that stand for `CASCADE` and `SET NULL`.
const CASCADES: u8 = 15;

/// How long a rule may take to find that a table is empty. All writes wait meanwhile, but a busy machine must not fail a migration.
pub const EMPTY_WAIT: Duration = Duration::from_secs(1);

pub fn check(catalog: Catalog, table: &NewTable) -> Result<(), ClientError> {
    definitions::if_all_are_read(|| check_as_read(catalog, table))?
}

fn check_as_read(catalog: Catalog, table: &NewTable) -> Result<(), ClientError> {
    let Some(definition) = Definition::parse(&table.definition) else {
        return Err(ClientError::unrepeatable(
            "Synod cannot read the table's definition; try ALTER TABLE ... FORCE",
        ));
    };
    if definition.is_sequence && original_definition(table).is_some_and(|it| !it.is_sequence) {
        return Err(disguised_sequence());
    }
    keyless::check_table(catalog, table, &definition)?;
    // Sessions share an open table, whose default keeps a pointer to the variable of a session that may have ended.
    if definition.defaults.iter().any(|(_, default)| names_user_variable(default)) {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "a DEFAULT from a user variable can crash the server; name the variable in the INSERT or in a trigger",
        ));
    }
    if table.has_data_directory {
        return Err(ClientError::unrepeatable("DATA DIRECTORY names a folder of one member"));
    }
    // InnoDB takes no number below one that has committed, and transactions do not commit in the order of their inserts.
    if definition.has_document_id {
        return Err(ClientError::unrepeatable(
            "replicas would refuse an FTS_DOC_ID that commits after a higher one; rename that column, and InnoDB keeps its own",
        ));
    }
    if definition.has_hashed_key && !definition.partitioning.is_empty() {
        return Err(ClientError::unrepeatable(
            "the server checks a hashed UNIQUE key in only some of the partitions; use an ordinary key",
        ));
    }
    if definition.has_period_key && !definition.partitioning.is_empty() {
        return Err(ClientError::unrepeatable(
            "replicas would misjudge a key WITHOUT OVERLAPS in a partitioned table; do without the partitions",
        ));
    }
    // When a statement is run again, `open_table` writes through a link to the `TABLE` that it had the last time.
    if has_default_from_sequence(&definition) {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "a DEFAULT from a sequence can corrupt the server's memory; use AUTO_INCREMENT, or NEXTVAL() in the INSERT or in a trigger",
        ));
    }
    // The optimizer's stack for a range is one entry short.
    if Indexes::parse(&table.definition)
        .is_some_and(|it| it.most_parts() > synod_mariadb_audit::MOST_KEY_PARTS)
    {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "a search in an index of 32 columns, counting the primary key's, crashes the server; use fewer",
        ));
    }
    // InnoDB pads the stored prefix and the one that it looks for differently.
    if Indexes::parse(&table.definition)
        .is_some_and(|it| it.collations_of_cut_chars().any(wsrep::is_nopad_collation))
    {
        return Err(ClientError::unrepeatable(
            "an index on a prefix of a CHAR in a NOPAD collation misses rows; use VARCHAR, or index the whole column",
        ));
    }
    if may_vary_by_default(&definition)
        && Indexes::parse(&table.definition).is_some_and(|it| it.has_virtual_key())
    {
        return Err(ClientError::unrepeatable(
            "DEFAULT() in a virtual column may not be constant here, which would corrupt a key; write the value out, or make the column STORED",
        ));
    }
    crate::rules::foreign_keys::check_table(catalog, table)?;
    check_versioning(catalog, table, &definition)?;
    match unrepeatable_filling(table, &definition) {
        Some(why) if has_rows(catalog, table, EMPTY_WAIT) => Err(ClientError::unrepeatable(why)),
        _ => Ok(()),
    }
}

/// The server refuses a cached sequence only in the statements that are named for sequences.
pub fn disguised_sequence() -> ClientError {
    ClientError::unrepeatable("the table would be a sequence; use CREATE SEQUENCE")
}

/// A virtual column's constants are in the server's time zone, but an `ALTER TABLE` would fill its index in the session's.
pub fn check_time_zone(thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    // A column's `DEFAULT()` is a constant too. The present time is none.
    let is_of_constant = |call: &[&[u8]]| {
        call[0] == b"default" || (call[0] == b"unix_timestamp" && !b"`)".contains(&call[2][0]))
    };
    let reads_zone =
        |(_, text): &(usize, Vec<u8>)| Vec::from_iter(tokens(text)).windows(3).any(is_of_constant);
    if thread.is_altering_table()
        && !table.is_instant
        && Definition::parse(&table.definition).is_some_and(|it| it.virtual_columns.iter().any(reads_zone))
        && thread.overridden_variables().iter().any(|it| it == "time_zone")
    {
        return Err(ClientError::unrepeatable(
            "a virtual column's constant would be read in this time zone; first SET time_zone = DEFAULT",
        ));
    }
    Ok(())
}

/// Members fill a key in the server's time zone, and a replica of the binlog in that of the statement.
pub fn check_zone_of_keys(thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    let has_key = || {
        let (definition, indexes) = (Definition::parse(&table.definition), Indexes::parse(&table.definition));
        definition.zip(indexes).is_some_and(|(it, indexes)| indexes.has_key_by_zone(&it.virtual_columns))
    };
    if table.original.is_some() && !table.is_instant && thread.has_own_time_zone() && has_key() {
        return Err(ClientError::unrepeatable(
            "a replica of the binlog would fill a virtual column's key in this time zone; first SET time_zone = DEFAULT",
        ));
    }
    Ok(())
}

/// An `ALTER TABLE` that may fill a column works out the constants of each `IN` with its own date and modes, as earlier builds do.
/// It must not fill an index from those, since every other statement takes the server's.
pub fn check_lists(thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    if table.is_instant || !thread.may_fill_column() {
        return Ok(());
    }
    let has_own_mode = thread.overridden_variables().iter().any(|it| it == "sql_mode");
    let is_plain = |token: &&[u8]| {
        is_listed(", - null date timestamp", token) || matches!(token[0], b'\'' | b'.' | b'_' | b'0'..=b'9')
    };
    let may_vary = |(_, text): &(usize, Vec<u8>)| {
        let words = Vec::from_iter(tokens(text));
        (2..words.len()).filter(|&at| words[at - 2] == b"in" && words[at - 1] == b"(").any(|at| {
            let mut list = words[at..].iter().take_while(|it| **it != b")");
            // A mode can round the fraction of a second.
            !list.all(|it| is_plain(it) && !(has_own_mode && it.contains(&b'.')))
        })
    };
    if Definition::parse(&table.definition).is_some_and(|it| it.virtual_columns.iter().any(may_vary))
        && Indexes::parse(&table.definition).is_some_and(|it| it.has_virtual_key())
    {
        return Err(ClientError::unrepeatable(
            "a virtual column's IN would take this statement's date and modes; say DEFAULT or STORED only in a change that is instant, or before the key is made",
        ));
    }
    Ok(())
}

/// Whether a virtual column may come out otherwise each time. The server takes `DEFAULT(column)` for a constant, so a key would
/// get entries that nothing finds again.
pub fn may_vary_by_default(definition: &Definition) -> bool {
    !definition.defaults.is_empty()
        && definition.virtual_columns.iter().any(|(_, text)| tokens(text).any(|token| token == b"default"))
}

/// What an earlier build may have given the table at `path`. A temporary table's path is absolute.
pub fn harm_of_defaults(thread: &Thread, path: &Path) -> Result<HarmOfDefaults, ClientError> {
    let read = || path.is_relative().then(|| definitions::read(path.with_extension("frm"))).flatten();
    let file = match definitions::if_all_are_read(read) {
        Ok(file) => file.unwrap_or_default(),
        Err(failure) if thread.is_remote() && !thread.is_changing_schema() => return Err(failure),
        // The log must go on, but no client may get this table afterwards.
        Err(_) => return Ok(HarmOfDefaults { is_tied: true, ..HarmOfDefaults::default() }),
    };
    let Some(definition) = Definition::parse(&file) else { return Ok(HarmOfDefaults::default()) };
    let indexes = Indexes::parse(&file).filter(|_| may_vary_by_default(&definition));
    Ok(HarmOfDefaults {
        is_tied: definition.defaults.iter().any(|(_, default)| names_user_variable(default)),
        uses_sequence: has_default_from_sequence(&definition),
        unsound_keys: indexes.iter().flat_map(Indexes::keys_on_virtual_columns).map(|(at, _)| 1 << at).sum(),
    })
}

fn has_default_from_sequence(definition: &Definition) -> bool {
    let mut words = definition.defaults.iter().flat_map(|(_, default)| tokens(default));
    words.any(|word| is_listed("lastval nextval setval", word))
}

/// The server's own variables have two `@`.
fn names_user_variable(printed: &[u8]) -> bool {
    Vec::from_iter(tokens(printed)).split(|token| *token != b"@").any(|signs| signs.len() == 1)
}

fn check_versioning(catalog: Catalog, table: &NewTable, definition: &Definition) -> Result<(), ClientError> {
    let Some(versioning) = definition.versioning else { return Ok(()) };
    if versioning == Versioning::TransactionIds {
        return Err(ClientError::unrepeatable(
            "transaction IDs differ between members; version the table by timestamps",
        ));
    }
    // `REPLACE` and then `DELETE HISTORY` remove one document twice, and a replica may apply both in one transaction.
    if definition.has_fulltext_key {
        return Err(ClientError::new(
            client_error::NOT_SUPPORTED,
            "a FULLTEXT index on a system-versioned table can crash the replicas; keep the text in a table of its own",
        ));
    }
    let mut words = tokens(&definition.partitioning);
    let is_by_time = words.any(|word| word == b"SYSTEM_TIME");
    if is_by_time && words.any(|word| word == b"LIMIT" || word == b"AUTO") {
        return Err(ClientError::unrepeatable(
            "each member would begin a partition at another row; partition by INTERVAL, and without AUTO",
        ));
    }
    let gains_versioning = original_definition(table).is_some_and(|it| it.versioning.is_none());
    if table.gains_cascade || (gains_versioning && has_cascade(catalog, table)) {
        return Err(ClientError::unrepeatable(
            "each member would keep another history; version it without cascades",
        ));
    }
    Ok(())
}

/// Whether [`check`] lets the table pass only because it is empty.
pub fn must_be_empty(table: &NewTable) -> bool {
    Definition::parse(&table.definition).is_none_or(|it| unrepeatable_filling(table, &it).is_some())
}

/// Why members would give the table's present rows different values, if they would.
fn unrepeatable_filling(table: &NewTable, definition: &Definition) -> Option<&'static str> {
    table.original.as_ref()?;
    if table.columns.iter().any(|column| column.gains_auto_increment) {
        return Some("each member might number the rows otherwise; make a new table, and insert into that");
    }
    if keyless::may_drop_by_order(table) {
        return Some(
            "without a primary key, IGNORE might keep other rows on each member; make a new table, and insert into that",
        );
    }
    for (index, default) in &definition.defaults {
        let is_used = table.columns.get(*index).is_none_or(|column| column.is_new || column.loses_nulls);
        if is_used && !is_repeatable(default) {
            return Some(
                "each member might fill the column otherwise; add it, UPDATE it, and SET DEFAULT in a later statement",
            );
        }
    }
    None
}

fn original_definition(table: &NewTable) -> Option<Definition> {
    Definition::parse(&definitions::read(table.original.as_ref()?.with_extension("frm"))?)
}

/// Is also true if it cannot tell within `wait`. InnoDB passes every deleted row that it has yet to purge.
pub fn has_rows(catalog: Catalog, table: &NewTable, wait: Duration) -> bool {
    let is_versioned = original_definition(table).is_some_and(|it| it.versioning.is_some());
    may_give_rows(catalog, &quoted(&table.name), is_versioned, wait)
}

/// The same for a table or a partition, which is given by its `name` in a query.
pub fn may_give_rows(catalog: Catalog, name: &str, is_versioned: bool, wait: Duration) -> bool {
    let history = if is_versioned { "FOR SYSTEM_TIME ALL" } else { "" };
    let limit = format!("SET STATEMENT max_statement_time = {} FOR", wait.as_secs_f64());
    catalog.may_find(format!("{limit} SELECT 1 FROM {name} {history} LIMIT 1"))
}

fn has_cascade(catalog: Catalog, table: &NewTable) -> bool {
    let name = table.original.as_deref().map(innodb_name).unwrap_or_default();
    let keys = "information_schema.INNODB_SYS_FOREIGN";
    catalog.may_find(format!("SELECT 1 FROM {keys} WHERE FOR_NAME = BINARY '{name}' AND TYPE & {CASCADES}"))
}

/// InnoDB names a table by its path, in which the server has spelled out any quote.
pub fn innodb_name(path: &Path) -> String {
    path.to_string_lossy().trim_start_matches("./").into()
}
