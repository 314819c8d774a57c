//! A schema change in the session that has sent it: [steps 1 to 3](super).

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use parking_lot::MutexGuard;
use synod_mariadb_record::Draft;
use synod_mariadb_server::Footprint;
use synod_runtime::Fault;
use synod_types::Tip;
use wsrep::{Subject, Thread};

use crate::accounts::{configured, default_roles};
use crate::client_error::{self, ClientError};
use crate::commit::sequencer::{Offer, Sequencer};
use crate::park::block_on;
use crate::rules::{self, Occasion};
use crate::schema::outcome::{Ending, Outcome, is_digest_of_nothing, shows_in_definitions};
use crate::schema::pacing::keep_copies_off;
use crate::schema::{
    Schema, builds, collations, entry_gate, event_text, many_tables, recovery, rehearsal, statement_of,
    system_tables, takeover,
};
use crate::session;
use crate::state::ProviderState;

/// The change that a session runs now.
pub struct Running {
    pub tip: Tip,
    /// The term in which it was logged.
    pub sequencer: Arc<Sequencer>,
    /// As they are in the log.
    pub events: Vec<u8>,
    /// Whether its client was told its ID beforehand.
    pub is_id_known: bool,
    pub connection: u64,
    pub began: Instant,
    /// Whether it [may take effect](takeover::approve_before), once that is decided.
    pub approval: Option<Result<(), ClientError>>,
    /// Whether it is about a view or a trigger.
    is_of_view: bool,
    /// Whether all that it may do shows in the definitions.
    shows_in_definitions: bool,
    /// Whether the session has met an error since the change began, even one that the server has passed over.
    pub has_met_error: bool,
}

thread_local! {
    /// Keeps other sessions' changes out of the log until this thread's has ended.
    static TURN: RefCell<Option<MutexGuard<'static, ()>>> = const { RefCell::new(None) };
    /// Keeps clients out of the system tables until its statement has ended.
    static RESERVATION: RefCell<Option<system_tables::Reservation>> = const { RefCell::new(None) };
}

/// Reads from the running change. That holds a lock, so `read` must not call the server.
pub fn running<T>(schema: &Schema, read: impl FnOnce(&Running) -> T) -> T {
    read(schema.running.lock().as_ref().expect("a schema change has begun"))
}

