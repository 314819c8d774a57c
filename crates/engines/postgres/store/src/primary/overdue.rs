//! Limits the WAL that a restart replays, however often the primary changes.
//!
//! A promoted server begins a checkpoint, and spreads it over up to several minutes. If each term is shorter than that, no
//! checkpoint ever ends. Each deposed primary then needs longer to rejoin than the last, until a failover finds no successor.

use crate::Error;
use crate::server::Server;

const IS_OVERDUE: &str =
    "SELECT pg_current_wal_lsn() - redo_lsn > pg_size_bytes(current_setting('max_wal_size'))
    FROM pg_control_checkpoint()";

/// Has a new primary make its checkpoint at full speed, if a restart would replay more than `max_wal_size`. Blocks.
pub fn hurry_checkpoint(server: &Server) -> Result<(), Error> {
    // The login waits for the end of the promotion.
    if server.any_session()?.query_one(IS_OVERDUE, &[])?.get(0) {
        tracing::info!("a checkpoint is overdue, and is made at full speed");
        server.checkpoint()?;
    }
    Ok(())
}
