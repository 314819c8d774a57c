//! Members compare their rows by themselves, and one that is outvoted is rebuilt.

use std::path::PathBuf;

use synod_config::{EngineKind, PasswordHash};
use synod_types::MemberId;

use crate::mariadb::behind_the_logs_back;
use crate::support::*;

const SUBJECT: &str = "synod.vault, row id = 10";

async fn start(engine: Engine) -> Cluster {
    let setup = engine.cluster(3).set("store.compare_interval=1s");
    let cluster = setup.expecting_differences().start().await;
    let rows: Vec<_> = (10..5000).map(|id| format!("({id}, 100)")).collect();
    cluster.write("CREATE TABLE IF NOT EXISTS vault (id INT PRIMARY KEY, gold BIGINT)").await;
    cluster
        .write(&format!("BEGIN; DELETE FROM vault; INSERT INTO vault VALUES {}; COMMIT", rows.join(",")))
        .await;
    cluster.wait_until_settled().await;
    cluster
}

/// Turns the first row's 100 into 101, on one member.
async fn plant(cluster: &Cluster, member: u8) {
    if cluster.config(member).engine == EngineKind::MariaDb {
        return behind_the_logs_back(cluster, member, "UPDATE vault SET gold = 101 WHERE id = 10").await;
    }
    cluster.stop(store(member)).await;
    synod_transactions::testing::tamper(&cluster.data(store(member)).join("engine"), DATABASE, "vault");
    cluster.restart(store(member)).await;
}

fn kept_folders(cluster: &Cluster, member: u8) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(cluster.data(store(member))).unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("diverged-")).collect()
}

/// Waits until `member` alone has set its rows aside, and has the right ones. It then removes those that were kept.
async fn expect_mended(cluster: &Cluster, member: u8) {
    let told = format!("Member {member} keeps rows that a majority outvoted in {SUBJECT}");
    let tells = |report: &ClusterReport| report.advice.iter().any(|advice| advice.starts_with(&told));
    cluster
        .wait_for("the member to be mended", |report| tells(report) && report.health == Health::Healthy)
        .await;
    assert!(cluster.synod("status").await.ok().contains(&told));
    assert_eq!(cluster.metric(store(member), "synod_store_kept_folders").await, 1.0);
    assert!(cluster.output(store(member)).contains("the checkpoint has arrived"));
    for other in cluster.members() {
        let gold = cluster.connect(other).await.scalar("SELECT gold FROM vault WHERE id = 10").await.unwrap();
        assert_eq!(gold.to_string(), "100");
        assert_eq!(kept_folders(cluster, other).len(), usize::from(other == member));
    }
    let kept = kept_folders(cluster, member).remove(0);
    assert!(bytes_in(&kept) > 10_000, "the rows themselves are kept");
    std::fs::remove_dir_all(kept).unwrap();
    cluster.wait_for("status to forget the kept rows", |report| !tells(report)).await;
}

for_each_engine!(a_difference_is_found_and_mended_on_a_replica_and_on_the_primary);
async fn a_difference_is_found_and_mended_on_a_replica_and_on_the_primary(engine: Engine) {
    let cluster = start(engine).await;
    let payments = cluster.pay().await;
    let [first, second] = cluster.others(cluster.primary().await)[..] else { unreachable!() };
    plant(&cluster, first).await;
    expect_mended(&cluster, first).await;

    // With one of three down, there is no majority. The difference is told, outlasts a failover, and moves nothing.
    cluster.kill(store(first));
    plant(&cluster, second).await;
    cluster.wait_for("a difference", |report| !report.differences.is_empty()).await;
    let wanted = Some(MemberId::new(second));
    wait_until("the wrong member to be the primary", async || {
        cluster.synod(&format!("switchover --to {second}")).await;
        cluster.remote().report().await.primary == wanted
    })
    .await;
    payments.wait_for_more(10).await;
    let since = cluster.remote().report().await.members.iter().filter_map(|member| member.applied).max();
    let is_seen_again =
        |report: &ClusterReport| report.differences.iter().any(|it| Some(it.position) > since);
    let report = cluster.wait_for("the new primary to see it too", is_seen_again).await;
    assert_eq!((report.health, &*report.differences[0].outvoted), (Health::Degraded, &[][..]));
    let said = cluster.synod("status").await.fails(1, "members are known to differ").stdout;
    assert!(said.contains(&format!("Members are known to differ in {SUBJECT}")), "{said}");
    assert!(
        said.lines().any(|line| line.contains(&format!("member {second}: ")) && line.contains("101")),
        "{said}"
    );
    assert_eq!(cluster.metric(store(second), "synod_store_differences").await, 1.0);
    assert!(cluster.members().into_iter().all(|member| kept_folders(&cluster, member).is_empty()));

    cluster.restart(store(first)).await;
    expect_mended(&cluster, second).await;
    assert!(cluster.output(store(second)).contains(": its rows are outvoted"), "it has handed over");
    payments.wait_for_more(10).await;
    payments.finish().await.check(&cluster).await;
}

