//! Logs each step of a sequence as a transaction of its own.
//!
//! A step outlives a rollback, and transactions commit in another order than they took their steps. So a step cannot be
//! part of a write set. It is logged while the server holds the sequence's lock, which gives the log a sequence's steps
//! in their order. That lock is kept until the step is chosen, so nobody gets a value that a new primary could give again.

use std::time::{SystemTime, UNIX_EPOCH};

use synod_mariadb_record::{Draft, sequence_step};
use wsrep::Thread;

use crate::failure::{self, Failure};
use crate::member::Member;

/// Calls `write` once the log has chosen `image` as the row of the sequence `table`.
pub fn log_step(
    member: &Member,
    thread: &Thread,
    table: &[u8],
    image: &[u8],
    write: impl FnOnce(),
) -> Result<(), Failure> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
    let Some(events) = sequence_step(table, image, now) else {
        return Err(Failure::new(failure::NOT_SUPPORTED, "this sequence has other columns than Synod knows"));
    };
    let mut draft = Draft::default();
    draft.append(&events);
    member.sequencer_for(thread)?.log_step(thread, &mut draft, write)
}
