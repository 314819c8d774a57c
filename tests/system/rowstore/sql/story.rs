//! Tells what three sessions send and hear, one step at a time, on a real cluster.
//!
//! Each story starts with the rows `1 10, 2 20` and three sessions, A, B and C, each in a transaction.
//! A step is a session, what it sends, and the answer. `WAITS` says that no answer may come yet; a
//! later step with `THEN` in place of a statement takes it.

use std::time::Duration;

use synod_mysql_protocol::client::Connection;
use tokio::task::JoinHandle;

use super::ask;
use crate::support::*;

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const WAITS: &str = "(waits)";
pub const THEN: &str = "(then)";
pub const OK: &str = "changed 0";
pub const ONE: &str = "changed 1";
pub const ALL: &str = "SELECT * FROM t";

pub type Step = (usize, &'static str, &'static str);

/// Tells one story on a cluster of its own.
pub async fn story(steps: &[Step]) {
    tell(&Cluster::start().await, "BEGIN", steps).await;
}

/// Each session starts its transaction with `begin`.
pub async fn tell(cluster: &Cluster, begin: &str, steps: &[Step]) {
    let table = "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, v INT)";
    cluster.write(&format!("{table}; INSERT INTO t VALUES (1, 10), (2, 20)")).await;
    let mut sessions: Vec<JoinHandle<(Connection, String)>> = Vec::new();
    for _ in [A, B, C] {
        let mut session = cluster.connect_primary().await;
        // Longer than the test's patience, so no story can pass by way of a timeout.
        session.query(format!("SET innodb_lock_wait_timeout = 1000; {begin}")).await.unwrap();
        sessions.push(tokio::spawn(async { (session, String::new()) }));
    }
    for (step, &(who, sql, wanted)) in steps.iter().enumerate() {
        if sql != THEN {
            let (mut session, _) = (&mut sessions[who]).await.unwrap();
            sessions[who] = tokio::spawn(async move {
                let answer = ask(&mut session, sql).await;
                (session, answer)
            });
        }
        let limit = if wanted == WAITS { Duration::from_millis(300) } else { PATIENCE };
        let Ok(answered) = tokio::time::timeout(limit, &mut sessions[who]).await else {
            assert_eq!(WAITS, wanted, "step {step}: {sql}");
            continue;
        };
        let (session, answer) = answered.unwrap();
        assert_eq!(answer, wanted, "step {step}: {sql}");
        sessions[who] = tokio::spawn(async { (session, answer) });
    }
}
