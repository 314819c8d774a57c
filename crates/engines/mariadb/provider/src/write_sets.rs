//! The check that every write set passes before it is sequenced: it is well formed, and it has exactly the rows that
//! InnoDB would commit. Once a wrong one is in the log, a majority agrees on it, so no later comparison could mend that.

use std::time::Duration;

use synod_mariadb_record::{Draft, Summary};
use synod_types::MAX_TXN_BYTES;
use wsrep::{Effort, Thread};

use crate::failure::{self, Failure};
use crate::member::Member;

/// A failover waits until a replica has applied the last transaction. That takes time for each row, and for each index.
const MAX_EFFORT: Effort = Effort { rows: 500_000, time: Duration::from_secs(4) };

/// Holds the thread's write set against its changes in InnoDB.
pub fn check(member: &Member, thread: &Thread, draft: &mut Draft) -> Result<Summary, Failure> {
    if draft.bytes() > MAX_TXN_BYTES {
        return Err(Failure::too_large());
    }
    let Some(changed) = thread.changed_rows() else {
        return Err(refusal(member, thread, "InnoDB has undone some of its statements by itself"));
    };
    let effort = thread.effort();
    if effort.rows > MAX_EFFORT.rows || effort.time > MAX_EFFORT.time {
        return Err(Failure::too_much_effort(MAX_EFFORT));
    }
    let Some(summary) = draft.summarize() else {
        return Err(refusal(
            member,
            thread,
            "the server's record of its changes is malformed, or lacks columns",
        ));
    };
    if summary.digest != changed {
        let why = format!("the server has recorded {}, and InnoDB has {changed}", summary.digest);
        return Err(refusal(member, thread, &why));
    }
    Ok(summary)
}

/// Tells the operator that the thread's transaction must not commit, and returns what to tell the client.
pub fn refusal(member: &Member, thread: &Thread, why: &str) -> Failure {
    member.counters.refused_write_sets.inc();
    tracing::warn!("refused the write set of session {} of {}: {why}", thread.connection(), thread.user());
    Failure::new(failure::ABORTED, format!("the transaction was rolled back, since {why}"))
}
