//! "Backing up", "The restore drill" and "A lagging archive".

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::Scene;
use super::document::Section;
use super::mariadb::install_library;
use super::site::Machine::Operator;
use super::site::Site;
use crate::support::*;

#[tokio::test]
async fn backing_up_the_restore_drill_and_retiring_an_archive() {
    back_up_restore_and_retire(Scene::of(3).await).await;
}

#[tokio::test]
async fn backing_up_the_restore_drill_and_retiring_an_archive_on_mariadb() {
    back_up_restore_and_retire(Scene::on(Site::new(3).with_mariadb(), install_library).await).await;
}

async fn back_up_restore_and_retire(scene: Scene) {
    let (site, restored) = (&scene.site, Cluster::laid_out_in(Home::new(1), "restored"));
    let [follow, daily] = Section::named("Backing up").blocks();
    let mut archiver = tokio::process::Command::new(BINARY);
    archiver.args(follow[0].split(' ').skip(1)).current_dir(site.path(Operator, ""));
    let mut archiver = archiver.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    site.cluster.wait_for("the archive", |report| !report.archives.is_empty()).await;
    site.follow(Operator, &daily).await;

    scene.payments.wait_for_more(100).await;
    let ledger = scene.payments.so_far();
    let [mistake, restore, clean_up] = Section::named("The restore drill").blocks();
    let drop: Value = serde_json::from_str(&site.follow(Operator, &mistake).await).unwrap();
    let has_drop =
        |report: &ClusterReport| report.archives[0].archived.map(|it| it.0) >= drop["position"].as_u64();
    site.cluster.wait_for("the drop to be archived", has_drop).await;
    let adapt = |command: &String| {
        let options = format!("--port {} --password {PASSWORD} --set store.memory=64MiB", restored.ports.0);
        let command =
            command.replace("--port 4500", &options).replace("-P 4500", &format!("-P {}", restored.ports.0));
        let command = command
            .replace("$(cat restored/password)", PASSWORD)
            .replace(" restored", &format!(" {}", restored.folder));
        command.replace("--before ID", &format!("--before {}", drop["id"].as_str().unwrap()))
    };
    let printed = site.follow(Operator, &Vec::from_iter(restore.iter().map(adapt))).await;
    assert!(printed.contains("\nit is back\n"), "{printed}");
    ledger.check(&restored).await;
    site.follow(Operator, &Vec::from_iter(clean_up.iter().map(adapt))).await;
    assert!(!restored.folder.exists());

    kill_process(Pid::from_raw(archiver.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(archiver.wait().await.unwrap().success());
    let [release] = Section::named("A lagging archive").blocks();
    site.follow(Operator, &release).await;
    assert!(site.cluster.status().await.archives.is_empty());
    scene.finish(&[1, 2]).await;
}
