//! Synod's SQL functions.

use std::cell::Cell;
use std::time::{Duration, Instant};

use synod_postgres_shared::{Answer, Call, Door, Lsn, NoExtent};
use synod_types::{Outcome, Position, TxnId};

use super::{DOOR, id, transaction, visibility};
use crate::ffi::{server, snapshot, wal};
use crate::refusal::{Refusal, SqlState};
use crate::{gate, store};

/// The store keeps a wait's time limit. One that is paused or has no majority does not, and is given up on this much later.
const STORES_SLACK: Duration = Duration::from_secs(1);

thread_local! {
    /// Whether the open transaction keeps a snapshot that lacks a position for which it has waited.
    static IS_BEHIND: Cell<bool> = const { Cell::new(false) };
    /// What it has waited for under a snapshot that may lack it. A `STABLE` caller, however far out, goes on to read from its own.
    static WAITED_FOR: Cell<Option<Position>> = const { Cell::new(None) };
    /// A snapshot that is known to have that position, so that the store need not be asked about later ones.
    static HAS_IT: Cell<Option<snapshot::Age>> = const { Cell::new(None) };
}

/// `synod_role()`
pub fn role() -> Result<&'static str, Refusal> {
    Ok(if is_on_primary()? { "primary" } else { "replica" })
}

/// `synod_txn_id()`
pub fn txn_id() -> Result<TxnId, Refusal> {
    if !is_on_primary()? {
        return Err(Refusal::error(SqlState::READ_ONLY, "only the primary gives transaction IDs"));
    }
    let id = id::get()?;
    super::work::after_asking()?;
    Ok(id)
}

