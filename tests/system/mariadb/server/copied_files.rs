//! Stores whose files somebody has copied one by one, as a backup of the machine does.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::server::copies::outgrow_the_log;
use crate::mariadb::{ask, mariadb};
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

/// Leaves a stopped replica, or the only member, with a table from before a payment, and a redo log from after it.
async fn tear_a_replica(cluster: &Cluster, restore: &str) -> u8 {
    let member = outdate_a_table(cluster).await;
    in_store(cluster, member, &format!("cp account.ibd engine/synod; {restore}")).await;
    member
}

/// Leaves that member stopped, with `account.ibd` from before the payment beside its rows. A stop stands for InnoDB's checkpoint.
async fn outdate_a_table(cluster: &Cluster) -> u8 {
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
async fn the_only_copy_gives_way_to_a_whole_log() {
    let cluster = mariadb(1).trimming().start().await;
    tear_a_replica(&cluster, FROM_A_BACKUP).await;
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(1).await, BALANCE).await, "70");
    assert!(!cluster.output(store(1)).contains("used as they are"));
}

#[tokio::test]
async fn the_only_copy_beside_a_trimmed_log_is_neither_served_nor_sent_until_an_operator_vouches() {
    let cluster = mariadb(2).trimming().start().await;
    cluster.write(&format!("{TABLE}; UPDATE account SET balance = 70")).await;
    outgrow_the_log(&cluster).await;
    cluster.wait_until_settled().await;
    for (member, script) in [(1, FROM_A_BACKUP), (2, "rm -r engine")] {
        cluster.stop(store(member)).await;
        in_store(&cluster, member, script).await;
    }
    let said = |member, words| cluster.output(store(member)).matches(words).count();
    let services = || said(1, "serving as a replica") + said(2, "the checkpoint has arrived");
    let before = services();
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
    let refusals = || said(1, "To vouch for these rows");
    wait_until("a verdict", async || refusals() > 1 || services() > before).await;
    assert_eq!(services(), before, "the copy is used");
    let refused = refusals();
    cluster.kill(store(1));
    cluster.spawn(store(1));
    wait_until("the doubt to outlast a restart", async || refusals() > refused + 1).await;

    in_store(&cluster, 1, "rm engine/synod-origin-doubted").await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70");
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
    wait_until("the recovery", async || cluster.force("--yes --give-up-rows").await.code == Some(0)).await;
    assert_eq!(cluster.write(&format!("{BALANCE} FOR UPDATE")).await.text(), [["70"]]);
}

/// Every inode stays as it was.
#[tokio::test]
async fn a_copy_that_is_written_over_the_old_files_is_replaced() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = tear_a_replica(&cluster, "true").await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70", "a payment is missing");
}

/// Backs up a running replica's files to `backup`, with a table that was read early, and has the replica crash a little later.
async fn crash_after_a_backup(cluster: &Cluster) -> u8 {
    let member = outdate_a_table(cluster).await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    in_store(cluster, member, "cp -r engine backup || true; cp account.ibd backup/synod").await;
    let pulse =
        |folder| std::fs::read(cluster.data(store(member)).join(folder).join("synod-origin-pulse")).ok();
    wait_until("the next pulse", async || pulse("engine") != pulse("backup")).await;
    cluster.kill(store(member));
    member
}

#[tokio::test]
async fn a_backup_that_is_written_over_the_files_of_a_crashed_store_is_replaced() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = crash_after_a_backup(&cluster).await;
    in_store(&cluster, member, "cp -r backup/. engine").await;
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, BALANCE).await, "70", "a payment is missing");
}

/// Every note of origin is then true, and every page has a right checksum. Only the notes of the pages can tell.
#[tokio::test]
async fn a_single_file_that_is_put_back_after_a_crash_is_never_served() {
    let cluster = mariadb(3).not_comparing().start().await;
    let member = crash_after_a_backup(&cluster).await;
    in_store(&cluster, member, "cp account.ibd engine/synod").await;
    cluster.spawn(store(member));
    let mut session = eventually("the member to read the table", async || {
        let mut session = Connection::open(&cluster.options(member)).await.ok()?;
        session.query(BALANCE).await.ok().map(|_| session)
    })
    .await;
    assert_eq!(ask(&mut session, BALANCE).await, "70");
    assert!(cluster.output(store(member)).contains("is older than it was written"));
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn no_stop_or_crash_under_load_makes_a_copy() {
    let cluster = mariadb(3).start().await;
    let payments = cluster.pay().await;
    for is_orderly in [true, false, true] {
        let member = cluster.primary().await;
        match is_orderly {
            true => assert!(cluster.stop(store(member)).await.success()),
            false => cluster.kill(store(member)),
        }
        assert_eq!(cluster.data(store(member)).join("tmp/synod-stopped").exists(), is_orderly);
        in_store(&cluster, member, "chown -R $(id -u) engine; chmod -R o-r engine").await;
        cluster.restart(store(member)).await;
        payments.wait_for_more(20).await;
        assert!(!cluster.output(store(member)).contains("files are a copy"));
    }
    payments.finish().await.check(&cluster).await;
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
