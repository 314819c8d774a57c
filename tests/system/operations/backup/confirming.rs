//! `synod backup create` ends by comparing the members, and succeeds only if that confirms its backup.

use std::time::Duration;

use rustix::process::Signal;
use synod_config::EngineKind;
use synod_runtime::Sweep;
use synod_types::MemberId;

use super::Place;
use crate::mariadb::behind_the_logs_back;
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

/// Starts a backup, and runs `statements` between its checkpoint and its comparison.
async fn back_up_around(cluster: &Cluster, place: &Place, statements: &str) -> Run {
    let backup = place.spawn(&format!("{} --rate 50MiB", create(cluster)));
    wait_until("the copy to begin", async || place.list().await["backups"][0]["whole"] == false).await;
    backup.signal(Signal::STOP);
    assert_eq!(place.list().await["backups"][0]["whole"], false);
    cluster.write(statements).await;
    cluster.wait_until_settled().await;
    backup.signal(Signal::CONT);
    backup.finish().await
}

/// The members agree again once the table is empty, but the backup has the wrong row. No archiver runs.
#[tokio::test]
async fn a_table_that_is_emptied_before_the_comparison_is_restored_only_from_then_on() {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::MARIADB, "0s").await, Place::folder());
    spoil(&cluster, wrong).await;
    back_up_around(&cluster, &place, "TRUNCATE account; INSERT account VALUES (1, 7)").await.ok();
    let position = &place.list().await["backups"][0]["position"];
    place.try_restore(1, &format!("--position {position}")).await.1.fails(1, "--backup");
    assert_balances(&place.restore(1, "").await, "7").await;
    let report = cluster.wait_until_settled().await;
    assert!(report.archives.iter().all(|it| it.archived.is_none()), "the cluster keeps log for the place");
}

/// A restore passes over the void record, and so would have the wrong row again.
#[tokio::test]
async fn a_backup_is_no_longer_confirmed_once_the_change_that_removed_its_wrong_row_is_void() {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::MARIADB, "0s").await, Place::folder());
    spoil(&cluster, wrong).await;
    cluster.wait_until_settled().await;
    back_up_around(&cluster, &place, "TRUNCATE account; INSERT account VALUES (9, 7)").await.ok();
    // The confirmation holds from the result of the change, which follows it in the log.
    let change = place.list().await["backups"][0]["confirmed_from"].as_u64().unwrap() - 1;
    for member in cluster.members() {
        assert!(cluster.stop(store(member)).await.success());
    }
    let void = format!("dispute void {change} --without-dispute --with-dependents --yes");
    wait_until("a ruling", async || cluster.synod(&void).await.code == Some(0)).await;
    place.try_restore(1, "").await.1.fails(1, "--backup");
    assert_eq!(place.list().await["backups"][0]["standing"], "unconfirmed");
}

/// The log has no row of a cascade, so no member checks those.
#[tokio::test]
async fn a_row_that_a_cascade_removes_before_the_comparison_is_not_restored() {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::MARIADB, "0s").await, Place::folder());
    let fees = "CREATE TABLE fee (id INT PRIMARY KEY REFERENCES account (id) ON DELETE CASCADE, amount INT)";
    cluster.write(&format!("{fees}; INSERT fee VALUES (1, 5)")).await;
    cluster.wait_until_settled().await;
    behind_the_logs_back(&cluster, wrong, "UPDATE fee SET amount = 6").await;
    back_up_around(&cluster, &place, "DELETE FROM account WHERE id = 1").await.ok();
    let restored = place.restore(1, "").await.write("SELECT amount FROM fee").await.text();
    assert!(restored.is_empty(), "the restore has the wrong row: {restored:?}");
}

for_each_engine!(a_backup_beside_schema_changes_is_confirmed_and_restored);
async fn a_backup_beside_schema_changes_is_confirmed_and_restored(engine: Engine) {
    let ((cluster, ..), place) = (ledger(engine, "0s").await, Place::folder());
    let changing = async {
        for number in 0.. {
            let create =
                format!("CREATE TABLE s{number} (id INT PRIMARY KEY); INSERT INTO s{number} VALUES (1)");
            cluster.write(&create).await;
            cluster.write(&format!("DROP TABLE s{number}")).await;
            // MariaDB has no snapshot of its definitions, so its members are compared only between changes.
            if cluster.config(1).engine == EngineKind::MariaDb {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        }
    };
    let backing_up = async {
        place.back_up(&cluster).await;
        let archiver = place.follow(&cluster).await;
        place.back_up(&cluster).await;
        archiver
    };
    let archiver = tokio::select! { () = changing => unreachable!(), archiver = backing_up => archiver };
    archiver.stop().await;
    for backup in place.list().await["backups"].as_array().unwrap() {
        assert_eq!(backup["standing"], "confirmed");
    }
    assert_balances(&place.restore(1, "").await, "100 100 100").await;
    place.synod("backup verify --from PLACE --set store.memory=64MiB").await.ok();
}

/// Each statement moves the wrong row into a table that has been compared, and whose definition stays the same.
#[tokio::test]
async fn a_wrong_row_that_moves_behind_the_comparison_is_found() {
    let (cluster, _, [wrong, _]) = ledger(Engine::MARIADB, "0s").await;
    let tables =
        "CREATE TABLE `a-b#c` (id INT PRIMARY KEY); CREATE TABLE z LIKE `a-b#c`; CREATE TABLE aux LIKE z;
        CREATE TABLE `a p` (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 1";
    cluster.write(tables).await;
    cluster.wait_until_settled().await;
    behind_the_logs_back(&cluster, wrong, "INSERT z VALUES (1)").await;
    let remote = cluster.remote();
    let poll = remote.poll(synod_remote::ANSWER_WITHIN).await;
    let stores = Vec::from_iter(poll.members().map(|(id, seen)| (id, seen.addresses.store.clone())));
    let mut sweep = Sweep::of(MemberId::new(wrong));
    for (statement, table) in [
        ("DO 0", "z"),
        // A device has that name on Windows, so the table's file has `@@@` after it.
        ("RENAME TABLE z TO y, aux TO z, y TO aux", "aux"),
        ("RENAME TABLE aux TO y, `a-b#c` TO aux, y TO `a-b#c`", "a-b#c"),
        ("ALTER TABLE `a p` EXCHANGE PARTITION p0 WITH TABLE `a-b#c`", "a p"),
    ] {
        cluster.write(statement).await;
        cluster.wait_until_settled().await;
        let found = sweep.run(&remote.credentials, &stores, true).await.unwrap().unwrap_err();
        assert!(found.subject.starts_with(&format!("synod.{table}, row")), "{found:?}");
    }
}