/// `synod_txn_status(id)`
pub fn txn_status(id: &[u8]) -> Result<Outcome, Refusal> {
    is_on_primary()?;
    let id = str::from_utf8(id).ok().and_then(|text| text.parse().ok());
    let id = id.ok_or_else(|| {
        Refusal::error(SqlState::BAD_ARGUMENT, "synod_txn_status takes an ID such as '21-4711'")
    })?;
    id::before_lookup(id);
    let deadline = Instant::now() + Call::OUTCOME_WAIT + STORES_SLACK;
    let outcome = match store::call(Call::Outcome { id, asker: server::ordinary_user() }, Some(deadline))? {
        Some(Answer::Outcome(outcome)) => outcome,
        Some(Answer::Position(_)) => unreachable!("the store answers what it is asked"),
        None => Outcome::Pending,
    };
    if outcome == Outcome::Committed {
        visibility::wait_for_commits(store::memory().proposed());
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
    position_from(Call::PositionOf(lsn), None)
}

fn extent_of(shows: impl Fn(u32) -> bool, is_on_primary: bool) -> Result<Lsn, NoExtent> {
    let memory = store::memory();
    let end = if is_on_primary { memory.proposed() } else { wal::replayed() };
    if is_on_primary {
        // A commit is added to the recent ones just after it has become visible.
        visibility::wait_for_commits(wal::reserved());
    }
    memory.recent_commits.extent_of(shows, end, memory.slots().len())
}

/// False if `query` names `synod_position`, and its snapshot on the primary is at no position.
pub fn can_tell_position(query: &[u8], shows: &dyn Fn(u32) -> bool) -> bool {
    const NAME: &[u8] = b"synod_position";
    DOOR.get() != Some(Door::Primary)
        || !query.windows(NAME.len()).any(|it| it.eq_ignore_ascii_case(NAME))
        || extent_of(shows, true) != Err(NoExtent::HasHole)
}

/// `synod_position()`: the statement's snapshot shows every commit up to it, and none beyond.
pub fn position() -> Result<Position, Refusal> {
    position_within(None)
}

fn position_within(deadline: Option<Instant>) -> Result<Position, Refusal> {
    let is_on_primary = is_on_primary()?;
    let why = "there is no snapshot here; call synod_position in a query";
    let shows = snapshot::shows().ok_or_else(|| Refusal::error(SqlState::NOT_READY, why))?;
    let extent = extent_of(shows, is_on_primary).map_err(|why| match why {
        NoExtent::TooOld => Refusal::error(
            SqlState::SNAPSHOT_TOO_OLD,
            "this snapshot is too old to have a known position; ask at the start of the transaction",
        ),
        NoExtent::HasHole => Refusal::error(
            SqlState::SERIALIZATION_FAILURE,
            "this snapshot was taken while one commit overtook another, so it has no position; try the transaction again",
        ),
    })?;
    if is_on_primary && !store::wait_chosen_by(extent, deadline) {
        return Err(timed_out());
    }
    position_from(Call::PositionBy(extent), deadline)
}

/// `synod_wait(position, ms)`: the session's next statement sees every commit up to the result.
pub fn wait(position: i64, milliseconds: i64) -> Result<Position, Refusal> {
    let is_on_primary = is_on_primary()?;
    let (Ok(position), Ok(milliseconds)) = (u64::try_from(position), u64::try_from(milliseconds)) else {
        return Err(Refusal::error(SqlState::BAD_ARGUMENT, "synod_wait takes a position and milliseconds"));
    };
    if server::keeps_snapshot() {
        let why = "this transaction has its snapshot already; call synod_wait before BEGIN";
        return Err(Refusal::error(SqlState::NOT_SUPPORTED, why));
    }
    let limit = Duration::from_millis(milliseconds);
    let deadline = Instant::now().checked_add(limit + STORES_SLACK);
    // Even with no `BEGIN`, a pipeline or a function can go on to read from this statement's snapshot.
    let is_kept = server::is_above_read_committed();
    // A replica's store learns late how far its server has come, and the result must not fall below what a snapshot has reported.
    let seen = if is_kept || !is_on_primary {
        position_within(deadline).unwrap_or(Position(0))
    } else {
        Position(0)
    };
    if is_kept && seen >= Position(position) {
        return Ok(seen);
    }
    let reached = match store::call(Call::Reach(Position(position), limit), deadline)? {
        Some(Answer::Position(reached)) => Some(reached.max(seen)),
        _ => None,
    };
    let Some(reached) = reached.filter(|&it| it >= Position(position)) else {
        if snapshot::is_lone_call() {
            gate::excuse_error();
        }
        return Err(timed_out());
    };
    visibility::wait_for_commits(store::memory().proposed());
    snapshot::refresh_definitions();
    IS_BEHIND.set(is_kept);
    if seen < Position(position) {
        WAITED_FOR.set(WAITED_FOR.get().max(Some(Position(position))));
        HAS_IT.set(None);
    }
    Ok(reached)
}

/// Fails if the statement that begins would miss a commit that [`wait`] has promised it.
pub fn check_not_behind(reads_table: bool) -> Result<(), Refusal> {
    let why = "this transaction took its snapshot before it waited; send synod_wait as a request of its own";
    if IS_BEHIND.get() || (reads_table && WAITED_FOR.get().is_some_and(lacks)) {
        Err(Refusal::error(SqlState::NOT_SUPPORTED, why))
    } else {
        Ok(())
    }
}

/// Whether the statement's snapshot is known to lack `wanted`.
fn lacks(wanted: Position) -> bool {
    let age = snapshot::Age::now();
    if age.zip(HAS_IT.get()).is_some_and(|(age, known)| age.covers(known)) {
        return false;
    }
    let Ok(position) = position() else { return false };
    if position >= wanted {
        HAS_IT.set(age);
    }
    position < wanted
}

/// The transaction has ended, and so has its snapshot.
pub(super) fn after_transaction() {
    IS_BEHIND.set(false);
    WAITED_FOR.set(None);
}

/// Fails unless this process serves a client of a member.
fn is_on_primary() -> Result<bool, Refusal> {
    let why = "Synod's functions work only in a client's session on a member";
    DOOR.get().map(|door| door == Door::Primary).ok_or_else(|| Refusal::error(SqlState::NOT_READY, why))
}

/// It does not name the position, which may have been read from rows that are not chosen.
fn timed_out() -> Refusal {
    Refusal::error(SqlState::TIMED_OUT, "this member has not reached that position in time")
}

fn position_from(call: Call, deadline: Option<Instant>) -> Result<Position, Refusal> {
    match store::call(call, deadline)? {
        Some(Answer::Position(position)) => Ok(position),
        Some(Answer::Outcome(_)) => unreachable!("the store answers what it is asked"),
        None => Err(timed_out()),
    }
}
