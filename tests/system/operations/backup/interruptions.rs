//! Backups and archivers that are killed, run twice, left behind by the log, or outlived by their history.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::Signal;

use super::{Place, add_ballast, end_of_log, scalar};
use crate::support::*;

#[tokio::test]
async fn a_backup_resumes_after_a_kill_of_either_end_and_starts_over_if_its_member_is_lost() {
    let (cluster, place) = (Cluster::start().await, Place::folder());
    add_ballast(&cluster, 0..12).await;
    let create = format!("backup create --dir {} --to PLACE", cluster.folder);
    // Kills a backup that has only just begun, and returns its name and its member.
    let interrupt = async || {
        let slow = place.spawn(&format!("{create} --rate 1MiB"));
        slow.wait_for_output("copying member").await;
        let said = slow.output();
        slow.kill().await;
        let listed = place.list().await;
        let backup = listed["backups"].as_array().unwrap().last().unwrap();
        assert_eq!(backup["whole"], false);
        let member = said.split_once("copying member ").unwrap().1[..1].parse::<u8>().unwrap();
        (backup["name"].as_str().unwrap().to_owned(), member)
    };

    let (name, member) = interrupt().await;
    // While the catalog is locked, the backup can be copied and cannot be finished.
    let lock = File::open(Path::new(&place.name).join(".lock")).unwrap();
    lock.lock().unwrap();
    let pieces =
        ["00000000", "00000001"].map(|piece| Path::new(&place.name).join("backups").join(&name).join(piece));
    let second = place.spawn(&create);
    wait_until("both pieces", async || pieces.iter().all(|piece| piece.exists())).await;
    second.kill().await;
    drop(lock);
    fs::remove_file(&pieces[1]).unwrap();
    let kept = pieces[0].metadata().unwrap().ino();
    place.try_restore(1, "").await.1.fails(1, "no whole backup");

    cluster.kill_member(member);
    cluster.restart_member(member).await;
    cluster.wait_until_settled().await;
    cluster.synod(&format!("switchover --to {member}")).await.ok();
    let resumed = place.synod(&create).await;
    assert!(resumed.stderr.contains("resuming") && resumed.ok().contains(&name));
    assert_eq!(pieces[0].metadata().unwrap().ino(), kept, "a piece was written again");
    assert_eq!(files_in(&cluster.data(store(member)).join("outgoing")), [] as [&Path; 0]);

    add_ballast(&cluster, 12..13).await;
    let (lost, member) = interrupt().await;
    cluster.kill_member(member);
    cluster.primary().await;
    assert!(!place.back_up(&cluster).await.contains(&lost));
    place.synod("backup prune --from PLACE --keep 1").await.ok();
    assert!(!pieces[0].exists());
    assert_eq!(scalar(&place.restore(1, "").await, "SELECT COUNT(*) FROM ballast").await, "13");
}

#[tokio::test]
async fn the_log_waits_for_an_archive_up_to_its_budget_and_a_gap_is_never_silent() {
    let (cluster, place) =
        (Cluster::of(3).trimming().set("log.retention_budget=12MiB").start().await, Place::folder());
    // A restart also empties what log nodes keep in memory, so that only their files count.
    let restart_all = async || {
        for member in cluster.members() {
            cluster.kill(log(member));
        }
        for member in cluster.members() {
            cluster.restart(log(member)).await;
        }
        cluster.wait_until_settled().await;
    };
    let wait_until_files_pass = async |position| {
        for member in cluster.members() {
            let trimmed = async || {
                cluster.client(member).status().await.map(|it| it.history.trimmed).unwrap_or_default()
            };
            wait_until("the log to be trimmed", async || trimmed().await > position).await;
        }
    };
    add_ballast(&cluster, 0..1).await;
    let archiver = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    archiver.kill().await;
    let archived = end_of_log(&cluster).await;
    add_ballast(&cluster, 1..6).await;
    restart_all().await;
    let end = end_of_log(&cluster).await;
    for member in cluster.members() {
        let has_flushed =
            async || cluster.client(member).status().await.is_ok_and(|it| it.holdings.flushed >= end);
        wait_until("the stores to need the log no more", has_flushed).await;
    }
    wait_until_files_pass(synod_types::Position(0)).await;
    let lag = cluster.metric(log(cluster.primary().await), "synod_archive_lag_transactions").await;
    assert_eq!(
        (lag as u64, cluster.status().await.archives[0].lag),
        (end.since(archived), Some(end.since(archived)))
    );
    place.follow(&cluster).await.stop().await;
    assert_eq!(place.list().await["covered"][0]["last"], end.0);

    add_ballast(&cluster, 6..22).await;
    wait_until_files_pass(end).await;
    restart_all().await;
    let archiver = place.follow(&cluster).await;
    archiver.wait_for_output("trimmed before they were archived").await;
    cluster.wait_for("a word on the gap", |report| report.advice.concat().contains("has a gap")).await;
    wait_until("the metric", async || cluster.metric(log(1), "synod_archive_gaps").await == 1.0).await;
    place.synod("backup verify --from PLACE").await.fails(1, "has a gap");
    place.try_restore(1, "").await.1.fails(1, "no backup reaches the end");
    place.back_up(&cluster).await;
    cluster.wait_for("the gap to be healed", |report| !report.archives[0].has_gap).await;
    archiver.stop().await;
    place.synod("backup verify --from PLACE").await.ok();

    let archived = end_of_log(&cluster).await;
    add_ballast(&cluster, 22..26).await;
    place.synod(&format!("backup release --dir {} --to PLACE", cluster.folder)).await.ok();
    wait_until_files_pass(archived).await;
    assert!(cluster.status().await.archives.is_empty());
}