/// Steps 1 and 2, up to the statement itself.
pub fn begin(
    provider: &'static ProviderState,
    thread: &Thread,
    sequencer: Arc<Sequencer>,
    events: &[u8],
    names: &[Vec<&[u8]>],
) -> Result<Tip, ClientError> {
    let restored = event_text::restore_text(thread, events);
    let events = restored.as_deref().unwrap_or(events);
    rules::check(provider.catalog(), thread, Occasion::Logging(events))?;
    many_tables::check(provider, thread, names)?;
    // A rehearsal would wait for a copy without a limit.
    drop(keep_copies_off(provider, thread)?);
    thread.with_query(rehearsal::check_names)?;
    let creates = thread.is_creating_table() || thread.is_creating_sequence();
    let replaces = creates && rehearsal::check(provider, thread, events)?;
    if replaces {
        rules::check(provider.catalog(), thread, Occasion::Replacing(names))?;
    }
    let (_pace, turn) =
        provider.schema.pacing.wait_for_turn(provider, thread, || is_safe(provider, events))?;
    if !thread.reopen_locked_tables() {
        return Err(ClientError::new(thread.error(), "the locked tables could not be opened again"));
    }
    let no_copy = keep_copies_off(provider, thread)?;
    let exact = synod_mariadb_record::with_clock(events, thread.microseconds(), &thread.time_zone());
    let exact = exact.expect("the server's own events are well formed");
    let exact = event_text::spell_out(provider.catalog(), thread, exact)?;
    let is_id_known = session::with(thread, |local| local.id.get().is_some());
    let tip = log(provider, thread, &sequencer, &exact)?;
    // The server has looked up the trigger's table before it offered the statement. If that has gone meanwhile, it would
    // delete a part of the trigger and succeed, and replicas would delete all of it or fail.
    let moves_before = session::with(thread, |local| local.trigger_moves);
    if thread.is_dropping_trigger() && provider.schema.trigger_moves() != moves_before {
        let why = "another schema change may have moved the trigger meanwhile; try it again";
        return Err(call_off(
            provider,
            thread,
            &sequencer,
            tip,
            ClientError::new(client_error::ABORTED, why),
        ));
    }
    // Another change may have made a table of that name meanwhile.
    if replaces && let Err(failure) = rules::check(provider.catalog(), thread, Occasion::Replacing(names)) {
        return Err(call_off(provider, thread, &sequencer, tip, failure));
    }
    if let Err(failure) = collations::check(thread)
        .and_then(|()| default_roles::check(thread, events))
        .and_then(|()| rules::check(provider.catalog(), thread, Occasion::Starting(names)))
    {
        return Err(call_off(provider, thread, &sequencer, tip, failure));
    }
    let Ok(reservation) = system_tables::reserve(provider, &statement_of(events), Some(thread.connection()))
    else {
        let why = "another session uses the tables of accounts or stored programs, and does not end";
        return Err(call_off(
            provider,
            thread,
            &sequencer,
            tip,
            ClientError::new(client_error::TIMED_OUT, why),
        ));
    };
    if thread.subject() == Some(Subject::Accounts) {
        let Some(users) = configured::describe(provider, Some(statement_of(events))) else {
            let why = ClientError::new(client_error::ABORTED, "the tables of accounts are locked; try again");
            return Err(call_off(provider, thread, &sequencer, tip, why));
        };
        *provider.schema.users_before.lock() = Some((tip.position, users));
    }
    if let Err(failure) = takeover::approve_at_start(provider, thread, tip, events, names) {
        return Err(call_off(provider, thread, &sequencer, tip, failure));
    }
    provider.order.claim(tip.position);
    drop(no_copy);
    start(provider, thread, sequencer, tip, exact, is_id_known);
    TURN.set(Some(turn));
    RESERVATION.set(reservation);
    Ok(tip)
}

/// Step 1. Returns once all before the change has been committed.
fn log(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: &Sequencer,
    events: &[u8],
) -> Result<Tip, ClientError> {
    let mut draft = Draft::default();
    draft.append(events);
    let tip = sequencer.commit(thread, &mut draft, Offer::SchemaChange)?;
    block_on(provider.order.reached(tip.position.previous()));
    Ok(tip)
}

/// Makes the change at `tip`, which is claimed, the running one.
fn start(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: Arc<Sequencer>,
    tip: Tip,
    events: Vec<u8>,
    is_id_known: bool,
) {
    recovery::start(provider, tip, &events, thread.subject().is_none_or(Subject::may_write_system_tables));
    entry_gate::wait_for_others();
    let is_shown = !matches!(thread.subject(), None | Some(Subject::Accounts | Subject::Extension));
    let running = Running {
        tip,
        sequencer,
        connection: thread.connection(),
        began: Instant::now(),
        approval: None,
        is_of_view: thread.subject() == Some(Subject::ViewOrTrigger),
        shows_in_definitions: is_shown && shows_in_definitions(&statement_of(&events)),
        events,
        is_id_known,
        has_met_error: false,
    };
    *provider.schema.running.lock() = Some(running);
    provider.schema.reply_gate.begin(thread, tip.position);
    provider.sql_thread.wake();
    // No replica would stop at the same point. Only `time_limit` interrupts it from now on, where that undoes it all.
    thread.ignore_interruptions();
}

/// Ends the running change as void, and lets commits follow it, while its statement goes on as a [build](builds).
pub fn suspend(provider: &ProviderState) {
    let (position, sequencer) = running(&provider.schema, |it| (it.tip.position, it.sequencer.clone()));
    provider.schema.reply_gate.forget();
    recovery::forget(provider, position);
    *provider.schema.running.lock() = None;
    provider.queue.end_own_change(position, false);
    sequencer.finish_schema_change(position, Ending::BUILDING, false);
}

