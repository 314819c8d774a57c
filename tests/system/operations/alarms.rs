//! Status, the health checks, the metrics behind the alerts and `member wait` all tell when payments are stopped, or
//! one crash away from that.

use synod_types::MemberId;

use crate::mariadb::mariadb;
use crate::support::*;

/// Waits until `synod status` exits with 1 for this reason, and gives what it printed.
async fn expect_alarm(cluster: &Cluster, reason: &str) -> String {
    let failing = async || Some(cluster.synod("status").await).filter(|run| run.stderr.contains(reason));
    let said = eventually(reason, failing).await.fails(1, reason).stdout;
    assert!(!said.contains("healthy"), "{said}");
    said
}

/// Waits until a store's `/health` fails with these words.
async fn expect_unhealthy(cluster: &Cluster, member: u8, words: &str) {
    wait_until(words, async || {
        let (code, text) = cluster.get(store(member), "/health").await;
        code == 503 && text.contains(words)
    })
    .await;
}

/// A MariaDB cluster, its primary and a replica.
async fn with_a_table() -> (Cluster, u8, u8) {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    (cluster, primary, replica)
}

/// A named pipe stands in for a table that takes long to copy: a member waits at it, to read the table's triggers.
async fn hold_changes(cluster: &Cluster, member: u8) {
    let pipe = cluster.data(store(member)).join("engine/synod/t.TRG");
    run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
}

#[tokio::test]
async fn a_long_schema_change_shows_on_the_primary() {
    let (cluster, primary, replica) = with_a_table().await;
    for member in cluster.members() {
        hold_changes(&cluster, member).await;
    }
    let mut session = cluster.connect(primary).await;
    session.send("RENAME TABLE t TO u");
    session.flush().await.unwrap();

    let said = expect_alarm(&cluster, "writes are held up").await;
    assert!(said.contains("because a schema change is running on the primary"), "{said}");
    expect_unhealthy(&cluster, primary, "schema change").await;
    assert!(cluster.metric(store(primary), "synod_store_writes_held_seconds").await >= 1.0);
    assert_eq!(cluster.get(store(primary), "/health/primary").await.0, 200);
    cluster.synod(&format!("member wait {replica} --timeout 1s")).await.fails(1, "schema change");

    // The change is void, so no replica comes to its pipe.
    cluster.kill(store(primary));
    cluster.write("CREATE TABLE later (id INT PRIMARY KEY)").await;
}

#[tokio::test]
async fn a_long_schema_change_shows_on_the_replicas() {
    let (cluster, primary, replica) = with_a_table().await;
    for member in cluster.others(primary) {
        hold_changes(&cluster, member).await;
    }
    cluster.connect(primary).await.query("RENAME TABLE t TO u").await.unwrap();

    cluster.kill(store(primary));
    let said = expect_alarm(&cluster, "takes no writes").await;
    assert!(said.contains("No writes"), "{said}");
    let running = format!("Member {replica} is ");
    let report = cluster
        .wait_for("the replicas to run it", |report| {
            report
                .advice
                .iter()
                .any(|line| line.starts_with(&running) && line.contains("running a schema change"))
        })
        .await;
    assert!(report.member(MemberId::new(replica)).unwrap().lag_ms >= Some(1000));
    cluster.synod(&format!("member wait {replica} --timeout 1s")).await.fails(1, "s behind");
}

#[tokio::test]
async fn a_primary_whose_replicas_have_stopped_has_no_successor() {
    let cluster = Cluster::start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replicas = cluster.others(primary);
    cluster.freeze(store(replicas[0]));
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let is_late =
        |report: &ClusterReport| report.member(MemberId::new(replicas[0])).unwrap().lag_ms > Some(2000);
    assert_eq!(cluster.wait_for("its lag to grow", is_late).await.alarm(), None);

    cluster.freeze(store(replicas[1]));
    let said = expect_alarm(&cluster, "no member could take over").await;
    assert!(said.contains(&format!("No member could take over: member {} is down", replicas[0])), "{said}");
    expect_unhealthy(&cluster, primary, "no other member could take over").await;
    assert_eq!(cluster.metric(store(primary), "synod_store_lacks_successor").await, 1.0);

    replicas.iter().for_each(|&replica| cluster.wake(store(replica)));
    cluster.wait_until_settled().await;
    cluster.synod("status").await.ok();
    wait_until("health", async || cluster.get(store(primary), "/health").await.0 == 200).await;
}

#[tokio::test]
async fn a_table_that_cannot_be_read_is_named_until_it_is_gone() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE fine (id INT PRIMARY KEY)").await;
    // InnoDB has no table for this definition, and no file is missing or damaged, so no scrub finds fault.
    let definition = |table| cluster.data(store(1)).join(format!("engine/synod/{table}.frm"));
    std::fs::copy(definition("fine"), definition("t")).unwrap();
    cluster.connect(1).await.query("SELECT * FROM t").await.unwrap_err();
    // After a restart it must be found with no client's help.
    for _ in 0..2 {
        let said = expect_alarm(&cluster, "a table cannot be read").await;
        assert!(
            said.contains(
                "Table synod.t cannot be read on member 1: Table 'synod.t' doesn't exist in engine"
            ),
            "{said}"
        );
        expect_unhealthy(&cluster, 1, "table synod.t cannot be read").await;
        assert_eq!(cluster.metric(store(1), "synod_store_unreadable_tables").await, 1.0);
        cluster.restart(store(1)).await;
    }
    expect_alarm(&cluster, "a table cannot be read").await;
    std::fs::remove_file(definition("t")).unwrap();
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn a_binlog_server_that_does_not_run_is_no_trouble() {
    let cluster = mariadb(1).start().await;
    cluster.kill(Process::Binlog);
    cluster.wait_until_settled().await;
    let said = cluster.synod("status").await.ok();
    assert!(said.starts_with("healthy") && said.contains("Start it if anything reads the binlog"), "{said}");
}
