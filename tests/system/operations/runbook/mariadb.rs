//! The runbook on MariaDB, whose server needs more of a machine than the stand-in does: programs, a library, and a
//! service account that can use both.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use synod_mysql_protocol::client::{Connection, Options};

use super::document::Section;
use super::site::Machine::{self, Member, Operator, Router};
use super::site::Site;
use super::{CHANGING_MEMBERS, Scene};
use crate::support::*;

pub async fn install_library(site: &Site, machine: Machine) {
    let library = Path::new(BINARY).with_file_name("deps/libsynod_wsrep.so");
    symlink(library, site.path(machine, "libsynod_wsrep.so")).unwrap();
    site.follow(machine, &Section::named("Deploying").inline("install -D")).await;
}

/// Puts it on the router's machine, which has the binary and the units.
async fn deploy_binlog_server(site: &Site) {
    let copy = format!("cp -r ledger/binlog.toml ledger/tls/binlog {}", site.path(Router, "").display());
    site.follow(Operator, &[copy]).await;
    site.follow(Router, &Section::on_the_binlog("Running the server").blocks::<1>()[0]).await;
}

#[tokio::test]
async fn deploying_replacing_a_machine_and_a_disk_renewing_and_upgrading() {
    let scene = Scene::on(Site::new(3).with_mariadb(), install_library).await;
    let (site, cluster) = (&scene.site, &scene.site.cluster);
    deploy_binlog_server(site).await;
    let [add, replace] = Section::named(CHANGING_MEMBERS).blocks();
    scene.add_prepared(4, &add, install_library).await;
    site.follow(Operator, &replace).await;
    assert_eq!(cluster.wait_until_settled().await.engine.unwrap(), "mariadb");

    let (section, primary) = (Section::named("A lost or damaged disk"), Member(cluster.primary().await));
    site.follow(primary, &section.inline("systemctl stop")).await;
    let disk = site.path(primary, "/var/lib/synod/ledger");
    fs::remove_dir_all(&disk).and_then(|()| fs::create_dir(&disk)).unwrap();
    site.follow(primary, &section.blocks::<1>()[0]).await;
    cluster.wait_until_settled().await;

    let [renew, member, router, _, _] = Section::named("Certificates").blocks();
    site.follow(Operator, &renew).await;
    scene.deploy(&member, &router).await;
    let is_renewed = async || !cluster.synod("cert status").await.ok().contains(" 0.0 ");
    wait_until("every process to use its new certificate", is_renewed).await;

    let [upgrade] = Section::named("Upgrading, or restarting a member").blocks();
    for member in scene.in_restart_order().await {
        site.follow(Member(member), &upgrade).await;
    }
    let reader = Options::new(cluster.ports.binlog(), USER, PASSWORD);
    let ask = async || Connection::open(&reader).await.ok()?.query("SHOW MASTER STATUS").await.ok();
    eventually("the binlog server to answer", ask).await;
    scene.finish(&[1, 2, 4]).await;
}