/// Logs such a statement again, as the change that takes effect.
pub fn resume(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: Arc<Sequencer>,
    events: Vec<u8>,
) -> Result<(), ClientError> {
    // A copy of the rows waits for none of a build's locks, and so ends by itself.
    let no_copy = loop {
        match keep_copies_off(provider, thread) {
            Ok(no_copy) => break no_copy,
            Err(_) if sequencer.is_ending() => return Err(provider.standing.not_primary()),
            Err(_) => {}
        }
    };
    let tip = log(provider, thread, &sequencer, &events)?;
    provider.order.claim(tip.position);
    drop(no_copy);
    start(provider, thread, sequencer, tip, events, false);
    Ok(())
}

/// Whether a crash at any moment of the next change leaves a member its rows.
pub fn is_safe(provider: &ProviderState, events: &[u8]) -> bool {
    is_atomic(provider, events) && !alters_beside_foreign_keys(provider, events)
}

/// Whether a crash will leave the next change either whole or undone. One that runs now may be giving its table partitions.
fn is_atomic(provider: &ProviderState, events: &[u8]) -> bool {
    provider.schema.running() != Some(provider.schema.last_non_atomic())
        && Footprint::covers(".".as_ref(), &statement_of(events)).unwrap_or(false)
}

/// Whether a crash at the very end of the next change may cost a member its rows, even if it is atomic otherwise.
fn alters_beside_foreign_keys(provider: &ProviderState, events: &[u8]) -> bool {
    let statement = statement_of(events);
    Footprint::alters_table(&statement)
        && !Footprint::only_toggles_keys(&statement)
        && recovery::sum_foreign_keys(provider) != Some(0)
}

/// Logs a void result for a change that has not begun, and returns the error for its client.
fn call_off(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: &Sequencer,
    tip: Tip,
    why: ClientError,
) -> ClientError {
    session::lookup::note_failure(provider, tip.id);
    provider.queue.end_own_change(tip.position, false);
    let ending = Ending { error: why.code, is_void: true, digest: None };
    let result = sequencer.finish_schema_change(tip.position, ending, true);
    let is_chosen = result.is_some_and(|result| sequencer.wait(thread, result).is_ok());
    if is_chosen { why } else { session::with(thread, |local| local.note_doubt(tip.id)) }
}

/// The thread is raising the error `code`. Returns the true one, if a `KILL` has caused it in a schema change.
///
/// A `KILL` gets through while the server uses the tables of statistics, with `wsrep_on` turned off. It then fails the parsing of
/// triggers, unless that is for a `RENAME TABLE`. Only the true error keeps [`end`] from logging a result that no replica would come to.
pub fn forget_kill(provider: &ProviderState, thread: &Thread, code: u32) -> Option<ClientError> {
    const SYNTAX: u32 = 1064;
    let is_own = || provider.schema.connection() == Some(thread.connection());
    (code == SYNTAX && is_own() && thread.is_interrupted()).then(|| {
        thread.ignore_interruptions();
        ClientError::interrupted()
    })
}

/// The thread's statement is over.
pub fn end(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let _turn = TURN.take();
    RESERVATION.set(None);
    builds::primary::end_statement(provider);
    // A build that has failed was not logged again.
    let is_running = provider.schema.connection() == Some(thread.connection());
    if is_running { finish(provider, thread) } else { Ok(()) }
}

