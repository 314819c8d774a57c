//! A client that makes payments in every style that the interface allows, and records each attempt.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Context;
use super::schema::{self, ACCOUNTS, OPENING_BALANCE, PAYMENT_IDS};
use super::session::{DUPLICATE_KEY, Failure, ROLLED_BACK, Session, integers, malformed};
use crate::history::{Answer, Effect, Fact, Finding, Key, Mark, Member, Micros, Row, Table, Transaction};

/// How a writer finds a server.
#[derive(Clone, Copy)]
pub enum Route {
    /// Through the router.
    Router,
    /// To whichever member calls itself the primary, staying until that member says otherwise.
    Primary,
    /// To one member, whatever its role.
    Stubborn(Member),
}

/// The manner of a writer.
#[derive(Clone, Copy)]
pub struct Manner {
    /// Where it connects.
    pub route: Route,
    /// The impatient leave commits unanswered; the patient hear what a woken primary has to say.
    pub patience: Duration,
    /// The longest pause between transactions.
    pub pause: Duration,
    /// Whether it only inserts rows of its own, and so never waits for a lock. For measuring gaps.
    pub probe: bool,
}

type Style = fn(&mut Attempt) -> Result<(), Failure>;

/// Each style, with its weight.
const STYLES: [(Style, u32); 9] = [
    (|a| a.in_one_request(), 80),
    (|a| a.statement_by_statement(), 30),
    (|a| a.read_then_write(" FOR UPDATE"), 30),
    (|a| a.read_then_write(""), 20),
    (|a| a.if_covered(), 30),
    (|a| a.claim(), 20),
    (|a| a.change_of_mind(), 6),
    (|a| a.delete_old_payment(), 20),
    (|a| a.in_bulk(), 1),
];

/// Writes until the workload stops.
pub fn run(context: &Context, manner: Manner, mut rng: StdRng) {
    let mut own_payments = Vec::new();
    while context.running() {
        match connect(context, manner, &mut rng) {
            Ok(Some((mut session, manner))) => {
                while context.pause(manner.pause, &mut rng)
                    && attempt(context, manner, &mut session, &mut rng, &mut own_payments)
                {}
            }
            Ok(None) => {}
            Err(failure) => context.met(&failure),
        }
        context.pause(manner.pause.max(Duration::from_millis(10)), &mut rng);
    }
}

/// Also returns the manner that suits the session.
fn connect(
    context: &Context,
    manner: Manner,
    rng: &mut StdRng,
) -> Result<Option<(Session, Manner)>, Failure> {
    let open = |member| Session::open(&context.target, member, manner.patience);
    match manner.route {
        Route::Router if context.target.router.is_some() => Ok(Some((open(None)?, manner))),
        Route::Stubborn(member) => {
            // Its reads are held to the same freshness as other writers', which on a replica it must ask for.
            // On a primary it must not ask: one that is deposed and does not know has to be safe by default.
            let mut session = open(Some(member))?;
            if session.is_primary()? {
                return Ok(Some((session, manner)));
            }
            session.query(context.dialect().read_latest())?;
            // Where asking is of no use, it reads nothing.
            Ok(Some((session, Manner { probe: !context.behaviour().sessions_choose_freshness, ..manner })))
        }
        Route::Router | Route::Primary => {
            let mut session = open(context.target.member_list().choose(rng).copied())?;
            Ok(session.is_primary()?.then_some((session, manner)))
        }
    }
}