#[tokio::test]
async fn an_archive_keeps_the_commits_that_a_forced_recovery_gave_up_and_takes_no_others() {
    let (cluster, place) = (Cluster::start().await, Place::folder());
    add_ballast(&cluster, 0..1).await;
    let archiver = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    add_ballast(&cluster, 1..2).await;
    place.catch_up(&cluster).await;
    cluster.kill_member(1);
    cluster.kill_member(2);
    cluster.restart_member(3).await;
    wait_until("the recovery", async || cluster.force("--yes").await.code == Some(0)).await;
    add_ballast(&cluster, 2..5).await;

    archiver.finish().await.fails(1, "the cluster has given up");
    place
        .synod(&format!("backup create --dir {} --to PLACE", cluster.folder))
        .await
        .fails(1, "the cluster has given up");
    assert_eq!(place.restore(1, "").await.write("SELECT id FROM ballast").await.text().concat(), ["0", "1"]);

    // The epochs of a cluster that is restored from the forced one lie as high, and a new disk can still join it.
    let fresh = Place::folder();
    let archiver = fresh.follow(&cluster).await;
    for lost in [1, 2] {
        cluster.synod(&format!("member remove {lost}")).await.ok();
    }
    fresh.back_up(&cluster).await;
    archiver.stop().await;
    let restored = fresh.restore(3, "").await;
    restored.kill_member(2);
    [log(2), store(2)].into_iter().for_each(|process| fs::remove_dir_all(restored.data(process)).unwrap());
    restored.restart_member(2).await;
    restored.wait_until_settled().await;
    restored.synod("verify").await.ok();
    assert_eq!(scalar(&restored, "SELECT COUNT(*) FROM ballast").await, "4");
}

#[tokio::test]
async fn a_backup_whose_rows_are_given_up_while_it_is_copied_starts_over() {
    give_up_the_rows_of_a_backup(false).await;
}

#[tokio::test]
async fn a_backup_whose_member_is_powered_off_and_given_up_starts_over() {
    give_up_the_rows_of_a_backup(true).await;
}

async fn give_up_the_rows_of_a_backup(is_fenced: bool) {
    let (cluster, place) = (Cluster::start().await, Place::folder());
    add_ballast(&cluster, 0..1).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    add_ballast(&cluster, 1..3).await;
    let backup = place.spawn(&format!("backup create --dir {} --to PLACE --rate 1MiB", cluster.folder));
    backup.wait_for_output("copying member").await;
    backup.signal(Signal::STOP);
    // Unless they are fenced, the stores stay up beyond the operator's reach, so the checkpoint can still be read.
    [1, 2].into_iter().for_each(|member| cluster.kill(log(member)));
    [1, 2].into_iter().filter(|_| is_fenced).for_each(|member| cluster.kill(store(member)));
    synod::layout::edit(&cluster.folder.admin_file(), |config: &mut synod_config::AdminConfig| {
        config.peers[..2]
            .iter_mut()
            .for_each(|peer| (peer.store, peer.sql) = (peer.log.clone(), peer.log.clone()));
    })
    .unwrap();
    cluster.restart_member(3).await;
    wait_until("the recovery", async || cluster.force("--yes --give-up-rows").await.code == Some(0)).await;
    backup.signal(Signal::CONT);
    backup.finish().await.ok();
    assert_eq!(scalar(&place.restore(1, "").await, "SELECT COUNT(*) FROM ballast").await, "1");
}

