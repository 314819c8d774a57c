//! What is known about each connection: the role that it was opened in, its reserved ID, and what its current
//! request has done so far.

pub mod abort_delivery;
pub mod functions;
pub mod held_id;
pub mod lookup;

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Release, SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use synod_config::{Access, User};
use synod_mariadb_server::tokens;
use synod_runtime::Admission;
use synod_types::{Position, Tip, TxnId};
use wsrep::{Cork, Event, Refusal, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::permits::Permit;
use crate::commit::write_sets;
use crate::engine::MariaDb;
use crate::reads::freshness::{self, Freshness};
use crate::reads::one_shot::is_one_shot;
use crate::reads::{self};
use crate::rules::expressions::is_listed;
use crate::rules::variables::Program;
use crate::rules::{self, Occasion, unlogged};
use crate::schema::time_limit;
use crate::session::held_id::{Ending, HeldId};
use crate::standing::Standing;
use crate::state::ProviderState;

/// The part of a session that other threads look at.
pub struct Session {
    pub connection: u64,
    pub user: String,
    /// A session on the socket file is the machine owner's, or a backup's, and outlives a change of role.
    pub is_remote: bool,
    admission: OnceLock<Admission<MariaDb>>,
    /// It is remote, and is no longer waiting for this member's promotion.
    wants_role: AtomicBool,
    is_fenced: AtomicBool,
    /// It may hold a lock that the server does not break for a schema change or an applier.
    holds_locks: AtomicBool,
    is_evicted: AtomicBool,
    /// Whether a read-only user is logged in now.
    is_reader: AtomicBool,
    is_busy: AtomicBool,
    /// The current request has tried to commit, so the client needs its answer.
    is_owed_answer: AtomicBool,
}

impl Session {
    /// The role that the session belongs to: the first that the member has had since it was opened.
    pub fn admission(&self, standing: &Standing) -> Result<Admission<MariaDb>, ClientError> {
        if let Some(admission) = self.admission.get() {
            return Ok(admission.clone());
        }
        let current = standing
            .runtime()
            .and_then(|runtime| runtime.admit().ok())
            .ok_or_else(ClientError::recovering)?;
        Ok(if self.is_remote { self.admission.get_or_init(|| current).clone() } else { current })
    }

    pub fn fence(&self) {
        self.is_fenced.store(true, SeqCst);
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(SeqCst)
    }

    pub fn holds_locks(&self) -> bool {
        self.holds_locks.load(SeqCst)
    }

    /// Has it closed, to free its locks.
    pub fn evict(&self) {
        self.is_evicted.store(true, SeqCst);
    }

    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(SeqCst)
    }

    pub fn is_reader(&self) -> bool {
        self.is_reader.load(SeqCst)
    }

    fn note_user(&self, provider: &ProviderState, thread: &Thread, name: &str) {
        let is_read_only = |user: &User| user.access == Access::ReadOnly && user.name == name;
        self.is_reader.store(self.is_remote && provider.config.users.iter().any(is_read_only), SeqCst);
        thread.set_reader(self.is_reader());
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(SeqCst)
    }

    pub fn is_owed_answer(&self) -> bool {
        self.is_owed_answer.load(SeqCst)
    }

    pub fn owe_answer(&self) {
        self.is_owed_answer.store(true, SeqCst);
    }

    /// Whether it must be closed.
    pub fn is_over(&self) -> bool {
        self.is_fenced() || self.is_evicted() || self.admission.get().is_some_and(Admission::is_over)
    }
}

/// The sessions of all clients.
#[derive(Default)]
pub struct Sessions(Mutex<HashMap<u64, Arc<Session>>>);

impl Sessions {
    pub fn matching(&self, condition: impl Fn(&Session) -> bool) -> Vec<Arc<Session>> {
        self.0.lock().values().filter(|session| condition(session)).cloned().collect()
    }