/// Makes and records one transaction, and says whether the session can go on.
fn attempt(
    context: &Context,
    manner: Manner,
    session: &mut Session,
    rng: &mut StdRng,
    own: &mut Vec<Key>,
) -> bool {
    let Context { recorder, .. } = context;
    // Asking changes what the server must keep track of, so some transactions do not.
    // If the log shows no rows, only probes can do without, since the order of their commits does not matter.
    let needs_id = !context.behaviour().logs_rows;
    let asks_id =
        !manner.probe && (needs_id || !matches!(manner.route, Route::Stubborn(_)) && rng.random_bool(0.8));
    let id = match asks_id.then(|| session.text("SELECT synod_txn_id()")).transpose() {
        Ok(id) => id,
        Err(failure) => return context.survives(&failure, session),
    };
    if let Some(id) = &id {
        context.in_flight(id);
    }
    let style: Style = match STYLES.choose_weighted(rng, |style| style.1) {
        Ok(style) if !manner.probe => style.0,
        _ => |attempt| attempt.probe(),
    };
    let record = Transaction {
        mark: recorder.new_mark(),
        member: session.member,
        span: recorder.since(recorder.now()),
        id,
        findings: vec![],
        writes: vec![],
        answer: Answer::Abandoned,
    };
    let mut attempt = Attempt { context, session, rng, own_payments: own, record };
    let result = style(&mut attempt);
    let mut record = attempt.record;
    record.span.ended = recorder.now();
    let result = result.and_then(|()| learn_position(session, &mut record.answer));
    if matches!(record.answer, Answer::Committed(_))
        && record.writes.iter().any(|w| w.0 == schema::payment_key(record.mark))
    {
        own.push(schema::payment_key(record.mark));
    }
    context.finished(record);
    result.map_or_else(|failure| context.survives(&failure, session), |()| true)
}

fn learn_position(session: &mut Session, answer: &mut Answer) -> Result<(), Failure> {
    if let Answer::Committed(position) = answer {
        *position = Some(session.number("SELECT synod_last_commit()")?);
    }
    Ok(())
}

struct Attempt<'a> {
    context: &'a Context,
    session: &'a mut Session,
    rng: &'a mut StdRng,
    /// Rows that this writer knows to exist, and that nobody else deletes.
    own_payments: &'a mut Vec<Key>,
    record: Transaction,
}

