//! Disks that fill, on file systems that really are small. Mounting those takes root, so for any
//! other user these tests say that they are skipped.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use synod_types::MemberId;

use crate::support::*;

const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 64 * MIB;
/// What the default reserve comes to on so small a disk.
const RESERVE: u64 = DISK_BYTES / 8;
/// A log takes its space a MiB at a time, so with less it could go from roomy to full in one step.
const HEADROOM: u64 = 2 * MIB;
const MEMO_BYTES: usize = 4096;
const LARGE_MEMO_BYTES: usize = 32 << 10;

/// A small file system in the place of one process's folder.
pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Gives this thread mounts of its own, which go away even if the test is killed. False if it may not.
    pub async fn may_mount() -> bool {
        // SAFETY: this changes only the calling thread's view of the mounts.
        if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0 {
            skip(&format!("cannot mount a small disk ({})", std::io::Error::last_os_error()));
            return false;
        }
        run("mount", &["--make-rprivate", "/"]).await.ok();
        true
    }

    pub async fn mount(folder: PathBuf, bytes: u64) -> Self {
        std::fs::create_dir_all(&folder).unwrap();
        let size = format!("size={bytes}");
        run("mount", &["-t", "tmpfs", "-o", &size, "small", folder.to_str().unwrap()]).await.ok();
        Self(folder)
    }

    pub async fn resize(&self, bytes: u64) {
        self.try_resize(bytes).await.ok();
    }

    /// Fails if the files take more than `bytes`.
    async fn try_resize(&self, bytes: u64) -> Run {
        run("mount", &["-o", &format!("remount,size={bytes}"), self.0.to_str().unwrap()]).await
    }

    /// Takes up room, until writes may use only `bytes` more.
    fn leave(&self, bytes: u64) {
        self.leave_free(RESERVE + bytes);
    }

    pub fn leave_free(&self, bytes: u64) {
        let stats = rustix::fs::statvfs(&self.0).unwrap();
        let spare = (stats.f_bavail * stats.f_frsize).saturating_sub(bytes);
        self.ballast().write_all(&vec![1; spare as usize]).unwrap();
    }

    /// Leaves no room at all, though the process may be writing too.
    pub fn take_all_room(&self) {
        let full = std::io::copy(&mut std::io::repeat(1), &mut self.ballast()).unwrap_err();
        assert_eq!(full.kind(), std::io::ErrorKind::StorageFull);
    }

    pub fn make_room(&self) {
        std::fs::remove_file(self.0.join("ballast")).unwrap();
    }

    fn ballast(&self) -> File {
        File::options().create(true).append(true).open(self.0.join("ballast")).unwrap()
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        std::process::Command::new("umount").arg("--lazy").arg(&self.0).status().ok();
    }
}

/// Three members with member 1 as the primary, and `process` on a small disk.
async fn start(setup: Setup, process: Process) -> Option<(Cluster, SmallDisk)> {
    if !SmallDisk::may_mount().await {
        return None;
    }
    // The lease is long enough that a busy machine does not move the primary to another disk.
    let cluster = setup.set("lease=4s").create();
    let disk = SmallDisk::mount(cluster.data(process), DISK_BYTES).await;
    if let Process::Log(member) = process {
        cluster.folder.found(Path::new(BINARY), member).unwrap();
    }
    cluster.synod("up").await.ok();
    cluster
        .write("CREATE TABLE probe (id INT PRIMARY KEY, count INT); INSERT INTO probe VALUES (1, 0)")
        .await;
    cluster.wait_until_settled().await;
    cluster.synod("switchover --to 1").await.ok();
    cluster.wait_until_settled().await;
    Some((cluster, disk))
}

/// Leaves little room, and starts payments once the primary knows. Room that vanishes all at once
/// under load is absorbed by the reserve, and leaves no time in which to see writes slowed.
async fn pay_into_little_room(cluster: &Cluster, disk: &SmallDisk) -> Payments {
    disk.leave(HEADROOM);
    let headroom = async || cluster.metric(store(1), "synod_store_write_headroom_bytes").await;
    wait_until("the primary to notice", async || headroom().await <= HEADROOM as f64).await;
    cluster.pay_with(4, MEMO_BYTES).await
}

