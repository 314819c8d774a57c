//! Sessions add to, overwrite, delete and read a few hot rows at random and all at once, close to every
//! guard and limit.
//!
//! Afterwards the commits are run again, one at a time in the log's order, on a store that shares no rows.
//! Every statement must get the same answer there.
//!
//! `SYNOD_ISOLATION_SEEDS=1000` runs more. A seed fixes the choices but not the timing.

use std::collections::BTreeSet;

use rand::prelude::*;

use crate::support::{Client, Server};

const SESSIONS: u64 = 8;
const TRANSACTIONS: u64 = 200;
const FULL: i64 = i32::MAX as i64;

/// Each statement of a transaction, with its answer.
type Answers = Vec<(String, String)>;

fn schema() -> String {
    format!(
        "CREATE TABLE done (id BIGINT PRIMARY KEY);
         CREATE TABLE t (id INT PRIMARY KEY, n INT, d DECIMAL(3, 1), state CHAR(4));
         INSERT INTO t VALUES (1, 40, 0, 'open'), (2, {FULL} - 40, 90, 'open'), (3, 40, -90, 'open')"
    )
}

/// A statement that locks row `id`. Only row 3 is ever deleted, so the range has no phantoms.
fn statement(rng: &mut StdRng, id: i64) -> String {
    let (k, start) = (rng.random_range(1..12), if id == 2 { FULL - 40 } else { 40 });
    let sign = *["+", "-"].choose(rng).unwrap();
    let comparison = *[">=", ">", "<", "<=", "=", "<>"].choose(rng).unwrap();
    let bound = start + rng.random_range(-40..40);
    let set = |change: String, guard: String| format!("UPDATE t SET {change} WHERE id = {id} {guard}");
    match rng.random_range(0..100) {
        0..30 => set(format!("n = n {sign} {k}"), String::new()),
        30..45 => set(format!("n = n - {k}"), format!("AND n >= {k}")),
        45..60 => set(format!("n = n {sign} {k}"), format!("AND n {comparison} {bound}")),
        60..72 => set(format!("d = d {sign} {k}.5, n = n + 1"), "AND state = 'open'".into()),
        72..80 => set(format!("d = d {sign} {k}"), format!("AND n {comparison} {bound}")),
        80..83 => set(format!("d = d {sign} 0.25, d = d + 1"), String::new()),
        83..89 => set(format!("n = {start}, d = {sign}90, state = 'open'"), String::new()),
        89..91 => set(["n = NULL", "state = 'shut'"].choose(rng).unwrap().to_string(), String::new()),
        91..93 => format!("SELECT * FROM t WHERE id = {id} FOR UPDATE"),
        93 if id < 3 => "SELECT * FROM t WHERE id < 3 FOR UPDATE".into(),
        94..96 if id == 3 => "DELETE FROM t WHERE id = 3".into(),
        _ => format!("INSERT INTO t VALUES ({id}, {start}, 0, 'open')"),
    }
}

/// Returns a transaction's position and answers, if it committed.
async fn transact(client: &mut Client, rng: &mut StdRng, number: u64) -> Option<(u64, Answers)> {
    let ids: Vec<_> = (0..rng.random_range(1..4)).map(|_| rng.random_range(1..4)).collect();
    let mut statements: Vec<_> = ids.iter().map(|&id| statement(rng, id)).collect();
    if rng.random_ratio(1, 10) {
        // A snapshot shows a row that is locked by then as it is at the commit.
        statements.push(format!("SELECT * FROM t WHERE id = {}", ids[0]));
    }
    statements.insert(0, format!("BEGIN; INSERT INTO done VALUES ({number})"));
    let mut answers = Vec::new();
    for sql in statements {
        let answer = client.ask(&sql).await;
        answers.push((sql, answer));
        for _ in 0..rng.random_range(0..4) {
            tokio::task::yield_now().await;
        }
    }
    if rng.random_ratio(1, 8) {
        client.ok("ROLLBACK").await;
        return None;
    }
    match &*client.ask("COMMIT").await {
        "changed 0" => Some((client.answers.position.unwrap(), answers)),
        "error 1213" => None,
        other => panic!("{other} after {answers:?}"),
    }
}

