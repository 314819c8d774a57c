//! Status, `fleet status` and the health checks, when the members are well and yet no write completes.

use std::process::Stdio;

use synod_mysql_protocol::client::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::mariadb::{as_owner, mariadb};
use crate::operations::runbook::disputes::{ACCOUNTS, OPENING, commit, plant, wait_for_dispute};
use crate::support::*;

/// Of a fleet that has only this cluster.
async fn fleet_status(cluster: &Cluster) -> String {
    let fleet = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(cluster.folder.path(), fleet.path().join("c001")).unwrap();
    synod(&format!("fleet status --dir {}", fleet.path().display())).await.ok()
}

async fn wait_for_outage(cluster: &Cluster, cause: &str) {
    wait_until(&format!("status to say `{cause}`"), async || {
        let status = cluster.synod("status").await;
        status.code == Some(1) && status.stdout.starts_with("unavailable") && status.stdout.contains(cause)
    })
    .await;
    wait_until("fleet status to say so", async || {
        let fleet = fleet_status(cluster).await;
        fleet.contains("1 unavailable") && fleet.contains(cause)
    })
    .await;
}

async fn wait_for_holdup(cluster: &Cluster, cause: &str) {
    wait_for_outage(cluster, cause).await;
    wait_until("the health check to fail", async || {
        let (code, body) = cluster.get(store(1), "/health").await;
        code == 503 && body.contains(cause)
    })
    .await;
}

async fn wait_until_healthy(cluster: &Cluster) {
    cluster.wait_for("health", |report| report.health == Health::Healthy).await;
}

