//! Schema changes, and the other statements that every member runs for itself.
//!
//! 1. The primary logs the statement, and sequences nothing more.
//! 2. Once it is chosen, the primary runs it, between the two writes of a [`Marker`].
//! 3. The primary logs how it ended, and answers the client when that is chosen.
//! 4. Replicas then run it in the same way. One whose [`Outcome`] is not the primary's stops.
//!
//! Appliers have every privilege, and the server checks some of the sender's only in step 2. So the statement is
//! *provisional*: if the primary is lost before step 3, nobody else runs it. The next primary logs a void result, unless its
//! own rows hold the change. A member whose rows hold a void change is rebuilt, unless that has changed nothing.
//!
//! A record from below format level 3 is not marked as provisional. If it ends the log, it is treated as one all the same. If
//! anything but a result follows it, the members of that time have run it, and so does this one.
//!
//! A session can fail for reasons of its own, which no applier has: a time limit, its table locks, a client that hangs up.
//! So an attempt that has failed without effect leaves no trace here. It only gives a void result, and the change goes to
//! this member's applier like any other's.

pub mod collations;
pub mod entry_gate;
pub mod home;
pub mod orphaned;
pub mod outcome;
pub mod pacing;
pub mod rehearsal;
pub mod reply_gate;
pub mod rewrites;
pub mod shortage;
pub mod time_limit;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use synod_mariadb_record::{Draft, statements, without_foreign_key_checks};
use synod_mariadb_server::{Before, Footprint, HalfDrop, Marker, SUM_FOREIGN_KEYS, Stamp, Texts};
use synod_runtime::Fault;
use synod_types::{Epoch, Position, Timestamp, Tip};
use wsrep::{Applier, Flags, NewTable, Pass, Sql, Subject, Thread, Uncached};

use crate::accounts::configured::{self, UserOverlay};
use crate::accounts::roster::Roster;
use crate::client_error::{self, ClientError};
use crate::commit::sequencer::{Offer, Sequencer};
use crate::legacy::doubtful::Doubtful;
use crate::legacy::replay_accounts;
use crate::maintenance::inspect;
use crate::park::block_on;
use crate::rules::{foreign_keys, replacements, statement_text, table_rules, variables};
use crate::schema::orphaned::Orphans;
use crate::schema::outcome::{
    Ending, Observer, Outcome, is_digest_of_earlier_build, is_digest_of_nothing, shows_in_definitions,
};
use crate::schema::pacing::{Pacing, keep_copies_off};
use crate::schema::reply_gate::ReplyGate;
use crate::schema::shortage::Shortage;
use crate::state::ProviderState;
use crate::{apply, session};

pub struct Schema {
    /// The last change that has finished here, and how it ended.
    last: Mutex<Option<(Position, Outcome)>>,
    observer: Observer,
    /// Whether the log says that the change which runs now has succeeded, perhaps under an earlier build's rules.
    is_known_to_succeed: AtomicBool,
    /// The change that a session runs now, and its term.
    running: Mutex<Option<(Tip, Arc<Sequencer>)>>,
    /// That of the change that has begun, if it has one.
    footprint: Mutex<Option<Footprint>>,
    /// Is held for as long as a change runs, since each member has other things in its caches.
    uncached: Mutex<Option<Uncached>>,
    /// The connection that runs it, or ran the last.
    connection: AtomicU64,
    /// Whether that change is about a view or a trigger.
    is_of_view: AtomicBool,
    /// Whether all that it may do shows in the definitions.
    shows_in_definitions: AtomicBool,
    /// The tables that the last change to begin has dropped.
    dropped: Mutex<Vec<[String; 2]>>,
    /// The last statement about accounts that a session has begun, and the [configured] users before it.
    users_before: Mutex<Option<(Position, Vec<u8>)>>,
    pub doubtful: Doubtful,
    /// A change from before this time may have been logged under other configured users.
    started: Timestamp,
    /// A change whose client has no answer unless the log goes beyond it, and the epoch of its primary.
    unacknowledged: Mutex<Option<(Position, Epoch)>>,
    /// The position of the last change that has begun in this process, or 0.
    last_begun: AtomicU64,
    /// The position of the last change that a crash could have split, or of a later one, or 0.
    last_non_atomic: AtomicU64,
    /// The position of the last `ALTER TABLE` that began while there were foreign keys, or 0.
    last_beside_foreign_keys: AtomicU64,
    /// The position of the change that waits for other sessions to close its tables, or 0.
    needs_tables: AtomicU64,
    /// How many of the sessions' changes may have renamed or dropped a table that has triggers.
    trigger_moves: AtomicU64,
    /// A statement with a lower number began before an applier had finished its last change.
    pub first_statement_after: AtomicU64,
    /// Whether the session has met an error since its change began, even one that the server has passed over.
    has_met_error: AtomicBool,
    pacing: Pacing,
    pub orphans: Orphans,
    pub reply_gate: ReplyGate,
    pub roster: Roster,
    /// Is set once an applier's change has not fitted on the disk.
    pub shortage: OnceLock<Shortage>,
}