/// Waits until writes are refused because `process` has no room, and checks that the rest works.
async fn expect_slowing_and_then_refusal(cluster: &Cluster, process: Process) {
    let mut session = cluster.connect(1).await;
    let refusal = eventually("a refusal", async || {
        assert!(cluster.pid(process).is_some(), "{process} has stopped");
        let refusal = session.query("UPDATE probe SET count = count + 1 WHERE id = 1").await.err()?;
        (cluster.metric(store(1), "synod_store_write_headroom_bytes").await == 0.0).then_some(refusal)
    })
    .await;
    session.query("ROLLBACK; DROP TABLE probe").await.expect("a drop is never refused");
    assert!(refusal.code() == Some(1040) && refusal.to_string().contains("disk is full"), "{refusal}");
    assert!(cluster.metric(store(1), "synod_store_throttled_seconds_total").await > 0.0);

    let total = session.scalar("SELECT SUM(balance) FROM accounts").await.unwrap();
    assert_eq!(total.to_string(), "0");
    let status = cluster.status().await;
    assert_eq!((status.primary, status.health), (Some(MemberId::new(1)), Health::Unavailable));
    assert!(status.advice[0].starts_with("No writes: a disk"), "{status:#?}");
    let blame = format!("{process} has only").replacen("member", "Member", 1);
    assert!(status.advice.iter().any(|line| line.starts_with(&blame)), "{status:#?}");
}

async fn fill_and_make_room(process: Process, dead: &[Process]) {
    let Some((cluster, disk)) = start(Cluster::of(3), process).await else { return };
    dead.iter().for_each(|&process| cluster.kill(process));
    let payments = pay_into_little_room(&cluster, &disk).await;
    expect_slowing_and_then_refusal(&cluster, process).await;

    disk.make_room();
    payments.wait_for_more(100).await;
    let ledger = payments.finish().await;
    assert!(ledger.unknown.is_empty(), "{:?} were left in doubt", ledger.unknown);
    cluster.synod("up").await.ok();
    ledger.check(&cluster).await;
}

#[tokio::test]
async fn the_leaders_disk_slows_writes_and_then_refuses_them_until_it_has_room() {
    fill_and_make_room(log(1), &[store(2), store(3)]).await;
}

#[tokio::test]
async fn the_primary_stores_disk_does_the_same() {
    fill_and_make_room(store(1), &[store(2), store(3)]).await;
}

#[tokio::test]
async fn so_does_the_disk_of_a_follower_that_the_majority_needs() {
    fill_and_make_room(log(2), &[log(3), store(3)]).await;
}

#[tokio::test]
async fn a_primary_that_has_no_room_hands_over_to_a_member_that_has() {
    for (process, is_sudden) in [(log(1), true), (store(1), true), (log(1), false), (store(1), false)] {
        let Some((cluster, disk)) = start(Cluster::of(3), process).await else { return };
        let payments = if is_sudden {
            let payments = cluster.pay().await;
            disk.leave(0);
            payments
        } else {
            pay_into_little_room(&cluster, &disk).await
        };
        cluster.primary_other_than(1).await;
        payments.wait_for_more(100).await;
        assert!(cluster.pid(process).is_some(), "{process} has stopped");

        disk.make_room();
        let ledger = payments.finish().await;
        ledger.check(&cluster).await;
        // As in any switchover, idle sessions are closed, but no payment commits without an answer.
        let stored = cluster.write("SELECT COUNT(*) FROM synod.payments").await.text();
        assert_eq!(stored, [[ledger.acknowledged.len().to_string()]]);
    }
}

#[tokio::test]
async fn a_follower_that_is_not_needed_waits_for_room_and_slows_nobody() {
    let Some((cluster, disk)) = start(Cluster::of(3), log(2)).await else { return };
    let payments = cluster.pay_with(4, 4 * MEMO_BYTES).await;
    disk.leave(HEADROOM);
    payments.wait_for_more(2 * RESERVE as usize / (4 * MEMO_BYTES)).await;
    assert!(cluster.pid(log(2)).is_some(), "it ran out of room, and stopped");
    assert_eq!(cluster.metric(store(1), "synod_store_throttled_seconds_total").await, 0.0);
    let advice = cluster.status().await.advice.join("\n");
    assert!(advice.contains("Member 2's log node has only") && !advice.contains("no help"), "{advice}");

    disk.make_room();
    payments.finish().await.check(&cluster).await;
}

/// Its log node may share the disk, and must not be left with nothing.
#[tokio::test]
async fn a_replica_waits_for_room_before_it_has_used_up_the_reserve() {
    let Some((cluster, disk)) = start(Cluster::of(3).set("store.flush_interval=200ms"), store(2)).await
    else {
        return;
    };
    disk.leave_free(RESERVE / 2 - MIB / 4);
    let payments = cluster.pay_with(4, 4 * MEMO_BYTES).await;
    payments.wait_for_more(2 * RESERVE as usize / (4 * MEMO_BYTES)).await;
    assert!(cluster.pid(store(2)).is_some(), "it ran out of room, and stopped");
    cluster.wait_for_output(store(2), "waiting for room").await;
    assert!(!cluster.output(store(2)).contains("the disk is full"), "it used up the reserve first");

    disk.make_room();
    payments.finish().await.check(&cluster).await;
}

