//! A copy is not a witness, and a member that knows that it is wrong serves nothing.

use std::time::Duration;

use synod_config::EngineKind;
use synod_mysql_protocol::client::Connection;
use synod_runtime::Verdict;
use synod_types::MemberId;

use crate::mariadb::behind_the_logs_back;
use crate::operations::runbook::disputes::{
    ACCOUNTS, OPENING, assert_balances, commit, kept, wait_for_dispute,
};
use crate::support::*;

/// Three members with three accounts: the cluster, its primary, and its replicas.
pub async fn ledger(engine: Engine, compare_interval: &str) -> (Cluster, u8, [u8; 2]) {
    // The lease is long, so that the primary stays where it is. A donor is then the other replica.
    let setup = engine.cluster(3).options(&["--lease", "3s"]).expecting_differences();
    let cluster = setup.set(&format!("store.compare_interval={compare_interval}")).start().await;
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replicas = cluster.others(primary).try_into().unwrap();
    (cluster, primary, replicas)
}

/// Turns the first balance into 101, on one member.
pub async fn spoil(cluster: &Cluster, member: u8) {
    if cluster.config(member).engine == EngineKind::MariaDb {
        return behind_the_logs_back(cluster, member, "UPDATE account SET balance = 101 WHERE id = 1").await;
    }
    assert!(cluster.stop(store(member)).await.success());
    synod_transactions::testing::tamper(&cluster.data(store(member)).join("engine"), DATABASE, "account");
    cluster.restart(store(member)).await;
}

/// Restarts the stores with the comparison on.
pub async fn begin_comparing(cluster: &Cluster) {
    for member in cluster.members() {
        assert!(cluster.stop(store(member)).await.success());
        cluster.edit(member, |config| config.store.compare_interval = Duration::from_secs(1));
    }
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
}

async fn first_balance(cluster: &Cluster, member: u8) -> String {
    let sql = "SELECT balance FROM account WHERE id = 1";
    eventually(sql, async || cluster.connect(member).await.scalar(sql).await.ok()).await.to_string()
}

/// Has a replica fetch the rows of the other.
async fn make_a_copy(cluster: &Cluster, copy: u8) {
    assert!(cluster.stop(store(copy)).await.success());
    std::fs::write(cluster.data(store(copy)).join("engine/outvoted"), "anything").unwrap();
    cluster.restart(store(copy)).await;
}

/// A cluster in which one replica has a wrong row and the other has copied it, with the right member and the wrong one.
async fn with_a_copy_of_a_wrong_member(engine: Engine) -> (Cluster, u8, u8) {
    let (cluster, right, [wrong, copy]) = ledger(engine, "0s").await;
    spoil(&cluster, wrong).await;
    cluster.wait_until_settled().await;
    make_a_copy(&cluster, copy).await;
    assert_eq!(first_balance(&cluster, copy).await, "101");
    cluster.wait_until_settled().await;
    (cluster, right, wrong)
}

for_each_engine!(a_wrong_member_and_its_copy_outvote_nobody_in_a_comparison);
async fn a_wrong_member_and_its_copy_outvote_nobody_in_a_comparison(engine: Engine) {
    let (cluster, right, _) = with_a_copy_of_a_wrong_member(engine).await;
    begin_comparing(&cluster).await;
    // The first of these may be from the middle of a pass. The others are from after its end.
    for _ in 0..3 {
        let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 2").await;
        let is_seen = |report: &ClusterReport| {
            report.differences.iter().any(|it| it.versions.len() == 3 && it.position >= position)
        };
        let report = cluster.wait_for("all three to show the difference", is_seen).await;
        assert_eq!(report.differences[0].outvoted, []);
    }
    assert_eq!((&*first_balance(&cluster, right).await, kept(&cluster, right)), ("100", vec![]));
}