/// Returns the answers that were seen.
async fn run(seed: u64) -> BTreeSet<String> {
    let (hot, serial) = (Server::hot().await, Server::start().await);
    let (mut checker, mut oracle) = (hot.client().await, serial.client().await);
    checker.ok(&schema()).await;
    oracle.ok(&schema()).await;

    let mut sessions = Vec::new();
    for session in 0..SESSIONS {
        let (mut client, mut rng) = (hot.client().await, StdRng::seed_from_u64(seed * SESSIONS + session));
        // A deadlock that goes unnoticed, or a sleeper that is never woken, shows as 1205.
        client.ok("SET synod_wait_ms = 60000").await;
        sessions.push(tokio::spawn(async move {
            let mut history = Vec::new();
            for number in 0..TRANSACTIONS {
                history.extend(transact(&mut client, &mut rng, number * SESSIONS + session).await);
            }
            history
        }));
    }
    let mut history = Vec::new();
    for session in sessions {
        history.extend(session.await.unwrap());
    }

    history.sort();
    for (position, answers) in &history {
        for (sql, answer) in answers {
            assert_eq!(*answer, oracle.ask(sql).await, "{sql} at {position} of seed {seed}: {answers:?}");
        }
        oracle.ok("COMMIT").await;
    }
    assert_eq!(checker.ok("SELECT * FROM t").await, oracle.ok("SELECT * FROM t").await);
    history.into_iter().flat_map(|(_, answers)| answers).map(|(_, answer)| answer).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn sharers_get_the_answers_that_they_would_get_one_at_a_time() {
    let seeds = std::env::var("SYNOD_ISOLATION_SEEDS").map_or(5, |seeds| seeds.parse().unwrap());
    let mut seen = BTreeSet::new();
    for seed in 0..seeds {
        seen.extend(run(seed).await);
    }
    assert!(
        ["changed 0", "changed 1", "error 1062", "error 1264"].iter().all(|answer| seen.contains(*answer))
    );
}

/// The store works out a sharer's sum for itself, so it must agree with SQL on every type and at every edge.
#[tokio::test]
async fn any_amount_and_any_guard_give_the_same_answer_on_a_shared_row() {
    let numbers = "1 -1 7 0 0.5 -1.25 2. 0.001 1e0 '3' NULL TRUE (1/3) (10/4) (2*1.5) COALESCE(1,2.5) 2147483647 \
        -2147483648 9223372036854775807 -9223372036854775808 9223372036854775808 999.99 \
        99999999999999999999999999999999999999 -99999999999999999999999999999999999999 \
        0.00000000000000000000000000000000000001";
    let (numbers, columns) = (numbers.split(' ').collect::<Vec<_>>(), ["i", "b", "d", "wide", "fine"]);
    let (hot, serial) = (Server::hot().await, Server::start().await);
    let (mut sharer, mut oracle) = (hot.client().await, serial.client().await);
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, i INT, b BIGINT, d DECIMAL(5, 2), wide DECIMAL(38, 0), \
        fine DECIMAL(38, 38)); INSERT INTO t VALUES (1, 0, 0, 0, 0, 0)";
    sharer.ok(schema).await;
    oracle.ok(schema).await;

    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let (column, amount, other, bound) = (pick(&columns), pick(&numbers), pick(&columns), pick(&numbers));
        let change = match pick(&["+", "-", "+", "-", "reset"]) {
            "reset" => format!("{column} = 0"),
            sign => format!("{column} = {column} {sign} {amount}"),
        };
        let guard = match pick(&["", "", "<", "<=", ">", ">=", "="]) {
            "" => String::new(),
            comparison => format!("AND {other} {comparison} {bound}"),
        };
        // An update whose key is in a list is never taken for an increment.
        let [added, assigned] =
            ["= 1", "IN (1)"].map(|key| format!("UPDATE t SET {change} WHERE id {key} {guard}"));
        assert_eq!(sharer.ask(&added).await, oracle.ask(&assigned).await, "{added}");
        assert_eq!(sharer.ok("SELECT * FROM t").await, oracle.ok("SELECT * FROM t").await, "{added}");
    }
}
