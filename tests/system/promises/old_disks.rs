//! Restarts, reboots, and disks that go back in time with nothing on them to show it.

use std::fs;
use std::path::{Path, PathBuf};

use synod_types::MemberId;

use crate::promises::filling_disks::SmallDisk;
use crate::support::*;

/// Kills a member, and starts it again after `meanwhile`.
async fn while_stopped(cluster: &Cluster, member: u8, meanwhile: impl AsyncFnOnce()) {
    cluster.kill_member(member);
    meanwhile().await;
    cluster.restart_member(member).await;
}

async fn shell(line: String) {
    run("sh", &["-ec", &line]).await.ok();
}

/// A file system in an image, mounted through a loop device.
struct Image {
    file: PathBuf,
    mounted_on: PathBuf,
}

impl Image {
    /// `None` where the tests may not mount anything.
    async fn mount_on(folder: &Path) -> Option<Self> {
        let image = Self { file: folder.with_extension("image"), mounted_on: folder.into() };
        let (file, folder) = (image.file.display(), folder.display());
        let line = format!("mkdir {folder}; mkfs.ext4 -q {file} 64M; mount -o loop {file} {folder}");
        (run("sh", &["-ec", &line]).await.code == Some(0)).then_some(image)
    }

    async fn copy(&self, from: &str, to: &str) {
        let [from, to] = [from, to].map(|extension| self.file.with_extension(extension));
        let [from, to, file, folder] = [&from, &to, &self.file, &self.mounted_on].map(|path| path.display());
        shell(format!("umount {folder}; cp {from} {to}; mount -o loop {file} {folder}")).await;
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        std::process::Command::new("umount").arg("--lazy").arg(&self.mounted_on).output().ok();
    }
}

/// A commit is held by members 1 and 2 only. Member 1 is down, and member 2 returns without it.
/// Returns what `synod status` advises meanwhile.
async fn roll_back(cluster: &Cluster, back_up: impl AsyncFnOnce(), restore: impl AsyncFnOnce()) -> String {
    // Member 3 goes first, so that it never sees member 2 any further on than the backup.
    cluster.kill_member(3);
    while_stopped(cluster, 2, back_up).await;
    cluster.write("CREATE TABLE IF NOT EXISTS precious (id INT PRIMARY KEY)").await;
    cluster.kill_member(1);
    let restore = async || {
        restore().await;
        fs::remove_dir_all(cluster.data(store(2))).unwrap();
    };
    while_stopped(cluster, 2, restore).await;
    cluster.restart_member(3).await;

    tokio::time::sleep(4 * cluster.config(2).lease).await;
    let report = cluster.status().await;
    let serves = report.members.iter().any(|member| matches!(member.role, Role::Primary | Role::Replica));
    assert!(!serves, "the cluster went on without a commit: {report:#?}");

    cluster.restart_member(1).await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        cluster.connect(member).await.query("SELECT id FROM precious").await.unwrap();
    }
    let advice = report.advice.join("\n");
    assert!(!advice.contains("needs no help") && !advice.contains("by itself"), "{advice}");
    advice
}

#[tokio::test]
async fn a_disk_rolled_back_block_by_block_costs_no_commit() {
    // Another test that takes mounts of its own would get a copy of this one, and keep it alive through each `umount`.
    if !SmallDisk::may_mount().await {
        return;
    }
    for reboots in [true, false] {
        let cluster = Cluster::start().await;
        let disk = cluster.data(log(2)).with_file_name("disk");
        let Some(image) = Image::mount_on(&disk).await else {
            return skip("it needs root and a loop device");
        };
        // Member 2 starts afresh on the image, and earns its vote there.
        while_stopped(&cluster, 2, async || cluster.edit(2, |config| config.log.dir = disk.join("log")))
            .await;
        cluster.wait_until_settled().await;

        let restore = async || {
            image.copy("snapshot", "image").await;
            if reboots {
                cluster.clear_memory(2);
            }
        };
        let advice = roll_back(&cluster, async || image.copy("image", "snapshot").await, restore).await;
        assert_eq!(advice.contains("casts no vote until it has heard from member 1"), reboots, "{advice}");
        assert_eq!(cluster.output(log(2)).contains("older than when this machine last wrote"), !reboots);
    }
}

