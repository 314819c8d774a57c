//! Tries the tables of a database that is being adopted, on a server with the members' own settings.

use std::collections::BTreeSet;
use std::io;

use crate::session::{Session, is_users_table, quote, texts};

/// Says what is wrong with each table that a member could not read, or from which it would give wrong answers.
pub fn try_adopted_tables(sql: &mut dyn Session) -> io::Result<Vec<String>> {
    let is_users_table = is_users_table(sql)?;
    let mut list = |columns: &str, source: &str| {
        let select = format!("SELECT table_schema, table_name, {columns} FROM information_schema.{source}");
        texts(sql, &format!("{select} AND {is_users_table}")).map(BTreeSet::<[String; 3]>::from_iter)
    };
    let tables = list("''", "tables WHERE table_type <> 'VIEW'")?;
    let virtual_columns = list("column_name", "columns WHERE extra LIKE '%VIRTUAL%'")?;
    let indexed_columns = list("column_name", "statistics WHERE TRUE")?;
    let computed = BTreeSet::from_iter(virtual_columns.intersection(&indexed_columns).map(|it| &it[..2]));

    let mut problems = Vec::new();
    for names @ [database, table, _] in &tables {
        let quoted = format!("{}.{}", quote(database), quote(table));
        if let Err(error) = sql.query(&format!("SELECT 1 FROM {quoted} LIMIT 1")) {
            problems.push(format!("{database}.{table}: a member cannot read it ({error})"));
        } else if computed.contains(&names[..2]) {
            // The index has what the old server made of each row, in its own time zone for one.
            let verdicts = texts(sql, &format!("CHECK TABLE {quoted} EXTENDED"))?;
            if verdicts.last().is_none_or(|[_, _, _, verdict]| verdict != "OK") {
                problems.push(format!(
                    "{database}.{table}: members would compute its virtual columns otherwise than its indexes have them, \
                     so drop those indexes, or give the members the old server's time zone and sql_mode"
                ));
            }
        }
    }
    Ok(problems)
}