    /// Gives the role that has just begun to the sessions that were opened while there was none, so that they end with it.
    pub fn admit(&self, admission: &Admission<MariaDb>) {
        for session in self.matching(|session| session.wants_role.load(SeqCst)) {
            session.admission.get_or_init(|| admission.clone());
        }
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn forget(&self, connection: u64) {
        self.0.lock().remove(&connection);
    }
}

/// The part of a session that only its own thread uses.
pub struct Local {
    pub session: Arc<Session>,
    /// Who is logged in now. [`Session::user`] is who opened the connection.
    pub user: Arc<str>,
    pub id: HeldId,
    pub last_commit: Position,
    pub freshness: Freshness,
    pub program: Program,
    /// The member's [count](crate::schema::Schema::trigger_moves) when the current statement began.
    pub trigger_moves: u64,
    /// Whether it has ever run `HANDLER ... OPEN` or `BACKUP LOCK`. The server does not say when those end.
    has_pinned_table: bool,
    /// Whether its open transaction has made a temporary table. `CREATE ... SELECT` ends what wsrep takes for the
    /// transaction but keeps its metadata locks, and `wsrep_handle_mdl_conflict` then finds nothing to roll back.
    has_copied_table: bool,
    /// Its transaction was aborted, and no error has told the client so. Until one has, every statement fails.
    is_owed_abort: bool,
    /// That transaction was open, so only a request whose error [is heard](crate::session::abort_delivery) may be answered.
    must_hear_abort: bool,
    /// The command of a request that the server has dropped for that abort, until its answer is due.
    dropped_command: Option<u8>,
    /// Whether it has ever sent a value ahead. The server keeps those if it drops the execution.
    has_sent_values: bool,
    /// The last statement that has run to its end.
    last_run: u64,
    /// The last statement that has executed a prepared one, if that [only reads](only_reads). By its end, the server has
    /// forgotten which kind that was.
    prepared_read: Option<u64>,
    /// Whether its last statement left it where a `COMMIT` is needed.
    is_in_transaction: bool,
    /// Its transaction began as a one-shot request, and nothing has shown yet that this member was the primary.
    /// This is the role in which it began, which a session on the socket file may outlive.
    unconfirmed: Option<Admission<MariaDb>>,
    permit: Option<Permit<'static>>,
    /// Holds back the answers to a one-shot request's statements, until the last.
    cork: Option<Cork>,
    request: Request,
}

#[derive(Default)]
struct Request {
    /// The addresses of its text, if it came as text.
    text: Range<usize>,
    is_one_shot: bool,
    /// It has run as far as a table, so it could lose its transaction on a stock server too.
    has_used_table: bool,
    /// It has made a table that is not in the log, as `CREATE TABLE ... SELECT` does.
    has_made_table: bool,
    /// The last transaction that it has committed.
    committed: Option<TxnId>,
    /// The statement whose own work that was, unless it was committed on the way, as by a schema change.
    committer: Option<u64>,
    /// Whether its text may hold more than one statement.
    may_have_many: bool,
    /// How many prepared statements, and statements of stored programs, it has begun.
    inner_statements: u64,
    /// The first of those, if it is a prepared `COMMIT` or `ROLLBACK`. The server forgets its kind before the request ends.
    prepared_end: Option<u64>,
    /// The error with which it has failed to prepare a write, if the same text would fail to run.
    unsound_write: Option<u32>,
    /// A transaction that it has sequenced, and whose outcome this member has not learned.
    in_doubt: Option<TxnId>,
    /// The error that the client must get, whichever the server puts in its place.
    refusal: Option<ClientError>,
}

thread_local! {
    // The server runs each connection on a thread of its own, and then uses the thread again.
    static LOCAL: RefCell<Option<Local>> = const { RefCell::new(None) };
    static IS_RAISING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Works on the thread's session. `work` must not raise an error, since the server then calls back.
pub fn with<T>(thread: &Thread, work: impl FnOnce(&mut Local) -> T) -> T {
    LOCAL.with_borrow_mut(|local| {
        local.take_if(|local| local.session.connection != thread.connection());
        work(local.get_or_insert_with(|| Local::new(thread)))
    })
}

impl Local {
    fn new(thread: &Thread) -> Self {
        let session = Session {
            connection: thread.connection(),
            user: thread.user(),
            is_remote: thread.is_remote(),
            admission: OnceLock::new(),
            wants_role: false.into(),
            is_fenced: false.into(),
            holds_locks: false.into(),
            is_evicted: false.into(),
            is_reader: false.into(),
            is_busy: false.into(),
            is_owed_answer: false.into(),
        };
        let (session, request) = (Arc::new(session), Request::default());
        Self {
            session,
            user: thread.user().into(),
            id: HeldId::default(),
            last_commit: Position(0),
            freshness: Freshness::default(),
            program: Program::default(),
            trigger_moves: 0,
            has_pinned_table: false,
            has_copied_table: false,
            is_owed_abort: false,
            must_hear_abort: false,
            dropped_command: None,
            has_sent_values: false,
            last_run: 0,
            prepared_read: None,
            is_in_transaction: false,
            unconfirmed: None,
            permit: None,
            cork: None,
            request,
        }
    }

    pub fn note_commit(&mut self, tip: Tip) {
        (self.last_commit, self.request.committed, self.request.refusal) = (tip.position, Some(tip.id), None);
        self.unconfirmed = None;
    }

    /// Any error would now say that the statement did nothing, if what it has just committed was its own work.
    pub fn note_committer(&mut self, thread: &Thread) {
        let is_own = thread.is_ending_transaction() || (thread.is_autocommitting() && !thread.is_calling());
        self.request.committer = is_own.then(|| thread.statement());
    }

    /// Returns the only answer that the request may get from now on.
    pub fn note_doubt(&mut self, id: TxnId) -> ClientError {
        self.request.in_doubt = Some(id.original());
        ClientError::unknown_outcome(id.original())
    }

    pub fn note_made_table(&mut self) {
        self.request.has_made_table = true;
    }

    pub fn has_made_table(&self) -> bool {
        self.request.has_made_table
    }

    pub fn is_confirmed_later(&self) -> bool {
        self.unconfirmed.is_some()
    }

    pub fn take_permit(&mut self) -> Option<Permit<'static>> {
        self.permit.take()
    }

    fn is_heard(&self, thread: &Thread) -> bool {
        self.request.has_used_table
            || thread.with_request(|command, text| {
                abort_delivery::is_heard(command, text, &thread.database(), self.has_sent_values)
            })
    }

    fn end_statement(&mut self, thread: &Thread, failed: bool, ends_request: bool) {
        self.program.end_statement(thread);
        self.has_sent_values |= thread.is_taking_value();
        if self.is_owed_abort && failed && client_error::tells_of_abort(thread.error()) {
            self.is_owed_abort = self.must_hear_abort && !self.is_heard(thread);
        }
        // A request without an answer tells the client nothing of an abort that has come before it.
        self.is_in_transaction =
            !thread.is_autocommitting() || (self.is_in_transaction && thread.gives_no_answer());
        if failed && ends_request && self.is_in_transaction {
            // After an error that tells of an abort, a transaction without changes is already the client's next one.
            let is_denial = match client_error::tells_of_abort(thread.error()) {
                true => thread.has_written(),
                false => client_error::means_not_committed(thread.error()),
            };
            if is_denial {
                thread.deny_transaction();
            }
        }
        self.has_pinned_table |= !failed && thread.is_pinning_table();
        self.has_copied_table |= thread.is_creating_table() && thread.has_temporary_tables();
        if thread.is_autocommitting() || (thread.is_ending_transaction() && !failed) {
            self.has_copied_table = false;
        }
        let holds_locks = self.has_pinned_table || self.has_copied_table || thread.has_locked_tables();
        self.session.holds_locks.store(holds_locks, Release);
        // Nothing has run yet if the statement was only prepared, or if the server is about to prepare it anew.
        let has_run = !thread.is_in_prepare_request() && (failed || thread.error() == 0);
        // An end may be reported twice, and a `BEGIN` would then seem to end its own transaction.
        let has_run =
            has_run && std::mem::replace(&mut self.last_run, thread.statement()) != thread.statement();
        let is_denial = failed && has_denial(thread);
        // A statement that is denied may not have been parsed yet, so only its text shows what it was.
        let is_read = || self.prepared_read == Some(thread.statement()) || thread.with_query(only_reads);
        let is_failed_attempt = failed
            && (self.request.unsound_write == Some(thread.error())
                || !thread.is_selecting() && (is_denial && !is_read() || thread.commits_first()));
        self.id.end_statement(&Ending {
            has_failed: failed,
            is_denied: is_denial && !thread.has_written(),
            ends_request,
            is_attempt: has_run && thread.is_writing() && !thread.with_query(only_explains)
                || is_failed_attempt,
            is_nested: thread.is_nested(),
            is_call: has_run && (thread.is_calling() || thread.is_running_block()),
            is_block: has_run && thread.is_running_block(),
            commits_first: has_run && thread.commits_first(),
            has_locked_tables: thread.has_locked_tables(),
            ends_transaction: thread.is_ending_transaction(),
            is_rollback: has_run && (thread.is_rolling_back() || thread.is_returning_to_savepoint()),
            leaves_transaction_running: thread.is_transaction_running(),
            has_begun: thread.has_begun(),
            is_autocommitting: thread.is_autocommitting(),
        });
        if ends_request {
            self.freshness.end_request(thread);
            self.permit = None;
            self.cork = None;
            self.request = Request::default();
            self.session.is_owed_answer.store(false, SeqCst);
            self.session.is_busy.store(false, SeqCst);
        }
    }

    /// No error may say that nothing was committed, if something was or may have been.
    fn make_truthful(&self, failure: ClientError) -> ClientError {
        match (self.request.in_doubt, self.request.committed) {
            (Some(id), _) => ClientError::unknown_outcome(id),
            (None, Some(id)) if client_error::means_not_committed(failure.code) => failure.after_commit(id),
            _ => failure,
        }
    }

    /// The true answer, if `code` contradicts what the request has done. For OK, `code` is 0.
    fn contradiction(&self, thread: &Thread, code: u32) -> Option<ClientError> {
        let is_of_commit =
            self.request.committer == Some(thread.statement()) || client_error::is_about_file(code);
        if let (None, Some(id)) = (self.request.in_doubt, self.request.committed)
            && is_of_commit
            && ![0, client_error::UNKNOWN_OUTCOME].contains(&code)
        {
            return Some(
                ClientError::new(code, "the statement may have done all of its work, or a part")
                    .after_commit(id),
            );
        }
        let is_false = match self.request.in_doubt {
            Some(_) => code != client_error::UNKNOWN_OUTCOME,
            None => self.request.committed.is_some() && client_error::means_not_committed(code),
        };
        is_false.then(|| self.make_truthful(ClientError::new(code, "run only the rest of it again")))
    }

    /// The error to give in place of the server's `code`, if that would mislead.
    fn correct(&self, provider: &ProviderState, thread: &Thread, code: u32) -> Option<ClientError> {
        match &self.request.refusal {
            Some(refusal) if client_error::stands_for_refusal(code) => Some(refusal.clone()),
            // Without a query, that number has its usual meaning of an unknown command.
            _ if code == client_error::NOT_READY && thread.with_query(|query| !query.is_empty()) => {
                let why =
                    "this member is starting, stopping or being copied; try again, or use another member";
                Some(self.make_truthful(ClientError::new(client_error::UNAVAILABLE, why)))
            }
            // The server's own refusal of a write does not say where the primary is.
            _ if code == client_error::NOT_PRIMARY
                && !thread.is_selecting()
                && !provider.standing.is_primary() =>
            {
                Some(self.make_truthful(provider.standing.not_primary()))
            }
            _ => self.contradiction(thread, code),
        }
    }
}

/// On the primary, gives a session its role before it is greeted. The router relays no other, so none of its sessions can
/// turn into a replica's during the login.
pub fn admit_if_primary(provider: &ProviderState, thread: &Thread) -> bool {
    let admission =
        provider.standing.runtime().and_then(|it| it.admit().ok()).filter(|it| it.primary().is_some());
    admission.is_some_and(|it| with(thread, |local| local.session.admission.set(it).is_ok()))
}

/// If the thread is starting a [one-shot](crate::reads::one_shot) request on the primary, waits for a permit and returns true.
pub fn start_one_shot(provider: &'static ProviderState, thread: &Thread) -> bool {
    let is_one_shot = with(thread, |local| std::mem::take(&mut local.request.is_one_shot))
        && thread.writes_without_snapshot();
    let admission =
        is_one_shot.then(|| with(thread, |local| local.session.admission(&provider.standing)).ok()).flatten();
    let Some(admission) = admission.filter(|it| !it.is_over() && it.primary().is_some()) else {
        return false;
    };
    let permit = provider.permits.take();
    with(thread, |local| (local.unconfirmed, local.permit) = (Some(admission), Some(permit)));
    true
}

/// Whether the client has begun a transaction, or has used a table with `autocommit` off.
pub fn is_in_transaction(thread: &Thread) -> bool {
    !thread.is_autocommitting() && with(thread, |local| local.id.is_open())
}

/// Makes the round that a one-shot request has left out, now that no commit will stand in for it.
pub fn confirm_late(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let Some(admission) = with(thread, |local| local.unconfirmed.clone()) else { return Ok(()) };
    with(thread, |local| local.permit = None);
    reads::wait_for_latest(provider, thread)?;
    with(thread, |local| local.unconfirmed = None);
    if admission.is_over() { Err(provider.standing.role_changed(&admission)) } else { Ok(()) }
}

/// Fails the current statement, and with it the rest of the request.
pub fn refuse(thread: &Thread, failure: ClientError) -> Refusal {
    let failure = with(thread, |local| {
        // An earlier refusal interrupts the thread, which ends its waits as a time limit would.
        let earlier =
            local.request.refusal.clone().filter(|_| failure.code == client_error::STATEMENT_TIMEOUT);
        let failure = earlier.unwrap_or_else(|| local.make_truthful(failure));
        local.request.refusal.insert(failure).clone()
    });
    if with(thread, |local| local.request.in_doubt.is_some()) {
        thread.forget_error();
    }
    raise(thread, &failure);
    Refusal
}

/// A schema change has been judged by the error that stopped it. That may now be replaced, if it denies an earlier commit.
pub fn correct_after_change(thread: &Thread) {
    let code = thread.error();
    if client_error::means_not_committed(code) && with(thread, |local| local.request.committed.is_some()) {
        let failure = ClientError::new(code, thread.message());
        thread.forget_error();
        refuse(thread, failure);
    }
}

/// Tells the client that its transaction has been aborted: now if the request can still fail, and else in the next one.
///
/// The server drops any error once it has written an answer of its own. It does that before it looks for an abort, in
/// the preparation of a `SELECT` and in `COM_STATISTICS`. The client would go on in autocommit, and its `COMMIT` succeed.
pub fn report_abort(thread: &Thread) {
    with(thread, |local| local.id.note_rollback(thread, true));
    refuse(thread, ClientError::aborted());
    with(thread, |local| {
        // Another error, such as 1317, is about one statement, and the client would go on to commit the rest.
        let is_misled = local.is_in_transaction && !client_error::tells_of_abort(thread.error());
        let is_unheard = local.is_in_transaction && !thread.is_nested() && !local.is_heard(thread);
        local.is_owed_abort = thread.error() == 0 || is_misled || is_unheard;
        local.must_hear_abort = local.is_in_transaction;
        local.dropped_command = (is_unheard && thread.is_idle()).then(|| command(thread));
    });
}

fn command(thread: &Thread) -> u8 {
    thread.with_request(|command, _| command)
}

/// Whether an answer would leave the client believing in a transaction that was aborted. Its session is closed instead.
///
/// But a driver whose ping fails may reconnect in silence. So a ping succeeds, and the abort is still owed.
pub fn would_hide_abort(thread: &Thread) -> bool {
    let unheard = with(thread, |local| {
        local.dropped_command.take().or_else(|| {
            (local.is_owed_abort && local.must_hear_abort && !local.is_heard(thread)).then(|| command(thread))
        })
    });
    let would = thread.is_fetching_after_abort()
        || unheard
            .is_some_and(|command| !(command == abort_delivery::PING && thread.answer_as_in_transaction()));
    if would {
        tracing::info!(
            "closing session {}, whose driver might hide the abort of its transaction",
            thread.connection()
        );
    }
    would
}

/// The client's transaction is being rolled back. Unless the client has asked for that, its statement must fail with an error
/// that says so. `DO` and a `DELETE IGNORE` of several tables pass over a deadlock, and the client would commit the rest.
fn report_rollback(thread: &Thread) {
    let error = thread.error();
    let is_refusal = |local: &Local| local.request.refusal.as_ref().is_some_and(|it| it.code == error);
    // Outside a request, the session is being reset or closed, or is aborted by another thread.
    let is_expected = with(thread, |local| !local.session.is_busy() || is_refusal(local));
    if is_expected || thread.is_ending_transaction() || client_error::tells_of_abort(error) {
        return;
    }
    thread.forget_error();
    report_abort(thread);
}

/// `dispatch_command` stops at a kill that lands between two statements of a request. Its last answer has then told the
/// client that more will follow, and the client would wait for ever, with its transaction's locks.
fn close_if_cut_short(provider: &ProviderState, thread: &Thread) {
    // The server's text for a statement is a part of that of its request.
    let statement = thread.with_query(addresses);
    with(thread, |local| {
        if local.request.text.contains(&statement.end) {
            tracing::info!("closing session {}, since a kill has cut its request short", thread.connection());
            local.session.evict();
            provider.sql_thread.wake();
        }
    });
}

/// Whether the request has run to its end, and that was a `COMMIT` or a `ROLLBACK` which may be answered with OK.
fn has_ended_with_transaction(thread: &Thread, ends_request: bool) -> bool {
    with(thread, |local| {
        let is_prepared = local.request.prepared_end == Some(thread.statement());
        // After a prepared `RELEASE`, the server reports only the end of the statement.
        let is_last = (is_prepared && !local.request.may_have_many)
            || (ends_request && thread.is_in_text_request() && thread.is_ending_transaction());
        is_last && !local.session.is_evicted() && local.contradiction(thread, 0).is_none()
    })
}

/// Whether the statement has an error that asks for another try.
fn has_denial(thread: &Thread) -> bool {
    client_error::means_not_committed(thread.error()) || client_error::tells_of_abort(thread.error())
}

/// The server gives `EXPLAIN UPDATE` the kind of an `UPDATE`.
fn only_explains(statement: &[u8]) -> bool {
    let verb = statement.trim_ascii_start().split(u8::is_ascii_whitespace).next().unwrap_or_default();
    ["explain", "describe", "desc"].iter().any(|it| verb.eq_ignore_ascii_case(it.as_bytes()))
}

/// Whether `text` has statements, and none of a kind that writes or begins a transaction.
fn only_reads(text: &[u8]) -> bool {
    const READS: &str = "( desc describe do explain select set show use values with";
    let (mut words, mut is_read) = (tokens(text).peekable(), false);
    while let Some(verb) = words.next() {
        is_read = is_listed(READS, verb);
        if !is_read {
            break;
        }
        let has_settings = is_listed("set", verb) && words.next_if(|it| is_listed("statement", it)).is_some();
        words.find(|it| is_listed(if has_settings { "for" } else { ";" }, it));
    }
    is_read
}

/// Whether the error is about a write that is being prepared, and would also stop it as text. After any other, such as one of
/// syntax or about the number of prepared statements, a driver may send that text and succeed.
fn is_unsound_write(thread: &Thread, code: u32) -> bool {
    const OF_NAMES_AND_RIGHTS: [u32; 10] = [1046, 1052, 1054, 1110, 1136, 1142, 1143, 1146, 1305, 1792];
    OF_NAMES_AND_RIGHTS.contains(&code)
        && thread.is_in_prepare_request()
        && thread.is_writing()
        && !thread.with_query(only_explains)
}

fn addresses(text: &[u8]) -> Range<usize> {
    let Range { start, end } = text.as_ptr_range();
    start.addr()..end.addr()
}

fn raise(thread: &Thread, failure: &ClientError) {
    IS_RAISING.set(true);
    thread.raise(failure.code, &failure.message);
    IS_RAISING.set(false);
}

/// The last check of an answer. Whatever has gone wrong before, a lost connection says nothing false.
pub fn may_answer(thread: &Thread) -> bool {
    with(thread, |local| local.id.before_last_answer(thread, || has_denial(thread) && !thread.has_written()));
    let Some(truth) = with(thread, |local| local.contradiction(thread, thread.error())) else { return true };
    let why =
        format!("closing session {}, whose answer should have been: {}", thread.connection(), truth.message);
    // A procedure's handler can swallow the 1180 for a commit in doubt. Any other false answer is a bug here, unless it is
    // the error of a disk that the server passed over on its way to the commit, or of a trigger in a batch.
    if with(thread, |local| local.request.in_doubt.is_some()) {
        tracing::info!("{why}");
    } else {
        tracing::warn!("{why}");
    }
    false
}

pub fn observe(provider: &ProviderState, thread: &Thread, event: Event) {
    if thread.connection() == 0 || IS_RAISING.get() {
        return;
    }
    match event {
        Event::Connected => {
            let greeted_in = with(thread, |local| local.session.admission.get().cloned());
            let session = LOCAL.with_borrow_mut(|local| local.insert(Local::new(thread)).session.clone());
            if let Some(admission) = greeted_in {
                session.admission.get_or_init(|| admission);
            }
            session.note_user(provider, thread, &session.user);
            provider.sessions.0.lock().insert(session.connection, session.clone());
            if session.is_remote {
                // The thread that it would displace may hold a latch, or be the one that commits for all.
                wsrep::never_preempt();
                provider.wait_until_proven();
                session.wants_role.store(true, SeqCst);
                // While the member recovers this fails, and `Sessions::admit` gives the session its role.
                if session.admission(&provider.standing).is_ok_and(|it| it.is_over()) {
                    provider.sql_thread.wake();
                }
            }
        }
        Event::Began => {
            let is_one_shot = thread.with_query(|query| is_one_shot(query, thread.is_autocommitting()));
            with(thread, |local| {
                local.id.watch_for_program(thread);
                local.program.begin_statement(thread);
                if thread.is_nested() {
                    local.request.inner_statements += 1;
                    let is_end = local.request.inner_statements == 1
                        && thread.is_ending_transaction()
                        && thread.prepared_statement().is_some();
                    local.request.prepared_end = is_end.then(|| thread.statement());
                    if local.id.get().is_some() && thread.prepared_statement().is_some() {
                        local.prepared_read = thread.with_query(only_reads).then(|| thread.statement());
                    }
                }
                crate::schema::collations::begin_statement();
                local.trigger_moves = provider.schema.trigger_moves();
                if thread.is_in_text_request() && thread.is_before_first_statement() {
                    local.request.text = thread.with_query(addresses);
                    local.request.may_have_many = thread.with_query(|query| query.contains(&b';'));
                }
                local.session.is_busy.store(true, SeqCst);
                local.request.is_one_shot = is_one_shot;
                let has_many_answers = || thread.with_query(|query| query.contains(&b';'));
                if is_one_shot && thread.is_before_first_statement() && has_many_answers() {
                    local.cork = thread.cork();
                }
            });
            let at_once = with(thread, |local| local.is_owed_abort.then(ClientError::aborted))
                .or_else(|| rules::check(provider.catalog(), thread, Occasion::OpeningCursor).err());
            // An interruption stops the parser and the opening of tables, but a prepared `COMMIT` needs neither. And a
            // prepared write would first fail in its wait for the majority, with another error.
            if let Some(failure) = &at_once {
                raise(thread, failure);
            }
            // A transaction is still unconfirmed if its request left it open, or if a trigger is running.
            let refusal = at_once
                .or_else(|| rules::check(provider.catalog(), thread, Occasion::Beginning).err())
                .or_else(|| provider.sequences.before_request(&provider.standing, thread).err())
                .or_else(|| confirm_late(provider, thread).err())
                .or_else(|| freshness::before_request(provider, thread).err());
            if let Some(refusal) = refusal {
                with(thread, |local| local.request.refusal = Some(local.make_truthful(refusal)));
                thread.interrupt();
            }
        }
        Event::UsingTable { is_servers } => {
            if !is_servers {
                with(thread, |local| {
                    local.id.use_table();
                    local.request.has_used_table |= !thread.is_in_prepare_request();
                });
            }
            unlogged::before_table(thread);
            freshness::before_table(provider, thread);
        }
        Event::AlteringTable => unlogged::before_alter(thread),
        Event::CreatedTable => unlogged::after_creation(thread),
        Event::DroppedTable { database, table } => {
            provider.schema.note_drop(thread, [database, table]);
            unlogged::after_drop(&provider.order, &provider.process, thread);
        }
        Event::Failing(code) => {
            provider.inspections.note_error(code);
            if is_unsound_write(thread, code) {
                with(thread, |local| local.request.unsound_write = Some(code));
            }
            unlogged::before_error(thread, code);
            crate::rules::examined::note_error(thread, code);
            let correction = with(thread, |local| local.is_owed_abort.then(ClientError::aborted))
                .or_else(|| time_limit::explain(thread, code))
                .or_else(|| crate::schema::primary::forget_kill(provider, thread, code))
                .or_else(|| freshness::before_denying_table(provider, thread, code))
                .or_else(|| with(thread, |local| local.correct(provider, thread, code)));
            // An error such as a duplicate key tells of the rows, so it is a read.
            let is_read = correction.is_none() && !client_error::means_not_committed(code);
            if let Some(failure) = correction {
                raise(thread, &failure);
            } else if is_read && let Err(failure) = confirm_late(provider, thread) {
                raise(thread, &with(thread, |local| local.make_truthful(failure)));
            }
        }
        Event::MissingDatabase(name) => {
            if let Err(failure) = freshness::before_denying_database(provider, thread, name) {
                raise(thread, &failure);
            }
        }
        Event::StatementEnded { failed, ends_request } => {
            if ends_request && !failed {
                close_if_cut_short(provider, thread);
            }
            if !failed && has_ended_with_transaction(thread, ends_request) {
                thread.answer_release();
            }
            with(thread, |local| local.end_statement(thread, failed, ends_request));
            if ends_request {
                provider.schema.reply_gate.end_request(thread);
            }
        }
        Event::RolledBack { had_work } => {
            let had_id = with(thread, |local| local.id.get().is_some());
            with(thread, |local| {
                if had_work && local.session.is_busy() {
                    local.id.note_lost_work();
                }
                local.id.note_rollback(thread, had_work || has_denial(thread));
            });
            if thread.has_begun() || ((had_work || had_id) && !thread.is_autocommitting()) {
                report_rollback(thread);
            }
        }
        Event::StoppedCommit => {
            refuse(
                thread,
                write_sets::refusal(
                    &provider.counters.refused_write_sets,
                    thread,
                    "the server was about to commit it without the log",
                ),
            );
        }
        Event::FailedChosen => unreachable!("the process has ended"),
        Event::Reset => with(thread, |local| {
            local.user = thread.user().into();
            local.session.note_user(provider, thread, &local.user);
            local.id = HeldId::default();
            local.last_commit = Position(0);
            local.has_pinned_table = false;
            local.is_owed_abort = false;
            local.freshness = Freshness::default();
        }),
        Event::Disconnected => {
            provider.sessions.forget(thread.connection());
            LOCAL.with_borrow_mut(|local| local.take_if(|it| it.session.connection == thread.connection()));
        }
    }
}