#[tokio::test]
async fn status_names_what_keeps_writes_from_their_commits() {
    let cluster = mariadb(1).set("store.max_connections=12").start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    for lock in ["LOCK TABLES account WRITE", "BEGIN; SELECT * FROM account FOR UPDATE"] {
        let (mut holder, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
        holder.query(lock).await.unwrap();
        let write =
            writer.query("SET innodb_lock_wait_timeout = 900; UPDATE account SET balance = balance + 1");
        let (written, ()) = tokio::join!(write, async {
            wait_for_holdup(&cluster, "another session's lock").await;
            drop(holder);
        });
        written.unwrap();
        wait_until_healthy(&cluster).await;
    }
    let socket = format!("--socket={}/mariadb.sock", cluster.data(store(1)).display());
    let mut owner = tokio::process::Command::new("mariadb");
    owner.args(["--no-defaults", "--unbuffered", "-N", &socket]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut owner = owner.kill_on_drop(true).spawn().unwrap();
    owner.stdin.as_mut().unwrap().write_all(b"FLUSH TABLES WITH READ LOCK; SELECT 1;\n").await.unwrap();
    owner.stdout.as_mut().unwrap().read_u8().await.unwrap();
    tokio::join!(cluster.write("UPDATE account SET balance = balance + 1"), async {
        wait_for_holdup(&cluster, "another session's lock").await;
        drop(owner);
    });
    wait_until_healthy(&cluster).await;
    for (name, on, off) in [("read_only", "1", "0"), ("wsrep_reject_queries", "ALL", "NONE")] {
        as_owner(&cluster, 1, &format!("SET GLOBAL {name} = {on}")).await.ok();
        wait_for_holdup(&cluster, name).await;
        run("mariadb", &["--no-defaults", &socket, "-e", &format!("SET GLOBAL {name} = {off}")]).await.ok();
        wait_until_healthy(&cluster).await;
    }
    use_up_connections(&cluster).await;
}

/// No temporary file can be made, as on a full disk.
#[tokio::test]
async fn a_look_for_lock_waits_that_fails_does_not_depose_the_primary() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let folder = cluster.data(store(1)).join("tmp");
    std::fs::rename(&folder, folder.with_extension("away")).unwrap();
    session.query("DO SLEEP(3)").await.unwrap();
    let said = cluster.output(store(1));
    assert!(!said.contains("cannot check on the server"), "{said}");
}

#[tokio::test]
async fn status_names_used_up_connections_on_the_row_store() {
    use_up_connections(&Cluster::of(1).set("store.max_connections=12").start().await).await;
}

#[tokio::test]
async fn status_names_a_wait_for_a_lock_on_the_row_store() {
    let cluster = Cluster::of(1).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let (mut holder, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
    holder.query("BEGIN; SELECT * FROM account WHERE id = 1 FOR UPDATE").await.unwrap();
    let write =
        writer.query("SET innodb_lock_wait_timeout = 900; UPDATE account SET balance = 0 WHERE id = 1");
    let (written, ()) = tokio::join!(write, async {
        wait_for_holdup(&cluster, "another session's lock").await;
        assert_eq!(cluster.get(store(1), "/health/primary").await.0, 200);
        drop(holder);
    });
    written.unwrap();
    wait_until_healthy(&cluster).await;
}

/// A member's own file is beside no router's.
#[tokio::test]
async fn status_on_a_members_machine_sees_that_the_router_is_down() {
    let cluster = Cluster::of(1).start().await;
    cluster.write(ACCOUNTS).await;
    cluster.kill(Process::Router);
    let file = cluster.folder.member_file(synod_types::MemberId::new(1));
    let said = async || synod(&format!("status --config {}", file.display())).await.stdout;
    wait_until("status to miss the router", async || {
        let said = said().await;
        said.starts_with("degraded") && said.contains("No writes through the router")
    })
    .await;
    cluster.restart(Process::Router).await;
    wait_until("health", async || said().await.starts_with("healthy")).await;
}

#[tokio::test]
async fn status_says_what_a_replica_waits_for() {
    let wait_for_words = async |cluster: &Cluster, words: &str| {
        let said = eventually("a replica that lags", async || {
            let said = cluster.synod("status").await.stdout;
            (said.contains("behind, and") && said.contains(words)).then_some(said)
        });
        let said = said.await;
        assert!(!said.contains("% done"), "{said}");
    };
    let start = async || {
        let cluster = mariadb(2).not_comparing().options(&["--lease", "3s"]).start().await;
        cluster.write(&format!("{ACCOUNTS}; INSERT INTO account SELECT seq, 100 FROM seq_1_to_20000")).await;
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        (cluster, primary)
    };

    let (cluster, primary) = start().await;
    let mut changer = cluster.connect(primary).await;
    // Each row takes a while to check.
    changer.send(
        "SET max_statement_time = 600; ALTER TABLE account ADD CHECK (MD5(REPEAT('a', 8000000 + id)) <> ''), LOCK = EXCLUSIVE",
    );
    changer.flush().await.unwrap();
    wait_for_words(&cluster, "waiting for the result of a schema change").await;
    cluster.kill(store(primary));
    drop(cluster);

    let (cluster, primary) = start().await;
    plant(&cluster, primary, "UPDATE account SET balance = 900 WHERE id = 1").await;
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    wait_for_dispute(&cluster, position, |it| it.verdict == synod_runtime::Verdict::Deadlocked).await;
    wait_for_words(&cluster, "waiting at a record that it cannot apply").await;
}

async fn use_up_connections(cluster: &Cluster) {
    let mut held = Vec::new();
    let fill = async {
        loop {
            held.extend(Connection::open(&cluster.options(1)).await);
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = wait_for_holdup(cluster, "connections are taken") => {}
        _ = fill => {}
    }
    drop(held);
    wait_until_healthy(cluster).await;
}

#[tokio::test]
async fn status_looks_at_the_router() {
    let cluster = Cluster::of(1).start().await;
    cluster.freeze(Process::Router);
    wait_for_outage(&cluster, "it is frozen").await;
    cluster.kill(Process::Router);
    wait_for_outage(&cluster, "it is down").await;
    cluster.restart(Process::Router).await;
    wait_until_healthy(&cluster).await;
}

#[tokio::test]
async fn a_replicas_unreadable_table_shows_in_fleet_status_and_a_lost_majority_in_wsrep_status() {
    let cluster = mariadb(2).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    assert!(cluster.stop(store(replica)).await.success());
    // InnoDB opens no table whose file it finds in two places.
    let (folder, far) =
        (cluster.data(store(replica)).join("engine").join(DATABASE), tempfile::tempdir().unwrap());
    let copy = far.path().join(DATABASE).join("account.ibd");
    std::fs::create_dir(copy.parent().unwrap()).unwrap();
    std::fs::copy(folder.join("account.ibd"), &copy).unwrap();
    std::fs::write(folder.join("account.isl"), copy.to_str().unwrap()).unwrap();
    cluster.spawn(store(replica));
    cluster
        .wait_for("the table", |it| it.members.iter().any(|it| it.ready && !it.unreadable.is_empty()))
        .await;
    let fleet = fleet_status(&cluster).await;
    assert!(!fleet.contains("1 healthy"), "{fleet}");

    let says = async |member, status: &str| {
        let show = "SET wsrep_sync_wait = 0; SHOW STATUS LIKE 'wsrep_cluster_status'";
        as_owner(&cluster, member, show).await.stdout == format!("wsrep_cluster_status\t{status}\n")
    };
    wait_until("a majority", async || says(primary, "Primary").await && says(replica, "Primary").await).await;
    cluster.kill(log(replica));
    for member in [primary, replica] {
        wait_until("no majority", async || says(member, "non-Primary").await).await;
    }
    cluster.restart(log(replica)).await;
    wait_until("a majority again", async || says(primary, "Primary").await).await;
}

/// A known issue: the server would refuse stale reads too.
#[tokio::test]
#[should_panic(expected = "it says that it is ready")]
async fn wsrep_ready_is_off_without_a_majority() {
    let cluster = mariadb(2).start().await;
    cluster.wait_until_settled().await;
    cluster.kill(log(2));
    let show = async |name| {
        as_owner(&cluster, 1, &format!("SET wsrep_sync_wait = 0; SHOW STATUS LIKE '{name}'")).await.stdout
    };
    wait_until("no majority", async || show("wsrep_cluster_status").await.contains("non-Primary")).await;
    assert!(show("wsrep_ready").await != "wsrep_ready\tON\n", "it says that it is ready");
}
