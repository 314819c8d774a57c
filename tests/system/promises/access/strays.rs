//! A member that was removed or given up may go on by itself. Routers and commands do not go with it, whatever its epoch.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use synod_client::Client;
use synod_mysql_protocol::client::Connection;
use synod_types::{Epoch, Generation, MemberId};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::removal::THREE;
use super::*;

pub const TABLE: &str = "CREATE TABLE IF NOT EXISTS synod.t (id INT PRIMARY KEY)";

/// Runs a command as on an operator's own machine, where no other folder is within its reach.
pub async fn operator(cluster: &Cluster, line: &str) -> Run {
    synod(&format!("{line} --config {}", cluster.folder.admin_file().display())).await
}

pub async fn is_primary(cluster: &Cluster, member: u8) -> bool {
    let Ok(mut session) = Connection::open(&cluster.options(member)).await else { return false };
    session.query("SELECT synod_txn_id()").await.is_ok()
}

pub async fn assert_no_route(cluster: &Cluster) {
    assert_eq!(Connection::open(&cluster.router_options()).await.err().and_then(|it| it.code()), Some(1040));
}

/// Commits a row through the router, and returns the transaction's ID.
pub async fn pay(cluster: &Cluster, row: u32) -> String {
    let sql = format!(
        "BEGIN; DELETE FROM t WHERE id = {row}; INSERT INTO t VALUES ({row}); SELECT synod_txn_id(); COMMIT"
    );
    eventually("a commit", async || {
        let response = cluster.connect_primary().await.query_all(&sql).await.ok()?;
        response.error.is_none().then(|| response.replies[3].text()[0][0].clone())
    })
    .await
}

/// Whoever keeps that member's disk turns TLS off, and forces it to lead alone. That removes all other members.
pub async fn take_over(cluster: &Cluster, member: u8) {
    let as_written = fs::read(cluster.folder.member_file(MemberId::new(member))).unwrap();
    cluster.edit(member, |config| config.tls = None);
    cluster.restart_member(member).await;
    let config = cluster.config(member);
    let keeper = Credentials::plaintext(config.cluster, Identity::Admin).across_generations();
    let keeper = Client::new(keeper, config.store.log);
    // It is later than any that the test has founded.
    let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60);
    let generation = Generation::after(Epoch(0), config.member, since_1970);
    eventually("a new generation", async || keeper.enter(generation).await.ok()).await;
    eventually("its recovery", async || keeper.force(generation, vec![config.member]).await.ok()).await;
    cluster.kill_member(member);
    fs::write(cluster.folder.member_file(config.member), as_written).unwrap();
    cluster.restart_member(member).await;
    wait_until("it to take writes", async || is_primary(cluster, member).await).await;
}

/// Another operator's copy of the administrator's files, in a fleet of its own. Nothing is deployed to it.
fn copy_of_admin_files(cluster: &Cluster) -> (TempDir, PathBuf) {
    let fleet = TempDir::with_prefix("synod-test-operator-").unwrap();
    let copy = fleet.path().join("c001");
    fs::create_dir_all(copy.join("tls")).unwrap();
    fs::copy(cluster.folder.admin_file(), copy.join("admin.toml")).unwrap();
    copy_folder(&cluster.folder.tls_folder(Identity::Admin), &copy.join("tls/admin"));
    (fleet, copy.join("admin.toml"))
}

/// A command that goes on, and the file that it prints to.
fn in_background(line: &str, admin_file: &Path) -> (Child, PathBuf) {
    let output = admin_file.with_file_name(format!("{}.out", rand::random::<u64>()));
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).arg("--config").arg(admin_file).stdout(fs::File::create(&output).unwrap());
    (command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap(), output)
}

async fn wait_until_printed(output: &Path, id: &str) {
    wait_until("a tail to print it", async || {
        fs::read_to_string(output).unwrap().contains(&format!("\"{id}\""))
    })
    .await;
}

