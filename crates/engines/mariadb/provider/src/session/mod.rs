//! What is known about each connection: the role that it was opened in, its reserved ID, and what its current
//! request has done so far.
//!
//! Start with [`events`], which gets all that the server reports about a session.

pub mod abort_delivery;
pub mod answers;
pub mod confirmation;
mod ending;
pub mod events;
pub mod functions;
pub mod gate;
pub mod held_id;
pub mod last_call;
pub mod lookup;
pub mod shared;
mod statements;
pub mod verdict;
pub mod writers;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use synod_runtime::AtWork;
use synod_types::{Position, Tip, TxnId};
use wsrep::Thread;

use crate::client_error::ClientError;
use crate::commit::sequencer::Unsettled;
use crate::reads::freshness::Freshness;
use crate::reads::logins::Probation;
use crate::rules::variables::Program;
use crate::session::confirmation::Unconfirmed;
use crate::session::gate::Gate;
use crate::session::held_id::HeldId;
use crate::session::shared::Session;

/// The part of a session that only its own thread uses.
pub struct Local {
    pub session: Arc<Session>,
    /// Who is logged in now. [`Session::user`] is who opened the connection.
    pub user: Arc<str>,
    pub id: HeldId,
    pub last_commit: Position,
    pub freshness: Freshness,
    pub probation: Option<Probation>,
    /// Whether its latest snapshot was taken by `START TRANSACTION WITH CONSISTENT SNAPSHOT`.
    pub has_asked_for_snapshot: bool,
    /// Its default database as of its last answer.
    pub database: Vec<u8>,
    /// It is not in the database in which its client believes it to be.
    is_astray: bool,
    /// Whether the member was serving when its last request ended.
    pub has_had_role: bool,
    pub program: Program,
    /// The member's [count](crate::schema::Schema::trigger_moves) when the current statement began.
    pub trigger_moves: u64,
    /// The `LOCK TABLES` by which it may write a table of `mysql` whose rows are not logged.
    pub locked_mysql_in: Option<u64>,
    /// Whether it has ever run `HANDLER ... OPEN` or `BACKUP LOCK`. The server does not say when those end.
    has_pinned_table: bool,
    /// Whether its open transaction has made a temporary table. `CREATE ... SELECT` ends what wsrep takes for the
    /// transaction but keeps its metadata locks, and `wsrep_handle_mdl_conflict` then finds nothing to roll back.
    has_copied_table: bool,
    /// Its transaction was aborted, and no error has told the client so. Until one has, every statement fails.
    is_owed_abort: bool,
    /// That transaction was open, so only a request whose error [is heard](crate::session::abort_delivery) may be answered.
    must_hear_abort: bool,
    /// Synod has aborted a transaction that the client has yet to end. What it sends until then is the rest of that, and must not commit.
    pub is_cut_off: bool,
    /// Whether the client's own last statement left it where a `COMMIT` is needed.
    was_left_in_transaction: bool,
    /// The same for a program's statements too. A failure that a handler may take does not change it.
    seems_in_transaction: bool,
    /// The command of a request that the server has dropped for that abort, until its answer is due.
    dropped_command: Option<u8>,
    /// Whether it has ever sent a value ahead. The server keeps those if it drops the execution.
    has_sent_values: bool,
    /// The last statement that has run to its end.
    last_run: u64,
    /// The last statement that has executed a prepared one, if that [only reads](statements::only_reads). By its end, the server has
    /// forgotten which kind that was.
    prepared_read: Option<u64>,
    /// Whether its last statement left it where a `COMMIT` is needed.
    is_in_transaction: bool,
    unconfirmed: Option<Unconfirmed>,
    /// The commit whose verdict it has yet to wait for, with what `last_commit` and [`Request::committed`] were before.
    unsettled: Option<(Unsettled, (Position, Option<TxnId>))>,
    at_work: Option<AtWork>,
    pub gate: Gate,
    request: Request,
}

#[derive(Default)]
struct Request {
    /// The addresses of its text, if it came as text.
    text: Range<usize>,
    is_one_shot: bool,
    /// Its text reads no rows and no variables. By the time of an answer, the server may show the text of a prepared statement
    /// or of a program's statement in its place.
    is_constant: bool,
    /// How many of the ends of a transaction in its text have not run yet.
    ends_ahead: usize,
    /// Synod has aborted a transaction that one of its programs had begun, so the client may not know that there was one.
    has_lost_programs_transaction: bool,
    /// The last of its statements in which Synod has aborted the transaction. Those around that one have lower numbers.
    aborted_statement: Option<u64>,
    /// The last such statement after which a program has ended that transaction as if it had committed it.
    overlooked_abort: Option<u64>,
    /// A part of its answer has come to the gate.
    has_sent: bool,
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
    /// Why its prepared statement could not be confirmed. One that opens no table runs all the same, and the gate drops its answer.
    unheeded: Option<ClientError>,
}

thread_local! {
    // The server runs each connection on a thread of its own, and then uses the thread again.
    static LOCAL: RefCell<Option<Local>> = const { RefCell::new(None) };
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
        let (session, request) = (Arc::new(Session::new(thread)), Request::default());
        Self {
            session,
            user: thread.user().into(),
            id: HeldId::default(),
            last_commit: Position(0),
            freshness: Freshness::default(),
            probation: None,
            is_astray: false,
            has_had_role: false,
            program: Program::default(),
            trigger_moves: 0,
            locked_mysql_in: None,
            has_pinned_table: false,
            has_copied_table: false,
            is_owed_abort: false,
            must_hear_abort: false,
            is_cut_off: false,
            was_left_in_transaction: false,
            seems_in_transaction: false,
            dropped_command: None,
            has_sent_values: false,
            last_run: 0,
            prepared_read: None,
            is_in_transaction: false,
            unconfirmed: None,
            has_asked_for_snapshot: false,
            database: Vec::new(),
            unsettled: None,
            at_work: None,
            gate: Gate::default(),
            request,
        }
    }

    /// Whether the request may have further statements, whose beginnings go unseen.
    pub fn may_have_more(&self) -> bool {
        self.request.may_have_many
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

    /// Whether others follow the client's current statement in its request. The server's text for it is a part of the request's.
    fn has_more_statements(&self, thread: &Thread) -> bool {
        self.request.text.contains(&thread.with_query(statements::addresses).end)
    }

    /// Tells lookups whether the session `is_at_work` on something that its ID may not be meant for.
    fn show_doubt(&self, is_at_work: bool) {
        self.session.spare(self.id.doubtful().filter(|_| is_at_work));
    }

    pub fn note_made_table(&mut self) {
        self.request.has_made_table = true;
    }

    pub fn has_made_table(&self) -> bool {
        self.request.has_made_table
    }

    pub fn dismiss(&mut self) {
        self.is_astray = true;
    }

    /// Whether it may run nothing more, and is to be closed once it has had its answer.
    pub fn is_dismissed(&self) -> bool {
        self.is_astray
            || self.session.has_outlived_recovery()
            || self.probation.as_ref().is_some_and(Probation::has_failed)
    }

    pub fn is_confirmed_later(&self) -> bool {
        self.unconfirmed.is_some()
    }
}

/// Whether the client has begun a transaction, or has used a table with `autocommit` off.
pub fn is_in_transaction(thread: &Thread) -> bool {
    !thread.is_autocommitting() && with(thread, |local| local.id.is_open())
}