/// The rows that it is to replace stay until it has arrived, so a disk that was large enough may not be.
#[tokio::test]
async fn a_checkpoint_that_does_not_fit_is_not_fetched_until_it_does() {
    let Some((cluster, disk)) = start(Cluster::of(3).trimming(), store(2)).await else { return };
    cluster.kill(store(2));
    let position = cluster.client(2).status().await.unwrap().chosen;
    let payments = cluster.pay_with(4, 8 * MEMO_BYTES).await;
    cluster.wait_until_trimmed(position).await;
    let ledger = payments.finish().await;

    disk.leave_free(RESERVE / 2 + MIB);
    cluster.restart(store(2)).await;
    wait_until("it to wait for room", async || {
        assert!(cluster.pid(store(2)).is_some(), "it ran out of room, and stopped");
        cluster.output(store(2)).contains("waiting for room")
    })
    .await;
    assert!(bytes_in(&cluster.data(store(2)).join("incoming")) < MIB);
    let advice = cluster.status().await.advice.join("\n");
    assert!(advice.contains("no room for a checkpoint"), "{advice}");

    disk.make_room();
    ledger.check(&cluster).await;
}

/// The log is trimmed only up to what a majority of the stores have flushed.
#[tokio::test]
async fn a_log_that_cannot_be_trimmed_stops_growing_and_writes_resume_once_the_stores_are_back() {
    let Some((cluster, disk)) = start(Cluster::of(3).trimming(), log(1)).await else { return };
    [2, 3].into_iter().for_each(|member| cluster.kill(store(member)));
    let payments = pay_into_little_room(&cluster, &disk).await;
    expect_slowing_and_then_refusal(&cluster, log(1)).await;
    assert!(cluster.status().await.advice.iter().any(|line| line.contains("cannot be trimmed")));

    cluster.restart(store(2)).await;
    payments.wait_for_more(100).await;
    cluster.restart(store(3)).await;
    payments.finish().await.check(&cluster).await;
}

/// Waits until status asks for room on member 2's store, which must keep running.
async fn expect_advice_to_make_room(cluster: &Cluster) {
    let advice = eventually("status to ask for room", async || {
        assert!(cluster.pid(store(2)).is_some(), "it ran out of room, and stopped");
        let advice = cluster.status().await.advice.join("\n");
        advice.contains("Member 2's store has only").then_some(advice)
    });
    let advice = advice.await;
    assert!(!advice.contains("no help"), "{advice}");
}

/// Gives member 2's store more rows than it could flush or compact with `free` bytes.
async fn outgrow(setup: Setup, free: u64, rows: u64) {
    let Some((cluster, disk)) = start(setup, store(2)).await else { return };
    disk.leave_free(free);
    let payments = cluster.pay_with(4, LARGE_MEMO_BYTES).await;
    payments.wait_for_more(rows as usize / LARGE_MEMO_BYTES).await;
    let ledger = payments.finish().await;
    expect_advice_to_make_room(&cluster).await;
    cluster.wait_for_output(store(2), "waiting for room").await;
    // RocksDB outlives a compaction that fills the disk, but a log node on the same disk would not.
    let complaints = std::fs::read_to_string(disk.0.join("engine/LOG")).unwrap() + &cluster.output(store(2));
    assert!(!complaints.contains("No space left"), "it let its disk fill up: {complaints}");

    disk.make_room();
    ledger.check(&cluster).await;
}

#[tokio::test]
async fn a_replica_keeps_room_for_its_next_flush() {
    // Its write buffer is then larger than what is free.
    outgrow(Cluster::of(3).set("store.memory=256MiB"), 10 * MIB, 18 * MIB).await;
}

#[tokio::test]
async fn a_replica_keeps_room_for_its_next_compaction() {
    // Four flushes fit, but not the copy that compacting them makes.
    outgrow(Cluster::of(3), 24 * MIB, 20 * MIB).await;
}

#[tokio::test]
async fn rows_that_are_only_in_memory_count_against_a_primarys_disk() {
    // Nothing is flushed, and the binlog stays small, so the disk itself never looks any fuller.
    let setup = Cluster::of(3).set("store.flush_interval=1h").set("log.segment_size=64KiB");
    let Some((cluster, disk)) = start(setup.set("store.memory=1GiB"), store(1)).await else { return };
    [2, 3].into_iter().for_each(|member| cluster.kill(store(member)));
    let payments = pay_into_little_room(&cluster, &disk).await;
    expect_slowing_and_then_refusal(&cluster, store(1)).await;

    disk.make_room();
    payments.wait_for_more(100).await;
    payments.finish().await.check_member(&cluster, 1).await;
}

