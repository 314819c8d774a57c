//! What earlier releases have stored is never lost.
//!
//! A member's folder that 5b3795b wrote is refused untouched, and the runbook's way forward keeps every row. The folders of
//! later releases open as they are.

mod accounts;
pub mod recorded;
pub mod rolling;

use std::path::Path;

use synod_config::EngineKind;

use crate::operations::runbook::document::Section;
use crate::support::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/promises/older_folders");
/// Member 1 of a cluster with one table, as `synod down` left it. Only the processes' messages are left out.
const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/promises/older_folders/5b3795b");

#[tokio::test]
async fn an_older_folder_is_refused_and_left_as_it_is() {
    let (cluster, home) = (Cluster::of(3).no_tls().create(), Home::new(1));
    copy_folder(Path::new(FIXTURE), home.path());
    let before = contents(home.path());

    for process in ["log", "store"] {
        synod(&format!("{process} --config {home}/synod.toml")).await.fails(1, "`version` is 1");
    }

    // An operator who writes a new configuration for the old folders gets no further.
    let config = cluster.folder.member_file(cluster.config(1).member);
    for engine in [EngineKind::RowStore, EngineKind::MariaDb] {
        cluster.edit(1, |config| {
            config.engine = engine;
            config.cluster = synod_types::ClusterId(0xafcf_c05e_288c_6513);
            (config.log.dir, config.store.dir) = (home.path().join("log"), home.path().join("store"));
        });
        synod(&format!("log --config {}", config.display())).await.fails(1, "file has format 1");
        synod(&format!("log --create --config {}", config.display())).await.fails(1, "");
        synod(&format!("store --config {}", config.display())).await.fails(1, "has format version 1");
    }
    assert!(contents(home.path()) == before, "the folder has been changed");
}

/// The script speaks only SQL that 5b3795b has too. That binary is not at hand here, so this build stands in for it.
#[tokio::test]
async fn copying_the_rows_to_a_new_cluster() {
    let old = Cluster::of(1).start().await;
    old.write(include_str!("rows.sql")).await;
    let many = Vec::from_iter((0..2500).map(|n| format!("({}, 'k{}', {n})", n / 7, n % 7)));
    old.write(&format!("INSERT INTO `other db`.lines VALUES {}", many.join(", "))).await;
    let mut session = old.connect_primary().await;
    session.query("BEGIN; INSERT INTO kinds (id) VALUES (2)").await.unwrap();
    let committed = session.scalar("SELECT synod_txn_id()").await.unwrap().to_string();
    session.query("COMMIT").await.unwrap();

    let refusal = copy(&old, &Cluster::of(1).start().await).await.fails(1, "synod init --after ").stderr;
    let new = Cluster::laid_out_in(Home::new(1), "ledger");
    let (init, port) = (refusal.split('`').nth(1).unwrap().trim_start_matches("synod "), new.ports.0);
    let options = format!("--hosts 127.0.0.1 --port {port} --password {PASSWORD} --set store.memory=64MiB");
    new.synod(&format!("{init} {options}")).await.ok();
    synod(&format!("log --create --config {}/m1/synod.toml", new.folder)).await.ok();
    new.folder.processes().into_iter().for_each(|process| new.spawn(process));
    new.write("CREATE DATABASE IF NOT EXISTS synod").await;

    assert!(copy(&old, &new).await.ok().ends_with("identical\n"));
    for table in ["synod.kinds", "synod.unused", "`other db`.lines"] {
        let sql = format!("SELECT * FROM {table}");
        assert_eq!(new.write(&sql).await.text(), old.write(&sql).await.text(), "{table}");
    }
    assert_eq!(new.write(&format!("SELECT synod_txn_status('{committed}')")).await.text(), [["forgotten"]]);
    copy(&old, &new).await.fails(1, "already exists");
}

async fn copy(old: &Cluster, new: &Cluster) -> Run {
    let [command] = Section::named("Moving from 5b3795b").blocks();
    let mut command = command[0].replace("...", PASSWORD).replace("scripts/", &format!("{ROOT}/scripts/"));
    for (name, cluster) in [("old", old), ("ledger", new)] {
        command =
            command.replace(&format!("{name}.example:4400"), &cluster.router_options().address.to_string());
        command = command.replace(&format!(" {name}/tls"), &format!(" {}/tls", cluster.folder));
    }
    run("bash", &["-c", &command]).await
}
