//! Synod's SQL functions.

use std::time::Duration;

use synod_postgres_shared::{Answer, Call, Door, Lsn};
use synod_types::{Outcome, Position, TxnId};

use super::{DOOR, id, transaction};
use crate::ffi::{server, wal};
use crate::refusal::{Refusal, SqlState};
use crate::store;

const VISIBILITY_POLL: Duration = Duration::from_micros(100);

/// `synod_role()`
pub fn role() -> Result<&'static str, Refusal> {
    Ok(if is_on_primary()? { "primary" } else { "replica" })
}

/// `synod_txn_id()`
pub fn txn_id() -> Result<TxnId, Refusal> {
    if !is_on_primary()? {
        return Err(Refusal::error(SqlState::READ_ONLY, "only the primary gives transaction IDs"));
    }
    id::get()
}

/// `synod_txn_status(id)`
pub fn txn_status(id: &[u8]) -> Result<Outcome, Refusal> {
    is_on_primary()?;
    let id = str::from_utf8(id).ok().and_then(|text| text.parse().ok());
    let id = id.ok_or_else(|| {
        Refusal::error(SqlState::BAD_ARGUMENT, "synod_txn_status takes an ID such as '21-4711'")
    })?;
    let Answer::Outcome(outcome) = store::call(Call::Outcome { id, asker: server::ordinary_user() })? else {
        unreachable!("the store answers what it is asked")
    };
    if outcome == Outcome::Committed {
        wait_for_commits_to_show();
    }
    Ok(outcome)
}

/// `synod_last_commit()`
pub fn last_commit() -> Result<Position, Refusal> {
    is_on_primary()?;
    let lsn = transaction::last_commit();
    if lsn == Lsn(0) {
        return Ok(Position(0));
    }
    store::wait_chosen(lsn);
    position_from(Call::PositionOf(lsn))
}

/// `synod_position()`: no commit that the session has seen so far lies beyond it.
pub fn position() -> Result<Position, Refusal> {
    if !is_on_primary()? {
        return position_from(Call::PositionBy(wal::replaying()));
    }
    let lsn = wal::reserved();
    store::wait_chosen(lsn);
    position_from(Call::PositionBy(lsn))
}

/// `synod_wait(position, ms)`: the session's next statement sees every commit up to the result.
pub fn wait(position: i64, milliseconds: i64) -> Result<Position, Refusal> {
    is_on_primary()?;
    let (Ok(position), Ok(milliseconds)) = (u64::try_from(position), u64::try_from(milliseconds)) else {
        return Err(Refusal::error(SqlState::BAD_ARGUMENT, "synod_wait takes a position and milliseconds"));
    };
    if server::keeps_snapshot() {
        let why = "this transaction has its snapshot already; call synod_wait before BEGIN";
        return Err(Refusal::error(SqlState::NOT_SUPPORTED, why));
    }
    let reached = position_from(Call::Reach(Position(position), Duration::from_millis(milliseconds)))?;
    if reached < Position(position) {
        return Err(Refusal::error(
            SqlState::TIMED_OUT,
            format!("this member has not reached position {position}"),
        ));
    }
    wait_for_commits_to_show();
    Ok(reached)
}

/// Fails unless this process serves a client of a member.
fn is_on_primary() -> Result<bool, Refusal> {
    let why = "Synod's functions work only in a client's session on a member";
    DOOR.get().map(|door| door == Door::Primary).ok_or_else(|| Refusal::error(SqlState::NOT_READY, why))
}

fn position_from(call: Call) -> Result<Position, Refusal> {
    match store::call(call)? {
        Answer::Position(position) => Ok(position),
        Answer::Outcome(_) => unreachable!("the store answers what it is asked"),
    }
}

/// A commit can be chosen before its own process has made it visible. Its client hears nothing until then, but one who asks
/// the log could hear of it and then fail to read it.
fn wait_for_commits_to_show() {
    for slot in store::memory().slots() {
        let is_visible = slot.watch_commit();
        while !is_visible() {
            store::vanish_if_over();
            server::handle_interrupts();
            std::thread::sleep(VISIBILITY_POLL);
        }
    }
}
