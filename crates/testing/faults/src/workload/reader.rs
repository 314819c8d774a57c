//! A client that reads from one member, or through the router, and records each answer.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use super::Context;
use super::schema::{ACCOUNTS, payment_key};
use super::session::{Failure, Session, Value, integers, malformed};
use crate::history::{Key, Mark, Member, Position, Read, Row, Table};

/// Longer than any freeze, so that a woken primary's answer is heard.
const PATIENCE: Duration = Duration::from_secs(12);

/// Reads until the workload stops. A long `pause` leaves a session idle while its primary is deposed, so that the
/// next read arrives when a stale answer would be tempting.
pub fn run(context: &Context, member: Option<Member>, pause: Duration, mut rng: StdRng) {
    while context.running() {
        if let Err(failure) = read_in_one_session(context, member, pause, &mut rng) {
            context.met(&failure);
        }
        context.pause(Duration::from_millis(40), &mut rng);
    }
}

fn read_in_one_session(
    context: &Context,
    member: Option<Member>,
    pause: Duration,
    rng: &mut StdRng,
) -> Result<(), Failure> {
    let mut session = Session::open(&context.target, member, PATIENCE)?;
    let (dialect, wait) = (context.dialect(), Duration::from_millis(rng.random_range(20..1000_u32).into()));
    let (is_lower_bound, is_strong_by_default) =
        (!context.behaviour().has_exact_positions, context.behaviour().replicas_read_latest);
    session.query(&dialect.limit_waits(wait))?;
    let chooses = context.behaviour().sessions_choose_freshness;
    let strong = match rng.random_range(0..5) {
        _ if !chooses => member.is_none() || session.is_primary()?,
        0 => session.query(dialect.read_latest()).map(|_| true)?,
        1 => session.query(dialect.read_local()).map(|_| false)?,
        // This gives every engine as many local reads as one whose replicas read so by default.
        2 | 3 if is_strong_by_default && member.is_some() && !session.is_primary()? => {
            session.query(dialect.read_local()).map(|_| false)?
        }
        _ if is_strong_by_default => true,
        // The default on a primary, and a session that was opened on one never turns into a replica's.
        _ => member.is_none() || session.is_primary()?,
    };
    // The question waits for the log by itself, and so would hide an answer that otherwise leaves too soon.
    let asks_upper_bound = context.behaviour().tells_upper_bounds && rng.random_ratio(1, 4);
    let (mut minimum, mut bound) = (0, 0);
    for _ in 0..rng.random_range(1..500) {
        // This comes before the pause, so that it is the read of rows that meets a deposed primary first.
        if is_lower_bound {
            let began = context.recorder.now();
            bound = session.number(dialect.position_reached())?;
            let (span, position, rows) = (context.recorder.since(began), bound, Vec::new());
            let report = Read {
                member,
                span,
                strong,
                minimum,
                position,
                is_lower_bound: false,
                upper_bound: None,
                rows,
            };
            context.recorder.history().reads.push(report);
        }
        if !context.pause(pause, rng) {
            break;
        }
        // Asking in every session would hide a position that goes backward.
        if !strong && rng.random_ratio(1, 100) || minimum > 0 && rng.random() {
            minimum = context.recorder.highest_acknowledged() + rng.random_range(0..20);
            session.query(&dialect.read_from(minimum, wait))?;
        }
        let began = context.recorder.now();
        match read(context, &mut session, asks_upper_bound, rng) {
            Ok((position, rows)) => {
                let span = context.recorder.since(began);
                let (position, upper_bound) =
                    if asks_upper_bound { (bound, Some(position)) } else { (position.max(bound), None) };
                context.recorder.history().reads.push(Read {
                    member,
                    span,
                    strong,
                    minimum,
                    position,
                    is_lower_bound,
                    upper_bound,
                    rows,
                });
            }
            Err(failure) if context.survives(&failure, &mut session) => {}
            Err(_) => break,
        }
    }
    Ok(())
}

type Rows = Vec<(Key, Option<Row>)>;

/// Returns the position of the snapshot too: the upper bound if that is asked for, or 0 if the engine cannot tell it.
fn read(
    context: &Context,
    session: &mut Session,
    asks_upper_bound: bool,
    rng: &mut StdRng,
) -> Result<(Position, Rows), Failure> {
    let position = match context.behaviour() {
        _ if asks_upper_bound => "(SELECT synod_position())",
        behaviour if behaviour.has_exact_positions => "synod_position()",
        _ => "0",
    };
    let select = |table: Table, filter: &str| {
        format!(
            "SELECT {position}, id, amount, writer FROM {}.{} {filter}",
            context.target.database,
            table.name()
        )
    };
    let account = |id| Key(Table::Accounts, id);
    let mut snapshot = Snapshot { has_upper_bounds: asks_upper_bound, ..Snapshot::default() };
    match rng.random_range(0..4) {
        0 => snapshot
            .add((1..=ACCOUNTS).map(account), &session.query(&select(Table::Accounts, ""))?.concat())?,
        1 => snapshot.add([account(1)], &session.execute(&select(Table::Accounts, "WHERE id = ?"), &[1])?)?,
        2 => {
            let id = rng.random_range(2..=ACCOUNTS);
            let rows = session.query(&select(Table::Accounts, &format!("WHERE id IN (1, {id})")))?;
            snapshot.add([account(1), account(id)], &rows.concat())?;
        }
        _ => {
            // Two requests, one snapshot. The youngest payments are the likeliest to be unagreed.
            let begin = context.dialect().begin_reading();
            let rows = session
                .query(&format!("{begin}; {}", select(Table::Accounts, "WHERE id BETWEEN 1 AND 4")))?;
            snapshot.add((1..=4).map(account), &rows.concat())?;
            let last = context.recorder.last_mark();
            let keys = (last.saturating_sub(12)..=last).map(payment_key);
            let ids: Vec<String> = keys.clone().map(|key| key.1.to_string()).collect();
            let filter = format!("WHERE id IN ({}); COMMIT", ids.join(", "));
            snapshot.add(keys, &session.query(&select(Table::Payments, &filter))?.concat())?;
        }
    }
    Ok((snapshot.position.ok_or_else(|| malformed("a read of accounts", &"no rows"))?, snapshot.rows))
}

#[derive(Default)]
struct Snapshot {
    /// If so, a later request may give a higher position. The first is kept.
    has_upper_bounds: bool,
    position: Option<Position>,
    rows: Rows,
}

impl Snapshot {
    fn add(&mut self, asked: impl IntoIterator<Item = Key>, answer: &[Vec<Value>]) -> Result<(), Failure> {
        let first = self.rows.len();
        self.rows.extend(asked.into_iter().map(|key| (key, None)));
        for row in answer {
            let [position, id, amount, writer] = integers(row)?;
            let known = *self.position.get_or_insert(position as Position);
            let same_snapshot =
                known == position as Position || self.has_upper_bounds && known < position as Position;
            match self.rows[first..].iter_mut().find(|(key, seen)| key.1 == id && seen.is_none()) {
                Some((_, seen)) if same_snapshot => *seen = Some(Row { amount, writer: writer as Mark }),
                _ => return Err(malformed(&format!("a read at {:?}", self.position), &answer)),
            }
        }
        Ok(())
    }
}
