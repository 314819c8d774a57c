//! A member that was removed or given up may go on by itself. Routers and commands do not go with it, whatever its epoch.

use std::fs;

use synod_client::Client;
use synod_mysql_protocol::client::Connection;
use synod_types::MemberId;

use super::removal::THREE;
use super::*;

const TABLE: &str = "CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY)";

/// Runs a command as on an operator's own machine, where no other folder is within its reach.
async fn operator(cluster: &Cluster, line: &str) -> Run {
    synod(&format!("{line} --config {}", cluster.folder.admin_file().display())).await
}

async fn is_primary(cluster: &Cluster, member: u8) -> bool {
    let Ok(mut session) = Connection::open(&cluster.options(member)).await else { return false };
    session.query("SELECT synod_txn_id()").await.is_ok()
}

async fn assert_no_route(cluster: &Cluster) {
    assert_eq!(Connection::open(&cluster.router_options()).await.err().and_then(|it| it.code()), Some(1040));
}

/// Commits a row through the router, and returns the transaction's ID.
async fn pay(cluster: &Cluster, row: u32) -> String {
    let sql = format!(
        "BEGIN; DELETE FROM t WHERE id = {row}; INSERT INTO t VALUES ({row}); SELECT synod_txn_id(); COMMIT"
    );
    eventually("a commit", async || {
        let response = cluster.connect_primary().await.query_all(&sql).await.ok()?;
        response.error.is_none().then(|| response.replies[3].text()[0][0].clone())
    })
    .await
}

/// Whoever keeps member 3's disk turns TLS off, forces it to lead alone, and has it remove the others.
async fn take_over_member_three(cluster: &Cluster) {
    let as_written = fs::read(cluster.folder.member_file(MemberId::new(3))).unwrap();
    cluster.edit(3, |config| config.tls = None);
    cluster.restart_member(3).await;
    let config = cluster.config(3);
    let keeper = Client::new(Credentials::plaintext(config.cluster, Identity::Admin), config.store.log);
    eventually("its recovery", async || keeper.force(vec![config.member]).await.ok()).await;
    for other in [1, 2].map(MemberId::new) {
        eventually("a removal", async || keeper.remove_member(other).await.ok()).await;
    }
    cluster.kill_member(3);
    fs::write(cluster.folder.member_file(config.member), as_written).unwrap();
    cluster.restart_member(3).await;
    wait_until("it to take writes", async || is_primary(cluster, 3).await).await;
}

/// The files of the router and of the operator have no revocation, and of the others they list only those that it removes.
#[tokio::test]
async fn a_removed_member_that_is_forced_and_removes_the_others_wins_no_router_and_no_command() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    let files = [cluster.folder.router_file(), cluster.folder.admin_file()];
    let before = files.each_ref().map(|file| fs::read(file).unwrap());
    cluster.kill_member(3);
    cluster.synod("member add 4").await.ok();
    operator(&cluster, "member remove 3").await.ok();
    cluster.kill(Process::Router);
    files.iter().zip(before).for_each(|(file, text)| fs::write(file, text).unwrap());
    let _ = fs::remove_file(cluster.folder.tls_folder(Identity::Admin).join("revocations"));

    // A router that hears nobody else, and sees the recovery happen, cannot tell it from the operator's.
    cluster.kill_member(1);
    [2, 4].into_iter().for_each(|member| cluster.freeze_member(member));
    cluster.restart(log(3)).await;
    cluster.restart(Process::Router).await;
    assert_no_route(&cluster).await;
    take_over_member_three(&cluster).await;
    let mut session = cluster.connect_primary().await;

    // One member's word against its own is enough to end that.
    cluster.wake_member(2);
    wait_until("the session to be closed", async || session.query("SELECT 1").await.is_err()).await;
    assert_no_route(&cluster).await;
    let believes_neither =
        async || operator(&cluster, "txn 11-1").await.stderr.contains("no log node answers");
    wait_until("a command to believe neither", believes_neither).await;

    // Whoever comes later does not take its word, however long the others are silent.
    cluster.freeze_member(2);
    cluster.restart(Process::Router).await;
    for _ in 0..2 {
        assert_no_route(&cluster).await;
    }
    assert_ne!(operator(&cluster, "txn 11-1").await.code, Some(0));

    [2, 4].into_iter().for_each(|member| cluster.wake_member(member));
    let id = pay(&cluster, 1).await;
    let rows = cluster.connect(2).await.query("SET synod_read = 'latest'; SELECT id FROM t").await.unwrap();
    assert_eq!(rows.text(), [["1"]]);
    // A member that is slow to answer leaves one word against another.
    let outcome =
        async || Some(operator(&cluster, &format!("txn {id}")).await).filter(|it| it.code == Some(0));
    assert_eq!(eventually("an outcome", outcome).await.stdout, "committed\n");
}

#[tokio::test]
async fn a_command_believes_the_members_that_tell_of_a_removal() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.kill_member(3);
    operator(&cluster, "member remove 3").await.ok();
    let _ = fs::remove_file(cluster.folder.tls_folder(Identity::Admin).join("revocations"));
    let id = pay(&cluster, 1).await;
    take_over_member_three(&cluster).await;

    let outcome =
        async || Some(operator(&cluster, &format!("txn {id}")).await).filter(|it| it.code == Some(0));
    assert_eq!(eventually("an outcome", outcome).await.stdout, "committed\n");
    assert_ne!(cluster.primary().await, 3);
}

#[tokio::test]
async fn nobody_is_led_back_to_members_that_were_given_up() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    operator(&cluster, "member force --yes").await.ok();
    let id = pay(&cluster, 1).await;

    cluster.kill(log(1));
    for member in [2, 3] {
        cluster.restart_member(member).await;
    }
    wait_until("a second cluster", async || is_primary(&cluster, 2).await || is_primary(&cluster, 3).await)
        .await;
    assert_no_route(&cluster).await;
    operator(&cluster, &format!("txn {id}")).await.fails(1, "knows of the recovery");

    // A router that starts anew goes by the operator's record.
    let [from, to] =
        [Identity::Admin, Identity::Router].map(|it| cluster.folder.tls_folder(it).join("forced-epoch"));
    fs::copy(from, to).unwrap();
    cluster.restart(Process::Router).await;
    assert_no_route(&cluster).await;

    cluster.restart(log(1)).await;
    pay(&cluster, 2).await;
    assert_eq!(cluster.write("SELECT id FROM t").await.text(), [["1"], ["2"]]);
}

#[tokio::test]
async fn a_force_from_a_log_that_missed_a_removal_keeps_that_member_out() {
    let cluster = Cluster::of(4).start().await;
    let former = credentials_in(&cluster, THREE, "m3/tls");
    cluster.kill_member(4);
    operator(&cluster, "member remove 3").await.ok();
    (1..=3).for_each(|member| cluster.kill_member(member));
    cluster.restart_member(4).await;
    operator(&cluster, "member force --yes").await.ok();
    cluster.write(TABLE).await;

    let revoked = cluster.admin(4).status().await.unwrap().view.membership.revoked().clone();
    assert_eq!(revoked.oldest_valid(THREE).generation, 1);
    cluster.restart_member(4).await;
    wait_until_shut_out(&cluster, &former, &[4]).await;
}
