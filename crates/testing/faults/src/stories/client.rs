//! A session whose failures are answers too.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use synod_cluster::Member;

use super::record::Record;
use crate::workload::session::{Failure, Session, Value};

/// Stands for the router where a member is expected.
pub const ROUTER: Option<Member> = None;
/// MySQL's number for a connection that was lost. Here it also covers one that was lost earlier.
pub const CLOSED: u16 = 2013;
/// No error of MySQL's. The client library could not make sense of what it got.
const MALFORMED: u16 = 0;
/// The longest wait for an answer.
pub const ANSWER_PATIENCE: Duration = Duration::from_secs(20);

/// What a request came to.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Answer {
    /// Of its last statement, as text.
    pub rows: Vec<Vec<String>>,
    pub error: Option<u16>,
    pub message: String,
    pub took: Duration,
}

impl Answer {
    pub fn is_ok(&self) -> bool {
        self.error.is_none()
    }

    /// Whether it is one of these errors.
    pub fn is_among(&self, errors: &[u16]) -> bool {
        self.error.is_some_and(|error| errors.contains(&error))
    }

    /// Whether it is one row with just this value.
    pub fn is_value(&self, value: impl ToString) -> bool {
        self.rows == [[value.to_string()]]
    }
}

/// A session that writes each request and answer into the record.
pub struct Client<'a> {
    record: &'a Record,
    member: Option<Member>,
    /// None once the connection is lost.
    session: Option<Session>,
    /// What `KILL` calls it.
    pub id: u32,
}

impl<'a> Client<'a> {
    pub fn new(record: &'a Record, session: Session) -> Self {
        Client { record, member: session.member, id: session.id(), session: Some(session) }
    }

    /// Sends one request of one or more statements.
    pub fn ask(&mut self, sql: &str) -> Answer {
        let began = Instant::now();
        let result = self.session.as_mut().map(|session| session.query(sql));
        let mut answer = Answer { took: began.elapsed(), ..Answer::default() };
        match result {
            Some(Ok(mut results)) => {
                let rows = results.pop().unwrap_or_default();
                answer.rows = rows.iter().map(|row| row.iter().map(text).collect()).collect();
            }
            Some(Err(Failure::Error(code, message))) => {
                (answer.error, answer.message) = (Some(code), message)
            }
            Some(Err(Failure::Lost(reason))) => {
                let is_closed = reason.contains("IoError") || reason.contains("IO error");
                (answer.error, answer.message) = (Some(if is_closed { CLOSED } else { MALFORMED }), reason);
                self.session = None;
            }
            None => answer.error = Some(CLOSED),
        }
        self.record.note(json!({ "member": self.member, "sql": format!("{sql:.200}"), "answer": answer }));
        answer
    }

    /// The first value of the last statement, or nothing if it has no rows. The request must succeed.
    pub fn value(&mut self, sql: &str) -> Result<String> {
        let answer = self.ask(sql);
        ensure!(answer.is_ok(), "member {:?} answered {sql:.200} with {answer:?}", self.member);
        Ok(answer.rows.into_iter().flatten().next().unwrap_or_default())
    }
}

fn text(value: &Value) -> String {
    String::from_utf8_lossy(value.0.as_deref().unwrap_or(b"NULL")).into_owned()
}
