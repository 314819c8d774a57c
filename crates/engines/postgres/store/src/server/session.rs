//! The store's own sessions on its server. A client that needs their database to itself ends them.

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use synod_postgres_shared::STORE_ROLE;

use super::Server;
use crate::Error;

/// A database's owner can give it other defaults, which must neither run code as the store nor change how values read.
const SETTINGS: &str = "role=none search_path=pg_catalog statement_timeout=0 lock_timeout=5s jit=off timezone=UTC \
    datestyle=ISO intervalstyle=postgres extra_float_digits=3 bytea_output=hex lc_monetary=C quote_all_identifiers=off \
    default_transaction_read_only=off max_parallel_workers_per_gather=0 synod.strong_reads=off";

impl Server {
    /// Logs in as a superuser. It blocks, and so does the session.
    pub fn session(&self, database: &str) -> Result<Client, postgres::Error> {
        let options: String = SETTINGS.split_whitespace().map(|setting| format!("-c {setting} ")).collect();
        let mut login = Client::configure();
        login.options(&(options + r"-c default_transaction_isolation=read\ committed"));
        login.host_path(self.run.folder().path()).port(self.port).user(STORE_ROLE).dbname(database);
        login.connect(NoTls)
    }

    /// The same in any database. A superuser can drop, rename or close each of them.
    pub fn any_session(&self) -> Result<Client, postgres::Error> {
        let others = ["postgres"].into_iter().chain(self.database.as_deref());
        others.fold(self.session("template1"), |session, other| session.or_else(|_| self.session(other)))
    }

    /// Has the server make a checkpoint, or a standby a restart point.
    pub fn checkpoint(&self) -> Result<(), Error> {
        loop {
            match self.any_session()?.batch_execute("CHECKPOINT") {
                Err(error) if error.code().is_none_or(|code| *code == SqlState::ADMIN_SHUTDOWN) => {}
                result => return Ok(result?),
            }
        }
    }
}
