//! Stores whose files somebody has copied one by one, as a backup of the machine does.

use super::copies::outgrow_the_log;
use super::{ask, mariadb};
use crate::support::*;

const TABLE: &str = "CREATE TABLE account (id INT PRIMARY KEY, balance INT); INSERT account VALUES (1, 100)";
const BALANCE: &str = "SELECT balance FROM account";
const TO_NEW_FILES: &str = "mv engine old; cp -a old engine; rm -r old";
/// The same, as if the server had been running.
const FROM_A_BACKUP: &str = "touch -d '1 hour ago' engine/ibtmp1; mv engine old; cp -a old engine; rm -r old";

async fn in_store(cluster: &Cluster, member: u8, script: &str) {
    let folder = cluster.data(store(member));
    run("sh", &["-ec", &format!("cd {}; {script}", folder.display())]).await.ok();
}

/// Leaves a stopped replica, or the only member, with a table from before a payment, and a redo log from after it. A stop stands for InnoDB's checkpoint.
async fn tear_a_replica(cluster: &Cluster, restore: &str) -> u8 {
    cluster.write(TABLE).await;
    cluster.wait_until_settled().await;
    let member = cluster.others(cluster.primary().await).first().copied().unwrap_or(1);
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "100");
    cluster.stop(store(member)).await;
    in_store(cluster, member, "cp engine/synod/account.ibd .").await;
    cluster.restart(store(member)).await;
    cluster.write("UPDATE account SET balance = 70").await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70");
    cluster.stop(store(member)).await;
    in_store(cluster, member, &format!("cp account.ibd engine/synod; {restore}")).await;
    member
}

#[tokio::test]
async fn a_copy_waits_for_a_peer_that_is_down_and_is_then_replaced() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = tear_a_replica(&cluster, TO_NEW_FILES).await;
    let peer = cluster.others(member)[0];
    cluster.stop(store(peer)).await;
    cluster.spawn(store(member));
    let said = |words| cluster.output(store(member)).matches(words).count();
    let before = said("serving as a replica");
    let has_served = || said("serving as a replica") > before;
    wait_until("a verdict", async || said("no checkpoint from member") > 1 || has_served()).await;
    assert!(!has_served(), "it serves the copy");
    cluster.restart(store(peer)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70");

    cluster.kill(store(member));
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert_eq!(said("files are a copy"), 1);
}

#[tokio::test]
async fn a_copy_from_before_the_upgrade_is_replaced() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = tear_a_replica(&cluster, &format!("rm engine/synod-origin; {FROM_A_BACKUP}")).await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70");
}

#[tokio::test]
async fn the_only_copy_gives_way_to_a_whole_log_and_is_used_beside_a_trimmed_one() {
    let cluster = mariadb(1).trimming().start().await;
    tear_a_replica(&cluster, FROM_A_BACKUP).await;
    for is_trimmed in [false, true] {
        if is_trimmed {
            outgrow_the_log(&cluster).await;
            cluster.stop(store(1)).await;
            in_store(&cluster, 1, FROM_A_BACKUP).await;
        }
        cluster.restart(store(1)).await;
        cluster.wait_until_settled().await;
        assert_eq!(ask(&mut cluster.connect(1).await, BALANCE).await, "70");
        assert_eq!(cluster.output(store(1)).contains("used as they are"), is_trimmed);
    }
}

#[tokio::test]
async fn a_copy_of_a_running_store_does_not_replace_one_of_a_stopped_store() {
    let cluster = mariadb(2).trimming().not_comparing().start().await;
    outgrow_the_log(&cluster).await;
    let torn = tear_a_replica(&cluster, FROM_A_BACKUP).await;
    let moved = cluster.others(torn)[0];
    cluster.stop(store(moved)).await;
    in_store(&cluster, moved, TO_NEW_FILES).await;
    let refusals = || cluster.output(store(moved)).matches("no checkpoint from member").count();
    let before = refusals();
    cluster.spawn(store(moved));
    wait_until("it to find no donor", async || refusals() > before + 1).await;
    cluster.spawn(store(torn));
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70");
    }
    assert!(cluster.output(store(torn)).contains("keeping the old ones"), "a copy was deleted for another");
}

#[tokio::test]
async fn a_copy_does_not_wait_for_a_member_that_a_force_has_given_up() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = tear_a_replica(&cluster, FROM_A_BACKUP).await;
    cluster.kill_member(cluster.others(member)[0]);
    cluster.spawn(store(member));
    let force =
        format!("member force --yes --give-up-rows --config {}", cluster.folder.admin_file().display());
    wait_until("the recovery", async || synod(&force).await.code == Some(0)).await;
    assert_eq!(cluster.write(&format!("{BALANCE} FOR UPDATE")).await.text(), [["70"]]);
}

/// A known issue: every inode stays as it was.
#[tokio::test]
#[should_panic(expected = "a payment is missing")]
async fn a_copy_that_is_written_over_the_old_files_is_replaced() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = tear_a_replica(&cluster, "true").await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70", "a payment is missing");
}

#[tokio::test]
async fn a_copy_is_used_if_every_peer_has_only_a_copy_or_no_rows() {
    let cluster = mariadb(3).trimming().start().await;
    cluster.write(TABLE).await;
    outgrow_the_log(&cluster).await;
    cluster.wait_until_settled().await;
    for (member, script) in [(1, TO_NEW_FILES), (2, TO_NEW_FILES), (3, "rm -r engine")] {
        cluster.stop(store(member)).await;
        in_store(&cluster, member, script).await;
    }
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "100");
    }
}

#[tokio::test]
async fn a_copy_is_adopted_only_once_its_note_is_removed() {
    let (old, home) = (mariadb(1).start().await, Home::new(1));
    old.write(TABLE).await;
    let (rows, copy) = (old.data(store(1)), old.folder.path().join("copy"));
    let adopt_a_copy = async |edit: &str| {
        let (rows, copy, port) = (rows.display(), copy.display(), home.port());
        run("sh", &["-ec", &format!("rm -rf {copy}; cp -a {rows} {copy}; cd {copy}/engine; {edit}")])
            .await
            .ok();
        let login = format!("--user {USER} --password {PASSWORD} --set store.memory=32MiB");
        synod(&format!(
            "up --dir {home}/new --port {port} --members 1 {login} --engine mariadb --adopt {copy} --no-start"
        ))
        .await
    };
    old.kill(store(1));
    let refusal = "a copy of a running store's files";
    // The second was begun before a stop, and the third made under an earlier build.
    for edit in ["true", "rm ibtmp1", "rm synod-origin; touch -d '1 hour ago' ibtmp1"] {
        adopt_a_copy(edit).await.fails(1, refusal);
    }
    old.restart(store(1)).await;
    old.wait_until_settled().await;
    old.stop(store(1)).await;
    adopt_a_copy("rm synod-origin*").await.ok();

    let new = Cluster::laid_out_in(home, "new");
    new.folder.processes().into_iter().for_each(|process| new.spawn(process));
    assert_eq!(new.write("SELECT balance FROM synod.account FOR UPDATE").await.text(), [["100"]]);
    assert!(!new.output(store(1)).contains("files are a copy"));
}
