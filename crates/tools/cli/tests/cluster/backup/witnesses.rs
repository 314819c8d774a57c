//! A backup has one member's rows, which may be wrong.

use super::Place;
use crate::runbook::disputes::{assert_balances, kept};
use crate::support::*;
use crate::witnesses::{begin_comparing, ledger, spoil};

const MODEST: &str = "--from PLACE --set store.memory=64MiB";

async fn wait_for_standing(place: &Place, index: usize, standing: &str) {
    let what = format!("backup {index} to be {standing}");
    wait_until(&what, async || place.list().await["backups"][index]["standing"] == standing).await;
}

async fn a_backup_of_a_wrong_member_replaces_no_right_one(engine: &str) {
    let ((cluster, _, [wrong, _]), place) = (ledger(engine, "0s").await, Place::folder());
    let archiver = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    cluster.write("UPDATE account SET balance = 99 WHERE id = 2").await;
    cluster.wait_until_settled().await;
    spoil(&cluster, wrong).await;
    cluster.wait_until_settled().await;
    assert!(place.back_up(&cluster).await.contains(&format!("from member {wrong},")));
    place.catch_up(&cluster).await;

    // No member knows yet, but the two backups contradict each other.
    let contradiction = "has other rows in synod.account";
    place.synod(&format!("backup prune --keep 1 {MODEST}")).await.fails(1, contradiction);
    let said = place.synod(&format!("backup verify {MODEST}")).await.fails(1, contradiction).stdout;
    assert!(!said.contains("Restorable"), "{said}");

    begin_comparing(&cluster).await;
    wait_until("the member to be outvoted", async || !kept(&cluster, wrong).is_empty()).await;
    wait_for_standing(&place, 1, "suspect").await;
    assert_balances(&place.restore(1, "").await, "100 99 100").await;
    let name = place.list().await["backups"][1]["name"].as_str().unwrap().to_owned();
    let (_, named) = place.try_restore(1, &format!("--backup {name}")).await;
    assert!(named.stderr.contains("may have wrong rows"), "{named:?}");

    // One that the members have confirmed needs no other witness.
    cluster.write("UPDATE account SET balance = 98 WHERE id = 2").await;
    assert_balances(&cluster, "100 98 100").await;
    cluster.wait_for("the difference to be forgotten", |report| report.differences.is_empty()).await;
    place.back_up(&cluster).await;
    wait_for_standing(&place, 2, "confirmed").await;
    archiver.stop().await;
    assert!(place.synod(&format!("backup prune --keep 1 {MODEST}")).await.ok().contains("dropped: 2"));
}

#[tokio::test]
async fn a_backup_needs_a_second_witness_on_the_row_store() {
    a_backup_of_a_wrong_member_replaces_no_right_one("rowstore").await;
}

#[tokio::test]
async fn a_backup_needs_a_second_witness_on_mariadb() {
    a_backup_of_a_wrong_member_replaces_no_right_one("mariadb").await;
}
