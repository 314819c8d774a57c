//! Synod's SQL functions.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_config::Access;
use synod_mariadb_audit::RowSum;
use synod_runtime::{Admission, Role};
use synod_types::{Position, TxnId};
use wsrep::{Aggregate, Refusal, Thread, Value, export_aggregate, export_function};

use crate::client_error::{self, ClientError};
use crate::park::{WAIT, block_on_paced, block_on_unless};
use crate::recheck::Recheck;
use crate::session;
use crate::session::answers::refuse;
use crate::state::ProviderState;

export_function!("synod_last_commit", [], Integer, last_commit);
export_function!("synod_panic", [], Integer, panic);
export_function!("synod_position", [], Integer, position);
export_function!("synod_role", [], Text, role);
export_function!("synod_snapshot", [], Integer, snapshot);
export_function!("synod_txn_id", [], Text, txn_id);
export_function!("synod_txn_status", [Text], Text, txn_status);
export_function!("synod_wait", [Integer, Integer], Integer, wait);

pub const TEXT_FUNCTIONS: &[&str] = &["synod_role", "synod_txn_id", "synod_txn_status"];
export_aggregate!("synod_sum", Sum);

/// What members compare their rows by.
#[derive(Default)]
struct Sum(RowSum);

impl Aggregate for Sum {
    fn add<'a>(&mut self, values: impl Iterator<Item = Option<&'a [u8]>>) {
        self.0.add_row(values);
    }

    fn text(&self) -> String {
        self.0.to_string()
    }
}

