//! A rolling upgrade from the released build, under load. `make upgrade` builds that release from the history and runs this.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use synod_types::Level;

use crate::mariadb::as_owner;
use crate::support::*;

/// Names the folder with the release's `synod` and its libraries.
const VARIABLE: &str = "SYNOD_OLD_BUILD";

#[tokio::test]
#[ignore = "it needs the released build: run `make upgrade`"]
async fn on_the_row_store() {
    upgrade("rowstore").await;
}

#[tokio::test]
#[ignore = "it needs the released build: run `make upgrade`"]
async fn on_mariadb() {
    upgrade("mariadb").await;
}

fn old_binary() -> String {
    std::env::var(VARIABLE).expect(VARIABLE) + "/synod"
}

async fn run_old(cluster: &Cluster, line: &str) -> Run {
    let line = format!("{line} --dir {}", cluster.folder);
    run(&old_binary(), &Vec::from_iter(line.split_whitespace())).await
}

pub fn spawn_old(cluster: &Cluster, process: Process) {
    cluster.spawn_with(process, |command| {
        let mut older = Command::new(old_binary());
        let output = File::options().append(true).open(cluster.folder.output_file(process)).unwrap();
        older.args(command.get_args()).stdout(output.try_clone().unwrap()).stderr(output);
        *command = older;
    })
}

/// Has the release found a cluster, and starts that.
pub async fn start_old(engine: &str) -> Cluster {
    let cluster = Cluster::laid_out_in(Home::new(1), "cluster");
    let modest = "--set store.memory=64MiB --set store.threads=2 --set log.segment_size=4MiB";
    let up =
        format!("up --no-start --engine {engine} --port {} --password {PASSWORD} {modest}", cluster.ports.0);
    run_old(&cluster, &up).await.ok();
    cluster.folder.processes().into_iter().for_each(|process| spawn_old(&cluster, process));
    cluster
}

/// Restarts a member with the build that `spawn` runs.
pub async fn switch(cluster: &Cluster, member: u8, spawn: fn(&Cluster, Process)) {
    for process in [store(member), log(member)] {
        assert!(cluster.stop(process).await.success(), "{}", cluster.output(process));
    }
    [log(member), store(member)].into_iter().for_each(|process| spawn(cluster, process));
}

/// With only member 2 left on the release, has each build take over from a primary of the other that dies.
pub async fn fail_over_between_builds(cluster: &Cluster, wait_for_payments: impl AsyncFn()) {
    for (dying, bystander, spawn) in [(3, 1, Cluster::spawn as fn(&Cluster, Process)), (2, 3, spawn_old)] {
        let switchover = format!("switchover --to {dying}");
        wait_until(&switchover, async || cluster.synod(&switchover).await.code == Some(0)).await;
        cluster.stop(store(bystander)).await;
        cluster.kill_member(dying);
        cluster.primary_other_than(dying).await;
        wait_for_payments().await;
        [log(dying), store(dying)].into_iter().for_each(|process| spawn(cluster, process));
        cluster.spawn(store(bystander));
        cluster.wait_until_settled().await;
    }
}

async fn upgrade(engine: &str) {
    let cluster = start_old(engine).await;
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    cluster.wait_until_settled().await;
    let payments = cluster.pay().await;

    // Each member in turn takes writes, a schema change and a new account. The commands of both builds compare the members.
    let exercise = async |step: &str| {
        for member in cluster.members() {
            cluster.wait_until_settled().await;
            let switchover = format!("switchover --to {member}");
            wait_until(&switchover, async || cluster.synod(&switchover).await.code == Some(0)).await;
            payments.wait_for_more(100).await;
            let name = format!("{step}_{member}");
            cluster
                .write(&format!(
                    "CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY); DELETE FROM {name}; INSERT INTO {name} VALUES (1)"
                ))
                .await;
            if engine == "mariadb" {
                let grant = format!("GRANT SELECT ON {name} TO {name} IDENTIFIED BY 'own'");
                wait_until(&grant, async || {
                    as_owner(&cluster, cluster.primary().await, &grant).await.code == Some(0)
                })
                .await;
            }
        }
        cluster.wait_until_settled().await;
        cluster.synod("verify").await.ok();
        run_old(&cluster, "verify").await.ok();
    };

    switch(&cluster, 1, Cluster::spawn).await;
    exercise("one_new").await;
    switch(&cluster, 1, spawn_old).await;
    exercise("rolled_back").await;
    switch(&cluster, 3, Cluster::spawn).await;
    cluster.wait_until_settled().await;
    switch(&cluster, 1, Cluster::spawn).await;
    exercise("two_new").await;
    fail_over_between_builds(&cluster, async || payments.wait_for_more(100).await).await;

    switch(&cluster, 2, Cluster::spawn).await;
    cluster.wait_until_settled().await;
    cluster.synod("finish-upgrade").await.ok();
    cluster.wait_for("the new level", |report| report.format_level == Some(Level::NEWEST)).await;
    // The router is still the old one.
    exercise("finished").await;
    cluster.restart(Process::Router).await;
    payments.wait_for_more(100).await;

    let ledger = payments.finish().await;
    ledger.check(&cluster).await;
    assert!(ledger.longest_gap < Duration::from_secs(10), "writes stopped for {:?}", ledger.longest_gap);
    for member in cluster.members() {
        assert!(crate::operations::runbook::disputes::kept(&cluster, member).is_empty());
    }
    println!("{} payments, and at most {:?} between two", ledger.acknowledged.len(), ledger.longest_gap);
}