impl Attempt<'_> {
    fn in_one_request(&mut self) -> Result<(), Failure> {
        let writes = self.transfer();
        self.commit_whole(writes)
    }

    /// Carries on after a rollback, as a client that pipelines would. What follows must fail too. On an engine that makes
    /// no such promise, the client stops.
    fn statement_by_statement(&mut self) -> Result<(), Failure> {
        let carries_on = self.context.behaviour().fails_rest_of_transaction;
        self.session.query("BEGIN")?;
        for write in self.transfer() {
            match self.write(write) {
                Err(failure)
                    if carries_on && failure.code().is_some_and(|code| ROLLED_BACK.contains(&code)) => {}
                other => other?,
            }
        }
        self.commit()
    }

    /// Works the new balances out itself, and declines the payment if the payer is short.
    fn read_then_write(&mut self, locking: &str) -> Result<(), Failure> {
        let (payer, payee, sum) = self.parties();
        self.session.query(if locking.is_empty() {
            self.context.dialect().begin_snapshot()
        } else {
            "BEGIN"
        })?;
        let payer_has = self.read(payer, locking)?;
        if payer_has < sum {
            return self.decline();
        }
        self.write((payer, Effect::Set(payer_has - sum)))?;
        let payee_has = self.read(payee, locking)?;
        self.write((payee, Effect::Set(payee_has + sum)))?;
        self.write(self.payment_row(sum))?;
        self.commit()
    }

    /// Lets the server decide whether the payer is short.
    fn if_covered(&mut self) -> Result<(), Failure> {
        let (payer, payee, sum) = self.parties();
        self.session.query("BEGIN")?;
        let began = self.context.recorder.now();
        self.write((payer, Effect::Debit(sum)))?;
        if self.session.affected_rows() == 0 {
            self.learned(began, payer, Fact::Below(sum));
            return self.decline();
        }
        self.write((payee, Effect::Add(sum)))?;
        self.write(self.payment_row(sum))?;
        self.commit()
    }

    /// Races the other writers for a key that changes every 50 ms, by a prepared statement in autocommit.
    fn claim(&mut self) -> Result<(), Failure> {
        let began = self.context.recorder.now();
        let key = Key(Table::Claims, began as i64 / 50_000);
        self.record.writes.push((key, Effect::Insert(0)));
        let sql = format!("INSERT INTO {}.claims VALUES (?, 0, ?, '')", self.context.target.database);
        let result = self.session.execute(&sql, &[key.1, self.record.mark as i64]).map(drop);
        if result.as_ref().is_err_and(|failure| failure.code() == Some(DUPLICATE_KEY)) {
            self.learned(began, key, Fact::Exists);
        }
        self.answered(result)
    }

    fn change_of_mind(&mut self) -> Result<(), Failure> {
        self.session.query("BEGIN")?;
        self.transfer().into_iter().try_for_each(|write| self.write(write))?;
        self.session.query("ROLLBACK").map(drop)
    }

    fn delete_old_payment(&mut self) -> Result<(), Failure> {
        let mut writes = self.transfer();
        if !self.own_payments.is_empty() {
            let index = self.rng.random_range(0..self.own_payments.len());
            writes.push((self.own_payments.swap_remove(index), Effect::Delete));
        }
        self.commit_whole(writes)
    }

    fn in_bulk(&mut self) -> Result<(), Failure> {
        let first = schema::payment_key(self.record.mark).1;
        let rows = self.rng.random_range(2..PAYMENT_IDS / 4);
        self.commit_whole(
            (first..first + rows).map(|id| (Key(Table::Payments, id), Effect::Insert(0))).collect(),
        )
    }

    fn probe(&mut self) -> Result<(), Failure> {
        self.commit_whole(vec![self.payment_row(0)])
    }

    /// A third of all payments involve account 1. Locks are taken in no order, so deadlocks happen.
    fn parties(&mut self) -> (Key, Key, i64) {
        let one = if self.rng.random_ratio(1, 3) { 0 } else { self.rng.random_range(0..ACCOUNTS) };
        let other = (one + self.rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let (payer, payee) = if self.rng.random() { (one, other) } else { (other, one) };
        let sum = self.rng.random_range(1..=OPENING_BALANCE);
        (Key(Table::Accounts, payer + 1), Key(Table::Accounts, payee + 1), sum)
    }

    fn transfer(&mut self) -> Vec<(Key, Effect)> {
        let (payer, payee, sum) = self.parties();
        vec![(payer, Effect::Add(-sum)), (payee, Effect::Add(sum)), self.payment_row(sum)]
    }

    fn payment_row(&self, sum: i64) -> (Key, Effect) {
        (schema::payment_key(self.record.mark), Effect::Insert(sum))
    }

    fn read(&mut self, key: Key, locking: &str) -> Result<i64, Failure> {
        let database = &self.context.target.database;
        let sql = format!("SELECT amount, writer FROM {database}.accounts WHERE id = {}{locking}", key.1);
        // Plain reads share the snapshot of the first, and are only as fresh as that.
        let snapshot = self.record.findings.first().filter(|_| locking.is_empty());
        let began = snapshot.map_or_else(|| self.context.recorder.now(), |first| first.span.began);
        let rows = self.session.query(&sql)?.concat();
        let [row] = rows.as_slice() else { return Err(malformed(&sql, &rows)) };
        let [amount, writer] = integers(row)?;
        self.learned(began, key, Fact::Is(Some(Row { amount, writer: writer as Mark })));
        Ok(amount)
    }

    fn learned(&mut self, began: Micros, key: Key, fact: Fact) {
        let began = if self.context.behaviour().confirms_at_begin { self.record.span.began } else { began };
        self.record.findings.push(Finding { span: self.context.recorder.since(began), key, fact });
    }

    fn write(&mut self, write: (Key, Effect)) -> Result<(), Failure> {
        self.record.writes.push(write);
        let padding = self.rng.random_range(0..400);
        let sql = schema::statement(&self.context.target.database, self.record.mark, write, padding);
        self.session.query(&sql).map(drop)
    }

    fn decline(&mut self) -> Result<(), Failure> {
        self.record.writes.clear();
        let commits = self.rng.random();
        self.session.query(if commits { "COMMIT" } else { "ROLLBACK" }).map(drop)
    }

    fn commit(&mut self) -> Result<(), Failure> {
        let result = self.session.query("COMMIT").map(drop);
        self.answered(result)
    }

    fn commit_whole(&mut self, writes: Vec<(Key, Effect)>) -> Result<(), Failure> {
        let padding = self.rng.random_range(0..400);
        let sql = schema::one_request(&self.context.target.database, self.record.mark, &writes, padding);
        self.record.writes = writes;
        let result = self.session.query(&sql).map(drop);
        self.answered(result)
    }

    fn answered(&mut self, result: Result<(), Failure>) -> Result<(), Failure> {
        self.record.answer = match &result {
            Ok(()) => Answer::Committed(None),
            Err(failure) => failure.refusal().map_or(Answer::Unknown, Answer::Refused),
        };
        result
    }
}
