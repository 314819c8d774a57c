//! Coming from the released build: its stopped folders, its archive, and its running members.

use super::backups::new_cluster;
use super::payments::Payments;
use super::support::{Session, read_everywhere};
use crate::promises::older_folders::{recorded, rolling};
use crate::support::{Cluster, store, wait_until};

const RELEASE: &str = "97bbc832";

async fn assert_has_all_rows(cluster: &Cluster) {
    let sql = "SELECT count(*) FROM payments WHERE account = id % 2 AND memo = 'payment ' || id;
        SELECT balance FROM accounts ORDER BY id";
    assert_eq!(read_everywhere(cluster, sql).await, ["1000", "250500", "250000"]);
}

fn assert_no_member_lost_its_rows(cluster: &Cluster) {
    for said in cluster.members().into_iter().map(|member| cluster.output(store(member))) {
        for alarm in ["rows are damaged", "files are a copy", "rebuilt from a checkpoint", "members differ"] {
            assert!(!said.contains(alarm), "{said}");
        }
    }
}

#[tokio::test]
async fn the_folders_of_level_4_open_whole() {
    let (_lock, cluster) = recorded::unpack_to_run(RELEASE, "postgres").await;
    recorded::start(&cluster);
    Session::on_primary(&cluster).await.run("UPDATE words SET word = 'b'").await;
    cluster.wait_until_settled().await;
    assert_has_all_rows(&cluster).await;
    cluster.synod("verify").await.ok();
    assert_no_member_lost_its_rows(&cluster);
}

#[tokio::test]
async fn the_archive_of_level_4_restores_whole() {
    let (_old, place) = recorded::unpack(RELEASE, "postgres").await;
    assert_has_all_rows(&new_cluster(&format!("restore --from {}", place.name), 1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs the released build: run `make upgrade`"]
async fn members_are_upgraded_and_rolled_back_under_payments() {
    let cluster = rolling::start_old("postgres").await;
    let payments = Payments::start(&cluster).await;
    let let_each_lead = async || {
        for member in cluster.members() {
            cluster.wait_until_settled().await;
            let switchover = format!("switchover --to {member}");
            wait_until(&switchover, async || cluster.synod(&switchover).await.code == Some(0)).await;
            payments.wait_for_more(100).await;
            Session::of_admin(&cluster, cluster.ports.router()).await.run("CHECKPOINT").await;
        }
        cluster.wait_until_settled().await;
    };
    let [old, new] = [rolling::spawn_old, Cluster::spawn];
    for (member, build) in [(1, new), (1, old), (3, new), (1, new)] {
        rolling::switch(&cluster, member, build).await;
        let_each_lead().await;
    }
    rolling::fail_over_between_builds(&cluster, async || payments.wait_for_more(100).await).await;
    rolling::switch(&cluster, 2, new).await;
    let_each_lead().await;
    payments.check(&cluster).await;
    cluster.synod("verify").await.ok();
    assert_no_member_lost_its_rows(&cluster);
}
