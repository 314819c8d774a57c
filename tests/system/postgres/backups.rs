//! Backups, and new clusters that are made from them or from a store's folder.

use std::process::Stdio;

use synod_types::Position;

use super::payments::Payments;
use super::support::{Session, read_everywhere, start};
use crate::support::{BINARY, Cluster, Home, PASSWORD, USER, store, synod, wait_until};

const MODEST: &str = "--set store.memory=64MiB --set store.max_connections=30";

/// Has `command` lay out a cluster, and starts that.
async fn new_cluster(command: &str, members: u8) -> Cluster {
    let new = Cluster::laid_out_in(Home::new(1), "new");
    let layout = format!("--dir {} --port {} --members {members}", new.folder, new.ports.0);
    synod(&format!("{command} {layout} --user {USER} --password {PASSWORD} {MODEST}")).await.ok();
    new.synod("up").await.ok();
    new
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_under_payments_bear_each_other_out_and_restore_an_exact_position_beyond_a_switchover() {
    let cluster = start().await;
    let archive = format!("{}/archive", cluster.folder);
    let payments = Payments::start(&cluster).await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    let mut archiver = tokio::process::Command::new(BINARY);
    archiver
        .args(["backup", "follow", "--interval", "50ms", "--to", &archive, "--dir"])
        .arg(cluster.folder.path());
    let archiver = archiver.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until("a switchover", async || cluster.synod("switchover").await.code == Some(0)).await;
    let session = Session::on_primary(&cluster).await;
    let position = session.run("CREATE TABLE t AS SELECT 1 id; COMMIT; SELECT synod_last_commit()").await;
    session.run("INSERT INTO t VALUES (2)").await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    payments.check(&cluster).await;
    let end = Some(Position(session.run("SELECT synod_position()").await.parse().unwrap()));
    cluster.wait_for("the archive", |report| report.archives.iter().any(|it| it.archived >= end)).await;
    drop(archiver);

    let verified =
        synod(&format!("backup verify --from {archive} --scratch {} {MODEST}", cluster.folder)).await;
    assert!(!verified.stderr.contains("could not be compared"), "{}", verified.stderr);
    verified.ok();

    let new = new_cluster(&format!("restore --from {archive} --position {position}"), 3).await;
    Session::of_admin(&new, new.ports.router()).await.run("INSERT INTO t VALUES (3)").await;
    wait_until("a switchover", async || new.synod("switchover").await.code == Some(0)).await;
    let sql = "SELECT id FROM t ORDER BY id; SHOW max_connections;
        SELECT balance > 0 AND balance = (SELECT count(*) FROM payments) FROM accounts WHERE id = 0";
    assert_eq!(read_everywhere(&new, sql).await, ["1", "3", "30", "t"]);
}

#[tokio::test]
async fn a_cluster_is_founded_with_the_folder_of_a_stopped_store() {
    let cluster = start().await;
    let member = cluster.others(cluster.primary().await)[0];
    Session::on_primary(&cluster).await.run("CREATE TABLE t AS SELECT 7").await;
    read_everywhere(&cluster, "TABLE t").await;
    cluster.stop(store(member)).await;
    let adopt = format!("up --engine postgres --adopt {}", cluster.data(store(member)).display());
    assert_eq!(read_everywhere(&new_cluster(&adopt, 1).await, "TABLE t").await, ["7"]);
}
