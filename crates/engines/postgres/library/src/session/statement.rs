//! The few statements that the library must know of.

use super::transaction;
use crate::ffi::{server, wal};
use crate::refusal::{Refusal, SqlState};

/// A statement other than a query or a change of rows.
#[derive(Clone, Copy)]
pub enum Utility {
    Discard,
    CreateDatabaseWithOid,
    /// With the xid of that transaction.
    CommitPrepared(u32),
    CreateTablespace,
    Vacuum,
    Other,
}

/// Has the server `run` it, unless it is refused.
pub fn run_utility(utility: Utility, run: impl FnOnce()) -> Result<(), Refusal> {
    match utility {
        Utility::Discard => {
            super::work::discard(run);
            return Ok(());
        }
        // The files are made before their WAL. That is safe only under a number that no later primary can use again.
        Utility::CreateDatabaseWithOid => {
            let why = "a Synod cluster chooses the OID of a database itself; leave that option out";
            return Err(Refusal::error(SqlState::NOT_SUPPORTED, why));
        }
        Utility::CommitPrepared(xid) => transaction::before_commit_prepared(xid)?,
        // Dropping one removes folders before it writes WAL, where the barrier cannot hold it back.
        Utility::CreateTablespace => {
            return Err(Refusal::error(SqlState::NOT_SUPPORTED, "a Synod cluster cannot have tablespaces"));
        }
        // A vacuum marks a page as all visible only once the commits on it are flushed, and no commit here waits for that.
        Utility::Vacuum if !server::is_in_recovery() => wal::flush(wal::reserved()),
        Utility::Vacuum | Utility::Other => {}
    }
    run();
    Ok(())
}
