//! Backups, and new clusters that are made from them or from a store's folder.

use std::process::Stdio;

use synod_types::Position;
use tokio::process::{Child, Command};

use super::payments::Payments;
use super::support::{MANY_SUBTRANSACTIONS, Session, read_everywhere, start};
use crate::support::{BINARY, Cluster, Home, PASSWORD, USER, store, synod, wait_until};

const MODEST: &str = "--set store.memory=64MiB --set store.max_connections=30";

/// Has `command` lay out a cluster, and starts that.
pub async fn new_cluster(command: &str, members: u8) -> Cluster {
    let new = Cluster::laid_out_in(Home::new(1), "new");
    let layout = format!("--dir {} --port {} --members {members}", new.folder, new.ports.0);
    synod(&format!("{command} {layout} --user {USER} --password {PASSWORD} {MODEST}")).await.ok();
    new.synod("up").await.ok();
    new
}

/// Archives the log until it is dropped.
fn follow(cluster: &Cluster, archive: &str) -> Child {
    let mut archiver = Command::new(BINARY);
    archiver
        .args(["backup", "follow", "--interval", "50ms", "--to", archive, "--dir"])
        .arg(cluster.folder.path());
    archiver.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
}

/// Returns the position that `session` has seen.
async fn wait_until_archived(cluster: &Cluster, session: &Session) -> Position {
    let end = Position(session.run("SELECT synod_position()").await.parse().unwrap());
    cluster.wait_for("the archive", |report| report.archives.iter().any(|it| it.archived >= Some(end))).await;
    end
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_under_payments_bear_each_other_out_and_restore_an_exact_position_beyond_a_switchover() {
    let cluster = start().await;
    let archive = format!("{}/archive", cluster.folder);
    let payments = Payments::start(&cluster).await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    let archiver = follow(&cluster, &archive);
    wait_until("a switchover", async || cluster.synod("switchover").await.code == Some(0)).await;
    let session = Session::on_primary(&cluster).await;
    let position = session.run("CREATE TABLE t AS SELECT 1 id; COMMIT; SELECT synod_last_commit()").await;
    session.run("INSERT INTO t VALUES (2)").await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    payments.check(&cluster).await;
    wait_until_archived(&cluster, &session).await;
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

/// Nothing will ever end the transaction that is open there.
#[tokio::test]
async fn a_position_is_restored_at_which_a_standby_admits_no_session() {
    let cluster = start().await;
    let archive = format!("{}/archive", cluster.folder);
    let (session, mut positions) = (Session::on_primary(&cluster).await, Vec::new());
    let admin = Session::of_admin(&cluster, cluster.ports.router()).await;
    session.run("CREATE TABLE t AS SELECT 0 id").await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    let _archiver = follow(&cluster, &archive);

    // Every login reads that catalog.
    let locked = admin.run("BEGIN; LOCK pg_db_role_setting; SELECT synod_position()").await;
    admin.run("ROLLBACK").await;
    positions.push(Position(locked.parse().unwrap()));
    admin.run(MANY_SUBTRANSACTIONS).await;
    admin.run("CHECKPOINT").await;
    cluster.synod(&format!("backup create --to {archive}")).await.ok();
    positions.push(wait_until_archived(&cluster, &session).await);

    for position in positions {
        let new = new_cluster(&format!("restore --from {archive} --position {position}"), 1).await;
        assert_eq!(read_everywhere(&new, "TABLE t").await, ["0"]);
    }
    let verify = format!("backup verify --from {archive} --scratch {} {MODEST}", cluster.folder);
    synod(&verify).await.ok();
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