/// Has `member`, which goes its own way, commit beyond the cluster's position, and leaves readers time to fall for that.
async fn tempt_readers(cluster: &Cluster, member: u8) {
    let mut session = cluster.connect(member).await;
    for row in 0..20 {
        let _ = session.query(&format!("INSERT INTO t VALUES ({})", 987_654_300 + row)).await;
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
}

fn assert_not_tempted(output: &Path) {
    let printed = fs::read_to_string(output).unwrap();
    assert!(!printed.contains("9876543"), "{printed}");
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

    // The router hears nobody else, and sees the recovery happen.
    cluster.kill_member(1);
    [2, 4].into_iter().for_each(|member| cluster.freeze_member(member));
    cluster.restart(log(3)).await;
    cluster.restart(Process::Router).await;
    assert_no_route(&cluster).await;
    take_over(&cluster, 3).await;
    assert_no_route(&cluster).await;
    operator(&cluster, "txn 11-1").await.fails(1, "which a forced recovery has founded");

    // One member's word is enough to disregard it, and is no majority.
    cluster.wake_member(2);
    assert_no_route(&cluster).await;
    let knows_better = async || operator(&cluster, "status").await.stdout.contains("No writes: only 1 of 3");
    wait_until("a command to believe member 2", knows_better).await;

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
    take_over(&cluster, 3).await;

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
    cluster.force("--yes").await.ok();
    let id = pay(&cluster, 1).await;

    cluster.kill(log(1));
    for member in [2, 3] {
        cluster.restart_member(member).await;
    }
    wait_until("a second cluster", async || is_primary(&cluster, 2).await || is_primary(&cluster, 3).await)
        .await;
    assert_no_route(&cluster).await;
    operator(&cluster, &format!("txn {id}")).await.fails(1, "no log node answers");

    // A router that starts anew goes by the operator's record.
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
    cluster.force("--yes").await.ok();
    cluster.write(TABLE).await;

    let revoked = cluster.admin(4).status().await.unwrap().view.membership.revoked().clone();
    assert!(revoked.oldest_valid(THREE).generation >= 1);
    former.advance_to(cluster.remote().credentials.generation());
    cluster.restart_member(4).await;
    wait_until_shut_out(&cluster, &former, &[4]).await;
}

#[tokio::test]
async fn readers_of_the_log_stay_off_a_removed_member_while_the_others_are_away() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    let (fleet, stale) = copy_of_admin_files(&cluster);
    let id = pay(&cluster, 1).await;
    cluster.wait_until_settled().await;
    let (mut pinned, of_member_three) = in_background("tail --follow --member 3", &stale);
    wait_until_printed(&of_member_three, &id).await;
    cluster.kill_member(3);
    operator(&cluster, "member remove 3").await.ok();
    let id = pay(&cluster, 2).await;
    let (_tail, of_cluster) = in_background("tail --follow", &stale);
    wait_until_printed(&of_cluster, &id).await;
    let archive = format!("backup follow --interval 50ms --to {}/archive", fleet.path().display());
    let (mut archiver, _) = in_background(&archive, &stale);
    let head = cluster.admin(1).confirm().await.unwrap();
    cluster
        .wait_for("the archive", |report| report.archives.iter().any(|it| it.archived >= Some(head)))
        .await;

    take_over(&cluster, 3).await;
    [1, 2].into_iter().for_each(|member| cluster.kill(log(member)));
    tempt_readers(&cluster, 3).await;
    assert_eq!(archiver.try_wait().unwrap(), None, "the archiver has stopped");
    assert_eq!(pinned.try_wait().unwrap(), None);
    [&of_member_three, &of_cluster].into_iter().for_each(|output| assert_not_tempted(output));
    let anew = synod(&format!("tail --config {}", stale.display())).await;
    assert_eq!((anew.code, anew.stdout.as_str()), (Some(1), ""));

    for member in [1, 2] {
        cluster.restart(log(member)).await;
    }
    wait_until_printed(&of_cluster, &pay(&cluster, 3).await).await;
}