impl Schema {
    pub fn new(marker: Option<Marker>) -> Self {
        let is_inside_a_change = matches!(marker, Some(Marker::Started(_)));
        let mut dropped = Vec::new();
        let last = match marker {
            Some(Marker::Finished(position, errors, digest, tables, idle)) => {
                dropped = tables;
                Some((position, Outcome { errors, is_without_effect: false, digest, idle }))
            }
            Some(Marker::Started(_)) | None => None,
        };
        let observer = Observer::default();
        let change = last.as_ref().map_or(Texts::NO_CHANGE, |(position, _)| *position);
        *observer.texts.lock() = Texts::load(".".as_ref(), change);
        if !is_inside_a_change {
            observer.texts.lock().take_if_unknown(".".as_ref(), change);
        }
        Self {
            last_non_atomic: last.as_ref().map_or(0, |(position, _)| position.0).into(),
            last_beside_foreign_keys: 0.into(),
            pacing: Pacing::default(),
            orphans: Orphans::default(),
            roster: Roster::default(),
            shortage: OnceLock::new(),
            reply_gate: ReplyGate::of(last.as_ref().map(|(position, _)| *position)),
            last: Mutex::new(last),
            running: Mutex::default(),
            footprint: Mutex::default(),
            uncached: Mutex::default(),
            connection: 0.into(),
            is_of_view: false.into(),
            shows_in_definitions: false.into(),
            dropped: Mutex::new(dropped),
            users_before: Mutex::default(),
            doubtful: Doubtful::default(),
            started: Timestamp::now(),
            observer,
            is_known_to_succeed: false.into(),
            unacknowledged: Mutex::default(),
            last_begun: 0.into(),
            has_met_error: false.into(),
            needs_tables: 0.into(),
            trigger_moves: 0.into(),
            first_statement_after: 0.into(),
        }
    }

    pub fn last_begun(&self) -> Position {
        Position(self.last_begun.load(SeqCst))
    }

    pub fn last_non_atomic(&self) -> Position {
        Position(self.last_non_atomic.load(SeqCst))
    }

    /// The last change in which a crash could have cost a member its rows, if only at its very end.
    pub fn last_at_risk(&self) -> Position {
        self.last_non_atomic().max(Position(self.last_beside_foreign_keys.load(SeqCst)))
    }

    pub fn trigger_moves(&self) -> u64 {
        self.trigger_moves.load(SeqCst)
    }

    /// The connection that runs a change now.
    pub fn connection(&self) -> Option<u64> {
        self.running().map(|_| self.connection.load(SeqCst))
    }

    pub fn set_needs_tables(&self, change: Option<Position>) {
        self.needs_tables.store(change.unwrap_or_default().0, SeqCst);
    }

    /// Whether the change at `position` waits for other sessions to close its tables.
    pub fn needs_tables(&self, position: Position) -> bool {
        self.needs_tables.load(SeqCst) == position.0
    }

    pub fn note_error(&self, thread: &Thread) {
        if thread.is_changing_schema() {
            self.has_met_error.store(true, SeqCst);
        }
    }

    pub fn note_drop(&self, thread: &Thread, names: [&[u8]; 2]) {
        if thread.is_changing_schema() {
            self.dropped.lock().push(names.map(|name| String::from_utf8_lossy(name).into()));
        }
    }

    /// Views go in the same list, so that the marker keeps them too.
    pub fn note_dropped_views(&self, views: Vec<[String; 2]>) {
        self.dropped.lock().extend(views.into_iter().map(Draft::as_view));
    }

