//! A long transaction among short ones gets through.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;

use crate::support::{Client, Server};

const ROWS: u32 = 2000;
const TRIES: u32 = 50;

/// Adds one to the rows of each filter in turn, in one transaction. Returns whether that committed.
async fn add_one(client: &mut Client, filters: impl IntoIterator<Item = String>) -> bool {
    client.ok("BEGIN").await;
    for filter in filters {
        client.ask(&format!("UPDATE counters SET n = n + 1 WHERE {filter}")).await;
        // Others get their turn here, as they would during a round trip to a client.
        tokio::task::yield_now().await;
    }
    match &*client.ask("COMMIT").await {
        "changed 0" => true,
        "error 1213" => false,
        other => panic!("{other}: {}", client.answers.message),
    }
}

#[tokio::test]
async fn a_transaction_over_all_rows_wins_its_deadlocks_with_those_over_two() {
    let (server, stop) = (Server::start().await, Arc::new(AtomicBool::new(false)));
    let mut long = server.client().await;
    let rows: Vec<_> = (0..ROWS).map(|id| format!("({id}, 0)")).collect();
    long.ok("SET synod_wait_ms = 600000; CREATE TABLE counters (id INT PRIMARY KEY, n INT)").await;
    long.ok(&format!("INSERT INTO counters VALUES {}", rows.join(", "))).await;
    let mut short = Vec::new();
    for seed in 0..12 {
        let (mut client, mut rng, stop) = (server.client().await, StdRng::seed_from_u64(seed), stop.clone());
        client.ok("SET synod_wait_ms = 600000").await;
        short.push(tokio::spawn(async move {
            let mut outcomes = Vec::new();
            while !stop.load(Relaxed) {
                // They leave the first rows alone, so the long one has done more whenever they meet.
                let filters = [(); 2].map(|()| format!("id = {}", rng.random_range(3..ROWS)));
                outcomes.push(add_one(&mut client, filters).await);
            }
            outcomes
        }));
    }

    let mut won = 0;
    for _ in 0..TRIES {
        let hundreds = (0..ROWS).step_by(100).map(|id| format!("id >= {id} AND id < {id} + 100"));
        won += u32::from(add_one(&mut long, hundreds).await);
    }
    stop.store(true, Relaxed);
    let mut outcomes = Vec::new();
    for task in short {
        outcomes.extend(task.await.unwrap());
    }
    let committed = outcomes.iter().filter(|committed| **committed).count() as u32;
    println!("long: {won} of {TRIES}; short: {committed} of {}", outcomes.len());
    assert_eq!(won, TRIES);
    assert!(outcomes.contains(&false), "there was no deadlock to win");
    assert_eq!(long.ok("SELECT SUM(n) FROM counters").await, (TRIES * ROWS + 2 * committed).to_string());
}
