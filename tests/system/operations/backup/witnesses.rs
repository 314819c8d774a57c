//! A backup has one member's rows, which may be wrong.

use std::path::Path;

use super::{Background, Place};
use crate::mariadb::{as_owner, behind_the_logs_back, mariadb};
use crate::operations::runbook::disputes::{ACCOUNTS, OPENING, assert_balances, kept};
use crate::promises::witnesses::{begin_comparing, ledger, spoil};
use crate::support::*;

const MODEST: &str = "--from PLACE --set store.memory=64MiB";

async fn wait_for_standing(place: &Place, index: usize, standing: &str) {
    let what = format!("backup {index} to be {standing}");
    wait_until(&what, async || place.list().await["backups"][index]["standing"] == standing).await;
}

/// A cluster that does not compare, with a right backup and a later one of a wrong member, and that member.
async fn with_a_wrong_backup(engine: Engine) -> (Cluster, Place, Background, u8) {
    let ((cluster, _, [wrong, _]), place) = (ledger(engine, "0s").await, Place::folder());
    let archiver = place.follow(&cluster).await;
    place.back_up_unconfirmed(&cluster).await;
    cluster.write("UPDATE account SET balance = 99 WHERE id = 2").await;
    cluster.wait_until_settled().await;
    spoil(&cluster, wrong).await;
    cluster.wait_until_settled().await;
    assert!(place.back_up_unconfirmed(&cluster).await.contains(&format!("from member {wrong},")));
    place.catch_up(&cluster).await;
    (cluster, place, archiver, wrong)
}

for_each_engine!(a_backup_of_a_wrong_member_replaces_no_right_one);
async fn a_backup_of_a_wrong_member_replaces_no_right_one(engine: Engine) {
    let (cluster, place, archiver, wrong) = with_a_wrong_backup(engine).await;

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
    place.back_up_unconfirmed(&cluster).await;
    wait_for_standing(&place, 2, "confirmed").await;
    archiver.stop().await;
    assert!(place.synod(&format!("backup prune --keep 1 {MODEST}")).await.ok().contains("dropped: 2"));
}

/// The table is gone before the members compare it, so their passes say nothing about the backups before that.
#[tokio::test]
async fn a_pass_confirms_no_backup_whose_table_was_dropped_in_between() {
    let (cluster, place, _archiver, _) = with_a_wrong_backup(Engine::ROW_STORE).await;
    cluster.write("DROP TABLE account").await;
    cluster.wait_until_settled().await;
    place.back_up_unconfirmed(&cluster).await;
    begin_comparing(&cluster).await;
    wait_for_standing(&place, 2, "confirmed").await;
    let backups = &place.list().await["backups"];
    assert_eq!([&backups[0]["standing"], &backups[1]["standing"]], ["unconfirmed"; 2]);
}

/// A sole member's backups are confirmed, whatever happens to its rows.
#[tokio::test]
async fn a_backup_is_compared_even_if_it_is_confirmed() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let _archiver = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    cluster.write("UPDATE account SET balance = 99 WHERE id = 2").await;
    spoil(&cluster, 1).await;
    cluster.wait_until_settled().await;
    place.back_up(&cluster).await;
    cluster.write("DROP TABLE account").await;
    place.catch_up(&cluster).await;
    wait_for_standing(&place, 0, "confirmed").await;
    wait_for_standing(&place, 1, "confirmed").await;
    let prune = format!("backup prune --keep 1 {MODEST}");
    place.synod(&prune).await.fails(1, "has other rows in synod.account");

    cluster.write(ACCOUNTS).await;
    place.back_up(&cluster).await;
    wait_for_standing(&place, 2, "confirmed").await;
    place.catch_up(&cluster).await;
    assert!(place.synod(&prune).await.ok().contains("dropped: 2"));
}

#[tokio::test]
async fn confirmed_backups_that_share_a_fault_are_neither_restored_nor_kept_in_place_of_a_right_one() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    place.back_up(&cluster).await;
    let _archiver = place.follow(&cluster).await;
    spoil(&cluster, 1).await;
    cluster.wait_until_settled().await;
    for balance in [99, 98] {
        cluster.write(&format!("UPDATE account SET balance = {balance} WHERE id = 2")).await;
        place.back_up(&cluster).await;
        place.catch_up(&cluster).await;
        place.try_restore(1, "").await.1.fails(1, "name the one to believe");
        place
            .synod(&format!("backup prune --keep 1 {MODEST}"))
            .await
            .fails(1, "has other rows in synod.account");
    }
}

