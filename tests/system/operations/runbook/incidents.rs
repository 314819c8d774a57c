//! The procedures for a cluster that runs, but badly: filling disks, misbehaving clients and slow commits.

use super::*;
use crate::promises::filling_disks::SmallDisk;

const FILLING: &str = "A filling disk";
const MIB: u64 = 1 << 20;
/// The size to which a disk is shrunk once the log has been trimmed, and the reserve that it then has.
const DISK_BYTES: u64 = 128 * MIB;
const RESERVE: u64 = DISK_BYTES / 8;

impl Scene {
    /// Member 1 is the primary, and has its log and its store together on a small disk.
    async fn with_a_small_disk(members: u8) -> Option<(Self, SmallDisk)> {
        if !SmallDisk::may_mount().await {
            return None;
        }
        let mut disk = None;
        let mount = async |site: &Site, machine| {
            if machine == Member(1) {
                disk = Some(SmallDisk::mount(site.path(machine, "/var/lib/synod"), 1 << 40).await);
            }
        };
        let (scene, disk) = (Self::prepared(members, mount).await, disk.unwrap());
        scene.site.cluster.synod("switchover --to 1").await.ok();
        disk.resize(DISK_BYTES).await;
        Some((scene, disk))
    }

    /// Waits until `synod status` says all of these.
    async fn expect_status(&self, phrases: &[&str]) {
        let status = Section::named("Slow commits").inline("synod status");
        wait_until(&format!("status to say {phrases:?}"), async || {
            let said = self.site.attempt(Operator, &status[0]).await.stdout;
            phrases.iter().all(|phrase| said.contains(phrase))
        })
        .await;
    }
}

#[tokio::test]
async fn moving_writes_off_a_filling_disk_and_letting_the_logs_be_trimmed() {
    let Some((scene, disk)) = Scene::with_a_small_disk(5).await else { return };
    let (site, section) = (&scene.site, Section::named(FILLING));
    // With 32 MiB left, the primary takes about a MiB a second.
    disk.leave_free(RESERVE + 32 * MIB);
    let text = "x".repeat(MIB as usize / 8);
    let write_too_fast = async {
        for id in 0..u32::MAX {
            let sql =
                format!("BEGIN; DELETE FROM scratch; INSERT INTO scratch VALUES ({id}, '{text}'); COMMIT");
            site.cluster.write(&sql).await;
        }
    };
    tokio::select! {
        () = scene.expect_status(&["Writes are slowed", "Member 1's store has only"]) => {}
        () = write_too_fast => unreachable!(),
    }
    site.follow(Operator, &section.inline("synod switchover")).await;
    site.cluster.primary_other_than(1).await;
    disk.make_room();

    let (start, replicas) = (section.inline("systemctl start"), &scene.in_restart_order().await[..2]);
    replicas.iter().for_each(|&member| site.cluster.kill(store(member)));
    scene.expect_status(&["the logs cannot be trimmed"]).await;
    for &member in replicas {
        site.follow(Member(member), &start).await;
    }
    scene.finish(&[1, 2, 3, 4]).await;
}

#[tokio::test]
async fn making_room_on_a_full_disk_that_the_majority_needs() {
    let Some((scene, disk)) = Scene::with_a_small_disk(3).await else { return };
    let (site, full) = (&scene.site, ["No writes: a disk is full", "Member 1's log node has only"]);
    site.cluster
        .write("CREATE TABLE counter (id INT PRIMARY KEY, count INT); INSERT INTO counter VALUES (1, 0)")
        .await;
    // A log that is short of room is trimmed further, so whatever that frees is taken too.
    let keep_full = async {
        loop {
            disk.leave_free(RESERVE * 3 / 4);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    // The primary may hand over by itself in a moment when the log has room, which closes its sessions.
    let expect_only_reads = async || {
        scene.expect_status(&full).await;
        eventually("a write to be refused, and a read answered", async || {
            let mut session = site.cluster.connect_primary().await;
            let refusal = session.query("UPDATE counter SET count = count + 1").await.err()?;
            let read = session.query("ROLLBACK; SELECT COUNT(*) FROM payments").await.ok();
            read.filter(|_| refusal.code() == Some(1040))
        })
        .await;
    };
    let find_no_way_round = async {
        expect_only_reads().await;
        // As the runbook warns, another primary needs the same disk.
        site.follow(Operator, &Section::named(FILLING).inline("synod switchover")).await;
        expect_only_reads().await;
    };
    tokio::select! {
        () = keep_full => {}
        () = find_no_way_round => {}
    }
    disk.resize(2 * DISK_BYTES).await;
    scene.finish(&[1, 2]).await;
}

#[tokio::test]
async fn ending_a_session_that_holds_up_payments() {
    let (scene, [list, kill]) = (Scene::of(3).await, Section::named("A client that misbehaves").blocks());
    let mut culprit = scene.site.cluster.connect_primary().await;
    culprit.query("BEGIN; SELECT * FROM accounts FOR UPDATE").await.unwrap();

    let sessions = scene.site.follow(Operator, &list).await;
    let mut idle = sessions.lines().filter(|line| line.contains("idle in transaction"));
    let (Some(line), None) = (idle.next(), idle.next()) else { panic!("{sessions}") };
    let id = line.split('\t').next().unwrap();
    scene.site.follow(Operator, &[kill[0].replace("KILL ID", &format!("KILL {id}"))]).await;
    assert!(culprit.query("COMMIT").await.is_err());
    let primary = scene.site.cluster.primary().await;
    scene.site.cluster.wait_for_output(store(primary), &format!("session {id} ")).await;
    scene.finish(&[1, 2]).await;
}

#[tokio::test]
async fn finding_out_why_commits_are_slow() {
    let (scene, [commands]) = (Scene::of(3).await, Section::named("Slow commits").blocks());
    let cluster = &scene.site.cluster;
    // The sum and the count of a member's fsyncs, and how often it has paced itself.
    let read = async |member: u8| -> [f64; 3] {
        let config = cluster.config(member);
        let [log, store] = [config.log.metrics, config.store.metrics].map(|it| it.unwrap().to_string());
        let adapt = |command: &String| command.replace("db1:4431", &log).replace("db1:4441", &store);
        let printed = scene.site.follow(Operator, &Vec::from_iter(commands.iter().map(adapt))).await;
        let value = |name| printed.lines().find(|line| line.contains(name))?.rsplit(' ').next()?.parse().ok();
        ["_sum", "_count", "_paced"].map(|name| value(name).unwrap_or_else(|| panic!("{name}: {printed}")))
    };
    scene.expect_status(&["No vote to spare"]).await;
    let [replica, primary] = scene.in_restart_order().await[..] else { unreachable!() };
    let before = [read(replica).await, read(primary).await];

    // A replica on slower hardware: it runs only now and then.
    wait_until("the primary to pace itself", async || {
        cluster.freeze(store(replica));
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.wake(store(replica));
        read(primary).await[2] > before[1][2]
    })
    .await;
    for (member, [sum, count, _]) in [replica, primary].into_iter().zip(before) {
        let now = read(member).await;
        assert!(now[0] > sum && now[1] > count, "member {member} shows no fsyncs");
    }
    scene.finish(&[1, 2]).await;
}
