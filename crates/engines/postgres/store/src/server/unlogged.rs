//! Tells the operator of unlogged tables. No statement makes one here, but a database may have come with some.

use std::collections::BTreeSet;
use std::time::Duration;

use synod_postgres_shared::Door;

use super::Server;

const TRY_EVERY: Duration = Duration::from_secs(1);
const NAMES: &str = "SELECT oid::regclass::text FROM pg_class WHERE relpersistence = 'u' AND relkind IN ('r', 'S') ORDER BY 1";

impl Server {
    /// Logs the names of those in these `databases`, once the server admits sessions. Blocks.
    pub fn name_unlogged(&self, databases: BTreeSet<u32>) {
        for database in databases {
            while self.memory().door() == Door::Closed || self.any_session().is_err() {
                if self.memory().is_over() {
                    return;
                }
                std::thread::sleep(TRY_EVERY);
            }
            if let Err(error) = self.name_unlogged_in(database) {
                tracing::warn!(
                    "the database with OID {database} may have unlogged tables, but cannot be read: {error}"
                );
            }
        }
    }

    fn name_unlogged_in(&self, database: u32) -> Result<(), postgres::Error> {
        let found = self
            .any_session()?
            .query_opt("SELECT datname::text FROM pg_database WHERE oid = $1", &[&database])?;
        let Some(database) = found.map(|row| row.get::<_, String>(0)) else { return Ok(()) };
        let rows = self.session(&database)?.query(NAMES, &[])?;
        if !rows.is_empty() {
            tracing::warn!(
                "each change of primary empties these unlogged tables and sequences of the database `{database}`, until you \
                 alter them with SET LOGGED: {}",
                Vec::from_iter(rows.iter().map(|row| row.get::<_, &str>(0))).join(", ")
            );
        }
        Ok(())
    }
}
