//! A large transaction reaches the log in parts. Crashes between them leave it whole or absent.

use std::process::Stdio;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::support::*;

const ROWS: usize = 32;

#[tokio::test]
async fn a_crash_between_the_parts_of_a_transaction_never_splits_it() {
    let cluster = Cluster::of(3).set("store.flush_interval=20ms").start().await;
    let rows: Vec<_> = (0..ROWS).map(|id| format!("({id}, 0, '')")).collect();
    let table = "CREATE TABLE large (id INT PRIMARY KEY, round INT, filler LONGTEXT)";
    let fill = format!("{table}; INSERT INTO large VALUES {}", rows.join(","));
    cluster.connect_primary().await.query(fill).await.unwrap();
    let payments = cluster.pay().await;

    let mut committed = Vec::new();
    for (round, kills_primary) in (1..).zip([false, true, false]) {
        cluster.wait_until_settled().await;
        let primary = cluster.primary().await;
        let victim = if kills_primary { primary } else { cluster.others(primary)[0] };
        let mut session = cluster.connect(primary).await;
        let update =
            format!("UPDATE large SET round = {round}, filler = '{}'", round.to_string().repeat(400_000));
        let id = session.scalar(format!("BEGIN; {update}; SELECT synod_txn_id()")).await.unwrap();

        let next = cluster.connect_primary().await.scalar("SELECT synod_position() + 1").await.unwrap();
        let mut tail = Command::new(BINARY);
        tail.args(["tail", "--follow", "--from", &next.to_string(), "--dir"]).arg(cluster.folder.path());
        let mut tail = tail.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
        let crash = async {
            let mut parts = 0;
            while parts < 8 {
                let line = timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
                parts += usize::from(line.contains("part_of"));
            }
            cluster.kill_member(victim);
        };
        let (answer, ()) = tokio::join!(session.query("COMMIT"), crash);
        cluster.restart_member(victim).await;
        cluster.wait_until_settled().await;

        let is_committed = cluster.synod(&format!("txn {id}")).await.ok() == "committed\n";
        assert!(is_committed || answer.is_err());
        committed.extend(is_committed.then_some(round));
        let count = format!("SELECT COUNT(*) FROM large WHERE round = {round}");
        let count = cluster.connect_primary().await.scalar(count).await.unwrap();
        assert_eq!(count.to_string(), if is_committed { ROWS } else { 0 }.to_string());
    }
    println!("rounds {committed:?} were committed");
    payments.finish().await.check(&cluster).await;
    cluster.synod("verify").await.ok();

    let tail = cluster.synod("tail").await.ok();
    let large =
        tail.lines().filter(|line| line.len() > 400_000).map(|line| serde_json::from_str(line).unwrap());
    let rounds: Vec<_> =
        large.map(|line: Value| line["changes"][ROWS - 1]["after"]["round"].clone()).collect();
    assert_eq!(rounds, committed);
}
