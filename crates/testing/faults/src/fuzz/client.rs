//! A short-lived connection that sends one script, and notes what it was told.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::StdRng;
use synod_cluster::Member;
use synod_cluster::target::Target;

use super::batches;
use super::model::{Claim, Model};
use super::script::{Role, Step};
use crate::dialect::{self, Dialect};
use crate::workload::session::{Extras, Failure, Results, SESSION_CLOSED, Session};

/// No fault and no lock wait lasts a tenth as long, so a request that takes this long hangs.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The errors that say that nothing in the request was committed.
const DENIALS: [u16; 8] = [1020, 1040, 1041, 1205, 1213, 1290, 1317, 3024];
/// The errors that always roll the whole transaction back.
const ROLLBACKS: [u16; 2] = [1041, 1213];
/// The others that may do so: an engine's error, a timeout, a changed definition and an internal error.
const POSSIBLE_ROLLBACKS: [u16; 4] = [1180, 1969, 1412, 1815];
/// The errors that leave the outcome open: a shutdown, Synod's own, and a killed connection.
const DOUBTS: [u16; 3] = [1053, 1180, 1927];
/// Why a request has no answer if its client did not wait for one.
pub const HUNG_UP: &str = "the client hung up";

/// How statements travel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    /// One in each request.
    Text,
    /// Prepared, and executed with parameters.
    Prepared,
    /// Up to a transaction's end in one request.
    Together,
}

/// One request, and how it ended.
pub struct Exchange {
    /// When it was sent.
    pub sent: Instant,
    /// How long its answer took.
    pub took: Duration,
    /// Its statements.
    pub sql: String,
    /// Why not all of them ran.
    pub failure: Option<Failure>,
}

/// One connection's life.
pub struct Transcript {
    /// Names it among those of the run.
    pub name: String,
    /// The member that it went to, or none for the router.
    pub route: Option<Member>,
    /// The server's number for it.
    pub session: u32,
    /// In order.
    pub exchanges: Vec<Exchange>,
    /// What follows from them.
    pub claims: Vec<Claim>,
}

impl Transcript {
    /// Whether it has copied rows into a temporary table, and the server has then closed it.
    pub fn was_closed_after_a_copy(&self) -> bool {
        let is_copy = |sql: &str| sql.contains("CREATE TEMPORARY TABLE") && sql.contains(" SELECT ");
        let is_closed = match self.exchanges.last().and_then(|it| it.failure.as_ref()) {
            Some(Failure::Lost(why)) => why != HUNG_UP,
            failure => failure.and_then(Failure::code) == Some(SESSION_CLOSED),
        };
        is_closed && self.exchanges.iter().any(|it| it.sql.split("; ").any(is_copy))
    }
}

/// An open connection.
pub struct Client<'a> {
    session: Session,
    dialect: &'static dyn Dialect,
    /// The server's number for a recent connection, which `$victim` stands for.
    victim: &'a AtomicU32,
    model: Model,
    exchanges: Vec<Exchange>,
}

impl<'a> Client<'a> {
    /// Connects to a member, or else to the router.
    pub fn connect(
        target: &Target,
        member: Option<Member>,
        account: Option<&'static str>,
        victim: &'a AtomicU32,
    ) -> Result<Self, Failure> {
        let extras = Extras { is_in_database: true, sends_files: true, account, ..Extras::default() };
        let session = Session::open_with(target, member, PATIENCE, extras)?;
        victim.store(session.id(), Ordering::Relaxed);
        Ok(Client {
            session,
            dialect: dialect::of(target.engine),
            victim,
            model: Model::default(),
            exchanges: Vec::new(),
        })
    }

    /// Sends the script, through whatever errors leave the connection usable. One that `hangs_up` does not wait for
    /// its last answer.
    pub fn run(mut self, name: String, script: &[Step], delivery: Delivery, hangs_up: bool) -> Transcript {
        let name = format!("{name} as session {}", self.session.id());
        let mut rest = script;
        while !rest.is_empty() {
            let request = &rest[..if delivery == Delivery::Together { self.batch_length(rest) } else { 1 }];
            if hangs_up && request.len() == rest.len() && request[0].role != Role::Reset {
                return self.hang_up(name, request);
            }
            let Continue(done) = self.perform(request, delivery) else { break };
            rest = &rest[done..];
        }
        self.model.rolled_back();
        let (route, session) = (self.session.member, self.session.id());
        Transcript { name, route, session, exchanges: self.exchanges, claims: self.model.claims }
    }

    /// How many of these steps can go in one request.
    fn batch_length(&self, steps: &[Step]) -> usize {
        let mut model = self.model.clone();
        for (index, step) in steps.iter().enumerate() {
            if matches!(step.role, Role::Id | Role::Reset) || batches::parse(&step.text()).is_some() {
                return index.max(1);
            }
            if model.is_ended_by(step) {
                return index + 1;
            }
            model.succeeded(step);
        }
        steps.len()
    }