fn answer<T>(
    thread: &Thread,
    work: impl FnOnce(&'static ProviderState) -> Result<T, ClientError>,
) -> Result<T, Refusal> {
    work(ProviderState::get()).map_err(|failure| refuse(thread, failure))
}

/// Rehearses a bug. It exists only once the machine's owner has run `CREATE FUNCTION`, and only on the socket file.
fn panic(thread: &Thread, _: &[Value]) -> Result<u64, Refusal> {
    assert!(thread.is_remote(), "synod_panic() was called");
    Err(refuse(thread, ClientError::new(client_error::NOT_SUPPORTED, "this works only on the socket file")))
}

fn last_commit(thread: &Thread, _: &[Value]) -> Result<u64, Refusal> {
    Ok(session::with(thread, |local| local.last_commit.0))
}

/// Stands for the position of a snapshot that was taken beside a stuck commit.
pub const UNKNOWN_POSITION: u64 = u64::MAX;

/// Whether a statement's snapshot must be at an exact position. That is worth a wait only if a client may hear of it. But a view
/// or a stored function can ask for it in any statement, and after the snapshot has been taken.
pub fn may_ask_for_position(thread: &Thread) -> bool {
    const NAME: &[u8] = b"synod_position";
    let names_it = |statement: &[u8]| statement.windows(NAME.len()).any(|it| it.eq_ignore_ascii_case(NAME));
    thread.is_remote() || thread.is_replicated() || (thread.is_selecting() && thread.with_query(names_it))
}

/// That of the session's snapshot, or else the member's.
///
/// A member that is still recovering has no position to give: it might be below one that it gave before a crash.
fn position(thread: &Thread, _: &[Value]) -> Result<u64, Refusal> {
    answer(thread, |provider| {
        session::with(thread, |local| local.session.admission(&provider.standing))?;
        let position = match thread.snapshot_position() {
            Some(position) => if_known(position)?,
            None => {
                // A locking read gets a commit's rows a moment before the member has its position.
                provider.snapshots.between_commits(|| ());
                provider.order.committed().0
            }
        };
        Ok(tell_of(thread, position))
    })
}

/// Has the thread's answer wait until `position` is chosen.
fn tell_of(thread: &Thread, position: u64) -> u64 {
    session::with(thread, |local| local.gate.note(Position(position)));
    position
}

fn if_known(position: u64) -> Result<u64, ClientError> {
    let why = "this snapshot was taken beside a slow commit, so its position is not known; try the transaction again";
    if position == UNKNOWN_POSITION {
        Err(ClientError::new(client_error::TIMED_OUT, why))
    } else {
        Ok(position)
    }
}

/// A session that has a role keeps it until it is closed.
fn role(thread: &Thread, _: &[Value]) -> Result<String, Refusal> {
    let provider = ProviderState::get();
    // The recovery may have ended since the statement began.
    if thread.is_remote() && session::with(thread, |local| local.session.has_seen_recovery.load(SeqCst)) {
        return Ok(Role::Recovering.to_string());
    }
    let admission = thread
        .is_remote()
        .then(|| session::with(thread, |local| local.session.admission(&provider.standing)));
    // This also waits until the server is ready for that role.
    let shown = provider.shown_role();
    let own = |it: Admission<_>| if it.primary().is_some() { Role::Primary } else { Role::Replica };
    Ok(admission.and_then(Result::ok).map_or(shown, own).to_string())
}

/// Takes the transaction's snapshot, unless it has one, and returns its exact position. Later commits wait
/// for that instant, and never for the client.
fn snapshot(thread: &Thread, _: &[Value]) -> Result<u64, Refusal> {
    answer(thread, |provider| {
        if !thread.has_begun() {
            return Err(ClientError::new(
                client_error::BAD_ARGUMENT,
                "call synod_snapshot right after BEGIN",
            ));
        }
        if !thread.keeps_snapshot() {
            let why = "later reads would not use this snapshot; begin the transaction at REPEATABLE READ";
            return Err(ClientError::new(client_error::NOT_SUPPORTED, why));
        }
        session::with(thread, |local| local.session.admission(&provider.standing))?;
        let hold = provider.order.hold_in_turn();
        let began = Instant::now();
        let late = || {
            ClientError::new(
                client_error::TIMED_OUT,
                "a schema change or a large commit is under way; try again",
            )
        };
        block_on_paced(provider.order.shown(hold.position), Recheck::with_limit(WAIT), || {
            ClientError::of_interruption(thread).or_else(|| (began.elapsed() > WAIT).then(late))
        })?;
        let earlier = thread.snapshot_position();
        thread.begin_snapshot();
        earlier.map_or(Ok(hold.position.0), if_known).map(|position| tell_of(thread, position))
    })
}

fn txn_id(thread: &Thread, _: &[Value]) -> Result<String, Refusal> {
    answer(thread, |provider| {
        let sequencer = provider.standing.term_of(thread)?;
        // A retry would take this ID for its own. Its `BEGIN` would then spend it, and commit under another.
        if thread.is_in_denied_transaction() {
            return Err(ClientError::denied_before());
        }
        let ends_request = session::with(thread, |local| !local.has_more_statements(thread));
        let (id, oldest) = session::with(thread, |local| {
            let old = local.id.take_ambiguous(thread, ends_request);
            let (session, owner) = (local.session.clone(), local.user.clone());
            let id = local.id.get_or_reserve(thread, ends_request, || sequencer.reserve(session, owner)).id;
            (id, old.and_then(|old| local.id.keep_former(old)))
        });
        oldest.map_or(Ok(()), |it| it.make_unclear(thread)).map(|()| id.to_string())
    })
}

fn txn_status(thread: &Thread, arguments: &[Value]) -> Result<String, Refusal> {
    answer(thread, |provider| {
        let id = match arguments {
            [Value::Text(text)] => String::from_utf8_lossy(text).parse::<TxnId>().ok(),
            _ => None,
        };
        let id = id.ok_or(ClientError::new(
            client_error::BAD_ARGUMENT,
            "synod_txn_status takes an ID such as '21-4711'",
        ))?;
        session::with(thread, |local| local.id.before_lookup(thread, id));
        let is_admin = |name: &str| match &provider.config.users[..] {
            [] => true,
            users => users.iter().any(|user| user.name == name && user.access == Access::Admin),
        };
        let user = Some(thread.user()).filter(|name| thread.is_remote() && !is_admin(name));
        let runtime = provider.standing.runtime().ok_or_else(ClientError::recovering)?;
        let lookup = provider.tasks.spawn(async move {
            crate::session::lookup::outcome(provider, runtime, id, user.as_deref()).await
        });
        let outcome = block_on_unless(lookup, || ClientError::of_interruption(thread))?;
        Ok(outcome.expect("a lookup does not panic").to_string())
    })
}

/// Returns the position that the member has reached. It fails if the session would still read older rows.
fn wait(thread: &Thread, arguments: &[Value]) -> Result<u64, Refusal> {
    answer(thread, |provider| {
        let &[Value::Integer(position @ 0..), Value::Integer(limit @ 0..)] = arguments else {
            return Err(ClientError::new(
                client_error::BAD_ARGUMENT,
                "synod_wait takes a position and milliseconds",
            ));
        };
        let admission = session::with(thread, |local| local.session.admission(&provider.standing))?;
        let (began, limit) = (Instant::now(), Duration::from_millis(limit as u64));
        let late = || {
            ClientError::new(
                client_error::TIMED_OUT,
                format!("this member has not reached position {position}"),
            )
        };
        let reached = provider.order.reached(Position(position as u64));
        block_on_paced(reached, Recheck::with_limit(limit), || {
            (admission.is_over().then(|| provider.standing.role_changed(&admission)))
                .or_else(|| ClientError::of_interruption(thread))
                .or_else(|| (began.elapsed() >= limit).then(late))
        })?;
        let is_too_old = |snapshot| snapshot < position as u64 || snapshot == UNKNOWN_POSITION;
        if position > 0 && thread.snapshot_position().is_some_and(is_too_old) {
            let why = format!(
                "this transaction's snapshot may be older than position {position}; roll back, and wait before reading"
            );
            return Err(ClientError::new(client_error::TIMED_OUT, why));
        }
        Ok(provider.order.position().0)
    })
}
