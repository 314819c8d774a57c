//! The check that every write set passes before it is sequenced: it is well formed, and it has exactly the rows that
//! InnoDB would commit. Once a wrong one is in the log, a majority agrees on it, so no later comparison could mend that.

use std::time::Duration;

use synod_mariadb_record::{Draft, Summary};
use synod_telemetry::Counter;
use synod_types::MAX_TXN_BYTES;
use wsrep::{Effort, Thread};

use crate::client_error::{self, ClientError};

/// A failover waits until a replica has applied the last transaction. That takes time for each row, and for each index.
const MAX_EFFORT: Effort =
    Effort { rows: 500_000, entries: 1_000_000, entry_bytes: 48 << 20, time: Duration::MAX };
/// The documents promise a failover in 10 s after this many rows. Beyond those entries only the primary's own time tells
/// whether a replica can do that.
const PROMISED_EFFORT: Effort = Effort { rows: 100_000, entries: u64::MAX, ..QUICK_EFFORT };
/// The bytes are an estimate that can be far too high, so they refuse nothing that the primary has done quickly.
const QUICK_EFFORT: Effort = Effort { entry_bytes: u64::MAX, time: Duration::from_secs(6), ..MAX_EFFORT };

/// Holds the thread's write set against its changes in InnoDB.
pub fn check(refused: &Counter, thread: &Thread, draft: &mut Draft) -> Result<Summary, ClientError> {
    if draft.bytes() > MAX_TXN_BYTES {
        return Err(ClientError::too_large());
    }
    let Some(changed) = thread.changed_rows() else {
        return Err(refusal(refused, thread, "InnoDB has undone some of its statements by itself"));
    };
    let effort = thread.effort();
    let is_within = |limit: Effort| {
        effort.rows <= limit.rows
            && effort.entries <= limit.entries
            && effort.entry_bytes <= limit.entry_bytes
            && effort.time <= limit.time
    };
    if ![MAX_EFFORT, QUICK_EFFORT, PROMISED_EFFORT].into_iter().any(is_within) {
        return Err(ClientError::too_much_effort(MAX_EFFORT, PROMISED_EFFORT));
    }
    let Some(summary) = draft.summarize() else {
        return Err(refusal(
            refused,
            thread,
            "the server's record of its changes is malformed, or lacks columns",
        ));
    };
    if summary.lacks_names {
        return Err(refusal(refused, thread, "binlog_row_metadata was not FULL"));
    }
    if summary.digest != changed {
        let why = format!("the server has recorded {}, and InnoDB has {changed}", summary.digest);
        return Err(refusal(refused, thread, &why));
    }
    Ok(summary)
}

/// Tells the operator that the thread's transaction must not commit, counts it as `refused`, and returns what to tell the client.
pub fn refusal(refused: &Counter, thread: &Thread, why: &str) -> ClientError {
    let cause =
        "; a stored program has met a duplicate under a key WITHOUT OVERLAPS, which needs REPEATABLE READ";
    let why = format!("{why}{}", if crate::rules::examined::has_met_overlap(thread) { cause } else { "" });
    refused.inc();
    tracing::warn!("refused the write set of session {} of {}: {why}", thread.connection(), thread.user());
    ClientError::new(client_error::ABORTED, format!("the transaction was rolled back, since {why}"))
}
