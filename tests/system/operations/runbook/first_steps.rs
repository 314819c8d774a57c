//! The commands with which the README, the page on MariaDB and the guide to engines begin.

use std::fs;
use std::process::Command;

use synod_config::EngineKind;

use super::document::Section;
use crate::support::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// A script that runs a command in the repository. Cargo describes this package to its tests, and would take that for a
/// reason to build again.
fn script(command: &str) -> String {
    format!("set -e; cd {ROOT}; unset ${{!CARGO_PKG_*}} ${{!CARGO_MANIFEST_*}}; {command}")
}

async fn in_repository(command: &str) -> Run {
    run("bash", &["-c", &script(command)]).await
}

/// Runs `make` in `home`'s folder and on its ports. It builds nothing, since the other tests are using the binary.
async fn make(home: &Home, command: &str) -> String {
    let (port, dir) = (home.port(), format!("{home}/cluster"));
    in_repository(&format!(
        "DEMO_PORT={port} {command} --old-file=build SYNOD={BINARY} DIR={dir} PORT={port}"
    ))
    .await
    .ok()
}

async fn start_connect_and_stop(command: &str) {
    let home = Home::new(1);
    let said = make(&home, command).await;
    let mysql = said.lines().find(|line| line.trim().starts_with("mysql ")).unwrap();
    let sql = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (42); SELECT id FROM t";
    assert_eq!(in_repository(&format!("{mysql} -N -e '{sql}'")).await.ok(), "42\n");
    let status = synod(&format!("status --json --dir {home}/cluster")).await.ok();
    assert_eq!(status.contains(r#""engine":"mariadb""#), command.contains("mariadb"), "{status}");

    make(&home, &Section::of_the_readme().inline("make down")[0]).await;
    assert_ne!(in_repository(&format!("{mysql} -e 'SELECT 1'")).await.code, Some(0));
}

#[tokio::test]
async fn the_readme_starts_a_cluster_on_either_engine() {
    let readme = Section::of_the_readme();
    let [up_on_mariadb, test] = &readme.blocks::<1>()[0][..] else { panic!("the commands have changed") };
    start_connect_and_stop(&readme.inline("make up")[0]).await;
    start_connect_and_stop(up_on_mariadb).await;

    // The first of these runs this test, and the package has a test of its own.
    let home = Home::new(1);
    assert!(make(&home, &format!("{test} --dry-run")).await.contains("cargo test"));
    assert!(
        make(&home, &format!("{} --dry-run", readme.inline("make package")[0]))
            .await
            .contains("scripts/package ")
    );
    assert!(make(&home, &readme.inline("make help")[0]).await.contains("Run every test"));
}

#[tokio::test]
async fn the_demo_loses_nothing() {
    let said = make(&Home::new(1), &Section::of_the_readme().inline("make demo")[0]).await;
    assert!(said.contains("payments are there, and the money adds up"), "{said}");
}

#[tokio::test]
async fn the_page_on_mariadb_starts_a_cluster_and_lays_one_out() {
    let [up, init] = &Section::atop_mariadb().blocks::<1>()[0][..] else {
        panic!("the commands have changed")
    };
    start_connect_and_stop(up).await;

    let cluster = Cluster::laid_out_in(Home::new(1), "ledger");
    let init =
        init.replace("ledger", &cluster.folder.to_string()).replace("...", "127.0.0.1,127.0.0.2,127.0.0.3");
    synod(init.strip_prefix("synod ").unwrap()).await.ok();
    assert!([1, 2, 3].into_iter().all(|member| cluster.config(member).engine == EngineKind::MariaDb));
}

#[tokio::test]
async fn the_example_of_mariadbs_settings_takes_effect() {
    let cluster = Cluster::of(1).options(&["--engine", "mariadb"]).start().await;
    assert!(cluster.stop(store(1)).await.success());
    let file = cluster.folder.member_file(synod_types::MemberId::new(1));
    let example = Section::on_mariadb("Settings").code("toml");
    fs::write(&file, fs::read_to_string(&file).unwrap() + example).unwrap();
    fs::write(file.with_file_name("my.cnf"), "[mariadbd]\ntransaction_isolation = READ-COMMITTED\n").unwrap();
    cluster.restart(store(1)).await;
    assert_eq!(cluster.write("SELECT @@tx_isolation").await.text(), [["READ-COMMITTED"]]);
}

#[test]
fn the_guestbook_runs_and_the_runtimes_reference_builds() {
    let [commands] = Section::atop_the_guide_to_engines().blocks();
    // A first build can take longer than other commands are given.
    let output = Command::new("bash").args(["-c", &script(&commands.join("; "))]).output().unwrap();
    let [said, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && said.contains("has taken over"), "{said}{complaints}");
    assert!(
        complaints.contains("synod_runtime/index.html") && !complaints.contains("warning"),
        "{complaints}"
    );
}
