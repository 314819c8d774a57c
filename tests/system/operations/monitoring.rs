//! What monitoring and a service manager see: metrics, health, alerts, and the answer to SIGTERM.

use std::collections::BTreeSet;

use crate::support::*;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy");

#[tokio::test]
async fn metrics_show_the_work_and_the_failover() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let first = cluster.primary().await;
    cluster.kill_member(first);
    let second = cluster.primary_other_than(first).await;
    payments.wait_for_more(100).await;

    for (process, name) in [
        (log(second), "synod_log_fsync_seconds_count"),
        (log(second), "synod_log_batch_transactions_count"),
        (log(second), "synod_log_elections_total"),
        (log(second), "synod_log_chosen_position"),
        (log(second), "synod_disk_used_bytes"),
        (store(second), "synod_store_commit_seconds_count"),
        (store(second), "synod_store_applied_position"),
        (store(second), "synod_store_primary"),
        (store(second), "synod_disk_used_bytes"),
        (Process::Router, "synod_router_connections"),
        (Process::Router, "process_resident_memory_bytes"),
    ] {
        assert!(cluster.metric(process, name).await > 0.0, "{process} shows no {name}");
    }
    cluster.metric(log(second), "synod_log_refusals_total").await;
    cluster.metric(store(second), "synod_store_lag_transactions").await;
    cluster.metric(store(second), "synod_store_discarded_transactions_total").await;
}

#[tokio::test]
async fn promtool_accepts_the_metrics_and_the_alerts_use_only_real_ones() {
    let cluster = Cluster::of(1).start().await;
    let mut served = String::new();
    for process in cluster.folder.processes() {
        let (file, (_, text)) =
            (cluster.folder.path().join("scraped"), cluster.get(process, "/metrics").await);
        std::fs::write(&file, &text).unwrap();
        run("sh", &["-c", &format!("promtool check metrics < {}", file.display())]).await.ok();
        served += &text;
    }
    let mariadb = Cluster::of(1).options(&["--engine", "mariadb"]).start().await;
    for process in [store(1), Process::Binlog] {
        served += &mariadb.get(process, "/metrics").await.1;
    }
    fn names(text: &str) -> BTreeSet<&str> {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        words.filter(|word| word.starts_with("synod_") || word.starts_with("process_")).collect()
    }
    let alerts = std::fs::read_to_string(format!("{DEPLOY}/prometheus/alerts.yml")).unwrap();
    let invented: Vec<_> = names(&alerts).difference(&names(&served)).copied().collect();
    assert!(invented.is_empty(), "no process serves {invented:?}");
}

#[tokio::test]
async fn the_alerts_fire_when_they_should() {
    run("promtool", &["check", "config", &format!("{DEPLOY}/prometheus/prometheus.yml")]).await.ok();
    run("promtool", &["test", "rules", &format!("{DEPLOY}/prometheus/alerts-test.yml")]).await.ok();
}

#[tokio::test]
async fn a_primary_whose_log_node_is_frozen_does_not_pass_beside_its_successor() {
    let cluster = Cluster::of(3).options(&["--lease", "4s"]).start().await;
    let passes = async |member| cluster.get(store(member), "/health/primary").await.0 == 200;
    let former = cluster.primary().await;
    cluster.freeze(log(former));
    let others = cluster.others(former);
    wait_until("a successor", async || passes(others[0]).await || passes(others[1]).await).await;
    assert!(!passes(former).await);
    cluster.wake(log(former));
}

#[tokio::test]
async fn health_endpoints_lead_a_balancer_to_the_primary_and_to_fresh_replicas() {
    let cluster = Cluster::of(3).proxied().start().await;
    let expect = async |member: u8, primary: u16, replica: u16| {
        let code = async |path| cluster.get(store(member), path).await.0;
        let codes = async || (code("/health/primary").await, code("/health/replica").await);
        wait_until(&format!("member {member}: {primary}, {replica}"), async || {
            codes().await == (primary, replica)
        })
        .await;
    };
    let first = cluster.primary().await;
    expect(first, 200, 503).await;
    expect(cluster.others(first)[0], 503, 200).await;
    let expect_plain = async |processes: &[Process], code: u16| {
        for &process in processes {
            let has_code = async || cluster.get(process, "/health").await.0 == code;
            wait_until(&format!("{process}: {code}"), has_code).await;
        }
    };
    expect_plain(&cluster.folder.processes(), 200).await;

    cluster.isolate(first);
    expect(cluster.primary_other_than(first).await, 200, 503).await;
    expect(first, 503, 503).await;
    expect_plain(&[log(first), store(first)], 503).await;
    cluster.heal();
    expect(first, 503, 200).await;
    expect_plain(&cluster.folder.processes(), 200).await;

    // A deposed primary fails for a moment anyway, so only a replica shows that a store minds the silence.
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.isolate(replica);
    wait_until("the replica to miss its primary", async || {
        let (code, why) = cluster.get(store(replica), "/health").await;
        code == 503 && why.contains("hears from no primary")
    })
    .await;
}

#[tokio::test]
async fn sigterm_on_a_primary_hands_over_first() {
    // A lease that was left to lapse would stop writes for 13 s. Many payers keep commits in flight.
    let cluster = Cluster::of(3).set("lease=20s").start().await;
    let payments = cluster.pay_with(32, 0).await;
    let first = cluster.primary().await;
    assert!(cluster.stop(store(first)).await.success());
    payments.wait_for_more(100).await;
    let second = cluster.primary_other_than(first).await;
    cluster.restart(store(first)).await;
    cluster.wait_until_settled().await;

    assert!(cluster.stop(log(second)).await.success());
    payments.wait_for_more(100).await;
    cluster.restart(log(second)).await;

    let ledger = payments.finish().await;
    assert!(ledger.longest_gap.as_secs() < 10, "writes waited {:?}", ledger.longest_gap);
    ledger.check(&cluster).await;
    let stored = cluster.write("SELECT COUNT(*) FROM synod.payments").await.text();
    assert_eq!(stored, [[ledger.acknowledged.len().to_string()]], "a commit was left without its answer");
}

#[tokio::test]
async fn the_systemd_units_run_commands_that_exist() {
    for role in ["log", "store", "router", "binlog"] {
        let unit = std::fs::read_to_string(format!("{DEPLOY}/systemd/synod-{role}@.service")).unwrap();
        let command =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/synod ")).unwrap();
        synod(command).await.fails(1, "cannot be read");
    }
}
