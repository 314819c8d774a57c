//! A rolling upgrade from the released build, under load. `make upgrade` builds that release from the history and runs this.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use synod_types::Level;

use crate::mariadb::as_owner;
use crate::support::*;

/// Names the folder with the release's `synod` and `libsynod_wsrep.so`.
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

async fn upgrade(engine: &str) {
    let old = std::env::var(VARIABLE).expect(VARIABLE) + "/synod";
    let cluster = Cluster::laid_out_in(Home::new(1), "cluster");
    let run_old = async |line: &str| {
        let line = format!("{line} --dir {}", cluster.folder);
        run(&old, &Vec::from_iter(line.split_whitespace())).await
    };
    let spawn_old = |process: Process| {
        cluster.spawn_with(process, |command| {
            let mut older = Command::new(&old);
            let output = File::options().append(true).open(cluster.folder.output_file(process)).unwrap();
            older.args(command.get_args()).stdout(output.try_clone().unwrap()).stderr(output);
            *command = older;
        })
    };
    let modest = "--set store.memory=64MiB --set store.threads=2 --set log.segment_size=4MiB";
    run_old(&format!(
        "up --no-start --engine {engine} --port {} --password {PASSWORD} {modest}",
        cluster.ports.0
    ))
    .await
    .ok();
    cluster.folder.processes().into_iter().for_each(spawn_old);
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
            // Only the release replaces a table that exists. This build's applier must do the same.
            if engine == "mariadb" && step == "one_new" && member != 1 {
                let replacement = format!("CREATE OR REPLACE TABLE {name} (id INT PRIMARY KEY, n INT)");
                cluster.write(&format!("{replacement}; REPLACE {name} VALUES (2, 2)")).await;
                cluster.wait_until_settled().await;
                assert!(!cluster.output(store(1)).contains("cannot apply"), "{}", cluster.output(store(1)));
            }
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
        run_old("verify").await.ok();
    };
    let switch = async |member, spawn: &dyn Fn(Process)| {
        for process in [store(member), log(member)] {
            assert!(cluster.stop(process).await.success(), "{}", cluster.output(process));
        }
        [log(member), store(member)].into_iter().for_each(spawn);
    };
    let spawn_new = |process| cluster.spawn(process);

    switch(1, &spawn_new).await;
    exercise("one_new").await;
    switch(1, &spawn_old).await;
    exercise("rolled_back").await;
    switch(3, &spawn_new).await;
    cluster.wait_until_settled().await;
    switch(1, &spawn_new).await;
    exercise("two_new").await;
    cluster.synod("finish-upgrade").await.fails(1, "member 2 runs");

    // An old member and a new one each take over from a primary of the other build that dies.
    for (dying, bystander, spawn) in [(3, 1, &spawn_new as &dyn Fn(Process)), (2, 3, &spawn_old)] {
        let switchover = format!("switchover --to {dying}");
        wait_until(&switchover, async || cluster.synod(&switchover).await.code == Some(0)).await;
        cluster.stop(store(bystander)).await;
        cluster.kill_member(dying);
        cluster.primary_other_than(dying).await;
        payments.wait_for_more(100).await;
        [log(dying), store(dying)].into_iter().for_each(spawn);
        cluster.spawn(store(bystander));
        cluster.wait_until_settled().await;
    }

    switch(2, &spawn_new).await;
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
