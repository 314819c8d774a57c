//! A store that cannot go on, or is told not to, ends.

use super::{behind_the_logs_back, mariadb};
use crate::filling_disks::SmallDisk;
use crate::support::{DATABASE, store, wait_until};

/// The store waits for half a lease period before it starts over, and the signal comes meanwhile.
#[tokio::test]
async fn a_store_that_is_stopped_just_after_a_record_has_failed_ends() {
    let cluster =
        mariadb(3).options(&["--lease", "4s"]).not_comparing().expecting_differences().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t VALUES (1, 0)").await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.connect(replica).await.query("SELECT * FROM t").await.unwrap();
    behind_the_logs_back(&cluster, replica, "UPDATE t SET v = 9").await;
    cluster.write("UPDATE t SET v = v + 1").await;
    cluster.wait_for_output(store(replica), "trying the records again").await;
    cluster.stop(store(replica)).await;
}

#[tokio::test]
async fn a_store_that_starts_on_a_full_disk_says_so_and_ends() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let cluster = mariadb(1).set("store.disk_reserve=8MiB").create();
    let disk = SmallDisk::mount(cluster.data(store(1)), 400 << 20).await;
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&format!("CREATE DATABASE IF NOT EXISTS {DATABASE}")).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    // A start deletes the temporary files that the kill has left, if any, and may then have room enough.
    let count = |words: &str| cluster.output(store(1)).matches(words).count();
    for attempt in 1.. {
        assert!(attempt <= 10, "the disk always has room");
        let starts = count("ready for connections.");
        cluster.kill(store(1));
        disk.take_all_room();
        cluster.spawn(store(1));
        let has_ended = || count("is full; make room") > 0;
        wait_until("a start or an end", async || has_ended() || count("ready for connections.") > starts)
            .await;
        if has_ended() {
            break;
        }
    }
    assert!(!cluster.exit_status(store(1)).await.success());

    disk.make_room();
    cluster.spawn(store(1));
    assert_eq!(cluster.write("UPDATE t SET id = 2; SELECT id FROM t").await.text(), [["2"]]);
}
