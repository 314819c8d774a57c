//! `synod backup create` ends by comparing the members, and succeeds only if that confirms its backup.

use rustix::process::Signal;

use super::Place;
use crate::operations::runbook::disputes::assert_balances;
use crate::promises::witnesses::{ledger, spoil};
use crate::support::*;

fn create(cluster: &Cluster) -> String {
    format!("backup create --dir {} --to PLACE", cluster.folder)
}

#[tokio::test]
async fn a_backup_of_a_wrong_member_fails_and_is_not_restored() {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::ROW_STORE, "0s").await, Place::folder());
    spoil(&cluster, wrong).await;
    cluster.wait_until_settled().await;
    place.synod(&create(&cluster)).await.fails(1, "synod.account");
    assert_eq!(place.list().await["backups"][0]["standing"], "suspect");
    place.try_restore(1, "").await.1.fails(1, "--backup");
}

#[tokio::test]
async fn a_backup_is_confirmed_under_load_though_a_third_member_is_wrong_or_down() {
    let ((cluster, _, [_, third]), place) = (ledger(Engine::ROW_STORE, "0s").await, Place::folder());
    spoil(&cluster, third).await;
    cluster.wait_until_settled().await;
    let writing = async {
        for number in 0.. {
            cluster
                .write(&format!("CREATE TABLE IF NOT EXISTS t{} (id INT PRIMARY KEY)", number % 100))
                .await;
            cluster.write("UPDATE account SET balance = 99 - balance WHERE id = 3").await;
        }
    };
    let backing_up = async {
        place.back_up(&cluster).await;
        cluster.kill_member(third);
        place.back_up(&cluster).await;
    };
    tokio::select! { () = writing => {}, () = backing_up => {} }
    for backup in place.list().await["backups"].as_array().unwrap() {
        assert_eq!(backup["standing"], "confirmed");
    }
    let restored = place.restore(1, "").await;
    assert_eq!(restored.write("SELECT balance FROM account WHERE id = 1").await.text(), [["100"]]);
}

/// The members agree again once the table is empty, but the backup has the wrong row.
#[tokio::test]
async fn a_table_that_is_emptied_before_the_comparison_confirms_no_backup() {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::MARIADB, "0s").await, Place::folder());
    spoil(&cluster, wrong).await;
    let backup = place.spawn(&format!("{} --rate 50MiB", create(&cluster)));
    wait_until("the copy to begin", async || place.list().await["backups"][0]["whole"] == false).await;
    backup.signal(Signal::STOP);
    cluster.write("TRUNCATE account").await;
    cluster.wait_until_settled().await;
    backup.signal(Signal::CONT);
    backup.finish().await.fails(1, "dropped, emptied or rewritten a table");
    place.try_restore(1, "").await.1.fails(1, "--backup");

    cluster.write("REPLACE account VALUES (1, 7)").await;
    place.back_up(&cluster).await;
    assert_balances(&place.restore(1, "").await, "7").await;
}
