//! A vote is not a copy: shrinking a cluster never leaves its data on a minority.

use std::fs;
use std::time::Duration;

use synod::remote::Margin;
use synod_types::Position;

use crate::support::*;

const MEMO_BYTES: usize = 16 << 10;

/// A cluster whose first transactions are in no log any more, and the payments that go on in it.
async fn trimmed(engine: Engine, members: u8) -> (Cluster, Payments) {
    let cluster = engine.cluster(members).trimming().start().await;
    let payments = cluster.pay_with(1, MEMO_BYTES).await;
    cluster.wait_until_trimmed(Position(10)).await;
    (cluster, payments)
}

for_each_engine!(a_removal_waits_until_the_remaining_voters_hold_the_data);
async fn a_removal_waits_until_the_remaining_voters_hold_the_data(engine: Engine) {
    let (cluster, payments) = trimmed(engine, 5).await;
    cluster.synod("switchover --to 1").await.ok();
    for member in [4, 5] {
        cluster.kill(store(member));
        fs::remove_dir_all(cluster.data(store(member))).unwrap();
    }
    let margin = Some(Margin { votes: Some(2), data: Some(2) });
    let report = cluster
        .wait_for("two copies to go", |report| report.members[3..].iter().all(|it| it.copy == Some(false)))
        .await;
    assert_eq!(report.survives, margin);

    let refused = cluster.synod("member remove 2 --wait 3s").await.fails(1, "too few copies").stdout;
    assert!(
        refused.contains("3 of the 4 remaining voters") && refused.contains("Member 5 does not"),
        "{refused}"
    );
    assert_eq!(cluster.status().await.members.len(), 5);

    for member in [4, 5] {
        cluster.restart(store(member)).await;
    }
    for member in [2, 3] {
        cluster.synod(&format!("member remove {member}")).await.ok();
    }
    cluster.kill_member(1);
    payments.wait_for_more(20).await;
    let ledger = payments.finish().await;
    for member in [4, 5] {
        ledger.check_member(&cluster, member).await;
    }
}

for_each_engine!(status_counts_copies_and_not_only_votes);
async fn status_counts_copies_and_not_only_votes(engine: Engine) {
    let (cluster, payments) = trimmed(engine, 3).await;
    let survives =
        |votes, data| move |report: &ClusterReport| report.survives == Some(Margin { votes, data });
    cluster.wait_for("a failure to spare", survives(Some(1), Some(1))).await;
    let ledger = payments.finish().await;

    cluster.kill(store(2));
    cluster.kill(store(3));
    let report = cluster.wait_for("the last copy", survives(Some(1), Some(0))).await;
    assert!(report.advice.concat().contains("the data is whole only on member 1"), "{report:?}");

    cluster.kill(store(1));
    let report = cluster.wait_for("no copy", survives(Some(1), None)).await;
    assert!(report.advice.concat().contains("DATA AT RISK"), "{report:?}");

    cluster.synod("up").await.ok();
    ledger.check(&cluster).await;
}

/// The thread that writes to a log node's disk. It stands still, and no other does, while this lives.
struct StuckDisk(libc::pid_t);

impl StuckDisk {
    fn of(cluster: &Cluster, member: u8) -> Option<Self> {
        let threads = format!("/proc/{}/task", cluster.pid(log(member)).unwrap().as_raw_nonzero());
        let is_writer = |thread: &fs::DirEntry| {
            fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name.trim() == "log-disk")
        };
        let writer = fs::read_dir(threads).unwrap().flatten().find(is_writer).unwrap();
        let this = Self(writer.file_name().to_str().unwrap().parse().unwrap());
        // SAFETY: neither request reads or writes any memory.
        let ask = |request| unsafe { libc::ptrace(request, this.0, 0usize, 0usize) } == 0;
        (ask(libc::PTRACE_SEIZE) && ask(libc::PTRACE_INTERRUPT)).then_some(this)
    }
}

impl Drop for StuckDisk {
    fn drop(&mut self) {
        // SAFETY: as above.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) };
    }
}

for_each_engine!(a_follower_whose_disk_is_stuck_is_no_copy);
/// Member 3 goes on answering heartbeats, while the other logs are trimmed far beyond its own.
async fn a_follower_whose_disk_is_stuck_is_no_copy(engine: Engine) {
    let (cluster, payments) = trimmed(engine, 3).await;
    cluster.synod("switchover --to 1").await.ok();
    cluster.wait_until_settled().await;
    let Some(_stuck) = StuckDisk::of(&cluster, 3) else { return skip("cannot stop a thread") };
    let status = async |member| cluster.client(member).status().await.unwrap();
    wait_until("trimming", async || status(2).await.history.trimmed > status(3).await.chosen).await;
    payments.finish().await;
    cluster.kill(store(2));
    let report = cluster.wait_for("a copy to go", |report| report.members[1].copy == Some(false)).await;
    assert_eq!((report.members[2].copy, report.survives.unwrap().data), (Some(false), Some(0)));
}

for_each_engine!(a_dead_member_is_replaced_after_the_log_has_been_trimmed);
async fn a_dead_member_is_replaced_after_the_log_has_been_trimmed(engine: Engine) {
    let (cluster, payments) = trimmed(engine, 3).await;
    cluster.synod("switchover --to 1").await.ok();
    cluster.kill_member(3);
    // A new leader has never heard what the dead member needs, and so would keep all of the log for it.
    cluster.synod("switchover --to 2").await.ok();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.synod("switchover --to 1").await.ok();

    cluster.synod("member replace 3 --with 4 --wait 60s").await.ok();
    assert_eq!(cluster.wait_until_settled().await.members.len(), 3);
    payments.finish().await.check(&cluster).await;
}