for_each_engine!(a_first_backup_stays_restorable_once_the_log_that_bore_it_out_is_pruned);
async fn a_first_backup_stays_restorable_once_the_log_that_bore_it_out_is_pruned(engine: Engine) {
    let ((cluster, ..), place) = (ledger(engine, "0s").await, Place::folder());
    let archiver = place.follow(&cluster).await;
    place.back_up_unconfirmed(&cluster).await;
    place.catch_up(&cluster).await;
    archiver.stop().await;
    place.synod(&format!("backup prune --keep 1 {MODEST}")).await.ok();
    assert_balances(&place.restore(1, "").await, "100 100 100").await;
    assert!(place.synod(&format!("backup verify {MODEST}")).await.ok().contains("Restorable"));
}

#[tokio::test]
async fn damage_to_the_log_costs_no_confirmed_backup_and_does_not_end_pruning() {
    let ((cluster, _, [_, replica]), place) = (ledger(Engine::ROW_STORE, "1s").await, Place::folder());
    let archiver = place.follow(&cluster).await;
    place.back_up_unconfirmed(&cluster).await;
    wait_for_standing(&place, 0, "confirmed").await;
    // No pass ends without this store, so the next backup stays unconfirmed.
    assert!(cluster.stop(store(replica)).await.success());
    cluster.write("UPDATE account SET balance = 99 WHERE id = 2").await;
    place.back_up_unconfirmed(&cluster).await;
    place.catch_up(&cluster).await;
    archiver.stop().await;
    for segment in files_in(&Path::new(&place.name).join("log")) {
        std::fs::write(segment, "damaged").unwrap();
    }
    let prune = format!("backup prune --keep 1 {MODEST}");
    let refused = place.synod(&prune).await;

    // A third may have the same wrong row as the second, and a restore would refuse it.
    cluster.write("UPDATE account SET balance = 98 WHERE id = 2").await;
    place.back_up_unconfirmed(&cluster).await;
    place.follow(&cluster).await.stop().await;
    place.synod(&prune).await.fails(1, "could not be compared");

    // The damage does not hold up one that the members confirm.
    place.back_up(&cluster).await;
    assert!(place.synod(&prune).await.ok().contains("dropped: 3"));
    assert_balances(&place.restore(1, "").await, "100 98 100").await;
    refused.fails(1, "could not be compared");
}

#[tokio::test]
async fn a_restore_has_no_wrong_row_that_nobody_has_noticed() {
    let (_cluster, place, _archiver, _) = with_a_wrong_backup(Engine::ROW_STORE).await;
    place.try_restore(1, "").await.1.fails(1, "has other rows in synod.account");
    let right = place.list().await["backups"][0]["name"].as_str().unwrap().to_owned();
    assert_balances(&place.restore(1, &format!("--backup {right}")).await, "100 99 100").await;
}

async fn assert_a_first_backup_gives_no_wrong_row(cluster: &Cluster, wrong: u8) {
    let place = Place::folder();
    let _archiver = place.follow(cluster).await;
    spoil(cluster, wrong).await;
    cluster.wait_until_settled().await;
    assert!(place.back_up_unconfirmed(cluster).await.contains(&format!("from member {wrong},")));
    place.catch_up(cluster).await;
    let restored = place.restore(1, "").await.write("SELECT balance FROM account ORDER BY id").await.text();
    assert!(restored.concat() == ["100"; 3], "the restore has the wrong row: {restored:?}");
}

for_each_engine!(a_restore_of_a_first_backup_has_no_wrong_row);
async fn a_restore_of_a_first_backup_has_no_wrong_row(engine: Engine) {
    let (cluster, _, [wrong, _]) = ledger(engine, "0s").await;
    assert_a_first_backup_gives_no_wrong_row(&cluster, wrong).await;
}

/// A restored cluster is founded with rows, so its archive has them from one member alone. A second backup of that member
/// has the same wrong row, and is no witness.
#[tokio::test]
async fn a_restore_of_a_first_backup_has_no_wrong_row_if_the_log_starts_later() {
    let ((first, ..), place) = (ledger(Engine::ROW_STORE, "0s").await, Place::folder());
    place.back_up(&first).await;
    let (cluster, run) = place.try_restore(3, "--lease 3s --set store.compare_interval=0s").await;
    run.ok();
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    let wrong = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    let place = Place::folder();
    let _archiver = place.follow(&cluster).await;
    spoil(&cluster, wrong).await;
    for balance in [99, 98] {
        cluster.write(&format!("UPDATE account SET balance = {balance} WHERE id = 2")).await;
        cluster.wait_until_settled().await;
        assert!(place.back_up_unconfirmed(&cluster).await.contains(&format!("from member {wrong},")));
        place.catch_up(&cluster).await;
        place.try_restore(1, "").await.1.fails(1, "the rows of one member");
    }
    let name = place.list().await["backups"][1]["name"].as_str().unwrap().to_owned();
    assert_balances(&place.restore(1, &format!("--backup {name}")).await, "101 98 100").await;
}

