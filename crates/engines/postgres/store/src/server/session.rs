//! The store's own sessions on its server. A client that needs their database to itself ends them.

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use synod_postgres_shared::{STORE_ROLE, own_session};

use super::Server;
use crate::Error;

/// What Synod's own SQL relies on, whatever the server's defaults are. On a member, the library also keeps every setting of
/// a database or a role from such a session, and every login trigger.
const SETTINGS: &str = "role=none search_path=pg_catalog local_preload_libraries= statement_timeout=0 lock_timeout=5s \
    idle_session_timeout=0 idle_in_transaction_session_timeout=0 default_transaction_read_only=off jit=off \
    standard_conforming_strings=on quote_all_identifiers=off max_parallel_workers_per_gather=0";

/// The OID of the `template1` that `initdb` makes.
const TEMPLATE1: u32 = 1;

/// The `options` with which each of Synod's own sessions logs in.
pub fn session_options() -> String {
    let options: String = SETTINGS.split_whitespace().map(|setting| format!("-c {setting} ")).collect();
    options + r"-c default_transaction_isolation=read\ committed"
}

impl Server {
    /// Logs in as a superuser. It blocks, and so does the session. Text comes in the database's own encoding.
    pub fn session(&self, database: &str) -> Result<Client, postgres::Error> {
        let mut login = Client::configure();
        login.options(&(session_options() + " -c synod.strong_reads=off"));
        login.host_path(self.run.folder().path()).port(self.port).user(STORE_ROLE).dbname(database);
        login.connect(NoTls)
    }

    /// The same in the database with that OID, even if it is closed to clients.
    pub fn session_in(&self, database: u32) -> Result<Client, postgres::Error> {
        self.session(&own_session::alias_of(database))
    }

    /// The same in any database. A superuser can drop each of them.
    pub fn any_session(&self) -> Result<Client, postgres::Error> {
        let others = ["template1", "postgres"].into_iter().chain(self.database.as_deref());
        others.fold(self.session_in(TEMPLATE1), |session, other| session.or_else(|_| self.session(other)))
    }

    /// Has the server write out the changed pages of the database with that OID.
    pub fn flush(&self, database: u32) -> Result<(), postgres::Error> {
        let setting = own_session::FLUSH.to_string_lossy();
        self.any_session()?.batch_execute(&format!("SET {setting} = '{database}'; SHOW {setting}"))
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
