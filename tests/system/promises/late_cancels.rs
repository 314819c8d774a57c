//! A driver cancels by number on a new connection, which may reach another process than the one that gave the number.

use crate::mariadb::mariadb;
use crate::support::*;

async fn no_kill_for_a_former_process_hits_anybody(setup: Setup, has_statement_numbers: bool) {
    let cluster = setup.start().await;
    let first = cluster.primary().await;
    let (mut kills, mut statements) = (Vec::new(), Vec::new());
    for step in ["start", "failover", "the first member's next process"] {
        let mut sessions = Vec::new();
        for _ in 0..80 {
            sessions.push(cluster.connect_primary().await);
        }
        for kill in &kills {
            assert_eq!(
                sessions[0].query(kill).await.err().and_then(|it| it.code()),
                Some(1094),
                "{step}: {kill}"
            );
        }
        for number in sessions.iter().map(|it| it.greeting().connection_id) {
            assert!(i32::try_from(number).is_ok(), "{number}");
            kills.push(format!("KILL QUERY {number}"));
        }
        if has_statement_numbers {
            let own = "SELECT query_id FROM information_schema.processlist WHERE id = CONNECTION_ID()";
            let number: u64 = sessions[0].query(own).await.unwrap().text()[0][0].parse().unwrap();
            // No process has run that many statements.
            assert!(statements.iter().all(|it| number.abs_diff(*it) > 100_000), "{number}, {statements:?}");
            assert!(number < 1 << 53);
            statements.push(number);
        }
        if step == "start" {
            cluster.kill_member(first);
            cluster.primary_other_than(first).await;
        } else if step == "failover" {
            cluster.restart_member(first).await;
            cluster.wait_until_settled().await;
            cluster.synod(&format!("switchover --to {first}")).await.ok();
        }
    }
}

#[tokio::test]
async fn on_mariadb_no_kill_for_a_former_process_hits_anybody() {
    no_kill_for_a_former_process_hits_anybody(mariadb(3), true).await;
}

#[tokio::test]
async fn on_the_row_store_no_kill_for_a_former_process_hits_anybody() {
    no_kill_for_a_former_process_hits_anybody(Cluster::of(3), false).await;
}
