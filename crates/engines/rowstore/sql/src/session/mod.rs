//! One client's session: its transaction, its variables, and when it may be answered.
//!
//! A session belongs to the role that its member had at login, for good. When that role ends, the session
//! still gives a true answer or an error to each request that it is handed, and asks to be closed.
//!
//! A text query enters at [`Session::query`]. `run_all` finds its shape in the plan cache or else
//! parses it, `run_each` and `run` put each statement under the session's limits, and `dispatch` hands it on: a write to `change`, a read to
//! `select`, and `BEGIN` or `COMMIT` to `transaction`. Answers go into a [`Sink`], which the server
//! sends.

mod change;
mod failure;
mod freshness;
mod functions;
mod prepared;
mod select;
mod show;
mod transaction;
mod variables;
mod withheld;

use std::pin::pin;
use std::sync::Arc;

use synod_config::Access;
use synod_rowstore::{Admission, RowRuntime};
use synod_transactions::{Catalog, Reservation};
use synod_types::Position;

use failure::{AtRisk, RequestProgress};
pub use prepared::Prepared;
use transaction::State;
use variables::Variables;

use crate::error::{Error, Result};
use crate::limits::{Charge, ClientSocket, Control, Interrupt, Registration, Sessions, work};
use crate::plan::{Binding, Context, MAX_CACHED_REQUEST_BYTES, Planned, Template};
use crate::syntax::ast::{Show, Statement};
use crate::syntax::{Parameters, Parser, lift_literals};
use crate::{Done, Sink, Status, Value};

/// The most of a client's text that is read outside a metered step. It is more than any name takes.
const PEEK_BYTES: usize = 1024;

/// These guesses size two vectors, so that they seldom have to grow: how much the plan cache appends to a
/// request's text, and how much of that text there is for each literal.
const KEY_ROOM_BYTES: usize = 80;
const BYTES_PER_LITERAL: usize = 16;

/// Who is at the other end.
#[derive(Clone, Debug, Default)]
pub struct Login {
    /// The name that was authenticated.
    pub user: Arc<str>,
    /// What that user may do.
    pub access: Access,
    /// Where the client connected from.
    pub host: String,
    /// What `CONNECTION_ID()` returns.
    pub connection_id: u32,
}

impl Login {
    /// Whose transactions and sessions this client may interfere with; `None` for everyone's.
    fn confined_to(&self) -> Option<&str> {
        (self.access != Access::Admin).then_some(&self.user)
    }

    pub(crate) fn has_say_over(&self, other: &Self) -> bool {
        self.confined_to().is_none_or(|user| user == &*other.user)
    }

    fn check_may_write(&self) -> Result<()> {
        if self.access == Access::ReadOnly { Err(Error::read_only_user(&self.user)) } else { Ok(()) }
    }
}

/// A SQL session. Dropping it rolls back its open transaction; a sequenced commit goes on.
///
/// Let each call run to its end, or else drop the session.
pub struct Session {
    runtime: RowRuntime,
    admission: Admission,
    /// The store's catalog as last seen. Without this copy, all sessions would share a lock for every
    /// statement.
    catalog: Arc<Catalog>,
    registration: Registration,
    database: Option<String>,
    variables: Variables,
    state: State,
    /// The ID of the current or next transaction, once the client has asked for it.
    reservation: Option<Reservation>,
    last_commit: Position,
    progress: RequestProgress,
    /// Whether its last transaction had to wait for a lock.
    met_contention: bool,
    /// What `SHOW WARNINGS` shows.
    last_error: Option<Error>,
    /// Why the session can do nothing more, if that is not the end of its member's role.
    killed: Option<Error>,
}

/// One statement's surroundings.
struct StatementCall<'c, S> {
    planned: &'c Planned<'c>,
    parameters: &'c Parameters<'c>,
    sink: &'c mut S,
    /// Whether another statement follows in the same query.
    more_results: bool,
}

impl Session {
    /// Starts a session in the role that `admission` was admitted to.
    pub fn open(runtime: RowRuntime, admission: Admission, login: Login, sessions: &Sessions) -> Self {
        Self {
            variables: Variables::new(admission.primary().is_some()),
            catalog: admission.engine().catalog(),
            runtime,
            admission,
            registration: sessions.register(login),
            database: None,
            state: State::Idle,
            reservation: None,
            last_commit: Position(0),
            progress: RequestProgress::default(),
            met_contention: false,
            last_error: None,
            killed: None,
        }
    }

