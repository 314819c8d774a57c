//! Finds the tables whose rows a replica may change side by side.

use std::collections::{HashMap, HashSet};
use std::io;

use crate::session::{NOT_THE_SERVERS, Session, texts};

/// The databases and names of the tables whose unique keys are *exact*: two values collide only if their bytes are
/// the same. That is not so for text, where `'a'` may equal `'a '`, nor for a period `WITHOUT OVERLAPS`, nor for a
/// long value that is indexed by its hash. And a foreign key gives a `UUID` other bytes than its parent does.
pub fn tables_with_exact_keys(sql: &mut dyn Session) -> io::Result<Vec<[String; 2]>> {
    let columns = format!(
        "SELECT table_schema, table_name, column_name FROM information_schema.columns
         WHERE table_schema {NOT_THE_SERVERS} AND is_generated = 'NEVER'
         AND data_type IN ('tinyint', 'smallint', 'mediumint', 'int', 'bigint', 'binary')"
    );
    let exact: HashSet<[String; 3]> = texts(sql, &columns)?.into_iter().collect();
    let parts = format!(
        "SELECT table_schema, table_name, column_name, index_type = 'BTREE' AND sub_part IS NULL
         FROM information_schema.statistics WHERE table_schema {NOT_THE_SERVERS} AND non_unique = 0"
    );
    let mut tables = HashMap::new();
    for [database, table, column, is_whole] in texts(sql, &parts)? {
        let is_exact = tables.entry([database.clone(), table.clone()]).or_insert(true);
        *is_exact &= is_whole == "1" && exact.contains(&[database, table, column]);
    }
    Ok(tables.into_iter().filter_map(|(table, is_exact)| is_exact.then_some(table)).collect())
}