for_each_engine!(a_wrong_member_and_its_copy_outvote_nobody_on_a_later_record);
async fn a_wrong_member_and_its_copy_outvote_nobody_on_a_later_record(engine: Engine) {
    let (cluster, right, wrong) = with_a_copy_of_a_wrong_member(engine).await;
    cluster.synod(&format!("switchover --to {wrong}")).await.ok();
    let position = commit(&cluster, "UPDATE account SET balance = balance + 1 WHERE id = 1").await;
    let dispute = wait_for_dispute(&cluster, position, |it| it.applied.len() == 2).await;
    assert_eq!((dispute.verdict, dispute.stopped), (Verdict::Open, vec![MemberId::new(right)]));

    cluster.synod(&format!("dispute void {position} --yes")).await.ok();
    assert_eq!((&*first_balance(&cluster, right).await, kept(&cluster, right)), ("100", vec![]));
}

async fn wait_until_mended(cluster: &Cluster, member: u8) {
    wait_until("rows to be set aside", async || !kept(cluster, member).is_empty()).await;
    assert_eq!(first_balance(cluster, member).await, "100");
    cluster.wait_for("the difference to be forgotten", |report| report.differences.is_empty()).await;
}

async fn wait_until_cleared(cluster: &Cluster, member: u8) {
    wait_until("a pass to clear the copy", async || {
        let poll = cluster.remote().poll(PATIENCE).await;
        let status = poll.member(MemberId::new(member)).unwrap().store.clone();
        status.is_ok_and(|it| it.lineage.unwrap().donors.is_empty())
    })
    .await;
}

for_each_engine!(a_member_that_is_outvoted_again_serves_nothing_and_its_copy_votes_once_cleared);
async fn a_member_that_is_outvoted_again_serves_nothing_and_its_copy_votes_once_cleared(engine: Engine) {
    let (cluster, primary, [wrong, _]) = ledger(engine, "1s").await;
    spoil(&cluster, wrong).await;
    wait_until_mended(&cluster, wrong).await;

    spoil(&cluster, wrong).await;
    let verdict = cluster.data(store(wrong)).join("engine/outvoted");
    wait_until("the member to see that it is outvoted again", async || verdict.exists()).await;
    for run in 1..=2 {
        let waits = || cluster.output(store(wrong)).matches("again: serving nothing").count();
        wait_until("the member to wait", async || waits() == run).await;
        assert_eq!(cluster.get(store(wrong), "/health/replica").await.0, 503);
        if let Ok(mut session) = Connection::open(&cluster.options(wrong)).await {
            session.query("SELECT balance FROM account").await.unwrap_err();
        }
        assert_ne!(cluster.synod(&format!("switchover --to {wrong}")).await.code, Some(0));
        assert_eq!(kept(&cluster, wrong).len(), 1);
        assert!(cluster.stop(store(wrong)).await.success());
        cluster.spawn(store(wrong));
    }
    std::fs::remove_dir_all(&kept(&cluster, wrong)[0]).unwrap();
    wait_until_mended(&cluster, wrong).await;

    // It is a copy of the other replica, and the two are a majority again.
    wait_until_cleared(&cluster, wrong).await;
    spoil(&cluster, primary).await;
    wait_until_mended(&cluster, primary).await;
    assert_balances(&cluster, "100 100 100").await;
}

#[tokio::test]
async fn a_copy_does_not_wait_for_the_rest_between_two_passes() {
    let (cluster, primary, [copy, _]) = ledger(Engine::ROW_STORE, "24h").await;
    let passes = async || cluster.metric(store(primary), "synod_store_comparison_passes").await;
    // Each table makes the rest 2 s longer, so that it outlasts this test's patience.
    for table in 0..60 {
        cluster.write(&format!("CREATE TABLE IF NOT EXISTS t{table} (id INT PRIMARY KEY)")).await;
    }
    let before = passes().await;
    wait_until("a pass to end", async || passes().await > before).await;
    make_a_copy(&cluster, copy).await;
    assert_eq!(first_balance(&cluster, copy).await, "100");
    wait_until_cleared(&cluster, copy).await;
}
