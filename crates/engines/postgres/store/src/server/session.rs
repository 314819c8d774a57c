//! The store's own sessions on its server.

use postgres::{Client, NoTls};

use super::Server;
use super::tools::STORE_ROLE;
use crate::Error;

/// Every server has this database.
pub const ANY_DATABASE: &str = "template1";

/// A database's owner can give it other defaults, which must neither run code as the store nor change how values read.
const SETTINGS: &str = "role=none search_path=pg_catalog statement_timeout=0 lock_timeout=5s jit=off timezone=UTC \
    datestyle=ISO intervalstyle=postgres extra_float_digits=3 bytea_output=hex lc_monetary=C quote_all_identifiers=off \
    default_transaction_read_only=off max_parallel_workers_per_gather=0";

impl Server {
    /// Logs in as a superuser. It blocks, and so does the session.
    pub fn session(&self, database: &str) -> Result<Client, Error> {
        let options: String = SETTINGS.split_whitespace().map(|setting| format!("-c {setting} ")).collect();
        let mut login = Client::configure();
        login.options(&(options + r"-c default_transaction_isolation=read\ committed"));
        login.host_path(self.run.folder().path()).port(self.port).user(STORE_ROLE).dbname(database);
        Ok(login.connect(NoTls)?)
    }
}
