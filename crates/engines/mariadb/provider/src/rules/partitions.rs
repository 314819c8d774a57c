//! Refuses a change after which rows may belong in another partition than they are in.
//!
//! The server would leave them there. Searches then miss them, and so does a replica that is to change one.

use synod_mariadb_server::{Definition, Indexes, tokens};
use wsrep::{NewTable, Thread};

use crate::catalog::{Catalog, quoted};
use crate::client_error::ClientError;
use crate::rules::expressions::is_listed;
use crate::rules::{definitions, table_rules};

/// Judges the logged change of the tables with these `names`, once all before it has been committed. It must give no `LIST`
/// partition values whose rows may be in the `DEFAULT` one.
pub fn check(catalog: Catalog, thread: &Thread, names: &[Vec<&[u8]>]) -> Result<(), ClientError> {
    if !thread.is_altering_table() {
        return Ok(());
    }
    let statement = thread.with_query(<[u8]>::to_vec);
    let words = Vec::from_iter(tokens(&statement));
    let gives_values = |it: &[&[u8]]| is_listed("add reorganize to", it[0]) && is_listed("partition", it[1]);
    let Some(at) = words.windows(2).position(gives_values) else { return Ok(()) };
    // Only the rows of the partitions that are reorganized get sorted anew.
    let sorted =
        words[at + 2..].iter().take_while(|it| is_listed("reorganize", words[at]) && !is_listed("into", it));
    let sorted = Vec::from_iter(sorted.map(|it| bare(it)));
    let mut tables = names.iter().filter_map(|it| <[&[u8]; 2]>::try_from(&it[..]).ok());
    if definitions::if_all_are_read(|| tables.any(|table| may_strand_rows(catalog, table, &sorted)))? {
        return Err(ClientError::unrepeatable(
            "rows would stay in the DEFAULT partition, where no search finds them; split that with REORGANIZE PARTITION",
        ));
    }
    Ok(())
}

/// Whether the table has a `DEFAULT` partition which is not among the `sorted` ones, and may have rows.
fn may_strand_rows(catalog: Catalog, table: [&[u8]; 2], sorted: &[String]) -> bool {
    let file = definitions::read(wsrep::file_name(table) + ".frm");
    let Some(definition) = file.and_then(|it| Definition::parse(&it)) else { return false };
    let words = Vec::from_iter(tokens(&definition.partitioning));
    let name = quoted(&table.map(|part| String::from_utf8_lossy(part).into()));
    let is_left =
        |it: &&[&[u8]]| it[0] == b"PARTITION" && it[2] == b"DEFAULT" && !sorted.contains(&bare(it[1]));
    words.windows(3).find(is_left).is_some_and(|it| {
        let source = format!("{name} PARTITION ({})", String::from_utf8_lossy(it[1]));
        table_rules::may_give_rows(catalog, &source, definition.versioning.is_some(), table_rules::EMPTY_WAIT)
    })
}

/// Only a copy sorts the rows anew. Any other change must leave each column that chooses the partition as it is.
pub fn check_columns(catalog: Catalog, thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    let may_strand_rows = || {
        keeps_places(thread, table) == Some(false)
            && table_rules::has_rows(catalog, table, table_rules::EMPTY_WAIT)
    };
    if !table.is_made_anew && definitions::if_all_are_read(may_strand_rows)? {
        return Err(ClientError::unrepeatable(
            "this changes a partitioning column, and rows would stay where no search finds them; say ALGORITHM = COPY",
        ));
    }
    Ok(())
}

/// Whether each row still belongs where it is. Gives `None` unless this changes a table that has partitions.
fn keeps_places(thread: &Thread, table: &NewTable) -> Option<bool> {
    let definition = Definition::parse(&table.definition).filter(|it| !it.partitioning.is_empty())?;
    let old = Indexes::parse(&definitions::read(table.original.as_ref()?.with_extension("frm"))?)?;
    let new = Indexes::parse(&table.definition)?;
    let names = Vec::from_iter(new.names());
    let named_in = |words: &[&[u8]]| {
        let words = Vec::from_iter(words.iter().map(|it| bare(it)));
        // A doubled quote divides a name into two tokens.
        let is_named = |name: &str| words.iter().any(|it| it == name || name.split('`').next() == Some(it));
        Vec::from_iter((0..names.len()).filter(|&place| is_named(names[place])))
    };
    let head = Vec::from_iter(tokens(&definition.partitioning).skip(1).take_while(|it| *it != b"PARTITION"));
    let named = named_in(&head);
    let former_place = |&place: &usize| {
        let former = table.former_names.get(place).map_or(names[place].into(), |it| it.to_lowercase());
        old.names().position(|it| it == former)
    };
    // `KEY` hashes its columns in the table's order.
    for clause in head.split(|it| *it == b"KEY").skip(1) {
        let list = clause.iter().copied().skip_while(|it| *it != b"(").skip(1).take_while(|it| *it != b")");
        let list = Vec::from_iter(list);
        let mut places =
            if list.is_empty() { new.unique_keys().next().unwrap_or_default() } else { named_in(&list) };
        places.sort_unstable();
        let now = Vec::from_iter(places.iter().map(former_place));
        let mut before = match list.is_empty() {
            true => old.unique_keys().next().into_iter().flatten().map(Some).collect(),
            false => now.clone(),
        };
        before.sort_unstable();
        if now != before {
            return Some(false);
        }
    }
    let mut choosing = named.clone();
    // `KEY ()` stands for the primary key.
    if head.windows(2).any(|it| it == [b"(", b")"]) {
        choosing.extend(new.unique_keys().next().into_iter().flatten());
    }
    for _ in &definition.virtual_columns {
        for (place, expression) in &definition.virtual_columns {
            if choosing.contains(place) {
                let mut sources = named_in(&Vec::from_iter(tokens(expression)));
                sources.retain(|it| !choosing.contains(it));
                choosing.extend(sources);
            }
        }
    }
    Some(choosing.into_iter().all(|place| {
        // A hidden column has no entry.
        let Some((former, change)) = table.former_names.get(place).zip(table.columns.get(place)) else {
            return true;
        };
        let former = former.to_lowercase();
        let may_fill_nulls = change.loses_nulls && !is_strict(thread, table);
        (former == names[place] || !named.contains(&place))
            && new.are_like(&[names[place].into()], &old, &[former])
            && !may_fill_nulls
    }))
}

/// Whether a `NULL` in a column that becomes `NOT NULL` fails the change.
fn is_strict(thread: &Thread, table: &NewTable) -> bool {
    (thread.has_sql_mode(b"STRICT_TRANS_TABLES") || thread.has_sql_mode(b"STRICT_ALL_TABLES"))
        && !tokens(&table.statement).any(|it| is_listed("ignore", it))
}

fn bare(name: &[u8]) -> String {
    String::from_utf8_lossy(name).trim_matches(['`', '"']).to_lowercase()
}
