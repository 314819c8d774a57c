//! Takes the place of `synod load` on an engine that it does not know: payments through the router, at a fixed rate.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use rand::Rng;

use super::load::Report;
use crate::history::{Span, longest_gap};
use crate::promise::Promise;
use crate::workload::session::{Session, integers};
use crate::workload::{Context, WRITE_PATIENCE};

const ACCOUNTS: u32 = 100_000;
const PAYERS: u64 = 64;
const RECONNECT_AFTER: Duration = Duration::from_millis(10);

/// An acknowledged payment, from when it was due.
struct Paid {
    id: i64,
    span: Span,
}

/// Makes the tables anew.
pub fn prepare(context: &Context) -> Result<()> {
    let database = &context.target.database;
    let accounts = Vec::from_iter((0..ACCOUNTS).map(|id| format!("({id}, 0)"))).join(", ");
    Session::open(&context.target, None, WRITE_PATIENCE)?.query(&format!(
        "DROP TABLE IF EXISTS {database}.load_accounts, {database}.load_payments; \
         CREATE TABLE {database}.load_accounts (id BIGINT PRIMARY KEY, amount BIGINT NOT NULL); \
         CREATE TABLE {database}.load_payments (id BIGINT PRIMARY KEY); \
         INSERT INTO {database}.load_accounts VALUES {accounts}"
    ))?;
    Ok(())
}

/// Pays until it is `over`. Every acknowledged payment must then be there, and the balances must add up.
pub fn pay(context: &Context, rate: u64, over: &AtomicBool) -> Result<Report> {
    let began = context.recorder.now();
    let mut paid: Vec<Paid> = std::thread::scope(|scope| {
        let payers = Vec::from_iter(
            (0..PAYERS).map(|payer| scope.spawn(move || pay_alone(context, payer, rate, over))),
        );
        payers.into_iter().flat_map(|payer| payer.join().expect("payers do not panic")).collect()
    });
    let whole = context.recorder.since(began);
    check(context, &paid)?;

    paid.sort_by_key(|it| it.span.ended);
    let gap = longest_gap(&Vec::from_iter(paid.iter().map(|it| it.span)), whole);
    let mut latencies = Vec::from_iter(paid.iter().map(|it| it.span.ended - it.span.began));
    latencies.sort_unstable();
    Ok(Report {
        rate: paid.len() as f64 * 1e6 / (whole.ended - whole.began) as f64,
        p99_ms: *latencies.get(latencies.len() * 99 / 100).context("no payment was acknowledged")? as f64
            / 1e3,
        longest_gap_ms: gap as f64 / 1e3,
    })
}

fn pay_alone(context: &Context, payer: u64, rate: u64, over: &AtomicBool) -> Vec<Paid> {
    let (database, mut rng) = (&context.target.database, rand::rng());
    let (start, start_micros) = (Instant::now(), context.recorder.now());
    let (mut session, mut paid, mut id) = (None, Vec::new(), payer);
    while !over.load(Relaxed) {
        let Some(open) = &mut session else {
            sleep(RECONNECT_AFTER);
            session = Session::open(&context.target, None, WRITE_PATIENCE).ok();
            continue;
        };
        let due = Duration::from_secs_f64(id as f64 / rate as f64);
        sleep(due.saturating_sub(start.elapsed()));
        // The lower account is always locked first, so there are no deadlocks.
        let first = rng.random_range(0..ACCOUNTS - 1);
        let second = rng.random_range(first + 1..ACCOUNTS);
        let answer = open.query(&format!(
            "BEGIN; UPDATE {database}.load_accounts SET amount = amount - 1 WHERE id = {first}; \
             UPDATE {database}.load_accounts SET amount = amount + 1 WHERE id = {second}; \
             INSERT INTO {database}.load_payments VALUES ({id}); COMMIT"
        ));
        match answer {
            Ok(_) => paid.push(Paid {
                id: id as i64,
                span: context.recorder.since(start_micros + due.as_micros() as u64),
            }),
            Err(_) => session = None,
        }
        id += PAYERS;
    }
    paid
}

fn check(context: &Context, paid: &[Paid]) -> Result<()> {
    let Context { target, recorder, .. } = context;
    context.demand_write();
    let mut session = Session::open(target, None, WRITE_PATIENCE)?;
    let rows = session.query(&format!("SELECT id FROM {}.load_payments", target.database))?.concat();
    let found = rows.iter().map(|row| integers(row).map(|[id]| id)).collect::<Result<HashSet<_>, _>>()?;
    let lost = paid.iter().find(|it| !found.contains(&it.id)).map(|it| it.id);
    recorder.require(Promise::Durable, lost.is_none(), || format!("the load's payment {lost:?} is gone"));
    let sum = session.text(&format!("SELECT SUM(amount) FROM {}.load_accounts", target.database))?;
    recorder.require(Promise::Atomic, sum == "0", || format!("the load's balances add up to {sum}"));
    Ok(())
}