    /// Sends a request, and says how many of its steps are done with, unless the connection must be given up.
    fn perform(&mut self, request: &[Step], delivery: Delivery) -> ControlFlow<(), usize> {
        let mut results = Results::new();
        let Err(failure) = self.send(request, delivery, &mut results) else {
            request.iter().for_each(|step| self.model.succeeded(step));
            if request[0].role == Role::Id {
                self.model.was_given(results[0][0][0].parse().expect("an ID is text"));
            }
            return Continue(request.len());
        };
        let done = results.len().min(request.len() - 1);
        request[..done].iter().for_each(|step| self.model.succeeded(step));
        match failure {
            Failure::Error(code, _) if !DOUBTS.contains(&code) => self.recover(&request[done], code)?,
            // The server has an error 1180 of its own, which it also gives for statements that commit nothing.
            Failure::Error(code, message)
                if message.starts_with("Got error") && !self.model.is_ended_by(&request[done]) =>
            {
                self.recover(&request[done], code)?
            }
            _ => {
                self.model.unanswered(&request[done..]);
                return Break(());
            }
        }
        Continue(done + 1)
    }

    /// Finds out what an error has left of the transaction, or else ends that.
    fn recover(&mut self, step: &Step, code: u16) -> ControlFlow<()> {
        let was_in_transaction = self.model.is_in_transaction();
        let was_ending = self.model.is_ended_by(step);
        self.model.failed(step, DENIALS.contains(&code));
        if matches!(step.role, Role::Manual | Role::Automatic | Role::Reset) {
            return Break(());
        }
        let may_be_over = DENIALS.contains(&code) || POSSIBLE_ROLLBACKS.contains(&code);
        if let Some(question) = self.dialect.ask_if_in_transaction()
            && was_in_transaction
            && !was_ending
            && may_be_over
        {
            let answer = self.aside(question)?;
            let is_open = answer[0][0][0].parse::<u8>().expect("it is a number") == 1;
            if is_open && !ROLLBACKS.contains(&code) {
                return Continue(());
            }
            self.model.rolled_back();
            if is_open {
                self.aside("ROLLBACK")?;
            }
        } else if step.role == Role::Begin || (was_in_transaction && (was_ending || may_be_over)) {
            self.model.rolled_back();
            self.aside("ROLLBACK")?;
        } else if self.model.may_be_doubtful_after(step) {
            let answer = self.aside("SELECT synod_txn_id()")?;
            self.model.was_given_again(answer[0][0][0].parse().expect("an ID is text"));
        }
        Continue(())
    }

    fn send(&mut self, request: &[Step], delivery: Delivery, results: &mut Results) -> Result<(), Failure> {
        let step = &request[0];
        if step.role == Role::Reset {
            return self.note("-- COM_RESET_CONNECTION", Session::reset);
        }
        let sql = self.text(request);
        if let Some((statement, rows)) = batches::parse(&sql) {
            return self.note(&sql, |session| session.execute_batch(statement, rows));
        }
        // The protocol can prepare neither of these.
        let is_only_text =
            sql.starts_with("LOAD DATA") || sql.contains("PREPARE") || sql.starts_with("EXECUTE");
        if delivery != Delivery::Prepared || is_only_text || step.text().contains("$victim") {
            return self.note(&sql, |session| session.query_into(&sql, results));
        }
        let (statement, parameters) = step.prepared();
        results.push(self.note(&sql, |session| session.execute(&statement, &parameters))?);
        Ok(())
    }

    fn hang_up(mut self, name: String, request: &[Step]) -> Transcript {
        let (route, session, sql) = (self.session.member, self.session.id(), self.text(request));
        let failure = Some(Failure::Lost(HUNG_UP.into()));
        self.exchanges.push(Exchange {
            sent: Instant::now(),
            took: Duration::ZERO,
            sql: sql.clone(),
            failure,
        });
        // The outcome is unknown whether or not this arrives.
        let _ = self.session.into_pipe().and_then(|mut pipe| pipe.send(&sql));
        self.model.unanswered(request);
        Transcript { name, route, session, exchanges: self.exchanges, claims: self.model.claims }
    }

    /// Sends a statement that is not in the script, and gives the connection up if it fails.
    fn aside(&mut self, sql: &str) -> ControlFlow<(), Results> {
        self.note(sql, |session| session.query(sql)).map_or(Break(()), Continue)
    }

    fn text(&self, request: &[Step]) -> String {
        let sql = request.iter().map(Step::text).collect::<Vec<_>>().join("; ");
        sql.replace("$victim", &self.victim.load(Ordering::Relaxed).saturating_sub(1).to_string())
    }

    fn note<T>(
        &mut self,
        sql: &str,
        send: impl FnOnce(&mut Session) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let sent = Instant::now();
        let result = send(&mut self.session);
        let failure = result.as_ref().err().cloned();
        self.exchanges.push(Exchange { sent, took: sent.elapsed(), sql: sql.into(), failure });
        result
    }
}

impl Delivery {
    /// Half of all connections send plain text.
    pub fn draw(rng: &mut StdRng) -> Delivery {
        [Delivery::Text, Delivery::Text, Delivery::Prepared, Delivery::Together][rng.random_range(0..4)]
    }
}
