//! `synod tail` near the log's trimmed end, and through changes of members.

use std::process::Stdio;

use rand::distr::{Alphanumeric, SampleString};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::operations::runbook::disputes::commit;
use crate::support::*;

#[tokio::test]
async fn tail_prints_each_small_change_that_the_log_holds_among_large_ones() {
    let cluster = Cluster::of(1)
        .trimming()
        .set("log.segment_size=64KiB")
        .set("log.retention_minimum=64KiB")
        .set("log.retention_budget=256KiB")
        .start()
        .await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE big (id INT PRIMARY KEY, v TEXT)").await;
    let mut payments = Vec::new();
    for id in 0..50 {
        payments.push(commit(&cluster, &format!("INSERT INTO t VALUES ({id})")).await);
        let text = Alphanumeric.sample_string(&mut rand::rng(), 20_000);
        cluster.write(&format!("INSERT INTO big VALUES ({id}, '{text}')")).await;
    }
    cluster.wait_until_trimmed(payments[1]).await;
    let last = cluster.synod(&format!("tail --from {}", payments[49])).await.ok();
    assert_eq!(last.lines().count(), 2);

    // Trimming may still overtake a reader that begins at the log's start.
    let mut printed = Vec::new();
    wait_until("tail to reach the end", async || {
        let position = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["position"].as_u64();
        let run = cluster.synod("tail").await;
        printed = run.stdout.lines().filter_map(position).collect();
        !run.stderr.contains("trimmed")
    })
    .await;
    payments.retain(|payment| payment.0 >= printed[0] && !printed.contains(&payment.0));
    assert!(payments.is_empty(), "{printed:?} lacks {payments:?}");
}

#[tokio::test]
async fn tail_outlasts_all_the_members_that_its_file_had_listed() {
    let cluster = Cluster::of(1).start().await;
    let mut tail = tokio::process::Command::new(BINARY);
    tail.args(["tail", "--follow", "--dir", &cluster.folder.to_string()]);
    let mut tail = tail.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut printed = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut see = async |table: &str| {
        cluster.write(&format!("CREATE TABLE IF NOT EXISTS {table} (id INT PRIMARY KEY)")).await;
        while !timeout(PATIENCE, printed.next_line())
            .await
            .expect("it hangs")
            .unwrap()
            .unwrap()
            .contains(table)
        {}
    };
    see("early").await;
    cluster.synod("member add").await.ok();
    // It is certain to ask who the members are only when it loses its log node.
    cluster.kill(log(1));
    cluster.restart(log(1)).await;
    see("meanwhile").await;
    cluster.wait_until_settled().await;
    cluster.synod("member remove 1").await.ok();
    cluster.kill(log(2));
    cluster.restart(log(2)).await;
    see("later").await;
}