    /// Lets the session be cancelled when its client goes, and disconnected when it is killed.
    pub fn attach(&self, peer: Arc<dyn ClientSocket>) {
        self.control().attach(peer);
    }

    /// What its user may do.
    pub fn access(&self) -> Access {
        self.login().access
    }

    /// An empty charge to this session, for the memory that its connection holds.
    pub fn charge(&self) -> Charge {
        Charge::to(self.control().clone())
    }

    /// Says that the session now waits for its client, which starts the idle timeouts.
    pub fn rest(&self) {
        let in_transaction = matches!(self.state, State::Open(_));
        self.control().rest(in_transaction, self.variables.idle_timeout(in_transaction), &self.database);
    }

    /// Runs a text query, one statement after another, up to the first error.
    pub async fn query(&mut self, sql: &[u8], multi_statements: bool, sink: &mut impl Sink) {
        let control = self.control().clone();
        let request = async {
            let result = self.run_all(sql, multi_statements, sink).await;
            self.settle_withheld(result, sink).await
        };
        let result = control.serve(sql, pin!(request)).await;
        self.end_request(result, sink);
    }

    async fn run_all(&mut self, sql: &[u8], multi_statements: bool, sink: &mut impl Sink) -> Result<()> {
        let mut values = Vec::new();
        if let Some(template) = self.template_of_query(sql, &mut values).await
            && (multi_statements || template.statements().len() == 1)
        {
            let parameters = Parameters { values: &values, unsigned: &[], lifted_from: Some(sql) };
            return self.run_each(template.statements(), &parameters, false, sink).await;
        }
        drop(values);
        self.parse_and_run(sql, multi_statements, sink).await
    }

