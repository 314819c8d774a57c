//! A log node whose folder is empty, old, damaged or full.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, setrlimit};

use crate::support::*;

const NO_VOTE: &str = "has no vote until it has caught up";

async fn with_small_files() -> Cluster {
    Cluster::of(3).set("log.segment_size=64KiB").set("log.scrub_interval=1s").start().await
}

/// Copies a member's folders, and returns what puts the copies back.
async fn back_up(cluster: &Cluster, member: u8) -> impl Fn(Process) {
    cluster.kill_member(member);
    for folder in [log(member), store(member)].map(|process| cluster.data(process)) {
        let copy = folder.with_extension("old");
        run("cp", &["-a", folder.to_str().unwrap(), copy.to_str().unwrap()]).await.ok();
    }
    cluster.restart_member(member).await;
    cluster.wait_until_settled().await;
    |process| {
        let folder = cluster.data(process);
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("old"), folder).unwrap();
    }
}

fn files(cluster: &Cluster, member: u8, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(cluster.data(log(member))).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> =
        all.filter(|path| path.extension().is_some_and(|found| found == extension)).collect();
    files.sort();
    files
}

/// Restarted with nobody to ask, a member's own files must hold every transaction from the first.
async fn assert_whole_alone(cluster: &Cluster, member: u8) {
    let client = cluster.client(member);
    let whole = async || client.status().await.ok().filter(|status| status.history.missing == 0);
    let before = eventually("every hole to be filled", whole).await;
    // A node that is alone vouches only for the chosen point it saved, which it does once a period.
    tokio::time::sleep(3 * cluster.config(member).lease).await;
    cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart(log(member)).await;
    let client = cluster.client(member);
    let chosen = client.status().await.unwrap().chosen;
    assert!(chosen >= before.chosen, "only {chosen} of {} transactions would be read", before.chosen);
    let mut subscription = client.subscribe(Default::default()).await.unwrap();
    let read_all = async { while subscription.next().await.unwrap().through().position < chosen {} };
    tokio::time::timeout(PATIENCE, read_all).await.expect("a hole was left");
}

#[tokio::test]
async fn an_empty_or_old_log_folder_earns_its_vote_back_by_itself() {
    let cluster = with_small_files().await;
    let payments = cluster.pay_with(4, 1000).await;
    let [emptied, restored] = [cluster.primary().await, cluster.others(cluster.primary().await)[0]];
    let restore = back_up(&cluster, restored).await;
    payments.wait_for_more(300).await;

    cluster.kill(log(emptied));
    fs::remove_dir_all(cluster.data(log(emptied))).unwrap();
    cluster.restart(log(emptied)).await;
    cluster.wait_for_output(log(emptied), NO_VOTE).await;
    cluster.wait_until_settled().await;

    cluster.kill(log(restored));
    restore(log(restored));
    cluster.restart(log(restored)).await;
    cluster.wait_for_output(log(restored), NO_VOTE).await;
    cluster.wait_until_settled().await;

    // The two new votes are a majority by themselves.
    let third = 6 - emptied - restored;
    cluster.kill_member(third);
    payments.wait_for_more(100).await;
    cluster.restart_member(third).await;
    payments.finish().await.check(&cluster).await;
}

/// A commit is held by A and B only. A is down, and B returns as `harm` leaves it.
async fn the_cluster_waits_for_the_only_other_copy(cluster: &Cluster, b: u8, harm: impl FnOnce()) {
    let [a, c] = cluster.others(b)[..] else { panic!("it takes three members") };
    cluster.kill_member(c);
    cluster.write("CREATE TABLE IF NOT EXISTS precious (id INT PRIMARY KEY)").await;
    cluster.kill_member(a);
    cluster.kill_member(b);
    harm();
    cluster.restart_member(b).await;
    cluster.restart_member(c).await;

    let deadline = Instant::now() + 6 * cluster.config(b).lease;
    while Instant::now() < deadline {
        let report = cluster.status().await;
        assert!(report.members.iter().all(|member| matches!(member.role, Role::Recovering | Role::Down)));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.restart_member(a).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        cluster.connect(member).await.query("SELECT id FROM precious").await.unwrap();
    }
    cluster.synod("verify").await.ok();
}

for_each_engine!(the_cluster_waits_when_one_holder_of_a_commit_is_down_and_the_other_returns_empty);
async fn the_cluster_waits_when_one_holder_of_a_commit_is_down_and_the_other_returns_empty(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let empty = |process| fs::remove_dir_all(cluster.data(process)).unwrap();
    the_cluster_waits_for_the_only_other_copy(&cluster, 2, || [log(2), store(2)].into_iter().for_each(empty))
        .await;
}

for_each_engine!(the_cluster_waits_when_one_holder_of_a_commit_is_down_and_the_other_returns_old);
async fn the_cluster_waits_when_one_holder_of_a_commit_is_down_and_the_other_returns_old(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let restore = back_up(&cluster, 2).await;
    the_cluster_waits_for_the_only_other_copy(&cluster, 2, || {
        [log(2), store(2)].into_iter().for_each(restore)
    })
    .await;
}

#[tokio::test]
async fn the_scrubber_finds_a_flipped_bit_a_truncated_file_and_a_missing_one_and_peers_repair_them() {
    let cluster = with_small_files().await;
    let payments = cluster.pay_with(4, 1000).await;
    payments.wait_for_more(1000).await;
    let member = cluster.primary().await;
    let sealed = files(&cluster, member, "seg");
    delete(&sealed[0]);
    flip_a_bit(&sealed[2]);
    truncate(&sealed[4]);

    wait_until("three patches", async || files(&cluster, member, "patch").len() >= 3).await;
    assert!(cluster.metric(log(member), "synod_log_damage_total").await >= 3.0);
    payments.finish().await.check(&cluster).await;
    assert_whole_alone(&cluster, member).await;
}

#[tokio::test]
async fn damage_to_the_newest_file_of_a_stopped_log_node_is_noticed_and_repaired() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    for harm in [flip_a_bit, truncate, delete] {
        payments.wait_for_more(300).await;
        cluster.kill(log(1));
        harm(&files(&cluster, 1, "tail")[0]);
        cluster.restart(log(1)).await;
        wait_until("the damage to be noticed", async || {
            cluster.metric(log(1), "synod_log_damage_total").await > 0.0
        })
        .await;
        cluster.wait_until_settled().await;
    }
    payments.finish().await.check(&cluster).await;
    assert_whole_alone(&cluster, 1).await;
}

#[tokio::test]
async fn a_full_disk_stops_its_log_node_which_rejoins_with_its_vote_once_repaired() {
    let cluster = Cluster::start().await;
    cluster.kill(log(1));
    cluster.spawn_with(log(1), |command| {
        let limit = Rlimit { current: Some(1 << 20), maximum: None };
        // SAFETY: this is one system call, which may be made between fork and exec.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Fsize, limit)?)) };
    });
    let payments = cluster.pay_with(4, 4000).await;
    assert_eq!(cluster.exit_status(log(1)).await.code(), Some(1));
    assert!(cluster.output(log(1)).contains("the disk is full"));

    payments.wait_for_more(100).await;
    cluster.restart(log(1)).await;
    payments.finish().await.check(&cluster).await;
    assert!(!cluster.output(log(1)).contains(NO_VOTE));
}
