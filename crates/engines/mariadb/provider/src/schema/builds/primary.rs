//! A build in the session that has sent its statement: [steps 1 and 3](super).

use std::cell::{Cell, RefCell};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use synod_mariadb_server::{Definition, Indexes, tokens};
use synod_types::Position;
use wsrep::{Build, Method, Pass, Thread, Yielding};

use crate::client_error::{self, ClientError};
use crate::commit::sequencer::Sequencer;
use crate::rules::expressions::is_listed;
use crate::rules::table_rules::{has_rows, must_be_empty};
use crate::schema::builds::readiness::Readiness;
use crate::schema::builds::{LEVEL, Stage, Verdict, definitions, parents};
use crate::schema::{primary, time_limit};
use crate::state::ProviderState;

/// How long it may take to find that a table is empty. All writes wait meanwhile.
const EMPTY_WAIT: Duration = Duration::from_millis(250);

const WAITERS: &str = "SELECT 1 FROM information_schema.PROCESSLIST \
    WHERE STATE = 'Waiting for table metadata lock' AND ID <> 0 LIMIT 1";
const WAITERS_POLL: Duration = Duration::from_millis(100);

struct Building {
    first: Position,
    sequencer: Arc<Sequencer>,
    readiness: Readiness,
    yielding: Yielding,
    /// Why the watcher has interrupted it.
    reason: Arc<OnceLock<ClientError>>,
}

thread_local! {
    static BUILDING: RefCell<Option<Building>> = const { RefCell::new(None) };
    /// Whether the member's build is that of this thread's statement.
    static IS_OWNER: Cell<bool> = const { Cell::new(false) };
}

/// Step 1, if the statement can be built beside the log and is worth it. Any other gets its time limit.
pub fn begin(provider: &'static ProviderState, thread: &Thread, build: Build) -> Result<(), ClientError> {
    let path = build.table.original.as_deref().expect("a build alters a table");
    let is_wanted = is_possible(provider, thread, build) && time_limit::may_take_long(provider, thread, path)
        // A replica that has purged the last deleted row would keep the table to itself, and so could not build.
        && has_rows(provider.catalog(), build.table, EMPTY_WAIT);
    let is_unsound = is_wanted && may_spoil_index(build);
    if is_unsound {
        time_limit::advise_force(thread);
    }
    if !is_wanted || is_unsound || !parents::lock(provider, thread, build)? {
        time_limit::start(provider, thread, path, Pass::Rebuild);
        return Ok(());
    }
    let (first, sequencer, events) =
        primary::running(&provider.schema, |it| (it.tip, it.sequencer.clone(), it.events.clone()));
    provider.schema.builds.begin(first, &events);
    IS_OWNER.set(true);
    let reason = Arc::new(OnceLock::new());
    let mut watch = Watch {
        provider,
        sequencer: sequencer.clone(),
        deadline: thread.time_limit().map(|limit| Instant::now() + limit),
        // Tools replace a foreign key after they have swapped its parent. Undoing that would leave it on the old table.
        yields_to_writers: !build.allows_writes
            && thread.time_limit().is_none()
            && build.table.dropped_keys.is_empty(),
        looked_at: Instant::now(),
        unwanted_since: None,
    };
    let found = reason.clone();
    let is_over = move || watch.reason_to_stop().is_some_and(|why| found.set(why).is_ok());
    let yielding = Yielding::begin(thread, is_over).map_err(|error| {
        ClientError::new(client_error::UNAVAILABLE, format!("cannot start a thread: {error}"))
    })?;
    primary::suspend(provider);
    tracing::info!("the schema change at position {} is being built beside the log", first.position);
    let readiness = Readiness::new(first.position, !build.allows_writes, primary::is_safe(provider, &events));
    BUILDING.set(Some(Building { first: first.position, sequencer, readiness, yielding, reason }));
    Ok(())
}

fn is_possible(provider: &ProviderState, thread: &Thread, build: Build) -> bool {
    // Each partition is a build of its own, and the server's recovery from a crash leaves such a change half done.
    let paths = build.table.original.iter().chain([&build.table.path]);
    provider.schema.connection() == Some(thread.connection())
        // `OPTIMIZE` comes here too, once for each of its tables.
        && (thread.is_altering_table() || thread.is_dropping_index())
        && build.allows_reads
        && !must_be_empty(build.table)
        && !thread.has_locked_tables()
        && !paths.into_iter().any(|path| path.with_extension("par").exists())
        && provider.schema.builds.has_spare_applier()
        && provider.catalog().has_level(LEVEL)
        // A lookup would call the first record committed, whatever became of the build.
        && !primary::running(&provider.schema, |it| it.is_id_known)
}

