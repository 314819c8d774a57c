//! The few statements that the library must know of.

use super::{id, transaction};
use crate::ffi::{server, wal};
use crate::refusal::{Refusal, SqlState};

/// A statement other than a query or a change of rows.
#[derive(Clone, Copy)]
pub enum Utility {
    /// `COMMIT`, `ROLLBACK`, `PREPARE TRANSACTION`, `CALL` or `DO`; or `DISCARD`, with which a pool passes the session on.
    SpendsId,
    CommitPrepared,
    CreateTablespace,
    Vacuum,
    Other,
}

/// It is about to run.
pub fn before_utility(utility: Utility) -> Result<(), Refusal> {
    match utility {
        Utility::SpendsId => transaction::spend_id(),
        Utility::CommitPrepared => transaction::before_commit_prepared()?,
        // Dropping one removes folders before it writes WAL, where the barrier cannot hold it back.
        Utility::CreateTablespace => {
            return Err(Refusal::error(SqlState::NOT_SUPPORTED, "a Synod cluster cannot have tablespaces"));
        }
        // A vacuum marks a page as all visible only once the commits on it are flushed, and no commit here waits for that.
        Utility::Vacuum if !server::is_in_recovery() => wal::flush(wal::reserved()),
        Utility::Vacuum | Utility::Other => {}
    }
    Ok(())
}

/// `DISCARD ALL` has run, which it does only in a transaction of its own. That may commit the drop of temporary tables, for
/// which the ID must not speak.
pub fn after_discard_all() {
    id::release();
}

/// An `INSERT`, `UPDATE`, `DELETE` or `MERGE` has run, and may have changed no row.
pub fn after_write() {
    transaction::spend_id();
}
