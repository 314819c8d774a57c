//! A client that looks up outcomes on one member: of lost answers, of known ones, and of commits still in flight.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Context;
use super::session::{Failure, Session, malformed};
use crate::history::{Lookup, Member, Outcome};

const PATIENCE: Duration = Duration::from_secs(12);

/// The IDs worth asking about.
#[derive(Default)]
pub struct Questions {
    /// Those of transactions whose clients got no answer.
    pub unknown: Vec<String>,
    /// Those of all refused transactions, and of a sample of the rest.
    pub known: Vec<String>,
    /// The one handed out last. Asking races with its commit.
    pub in_flight: Option<String>,
}

/// Asks until the workload stops.
pub fn run(context: &Context, member: Member, mut rng: StdRng) {
    let mut unknown_asked = 0;
    while context.running() {
        let mut ask_in_one_session = || {
            let mut session = Session::open(&context.target, Some(member), PATIENCE)?;
            session.query(&context.dialect().limit_waits(Duration::from_millis(300)))?;
            while context.pause(Duration::from_millis(40), &mut rng) {
                if let Some(id) = next_question(&context.questions.lock(), &mut unknown_asked, &mut rng) {
                    look_up(context, &mut session, member, id)?;
                }
            }
            Ok(())
        };
        if let Err(failure) = ask_in_one_session() {
            context.met(&failure);
        }
        context.pause(Duration::from_millis(40), &mut rng);
    }
}

fn next_question(questions: &Questions, unknown_asked: &mut usize, rng: &mut StdRng) -> Option<String> {
    if let Some(id) = questions.unknown.get(*unknown_asked) {
        *unknown_asked += 1;
        return Some(id.clone());
    }
    match rng.random_range(0..10) {
        0 => questions.in_flight.as_ref(),
        1..5 => questions.unknown.choose(rng),
        _ => questions.known.choose(rng),
    }
    .cloned()
}

/// Asks once, and records the answer.
pub fn look_up(
    context: &Context,
    session: &mut Session,
    member: Member,
    id: String,
) -> Result<Outcome, Failure> {
    let began = context.recorder.now();
    let sql = format!("SELECT synod_txn_status('{id}')");
    let outcome = match session.text(&sql)?.as_str() {
        "committed" => Outcome::Committed,
        "aborted" => Outcome::Aborted,
        "pending" => Outcome::Pending,
        "forgotten" => Outcome::Forgotten,
        other => return Err(malformed(&sql, &other)),
    };
    let span = context.recorder.since(began);
    context.recorder.history().lookups.push(Lookup { member, span, id, outcome });
    Ok(outcome)
}

/// Requires a member of a healthy cluster to give a final answer for each ID.
pub fn settle(context: &Context, member: Member, ids: &[String]) -> Result<(), String> {
    let mut session = Session::open(&context.target, Some(member), PATIENCE).map_err(|e| e.to_string())?;
    for id in ids {
        match look_up(context, &mut session, member, id.clone()) {
            Ok(Outcome::Committed | Outcome::Aborted) => {}
            other => return Err(format!("member {member} of a healthy cluster says {other:?} about {id}")),
        }
    }
    Ok(())
}