for_each_engine!(files_restored_in_place_before_a_reboot_cost_no_commit);
/// This leaves every inode as it was, as `rsync --inplace` and `dd` do, and needs no root.
async fn files_restored_in_place_before_a_reboot_cost_no_commit(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let folder = cluster.data(log(2)).display().to_string();
    let restore = async || {
        shell(format!("cp -a {folder}.old/* {folder}")).await;
        cluster.clear_memory(2);
    };
    let advice =
        roll_back(&cluster, async || shell(format!("cp -a {folder} {folder}.old")).await, restore).await;
    assert!(advice.contains("casts no vote until it has heard from member 1"), "{advice}");
}

for_each_engine!(with_a_member_down_the_others_may_restart_but_a_power_cut_waits_for_it);
async fn with_a_member_down_the_others_may_restart_but_a_power_cut_waits_for_it(engine: Engine) {
    let cluster = engine.cluster(3).start().await;
    let payments = cluster.pay().await;
    cluster.kill_member(3);
    for member in [1, 2] {
        cluster.restart_member(member).await;
        payments.wait_for_more(100).await;
    }

    for member in cluster.members() {
        cluster.kill_member(member);
        cluster.clear_memory(member);
    }
    cluster.restart_member(1).await;
    cluster.restart_member(2).await;
    let awaits_3 = |report: &ClusterReport| {
        report.members[..2].iter().all(|member| member.awaited == Some(vec![MemberId::new(3)]))
    };
    let advice = cluster.wait_for("both to wait for member 3", awaits_3).await.advice.join("\n");
    assert!(advice.contains("synod member vouch") && !advice.contains("needs no help"), "{advice}");
    assert_eq!(cluster.metric(log(1), "synod_log_surveying").await, 1.0);

    cluster.restart_member(3).await;
    payments.wait_for_more(100).await;
    payments.finish().await.check(&cluster).await;
}

for_each_engine!(five_members_that_return_from_a_power_cut_at_different_times_go_on_unaided);
/// Member 4 answers before member 5 is back, and so must answer again.
async fn five_members_that_return_from_a_power_cut_at_different_times_go_on_unaided(engine: Engine) {
    let cluster = engine.cluster(5).start().await;
    let payments = cluster.pay().await;
    payments.wait_for_more(100).await;
    for member in cluster.members() {
        cluster.kill_member(member);
        cluster.clear_memory(member);
    }
    let awaits = |awaited: u8| {
        move |report: &ClusterReport| {
            report.members[..3].iter().all(|member| member.awaited == Some(vec![MemberId::new(awaited)]))
        }
    };
    for member in [4, 2, 1, 3] {
        cluster.restart_member(member).await;
    }
    cluster.wait_for("all to wait for member 5", awaits(5)).await;

    cluster.kill_member(4);
    cluster.clear_memory(4);
    cluster.restart_member(5).await;
    let advice = cluster.wait_for("all to wait for member 4", awaits(4)).await.advice.join("\n");
    assert!(advice.contains("heard from member 4") && advice.contains("synod member vouch"), "{advice}");

    cluster.restart_member(4).await;
    payments.wait_for_more(100).await;
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_chown_takes_no_votes_but_copying_every_folder_does_and_status_says_what_to_do() {
    let cluster = Cluster::start().await;
    let restart_all_after = async |line: &str| {
        cluster.members().into_iter().for_each(|member| cluster.kill_member(member));
        for member in cluster.members() {
            shell(format!("cd {}/..; {line}", cluster.data(log(member)).display())).await;
            cluster.clear_memory(member);
            cluster.restart_member(member).await;
        }
    };
    restart_all_after("chown -R $(id -u) .; chmod -R u+r .; touch log/*").await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;

    restart_all_after("mv log original; cp -a original log").await;
    let advice = cluster.status().await.advice.join("\n");
    assert!(advice.contains("Put the original folders back") && !advice.contains("by itself"), "{advice}");

    restart_all_after("rm -r log; mv original log").await;
    cluster.write("CREATE TABLE IF NOT EXISTS u (id INT PRIMARY KEY)").await;
    cluster.wait_until_settled().await;
}
