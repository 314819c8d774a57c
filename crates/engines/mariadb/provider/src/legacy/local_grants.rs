//! Gives a member that has replayed an old log the primary's grants to accounts on `localhost`.
//!
//! 4d1d0fb made the owner's account anew at each start, outside the log. That took away what statements had given it, such as
//! the roles that it had created. A replay of those statements keeps it all. So the record of [the users](crate::accounts::roster) also
//! has these rows. Each is a line: the label, its table and its values.

use wsrep::{Sql, SqlError};

use crate::accounts::configured::{run, values_of, write_row};
use crate::state::ProviderState;

const LABEL: &str = "local";
const TABLES: [&str; 5] = ["db", "tables_priv", "columns_priv", "procs_priv", "roles_mapping"];

pub fn describe(sql: &mut Sql) -> Result<String, SqlError> {
    let mut lines = String::new();
    for table in TABLES {
        for values in values_of(sql, &format!("mysql.{table} WHERE Host = 'localhost'"))? {
            lines += &format!("{LABEL} {table} {values}\n");
        }
    }
    Ok(lines)
}

/// Puts the `logged` rows in place. A record of 0f3f3aec has none.
pub fn take(provider: &ProviderState, logged: &[u8]) {
    let logged = String::from_utf8_lossy(logged).into_owned();
    run(provider, move |sql| {
        let rows = Vec::from_iter(
            crate::accounts::configured::split(&logged).into_iter().filter(|row| row[0] == LABEL),
        );
        if rows.is_empty() {
            return Ok(());
        }
        for table in TABLES {
            sql.query(&format!("DELETE FROM mysql.{table} WHERE Host = 'localhost'"))?;
            rows.iter()
                .filter(|row| row.get(1) == Some(&table))
                .try_for_each(|row| write_row(sql, table, &row[2..]))?;
        }
        sql.query("FLUSH PRIVILEGES").map(drop)
    });
}
