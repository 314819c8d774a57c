//! Restoring from an archive that had a record before an operator voided it.

use synod_runtime::Verdict;

use super::{Place, scalar};
use crate::mariadb::mariadb;
use crate::operations::runbook::disputes::{
    ACCOUNTS, OPENING, append_again, assert_balances, commit, plant, wait_for_dispute,
};
use crate::support::*;

#[tokio::test]
async fn a_record_that_nobody_can_apply_ends_no_restore_once_it_is_void() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    let created = commit(&cluster, ACCOUNTS).await;
    cluster.write(OPENING).await;
    place.back_up(&cluster).await;
    let archiver = place.follow(&cluster).await;
    assert!(cluster.stop(store(1)).await.success());
    let (position, _) = append_again(&cluster, created).await;
    place.catch_up(&cluster).await;
    place.try_restore(1, "").await.1.fails(1, &format!("position {position}"));

    // No store runs, and no transaction follows the ruling.
    cluster.synod(&format!("dispute void {position} --without-dispute --yes")).await.ok();
    archiver.stop().await;
    assert_balances(&place.restore(1, "").await, "100 100 100").await;

    cluster.spawn(store(1));
    cluster.write("UPDATE account SET balance = 7 WHERE id = 1").await;
    place.follow(&cluster).await.stop().await;
    assert_balances(&place.restore(1, "").await, "7 100 100").await;
}

#[tokio::test]
async fn a_backup_that_has_applied_a_void_record_is_not_used() {
    let (cluster, place) =
        (mariadb(4).not_comparing().options(&["--lease", "3s"]).start().await, Place::folder());
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    place.back_up(&cluster).await;
    let archiver = place.follow(&cluster).await;
    for member in [primary, cluster.others(primary)[0]] {
        plant(&cluster, member, "UPDATE account SET balance = 900 WHERE id = 1").await;
    }
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    wait_for_dispute(&cluster, position, |it| it.verdict == Verdict::Deadlocked && it.applied.len() == 2)
        .await;
    place.back_up_unconfirmed(&cluster).await;
    place.catch_up(&cluster).await;
    let spoiled = place.list().await["backups"][1]["name"].as_str().unwrap().to_string();

    cluster.synod(&format!("dispute void {position} --yes")).await.ok();
    assert_balances(&cluster, "100 100 100").await;
    cluster.write("UPDATE account SET balance = 7 WHERE id = 2").await;
    place.catch_up(&cluster).await;
    place.try_restore(1, &format!("--backup {spoiled}")).await.1.fails(1, "which is void");
    assert!(place.synod("backup list --from PLACE").await.ok().contains("which is void"));
    assert_balances(&place.restore(1, "").await, "100 7 100").await;

    // A later backup has passed the record too, but without applying it. A cluster that is founded with it goes on.
    place.back_up(&cluster).await;
    archiver.stop().await;
    let later = place.list().await["backups"][2]["name"].as_str().unwrap().to_string();
    let restored = place.restore(1, &format!("--backup {later}")).await;
    restored.write("UPDATE account SET balance = 8 WHERE id = 3").await;
    assert_balances(&restored, "100 7 8").await;
}

#[tokio::test]
async fn a_place_is_refused_once_force_has_given_up_a_void_that_it_has() {
    let (cluster, place) = (Cluster::of(3).not_comparing().start().await, Place::folder());
    cluster.write(ACCOUNTS).await;
    place.back_up(&cluster).await;
    let position = commit(&cluster, OPENING).await;
    cluster.wait_until_settled().await;
    let archiver = place.follow(&cluster).await;
    for member in cluster.members() {
        assert!(cluster.stop(store(member)).await.success());
    }
    cluster.kill(log(3));
    let void = format!("dispute void {position} --without-dispute --yes");
    wait_until("a ruling", async || cluster.synod(&void).await.code == Some(0)).await;
    archiver.stop().await;
    assert_balances(&place.restore(1, "").await, "").await;

    // Member 3 has never heard of the ruling, so the record stands.
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart(log(3)).await;
    cluster.synod("member force --fenced 1,2 --yes --give-up-rows").await.ok();
    cluster.restart_member(3).await;
    assert_eq!(scalar(&cluster, "SELECT COUNT(*) FROM account").await, "3");
    for command in ["follow", "create"] {
        let line = format!("backup {command} --dir {} --to PLACE", cluster.folder);
        place.spawn(&line).finish().await.fails(1, "a ruling that the cluster has given up");
    }
}

#[tokio::test]
async fn a_ruling_reaches_an_archive_without_its_archiver_or_names_the_place() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write(ACCOUNTS).await;
    place.back_up(&cluster).await;
    let position = commit(&cluster, OPENING).await;
    place.follow(&cluster).await.stop().await;
    assert!(cluster.stop(store(1)).await.success());

    let away = format!("{}.away", place.name);
    std::fs::rename(&place.name, &away).unwrap();
    let void = format!("dispute void {position} --without-dispute --yes");
    cluster.synod(&void).await.fails(1, &place.name);
    let is_named = async || cluster.synod("status").await.stdout.contains("a restore would apply it");
    assert!(is_named().await);

    std::fs::rename(&away, &place.name).unwrap();
    cluster.synod(&void).await.ok();
    assert!(!is_named().await);
    assert_balances(&place.restore(1, "").await, "").await;
}

/// A limit: the place has the same bytes as if there had been no ruling. So the operator is told, and a restore from it gives
/// what the cluster had when the place last heard from it. Once the place is told, the record is left out.
#[tokio::test]
async fn a_place_that_was_never_told_of_a_ruling_is_named_and_restores_the_cluster_as_it_knew_it() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write(ACCOUNTS).await;
    place.back_up(&cluster).await;
    let position = commit(&cluster, OPENING).await;
    place.follow(&cluster).await.stop().await;
    assert!(cluster.stop(store(1)).await.success());

    let away = format!("{}.away", place.name);
    std::fs::rename(&place.name, &away).unwrap();
    let void = format!("dispute void {position} --without-dispute --yes");
    cluster.synod(&void).await.fails(1, &place.name);
    std::fs::rename(&away, &place.name).unwrap();
    let status = cluster.synod("status").await.stdout;
    assert!(status.contains("a restore would apply it") && status.contains(&place.name), "{status}");
    assert_balances(&place.restore(1, "").await, "100 100 100").await;

    cluster.synod(&void).await.ok();
    assert_balances(&place.restore(1, "").await, "").await;
}
