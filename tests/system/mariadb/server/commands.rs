//! The commands and the monitoring that no other topic meets on MariaDB. `runbook::mariadb` has the rest.

use std::collections::BTreeSet;

use serde_json::Value;
use synod_mysql_protocol::client::{Connection, Tls};

use crate::mariadb::{ask, mariadb};
use crate::support::*;

#[tokio::test]
async fn a_fleet_starts_names_its_engine_and_comes_back_with_its_rows() {
    let home = Home::new(2);
    let options = home.path().join("own.cnf");
    std::fs::write(&options, "[mariadbd]\nmax_heap_table_size = 1M\n").unwrap();
    let shape = format!("--clusters 2 --members 2,1 --port {} --engine mariadb", home.port());
    let own = format!("--password {PASSWORD} --set mariadb.options_file={}", options.display());
    synod(&format!("fleet up --dir {home} {shape} {own}")).await.ok();
    let login =
        format!("mariadb --no-defaults -h127.0.0.1 -P{} -u{USER} -p{PASSWORD} {DATABASE}", home.port());
    let sql = async |sql| run("sh", &["-c", &format!("{login} -Ne '{sql}'")]).await.ok();
    sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (@@max_heap_table_size)").await;

    synod(&format!("fleet down --dir {home}")).await.ok();
    synod(&format!("fleet up --dir {home}")).await.ok();
    assert_eq!(sql("SELECT id FROM t").await, "1048576\n");
    let clusters = eventually("health", async || {
        let status = synod(&format!("fleet status --json --dir {home}")).await.ok();
        let clusters: Vec<Value> = serde_json::from_str(&status).unwrap();
        clusters.iter().all(|it| it["health"] == "healthy").then_some(clusters)
    })
    .await;
    assert_eq!(clusters.iter().map(|it| &it["engine"]).collect::<Vec<_>>(), ["mariadb"; 2]);
    synod(&format!("fleet down --dir {home}")).await.ok();
}

#[tokio::test]
async fn load_txn_metrics_and_health_work_as_on_the_stand_in() {
    let cluster = mariadb(3).start().await;
    let load =
        "load --duration 500ms --rate 100 --accounts 100 --connections 2 --payment double-entry --scans";
    assert!(cluster.synod(load).await.ok().contains("the money adds up"));
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    let committed = ask(&mut session, "SELECT synod_txn_id()").await;
    let abandoned =
        ask(&mut session, "INSERT INTO t VALUES (1); BEGIN; DELETE FROM t; SELECT synod_txn_id()").await;
    assert_eq!(cluster.synod(&format!("txn {committed}")).await.ok(), "committed\n");
    assert_eq!(cluster.synod(&format!("txn {abandoned}")).await.ok(), "aborted\n");

    let first = cluster.primary().await;
    for name in ["store_commit_seconds_count", "store_applied_position", "store_primary", "disk_used_bytes"] {
        assert!(cluster.metric(store(first), &format!("synod_{name}")).await > 0.0, "{name}");
    }
    let (file, (_, served)) =
        (cluster.folder.path().join("scraped"), cluster.get(store(first), "/metrics").await);
    std::fs::write(&file, &served).unwrap();
    run("sh", &["-c", &format!("promtool check metrics < {}", file.display())]).await.ok();
    // An alert on a metric that only the stand-in has would never fire.
    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        words.filter(|word| word.starts_with("synod_store_")).map(Into::into).collect()
    };
    let alerts = names(include_str!("../../../../deploy/prometheus/alerts.yml"));
    assert_eq!(Vec::from_iter(alerts.difference(&names(&served))), [""; 0]);

    cluster.synod("switchover").await.ok();
    let second = cluster.primary_other_than(first).await;
    for member in cluster.members() {
        let code = async |path| cluster.get(store(member), path).await.0;
        let codes =
            async || [code("/health").await, code("/health/primary").await, code("/health/replica").await];
        let expected = if member == second { [200, 200, 503] } else { [200, 503, 200] };
        wait_until(&format!("member {member}: {expected:?}"), async || codes().await == expected).await;
    }
}

#[tokio::test]
async fn the_authority_is_replaced_without_a_failover_and_the_sql_port_follows() {
    // The lease is long, so that any change of epoch is the certificates' doing.
    let cluster = mariadb(3).set("lease=10s").start().await;
    let (payments, before) = (cluster.pay().await, cluster.status().await);
    let trust = || Tls::trusting(&std::fs::read(cluster.config(1).tls.unwrap().ca).unwrap()).unwrap();
    let old = trust();
    for step in ["renew", "revoke 1 2 3", "new-authority", "renew", "drop-authority"] {
        cluster.synod(&format!("cert {step}")).await.ok();
        payments.wait_for_more(20).await;
    }
    for member in cluster.members() {
        Connection::open(&cluster.options(member).tls(trust())).await.unwrap();
        assert!(Connection::open(&cluster.options(member).tls(old.clone())).await.is_err());
    }
    let ledger = payments.finish().await;
    assert_eq!(
        (ledger.refused.len(), ledger.unknown.len(), cluster.status().await.epoch),
        (0, 0, before.epoch)
    );
    ledger.check(&cluster).await;
}

/// The server finds that out only when it listens already.
#[tokio::test]
async fn up_names_a_time_zone_that_the_server_does_not_know() {
    let cluster = crate::mariadb::mariadb(1).create();
    let options = cluster.folder.path().join("own.cnf");
    std::fs::write(&options, "[mariadbd]\ndefault_time_zone = Europe/Nowhere\n").unwrap();
    cluster.edit(1, |config| config.mariadb.options_file = Some(options));
    cluster.synod("up").await.fails(1, "Europe/Nowhere");
}