/// The rest of step 2, and step 3.
fn finish(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let (tip, sequencer, is_of_view) =
        running(&provider.schema, |it| (it.tip, it.sequencer.clone(), it.is_of_view));
    provider.schema.reply_gate.end_statement();
    // `CREATE VIEW` may run a function to learn a column's type, and the server ends the change with that function's first
    // statement. The view would be made after its result. No handler in the function can take the interruption.
    if is_of_view && thread.subject() != Some(Subject::ViewOrTrigger) {
        let why = "this cannot be replicated: a function runs a statement during CREATE VIEW; declare it NOT DETERMINISTIC";
        thread.raise(client_error::NOT_SUPPORTED, why);
        thread.interrupt();
    }
    let error = thread.error();
    let outcome = own_outcome(provider, thread, tip);
    let ending = outcome.ending();
    let has_left_no_trace = ending.is_void && outcome.is_without_effect;
    // Statements about triggers lock the trigger's name, and so cannot surprise each other.
    if provider.schema.observer.has_touched_triggers() && thread.subject() != Some(Subject::ViewOrTrigger) {
        provider.schema.trigger_moves.fetch_add(1, SeqCst);
    }
    default_roles::end_change(thread);
    // The server has forgotten a timeout by now.
    let is_stopped = thread.is_interrupted()
        || [client_error::INTERRUPTED, client_error::STATEMENT_TIMEOUT, client_error::TIMED_OUT]
            .contains(&error);
    if error != 0 && !ending.is_void && is_stopped {
        // No replica would stop at the same point, and it is better to lose one copy than all the others.
        provider
            .process
            .fail(Fault::Diverged(format!("error {error} has stopped a schema change halfway, here alone")));
    }
    if ending.is_void {
        session::lookup::note_failure(provider, tip.id);
    }
    if has_left_no_trace {
        provider.schema.reply_gate.forget();
        recovery::forget(provider, tip.position);
    } else {
        recovery::finish(provider, tip, outcome);
    }
    *provider.schema.running.lock() = None;
    provider.queue.end_own_change(tip.position, !has_left_no_trace);
    let result = sequencer.finish_schema_change(tip.position, ending, true);
    let is_chosen = result.is_some_and(|result| sequencer.wait(thread, result).is_ok());
    if is_chosen && !ending.is_void {
        provider.schema.reply_gate.forget();
    }
    if !has_left_no_trace {
        // Until the result is chosen, a strong read on a replica would give the position before this one.
        provider.order.advance(tip.position.previous(), tip);
    }
    if !is_chosen {
        // The next primary's result counts, and it may differ.
        return Err(session::with(thread, |local| local.note_doubt(tip.id)));
    }
    // `synod follow` must get the error that the old server had, and knows that such a statement has taken effect.
    let is_partial = error != 0 && !ending.is_void && thread.user() != wsrep::FOLLOWER;
    if error == 0 || is_partial {
        session::with(thread, |local| local.note_commit(tip));
    }
    if is_partial {
        let failure = ClientError::new(error, thread.message()).after_commit(tip.id);
        thread.forget_error();
        return Err(failure);
    }
    Ok(())
}

fn own_outcome(provider: &ProviderState, thread: &Thread, tip: Tip) -> Outcome {
    // `OPTIMIZE` and its like give the client their error as a row, also when they are a part of `ALTER TABLE`.
    let is_stopped_quietly = thread.error() == 0 && thread.has_overrun_limit();
    let error = if is_stopped_quietly { client_error::STATEMENT_TIMEOUT } else { thread.error() };
    let errors = Vec::from_iter((error != 0).then_some(error));
    if error != 0 && thread.is_renaming_tables() {
        provider.schema.observer.undo_rewording(provider);
    }
    let mut outcome = provider.schema.observer.end(provider, errors, false);
    let is_idle = running(&provider.schema, |it| it.shows_in_definitions)
        && provider.schema.observer.has_kept_definitions(provider, &outcome);
    outcome.idle = is_idle.then_some(tip.id);
    if thread.subject() == Some(Subject::Maintenance) {
        // `OPTIMIZE` writes the same definitions anew. It passes over a table that this session has hidden or not locked,
        // and a `KILL` can stop it, so which of them it has written tells nothing.
        outcome.is_without_effect = error != 0;
        outcome.digest = None;
    } else if is_stopped_quietly && !outcome.is_without_effect {
        // The limit came too late to stop it.
        outcome.errors.clear();
    } else if error == 0 && thread.is_altering_table() && running(&provider.schema, |it| it.has_met_error) {
        // `OPTIMIZE PARTITION` may have failed for this session alone, and replicas then write the same definition anew.
        outcome.digest.take_if(|digest| is_digest_of_nothing(provider, *digest));
    }
    outcome
}
