//! Refuses to give a `LIST` partition values whose rows may be in the `DEFAULT` one.
//!
//! The server would leave them there. Searches then miss them, and so does a replica that is to change one.

use synod_mariadb_server::{Definition, tokens};
use wsrep::Thread;

use crate::catalog::{Catalog, quoted};
use crate::client_error::ClientError;
use crate::rules::expressions::is_listed;
use crate::rules::{definitions, table_rules};

/// Judges the logged change of the tables with these `names`, once all before it has been committed.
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

fn bare(name: &[u8]) -> String {
    String::from_utf8_lossy(name).trim_matches(['`', '"']).to_lowercase()
}
