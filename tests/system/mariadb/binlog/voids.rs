//! Readers of a log in which an operator voids a record.

use std::process::Stdio;

use synod_runtime::Verdict;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::refusals::{assert_refused, end_of, read};
use super::{Replica, connect};
use crate::mariadb::{ask, mariadb};
use crate::operations::runbook::disputes::{
    ACCOUNTS, OPENING, assert_balances, commit, plant, wait_for_dispute,
};
use crate::support::*;

const BALANCES: &str = "SELECT GROUP_CONCAT(balance ORDER BY id) FROM account";

#[tokio::test]
async fn a_reader_that_had_a_void_record_is_stopped_and_a_later_one_never_gets_it() {
    let cluster = mariadb(2).not_comparing().options(&["--lease", "3s"]).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut early, mut late) = tokio::join!(Replica::seed(&cluster, true), Replica::seed(&cluster, false));
    late.session.query("STOP SLAVE").await.unwrap();
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    early.catch_up(&cluster).await;
    assert_eq!(ask(&mut early.session, BALANCES).await, "901,100,100");
    let mut tail = tokio::process::Command::new(BINARY);
    tail.args(["tail", "--follow", "--from", &position.to_string(), "--dir", &cluster.folder.to_string()]);
    let mut tail = tail.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut printed = BufReader::new(tail.stdout.take().unwrap()).lines();
    assert!(printed.next_line().await.unwrap().unwrap().contains("901"));

    wait_for_dispute(&cluster, position, |it| it.verdict == Verdict::Deadlocked).await;
    cluster.synod(&format!("dispute void {position} --yes")).await.ok();
    cluster.write("UPDATE account SET balance = 7 WHERE id = 2").await;

    // Connecting again does not get it past the ruling either.
    for _ in 0..2 {
        wait_until("the reader to be stopped", async || early.status().await["Slave_IO_Running"] == "No")
            .await;
        assert!(early.status().await["Last_IO_Error"].contains("has been voided"));
        assert_eq!(ask(&mut early.session, BALANCES).await, "901,100,100");
        early.session.query("STOP SLAVE; START SLAVE").await.unwrap();
    }
    let tailed = tokio::time::timeout(PATIENCE, tail.wait_with_output()).await.unwrap().unwrap();
    assert!(String::from_utf8_lossy(&tailed.stderr).contains("has been voided"), "{tailed:?}");

    late.session.query("START SLAVE").await.unwrap();
    late.catch_up(&cluster).await;
    late.session.query("STOP SLAVE; START SLAVE").await.unwrap();
    cluster.write("UPDATE account SET balance = 8 WHERE id = 3").await;
    late.catch_up(&cluster).await;
    assert_eq!(ask(&mut late.session, BALANCES).await, "100,7,8");
}

#[tokio::test]
async fn on_an_idle_cluster_just_the_readers_that_had_a_void_record_are_stopped() {
    let cluster = mariadb(2).not_comparing().options(&["--lease", "3s"]).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut by_offset = Replica::seed(&cluster, false).await;
    by_offset.session.query("STOP SLAVE; SET GLOBAL server_id = 4").await.unwrap();
    let (mut early, mut late) = tokio::join!(Replica::seed(&cluster, false), Replica::seed(&cluster, true));
    late.session.query("STOP SLAVE").await.unwrap();
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    early.catch_up(&cluster).await;
    let mut tail = tokio::process::Command::new(BINARY);
    tail.args(["tail", "--follow", "--from", &position.to_string(), "--dir", &cluster.folder.to_string()]);
    let mut tail = tail.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut printed = BufReader::new(tail.stdout.take().unwrap()).lines();
    assert!(printed.next_line().await.unwrap().unwrap().contains("901"));
    wait_for_dispute(&cluster, position, |it| it.verdict == Verdict::Deadlocked).await;
    cluster.synod(&format!("dispute void {position} --yes")).await.ok();

    wait_until("the reader to be stopped", async || early.status().await["Slave_IO_Running"] == "No").await;
    assert!(early.status().await["Last_IO_Error"].contains("has been voided"));
    let tailed = tokio::time::timeout(PATIENCE, tail.wait_with_output()).await.unwrap().unwrap();
    assert!(String::from_utf8_lossy(&tailed.stderr).contains("has been voided"), "{tailed:?}");

    // This one gets the empty transaction, and connects again just there.
    assert_balances(&cluster, "100 100 100").await;
    late.session.query("START SLAVE").await.unwrap();
    late.catch_up(&cluster).await;
    late.session.query("STOP SLAVE; START SLAVE").await.unwrap();
    // So does one that goes by file and offset, time and again.
    for _ in 0..3 {
        by_offset.session.query("STOP SLAVE; START SLAVE").await.unwrap();
        let heartbeats = "SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'slave_received_heartbeats'";
        let before = ask(&mut by_offset.session, heartbeats).await;
        wait_until("it to have all", async || {
            let status = by_offset.status().await;
            assert_eq!(status["Last_IO_Error"], "", "the reader is stopped wrongly");
            ask(&mut by_offset.session, heartbeats).await != before
                && status["Exec_Master_Log_Pos"] == status["Read_Master_Log_Pos"]
                && status["Read_Master_Log_Pos"].parse::<u64>().unwrap() > position.0 * 100_000
        })
        .await;
    }
    cluster.write("UPDATE account SET balance = 8 WHERE id = 3").await;
    for replica in [&mut late, &mut by_offset] {
        replica.catch_up(&cluster).await;
        assert_eq!(ask(&mut replica.session, BALANCES).await, "100,100,8");
    }
}

/// A reader that has applied the record and one that never got it ask for that file with the same bytes, so both are stopped.
#[tokio::test]
async fn the_start_of_the_file_after_a_void_record_is_refused_and_the_place_that_was_told_is_served() {
    let cluster = mariadb(2).not_comparing().options(&["--lease", "3s"]).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [_, before] = end_of(&cluster, 0).await;
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    assert!(read(&cluster, &before).await.ok().contains("@2=901"));
    wait_for_dispute(&cluster, position, |it| it.verdict == Verdict::Deadlocked).await;
    cluster.synod(&format!("dispute void {position} --yes")).await.ok();
    assert_balances(&cluster, "100 100 100").await;

    let printed = read(&cluster, &before).await.ok();
    assert!(!printed.contains("@2=901"), "{printed}");
    let word_after = |sign: &str| printed.rsplit_once(sign).unwrap().1.split_whitespace().next().unwrap();
    let xid = printed.lines().rfind(|line| line.contains("Xid = ")).unwrap();
    let offset = xid.split_once("end_log_pos ").unwrap().1.split(' ').next().unwrap();
    let (gtid, file) = (word_after("\tGTID "), before.split_once(' ').unwrap().1);

    cluster.restart(store(cluster.primary().await)).await;
    cluster.write("UPDATE account SET balance = 8 WHERE id = 3").await;
    let next = ask(&mut connect(&cluster).await, "SHOW MASTER STATUS").await;
    assert_ne!(next, file);
    assert_refused(&cluster, &[next], "has been voided").await;
    for place in [gtid, offset] {
        assert!(
            read(&cluster, &format!("--start-position={place} {file}")).await.ok().contains("@2=8"),
            "{place}"
        );
    }
}