#[tokio::test]
async fn a_store_whose_room_is_taken_before_a_flush_waits_and_then_goes_on_by_itself() {
    let Some((cluster, disk)) = start(Cluster::of(3).set("store.flush_interval=200ms"), store(2)).await
    else {
        return;
    };
    let (pid, payments) = (cluster.pid(store(2)), cluster.pay().await);
    wait_until("a flush to fail", async || {
        disk.take_all_room();
        cluster.output(store(2)).contains("No space left")
    })
    .await;
    payments.wait_for_more(100).await;
    expect_advice_to_make_room(&cluster).await;

    disk.make_room();
    payments.finish().await.check(&cluster).await;
    assert_eq!(cluster.pid(store(2)), pid);
    assert_eq!(cluster.metric(store(2), "synod_store_damage_total").await, 0.0);
}

/// Member 1 is the primary, with its log and its store on one small disk, and member 3 is dead.
async fn start_with_a_dead_replica(engine: Engine) -> Option<(Cluster, SmallDisk)> {
    if !SmallDisk::may_mount().await {
        return None;
    }
    let setup = engine.cluster(3).set("lease=4s").set("store.flush_interval=200ms");
    let setup = setup.set("log.segment_size=1MiB").set("log.retention_minimum=1MiB");
    let reserve = |section| format!("{section}.disk_reserve={RESERVE}B");
    let cluster = setup.set(&reserve("log")).set(&reserve("store")).create();
    let first = MemberId::new(1);
    let disk = SmallDisk::mount(cluster.folder.member_folder(first).join("disk"), 1024 * MIB).await;
    cluster.edit(1, |config| {
        config.log.dir = "disk/log".into();
        config.store.dir = "disk/store".into();
    });
    cluster.folder.found(Path::new(BINARY), first).unwrap();
    cluster.synod("up").await.ok();
    cluster.write("CREATE TABLE IF NOT EXISTS memos (id INT PRIMARY KEY, memo MEDIUMTEXT)").await;
    cluster.wait_until_settled().await;
    cluster.synod("switchover --to 1").await.ok();
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    Some((cluster, disk))
}

/// Writes a MiB that does not compress into the row `id`.
async fn write_memo(cluster: &Cluster, id: u64) {
    let memo = Alphanumeric.sample_string(&mut rand::rng(), MIB as usize);
    cluster
        .write(&format!(
            "BEGIN; DELETE FROM memos WHERE id = {id}; INSERT INTO memos VALUES ({id}, '{memo}'); COMMIT"
        ))
        .await;
}

for_each_engine!(log_that_is_kept_for_a_dead_replica_yields_to_writes);
async fn log_that_is_kept_for_a_dead_replica_yields_to_writes(engine: Engine) {
    let Some((cluster, disk)) = start_with_a_dead_replica(engine).await else { return };
    while bytes_in(&cluster.data(log(1))) < 64 * MIB {
        write_memo(&cluster, 0).await;
    }
    // Half of the room would be over 32 MiB of log, and would leave writes about 1 MiB a second.
    disk.leave(8 * MIB);
    wait_until("the log to yield", async || {
        write_memo(&cluster, 0).await;
        bytes_in(&cluster.data(log(1))) < 16 * MIB
    })
    .await;

    disk.make_room();
    cluster.restart_member(3).await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

/// MariaDB changes its files in place, so it keeps no room for a compaction.
#[tokio::test]
async fn log_that_is_kept_for_a_dead_replica_leaves_room_for_the_row_stores_compaction() {
    let Some((cluster, disk)) = start_with_a_dead_replica(Engine::ROW_STORE).await else { return };
    for id in 0..48 {
        write_memo(&cluster, id).await;
    }
    // By then the log leaves no room for writes any more, so only the store can make it yield.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let kept = bytes_in(&cluster.data(log(1)));
    assert!(kept >= 48 * MIB, "a burst on a roomy disk has left only {kept} bytes of log");
    wait_until("the log to yield", async || {
        // Flushes and compactions change what the store takes and needs, so the disk follows those. It always leaves
        // the store short of most of what the log holds.
        let pending = cluster.metric(store(1), "synod_store_disk_pending_bytes").await as u64;
        disk.try_resize(RESERVE + bytes_in(&cluster.data(store(1))) + pending + kept / 8).await;
        bytes_in(&cluster.data(log(1))) < kept / 4
    })
    .await;
    write_memo(&cluster, 0).await;
}
