//! A store that cannot go on, or is told not to, ends.

use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::mariadb::{behind_the_logs_back, mariadb};
use crate::promises::filling_disks::SmallDisk;
use crate::support::{DATABASE, eventually, store};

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
    let cluster = mariadb(1).not_comparing().set("store.disk_reserve=8MiB").create();
    let disk = SmallDisk::mount(cluster.data(store(1)), 400 << 20).await;
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.write(&format!("CREATE DATABASE IF NOT EXISTS {DATABASE}")).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    // The recovery must have pages to add to a table of Aria's. A schema change or a comparison would have written them.
    let unwritten = "CREATE TABLE mysql.unwritten (a TEXT) ENGINE = Aria TRANSACTIONAL = 1;
        INSERT mysql.unwritten VALUES (''); INSERT mysql.unwritten SELECT REPEAT('x', 4000) FROM seq_1_to_200";
    behind_the_logs_back(&cluster, 1, unwritten).await;
    cluster.kill(store(1));
    disk.take_all_room();
    cluster.spawn(store(1));
    assert!(!cluster.exit_status(store(1)).await.success());
    assert!(cluster.output(store(1)).contains("is full; make room"));

    disk.make_room();
    cluster.spawn(store(1));
    assert_eq!(cluster.write("UPDATE t SET id = 2; SELECT id FROM t").await.text(), [["2"]]);
}

#[tokio::test]
async fn a_store_outlives_sighup_at_any_moment_of_its_start_and_stops_at_sigint() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.kill(store(1));
    cluster.spawn(store(1));
    let pid = eventually("its pid file", async || cluster.folder.pid(store(1))).await;
    while tokio::net::TcpStream::connect(cluster.config(1).store.listen).await.is_err() {
        assert!(cluster.pid(store(1)).is_some(), "{}", cluster.output(store(1)));
        kill_process(pid, Signal::HUP).unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    kill_process(pid, Signal::INT).unwrap();
    assert!(cluster.exit_status(store(1)).await.success());
}
