//! What the configured users may not do, though the server's privileges would let them.

use synod_config::Access;
use wsrep::{Sql, Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::state::ProviderState;

/// Checks a statement that the thread is about to log.
pub fn check(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let name = thread.user();
    if matches!(thread.subject(), Some(Subject::ViewOrTrigger | Subject::StoredProgram)) {
        check_account(provider, thread, &name)?;
    }
    let Some(user) = provider.config.users.iter().find(|user| thread.is_remote() && user.name == name) else {
        return Ok(());
    };
    // Only `SET PASSWORD` and `SET DEFAULT ROLE` are logged. Any user may run those for its own account, which the
    // replicas that follow the binlog lack, and so any user could stop them.
    if thread.is_setting() {
        let why = "a configured user cannot change its own account; change its [[users]] entry instead";
        return Err(ClientError::new(client_error::NOT_SUPPORTED, why));
    }
    // The server checks some rights only after it has logged a statement. And it has one privilege for seeing triggers or
    // events and for changing them, which a reader of the binlog needs.
    if user.access == Access::ReadOnly {
        return Err(ClientError::new(
            client_error::DENIED,
            "a read-only user cannot change the schema or any account",
        ));
    }
    Ok(())
}

/// A reader of the binlog keeps `TRIGGER` and `EVENT` if it is renamed, and has them on the socket file too. So this goes by
/// the account's mark and rights. A session also keeps them once its account has gone by yet another name.
fn check_account(provider: &ProviderState, thread: &Thread, name: &str) -> Result<(), ClientError> {
    let name: String = name.bytes().map(|byte| format!("{byte:02x}")).collect();
    let accounts = format!(
        "SELECT account.Host, JSON_EXISTS(Priv, '$.synod_configured') AND Create_priv <=> 'N' AND 'Y' IN (Trigger_priv, Event_priv)
         FROM mysql.global_priv AS account LEFT JOIN mysql.db ON (db.Host, db.User, db.Db) = (account.Host, account.User, '%')
         WHERE account.User IN (_utf8mb4 x'{name}', '') LIMIT 1000000"
    );
    let Some(cells) = provider.catalog().look(move |sql: &mut Sql| sql.cells(&accounts)) else {
        return Err(ClientError::new(client_error::ABORTED, "the tables of accounts are locked; try again"));
    };
    let accounts = cells.as_chunks().0;
    // The owner may have the name of a configured user.
    let is_local = !thread.is_remote()
        && accounts.iter().any(|[host, is_reader]| host == "localhost" && is_reader != "1");
    let why = if accounts.is_empty() {
        "this session's account has been dropped or renamed; log in again"
    } else if !is_local && accounts.iter().any(|[_, is_reader]| is_reader == "1") {
        "a read-only user cannot change the schema or any account"
    } else {
        return Ok(());
    };
    Err(ClientError::new(client_error::DENIED, why))
}

/// Checks a read that asks for row locks.
pub fn check_locking(thread: &Thread) -> Result<(), ClientError> {
    let why = "a read-only user cannot lock rows; leave out FOR UPDATE and LOCK IN SHARE MODE, and use REPEATABLE READ";
    let is_reader = crate::session::with(thread, |local| local.session.is_reader());
    if is_reader { Err(ClientError::new(client_error::DENIED, why)) } else { Ok(()) }
}