    /// The file of a view or of triggers that something other than a schema change has altered.
    pub fn find_altered_text(&self) -> Option<std::path::PathBuf> {
        self.observer.texts.lock().find_altered(".".as_ref())
    }

    /// Whether the change that runs now has dropped any.
    pub fn has_dropped_tables(&self) -> bool {
        !self.dropped.lock().is_empty()
    }

    /// Whether it has dropped the table with this [hash](crate::commit::conflicts::table_hash).
    pub fn has_dropped(&self, table: u64) -> bool {
        self.dropped
            .lock()
            .iter()
            .any(|names| crate::commit::conflicts::table_hash(names.each_ref()) == table)
    }

    /// The tables that the change at `position` has dropped, if it is the last.
    pub fn dropped_by(&self, position: Position) -> Vec<[String; 2]> {
        if self.outcome_at(position).is_some() { self.dropped.lock().clone() } else { Vec::new() }
    }

    pub fn users_before(&self, change: Position) -> Option<Vec<u8>> {
        self.users_before.lock().take().filter(|(position, _)| *position == change).map(|(_, users)| users)
    }

    pub fn set_unacknowledged(&self, change: Option<(Position, Epoch)>) {
        *self.unacknowledged.lock() = change;
    }

    /// The position that a strong read must wait for, if the leader of `epoch` has confirmed that the log ends at `confirmed`.
    /// It need not wait for a schema change that still runs on the primary, since no member shows that position until
    /// its result is chosen or its epoch is over. So reads go on meanwhile.
    pub fn needed_for_reads(&self, confirmed: Position, epoch: Epoch) -> Position {
        // These rows hold a change that has no result yet, and may turn out to be void.
        if self.outcome_at(confirmed).is_some() {
            return confirmed.next();
        }
        let is_running = *self.unacknowledged.lock() == Some((confirmed, epoch));
        if is_running { confirmed.previous() } else { confirmed }
    }

    /// The position of the change that a session runs now.
    pub fn running(&self) -> Option<Position> {
        self.running.lock().as_ref().map(|(tip, _)| tip.position)
    }

    /// How the change at `position` ended here, if it is the last.
    pub fn outcome_at(&self, position: Position) -> Option<Outcome> {
        self.last.lock().clone().filter(|(last, _)| *last == position).map(|(_, outcome)| outcome)
    }
}

/// Steps 1 and 2, up to the statement itself.
pub fn begin(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: Arc<Sequencer>,
    events: &[u8],
    names: &[Vec<&[u8]>],
) -> Result<Tip, ClientError> {
    variables::check(thread, events)?;
    statement_text::check(thread, events)?;
    crate::accounts::senders::check(thread, events)?;
    crate::rules::depth::check(events)?;
    // A rehearsal would wait for a copy without a limit.
    drop(keep_copies_off(provider, thread)?);
    thread.with_query(rehearsal::check_names)?;
    let creates = thread.is_creating_table() || thread.is_creating_sequence();
    let replaces = creates && rehearsal::check(provider, thread, events)?;
    if replaces {
        replacements::check(names)?;
    }
    let _turn = provider.schema.pacing.wait_for_turn(
        provider,
        thread,
        || is_atomic(provider, events),
        || alters_beside_foreign_keys(provider, events),
    )?;
    if !thread.reopen_locked_tables() {
        return Err(ClientError::new(thread.error(), "the locked tables could not be opened again"));
    }
    let no_copy = keep_copies_off(provider, thread)?;
    let exact = synod_mariadb_record::with_clock(events, thread.microseconds(), &thread.time_zone());
    let mut draft = Draft::default();
    draft.append(&exact.expect("the server's own events are well formed"));
    let tip = sequencer.commit(thread, &mut draft, Offer::SchemaChange)?;
    block_on(provider.order.reached(tip.position.previous()));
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
    if replaces && let Err(failure) = replacements::check(names) {
        return Err(call_off(provider, thread, &sequencer, tip, failure));
    }
    if let Err(failure) = crate::schema::collations::check(thread) {
        return Err(call_off(provider, thread, &sequencer, tip, failure));
    }
    if thread.subject() == Some(Subject::Accounts) {
        let Some(users) = configured::describe(provider, Some(statement_of(events))) else {
            let why = ClientError::new(client_error::ABORTED, "the tables of accounts are locked; try again");
            return Err(call_off(provider, thread, &sequencer, tip, why));
        };
        *provider.schema.users_before.lock() = Some((tip.position, users));
    }
    provider.order.claim(tip.position);
    drop(no_copy);
    start(provider, tip, events, thread.subject().is_none_or(Subject::may_write_system_tables));
    entry_gate::wait_for_others();
    provider.schema.has_met_error.store(false, SeqCst);
    provider.schema.connection.store(thread.connection(), SeqCst);
    provider.schema.is_of_view.store(thread.subject() == Some(Subject::ViewOrTrigger), SeqCst);
    let is_shown = !matches!(thread.subject(), None | Some(Subject::Accounts | Subject::Extension));
    provider
        .schema
        .shows_in_definitions
        .store(is_shown && shows_in_definitions(&statement_of(events)), SeqCst);
    *provider.schema.running.lock() = Some((tip, sequencer));
    provider.schema.reply_gate.begin(thread, tip.position);
    provider.sql_thread.wake();
    // No replica would stop at the same point. Only `time_limit` interrupts it from now on, where that undoes it all.
    thread.ignore_interruptions();
    Ok(tip)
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
        && sum_foreign_keys(provider) != Some(0)
}

