//! A replica loses power at one step of a schema change after another.

use synod_cluster::disk::Disk;
use synod_cluster::{Knob, Process, Shim};

use crate::mariadb::mariadb;
use crate::mariadb::schema::outcomes::Disks;
use crate::promises::filling_disks::SmallDisk;
use crate::support::{Cluster, store, wait_until};

const VICTIM: u8 = 3;
const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, memo TEXT)";
const CHILD: &str = "CREATE TABLE u (id INT PRIMARY KEY);
    CREATE TABLE t (id INT PRIMARY KEY, u INT, CONSTRAINT parent FOREIGN KEY (u) REFERENCES u (id))";

struct Scene {
    disks: Disks,
    cluster: Cluster,
    shim: Shim,
}

impl Scene {
    async fn start() -> Self {
        let cluster = mariadb(3).create();
        let disks = Disks(vec![Disk(cluster.data(store(VICTIM)))]);
        disks.0[0].format().unwrap();
        let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
        let scene = Self { disks, cluster, shim };
        let others = scene.cluster.folder.processes().into_iter().filter(|process| *process != store(VICTIM));
        others.for_each(|process| scene.cluster.spawn(process));
        scene.cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
        scene.start_victim().await;
        scene
    }

    async fn start_victim(&self) {
        let preload = |command: &mut _| self.shim.preload(Process::Store(VICTIM), command).unwrap();
        self.cluster.spawn_with(store(VICTIM), preload);
        self.cluster.wait_until_settled().await;
    }

    /// Runs `change` again and again on a new `table`, and cuts the power `stride` disk operations later each time.
    /// The replica must never say `alarm`.
    async fn sweep(&self, table: &str, change: &str, stride: usize, alarm: &str) {
        let cluster = &self.cluster;
        for operations in (1..).step_by(stride) {
            eprintln!("{change}: cutting the power after {operations} operations");
            cluster
                .write(&format!("DROP TABLE IF EXISTS t, u; {table}; INSERT t (id) VALUES (1), (2)"))
                .await;
            cluster.wait_until_settled().await;
            let has_finished = self.kill_victim_during(change, operations).await;
            self.disks.0[0].cut_power().unwrap();
            self.disks.0[0].remount(|_| Ok(())).unwrap();
            self.start_victim().await;
            let output = cluster.output(store(VICTIM));
            assert_eq!(
                output.lines().find(|line| line.contains(alarm) || line.contains("cannot apply")),
                None
            );
            cluster.synod("verify").await.ok();
            if has_finished {
                return;
            }
        }
    }

    /// Says whether the change needed fewer operations than that.
    async fn kill_victim_during(&self, change: &str, operations: i32) -> bool {
        let cluster = &self.cluster;
        let is_dead = || cluster.pid(store(VICTIM)).is_none();
        self.shim.set(Process::Store(VICTIM), Knob::OperationsLeft, operations).unwrap();
        cluster.write(change).await;
        wait_until("the replica to die or to finish", async || {
            let members = cluster.status().await.members;
            is_dead() || members.iter().all(|member| member.applied == members[0].chosen)
        })
        .await;
        let has_finished = !is_dead();
        cluster.kill(store(VICTIM));
        self.shim.set(Process::Store(VICTIM), Knob::OperationsLeft, 0).unwrap();
        has_finished
    }
}

async fn assert_no_cut_costs_rows(change: &str, stride: usize) {
    if !SmallDisk::may_mount().await {
        return;
    }
    Scene::start().await.sweep(TABLE, change, stride, "rebuilding them").await;
}

/// The server has InnoDB drop the table before its own record of that is synced.
#[tokio::test]
async fn a_power_cut_inside_a_drop_costs_no_rows() {
    assert_no_cut_costs_rows("DROP TABLE t", 2).await;
}

/// The old table's file is renamed, and the copy's takes its name.
#[tokio::test]
async fn a_power_cut_inside_the_copy_of_a_table_costs_no_rows() {
    assert_no_cut_costs_rows("ALTER TABLE t ADD v INT, ALGORITHM = COPY", 3).await;
}