/// Waits until a pass that began after the call has ended.
async fn wait_for_a_whole_pass(cluster: &Cluster) {
    let passes =
        async || cluster.metric(store(cluster.primary().await), "synod_store_comparison_passes").await;
    let before = passes().await;
    wait_until("two passes to end", async || passes().await >= before + 2.0).await;
}

for_each_engine!(nothing_is_found_through_schema_changes_and_failovers);
async fn nothing_is_found_through_schema_changes_and_failovers(engine: Engine) {
    let cluster = start(engine).await;
    let payments = cluster.pay().await;
    if engine.name == "mariadb" {
        // All of these leave the primary with something that the replicas rightly lack.
        cluster
            .write(
                "CREATE SEQUENCE IF NOT EXISTS tickets NOCACHE;
                 CREATE TABLE IF NOT EXISTS visits (id SERIAL PRIMARY KEY, seen DOUBLE AS (RAND()) VIRTUAL);
                 CREATE EVENT IF NOT EXISTS nightly ON SCHEDULE EVERY 1 DAY DO DO 1;
                 INSERT INTO visits () VALUES ();
                 BEGIN; INSERT INTO visits () VALUES (); DO NEXTVAL(tickets); ROLLBACK",
            )
            .await;
    }
    for round in 0..3 {
        // Each member gets the new user when it is restarted, so two passes see it on some members only.
        let primary = cluster.primary().await;
        cluster.edit(primary, |config| {
            let mut user = config.users[0].clone();
            user.name = format!("newcomer{round}");
            user.password_hash = PasswordHash::of("another");
            config.users.push(user);
        });
        cluster.restart(store(primary)).await;
        for table in 0..3 {
            let key = ["INT", "VARCHAR(9)"][(round + table) % 2];
            cluster.write(&format!("DROP TABLE IF EXISTS t{table}")).await;
            cluster
                .write(&format!("CREATE TABLE IF NOT EXISTS t{table} (id {key} PRIMARY KEY, n INT)"))
                .await;
            cluster
                .write(&format!("BEGIN; DELETE FROM t{table}; INSERT INTO t{table} VALUES ('1', 2); COMMIT"))
                .await;
            payments.wait_for_more(100).await;
        }
        wait_for_a_whole_pass(&cluster).await;
    }
    for member in cluster.members() {
        let output = cluster.output(store(member));
        assert!(!output.contains("members differ") && !output.contains("outvoted"), "{output}");
    }
    let ledger = payments.finish().await;
    for member in cluster.members() {
        ledger.check_member(&cluster, member).await;
    }
}

/// The verdict lies among the rows, so a crash just after it is the same as this.
#[tokio::test]
async fn a_member_that_was_outvoted_before_it_crashed_never_serves_those_rows() {
    let cluster = Cluster::start().await;
    cluster
        .write("CREATE TABLE vault (id INT PRIMARY KEY, gold BIGINT); INSERT INTO vault VALUES (10, 100)")
        .await;
    let member = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    cluster.stop(store(member)).await;
    let rows = cluster.data(store(member)).join("engine");
    synod_transactions::testing::tamper(&rows, DATABASE, "vault");
    std::fs::write(rows.join("outvoted"), SUBJECT).unwrap();
    cluster.restart(store(member)).await;
    let gold = cluster.connect(member).await.scalar("SELECT gold FROM vault").await.unwrap();
    assert_eq!((&*gold.to_string(), kept_folders(&cluster, member).len()), ("100", 1));
}
