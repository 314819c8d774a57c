//! Keeps writers from the tables through which they could reach a build that allows no writes.
//!
//! - A cascade may come to a table without the server's lock on it, as when `ON DELETE SET NULL` goes on as an update. The build
//!   would keep or lose that change, by how far each member has read. So each table from which cascades lead to it is locked.
//! - A copy checks its rows against their parents, and its foreign keys are in force as soon as it exists. A write to a parent
//!   could then succeed on one member and fail on another. So those are locked too, and whatever cascades into them.

use std::collections::BTreeSet;

use wsrep::{Build, Method, Thread};

use crate::client_error::ClientError;
use crate::commit::key_graph::LISTED_LENGTH;
use crate::park::WAIT;
use crate::rules::foreign_keys::CASCADES;
use crate::rules::table_rules::innodb_name;
use crate::state::ProviderState;

/// Takes the locks until the statement ends. Returns false if the tables are not known.
pub fn lock(provider: &ProviderState, thread: &Thread, build: Build) -> Result<bool, ClientError> {
    if build.allows_writes {
        return Ok(true);
    }
    let Some(tables) = find(provider, build) else { return Ok(false) };
    if !tables.iter().all(|names| wsrep::lock_against_writes(thread, names, WAIT)) {
        return Err(ClientError::new(thread.error(), "a parent table could not be locked"));
    }
    Ok(true)
}

fn find(provider: &ProviderState, build: Build) -> Option<BTreeSet<[String; 2]>> {
    let [database, name] = [1, -1].map(|part| {
        let spelled = format!("REPLACE(SUBSTRING_INDEX(REF_NAME, '/', {part}), '@@@', '')");
        format!("CONVERT(CONVERT(BINARY {spelled} USING filename) USING utf8mb4)")
    });
    let query = format!(
        "SELECT FOR_NAME, REF_NAME, TYPE & {CASCADES}, {database}, {name} FROM information_schema.INNODB_SYS_FOREIGN"
    );
    let cells = provider.catalog().look(move |sql| sql.cells(&query))?;
    let own =
        Vec::from_iter(build.table.original.iter().chain([&build.table.path]).map(|it| innodb_name(it)));
    let (mut children, mut found) = (own.clone(), BTreeSet::new());
    while let Some(table) = children.pop() {
        // InnoDB's list cuts such a name short.
        if table.len() >= LISTED_LENGTH {
            return None;
        }
        let is_copied = build.method == Method::Copy && own.contains(&table);
        for [child, parent, cascades, names @ ..] in cells.as_chunks::<5>().0 {
            let leads_here = child.eq_ignore_ascii_case(&table) && (is_copied || cascades != "0");
            if leads_here && found.insert(names.clone()) {
                children.push(parent.clone());
            }
        }
    }
    Some(found)
}