/// Logs a void result for a change that has not begun, and returns the error for its client.
fn call_off(
    provider: &ProviderState,
    thread: &Thread,
    sequencer: &Sequencer,
    tip: Tip,
    why: ClientError,
) -> ClientError {
    provider.queue.end_own_change(tip.position, false);
    let ending = Ending { error: why.code, is_void: true, digest: None };
    let result = sequencer.finish_schema_change(tip.position, ending, true);
    let is_chosen = result.is_some_and(|result| sequencer.wait(thread, result).is_ok());
    if is_chosen { why } else { session::with(thread, |local| local.note_doubt(tip.id)) }
}

/// The change that a session or an applier runs is about to make `table`.
pub fn check_table(provider: &ProviderState, thread: &Thread, table: &NewTable) -> Result<(), ClientError> {
    // `OPTIMIZE` and its like keep the definition, and report an error as a row.
    if !provider.schema.is_known_to_succeed.load(SeqCst) && thread.subject() == Some(Subject::Tables) {
        table_rules::check(provider, table)?;
        table_rules::check_time_zone(thread, table)?;
        table_rules::check_lists(thread, table)?;
        rehearsal::check_copy(thread, table)?;
    }
    if let Some(path) = table.original.as_deref().filter(|_| !table.is_instant) {
        crate::apply::fulltext::before_change(path, &table.definition);
        time_limit::start(provider, thread, path, Pass::Rebuild);
    }
    Ok(())
}

/// InnoDB would keep the list of deleted documents that [`crate::apply::fulltext::before_change`] wanted to be rid of.
pub fn check_without_rebuild(provider: &ProviderState) -> Result<(), ClientError> {
    let why =
        "this FULLTEXT index could hide rows; add it in a statement of its own, or say ALGORITHM = COPY";
    if provider.schema.is_known_to_succeed.load(SeqCst) {
        Ok(())
    } else {
        Err(ClientError::new(client_error::NOT_SUPPORTED, why))
    }
}