/// What `verify` says once a member has run `sql` alone, and has been backed up.
async fn verify_after(sql: &str) -> Run {
    let ((cluster, _, [wrong, _]), place) = (ledger(Engine::MARIADB, "0s").await, Place::folder());
    let _archiver = place.follow(&cluster).await;
    place.back_up_unconfirmed(&cluster).await;
    cluster.write("UPDATE account SET balance = 99 WHERE id = 2").await;
    cluster.wait_until_settled().await;
    behind_the_logs_back(&cluster, wrong, sql).await;
    assert!(place.back_up_unconfirmed(&cluster).await.contains(&format!("from member {wrong},")));
    place.catch_up(&cluster).await;
    place.synod(&format!("backup verify {MODEST}")).await
}

#[tokio::test]
async fn a_backup_with_a_wrong_definition_fails_verification() {
    let said = verify_after("ALTER TABLE account ALTER balance SET DEFAULT 7").await;
    assert!(!said.stdout.contains("Restorable"), "the wrong definition has passed");
    said.fails(1, "synod.account, or another definition of it");
}

#[tokio::test]
async fn a_backup_with_a_wrong_routine_fails_verification() {
    let said = verify_after("CREATE PROCEDURE stray() SELECT 1").await;
    assert!(!said.stdout.contains("Restorable"), "the wrong routine has passed");
    said.fails(1, "differs in routine synod.stray");
}

/// Each backup has one more wrong object than the one before it.
#[tokio::test]
async fn a_backup_with_a_wrong_view_trigger_or_account_fails_verification() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    let _archiver = place.follow(&cluster).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    place.back_up_unconfirmed(&cluster).await;
    let cases = [
        ("CREATE VIEW v AS SELECT 1", "the definition of synod.v"),
        ("CREATE TRIGGER fee BEFORE DELETE ON t FOR EACH ROW SET @fee = 1", "trigger synod.fee"),
        ("CREATE USER stray", "account stray@%"),
        ("GRANT SELECT ON t TO stray", "grant to stray@% on synod.t"),
    ];
    for (id, (sql, _)) in cases.iter().enumerate() {
        behind_the_logs_back(&cluster, 1, sql).await;
        cluster.write(&format!("INSERT INTO t VALUES ({id})")).await;
        place.back_up_unconfirmed(&cluster).await;
    }
    place.catch_up(&cluster).await;
    let said = place.synod(&format!("backup verify {MODEST}")).await.fails(1, "differs in").stdout;
    for (_, name) in cases {
        assert!(said.contains(&format!("differs in {name} ")), "{said}");
    }
}

/// The primary of da5c29de granted a routine to its maker, and the log does not have that. A grant to another is still wrong.
#[tokio::test]
async fn a_grant_that_an_earlier_build_gave_to_a_routines_maker_contradicts_no_backup() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    let _archiver = place.follow(&cluster).await;
    let statements = "CREATE TABLE t (id INT PRIMARY KEY); CREATE USER maker, other;
        CREATE DEFINER = maker PROCEDURE pay() SELECT 1";
    as_owner(&cluster, 1, statements).await.ok();
    place.back_up_unconfirmed(&cluster).await;
    for (id, account) in ["maker", "other"].into_iter().enumerate() {
        let grant = format!("GRANT EXECUTE, ALTER ROUTINE ON PROCEDURE pay TO {account}");
        behind_the_logs_back(&cluster, 1, &grant).await;
        cluster.write(&format!("INSERT INTO t VALUES ({id})")).await;
        place.back_up_unconfirmed(&cluster).await;
    }
    place.catch_up(&cluster).await;
    let said = place.synod(&format!("backup verify {MODEST}")).await.fails(1, "differs in grant to other@%");
    assert!(!said.stdout.contains("maker@%"), "{said:?}");
}

#[tokio::test]
async fn a_backup_that_lacks_an_account_fails_verification() {
    let (cluster, place) = (mariadb(1).start().await, Place::folder());
    let _archiver = place.follow(&cluster).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    as_owner(&cluster, 1, "CREATE USER clerk").await.ok();
    place.back_up_unconfirmed(&cluster).await;
    behind_the_logs_back(&cluster, 1, "DROP USER clerk").await;
    cluster.write("INSERT INTO t VALUES (1)").await;
    place.back_up_unconfirmed(&cluster).await;
    place.catch_up(&cluster).await;
    let said = place.synod(&format!("backup verify {MODEST}")).await;
    assert!(!said.stdout.contains("Restorable"), "the missing account has passed");
    said.fails(1, "differs in account clerk@%");
}
