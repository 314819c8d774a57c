//! Runs the recipes of docs/using/transaction-ids.md, as they stand in `examples/`, while their answers get lost.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use tokio::process::{Child, Command};

use crate::rowstore::clients::{CONNECTOR_J, PYTHON};
use crate::support::*;

const IN_PYTHON: &str = include_str!("../../../../../examples/commits.py");
const IN_JAVA: &str = include_str!("../../../../../examples/Commits.java");
const RECIPES: [&str; 3] = ["asking", "one_round_trip", "by_key"];

async fn start(engine: &str) -> Cluster {
    Cluster::of(3).options(&["--engine", engine]).start().await
}

#[tokio::test]
async fn the_guides_code_pays_exactly_once_however_the_answer_is_lost() {
    lose_answers(start("rowstore").await).await;
}

#[tokio::test]
async fn on_mariadb_the_guides_code_pays_exactly_once_however_the_answer_is_lost() {
    lose_answers(start("mariadb").await).await;
}

async fn lose_answers(cluster: Cluster) {
    let program = IN_PYTHON.to_owned() + include_str!("mishaps.py");
    let (port, primary) = (cluster.ports.router().port().to_string(), cluster.primary().await);
    let pid = cluster.pid(store(primary)).unwrap().as_raw_nonzero().to_string();
    let printed = run(PYTHON, &["-c", &program, &port, USER, PASSWORD, DATABASE, &pid]).await.ok();
    // A fifth payment was made once, and then left unknown.
    assert_eq!(printed.trim(), "4 payments, balances (95, 105)");
}

/// The two programs beside this file. Each payment is a row of `paid` that has the attempt's ID in
/// its key, so a payment that is made twice has two rows.
struct Payers([Child; 2]);

impl Payers {
    async fn start(cluster: &Cluster, folder: &std::path::Path) -> Self {
        let columns = "recipe VARCHAR(40), payment BIGINT";
        let paid = format!("paid ({columns}, attempt VARCHAR(50), PRIMARY KEY (recipe, payment, attempt))");
        let keys = format!("payment_keys ({columns}, PRIMARY KEY (recipe, payment))");
        for table in [paid, keys] {
            cluster.write(&format!("CREATE TABLE IF NOT EXISTS {table}")).await;
        }
        let (guide, payers) = (folder.join("Commits.java"), folder.join("Payers.java"));
        std::fs::write(&guide, IN_JAVA).unwrap();
        std::fs::write(&payers, include_str!("Payers.java")).unwrap();
        run("javac", &[guide.to_str().unwrap(), payers.to_str().unwrap()]).await.ok();

        let spawn = |program: &str, args: &[&str]| {
            let login = [&cluster.ports.router().port().to_string(), USER, PASSWORD, DATABASE];
            let mut command = Command::new(program);
            command.args(args).args(login).stdin(Stdio::piped()).stdout(Stdio::piped());
            command.kill_on_drop(true).spawn().unwrap()
        };
        Self([
            spawn(PYTHON, &["-c", &(IN_PYTHON.to_owned() + include_str!("payers.py"))]),
            spawn("java", &["-Xmx256m", "-cp", &format!("{CONNECTOR_J}:{}", folder.display()), "Payers"]),
        ])
    }

    /// Waits until every recipe has made some more payments.
    async fn wait_for_more(&mut self, cluster: &Cluster) {
        let last = async |recipe: &str| {
            let sql = format!("SELECT COALESCE(MAX(payment), 0) FROM paid WHERE recipe = '{recipe}'");
            cluster.write(&sql).await.rows[0][0].as_i64().unwrap()
        };
        let mut targets = Vec::new();
        for recipe in ["python", "java"].iter().flat_map(|driver| RECIPES.map(|it| format!("{driver}_{it}")))
        {
            targets.push((last(&recipe).await + 10, recipe));
        }
        for (target, recipe) in targets {
            wait_until(&format!("more payments by {recipe}"), async || {
                assert!(
                    self.0.iter_mut().all(|child| child.try_wait().unwrap().is_none()),
                    "a payer gave up"
                );
                last(&recipe).await >= target
            })
            .await;
        }
    }

    /// How many payments each recipe was asked to make.
    async fn finish(self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for child in self.0 {
            // This closes its input, which tells it to stop.
            let output = tokio::time::timeout(PATIENCE, child.wait_with_output()).await.unwrap().unwrap();
            assert!(output.status.success());
            for line in String::from_utf8(output.stdout).unwrap().lines() {
                let (recipe, count) = line.split_once(' ').unwrap();
                counts.insert(recipe.to_owned(), count.parse().unwrap());
            }
        }
        counts
    }
}

#[tokio::test]
async fn every_recipe_pays_exactly_once_in_both_drivers_across_switchovers_and_crashes() {
    pay_through_faults(start("rowstore").await).await;
}

#[tokio::test]
async fn on_mariadb_every_recipe_pays_exactly_once_in_both_drivers_across_switchovers_and_crashes() {
    pay_through_faults(start("mariadb").await).await;
}

async fn pay_through_faults(cluster: Cluster) {
    let folder = tempfile::tempdir().unwrap();
    let mut payers = Payers::start(&cluster, folder.path()).await;
    for _ in 0..8 {
        payers.wait_for_more(&cluster).await;
        let next = cluster.wait_until_settled().await.primary.unwrap().get() % 3 + 1;
        cluster.synod(&format!("switchover --to {next}")).await.ok();
    }
    for whole_member in [false, true] {
        payers.wait_for_more(&cluster).await;
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        // Without a majority, every payer is soon waiting for a commit whose answer it will lose.
        cluster.others(primary).into_iter().for_each(|other| cluster.freeze(log(other)));
        tokio::time::sleep(Duration::from_millis(200)).await;
        if whole_member {
            cluster.kill_member(primary)
        } else {
            cluster.kill(store(primary))
        }
        cluster.others(primary).into_iter().for_each(|other| cluster.wake(log(other)));
        payers.wait_for_more(&cluster).await;
        if whole_member {
            cluster.restart_member(primary).await
        } else {
            cluster.restart(store(primary)).await
        }
    }

    let asked = payers.finish().await;
    assert_eq!(asked.len(), 2 * RECIPES.len());
    let mut wrong = Vec::new();
    for (recipe, count) in &asked {
        let rows = cluster.write(&format!("SELECT payment FROM paid WHERE recipe = '{recipe}'")).await.rows;
        let paid: BTreeSet<_> = rows.iter().map(|row| row[0].as_i64()).collect();
        let (twice, never) = (rows.len() - paid.len(), count - paid.len());
        let line = format!("{recipe}: of {count} payments, {twice} were made twice and {never} never");
        println!("{line}");
        wrong.extend((twice + never > 0).then_some(line));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