#[tokio::test]
async fn a_reader_that_has_followed_a_recovery_does_not_go_back() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    let (_fleet, stale) = copy_of_admin_files(&cluster);
    let id = pay(&cluster, 1).await;
    cluster.wait_until_settled().await;
    [2, 3].into_iter().for_each(|member| cluster.kill_member(member));
    let (_tail, output) = in_background("tail --follow", &stale);
    wait_until_printed(&output, &id).await;
    cluster.force("--yes").await.ok();
    fs::copy(cluster.generation_file(), stale.with_file_name(cluster.generation_file().file_name().unwrap()))
        .unwrap();
    // This makes it poll, perhaps before the log node shows the recovery again.
    cluster.kill(log(1));
    cluster.restart(log(1)).await;
    wait_until_printed(&output, &pay(&cluster, 2).await).await;

    cluster.kill(log(1));
    for member in [2, 3] {
        cluster.restart_member(member).await;
    }
    let primary = async || {
        let is_two = is_primary(&cluster, 2).await;
        (is_two || is_primary(&cluster, 3).await).then_some(if is_two { 2 } else { 3 })
    };
    tempt_readers(&cluster, eventually("a second cluster", primary).await).await;
    assert_not_tempted(&output);
}

/// The status of a fleet asks the first member of each cluster, and the others only if that has a complaint.
#[tokio::test]
async fn a_removed_member_does_not_speak_for_its_cluster_in_a_fleet() {
    let cluster = Cluster::start().await;
    cluster.wait_until_settled().await;
    let (_fleet, stale) = copy_of_admin_files(&cluster);
    cluster.kill_member(1);
    operator(&cluster, "member remove 1").await.ok();
    take_over(&cluster, 1).await;

    let line = format!("fleet status --dir {}", stale.parent().unwrap().parent().unwrap().display());
    let names_a_member = async || {
        let printed = synod(&line).await.stdout;
        let primary =
            printed.lines().find(|it| it.starts_with("c001"))?.split_whitespace().nth(3)?.to_owned();
        ["2", "3"].contains(&primary.as_str()).then_some(())
    };
    eventually("the cluster's own primary", names_a_member).await;
}

/// Nobody who could contradict it answers.
#[tokio::test]
async fn status_does_not_take_a_removed_members_word_while_the_others_are_away() {
    let cluster = Cluster::start().await;
    cluster.wait_until_settled().await;
    let (_fleet, stale) = copy_of_admin_files(&cluster);
    cluster.kill_member(3);
    operator(&cluster, "member remove 3").await.ok();
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    take_over(&cluster, 3).await;

    for _ in 0..10 {
        let status = synod(&format!("status --config {}", stale.display())).await.stdout;
        assert!(!status.contains("member 3 is primary"), "status names the removed member: {status}");
    }
    let fleet = format!("fleet status --dir {}", stale.parent().unwrap().parent().unwrap().display());
    let status = format!("status --config {}", stale.display());
    wait_until("the reason", async || {
        synod(&status).await.stdout.contains("which a forced recovery has founded")
    })
    .await;
    assert!(synod(&fleet).await.stdout.contains("1 unavailable"));
}

/// It sees just what it would see in an operator's recovery, but is given no file.
#[tokio::test]
async fn a_router_that_sees_a_removed_member_being_forced_does_not_follow_it() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    cluster.kill(Process::Router);
    cluster.kill_member(3);
    operator(&cluster, "member remove 3").await.ok();
    [1, 2].into_iter().for_each(|member| cluster.kill_member(member));
    cluster.restart(log(3)).await;
    cluster.restart(Process::Router).await;
    assert_no_route(&cluster).await;
    take_over(&cluster, 3).await;
    for _ in 0..10 {
        let session = Connection::open(&cluster.router_options()).await;
        assert!(session.is_err(), "the router follows the removed member");
    }
}
