//! Finds the tables that a running server cannot open, or cannot begin to read.

use std::collections::BTreeMap;
use std::io;

use crate::session::{NOT_THE_SERVERS, Session, quote, texts};

/// The errors that a statement gets for a table whose files are damaged, missing or discarded, or compressed by a plugin
/// that is not loaded.
pub const UNREADABLE: [u32; 12] = [29, 1017, 1030, 1033, 1034, 1696, 1712, 1812, 1814, 1877, 1932, 4185];

/// This many are enough for an operator to go on.
const MOST_NAMED: usize = 16;

/// Reads one row of each table, and gives the server's message for each on which that fails. A table that another
/// session has locked is passed over.
pub fn try_each_table(sql: &mut dyn Session) -> io::Result<BTreeMap<String, String>> {
    sql.query("SET SESSION lock_wait_timeout = 0")?;
    // A table whose definition cannot be read has no other type to show, so it is listed too.
    let list = format!(
        "SELECT table_schema, table_name FROM information_schema.tables \
         WHERE table_schema {NOT_THE_SERVERS} AND table_type <> 'VIEW'"
    );
    let mut unreadable = BTreeMap::new();
    for [database, table] in texts(sql, &list)? {
        let read = sql.query(&format!("SELECT 1 FROM {}.{} LIMIT 1", quote(&database), quote(&table)));
        if let Err(error) = read
            && UNREADABLE.contains(&error.code)
            && unreadable.len() < MOST_NAMED
        {
            unreadable.insert(format!("{database}.{table}"), error.message);
        }
    }
    Ok(unreadable)
}