#[tokio::test]
async fn a_backup_that_one_command_finishes_is_not_deleted_by_another_that_waited_to_resume_it() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    add_ballast(&cluster, 0..12).await;
    let create = format!("backup create --dir {} --to PLACE", cluster.folder);
    let slow = place.spawn(&format!("{create} --rate 1MiB"));
    slow.wait_for_output("copying member").await;
    slow.kill().await;
    cluster.kill(store(1));
    let late = place.spawn(&create);
    late.wait_for_output("no checkpoint from member 1").await;
    late.signal(Signal::STOP);
    cluster.restart(store(1)).await;
    place.back_up(&cluster).await;
    late.signal(Signal::CONT);
    late.finish().await.ok();
    place.synod("backup verify --from PLACE").await.ok();
}

#[tokio::test]
async fn an_archiver_outlasts_a_leader_that_has_lost_its_followers() {
    let (cluster, place) = (Cluster::start().await, Place::folder());
    let archiver = place.follow(&cluster).await;
    // The archiver has something to report as soon as it can change the catalog.
    let lock = File::open(Path::new(&place.name).join(".lock")).unwrap();
    lock.lock().unwrap();
    add_ballast(&cluster, 0..1).await;
    wait_until("a segment", async || Path::new(&place.name).join("log").exists()).await;
    let leader = cluster.primary().await;
    let followers = Vec::from_iter(cluster.members().into_iter().filter(|&member| member != leader));
    followers.iter().for_each(|&member| cluster.kill(log(member)));
    let knows_it = async || cluster.client(leader).status().await.is_ok_and(|it| it.followers.len() <= 1);
    wait_until("the leader to miss them", knows_it).await;
    drop(lock);
    archiver.wait_for_output("archived the log up to").await;
    for &member in &followers {
        cluster.restart(log(member)).await;
    }
    add_ballast(&cluster, 1..2).await;
    archiver.stop().await;
}

#[tokio::test]
async fn an_archiver_takes_up_a_renewed_certificate() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    let _archiver = place.follow(&cluster).await;
    cluster.synod("cert renew admin").await.ok();
    cluster.synod("cert revoke admin").await.ok();
    cluster.kill(log(1));
    cluster.restart(log(1)).await;
    add_ballast(&cluster, 0..1).await;
    place.catch_up(&cluster).await;
}

#[tokio::test]
async fn two_archivers_share_a_bucket_and_one_takes_over_from_the_other() {
    let cluster = Cluster::start().await;
    let (place, _server) = Place::bucket().await;
    let payments = cluster.pay().await;
    let first = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    // The first wakes with a subscription that is behind the catalog, so one of them is sure to lose a race.
    first.signal(Signal::STOP);
    payments.wait_for_more(50).await;
    let second = place.follow(&cluster).await;
    first.signal(Signal::CONT);
    let stands_by = |archiver: &super::Background| archiver.output().contains("standing by");
    wait_until("one to stand by", async || stands_by(&first) || stands_by(&second)).await;
    let (active, standby) = if stands_by(&first) { (second, first) } else { (first, second) };
    active.kill().await;
    payments.wait_for_more(50).await;
    place.back_up(&cluster).await;
    payments.wait_for_more(50).await;
    let ledger = payments.finish().await;
    place.catch_up(&cluster).await;
    standby.stop().await;

    place.synod("backup verify --from PLACE").await.ok();
    let oldest = format!("--backup {}", place.list().await["backups"][0]["name"].as_str().unwrap());
    ledger.check_member(&place.restore(1, &oldest).await, 1).await;
    assert!(place.synod("backup prune --from PLACE --keep 1").await.ok().contains("Backups dropped: 1."));
    ledger.check_member(&place.restore(1, "").await, 1).await;
}
