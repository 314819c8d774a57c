//! A session that sends transactions without waiting for their answers, so that thousands can be in flight.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use anyhow::Result;

use crate::history::{Answer, Effect, Key, Member, Table, Transaction};
use crate::workload::session::{Pipe, Session};
use crate::workload::{Context, schema};

const PATIENCE: Duration = Duration::from_secs(30);

/// One such session.
pub struct Pipeline<'a> {
    context: &'a Context,
    member: Member,
    pipe: Box<dyn Pipe>,
    /// Those that have no answer yet, oldest first.
    in_flight: VecDeque<Transaction>,
}

impl<'a> Pipeline<'a> {
    /// Opens a session with a transaction that lacks only its COMMIT, and whose ID is known.
    pub fn prepare(context: &'a Context, member: Member) -> Result<Self> {
        let mut session = Session::open(&context.target, Some(member), PATIENCE)?;
        let id = session.text("SELECT synod_txn_id()")?;
        let first = Transaction { id: Some(id), ..new_transaction(context, member) };
        let insert = schema::statement(&context.target.database, first.mark, first.writes[0], 0);
        session.query(&format!("BEGIN; {insert}"))?;
        Ok(Pipeline { context, member, pipe: session.into_pipe()?, in_flight: [first].into() })
    }

    /// The prepared transaction.
    pub fn first(&self) -> &Transaction {
        &self.in_flight[0]
    }

    /// Commits the prepared transaction.
    pub fn send_commit(&mut self) -> io::Result<()> {
        self.pipe.send("COMMIT")
    }

    /// Sends a further whole payment.
    pub fn send_payment(&mut self) -> io::Result<()> {
        let mut payment = new_transaction(self.context, self.member);
        payment
            .writes
            .extend([(1, -1), (2, 1)].map(|(id, sum)| (Key(Table::Accounts, id), Effect::Add(sum))));
        let sql = schema::one_request(&self.context.target.database, payment.mark, &payment.writes, 0);
        self.in_flight.push_back(payment);
        self.pipe.send(&sql)
    }

    /// Waits for the answers, records each transaction, and returns the answers. Those that get none count as `unanswered`.
    pub fn collect(mut self, unanswered: Answer) -> Vec<Answer> {
        let (mut answers, mut lost) = (Vec::new(), false);
        while let Some(mut transaction) = self.in_flight.pop_front() {
            let response = if lost { None } else { self.receive().ok() };
            lost = response.is_none();
            transaction.answer = response.unwrap_or(unanswered);
            transaction.span.ended = self.context.recorder.now();
            answers.push(transaction.answer);
            self.context.finished(transaction);
        }
        answers
    }

    fn receive(&mut self) -> io::Result<Answer> {
        Ok(match self.pipe.receive()? {
            Ok(()) => Answer::Committed(None),
            Err(failure) => failure.refusal().map_or(Answer::Unknown, Answer::Refused),
        })
    }
}

fn new_transaction(context: &Context, member: Member) -> Transaction {
    let mark = context.recorder.new_mark();
    Transaction {
        mark,
        member: Some(member),
        span: context.recorder.since(context.recorder.now()),
        id: None,
        findings: vec![],
        writes: vec![(schema::payment_key(mark), Effect::Insert(1))],
        answer: Answer::Unknown,
    }
}

/// Prepares many sessions on one member.
pub fn prepare_many(context: &Context, member: Member, count: usize) -> Result<Vec<Pipeline<'_>>> {
    (0..count).map(|_| Pipeline::prepare(context, member)).collect()
}
