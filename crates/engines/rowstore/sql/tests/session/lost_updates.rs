//! Sessions read and write a few rows at random and all at once: by key, by range and by predicate.
//!
//! Afterwards the commits are replayed in the log's order on a model of snapshot isolation. Each
//! transaction must have got the answers that it would have got alone on its snapshot, and nobody
//! may have changed a row that it wrote between that snapshot and its commit.
//!
//! `SYNOD_ISOLATION_SEEDS=1000` runs more. A seed fixes the choices but not the timing.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;

use crate::support::{Client, Server};

const SESSIONS: u64 = 6;
const TRANSACTIONS: usize = 150;
const SIDE: i64 = 4;

/// The columns `a` and `b`. Rows in which `b` is 0 are never deleted.
type Key = (i64, i64);
type Table = BTreeMap<Key, i64>;

#[derive(Clone, Copy, Debug)]
enum Filter {
    Point(Key),
    Prefix(i64),
    /// Rows that always exist, so that even a write without a snapshot has one right result.
    Permanent(i64),
    PrefixOrPoint(i64, Key),
    Remainder(i64),
}

impl Filter {
    fn sql(self) -> String {
        match self {
            Self::Point((a, b)) => format!("a = {a} AND b = {b}"),
            Self::Prefix(a) => format!("a = {a}"),
            Self::Permanent(a) => format!("a >= {a} AND b = 0"),
            Self::PrefixOrPoint(prefix, (a, b)) => format!("(a = {prefix} OR a = {a} AND b = {b})"),
            Self::Remainder(remainder) => format!("v % 5 = {remainder}"),
        }
    }

    fn matches(self, key: Key, value: i64) -> bool {
        match self {
            Self::Point(point) => key == point,
            Self::Prefix(a) => key.0 == a,
            Self::Permanent(a) => key.0 >= a && key.1 == 0,
            Self::PrefixOrPoint(prefix, point) => key.0 == prefix || key == point,
            Self::Remainder(remainder) => value % 5 == remainder,
        }
    }
}