    /// Finds the template of a short query, and puts the query's literals into `values`.
    async fn template_of_query<'q>(
        &mut self,
        sql: &'q [u8],
        values: &mut Vec<Value<'q>>,
    ) -> Option<Arc<Template>> {
        if sql.len() > MAX_CACHED_REQUEST_BYTES {
            return None;
        }
        let mut shape = Vec::with_capacity(sql.len() + KEY_ROOM_BYTES);
        values.reserve(sql.len() / BYTES_PER_LITERAL);
        lift_literals(sql, &mut shape, |value, _| values.push(value))?;
        self.template(shape, values).await
    }

    async fn template(&mut self, text: Vec<u8>, values: &[Value<'_>]) -> Option<Arc<Template>> {
        self.refresh_catalog();
        let context = self.context(&self.catalog, Binding::Unknown);
        self.registration.sessions.plans().template(text, values, &context).await
    }

    async fn parse_and_run(
        &mut self,
        sql: &[u8],
        multi_statements: bool,
        sink: &mut impl Sink,
    ) -> Result<()> {
        // Even the first token may lie behind megabytes of comments.
        let start = || {
            work::spend(sql.len())?;
            let is_empty = sql.iter().all(|byte| byte.is_ascii_whitespace() || *byte == b';');
            if is_empty { Err(Error::empty_query()) } else { Ok(Parser::new(sql)) }
        };
        let mut parser = work::step(start).await.inspect_err(|error| {
            self.fail_unparsed(error, Parser::new(&sql[..sql.len().min(PEEK_BYTES)]).is_at_begin())
        })?;
        if parser.is_finished() {
            // Nothing but comments, as in a dump made for another server.
            sink.ok(&Done { status: self.status(), ..Done::default() });
        }
        while !parser.is_finished() {
            let parse = || {
                work::spend(parser.bytes_left())?;
                let mut ahead = parser.clone();
                Ok((if multi_statements { ahead.next_few() } else { vec![ahead.only_statement()] }, ahead))
            };
            let ((statements, ahead), _charge) = work::build(parse)
                .await
                .inspect_err(|error| self.fail_unparsed(error, parser.is_at_begin()))?;
            parser = ahead;
            // Only the last of them can be malformed.
            let malformed = statements.last().and_then(|last| last.as_ref().err());
            let parsed: Vec<_> = statements.iter().flatten().map(Planned::without_plan).collect();
            let more_follow = malformed.is_some() || !parser.is_finished();
            self.run_each(&parsed, &Parameters::NONE, more_follow, sink).await?;
            if let Some(error) = malformed {
                if parser.is_in_write() {
                    self.note_unrun_write();
                }
                self.fail_unparsed(error, parser.is_in_begin());
                return Err(error.clone());
            }
        }
        Ok(())
    }

    /// Applies the consequences of an error that kept a statement from being parsed.
    fn fail_unparsed(&mut self, error: &Error, is_begin: bool) {
        self.fail(error, if is_begin { AtRisk::Begin } else { self.at_risk() });
        if error.ends_transaction() {
            self.note_possible_write();
        }
    }

    async fn run_each(
        &mut self,
        statements: &[Planned<'_>],
        parameters: &Parameters<'_>,
        more_follow: bool,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let mut statements = statements.iter();
        while let Some(planned) = statements.next() {
            let more_results = more_follow || statements.len() > 0;
            if !withheld::may_follow(planned.statement) {
                self.release_withheld().await?;
            }
            self.run(StatementCall { planned, parameters, sink, more_results }).await?;
            self.progress.statements += 1;
            if matches!(planned.statement, Statement::Begin { .. })
                && (self.met_contention || self.admission.engine().is_cold())
            {
                Box::pin(self.read_ahead(statements.as_slice(), parameters)).await;
            }
            if sink.is_full() {
                Box::pin(self.flush(sink)).await?;
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn flush(&mut self, sink: &mut impl Sink) -> Result<()> {
        self.release_withheld().await?;
        let flushed = sink.flush().await.map_err(|_| Error::disconnected());
        flushed.inspect_err(|error| self.fail(error, self.at_risk()))
    }

    async fn run(&mut self, call: StatementCall<'_, impl Sink>) -> Result<()> {
        let at_risk = self.at_risk_in(call.planned.statement, call.more_results);
        let (control, timeout) = (self.control().clone(), self.variables.statement_timeout());
        let result = control.run(timeout, pin!(self.dispatch(call))).await;
        result.inspect_err(|error| self.fail(error, at_risk))
    }

    /// Serves a request that runs no statement, under the same limits as one that does.
    async fn serve_other<T>(
        &mut self,
        text: &[u8],
        request: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (control, timeout) = (self.control().clone(), self.variables.statement_timeout());
        let result = control.clone().serve(text, pin!(control.run(timeout, pin!(request(self))))).await;
        result.inspect_err(|error| self.fail(error, self.at_risk()))
    }

    async fn dispatch(&mut self, call: StatementCall<'_, impl Sink>) -> Result<()> {
        let statement = call.planned.statement;
        self.admit(statement)?;
        if !matches!(statement, Statement::Show(Show::Warnings)) {
            self.last_error = None;
        }
        // The rare statements are boxed, to keep this future small for the common ones.
        let (mut position, mut database_changed) = (None, false);
        match statement {
            Statement::Select(select) => return self.select(select, call).await,
            Statement::Change(change) => return self.change(change, call).await,
            Statement::Show(show) => return Box::pin(self.show(show, call)).await,
            Statement::Begin { read_only, consistent_snapshot } => {
                position = self.begin(*read_only, *consistent_snapshot).await?;
            }
            Statement::Commit => {
                self.variables.next_read_only = None;
                position = self.commit().await?;
                self.end_attempt();
            }
            Statement::Rollback => {
                self.variables.next_read_only = None;
                self.roll_back();
                self.end_attempt();
            }
            Statement::Set(settings) => position = Box::pin(self.set(settings, call.parameters)).await?,
            Statement::Define(define) => {
                let had_database = self.database.is_some();
                position = Box::pin(self.define(define)).await?;
                database_changed = had_database && self.database.is_none();
            }
            &Statement::Kill { connection, query_only } => {
                let how = if query_only { Interrupt::KillQuery } else { Interrupt::KillConnection };
                self.registration.sessions.kill(self.login(), connection, how)?;
            }
            Statement::Use(name) => {
                Box::pin(self.enter_database(name)).await?;
                database_changed = true;
            }
        }
        let database = database_changed.then(|| self.database.as_deref().unwrap_or_default());
        call.sink.ok(&Done { status: self.status_in(&call), position, database, ..Done::default() });
        Ok(())
    }

    /// Refuses a statement that the session is in no state to run.
    fn admit(&mut self, statement: &Statement<'_>) -> Result<()> {
        self.notice_fence();
        match (statement, &self.killed, &self.state) {
            (_, Some(why), _) => Err(why.clone()),
            (Statement::Rollback | Statement::Show(Show::Warnings), ..) => Ok(()),
            _ if self.is_deposed() => Err(synod_transactions::Error::NotPrimary.into()),
            (Statement::Begin { .. } | Statement::Commit, ..) => Ok(()),
            (_, _, State::Doomed(why)) => Err(why.clone()),
            _ => Ok(()),
        }
    }

    /// Sends the request's error, if it has one, with what only the session knows.
    fn end_request(&mut self, result: Result<()>, sink: &mut impl Sink) {
        let progress = std::mem::take(&mut self.progress);
        let Err(mut error) = result else { return };
        if error.code == Error::NOT_PRIMARY {
            let primary = self.runtime.primary().filter(|primary| primary.member != self.runtime.member());
            if let Some(primary) = primary {
                error = Error::not_primary(&format!(
                    "the primary is member {} at {}",
                    primary.member, primary.sql
                ));
            }
        }
        sink.error(self.last_error.insert(progress.ending(error)));
    }

    /// Makes `name` the default database: `COM_INIT_DB`, or the database named at login.
    pub async fn use_database(&mut self, name: &[u8]) -> Result<()> {
        let text = String::from_utf8_lossy(&name[..name.len().min(PEEK_BYTES)]);
        self.serve_other(name, async |session| session.enter_database(&text).await).await
    }

    async fn enter_database(&mut self, name: &str) -> Result<()> {
        // A primary without a majority still lets its operator log in.
        if self.admission.primary().is_none() || self.database.is_some() {
            self.catch_up().await?;
        }
        let catalog = self.catalog_with(|catalog| catalog.has_database(name)).await?;
        if !catalog.has_database(name) {
            return Err(Error::unknown_database(&crate::error::quote(name.as_bytes())));
        }
        self.database = Some(name.to_owned());
        Ok(())
    }

    /// Makes `latest` the default of `synod_read`, also after a reset.
    pub fn read_latest_by_default(&mut self) {
        (self.variables.read_latest, self.variables.is_latest_default) = (true, true);
    }

    /// Rolls back and forgets every setting, as a pool expects. The database stays.
    pub fn reset(&mut self) {
        self.roll_back();
        self.spend_id();
        self.variables = self.variables.defaults();
        (self.last_commit, self.last_error) = (Position(0), None);
    }

    /// The session's state between statements.
    pub fn status(&self) -> Status {
        Status {
            autocommit: self.variables.autocommit,
            // A doomed transaction counts: drivers skip a ROLLBACK when this flag is off.
            in_transaction: !matches!(self.state, State::Idle),
            holds_id: self.reservation.is_some(),
            read_only_transaction: matches!(&self.state, State::Open(open) if open.read_only),
            more_results: false,
        }
    }

    fn status_in<S>(&self, call: &StatementCall<'_, S>) -> Status {
        Status { more_results: call.more_results, ..self.status() }
    }

    /// Whether to close the connection, once the requests that have already arrived are answered.
    pub fn must_close(&self) -> bool {
        self.killed.is_some()
            || self.admission.is_over()
            || self.reservation.as_ref().is_some_and(Reservation::is_fenced)
    }

    /// Resolves when the member's role ends. Call it once, and keep the future for the session's whole
    /// life.
    pub fn closing(&self) -> impl Future<Output = ()> + Send + use<> {
        let admission = self.admission.clone();
        async move { admission.ended().await }
    }

    /// Resolves when somebody's `synod_txn_status()` aborts this session's transaction. Wait for it while
    /// the client is idle, so that the transaction's locks go at once. It costs nothing if no ID was
    /// asked for.
    pub fn fenced(&self) -> impl Future<Output = ()> + Send {
        let reservation = self.reservation.as_ref();
        async move {
            match reservation {
                Some(reservation) => reservation.fenced().await,
                None => std::future::pending().await,
            }
        }
    }

    fn control(&self) -> &Arc<Control> {
        &self.registration.control
    }

    fn login(&self) -> &Login {
        &self.control().login
    }

    fn is_deposed(&self) -> bool {
        self.admission.primary().is_some_and(|primary| primary.is_deposed() || self.admission.is_over())
    }

    fn refresh_catalog(&mut self) {
        if self.catalog.position() != self.admission.engine().catalog_position() {
            self.catalog = self.admission.engine().catalog();
        }
    }

    fn context<'c, 'q>(&'c self, catalog: &'c Catalog, parameters: Binding<'c, 'q>) -> Context<'c, 'q> {
        Context { catalog, database: self.database.as_deref(), variables: &self.variables, parameters }
    }
}