/// The replica has no marker until the swap.
#[tokio::test]
async fn a_power_cut_inside_a_build_costs_no_rows() {
    let changes =
        "SET max_statement_time = 3600; ALTER TABLE t ADD INDEX (memo(9)); ALTER TABLE t ADD v INT, FORCE;
        ALTER TABLE t ADD w INT, ALGORITHM = COPY";
    assert_no_cut_costs_rows(changes, 23).await;
}

/// No definition changes, so only the marker can say whether it has run.
#[tokio::test]
async fn a_power_cut_inside_a_truncation_costs_no_rows() {
    assert_no_cut_costs_rows("TRUNCATE t", 1).await;
}

/// Nothing in the statement says that the table has partitions, and the server's recovery leaves those half renamed.
#[tokio::test]
async fn a_power_cut_inside_a_change_of_a_partitioned_table_never_leaves_half_of_it() {
    let table = format!("{TABLE} PARTITION BY HASH (id) PARTITIONS 2");
    assert_no_cut_leaves_half(&table, "RENAME TABLE t TO u", 4).await;
}

/// InnoDB has no part in it, and so no reason of its own to flush the commits before it.
#[tokio::test]
async fn a_power_cut_inside_a_change_of_a_comment_costs_no_rows() {
    assert_no_cut_costs_rows("INSERT t (id) VALUES (3); ALTER TABLE t COMMENT 'new'", 3).await;
}

/// The server's recovery undoes it, and leaves other bytes in the view's file than were there before.
#[tokio::test]
async fn a_power_cut_inside_the_renaming_of_a_view_costs_no_rows() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let view = format!("{TABLE}; DROP VIEW IF EXISTS v, w; CREATE VIEW v AS SELECT 1");
    Scene::start().await.sweep(&view, "RENAME TABLE v TO w", 3, "rebuilding them").await;
}

async fn assert_no_cut_leaves_half(table: &str, change: &str, stride: usize) {
    if SmallDisk::may_mount().await {
        Scene::start().await.sweep(table, change, stride, "diverged").await;
    }
}

/// InnoDB commits it, but the server's recovery cannot tell, and keeps the old definition.
#[tokio::test]
async fn a_power_cut_inside_the_drop_of_a_foreign_key_never_leaves_half_of_it() {
    assert_no_cut_leaves_half(CHILD, "ALTER TABLE t DROP FOREIGN KEY parent", 2).await;
}

/// The server's recovery finishes the copy, and lets the foreign key go with the old table.
#[tokio::test]
async fn a_power_cut_inside_the_copy_of_a_table_never_loses_its_foreign_key() {
    assert_no_cut_leaves_half(CHILD, "ALTER TABLE t ADD v INT, ALGORITHM = COPY", 3).await;
}

/// The server runs this as an `ALTER TABLE`.
#[tokio::test]
async fn a_power_cut_inside_the_copy_for_an_index_never_loses_a_foreign_key() {
    assert_no_cut_leaves_half(CHILD, "CREATE INDEX i ON t (id, u) ALGORITHM = COPY", 3).await;
}

/// The server's recovery fails to drop the old table, and then takes the copy's definition all the same.
#[tokio::test]
async fn a_power_cut_inside_the_copy_of_a_parent_never_leaves_half_of_it() {
    assert_no_cut_leaves_half(CHILD, "ALTER TABLE u ADD v INT, ALGORITHM = COPY", 3).await;
}

/// The server's recovery puts back a copy of the view's file, which it had not synced.
#[tokio::test]
async fn a_power_cut_inside_the_replacing_of_a_view_is_not_reported_as_damage() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let view = format!("{TABLE}; CREATE OR REPLACE VIEW v AS SELECT 1");
    Scene::start().await.sweep(&view, "CREATE OR REPLACE VIEW v AS SELECT 2", 3, "has lost its end").await;
}