/// An `ORDER BY`, and the sort key that gives the same order.
type Order = (&'static str, fn(Key) -> Key);

/// The first two follow the key; the last has to be sorted.
const ORDERS: [Order; 3] =
    [("a, b", |key| key), ("a DESC, b DESC", |(a, b)| (-a, -b)), ("b, a", |(a, b)| (b, a))];

#[derive(Clone, Copy, Debug)]
enum Action {
    Select,
    Add(i64),
    Delete,
    Insert(Key, i64),
}

#[derive(Clone, Copy, Debug)]
struct Statement {
    action: Action,
    filter: Filter,
    order: usize,
    limit: usize,
}

impl Statement {
    fn random(rng: &mut StdRng, has_snapshot: bool) -> Self {
        let [a, b, other] = [(); 3].map(|()| rng.random_range(0..SIDE));
        let value = rng.random_range(1..100);
        let filter = match rng.random_range(0..6) {
            0 | 1 if !has_snapshot => Filter::Point((a, b)),
            _ if !has_snapshot => Filter::Permanent(a),
            0 | 1 => Filter::Point((a, b)),
            2 => Filter::Prefix(a),
            3 => Filter::PrefixOrPoint(other, (a, b)),
            _ => Filter::Remainder(value % 5),
        };
        let action = match rng.random_range(0..10) {
            _ if !has_snapshot => Action::Add(value),
            0..2 => Action::Select,
            2..5 => Action::Add(value),
            5..7 => Action::Delete,
            _ => Action::Insert((a, b), value),
        };
        let limit = *[1, 2, 100, 100].choose(rng).unwrap();
        Self { action, filter, order: rng.random_range(0..ORDERS.len()), limit }
    }

    fn sql(&self) -> String {
        let rows = format!("{} ORDER BY {} LIMIT {}", self.filter.sql(), ORDERS[self.order].0, self.limit);
        match self.action {
            Action::Select => format!("SELECT * FROM t WHERE {rows}"),
            Action::Add(amount) => format!("UPDATE t SET v = v + {amount} WHERE {rows}"),
            Action::Delete => format!("DELETE FROM t WHERE b <> 0 AND {rows}"),
            Action::Insert((a, b), value) => format!("INSERT INTO t VALUES ({a}, {b}, {value})"),
        }
    }

    /// Runs it on the model, and returns its answer.
    fn apply(&self, table: &mut Table, written: &mut BTreeSet<Key>) -> String {
        let spared = |key: &Key| matches!(self.action, Action::Delete) && key.1 == 0;
        let wanted = |key: &Key| self.filter.matches(*key, table[key]) && !spared(key);
        let mut keys: Vec<_> = table.keys().copied().filter(wanted).collect();
        keys.sort_by_key(|key| ORDERS[self.order].1(*key));
        keys.truncate(self.limit);
        match self.action {
            Action::Select => return show(table, &keys),
            Action::Add(amount) => keys.iter().for_each(|key| *table.get_mut(key).unwrap() += amount),
            Action::Delete => table.retain(|key, _| !keys.contains(key)),
            Action::Insert(key, _) if table.contains_key(&key) => return DUPLICATE.into(),
            Action::Insert(key, value) => {
                table.insert(key, value);
                keys = vec![key];
            }
        }
        written.extend(&keys);
        format!("changed {}", keys.len())
    }
}

const DUPLICATE: &str = "error 1062";

fn show(table: &Table, keys: &[Key]) -> String {
    keys.iter().map(|key| format!("{} {} {}", key.0, key.1, table[key])).collect::<Vec<_>>().join(", ")
}

/// A transaction whose `COMMIT` succeeded.
#[derive(Debug)]
struct Committed {
    snapshot: Option<u64>,
    answers: Vec<(Statement, String)>,
    /// Where it is in the log, if it changed anything.
    position: Option<u64>,
}

/// Fails with the error that rolled the transaction back.
async fn transact(client: &mut Client, rng: &mut StdRng) -> Result<Committed, String> {
    let before = client.ok("BEGIN; SELECT synod_last_commit()").await;
    let snapshot = match rng.random_ratio(5, 6) {
        true => Some(client.ok("SELECT synod_position()").await.parse().unwrap()),
        false => None,
    };
    let mut answers = Vec::new();
    for _ in 0..rng.random_range(1..4) {
        for _ in 0..rng.random_range(0..4) {
            tokio::task::yield_now().await;
        }
        let statement = Statement::random(rng, snapshot.is_some());
        let answer = client.ask(&statement.sql()).await;
        if answer.starts_with("error") {
            client.ok("ROLLBACK").await;
            return Err(answer);
        }
        answers.push((statement, answer));
    }
    let after = client.ok("COMMIT; SELECT synod_last_commit()").await;
    Ok(Committed { snapshot, answers, position: (after != before).then(|| after.parse().unwrap()) })
}

/// Returns the table after the last commit. `states` starts with the table before the first.
fn replay(mut states: BTreeMap<u64, Table>, mut history: Vec<Committed>) -> Table {
    // Those that changed nothing need their snapshots, so they come last.
    history.sort_by_key(|txn| txn.position.unwrap_or(u64::MAX));
    for txn in history {
        // Without a snapshot, a write works on the newest rows.
        let Some(start) = txn.snapshot.or(txn.position.map(|position| position - 1)) else { continue };
        let (mut own, mut written) = (states[&start].clone(), BTreeSet::new());
        for (statement, answer) in &txn.answers {
            let wanted = statement.apply(&mut own, &mut written);
            assert_eq!(*answer, wanted, "{} in {txn:?} on {:?}", statement.sql(), states[&start]);
        }
        let Some(position) = txn.position else {
            assert_eq!(own, states[&start], "{txn:?} is not in the log");
            continue;
        };
        let mut next = states[&(position - 1)].clone();
        for key in written {
            assert_eq!(next.remove(&key), states[&start].get(&key).copied(), "{txn:?} lost an update");
            next.extend(own.get(&key).map(|value| (key, *value)));
        }
        states.insert(position, next);
    }
    states.pop_last().unwrap().1
}

/// Returns how often each ending came.
async fn run(seed: u64) -> BTreeMap<String, usize> {
    let server = if seed.is_multiple_of(2) { Server::start().await } else { Server::hot().await };
    let mut checker = server.client().await;
    let first: Table = (0..SIDE * SIDE).map(|n| ((n / SIDE, n % SIDE), n)).collect();
    let rows: Vec<_> = first.iter().map(|((a, b), v)| format!("({a}, {b}, {v})")).collect();
    checker.ok("CREATE TABLE t (a INT, b INT, v BIGINT, PRIMARY KEY (a, b))").await;
    checker.ok(&format!("INSERT INTO t VALUES {}", rows.join(", "))).await;
    let states = BTreeMap::from([(checker.answers.position.unwrap(), first)]);

    let mut sessions = Vec::new();
    for session in 0..SESSIONS {
        let (mut client, mut rng) = (server.client().await, StdRng::seed_from_u64(seed * SESSIONS + session));
        client.ok("SET synod_wait_ms = 600000").await;
        sessions.push(tokio::spawn(async move {
            let mut endings = Vec::new();
            for _ in 0..TRANSACTIONS {
                endings.push(transact(&mut client, &mut rng).await);
            }
            endings
        }));
    }
    let (mut history, mut tally) = (Vec::new(), BTreeMap::new());
    for session in sessions {
        for ending in session.await.unwrap() {
            *tally
                .entry(ending.map(|txn| history.push(txn)).err().unwrap_or("committed".into()))
                .or_default() += 1;
        }
    }
    let last = replay(states, history);
    assert_eq!(checker.ok("SELECT * FROM t").await, show(&last, &last.keys().copied().collect::<Vec<_>>()));
    tally
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn concurrent_point_range_and_predicate_writes_lose_no_update() {
    let seeds = std::env::var("SYNOD_ISOLATION_SEEDS").map_or(10, |seeds| seeds.parse().unwrap());
    let mut total = BTreeMap::<_, usize>::new();
    for seed in 0..seeds {
        for (ending, count) in run(seed).await {
            *total.entry(ending).or_default() += count;
        }
    }
    println!("{total:?}");
    assert!(total.keys().eq(["committed", "error 1020", DUPLICATE, "error 1213"]), "{total:?}");
}