/// Judges a table that gets another name, as [`check_table`] does a new one.
pub fn check_renaming(
    provider: &ProviderState,
    thread: &Thread,
    paths: [&std::path::Path; 2],
) -> Result<(), ClientError> {
    let is_judged = thread.is_changing_schema() && thread.subject() == Some(Subject::Tables);
    if is_judged && !provider.schema.is_known_to_succeed.load(SeqCst) {
        foreign_keys::check_renaming(provider, paths)?;
    }
    Ok(())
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

/// The rest of step 2, and step 3.
pub fn end(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let (tip, sequencer) = provider.schema.running.lock().clone().expect("a schema change has begun");
    provider.schema.reply_gate.end_statement();
    // `CREATE VIEW` may run a function to learn a column's type, and the server ends the change with that function's first
    // statement. The view would be made after its result. No handler in the function can take the interruption.
    if provider.schema.is_of_view.load(SeqCst) && thread.subject() != Some(Subject::ViewOrTrigger) {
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
    if has_left_no_trace {
        provider.schema.reply_gate.forget();
        forget(provider, tip.position);
    } else {
        finish(provider, tip.position, outcome);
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
    if error == 0 {
        session::with(thread, |local| local.note_commit(tip));
    }
    Ok(())
}

fn own_outcome(provider: &ProviderState, thread: &Thread, tip: Tip) -> Outcome {
    // `OPTIMIZE` and its like give the client their error as a row, also when they are a part of `ALTER TABLE`.
    let is_stopped_quietly = thread.error() == 0 && thread.has_overrun_limit();
    let error = if is_stopped_quietly { client_error::STATEMENT_TIMEOUT } else { thread.error() };
    let errors = Vec::from_iter((error != 0).then_some(error));
    let mut outcome = provider.schema.observer.end(provider, errors, false);
    let is_idle = provider.schema.shows_in_definitions.load(SeqCst)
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
    } else if error == 0 && thread.is_altering_table() && provider.schema.has_met_error.load(SeqCst) {
        // `OPTIMIZE PARTITION` may have failed for this session alone, and replicas then write the same definition anew.
        outcome.digest.take_if(|digest| is_digest_of_nothing(provider, *digest));
    }
    outcome
}

/// Step 4.
pub fn apply_change(
    provider: &ProviderState,
    applier: &Applier,
    tip: Tip,
    events: &[u8],
    ending: Option<Ending>,
    users: &[u8],
) {
    block_on(provider.order.reached(tip.position.previous()));
    provider.schema.unacknowledged.lock().take_if(|(position, _)| *position == tip.position);
    let is_old = is_old(provider, tip);
    let overlay = UserOverlay::begin(provider, users, Some(statement_of(events)), is_old);
    // Only a member that may have to log the result needs to know whether it is void.
    start(provider, tip, events, ending.is_none());
    provider.schema.is_known_to_succeed.store(ending.is_some_and(|it| it.error == 0), SeqCst);
    let attempt = |events: &[u8]| {
        let errors = apply::alone(applier, tip, Flags::SCHEMA_CHANGE, events).err().unwrap_or_default();
        provider.schema.first_statement_after.store(provider.server.next_statement(), SeqCst);
        errors
    };
    let run = || foreign_keys::run_as_primary_did(events, ending, attempt);
    let has_succeeded = ending.is_some_and(|it| it.error == 0);
    let began = Instant::now();
    let errors = provider.schema.doubtful.watch(
        provider,
        &statement_of(events),
        !users.is_empty(),
        has_succeeded,
        || {
            let errors = match ending {
                Some(ending) => replay_accounts::run_with_definers(ProviderState::get(), ending.error, run),
                None => run(),
            };
            if is_old && has_succeeded {
                replay_accounts::run_for_each_account(events, &errors, attempt);
            }
            errors
        },
    );
    let has_lacked_room = apply::has_lacked_room();
    provider.logins.note_change();
    if let Some(overlay) = overlay {
        overlay.end(provider);
    }
    provider.schema.is_known_to_succeed.store(false, SeqCst);
    let is_for_earlier_build =
        ending.and_then(|it| it.digest).is_some_and(|it| is_digest_of_earlier_build(provider, it));
    let outcome = provider.schema.observer.end(provider, errors, is_for_earlier_build);
    // A full disk says nothing against these rows. An `ALTER TABLE` of partitions has no footprint, but its files tell too.
    if has_succeeded
        && has_lacked_room
        && outcome.is_without_effect
        && (provider.schema.footprint.lock().is_some() || Footprint::alters_table(&statement_of(events)))
        && !provider.is_replaying
    {
        remove_marker(provider);
        let _ = provider.schema.shortage.set(Shortage::after(began.elapsed()));
        provider.process.fail(Fault::Full(format!("the change at position {} does not fit", tip.position)));
    }
    // What has failed it may be in this process alone, as InnoDB's cache of foreign keys is. Only of a change with a footprint
    // do the files tell all that it has done.
    let is_worth_retrying = has_succeeded
        && outcome.is_without_effect
        && provider.schema.footprint.lock().is_some()
        && tip.position.previous() > provider.started_at;
    if is_worth_retrying && !provider.is_replaying {
        remove_marker(provider);
        let (position, errors) = (tip.position, outcome.errors);
        provider.process.restart(&format!(
            "the schema change at position {position} has failed here with {errors:?}, and is tried again"
        ));
    }
    finish(provider, tip.position, outcome);
    provider.order.advance(tip.position.previous(), tip);
}

/// Whether the record was logged before this server read its configuration.
pub fn is_old(provider: &ProviderState, tip: Tip) -> bool {
    provider.is_replaying || tip.time < provider.schema.started
}

/// Step 4 for a change that no result allows. If a void result `is_overruled`, an operator has kept the rows of a
/// member that held the change, or a part of it. Only a copy of those can be the same.
pub fn leave_out(
    provider: &ProviderState,
    applier: &Applier,
    tip: Tip,
    is_overruled: bool,
    ends_epoch: bool,
) {
    let position = tip.position;
    block_on(provider.order.reached(position.previous()));
    provider.schema.unacknowledged.lock().take_if(|(change, _)| *change == position);
    if is_overruled {
        let why = format!(
            "the schema change at position {position} may not be run, and its void result is overruled"
        );
        provider.process.fail(Fault::Mismatch { position, why, is_of_void_change: true });
    }
    if ends_epoch {
        crate::session::lookup::note_void(provider, tip.id);
    }
    skip(provider, applier, tip);
}

/// Checks a result. A change that has run cannot be taken back, so it is the result that a member fails to apply. The
/// outcome is in the marker too, so a restart finds the same difference again.
pub fn apply_result(
    provider: &ProviderState,
    applier: &Applier,
    tip: Tip,
    change: Position,
    ending: Ending,
    users: &[u8],
) {
    block_on(provider.order.reached(tip.position.previous()));
    if let Some(outcome) = provider.schema.outcome_at(change)
        && let Some(difference) = outcome.difference_from(ending)
    {
        let has_succeeded = outcome.errors.is_empty() && ending.error == 0;
        let may_have_other_users = provider.is_replaying || (is_old(provider, tip) && users.is_empty());
        if has_succeeded
            || ending.is_void
            || !may_have_other_users
            || !replay_accounts::differ_in_accounts(&outcome.errors, ending.error)
        {
            if outcome.errors.iter().copied().any(inspect::is_sign_of_damage) {
                inspect::scrub_now(ProviderState::get());
            }
            let why = format!("the schema change at position {change} {difference}");
            provider.process.fail(Fault::Mismatch {
                position: tip.position,
                why,
                is_of_void_change: ending.is_void,
            });
        }
        tracing::warn!(
            "the statement at position {change} has ended otherwise than on the primary, as it does if it names a \
             configured user who was added or removed since; check the accounts that it names"
        );
    }
    if ending.is_void
        && let Some(id) = provider.schema.outcome_at(change).and_then(|it| it.idle)
    {
        crate::session::lookup::note_void(provider, id);
    }
    if !users.is_empty() && !crate::legacy::doubtful::apply_reset(provider, users) {
        if change == Position(0) {
            let has_replayed = crate::accounts::roster::has_replayed(provider);
            if let Some(overlay) =
                UserOverlay::begin(provider, users, None, is_old(provider, tip) || has_replayed)
            {
                overlay.end(provider);
            }
            if has_replayed {
                crate::legacy::local_grants::take(provider, users);
            }
        }
        provider.schema.doubtful.settle(provider, users);
        crate::accounts::roster::note(provider, users, change == Position(0));
    }
    skip(provider, applier, tip);
}

/// Stores a position, and changes nothing else.
pub fn skip(provider: &ProviderState, applier: &Applier, tip: Tip) {
    if apply::alone(applier, tip, Flags::NOTHING, &[]).is_err() {
        provider.process.fail(Fault::Disk(format!("the server could not store position {}", tip.position)));
    }
    provider.order.advance(tip.position.previous(), tip);
}

/// Records what a recovery will need, should the server crash during the change.
fn start(provider: &ProviderState, tip: Tip, events: &[u8], may_write_system_tables: bool) {
    provider.schema.dropped.lock().clear();
    provider.schema.last_begun.store(tip.position.0, SeqCst);
    crate::schema::rewrites::note(tip.position, &statement_of(events));
    provider.schema.observer.begin(provider, may_write_system_tables);
    let footprint = take_footprint(provider, tip, events);
    if footprint.as_ref().is_none_or(Footprint::may_change_foreign_keys) {
        provider.schema.last_non_atomic.store(tip.position.0, SeqCst);
    }
    if footprint.as_ref().is_some_and(|it| it.foreign_keys.is_some_and(|sum| sum != 0)) {
        provider.schema.last_beside_foreign_keys.store(tip.position.0, SeqCst);
    }
    if footprint.is_none()
        && let Err(error) = note_for_the_last_copy(provider, tip, events)
    {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
    *provider.schema.footprint.lock() = footprint;
    // A new definition can be durable though InnoDB has flushed nothing, and it is of no use beside older rows.
    flush(provider, tip.position.previous());
    // The marker's sync covers this too.
    Texts::remove(".".as_ref());
    mark(provider, &Marker::Started(tip.position));
    *provider.schema.uncached.lock() = Some(Uncached::begin());
}

/// Records what may bring these rows back if a crash sets them aside, and no peer has any.
fn note_for_the_last_copy(provider: &ProviderState, tip: Tip, events: &[u8]) -> std::io::Result<()> {
    let (database, statement) = statements(events).pop().unwrap_or_default();
    let checks_foreign_keys = without_foreign_key_checks(events).is_none_or(|it| it != events);
    HalfDrop::note(".".as_ref(), Stamp::of(tip), (&database, &statement), checks_foreign_keys)?;
    Before::note(".".as_ref(), Stamp::of(tip), &statement, |it| select(provider, it))
}

/// Gives `None` if a recovery could not tell how far the change has got.
fn take_footprint(provider: &ProviderState, tip: Tip, events: &[u8]) -> Option<Footprint> {
    let statement = statement_of(events);
    let footprint = match Footprint::take(".".as_ref(), Stamp::of(tip), &statement) {
        Ok(footprint) => footprint?,
        Err(error) => {
            provider.process.fail(Fault::Disk(format!("cannot read the tables' definitions: {error}")))
        }
    };
    footprint.with_dictionary(&statement, |query| select(provider, query))
}

fn sum_foreign_keys(provider: &ProviderState) -> Option<u64> {
    select(provider, SUM_FOREIGN_KEYS)
}

fn select(provider: &ProviderState, query: &'static str) -> Option<u64> {
    let sum = move |sql: &mut Sql| sql.cells(query).ok()?.concat().parse().ok();
    Sql::spawn(&provider.server, "synod-footprint", sum).ok()?.join().expect("a panic ends the process")
}

/// Any statements before the last only prepare for it.
pub fn statement_of(events: &[u8]) -> Vec<u8> {
    statements(events).pop().unwrap_or_default().1
}

/// Records how the change has ended, and then makes its position durable. In the other order, a crash in between would
/// leave a position beyond a change whose errors are lost.
fn finish(provider: &ProviderState, position: Position, outcome: Outcome) {
    *provider.schema.uncached.lock() = None;
    // This member may have to log the result after a restart. Binlog readers are then sent a failure only if it has a digest.
    let digest = outcome.digest.filter(|_| !outcome.is_without_effect);
    let dropped = if outcome.errors.is_empty() { Vec::new() } else { provider.schema.dropped.lock().clone() };
    mark(provider, &Marker::Finished(position, outcome.errors.clone(), digest, dropped, outcome.idle));
    provider.schema.observer.texts.lock().save(".".as_ref(), position);
    wsrep::store_deferred_position();
    flush(provider, position);
    *provider.schema.last.lock() = Some((position, outcome));
    provider.counters.schema_changes.inc();
}

/// Undoes [`start`], and the claim on `position`.
fn forget(provider: &ProviderState, position: Position) {
    *provider.schema.uncached.lock() = None;
    remove_marker(provider);
    provider.schema.observer.texts.lock().save(".".as_ref(), Texts::NO_CHANGE);
    provider.order.give_up_claim(position);
    provider.counters.schema_changes.inc();
}

fn remove_marker(provider: &ProviderState) {
    if let Err(error) = Marker::remove(".".as_ref()) {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
}

fn flush(provider: &ProviderState, position: Position) {
    if let Err(why) = provider.sql_thread.flush_now(provider, position) {
        provider.process.fail(Fault::Disk(format!("InnoDB could not flush for a schema change: {why}")));
    }
}

fn mark(provider: &ProviderState, marker: &Marker) {
    let footprint = provider.schema.footprint.lock().clone();
    // The server's working directory is its data directory, even after the runtime has set that aside.
    if let Err(error) = marker.write(".".as_ref(), footprint.as_ref()) {
        provider.process.fail(Fault::Disk(format!("cannot record a schema change: {error}")));
    }
}