/// A writer makes the entries of a new index by the table's present definition. They are wrong for a column that changes, and
/// for a virtual one, which it computes under its own settings until that has an index.
fn may_spoil_index(build: Build) -> bool {
    let Method::Index { keeps_columns } = build.method else { return false };
    let is_on_stored_columns = || {
        definitions(build.table)
            .is_some_and(|(present, planned)| !planned.gains_key_on_virtual_column(&present))
    };
    build.allows_writes
        && !(keeps_columns && (is_on_stored_columns() || ignores_settings(&build.table.definition)))
}

/// Whether each virtual column of a definition surely comes out the same in every session.
fn ignores_settings(file: &[u8]) -> bool {
    const ALIKE: &str = "( ) , concat json_extract json_unquote json_value lcase left md5 repeat sha2 ucase";
    let Some((definition, table)) = Definition::parse(file).zip(Indexes::parse(file)) else { return false };
    let is_alike = |token: &[u8]| match token {
        [b'`', name @ .., b'`'] => {
            let places = table.places(&[String::from_utf8_lossy(name).to_lowercase()]);
            places.iter().any(|&it| table.is_integer_or_text(it))
        }
        _ => token[0] == b'\'' || token.iter().all(u8::is_ascii_digit) || is_listed(ALIKE, token),
    };
    definition
        .virtual_columns
        .iter()
        .all(|(place, text)| table.is_integer_or_text(*place) && tokens(text).all(is_alike))
}

/// Looks for a reason to stop a build, from another thread.
struct Watch {
    provider: &'static ProviderState,
    sequencer: Arc<Sequencer>,
    deadline: Option<Instant>,
    /// Whether it keeps writers from its table, and may not do so for long.
    yields_to_writers: bool,
    looked_at: Instant,
    /// Since when each look has found a session that waits for a table.
    unwanted_since: Option<Instant>,
}

impl Watch {
    fn reason_to_stop(&mut self) -> Option<ClientError> {
        let is_discarded = self.provider.schema.builds.with(|it| matches!(it.verdict, Verdict::Discard));
        if is_discarded || self.sequencer.is_ending() {
            return Some(self.provider.standing.not_primary());
        }
        if self.deadline.is_some_and(|it| it <= Instant::now()) {
            return Some(ClientError::interrupted_with(client_error::STATEMENT_TIMEOUT));
        }
        if self.yields_to_writers && self.looked_at.elapsed() >= WAITERS_POLL {
            let has_waiter = self.provider.catalog().may_find(WAITERS.into());
            self.unwanted_since = has_waiter.then(|| self.unwanted_since.unwrap_or(self.looked_at));
            self.looked_at = Instant::now();
        }
        let waited = self.unwanted_since.map(|since| self.looked_at - since);
        (waited >= Some(time_limit::LIMIT)).then(time_limit::overrun)
    }
}

/// Keeps a rebuild from its end until the replicas are ready.
pub fn follow(
    provider: &'static ProviderState,
    thread: &Thread,
    is_behind: &dyn Fn() -> bool,
) -> Result<(), ClientError> {
    BUILDING.with_borrow_mut(|building| {
        building.as_mut().map_or(Ok(()), |it| it.readiness.wait(provider, thread, is_behind))
    })
}

/// Step 3, up to the swap.
pub fn end(provider: &'static ProviderState, thread: &Thread, has_failed: bool) -> Result<(), ClientError> {
    let Some(Building { first, sequencer, mut readiness, yielding, reason }) = BUILDING.take() else {
        return Ok(());
    };
    let builds = &provider.schema.builds;
    let events = builds.with(|it| it.events.clone());
    let mut verdict = Ok(());
    if !has_failed {
        builds.with(|it| it.stage = Stage::Ready);
        verdict = readiness.wait(provider, thread, &|| false);
    }
    drop(yielding);
    if let Some(why) = reason.get() {
        thread.forget_error();
        verdict = Err(why.clone());
    } else if wsrep::has_outgrown_disk(thread) {
        verdict = Err(ClientError::outgrew_disk());
    } else if let Some(why) = ClientError::of_interruption(thread) {
        verdict = Err(why);
    }
    if !has_failed {
        verdict = verdict.and_then(|()| primary::resume(provider, thread, sequencer.clone(), events));
    }
    if has_failed || verdict.is_err() {
        builds.with(|it| it.stage = Stage::Failed);
        let error = verdict.as_ref().err().map(|it| it.code).or(Some(thread.error()).filter(|&it| it != 0));
        sequencer.give_up_build(first, error.unwrap_or(client_error::INTERRUPTED));
    }
    verdict
}

/// Nothing takes effect unless it has been logged again, even if the server has passed over an earlier refusal.
pub fn check_swap(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let is_unlogged = IS_OWNER.get() && provider.schema.connection() != Some(thread.connection());
    if is_unlogged { Err(ClientError::interrupted()) } else { Ok(()) }
}

/// The thread's schema change is over.
pub fn end_statement(provider: &ProviderState) {
    assert!(BUILDING.with_borrow(Option::is_none), "a build ends before its statement");
    if IS_OWNER.take() {
        *provider.schema.builds.current.lock() = None;
    }
}
